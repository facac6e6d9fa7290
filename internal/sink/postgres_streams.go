package sink

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
)

const (
	// maxListPageSize is the initial value of streamState.listPageSize.
	maxListPageSize = 1000
	// slowPageDuration is a quarter of the time after which a node ends a list without a further page.
	slowPageDuration = 30 * time.Second
)

// copyCustody maintains the tables containers, events and holds until an error occurs.
func (s *postgresSession) copyCustody(ctx context.Context) error {
	request := &nerovav1.ListEntriesRequest{After: s.cursor, PageSize: nerovav1.MaxPageSize}
	var heldChanges []*nerovav1.Entry
	err := followEvents(ctx, s.Reader, request, func(page *nerovav1.EntryPage) error {
		if err := s.runRequestedScan(); err != nil {
			return err
		}
		if page, heldChanges = cutUnfinishedEntry(heldChanges, page); page == nil {
			return nil
		}
		if page.Cursor == s.cursor && !s.isStaged {
			return s.checkIdleCursor(ctx)
		}
		err := s.commitChanges(ctx, func() error { return s.writeEvents(ctx, page) })
		if err == nil && s.cursor != page.Cursor {
			err = errors.New("a restore or another writer has changed the staged tables, so they are copied again")
		}
		return err
	})
	if !errors.Is(err, client.ErrPositionLost) {
		return err
	}
	s.Logger.Warn("the ledger has lost the cursor's entry, so containers, events and holds are copied again", "cause", err)
	if err := s.commitChanges(ctx, func() error { return s.startCopy(ctx) }); err != nil {
		return err
	}
	return s.copyCustody(ctx)
}

// cutUnfinishedEntry joins earlier and page, and separates the last changes if the next page can have more of their
// ledger entry. A foreign key between the tables holds only between entries. finished is nil if nothing else remains.
func cutUnfinishedEntry(
	earlier []*nerovav1.Entry, page *nerovav1.EntryPage,
) (finished *nerovav1.EntryPage, rest []*nerovav1.Entry) {
	entries := append(earlier, page.Entries...)
	finished = &nerovav1.EntryPage{Entries: entries, Cursor: page.Cursor, AtEnd: page.AtEnd}
	if page.AtEnd || len(entries) == 0 {
		return finished, nil
	}
	// A reconfiguration can change every container, but adds or removes no row.
	last := entries[len(entries)-1]
	if last.GetCursor() != page.Cursor || last.Change.Action == "configured" {
		return finished, nil
	}
	count := slices.IndexFunc(entries, func(entry *nerovav1.Entry) bool { return entry.Position == last.Position })
	if count == 0 {
		return nil, entries
	}
	finished.Entries, finished.Cursor = entries[:count], entries[count-1].GetCursor()
	return finished, slices.Clone(entries[count:])
}

func (s *postgresSession) writeEvents(ctx context.Context, page *nerovav1.EntryPage) error {
	if s.cursor == "" {
		if err := s.startCopy(ctx); err != nil {
			return err
		}
	}
	s.cursor = page.Cursor
	err := s.writeRows(ctx, func(tables sqlTables, batch *pgx.Batch) {
		tables.queueChanges(batch, page.Entries, s.writeOrder)
	})
	if err != nil || !page.AtEnd {
		return err
	}
	return s.finishCopy(ctx)
}

// copyRecords maintains the table records until an error occurs.
func (s *postgresSession) copyRecords(ctx context.Context) error {
	for needsList := s.cursor == ""; ; needsList = true {
		if needsList {
			if err := s.commitChanges(ctx, func() error { return s.replaceRecords(ctx) }); err != nil {
				return err
			}
		}
		err := s.followRecords(ctx)
		if !errors.Is(err, client.ErrPositionLost) {
			return err
		}
		s.Logger.Warn("the ledger has lost the cursor's entry, so the records are copied again", "cause", err)
	}
}

// replaceRecords copies a list of all records, and sets the cursor to its position.
func (s *postgresSession) replaceRecords(ctx context.Context) error {
	if err := s.startCopy(ctx); err != nil {
		return err
	}
	request := &nerovav1.ListRecordsRequest{PageSize: s.listPageSize}
	var writeDuration time.Duration
	for recordCount := 0; ; {
		page, err := s.Reader.ListRecords(ctx, request)
		// A list also expires at a node's restart, or when it takes too long as a whole, as smaller pages would.
		if status.Code(err) == codes.Aborted && writeDuration >= s.minSlowPageDuration {
			s.listPageSize = uint32(max(1, recordCount/4))
		}
		if err == nil {
			startTime := time.Now()
			err = s.writeRecords(ctx, page.Records, page.Position)
			writeDuration = time.Since(startTime)
		}
		if err != nil {
			return err
		}
		if request.PageToken, recordCount = page.NextPageToken, len(page.Records); request.PageToken == "" {
			s.listPageSize = maxListPageSize
			return s.finishCopy(ctx)
		}
	}
}

func (s *postgresSession) followRecords(ctx context.Context) error {
	for page, err := range s.Reader.WatchRecords(ctx, "", s.cursor) {
		switch {
		case err != nil:
		case page.Cursor == s.cursor:
			err = s.checkIdleCursor(ctx)
		default:
			err = s.commitChanges(ctx, func() error { return s.writeRecords(ctx, page.Changes, page.Cursor) })
		}
		if err != nil {
			return err
		}
	}
	return ctx.Err()
}

func (s *postgresSession) writeRecords(ctx context.Context, records []*nerovav1.Record, cursor string) error {
	s.cursor = cursor
	return s.writeRows(ctx, func(tables sqlTables, batch *pgx.Batch) { tables.queueRecords(batch, records) })
}
