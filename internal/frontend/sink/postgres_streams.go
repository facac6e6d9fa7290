package sink

import (
	"context"

	"github.com/jackc/pgx/v5"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
)

// copyCustody maintains the tables containers, events and holds until an error occurs.
func (s *postgresSession) copyCustody(ctx context.Context) error {
	request := &nerovav1.ListEntriesRequest{After: s.cursor, PageSize: nerovav1.MaxPageSize}
	err := followEvents(ctx, s.Reader, request, func(page *nerovav1.EntryPage) error {
		if page.Cursor == s.cursor {
			return s.checkIdleCursor(ctx)
		}
		return s.commitChanges(ctx, func() error {
			if s.cursor == "" {
				if err := s.clearTables(ctx); err != nil {
					return err
				}
			}
			s.cursor = page.Cursor
			return s.sendBatch(ctx, func(batch *pgx.Batch) { s.tables.queueChanges(batch, page.Entries) })
		})
	})
	if !isPositionLost(err) {
		return err
	}
	s.Logger.Warn("the ledger has lost the cursor's entry, so containers, events and holds are copied again", "cause", err)
	err = s.commitChanges(ctx, func() error {
		s.cursor = ""
		return s.clearTables(ctx)
	})
	if err != nil {
		return err
	}
	return s.copyCustody(ctx)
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
		if !isPositionLost(err) {
			return err
		}
		s.Logger.Warn("the ledger has lost the cursor's entry, so the records are copied again", "cause", err)
	}
}

// replaceRecords copies a list of all records, and sets the cursor to its position.
func (s *postgresSession) replaceRecords(ctx context.Context) error {
	if err := s.clearTables(ctx); err != nil {
		return err
	}
	for page, err := range s.Reader.WatchRecords(ctx, "", "") {
		if err == nil {
			err = s.writeRecords(ctx, page)
		}
		if err != nil || page.Cursor != "" {
			return err
		}
	}
	return ctx.Err()
}

func (s *postgresSession) followRecords(ctx context.Context) error {
	for page, err := range s.Reader.WatchRecords(ctx, "", s.cursor) {
		switch {
		case err != nil:
		case page.Cursor == s.cursor:
			err = s.checkIdleCursor(ctx)
		default:
			err = s.commitChanges(ctx, func() error { return s.writeRecords(ctx, page) })
		}
		if err != nil {
			return err
		}
	}
	return ctx.Err()
}

func (s *postgresSession) writeRecords(ctx context.Context, page *nerovav1.ListRecordChangesResponse) error {
	s.cursor = page.Cursor
	return s.sendBatch(ctx, func(batch *pgx.Batch) { s.tables.queueRecords(batch, page.Changes) })
}
