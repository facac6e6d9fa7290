package sink

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

const (
	// responseTimeout is the initial and the minimum value of streamState.writeTimeout.
	responseTimeout = 30 * time.Second
	// cursorCheckInterval is the time between two reads of the stored cursor while the ledger is idle.
	cursorCheckInterval = time.Second
)

// transactionSettings make the server release the locks of a sink that has vanished, and make a sink that waits for a
// lock report that. They are local to each transaction, so they also pass a connection pooler. The argument is in ms.
const transactionSettings = `SELECT set_config('lock_timeout', '10s', true),
	set_config('idle_in_transaction_session_timeout', '%d', true), set_config('tcp_user_timeout', '30s', true),
	set_config('tcp_keepalives_idle', '10s', true), set_config('tcp_keepalives_interval', '5s', true),
	set_config('tcp_keepalives_count', '4', true)`

var errNoResponse = errors.New("PostgreSQL has not responded")

// streamState is what the sessions of one stream share.
type streamState struct {
	// databaseID identifies the database in which a session last loaded the cursor, or is empty. It has the OID and
	// the start time of the server, since a newly initialized server reuses OIDs.
	databaseID string
	// missingSince is when a session first found the tables missing after that, or zero.
	missingSince time.Time
	// writeTimeout limits each round trip. A slow link or trigger is as silent as a dead connection, so the
	// timeout doubles when it expires. A commit sets it from that transaction's longest wait.
	writeTimeout time.Duration
	// listPageSize is that of the next list of records.
	listPageSize uint32
}

// postgresSession is one connection, with its stream's row of the table cursors. It ends with its first SQL error.
type postgresSession struct {
	*Postgres
	*streamState
	connection     *pgx.Conn
	stream, cursor string
	checksum       int64
	isStaged       bool
	// writeOrder has the stream's tables, each before those that refer to it.
	writeOrder []string
	// checkTime is when the stored cursor was last compared.
	checkTime           time.Time
	hasCommitted        bool
	connectedDatabaseID string
	// longestWait is that of the present transaction.
	longestWait time.Duration
}

func (s *postgresSession) quoteTable(name string) string {
	return pgx.Identifier{s.Schema, name}.Sanitize()
}

// runTransaction leaves the rollback to the end of the session.
func (s *postgresSession) runTransaction(ctx context.Context, run func() error) error {
	// Under a stricter default, a statement after a lock would miss what the lock's last holder has committed.
	settings := fmt.Sprintf(transactionSettings, max(s.writeTimeout, responseTimeout).Milliseconds())
	err := s.executeStatements(ctx, "BEGIN ISOLATION LEVEL READ COMMITTED; SET CONSTRAINTS ALL DEFERRED; "+settings)
	if err == nil {
		err = run()
	}
	if err != nil {
		return err
	}
	return s.executeStatements(ctx, "COMMIT")
}

// runWithTimeout cancels run after writeTimeout.
func (s *postgresSession) runWithTimeout(ctx context.Context, run func(context.Context) error) error {
	ctx, cancel := context.WithTimeoutCause(ctx, s.writeTimeout, fmt.Errorf("%w in %s", errNoResponse, s.writeTimeout))
	defer cancel()
	startTime := time.Now()
	err := run(ctx)
	s.longestWait = max(s.longestWait, time.Since(startTime))
	return cmp.Or(context.Cause(ctx), err)
}

func (s *postgresSession) executeStatements(ctx context.Context, statements string) error {
	return s.runWithTimeout(ctx, func(ctx context.Context) error {
		_, err := s.connection.Exec(ctx, statements)
		return err
	})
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
	query := "SELECT FROM " + s.quoteTable("cursors") +
		" WHERE (stream, cursor, checksum, is_staged) = ($1, $2, $3, $4)" + lockingClause
	batch.Queue(query, s.stream, s.cursor, s.checksum, s.isStaged).Exec(func(result pgconn.CommandTag) error {
		if result.RowsAffected() > 0 {
			return nil
		}
		return fmt.Errorf("the stored cursor is no longer %q; schema %q was restored or recreated, or another sink uses it",
			s.cursor, s.Schema)
	})
}

// commitChanges runs write in a transaction, and stores the cursor that it leaves in s.
func (s *postgresSession) commitChanges(ctx context.Context, write func() error) error {
	s.longestWait = 0
	err := s.runTransaction(ctx, func() error {
		if err := s.lockCursor(ctx); err != nil {
			return err
		}
		if err := write(); err != nil {
			return err
		}
		return s.sendBatch(ctx, func(batch *pgx.Batch) {
			batch.Queue("UPDATE "+s.quoteTable("cursors")+
				" SET (cursor, checksum, is_staged, updated_at) = ($2, $3, $4, now()) WHERE stream = $1",
				s.stream, s.cursor, s.checksum, s.isStaged)
		})
	})
	s.hasCommitted = s.hasCommitted || err == nil
	s.adjustWriteTimeout(err)
	return err
}

// adjustWriteTimeout takes the result of a transaction.
func (s *postgresSession) adjustWriteTimeout(err error) {
	if err == nil {
		s.writeTimeout = max(s.minResponseTimeout, (3 * s.longestWait).Round(time.Second))
	} else if errors.Is(err, errNoResponse) {
		s.writeTimeout *= 2
	}
}

// sendBatch sends the statements that queue adds, in one round trip.
func (s *postgresSession) sendBatch(ctx context.Context, queue func(*pgx.Batch)) error {
	batch := &pgx.Batch{}
	queue(batch)
	return s.runWithTimeout(ctx, func(ctx context.Context) error { return s.connection.SendBatch(ctx, batch).Close() })
}

// queryRow scans the only row of query into destination.
func (s *postgresSession) queryRow(ctx context.Context, destination any, query string, arguments ...any) error {
	return s.runWithTimeout(ctx, func(ctx context.Context) error {
		return s.connection.QueryRow(ctx, query, arguments...).Scan(destination)
	})
}

// writeRows sends the statements that queue takes from the tables which the stream now fills, and updates the checksum.
func (s *postgresSession) writeRows(ctx context.Context, queue func(sqlTables, *pgx.Batch)) error {
	tables := s.tables
	if s.isStaged {
		tables = s.stagedTables
	}
	return s.sendBatch(ctx, func(batch *pgx.Batch) {
		// A plan that was made for a small table would scan it for each row. Without a scan, costs can look high to the JIT.
		batch.Queue("SELECT set_config('enable_seqscan', 'off', true), set_config('jit', 'off', true)")
		queue(tables, batch)
		for _, statement := range batch.QueuedQueries[1:] {
			statement.QueryRow(s.addToChecksum)
		}
		batch.Queue("SET LOCAL enable_seqscan TO DEFAULT")
	})
}
