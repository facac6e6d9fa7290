package server

import (
	"context"
	"errors"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/api/apijson"
	"github.com/nerova-freight/ledger/internal/company/custodyquery"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/ledger"
)

// GetHistory implements nerovav1.LedgerServer.
func (a *ledgerAPI) GetHistory(
	ctx context.Context, request *nerovav1.GetHistoryRequest,
) (*nerovav1.GetHistoryResponse, error) {
	var hasOverdueEntry bool
	isOverdue := func(*nerovav1.GetHistoryResponse) bool { return hasOverdueEntry }
	return readWithFinalExpiry(ctx, a, isOverdue, func(ctx context.Context) (*nerovav1.GetHistoryResponse, error) {
		return a.readHistory(ctx, request, &hasOverdueEntry)
	})
}

// readHistory sets hasOverdueEntry to that of the page.
func (a *ledgerAPI) readHistory(
	ctx context.Context, request *nerovav1.GetHistoryRequest, hasOverdueEntry *bool,
) (*nerovav1.GetHistoryResponse, error) {
	pageSize, cursor, err := parsePage(request)
	if err != nil {
		return nil, err
	}
	return runScan(ctx, a, request, func(query *replica.Query) (*nerovav1.GetHistoryResponse, error) {
		source := a.newExpirySource(query)
		container, err := findContainer(source, request.Container)
		if err != nil {
			return nil, err
		}
		defer source.ReadAhead(ctx, &container)()
		startIndex, cursorPrefix := container.LastIndex, container.Number+":"
		if request.ExcessRemarks {
			startIndex, cursorPrefix = container.ExcessRemarkIndex, container.Number+"+"
		}
		if cursor != "" {
			indexText, isOwnToken := strings.CutPrefix(cursor, cursorPrefix)
			progress := query.GetProgress()
			position, err := parseHistoryCursor(request.PageToken, indexText)
			if err != nil || !isOwnToken {
				return nil, errInvalidPageToken
			}
			index := position.Index
			if _, err := progress.ResolvePosition(position); err != nil {
				return nil, newInvalidArgument("page_token", err)
			}
			if index > startIndex || !progress.HasPosition(position) {
				return nil, status.Errorf(codes.Unavailable, "this node does not have %s yet", position)
			}
			entry, err := query.GetEntry(contract.Shared, index)
			if err != nil {
				return nil, err
			}
			decoded, err := custody.DecodeHistoryEntry(index, &entry)
			if err != nil || decoded.Operation.Container != container.Number {
				return nil, errInvalidPageToken
			}
			startIndex = index
		}
		page, err := readHistoryPage(source, container.Number, startIndex, pageSize)
		if err == nil && !request.ExcessRemarks {
			err = page.addStatus(source, &container)
			*hasOverdueEntry = page.hasOverdueEntry
		}
		response := &nerovav1.GetHistoryResponse{
			Entries: page.entries, HasExcessRemarks: container.ExcessRemarkIndex != 0,
		}
		if page.nextIndex != 0 {
			next := formatSharedPosition(query.GetProgress().Keyring.Config, page.nextIndex)
			chainName, indexText, _ := strings.Cut(next, ":")
			response.NextPageToken = chainName + formatPageToken(request, cursorPrefix+indexText)
		}
		return response, err
	})
}

// parseHistoryCursor returns the position of pageToken, whose cursor has indexText. The chain name, such as "shared.2",
// is the token's prefix.
func parseHistoryCursor(pageToken, indexText string) (ledger.Position, error) {
	chainName, _, _ := strings.Cut(pageToken, selectionSeparator)
	position, err := ledger.ParsePosition(chainName + ":" + indexText)
	if err != nil || !position.IsShared() {
		return position, errInvalidPageToken
	}
	return position, nil
}

// historyPage holds entries of one container, newest first, with their indexes.
type historyPage struct {
	entries   []*nerovav1.Entry
	indexes   []uint64
	nextIndex uint64
	// hasOverdueEntry reports an open entry whose expiry the node's clock has passed.
	hasOverdueEntry bool
}

func readHistoryPage(
	source *custodyquery.Source, number string, startIndex uint64, pageSize int,
) (page historyPage, err error) {
	describer, byteCount := describer{progress: source.Query.GetProgress(), open: source.Open}, 0
	readEntry := func(index uint64) (ledger.Entry, error) {
		entry, err := source.ReadEntry(index)
		if err != nil {
			return entry, err
		}
		described, err := describer.describeEntry(contract.Shared, index, &entry, false)
		page.entries, page.indexes = append(page.entries, described), append(page.indexes, index)
		byteCount += 2 * countRetainedBytes(described, &entry) // Its status repeats the event.
		return entry, err
	}
	err = custody.HistoryAll.Walk(readEntry, number, startIndex, func(entry custody.HistoryEntry) bool {
		page.nextIndex = entry.Output.PreviousIndex
		return len(page.entries) < pageSize && byteCount < maxPageBytes
	})
	return page, err
}

// addStatus sets each entry's CustodyStatus, unless it lies deeper than custody.MaxScannedEntryCount in the history.
func (p *historyPage) addStatus(source *custodyquery.Source, container *custody.Container) error {
	if len(p.indexes) == 0 {
		return nil
	}
	projection, err := source.ReadProjection(container, p.indexes[len(p.indexes)-1])
	if errors.Is(err, custody.ErrHistoryTooLong) {
		return nil
	}
	if err != nil {
		return err
	}
	nodeClock := custody.Clock{Config: source.Clock.Config, Time: time.Now().UnixMilli()}
	for position, index := range p.indexes {
		record := projection.FindRecord(index)
		p.entries[position].CustodyStatus = describeCustodyStatus(source.Clock.Config, record)
		p.hasOverdueEntry = p.hasOverdueEntry || (record != nil && record.IsOverdue(nodeClock))
	}
	return nil
}

// GetHolder implements nerovav1.LedgerServer.
func (a *ledgerAPI) GetHolder(ctx context.Context, request *nerovav1.GetHolderRequest) (*nerovav1.Holder, error) {
	if !request.Time.IsValid() {
		return nil, newInvalidArgument("time", errors.New("a time is required, such as 2026-07-01T14:00:00Z"))
	}
	return runScan(ctx, a, request, func(query *replica.Query) (*nerovav1.Holder, error) {
		source := a.newCustodySource(query)
		container, err := findContainer(source, request.Container)
		if err != nil {
			return nil, err
		}
		defer source.ReadAhead(ctx, &container)()
		findCustody := source.FindCustody
		if request.ByCommitTime {
			findCustody = source.FindRecordedCustody
		}
		found, isFound, err := findCustody(&container, request.Time.AsTime().UnixMilli())
		switch {
		case errors.Is(err, custody.ErrHistoryTooLong):
			return nil, status.Errorf(codes.FailedPrecondition, "%v; page through its history instead", err)
		case err != nil:
			return nil, err
		case !isFound:
			return nil, status.Errorf(codes.NotFound, "%s was registered after %s",
				container.Number, apijson.FormatTime(request.Time))
		}
		return describeHolder(source, &found)
	})
}

// queryCustody implements dcsa.QueryFunc, with the limits and the permission of GetHistory.
func (a *ledgerAPI) queryCustody(
	ctx context.Context, minimumPosition string, read func(*custodyquery.Source) error,
) error {
	request := &nerovav1.GetHistoryRequest{MinimumPosition: minimumPosition}
	_, err := runScan(ctx, a, request, func(query *replica.Query) (*nerovav1.GetHistoryResponse, error) {
		return &nerovav1.GetHistoryResponse{}, read(a.newCustodySource(query))
	})
	return err
}
