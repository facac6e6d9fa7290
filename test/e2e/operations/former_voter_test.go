package operations

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// A voter that was once a participant is accepted as one in the earlier epoch too, so it has both paths to a caller.
func TestDemotedVoterServesTheEpochsInWhichItVoted(t *testing.T) {
	t.Parallel()
	spec := participantSpec
	spec.ParticipantCount = 2
	o := &outage{clustertest.Start(t, spec), t, t.TempDir()}
	ctx, lateVoter, demoted, lateParticipant := newTestContext(t), o.Companies[3], o.Companies[4], o.Companies[5]
	waitForPosition(t, lateParticipant, enactChange(t, o.Cluster, o.Companies[:3], "promote", demoted.Name))
	waitUntilVoting(t, o.Cluster, demoted)
	require.NoError(t, o.Stop(ctx, lateVoter.Nodes[0], lateParticipant.Nodes[0]))
	position := enactChange(t, o.Cluster, append(o.Companies[:3:3], demoted), "demote", demoted.Name)
	require.NoError(t, o.Kill(ctx, o.Companies[0].Nodes[0], o.Companies[1].Nodes[0], o.Companies[2].Nodes[0]))

	for _, late := range []*cluster.Company{lateParticipant, lateVoter} {
		require.NoError(t, o.StartAndWait(ctx, late.Nodes...))
		waitForPosition(t, late, position)
	}
}

func TestRemovedVoterThatWasAParticipantKnowsThatItIsNoMember(t *testing.T) {
	t.Parallel()
	o := &outage{clustertest.Start(t, participantSpec), t, t.TempDir()}
	removed := o.Companies[4]
	enactChange(t, o.Cluster, o.Companies[:3], "promote", removed.Name)
	enactChange(t, o.Cluster, o.Companies[:4], "remove-company", removed.Name)
	o.waitForStatusText(removed, "not a member in epoch 2")
}

func TestConfidentialRequestOfNearlyTheLimitCommitsAfterADemotion(t *testing.T) {
	t.Parallel()
	o := &outage{clustertest.Start(t, cluster.Spec{CompanyCount: 5, NodeCount: 1}), t, t.TempDir()}
	ctx, demoted := newTestContext(t), o.Companies[4]
	var registrations []*nerovav1.Transaction
	var handoffs []string
	for index := range 4000 {
		container := clustertest.FormatContainerNumber(index)
		registrations = append(registrations, client.Register(&client.Custody{Container: container}))
		handoffs = append(handoffs, fmt.Sprintf(`{"handoff": {"container": %q, "to": %q, "remark": %q}}`,
			container, o.Companies[0].Name, strings.Repeat("x", 1000)))
	}
	o.commitAs(demoted, registrations...)
	require.NoError(t, o.Partition(ctx, demoted.Nodes, o.ListOtherNodes(demoted.Nodes)))
	o.waitForStatusText(demoted, "unreachable")
	o.submitPending(demoted, "large", strings.Join(handoffs, ","))
	enactChange(t, o.Cluster, slices.Clone(o.Companies[:4]), "demote", demoted.Name)
	require.NoError(t, o.ClearFaults(ctx, o.ListNodes()...))

	var response clustertest.HTTPResponse
	waitUntil(t, "the request has an outcome", func() bool {
		response = o.getHTTP(demoted, "/v1/requests/large")
		return response.StatusCode != http.StatusAccepted
	})
	require.Equal(t, http.StatusOK, response.StatusCode, response.Body)
	require.NotContains(t, response.Body, "REJECTED")
}
