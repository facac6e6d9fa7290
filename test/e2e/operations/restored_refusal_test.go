package operations

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// The request is invalid under the backup's rule version, and has committed under the next one.
func TestRestoredCompanyDoesNotRefuseACommittedRequestAsInvalid(t *testing.T) {
	t.Parallel()
	spec := cluster.Spec{CompanyCount: 4, NodeCount: 1, RuleVersion: consortium.RuleVersion3}
	o := &outage{clustertest.Start(t, spec), t, t.TempDir()}
	ctx, carrier := newTestContext(t), o.Companies[0]
	o.runAs(carrier, "backup", "create", o.getPath(carrier.Name), "--config", carrier.Nodes[0].ConfigFile)
	enactChange(t, o.Cluster, o.Companies[:3], "upgrade-rules")
	o.registerContainer(carrier)
	registration := client.Register(&client.Custody{Container: generateContainerNumber("TSTU")})
	request := &nerovav1.SubmitRequest{
		RequestId: "after-backup", Atomic: true, TimeoutMs: 60_000, Transactions: []*nerovav1.Transaction{registration},
	}
	submitRequest := func() (*nerovav1.SubmitResponse, error) {
		connection, err := client.Dial(carrier.Profile, carrier.Profile.Nodes[0])
		require.NoError(t, err)
		defer connection.Close()
		return nerovav1.NewLedgerClient(connection).Submit(ctx, request)
	}
	first, err := submitRequest()
	require.NoError(t, err)
	require.Equal(t, nerovav1.Status_COMMITTED, first.Results[0].Status)

	require.NoError(t, o.Kill(ctx, o.ListNodes()...))
	o.restoreBackup(carrier)
	require.NoError(t, o.StartAndWait(ctx, carrier.Nodes...))
	clustertest.Commit(t, clustertest.NewClient(t, carrier), client.Put("booking/1", []byte("{}")))
	for _, request.FinalRefusal = range []bool{false, true} {
		_, err = submitRequest()
		require.Equal(t, codes.Unavailable, status.Code(err), err)
		require.ErrorContains(t, err, upgradeAdvice)
	}

	for _, company := range o.Companies[1:] {
		require.NoError(t, o.StartAndWait(ctx, company.Nodes...))
	}
	waitForPosition(t, carrier, first.Results[0].Position)
	repeated, err := submitRequest()
	require.NoError(t, err)
	require.Equal(t, first.Results[0].Position, repeated.Results[0].Position)
}
