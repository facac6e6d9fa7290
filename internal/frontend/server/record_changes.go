package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/internal/company/recentkeys"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/internal/platform/timing"
	"github.com/nerova-freight/ledger/ledger"
)

const (
	// A page of changes ends after this many entries or bytes of the chain, even if none of them matched.
	maxScannedEntryCount = 32 << 10
	maxScannedBytes      = 16 << 20
	nearbyEntryCount     = 64
	maxChangeWait        = 10 * time.Second
)

// ListRecordChanges implements nerovav1.LedgerServer.
func (a *ledgerAPI) ListRecordChanges(
	ctx context.Context, request *nerovav1.ListRecordChangesRequest,
) (*nerovav1.ListRecordChangesResponse, error) {
	pageSize, err := parsePageSize(request.PageSize)
	if err != nil {
		return nil, err
	}
	start, err := a.waitForPrivatePosition(ctx, request, "after", request.After)
	if err == nil {
		err = a.waitForChange(ctx, request.Prefix, start, time.Duration(request.WaitMs)*time.Millisecond)
	}
	if err != nil {
		return nil, convertError(err)
	}
	return runScan(ctx, a, request, func(query *replica.Query) (*nerovav1.ListRecordChangesResponse, error) {
		page := &changePage{progress: query.GetProgress(), pageSize: pageSize}
		end, err := page.addChanges(ctx, query, a.recentKeys, request.Prefix, start)
		return &nerovav1.ListRecordChangesResponse{
			Changes: page.records, Cursor: page.formatPosition(end - 1), AtEnd: end == page.progress.PrivateSize,
		}, err
	})
}

func (a *ledgerAPI) newRecentKeys() *recentkeys.Tail {
	useChain := func(ctx context.Context, size uint64, use func(recentkeys.Chain, uint64) error) error {
		hasEntry := func(progress *replica.Progress) bool { return progress.PrivateSize > size }
		if _, err := a.service.WaitForProgress(ctx, hasEntry); err != nil {
			return err
		}
		return a.service.Query(ctx, service.Consistency{}, func(query *replica.Query) error {
			source, readableSize, err := query.GetChain(contract.Private, math.MaxUint64)
			if err != nil {
				return err
			}
			return use(source, readableSize)
		})
	}
	return recentkeys.NewTail(recentkeys.Options{Lifetime: a.lifetime, UseChain: useChain, ListKeys: listWrittenKeys})
}

func listWrittenKeys(data []byte) (keys []string, err error) {
	entry, err := ledger.DecodeEntry(data)
	changes, listErr := records.ListChanges(nil, &entry, 0, "")
	for _, change := range changes {
		keys = append(keys, change.Key)
	}
	return keys, cmp.Or(err, listErr)
}

// waitForChange returns once the node has the entry at index and it is the turn of the mirror of prefix, or after
// timeout. It fails on a node that may be cut off from its company.
func (a *ledgerAPI) waitForChange(ctx context.Context, prefix string, index uint64, timeout time.Duration) error {
	if timeout > maxChangeWait {
		return newInvalidArgument("wait_ms",
			fmt.Errorf("%d exceeds the limit %d", timeout.Milliseconds(), maxChangeWait.Milliseconds()))
	}
	release, err := getCall(ctx).policy.AdmitWatch(&getCall(ctx).ticket)
	if err != nil {
		return err
	}
	defer release()
	waitContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	defer context.AfterFunc(a.lifetime, cancel)()
	err = a.waitWhileConnected(waitContext, func(progress *replica.Progress) bool {
		return progress.PrivateSize > index
	})
	if err == nil && timeout > 0 {
		a.recentKeys.WaitForChange(waitContext, prefix, index)
		if delay := a.watchPacer.reservePage(time.Now(), 0); delay > 0 {
			timing.Sleep(waitContext, delay)
		}
	}
	if err == nil || waitContext.Err() == nil {
		return err
	}
	return cmp.Or(ctx.Err(), a.service.GetView().CheckLeader(time.Now(), watchLeaderlessTimeout))
}

var errPageFull = errors.New("the page is full")

// addChanges adds the changes of whole entries from index start on, and returns the index after the last of them.
func (p *changePage) addChanges(
	ctx context.Context, query *replica.Query, recent *recentkeys.Tail, prefix string, start uint64,
) (uint64, error) {
	source, size, err := query.GetChain(contract.Private, p.progress.PrivateSize)
	if err != nil {
		return start, err
	}
	indexes, scanStart := recent.FindChanges(source, prefix, start, p.pageSize)
	end, scannedBytes := min(size, scanStart+maxScannedEntryCount), 0
	addEntry := func(index uint64, data []byte) error {
		if p.isFull() || scannedBytes >= maxScannedBytes {
			end = index
			return errPageFull
		}
		scannedBytes += len(data)
		entry, err := ledger.DecodeEntry(data)
		changes, listErr := records.ListChanges(p.progress.Lineages, &entry, index, prefix)
		for _, change := range changes {
			p.addRecord(change)
		}
		return cmp.Or(err, listErr)
	}
	for len(indexes) > 0 && indexes[0] < size && err == nil {
		// One read covers the entries that probably share a block.
		count, _ := slices.BinarySearch(indexes, min(size, indexes[0]+nearbyEntryCount))
		err, indexes = source.Read(ctx, indexes[0], indexes[count-1]+1, addEntry), indexes[count:]
	}
	if err == nil && scanStart < end {
		err = source.Read(ctx, scanStart, end, addEntry)
	}
	if errors.Is(err, errPageFull) {
		err = nil
	}
	return end, err
}
