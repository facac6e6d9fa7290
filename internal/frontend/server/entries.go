package server

import (
	"context"
	"fmt"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/ledger"
)

const (
	// maxExaminedEntryCount ends a filtered page, even an empty one.
	maxExaminedEntryCount = 2 * nerovav1.MaxPageSize
	// describedClauseBytes is the memory of one list element of an Update, whose encoding can have under 10 bytes.
	describedClauseBytes = 128
)

// chainReader reads one chain forwards, in chunks.
type chainReader struct {
	query     *replica.Query
	scope     contract.Scope
	nextIndex uint64
	endIndex  uint64
	chunkSize int
	buffered  []ledger.Entry
}

// maxChunkSize limits the entries that are read in vain when a page reaches its byte limit.
const maxChunkSize = 512

// peek returns the entry at nextIndex, or nil from endIndex on.
func (r *chainReader) peek() (*ledger.Entry, error) {
	if len(r.buffered) == 0 {
		var err error
		maxCount := min(r.chunkSize, maxChunkSize, int(max(r.endIndex, r.nextIndex)-r.nextIndex))
		if r.buffered, err = r.query.ReadEntries(r.scope, r.nextIndex, maxCount); len(r.buffered) == 0 {
			return nil, err
		}
	}
	return &r.buffered[0], nil
}

// peekExisting is peek for an entry that the chain must have.
func (r *chainReader) peekExisting() (*ledger.Entry, error) {
	entry, err := r.peek()
	if entry == nil && err == nil {
		err = fmt.Errorf("%w: index %d", replica.ErrNoEntry, r.nextIndex)
	}
	return entry, err
}

func (r *chainReader) advance() { r.buffered, r.nextIndex = r.buffered[1:], r.nextIndex+1 }

// viewCursor is a point in a view: the next index of each chain. Every private entry records the
// shared chain's size at its time, so the company ledger is the private chain with each entry preceded
// by the shared entries below that size.
type viewCursor struct {
	view                      nerovav1.View
	privateIndex, sharedIndex uint64
	// offset, unless zero, is how far the cursor is in the changes of the entry at sharedIndex.
	offset changeOffset
	// position is the resumePoint of the last entry before the cursor; empty at the start.
	position string
}

// checkEntryExists returns a gRPC status error unless the node has the entry at position, which is the value of field.
func checkEntryExists(query *replica.Query, field string, position ledger.Position) error {
	progress := query.GetProgress()
	scope, err := progress.ResolvePosition(position)
	if err != nil {
		return newInvalidArgument(field, err)
	}
	if !progress.HasPosition(position) {
		return status.Errorf(codes.NotFound, "no entry at %s: this node's chain ends at %s", position,
			progress.GetPosition(scope, progress.GetSize(scope)-1))
	}
	return nil
}

// entryFilter is a request that selects and formats the entries of a view.
type entryFilter interface {
	changeRequest
	GetTransactionsOnly() bool
	GetIncludeRaw() bool
}

// readPage returns the entries after the cursor, and moves it past them. With isAligned, the page also
// ends when the index in the view's own chain reaches a multiple of pageSize.
func (c *viewCursor) readPage(
	query *replica.Query, describer *describer, filter entryFilter, pageSize int, isAligned bool,
) (*nerovav1.EntryPage, error) {
	// The page ends with the describer's progress, which lacks the generation of any later entry.
	page, progress := &nerovav1.EntryPage{}, describer.progress
	newReader := func(scope contract.Scope, index uint64) chainReader {
		return chainReader{
			query: query, scope: scope, nextIndex: index, endIndex: progress.GetSize(scope), chunkSize: pageSize,
		}
	}
	private, shared := newReader(contract.Private, c.privateIndex), newReader(contract.Shared, c.sharedIndex)
	var last resumePoint
	examinedCount, isAtBoundary := 0, false
	for byteCount := 0; !isAtBoundary && len(page.Entries) < pageSize &&
		byteCount < maxPageBytes && examinedCount < maxExaminedEntryCount; examinedCount++ {
		reader, entry, err := c.selectNext(&private, &shared, progress.Rewinds)
		if err != nil {
			return nil, err
		}
		if page.AtEnd = entry == nil; page.AtEnd {
			break
		}
		last = resumePoint{Position: progress.GetPosition(reader.scope, reader.nextIndex)}
		if !last.IsShared() {
			last = getPrivateResumePoint(&progress, c.view, reader.nextIndex, entry)
		} else if c.view != nerovav1.View_SHARED {
			last.markerGeneration = progress.GetPosition(contract.Private, private.nextIndex).Generation
		}
		if isTransaction := entry.Kind == ledger.KindShared ||
			entry.Kind == ledger.KindPrivate; isTransaction ||
			!filter.GetTransactionsOnly() {
			described, err := describer.describeEntry(reader.scope, reader.nextIndex, entry, filter.GetIncludeRaw())
			if err != nil {
				return nil, err
			}
			if last.markerGeneration != 0 {
				described.Cursor = new(last.String())
			}
			page.Entries, byteCount = append(page.Entries, described), byteCount+countRetainedBytes(described, entry)
		}
		reader.advance()
		isAtBoundary = isAligned && reader.nextIndex%uint64(pageSize) == 0 &&
			(reader == &private || c.view == nerovav1.View_SHARED)
	}
	if examinedCount > 0 {
		c.privateIndex, c.sharedIndex, c.position = private.nextIndex, shared.nextIndex, last.String()
	}
	progress = query.GetProgress()
	page.Cursor, page.NodePosition = c.position, formatEndPosition(&progress)
	return page, nil
}

// countRetainedBytes returns the memory that described keeps. Its fields can alias parts of entry that it omits.
func countRetainedBytes(described *nerovav1.Entry, entry *ledger.Entry) int {
	update := described.GetTransaction().GetUpdate()
	clauseCount := len(update.GetPuts()) + len(update.GetDeletes()) + len(update.GetIncrements()) +
		len(update.GetVersionConditions()) + len(update.GetHolderConditions())
	return max(described.SizeVT(), len(entry.Transaction.Payload)+len(entry.Outcome.Output)) +
		clauseCount*describedClauseBytes
}

// selectNext returns the view's next entry with its chain's reader. The entry is nil at the end.
func (c *viewCursor) selectNext(
	private, shared *chainReader, rewinds ledger.Rewinds,
) (*chainReader, *ledger.Entry, error) {
	if c.view == nerovav1.View_SHARED {
		entry, err := shared.peek()
		return shared, entry, err
	}
	entry, err := private.peek()
	if entry == nil || c.view == nerovav1.View_PRIVATE ||
		shared.nextIndex >= rewinds.GetKeptSize(private.nextIndex, entry.SharedSize) {
		return private, entry, err
	}
	entry, err = shared.peekExisting()
	return shared, entry, err
}

// hasNext reports whether progress has an entry after the cursor.
func (c *viewCursor) hasNext(progress *replica.Progress) bool {
	if isSharedView(c.view) {
		return progress.Applied.Size > c.sharedIndex
	}
	return progress.PrivateSize > c.privateIndex
}

// GetEntry implements nerovav1.LedgerServer.
func (a *ledgerAPI) GetEntry(ctx context.Context, request *nerovav1.GetEntryRequest) (*nerovav1.Entry, error) {
	position, err := a.parsePosition("position", request.Position)
	if err == nil {
		err = a.waitForLineage(ctx, position)
	}
	if err != nil {
		return nil, err
	}
	return runQuery(ctx, a, request, func(query *replica.Query) (*nerovav1.Entry, error) {
		if err := checkEntryExists(query, "position", position); err != nil {
			return nil, err
		}
		scope := getScope(position)
		entry, err := query.GetEntry(scope, position.Index)
		if err != nil {
			return nil, err
		}
		return a.newDescriber(query).describeEntry(scope, position.Index, &entry, request.IncludeRaw)
	})
}

// ListEntries implements nerovav1.LedgerServer.
func (a *ledgerAPI) ListEntries(
	ctx context.Context,
	request *nerovav1.ListEntriesRequest,
) (*nerovav1.EntryPage, error) {
	pageSize, err := parsePageSize(request.PageSize)
	if err != nil {
		return nil, err
	}
	if request.After == nerovav1.AfterNow {
		return runScan(ctx, a, request, func(query *replica.Query) (*nerovav1.EntryPage, error) {
			progress := query.GetProgress()
			cursor := resolveAfterNow(&progress, request.View, request.After)
			_, err := parseChangeFilter(a.newCustodySource(query), request)
			return &nerovav1.EntryPage{Cursor: cursor, AtEnd: true, NodePosition: formatEndPosition(&progress)}, err
		})
	}
	after, err := a.parseAfter(ctx, request.View, request.After)
	if err != nil {
		return nil, err
	}
	if after != nil {
		if err := a.waitForConsistency(
			ctx,
			service.Consistency{MinimumPositions: []ledger.Position{after.Position}},
		); err != nil {
			return nil, convertError(err)
		}
	}
	return runScan(ctx, a, request, func(query *replica.Query) (*nerovav1.EntryPage, error) {
		cursor, err := findCursor(query, request.View, after)
		if err != nil {
			return nil, err
		}
		return a.readViewPage(a.newDescriber(query), &cursor, request, pageSize, false)
	})
}
