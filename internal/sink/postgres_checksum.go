package sink

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/nerova-freight/ledger/internal/platform/timing"
)

// Each write of the sink adds the hash of the new row to the stream's stored checksum, and subtracts that of the old
// row. A difference that another writer causes therefore stays, whatever the sink writes later, until a scan finds it.

const (
	// rowHashFormat gives a hash below checksumModulus. The binary form of a row depends on no setting of the session.
	rowHashFormat   = "('x' || left(encode(sha256(record_send(ROW(%s))), 'hex'), 15))::bit(60)::bigint"
	checksumModulus = 1 << 60

	// The pause between two scans is scanPauseFactor times their duration, and at least minScanPause.
	scanPauseFactor = 20
	minScanPause    = time.Second
	// connectionRetryInterval is the time for which scans use a stream's connection after their own was refused.
	connectionRetryInterval = time.Minute
	// scanSettings keep a scan on one core. It also gives up before a restore that waits for it detects a deadlock.
	scanSettings = "SET LOCAL lock_timeout = '500ms'; SET LOCAL max_parallel_workers_per_gather = 0; SET LOCAL jit = off"
)

// addToChecksum takes the result of a statement of sqlTable.
func (s *postgresSession) addToChecksum(row pgx.Row) error {
	var difference int64
	err := row.Scan(&difference)
	s.checksum = (s.checksum + difference) & (checksumModulus - 1)
	return err
}

// formatHashSum returns a subquery for the checksum of table, each of whose rows has the expression hash.
func formatHashSum(hash, table string) string {
	return fmt.Sprintf("(SELECT (coalesce(sum(%s), 0) %% %d)::bigint FROM %s)", hash, int64(checksumModulus), table)
}

// formatChecksum returns an expression that scans the tables of stream.
func (t sqlTables) formatChecksum(stream string) string {
	var sums []string
	for _, name := range streamTables[stream] {
		sums = append(sums, formatHashSum(t[name].rowHash, t[name].name))
	}
	return fmt.Sprintf("(%s) %% %d", strings.Join(sums, " + "), int64(checksumModulus))
}

// scanRequest asks a stream to call scan with its connection, and to send the error to result.
type scanRequest struct {
	scan   func(*pgx.Conn) error
	result chan error
}

// runRequestedScan runs between two transactions. An error ends the session, since it leaves a transaction open.
func (s *postgresSession) runRequestedScan() (err error) {
	select {
	case request := <-s.scanRequests:
		err = request.scan(s.connection)
		request.result <- err
	default:
	}
	return err
}

// requestScan returns once the custody stream has called scan.
func (p *Postgres) requestScan(ctx context.Context, scan func(*pgx.Conn) error) error {
	request := scanRequest{scan, make(chan error)}
	select {
	case p.scanRequests <- request:
		return <-request.result
	case <-ctx.Done():
		return ctx.Err()
	}
}

// runVerifier scans the tables until ctx ends. If it gets a connection of its own, a scan delays no change.
func (p *Postgres) runVerifier(ctx context.Context) error {
	state := &streamState{writeTimeout: p.minResponseTimeout}
	var duration, previousDuration time.Duration
	scanTables := func(connection *pgx.Conn) error {
		session := &postgresSession{Postgres: p, streamState: state, connection: connection, stream: custodyStream}
		startTime := time.Now()
		err := session.verifyChecksum(ctx)
		if session.stream = recordsStream; err == nil && !p.SkipsRecords {
			err = session.verifyChecksum(ctx)
		}
		duration, previousDuration = time.Since(startTime), duration
		session.adjustWriteTimeout(err)
		return err
	}
	var refusalTime time.Time
	return retryWithBackoff(ctx, p.Logger.With("task", "comparison of checksums"), func() (err error) {
		var connection *pgx.Conn
		closeConnection := func() {
			if connection != nil {
				_, connection = connection.Close(ctx), nil // It has no changes to lose.
			}
		}
		defer closeConnection()
		// A single slow scan, as on a server that stalls, does not lengthen the pause.
		for err == nil && timing.Sleep(ctx, max(minScanPause, scanPauseFactor*min(duration, previousDuration))) {
			if p.waitingStreamCount.Load() > 0 { // The role may have no connection to spare.
				closeConnection()
				continue
			}
			if connection == nil && time.Since(refusalTime) >= connectionRetryInterval {
				if connection, err = p.openConnection(ctx); err != nil {
					if refusalTime.IsZero() {
						p.Logger.Warn("the comparison of checksums has no connection, so it delays changes", "cause", err)
					}
					refusalTime = time.Now()
				}
			}
			if connection != nil {
				err = scanTables(connection)
			} else {
				err = p.requestScan(ctx, scanTables)
			}
		}
		return cmp.Or(err, ctx.Err())
	})
}

// verifyChecksum empties the stream's cursor if its tables differ from what the sink has written.
func (s *postgresSession) verifyChecksum(ctx context.Context) error {
	// The stream itself reports a missing table or key.
	hasKeys, err := s.hasPrimaryKeys(ctx, append(s.listTableNames(s.tables), s.quoteTable("cursors")))
	if err != nil || !hasKeys {
		return err
	}
	const condition = " WHERE (stream, source, schema_version) = ($1, $2, $3) AND cursor <> '' AND NOT is_staged"
	cursors, hasDifference := s.quoteTable("cursors"), false
	err = s.runTransaction(ctx, func() error {
		if err := s.executeStatements(ctx, scanSettings); err != nil {
			return err
		}
		query := "SELECT coalesce((SELECT checksum <> " + s.tables.formatChecksum(s.stream) + " FROM " + cursors +
			condition + "), false)"
		return s.queryRow(ctx, &hasDifference, query, s.stream, s.source, schemaVersions[s.stream])
	})
	if err != nil || !hasDifference {
		return err
	}
	s.Logger.Warn("a restore or another writer has changed the tables, so they are copied again",
		"tables", streamTables[s.stream])
	return s.runTransaction(ctx, func() error {
		return s.sendBatch(ctx, func(batch *pgx.Batch) {
			batch.Queue("UPDATE "+cursors+" SET cursor = ''"+condition, s.stream, s.source, schemaVersions[s.stream])
		})
	})
}
