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
	// A running sink leaves missing tables to a restore for that long, in the same database and in a new one.
	droppedSchemaDelay = time.Second
	newDatabaseDelay   = time.Minute
)

//go:embed schema.sql
var schemaStatements string

// streamTables lists the tables that each stream fills.
var streamTables = map[string][]string{custodyStream: {"containers", "events", "holds"}, recordsStream: {"records"}}

// schemaVersions identifies each stream's tables in schema.sql, and the meaning of their rows. Version 1 has no
// checksums, and its nodes derived other custody rows from the same entries. Version 2 lacks in_yard_since and site.
var schemaVersions = map[string]int{custodyStream: 3, recordsStream: 2}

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
	if err == nil {
		err = s.addMissingColumns(ctx, "cursors", "checksum bigint NOT NULL DEFAULT 0",
			"is_staged boolean NOT NULL DEFAULT false")
	}
	if err == nil && s.stream == custodyStream {
		err = s.addMissingColumns(ctx, "containers", "in_yard_since timestamptz")
	}
	if err == nil && s.stream == custodyStream {
		err = s.addMissingColumns(ctx, "holds", "site text")
	}
	if err == nil {
		err = s.loadWriteOrder(ctx)
	}
	if err != nil {
		return err
	}
	var source string
	var version int
	query := "SELECT cursor, checksum, is_staged, source, schema_version FROM " + cursors + " WHERE stream = $1"
	err = s.connection.QueryRow(ctx, query, s.stream).Scan(&s.cursor, &s.checksum, &s.isStaged, &source, &version)
	if err != nil {
		return err
	}
	schemaVersion := schemaVersions[s.stream]
	if source != s.source || version > schemaVersion {
		return permanentError{fmt.Errorf("schema %q has version %d and the data of %s, expected version %d and %s",
			s.Schema, version, source, schemaVersion, s.source)}
	}
	isResumable := true
	if version < schemaVersion {
		s.Logger.Warn("an earlier release wrote the tables, so they are copied again", "tables", streamTables[s.stream])
		isResumable = false
	} else if s.isStaged {
		isResumable, err = s.hasPrimaryKeys(ctx, s.listTableNames(s.stagedTables)) // A restore can have left them out.
	}
	if err != nil || isResumable {
		return err
	}
	s.cursor = ""
	_, err = s.connection.Exec(ctx,
		"UPDATE "+cursors+" SET (cursor, schema_version) = ('', $2) WHERE stream = $1", s.stream, schemaVersion)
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
		"VALUES ($1, $3, $4), ($2, $3, $5)", custodyStream, recordsStream, s.source,
		schemaVersions[custodyStream], schemaVersions[recordsStream])
	return err
}

// addMissingColumns adds the columns with the given definitions to table, unless it has the first.
func (s *postgresSession) addMissingColumns(ctx context.Context, table string, definitions ...string) error {
	const query = "SELECT EXISTS (SELECT FROM pg_attribute WHERE attrelid = to_regclass($1) AND attname = $2)"
	var hasColumns bool
	err := s.connection.QueryRow(ctx, query, s.quoteTable(table), strings.Fields(definitions[0])[0]).Scan(&hasColumns)
	if err != nil || hasColumns {
		return err
	}
	statement := "ALTER TABLE " + s.quoteTable(table) + " ADD " + strings.Join(definitions, ", ADD ")
	if _, err := s.connection.Exec(ctx, statement); err != nil {
		return fmt.Errorf("the upgrade needs `%s`: %w", statement, err)
	}
	return nil
}

// loadWriteOrder sets writeOrder. Events and holds can refer to containers, and last_event_position to events.
func (s *postgresSession) loadWriteOrder(ctx context.Context) error {
	const query = "SELECT EXISTS (SELECT FROM pg_constraint " +
		"WHERE conrelid = to_regclass($1) AND confrelid = to_regclass($2) AND NOT condeferrable)"
	var refersToEvents bool
	err := s.queryRow(ctx, &refersToEvents, query, s.tables["containers"].name, s.tables["events"].name)
	if s.writeOrder = streamTables[s.stream]; refersToEvents && s.stream == custodyStream {
		s.writeOrder = []string{"events", "containers", "holds"}
	}
	return err
}

// checkPrimaryKeys fails during a restore, which adds each table's key after its rows.
func (s *postgresSession) checkPrimaryKeys(ctx context.Context) error {
	names := append(s.listTableNames(s.tables), s.quoteTable("cursors"))
	hasKeys, err := s.hasPrimaryKeys(ctx, names)
	if err == nil && !hasKeys {
		err = fmt.Errorf("one of the tables %s or its primary key is missing, as during a restore", strings.Join(names, ", "))
	}
	return err
}

// hasPrimaryKeys reports whether each of the quoted tables exists with its key.
func (s *postgresSession) hasPrimaryKeys(ctx context.Context, tables []string) (hasKeys bool, err error) {
	const query = `SELECT bool_and(EXISTS (SELECT FROM pg_index WHERE indrelid = to_regclass(name) AND indisunique))
		FROM unnest($1::text[]) AS name`
	err = s.queryRow(ctx, &hasKeys, query, tables)
	return hasKeys, err
}
