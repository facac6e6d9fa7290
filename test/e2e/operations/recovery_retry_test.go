package operations

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func TestRegistrationThatIsRetriedAcrossARecoveryRunsOnce(t *testing.T) {
	runOutageUnderEachRuleVersion(t, testRetryAcrossARecovery)
}

func testRetryAcrossARecovery(t *testing.T, o *outage) {
	ctx, voters := newTestContext(t), o.Companies[:3]
	restored, intact := voters[0], voters[2]
	// Each container's number is the id of its request.
	register := func(container string) *nerovav1.Result {
		response, err := clustertest.NewClient(t, restored).
			SubmitWithID(ctx, container, client.Register(&client.Custody{Container: container}))
		require.NoError(t, err)
		return response.Results[0]
	}
	early, late := generateContainerNumber("TSTU"), generateContainerNumber("TSTU")
	positions := map[string]string{early: register(early).Position, late: register(late).Position}
	waitForPosition(t, intact, positions[late])

	require.NoError(t, o.Kill(ctx, o.ListNodes()...))
	o.restoreBackup(voters[0])
	o.restoreBackup(voters[1])
	planArguments := o.prepareRecovery(voters)
	require.NoError(t, o.StartAndWait(ctx, restored.Nodes...))
	waitUntil(t, "the early retry is queued", func() bool {
		tryAs(t, o.Cluster, restored, "container", "register", early, "--request-id", early, "--timeout", "500ms")
		output := tryAs(t, o.Cluster, restored, "request", "get", early, "--local", "--timeout", "1s")
		return strings.Contains(output, "PENDING")
	})
	require.NoError(t, o.StartAndWait(ctx, voters[1].Nodes[0], intact.Nodes[0]))
	applyArguments := o.planAndSign(voters, planArguments)
	o.runAs(voters[0], applyArguments...)

	for container, position := range positions {
		repeated := register(container)
		require.Empty(t, repeated.Code)
		require.Equal(t, position, repeated.Position)
	}
}
