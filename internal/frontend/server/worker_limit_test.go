package server

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/internal/company/admission"
	"github.com/nerova-freight/ledger/internal/company/service"
)

func TestPointReadsWaitForAWorkerSlot(t *testing.T) {
	api := &ledgerAPI{
		service:    service.New(service.Options{}),
		processors: admission.Processors{PointReads: admission.NewProcessorQueue(admission.ProcessorShare{Lease: time.Hour})},
	}
	request := &nerovav1.GetRecordRequest{Key: "a"}
	calls := []*nerovav1.Call{{Request: &nerovav1.Call_GetRecord{GetRecord: request}}}
	requireCode := func(ctx context.Context, expected codes.Code) {
		t.Helper()
		ctx = context.WithValue(ctx, callKey{}, &call{credential: newTestCredential(t), policy: admission.NewPolicy()})
		_, err := api.GetRecord(ctx, request)
		require.Equal(t, expected, status.Code(err))
		_, _, err = (&multiplexer{api: api, ctx: ctx}).runReadGroup(ctx, calls)
		require.Equal(t, expected, status.Code(convertError(err)))
	}
	release, err := api.processors.PointReads.AcquireSlot(t.Context())
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	requireCode(ctx, codes.DeadlineExceeded)
	release()
	requireCode(t.Context(), codes.Unavailable) // The read reaches the service, which has no replica.
}

func newQueueWithoutLease() admission.ProcessorQueue {
	share := admission.PageReadShare
	share.Lease = time.Hour
	return admission.NewProcessorQueue(share)
}
