package sink

import (
	"context"
	_ "embed"
	"fmt"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
)

const (
	// schemaVersion identifies the tables of schema.sql, and the meaning of their rows. Version 1 has the same columns,
	// but its nodes derived other custody rows from the same entries.
	schemaVersion = 2
	// A running sink leaves missing tables to a restore for that long, in the same database and in a new one.
	droppedSchemaDelay = time.Second
	newDatabaseDelay   = time.Minute
)

//go:embed schema.sql
var schemaStatements string

// streamTables lists the tables that each stream fills.
var streamTables = map[string][]string{custodyStream: {"containers", "events", "holds"}, recordsStream: {"records"}}

// loadCursor runs in a transaction. It creates the tables unless the schema has cursors, and fails if any other exists.
func (s *postgresSession) loadCursor(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, responseTimeout)
	defer cancel()
	cursors := s.quoteTable("cursors")
	var hasSchema, hasTables bool
	batch := &pgx.Batch{}
	batch.Queue("SELECT pg_advisory_xact_lock(hashtext($1))", cursors)
	batch.Queue("SELECT to_regnamespace($1) IS NOT NULL, to_regclass($2) IS NOT NULL, "+
		"concat(oid, ' ', extract(epoch FROM pg_postmaster_start_time())) FROM pg_database "+
		"WHERE datname = current_database()", pgx.Identifier{s.Schema}.Sanitize(), cursors).
		QueryRow(func(row pgx.Row) error { return row.Scan(&hasSchema, &hasTables, &s.connectedDatabaseID) })
	err := s.connection.SendBatch(ctx, batch).Close()
	if err == nil && !hasTables {
		err = s.createTables(ctx, hasSchema)
	}
	if err == nil {
		err = s.checkPrimaryKeys(ctx)
	}
	if err != nil {
		return err
	}
	var source string
	var version int
	query := "SELECT cursor, source, schema_version FROM " + cursors + " WHERE stream = $1"
	if err := s.connection.QueryRow(ctx, query, s.stream).Scan(&s.cursor, &source, &version); err != nil {
		return err
	}
	if source != s.source || version > schemaVersion {
		return permanentError{fmt.Errorf("schema %q has version %d and the data of %s, expected version %d and %s",
			s.Schema, version, source, schemaVersion, s.source)}
	}
	if version < schemaVersion && s.stream == custodyStream {
		s.Logger.Warn("an earlier release wrote containers, events and holds, so they are copied again")
		if err := s.createMissingTriggers(ctx); err != nil {
			return err
		}
		s.cursor = ""
		_, err = s.connection.Exec(ctx,
			"UPDATE "+cursors+" SET (cursor, schema_version) = ('', $2) WHERE stream = $1", s.stream, schemaVersion)
	}
	return err
}

// createTables fails while a restore is likely to create the tables.
func (s *postgresSession) createTables(ctx context.Context, hasSchema bool) error {
	if s.databaseID != "" {
		delay := droppedSchemaDelay
		if s.connectedDatabaseID != s.databaseID {
			delay = newDatabaseDelay
		}
		if s.missingSince.IsZero() {
			s.missingSince = time.Now()
		}
		if time.Since(s.missingSince) < delay {
			return fmt.Errorf("schema %q has no tables; the sink creates them unless a restore does in %s", s.Schema, delay)
		}
	}
	schema := pgx.Identifier{s.Schema}.Sanitize()
	statements := "SET LOCAL search_path = " + schema + ";\n" + schemaStatements
	if !hasSchema {
		statements = "CREATE SCHEMA " + schema + ";\n" + statements
	}
	if _, err := s.connection.Exec(ctx, statements); err != nil {
		return err
	}
	_, err := s.connection.Exec(ctx, "INSERT INTO "+s.quoteTable("cursors")+" (stream, source, schema_version) "+
		"VALUES ($1, $3, $4), ($2, $3, $4)", custodyStream, recordsStream, s.source, schemaVersion)
	return err
}

// createMissingTriggers runs the last part of schema.sql, which version 1 lacks, if the sink's role owns the tables.
func (s *postgresSession) createMissingTriggers(ctx context.Context) error {
	const query = `SELECT has_schema_privilege($1::text, 'CREATE') AND to_regproc($2) IS NULL AND count(*) = 4
		FROM pg_tables WHERE schemaname = $1::text AND tableowner = current_user
		AND tablename IN ('containers', 'events', 'holds', 'records')`
	var needsTriggers bool
	err := s.connection.QueryRow(ctx, query, s.Schema, s.quoteTable("reset_cursor")).Scan(&needsTriggers)
	if err != nil || !needsTriggers {
		return err
	}
	statements := schemaStatements[strings.Index(schemaStatements, "CREATE OR REPLACE FUNCTION reset_cursor"):]
	_, err = s.connection.Exec(ctx, "SET LOCAL search_path = "+pgx.Identifier{s.Schema}.Sanitize()+";\n"+statements)
	return err
}

// checkPrimaryKeys fails during a restore, which adds each table's key after its rows.
func (s *postgresSession) checkPrimaryKeys(ctx context.Context) error {
	const query = "SELECT EXISTS (SELECT FROM pg_index WHERE indrelid = to_regclass($1) AND indisunique)"
	for _, name := range append([]string{"cursors"}, streamTables[s.stream]...) {
		var hasKey bool
		if err := s.connection.QueryRow(ctx, query, s.quoteTable(name)).Scan(&hasKey); err != nil {
			return err
		}
		if !hasKey {
			return fmt.Errorf("table %s or its primary key is missing, as during a restore", s.quoteTable(name))
		}
	}
	return nil
}
