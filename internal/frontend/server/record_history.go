package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/ledger"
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
