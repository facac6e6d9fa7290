package server

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/internal/company/service"
)

func TestBlockedReadHoldsItsSlotForOneLease(t *testing.T) {
	limit, startTime := workerLimit{semaphore.NewWeighted(1), pageLease}, time.Now()
	releaseBlocked, err := limit.acquireSlot(t.Context())
	require.NoError(t, err)
	release, err := limit.acquireSlot(t.Context())
	require.NoError(t, err)
	require.GreaterOrEqual(t, time.Since(startTime), pageLease)
	releaseBlocked()
	release()
	require.True(t, limit.slots.TryAcquire(1))
	require.False(t, limit.slots.TryAcquire(1))
}

func TestPointReadsWaitForAWorkerSlot(t *testing.T) {
	api := &ledgerAPI{
		service:      service.New(service.Options{}),
		pointWorkers: workerLimit{semaphore.NewWeighted(1), time.Hour},
	}
	request := &nerovav1.GetRecordRequest{Key: "a"}
	calls := []*nerovav1.Call{{Request: &nerovav1.Call_GetRecord{GetRecord: request}}}
	requireCode := func(ctx context.Context, expected codes.Code) {
		t.Helper()
		ctx = context.WithValue(ctx, callKey{}, &call{credential: newTestCredential(t), budget: newMemoryBudget()})
		_, err := api.GetRecord(ctx, request)
		require.Equal(t, expected, status.Code(err))
		_, _, err = (&multiplexer{api: api, ctx: ctx}).runReadGroup(ctx, calls)
		require.Equal(t, expected, status.Code(convertError(err)))
	}
	release, err := api.pointWorkers.acquireSlot(t.Context())
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	requireCode(ctx, codes.DeadlineExceeded)
	release()
	requireCode(t.Context(), codes.Unavailable) // The read reaches the service, which has no replica.
}
