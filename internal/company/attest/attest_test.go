package attest

import (
	"context"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/contract/commitment"
	"github.com/nerova-freight/ledger/internal/company/companylog"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/internal/contract/execution"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/ledger"
)

func TestNewLeaderDoesNotQueueItsPredecessorsClaimAgain(t *testing.T) {
	contracts, err := execution.NewRegistry(commitment.Contract{})
	require.NoError(t, err)
	records, secret := make(chan []byte, 10), ledger.NewSecret([32]byte{})
	shared, err := replica.Open(replica.Options{
		Company: "company0", Genesis: consortiumtest.New("pbft", 4, 1).Config, Secret: secret, Contracts: contracts,
		OpenStorage: func() (*storage.Storage, error) {
			return storage.Open(vfs.NewMem(), "ledger", storage.Options{Secret: secret})
		},
	})
	require.NoError(t, err)
	defer func() { require.NoError(t, shared.Close()) }()

	claim := commitment.Claim{Point: commitment.Point{Kind: commitment.KindTable, Size: 3, Time: time.Now().UnixMilli()}}
	for index, name := range []string{"node1", "node2"} {
		leader := service.New(service.Options{
			NodeName: name, Contracts: contracts, RequestWindow: time.Hour,
			Send: func(_ string, record []byte) { records <- record },
		})
		require.NoError(t, leader.Attach(shared))
		leader.HandleStatus(companylog.Status{Leader: name, Term: 1, Role: companylog.RoleLeader, IsReady: true})
		ctx, endLeadership := context.WithCancel(t.Context())
		result := make(chan error)
		go func() { result <- submitClaim(ctx, leader, claim) }()
		record := <-records
		endLeadership()
		require.ErrorIs(t, <-result, context.Canceled)
		leader.AbandonRequests()

		stamp := replica.Stamp{Time: time.Now(), RequestWindow: time.Hour}
		output, err := shared.Apply(uint64(index+1), replica.EncodeLogEntry(stamp, [][]byte{record}))
		require.NoError(t, err)
		require.Equal(t, 1, output.Progress.OutboxBatchCount)
	}
}
