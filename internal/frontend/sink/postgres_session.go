package sink

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

const (
	// responseTimeout ends a session whose server has answered no statement for that long.
	responseTimeout = 30 * time.Second
	// cursorCheckInterval is the time between two reads of the stored cursor while the ledger is idle.
	cursorCheckInterval = time.Second
)

// transactionSettings make the server release the locks of a sink that has vanished, and make a sink that waits for a
// lock report that. They are local to each transaction, so they also pass a connection pooler.
const transactionSettings = `SELECT set_config('lock_timeout', '10s', true),
	set_config('idle_in_transaction_session_timeout', '30s', true), set_config('tcp_user_timeout', '30s', true),
	set_config('tcp_keepalives_idle', '10s', true), set_config('tcp_keepalives_interval', '5s', true),
	set_config('tcp_keepalives_count', '4', true)`

var errNoResponse = fmt.Errorf("PostgreSQL has not responded in %s", responseTimeout)

// postgresSession is one connection, with its stream's row of the table cursors. It ends with its first SQL error.
type postgresSession struct {
	*Postgres
	connection     *pgx.Conn
	stream, cursor string
	// checkTime is when the stored cursor was last compared.
	checkTime    time.Time
	hasCommitted bool
}

func (s *postgresSession) quoteTable(name string) string {
	return pgx.Identifier{s.Schema, name}.Sanitize()
}

// runTransaction leaves the rollback to the end of the session.
func (s *postgresSession) runTransaction(ctx context.Context, run func() error) error {
	// Under a stricter default, a statement after a lock would miss what the lock's last holder has committed.
	err := s.executeStatements(ctx, "BEGIN ISOLATION LEVEL READ COMMITTED; "+transactionSettings)
	if err == nil {
		err = run()
	}
	if err != nil {
		return err
	}
	return s.executeStatements(ctx, "COMMIT")
}

func (s *postgresSession) executeStatements(ctx context.Context, statements string) error {
	ctx, cancel := context.WithTimeoutCause(ctx, responseTimeout, errNoResponse)
	defer cancel()
	_, err := s.connection.Exec(ctx, statements)
	return cmp.Or(context.Cause(ctx), err)
}

// loadCursor runs in a transaction. It creates the tables unless the schema has cursors, and fails if any other exists.
func (s *postgresSession) loadCursor(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, responseTimeout)
	defer cancel()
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

// lockCursor runs in a transaction. It fails unless the stored cursor is that of s.
func (s *postgresSession) lockCursor(ctx context.Context) error {
	s.checkTime = time.Now()
	return s.sendBatch(ctx, func(batch *pgx.Batch) { s.queueCursorCheck(batch, " FOR UPDATE") })
}

// checkIdleCursor notices a lost connection, a restored database or a dropped schema without a change in the ledger.
func (s *postgresSession) checkIdleCursor(ctx context.Context) error {
	if time.Since(s.checkTime) < cursorCheckInterval {
		return nil
	}
	s.checkTime = time.Now()
	return s.sendBatch(ctx, func(batch *pgx.Batch) { s.queueCursorCheck(batch, "") })
}

func (s *postgresSession) queueCursorCheck(batch *pgx.Batch, lockingClause string) {
	query := "SELECT FROM " + s.quoteTable("cursors") + " WHERE (stream, cursor) = ($1, $2)" + lockingClause
	batch.Queue(query, s.stream, s.cursor).Exec(func(result pgconn.CommandTag) error {
		if result.RowsAffected() > 0 {
			return nil
		}
		return fmt.Errorf("the stored cursor is no longer %q; schema %q was restored or recreated, or another sink uses it",
			s.cursor, s.Schema)
	})
}

// commitChanges runs write in a transaction, and stores the cursor that it leaves in s.
func (s *postgresSession) commitChanges(ctx context.Context, write func() error) error {
	err := s.runTransaction(ctx, func() error {
		if err := s.lockCursor(ctx); err != nil {
			return err
		}
		if err := write(); err != nil {
			return err
		}
		return s.sendBatch(ctx, func(batch *pgx.Batch) {
			batch.Queue("UPDATE "+s.quoteTable("cursors")+" SET (cursor, updated_at) = ($2, now()) WHERE stream = $1",
				s.stream, s.cursor)
		})
	})
	s.hasCommitted = s.hasCommitted || err == nil
	return err
}

// sendBatch sends the statements that queue adds, in one round trip. Each result renews responseTimeout.
func (s *postgresSession) sendBatch(ctx context.Context, queue func(*pgx.Batch)) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(responseTimeout, func() { cancel(errNoResponse) })
	defer timer.Stop()
	batch := &pgx.Batch{}
	queue(batch)
	for _, query := range batch.QueuedQueries {
		if query.Fn == nil {
			query.Exec(func(pgconn.CommandTag) error {
				timer.Reset(responseTimeout)
				return nil
			})
		}
	}
	err := s.connection.SendBatch(ctx, batch).Close()
	return cmp.Or(context.Cause(ctx), err)
}

// clearTables deletes all rows. Unlike TRUNCATE, that blocks no reader. It has no timeout, since a table has any size.
func (s *postgresSession) clearTables(ctx context.Context, names ...string) error {
	for _, name := range names {
		if _, err := s.connection.Exec(ctx, "DELETE FROM "+s.quoteTable(name)); err != nil {
			return err
		}
	}
	return nil
}
