package sink

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
)

// A stream that copies again deletes its rows first, unless a user's data depends on them: a foreign key that refers to
// its tables, or an added column. It then fills staged tables, and merges them once they are complete.

const stagedPrefix = "nerova_staged_"

// startCopy runs in a transaction. It empties the cursor, and the tables that the stream fills next.
func (s *postgresSession) startCopy(ctx context.Context) error {
	if err := s.dropStagedTables(ctx); err != nil {
		return err
	}
	s.cursor, s.checksum = "", 0
	const query = `SELECT EXISTS (SELECT FROM pg_constraint WHERE confrelid = ANY ($1::text[]::regclass[])) OR
		count(*) > $2 FROM pg_attribute WHERE attrelid = ANY ($1::text[]::regclass[]) AND attnum > 0
		AND NOT attisdropped`
	columnCount := 0
	for _, name := range streamTables[s.stream] {
		columnCount += len(strings.Fields(s.tables[name].keys + " " + s.tables[name].values))
	}
	err := s.queryRow(ctx, &s.isStaged, query, s.listTableNames(s.tables), columnCount)
	for _, name := range streamTables[s.stream] {
		table := s.tables[name]
		statements := "DELETE FROM " + table.name // Unlike TRUNCATE, that blocks no reader.
		if s.isStaged {
			statements = fmt.Sprintf("CREATE TABLE %s AS SELECT %s, %s FROM %s WITH NO DATA; "+
				"ALTER TABLE %[1]s ADD PRIMARY KEY (%[2]s)", s.stagedTables[name].name, table.keys, table.values, table.name)
		}
		if err == nil {
			err = s.executeStatements(ctx, statements)
		}
	}
	return err
}

// finishCopy runs in a transaction. If the stream is staged, it makes its tables equal to the staged ones, or
// empties the cursor if a restore has changed those.
func (s *postgresSession) finishCopy(ctx context.Context) error {
	if !s.isStaged {
		return nil
	}
	var stagedChecksum int64
	if err := s.queryRow(ctx, &stagedChecksum, "SELECT "+s.stagedTables.formatChecksum(s.stream)); err != nil {
		return err
	}
	if stagedChecksum != s.checksum {
		s.cursor = ""
		return nil
	}
	s.checksum, s.isStaged = 0, false
	err := s.sendBatch(ctx, func(batch *pgx.Batch) {
		for _, name := range streamTables[s.stream] {
			table := s.tables[name]
			rows := fmt.Sprintf("SELECT %s, %s FROM %s", table.keys, table.values, s.stagedTables[name].name)
			batch.Queue(table.formatUpsert(rows) + " SELECT " + formatHashSum("hash", "written")).QueryRow(s.addToChecksum)
		}
		for _, name := range slices.Backward(streamTables[s.stream]) {
			table := s.tables[name]
			batch.Queue(fmt.Sprintf("DELETE FROM %s AS present WHERE NOT EXISTS (SELECT FROM %s WHERE (%s) = (%s))",
				table.name, s.stagedTables[name].name, table.keys, qualifyColumns("present", table.keys)))
		}
	})
	if err != nil {
		return err
	}
	return s.dropStagedTables(ctx)
}

func (s *postgresSession) dropStagedTables(ctx context.Context) error {
	return s.executeStatements(ctx, "DROP TABLE IF EXISTS "+strings.Join(s.listTableNames(s.stagedTables), ", "))
}

// listTableNames returns the quoted names of the stream's tables.
func (s *postgresSession) listTableNames(tables sqlTables) (names []string) {
	for _, name := range streamTables[s.stream] {
		names = append(names, tables[name].name)
	}
	return names
}
