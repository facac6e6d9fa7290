package sink

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"

	"github.com/nerova-freight/ledger/client"
)

const (
	// schemaVersion identifies the tables of schema.sql.
	schemaVersion  = 1
	connectTimeout = 15 * time.Second

	custodyStream = "custody"
	recordsStream = "records"
)

//go:embed schema.sql
var schemaStatements string

// Postgres keeps the tables of schema.sql equal to the API. Each transaction also moves its stream's cursor, on
// condition that no other sink has moved it.
type Postgres struct {
	Reader       *client.Client
	URL, Schema  string
	SkipsRecords bool
	Logger       *slog.Logger

	source string
	tables sqlTables
}

// Run returns when ctx ends, or with an error that a retry cannot resolve.
func (p *Postgres) Run(ctx context.Context) (err error) {
	if p.source, err = describeSource(ctx, p.Reader); err != nil {
		return err
	}
	p.tables = newSQLTables(p.Schema)
	// A wrong URL is reported at once.
	if err := p.runSession(ctx, custodyStream, func(*postgresSession, context.Context) error { return nil }); err != nil {
		return err
	}
	p.Logger.Info("copying to PostgreSQL", "source", p.source, "schema", p.Schema)
	streams, ctx := errgroup.WithContext(ctx)
	startStream := func(stream string, copyStream func(*postgresSession, context.Context) error) {
		streams.Go(func() error {
			attempt := func() error { return p.runSession(ctx, stream, copyStream) }
			return retryWithBackoff(ctx, p.Logger.With("stream", stream), attempt)
		})
	}
	startStream(custodyStream, (*postgresSession).copyCustody)
	if !p.SkipsRecords {
		startStream(recordsStream, (*postgresSession).copyRecords)
	}
	return streams.Wait()
}

// postgresSession is one connection, with its stream's row of the table cursors.
type postgresSession struct {
	*Postgres
	connection     *pgx.Conn
	stream, cursor string
}

// permanentSQLClasses lists the classes of SQLSTATE for bad data, constraints, and missing tables or permissions.
var permanentSQLClasses = []string{"22", "23", "42"}

func (p *Postgres) runSession(
	ctx context.Context, stream string, copyStream func(*postgresSession, context.Context) error,
) error {
	config, err := pgx.ParseConfig(p.URL)
	if err != nil {
		return fmt.Errorf("the URL is not of the form postgres://USER@HOST/DATABASE: %w", err)
	}
	config.RuntimeParams["client_encoding"] = "UTF8"
	connectContext, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	connection, err := pgx.ConnectConfig(connectContext, config)
	if err != nil {
		return err
	}
	defer connection.Close(ctx)
	if encoding := connection.PgConn().ParameterStatus("server_encoding"); encoding != "UTF8" {
		return permanentError{fmt.Errorf("the database has the encoding %s, expected UTF8", encoding)}
	}
	session := &postgresSession{Postgres: p, connection: connection, stream: stream}
	if err = pgx.BeginFunc(ctx, connection, func(pgx.Tx) error { return session.loadCursor(ctx) }); err == nil {
		err = copyStream(session, ctx)
	}
	if failure, isSQL := errors.AsType[*pgconn.PgError](err); isSQL &&
		slices.Contains(permanentSQLClasses, failure.Code[:2]) {
		return permanentError{fmt.Errorf("schema %q: %w", p.Schema, err)}
	}
	return err
}

func (s *postgresSession) quoteTable(name string) string {
	return pgx.Identifier{s.Schema, name}.Sanitize()
}

// loadCursor runs in a transaction. It creates the tables unless the schema has cursors, and fails if any other exists.
func (s *postgresSession) loadCursor(ctx context.Context) error {
	schema, cursors := pgx.Identifier{s.Schema}.Sanitize(), s.quoteTable("cursors")
	var hasSchema, hasTables bool
	batch := &pgx.Batch{}
	batch.Queue("SELECT pg_advisory_xact_lock(hashtext($1))", cursors)
	batch.Queue("SELECT to_regnamespace($1) IS NOT NULL, to_regclass($2) IS NOT NULL", schema, cursors).
		QueryRow(func(row pgx.Row) error { return row.Scan(&hasSchema, &hasTables) })
	err := s.connection.SendBatch(ctx, batch).Close()
	if err == nil && !hasSchema {
		_, err = s.connection.Exec(ctx, "CREATE SCHEMA "+schema)
	}
	if err == nil && !hasTables {
		if _, err = s.connection.Exec(ctx, "SET LOCAL search_path = "+schema+";\n"+schemaStatements); err == nil {
			_, err = s.connection.Exec(ctx, "INSERT INTO "+cursors+" (stream, source, schema_version) "+
				"VALUES ($1, $3, $4), ($2, $3, $4)", custodyStream, recordsStream, s.source, schemaVersion)
		}
	}
	if err != nil {
		return err
	}
	var source string
	var version int
	query := "SELECT cursor, source, schema_version FROM " + cursors + " WHERE stream = $1"
	err = s.connection.QueryRow(ctx, query, s.stream).Scan(&s.cursor, &source, &version)
	if err == nil && (source != s.source || version != schemaVersion) {
		return permanentError{fmt.Errorf("schema %q has version %d and the data of %s, expected version %d and %s",
			s.Schema, version, source, schemaVersion, s.source)}
	}
	return err
}

// commitChanges runs write in a transaction, and stores the cursor that it leaves in s.
func (s *postgresSession) commitChanges(ctx context.Context, write func() error) error {
	cursors := s.quoteTable("cursors")
	return pgx.BeginFunc(ctx, s.connection, func(pgx.Tx) error {
		locked, err := s.connection.Exec(ctx,
			"SELECT FROM "+cursors+" WHERE (stream, cursor) = ($1, $2) FOR UPDATE", s.stream, s.cursor)
		if err == nil && locked.RowsAffected() == 0 {
			err = fmt.Errorf("the stored cursor is no longer %q; another sink may use schema %q", s.cursor, s.Schema)
		}
		if err == nil {
			err = write()
		}
		if err == nil {
			_, err = s.connection.Exec(ctx,
				"UPDATE "+cursors+" SET (cursor, updated_at) = ($2, now()) WHERE stream = $1", s.stream, s.cursor)
		}
		return err
	})
}

// sendBatch sends the statements that queue adds, in one round trip.
func (s *postgresSession) sendBatch(ctx context.Context, queue func(*pgx.Batch)) error {
	batch := &pgx.Batch{}
	queue(batch)
	return s.connection.SendBatch(ctx, batch).Close()
}

// clearTables deletes all rows. Unlike TRUNCATE, that blocks no reader.
func (s *postgresSession) clearTables(ctx context.Context, names ...string) error {
	return s.sendBatch(ctx, func(batch *pgx.Batch) {
		for _, name := range names {
			batch.Queue("DELETE FROM " + s.quoteTable(name))
		}
	})
}
