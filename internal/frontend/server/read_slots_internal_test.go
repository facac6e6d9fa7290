package server

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/internal/company/service"
)

func TestBlockedSharedScansLeaveASlotAndMemoryToPrivatePages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		api, budget := &ledgerAPI{scanSlots: newSlotPool("scans", maxScanCount, privateScanCount)}, newMemoryBudget()
		admitScan := func(request readRequest) (release func(), err error) {
			current := &call{budget: budget, isJSON: true}
			ctx := context.WithValue(t.Context(), callKey{}, current)
			releaseScan, err := api.admitScan(ctx, request, api.isPrivateRead(request, service.Consistency{}))
			return func() { releaseScan(); current.releaseResponse() }, err
		}
		sharedRequest, startTime := &nerovav1.ListEntriesRequest{Linearizable: true}, time.Now()
		outageEnd, results := make(chan struct{}), make(chan error, maxScanCount)
		for range maxScanCount {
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
		for range maxScanCount {
			require.NoError(t, <-results)
		}
		require.Zero(t, time.Since(startTime))
	})
}
