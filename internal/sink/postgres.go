package sink

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"

	"github.com/nerova-freight/ledger/client"
)

const (
	custodyStream = "custody"
	recordsStream = "records"
)

// Postgres keeps the tables of schema.sql equal to the API. Each transaction also moves its stream's cursor, on
// condition that no other sink has moved it.
type Postgres struct {
	Reader       *client.Client
	URL, Schema  string
	SkipsRecords bool
	Logger       *slog.Logger

	source               string
	tables, stagedTables sqlTables
	// waitingStreamCount counts the streams that have no connection.
	waitingStreamCount *atomic.Int32
	// scanRequests has the scans that the custody stream runs on its connection, because the role gets no third one.
	scanRequests chan scanRequest
	// Tests replace responseTimeout and slowPageDuration with these.
	minResponseTimeout, minSlowPageDuration time.Duration
}

// Run returns when ctx ends, or with an error that a retry cannot resolve.
func (p *Postgres) Run(ctx context.Context) (err error) {
	if p.source, err = describeSource(ctx, p.Reader); err != nil {
		return err
	}
	p.tables, p.stagedTables = newSQLTables(p.Schema, ""), newSQLTables(p.Schema, stagedPrefix)
	p.minResponseTimeout = cmp.Or(p.minResponseTimeout, responseTimeout)
	p.minSlowPageDuration = cmp.Or(p.minSlowPageDuration, slowPageDuration)
	// A wrong URL is reported at once.
	connection, err := p.openConnection(ctx)
	if err != nil {
		return err
	}
	_ = connection.Close(ctx) // It has done nothing.
	p.Logger.Info("copying to PostgreSQL", "source", p.source, "schema", p.Schema)
	p.waitingStreamCount, p.scanRequests = new(atomic.Int32), make(chan scanRequest)
	streams, ctx := errgroup.WithContext(ctx)
	streams.Go(func() error { return p.runStream(ctx, custodyStream, (*postgresSession).copyCustody) })
	if !p.SkipsRecords {
		streams.Go(func() error { return p.runStream(ctx, recordsStream, (*postgresSession).copyRecords) })
	}
	streams.Go(func() error { return p.runVerifier(ctx) })
	return streams.Wait()
}

// permanentSQLClasses lists the classes of SQLSTATE for bad data, and missing tables or permissions. A constraint's
// refusal is not among them, because it ends when the user deletes the row that refers to the sink's.
var permanentSQLClasses = []string{"22", "42"}

func hasPermanentSQLClass(err error) bool {
	failure, isSQL := errors.AsType[*pgconn.PgError](err)
	return isSQL &&
		slices.ContainsFunc(permanentSQLClasses, func(class string) bool { return strings.HasPrefix(failure.Code, class) })
}

// runStream runs copyStream in one session after another. An SQL error is permanent only if the next session repeats
// it without a commit, since a new session recreates a dropped schema.
func (p *Postgres) runStream(
	ctx context.Context, stream string, copyStream func(*postgresSession, context.Context) error,
) error {
	var previousErr error
	p.waitingStreamCount.Add(1)
	state := &streamState{writeTimeout: p.minResponseTimeout, listPageSize: maxListPageSize}
	return retryWithBackoff(ctx, p.Logger.With("stream", stream), func() error {
		connection, err := p.openConnection(ctx)
		if err != nil {
			return err
		}
		defer connection.Close(ctx)
		p.waitingStreamCount.Add(-1)
		defer p.waitingStreamCount.Add(1)
		session := &postgresSession{Postgres: p, streamState: state, connection: connection, stream: stream}
		err = session.runTransaction(ctx, func() error { return session.loadCursor(ctx) })
		if err == nil {
			state.databaseID, state.missingSince = session.connectedDatabaseID, time.Time{}
			err = copyStream(session, ctx)
		} else if state.databaseID != "" { // A restore can still lack tables or privileges.
			previousErr = nil
			return err
		}
		if hasPermanentSQLClass(err) && hasPermanentSQLClass(previousErr) && !session.hasCommitted {
			return permanentError{fmt.Errorf("schema %q: %w", p.Schema, err)}
		}
		previousErr = err
		return err
	})
}
