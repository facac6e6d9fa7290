package sink

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
)

// A stream that copies again fills staged tables, and merges them once they are complete. Deleting its rows first would
// lose the values of added columns, and break or follow the foreign keys that refer to them, or that a restore is about
// to add. It does that only if it may create no table, and finds neither. Staged tables are unlogged, so no publication
// replicates them.

const stagedPrefix = "nerova_staged_"

// needsStaging runs in a transaction.
func (s *postgresSession) needsStaging(ctx context.Context) (needsStaging bool, err error) {
	columnCount, rowQueries := 0, []string{}
	for _, name := range streamTables[s.stream] {
		columnCount += len(strings.Fields(s.tables[name].keys + " " + s.tables[name].values))
		rowQueries = append(rowQueries, "EXISTS (SELECT FROM "+s.tables[name].name+")")
	}
	query := "SELECT (" + strings.Join(rowQueries, " OR ") + `) AND (has_schema_privilege($3::text, 'CREATE') OR
		EXISTS (SELECT FROM pg_constraint WHERE confrelid = ANY ($1::text[]::regclass[])) OR count(*) > $2)
		FROM pg_attribute WHERE attrelid = ANY ($1::text[]::regclass[]) AND attnum > 0 AND NOT attisdropped`
	err = s.queryRow(ctx, &needsStaging, query, s.listTableNames(s.tables), columnCount, s.Schema)
	return needsStaging, err
}

// startCopy runs in a transaction. It empties the cursor, and the tables that the stream fills next.
func (s *postgresSession) startCopy(ctx context.Context) error {
	if err := s.dropStagedTables(ctx); err != nil {
		return err
	}
	isStaged, err := s.needsStaging(ctx)
	s.cursor, s.checksum, s.isStaged = "", 0, isStaged
	for _, name := range streamTables[s.stream] {
		table := s.tables[name]
		statements := "DELETE FROM " + table.name // Unlike TRUNCATE, that blocks no reader.
		if s.isStaged {
			statements = fmt.Sprintf("CREATE UNLOGGED TABLE %s AS SELECT %s, %s FROM %s WITH NO DATA; "+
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
		for _, name := range s.writeOrder {
			table := s.tables[name]
			rows := fmt.Sprintf("SELECT %s, %s FROM %s", table.keys, table.values, s.stagedTables[name].name)
			batch.Queue(table.formatUpsert(rows) + " SELECT " + formatHashSum("hash", "written")).QueryRow(s.addToChecksum)
		}
		for _, name := range slices.Backward(s.writeOrder) {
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
