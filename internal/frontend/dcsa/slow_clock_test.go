package dcsa

import (
	"context"
	"math"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/internal/company/custodyquery"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/contract/execution"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/ledger"
)

func TestPollOfACutOffNodeWaitsAlthoughTheSharedTimeIsAheadOfItsClock(t *testing.T) {
	contracts, err := execution.NewRegistry(records.Contract{}, custody.Contract{})
	require.NoError(t, err)
	secret := ledger.NewSecret([32]byte{})
	opened, err := replica.Open(replica.Options{
		Company: "company0", Genesis: consortiumtest.New("pbft", 4, 1).Config, Secret: secret, Contracts: contracts,
		OpenStorage: func() (*storage.Storage, error) {
			return storage.Open(vfs.NewMem(), "ledger", storage.Options{Secret: secret})
		},
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, opened.Close()) })
	runQuery := func(ctx context.Context, _ string, read func(*custodyquery.Source) error) error {
		return opened.Query(ctx, func(query *replica.Query) error { return read(custodyquery.NewViewSource(query, nil)) })
	}
	const sharedTime = math.MaxInt64 / 2
	waitForTime := func(_ context.Context, unixMilli int64) error {
		if unixMilli < sharedTime {
			return nil
		}
		return status.Error(codes.Unavailable, "the consortium is unreachable")
	}
	for query, expected := range map[string]int{
		"": http.StatusServiceUnavailable, "&eventCreatedDateTime:lt=2026-07-02T00:00:00Z": http.StatusOK,
	} {
		response, target := httptest.NewRecorder(), "/v2/events?eventCreatedDateTime:gte=2026-07-01T00:00:00Z"+query
		NewHandler(runQuery, waitForTime).ServeHTTP(response,
			httptest.NewRequestWithContext(t.Context(), http.MethodGet, target, nil))
		require.Equal(t, expected, response.Code, response.Body)
	}
}
