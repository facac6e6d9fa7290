package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/ledger"
)

const (
	// A page of changes ends after this many entries or bytes of the chain, even if none of them matched.
	maxScannedEntryCount = 32 << 10
	maxScannedBytes      = 16 << 20
	maxChangeWait        = 10 * time.Second
)

// changePage collects versions of records.
type changePage struct {
	progress  replica.Progress
	pageSize  int
	records   []*nerovav1.Record
	byteCount int
}

func (p *changePage) formatPosition(index uint64) string {
	return p.progress.GetPosition(contract.Private, index).String()
}

func (p *changePage) addRecord(record records.Record) {
	described := describeRecord(record, p.progress.GetPosition(contract.Private, record.Index))
	described.Value, described.Deleted = slices.Clone(record.Value), &record.IsDeleted
	p.records = append(p.records, described)
	p.byteCount += len(record.Key) + len(record.Value)
}

func (p *changePage) isFull() bool {
	return len(p.records) >= p.pageSize || p.byteCount >= records.MaxPageBytes
}

// waitForPrivatePosition returns the index after a private position once the node has that position, or 0 for "".
func (a *ledgerAPI) waitForPrivatePosition(ctx context.Context, request any, field, text string) (uint64, error) {
	if err := a.checkRead(ctx, request); err != nil || text == "" {
		return 0, err
	}
	position, err := a.parsePosition(field, text)
	if err != nil {
		return 0, err
	}
	if position.IsShared() {
		return 0, newInvalidArgument(field, fmt.Errorf("%s is not a position of the private chain", position))
	}
	consistency := service.Consistency{MinimumPositions: []ledger.Position{position}}
	return position.Index + 1, convertError(a.waitForConsistency(ctx, consistency))
}

// ListRecordVersions implements nerovav1.LedgerServer.
func (a *ledgerAPI) ListRecordVersions(
	ctx context.Context, request *nerovav1.ListRecordVersionsRequest,
) (*nerovav1.ListRecordVersionsResponse, error) {
	pageSize, cursor, err := parsePage(request)
	if err != nil {
		return nil, err
	}
	if err := records.CheckKey(request.Key); err != nil {
		return nil, newInvalidArgument("key", err)
	}
	end, err := a.waitForPrivatePosition(ctx, request, "at", cmp.Or(cursor, request.At))
	if err != nil {
		return nil, err
	}
	return runScan(ctx, a, request, func(query *replica.Query) (*nerovav1.ListRecordVersionsResponse, error) {
		page := &changePage{progress: query.GetProgress(), pageSize: pageSize}
		next, err := page.addVersions(query, request.Key, cmp.Or(end, page.progress.PrivateSize))
		pageToken := formatPageToken(request, next)
		return &nerovav1.ListRecordVersionsResponse{Versions: page.records, NextPageToken: pageToken}, err
	})
}

// addVersions adds the versions of key before index end, and returns the position at which to continue, if any.
func (p *changePage) addVersions(query *replica.Query, key string, end uint64) (next string, err error) {
	for end > 0 {
		// An index can belong to another key with the same hash.
		indexes, err := query.ListRecordIndexes(key, end, p.pageSize-len(p.records)+1)
		if err != nil || len(indexes) == 0 {
			return "", err
		}
		required := indexes[:min(len(indexes), p.pageSize-len(p.records))]
		query.PrefetchEntries(contract.Private, slices.Sorted(slices.Values(required)), records.MaxPageBytes)
		for _, index := range indexes {
			if p.isFull() {
				return p.formatPosition(index), nil
			}
			entry, err := query.GetEntry(contract.Private, index)
			if errors.Is(err, storage.ErrDamaged) && len(p.records) > 0 { // The next page reports the damage.
				return p.formatPosition(index), nil
			}
			changes, listErr := records.ListChanges(p.progress.Lineages, &entry, index, key)
			if err := cmp.Or(err, listErr); err != nil {
				return "", err
			}
			if len(changes) > 0 && changes[0].Key == key {
				p.addRecord(changes[0])
			}
			end = index
		}
	}
	return "", nil
}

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
		err = a.waitForPrivateEntry(ctx, start, time.Duration(request.WaitMs)*time.Millisecond)
	}
	if err != nil {
		return nil, convertError(err)
	}
	return runScan(ctx, a, request, func(query *replica.Query) (*nerovav1.ListRecordChangesResponse, error) {
		page := &changePage{progress: query.GetProgress(), pageSize: pageSize}
		end, err := page.addChanges(ctx, query, request.Prefix, start)
		return &nerovav1.ListRecordChangesResponse{
			Changes: page.records, Cursor: page.formatPosition(end - 1), AtEnd: end == page.progress.PrivateSize,
		}, err
	})
}

// waitForPrivateEntry returns once the node has the entry at index, or after timeout. It fails on a node that may be
// cut off from its company.
func (a *ledgerAPI) waitForPrivateEntry(ctx context.Context, index uint64, timeout time.Duration) error {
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
	if err == nil || waitContext.Err() == nil {
		return err
	}
	return cmp.Or(ctx.Err(), a.service.GetView().CheckLeader(time.Now(), watchLeaderlessTimeout))
}

var errPageFull = errors.New("the page is full")

// addChanges adds the changes of whole entries from index start on, and returns the index after the last of them.
func (p *changePage) addChanges(ctx context.Context, query *replica.Query, prefix string, start uint64) (uint64,
	error) {
	source, end, err := query.GetChain(contract.Private, min(p.progress.PrivateSize, start+maxScannedEntryCount))
	if err != nil {
		return start, err
	}
	scannedBytes := 0
	err = source.Read(ctx, start, end, func(index uint64, data []byte) error {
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
	})
	if errors.Is(err, errPageFull) {
		err = nil
	}
	return end, err
}
