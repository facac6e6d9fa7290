package server

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/internal/company/admission"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/test/virtualtime"
)

func TestBlockedSharedScansLeaveASlotAndMemoryToPrivatePages(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		api, policy := &ledgerAPI{}, admission.NewPolicy()
		admitScan := func(request readRequest) (release func(), err error) {
			current := &call{policy: policy, isJSON: true}
			ctx := context.WithValue(t.Context(), callKey{}, current)
			releaseScan, err := api.admitScan(ctx, request, api.isPrivateRead(request, service.Consistency{}))
			return func() { releaseScan(); current.releaseResponse() }, err
		}
		sharedRequest, startTime := &nerovav1.ListEntriesRequest{Linearizable: true}, time.Now()
		outageEnd, results := make(chan struct{}), make(chan error, admission.SharedScans.Max)
		for range admission.SharedScans.Max {
			go func() {
				release, err := admitScan(sharedRequest)
				if err == nil {
					<-outageEnd
					release()
				}
				results <- err
			}()
		}
		synctest.Wait()
		_, sharedErr := admitScan(sharedRequest)
		_, privateErr := admitScan(&nerovav1.ListRecordsRequest{})
		close(outageEnd)
		require.ErrorIs(t, sharedErr, service.ErrOverloaded)
		require.NoError(t, privateErr)
		for range admission.SharedScans.Max {
			require.NoError(t, <-results)
		}
		require.Zero(t, time.Since(startTime))
	})
}

func TestSecondScansOfCallsDoNotDeadlockWithNewScans(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		api, policy := &ledgerAPI{}, admission.NewPolicy()
		runScanOf := func(current *call) {
			ctx := context.WithValue(t.Context(), callKey{}, current)
			release, err := api.admitScan(ctx, &nerovav1.GetHistoryRequest{}, false)
			if assert.NoError(t, err) {
				release()
			}
		}
		var group sync.WaitGroup
		startLastScan := func(current *call) { group.Go(func() { runScanOf(current); current.releaseResponse() }) }
		holders, startTime := make([]*call, policy.Memory.Pages.GetLimit()/jsonPageWorkingBytes), time.Now()
		for index := range holders {
			holders[index] = &call{policy: policy, isJSON: true}
			runScanOf(holders[index])
		}
		for range holders {
			startLastScan(&call{policy: policy, isJSON: true})
		}
		synctest.Wait()
		for _, holder := range holders {
			startLastScan(holder)
		}
		group.Wait()
		require.Zero(t, time.Since(startTime))
	})
}

// A receipt waits for its anchor or certificate after such a scan.
func TestFailedScanKeepsNoPageMemory(t *testing.T) {
	api := &ledgerAPI{
		service: service.New(service.Options{}), processors: admission.Processors{Scans: newQueueWithoutLease()},
	}
	current := &call{credential: newTestCredential(t), policy: admission.NewPolicy()}
	_, err := api.readReceipt(context.WithValue(t.Context(), callKey{}, current), &nerovav1.GetReceiptRequest{}, nil)
	require.Equal(t, codes.Unavailable, status.Code(err))
	_, err = current.policy.Memory.Pages.TryReserve(current.policy.Memory.Pages.GetLimit())
	require.NoError(t, err)
}
