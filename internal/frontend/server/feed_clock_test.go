package server

import (
	"context"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/internal/company/companylog"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/internal/contract/execution"
	"github.com/nerova-freight/ledger/internal/preparation"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/ledger"
)

func TestPollOfALaggingNodeThatCannotWriteDoesNotTrustItsClock(t *testing.T) {
	contracts, err := execution.NewRegistry(records.Contract{}, custody.Contract{})
	require.NoError(t, err)
	secret := ledger.NewSecret([32]byte{})
	lagging, err := replica.Open(replica.Options{
		Company: "company0", Genesis: consortiumtest.New("pbft", 4, 1).Config, Secret: secret, Contracts: contracts,
		OpenStorage: func() (*storage.Storage, error) {
			return storage.Open(vfs.NewMem(), "ledger", storage.Options{Secret: secret})
		},
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, lagging.Close()) })
	api := &ledgerAPI{service: service.New(service.Options{
		NodeName: "node1", Contracts: contracts, RequestWindow: time.Hour,
		CheckWritable: func() error { return service.ErrOverloaded },
	})}
	api.preparer = &preparation.Preparer{Lifetime: t.Context(), Service: api.service}
	require.NoError(t, api.service.Attach(lagging))
	api.service.HandleStatus(companylog.Status{Leader: "node1", Term: 1, Role: companylog.RoleFollower, IsReady: true})
	require.NoError(t, api.service.CheckAvailable())

	// The node's clock is a second further behind than its ledger, and no other company has confirmed that ledger.
	clockTime := time.UnixMilli(api.service.GetProgress().GetPresentSharedTime()).Add(-time.Second)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	err = api.waitForBlocksBefore(ctx, clockTime)
	require.Error(t, err)
}
