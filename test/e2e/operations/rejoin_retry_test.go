package operations

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func TestRetryAfterARejoinRepeatsNoLinkedWrite(t *testing.T) {
	o := startWithBackups(t, "pbft")
	ctx, holder, requestID := newTestContext(t), o.Companies[3], client.NewRequestID()
	container, _ := o.registerContainer(holder)
	transactions := []*nerovav1.Transaction{
		client.Handoff(&client.Custody{Container: container, To: o.Companies[2].Name}),
		client.Put("booking", []byte(`"delivered"`)),
	}
	first, err := clustertest.NewClient(t, holder).SubmitWithID(ctx, requestID, transactions...)
	require.NoError(t, err)
	require.Equal(t, nerovav1.Status_COMMITTED, first.Status)
	o.runAs(holder, "record", "put", "booking", `"invoiced"`)
	o.runAs(holder, "backup", "create", "--config", holder.Nodes[0].ConfigFile, o.getPath(holder.Name))
	o.recoverFromBackups(3)
	o.rejoinFromBackup(holder)

	sender := clustertest.NewClient(t, holder)
	clustertest.Commit(t, sender, client.Register(&client.Custody{Container: container}))
	retried, err := sender.SubmitWithID(ctx, requestID, transactions...)
	require.NoError(t, err)
	found, err := sender.GetRequest(ctx, &nerovav1.GetRequestRequest{RequestId: requestID})
	require.NoError(t, err)
	for _, response := range []*nerovav1.SubmitResponse{retried, found} {
		require.Equal(t, nerovav1.Status_REJECTED, response.Status)
		require.Equal(t, "lost_in_recovery", response.Results[0].Code)
		require.Empty(t, response.Results[0].Position)
		require.Equal(t, first.Results[1].Position, response.Results[1].Position)
		require.Equal(t, first.Results[1].Version, response.Results[1].Version)
	}
	booking := o.getHTTP(holder, "/v1/records/booking")
	require.Equal(t, http.StatusOK, booking.StatusCode)
	require.Contains(t, booking.Body, "invoiced")
}
