package sink_test

import (
	"context"
	"log/slog"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// openFilledDatabase returns a database whose sink reads one container and one record.
func openFilledDatabase(t *testing.T) *database {
	tables := openDatabase(t)
	sandbox := clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 1})
	tables.sink.Reader = clustertest.NewClient(t, sandbox.Companies[0])
	clustertest.Commit(t, tables.sink.Reader,
		client.Register(&client.Custody{Container: clustertest.FormatContainerNumber(1)}))
	clustertest.Commit(t, tables.sink.Reader, client.Put("booking", []byte(`{"shipper":"Acme"}`)))
	return tables
}

func (d *database) executeStatements(statements string) {
	d.t.Helper()
	_, err := d.connection.Exec(d.t.Context(), statements)
	require.NoError(d.t, err)
}

func TestIdleSinkCopiesAgainAfterARestoreOrADroppedSchema(t *testing.T) {
	tables := openFilledDatabase(t)
	tables.startSink()
	tables.waitUntilEqualToAPI(3)
	tables.executeStatements(
		"UPDATE cursors SET cursor = ''; DELETE FROM containers; DELETE FROM events; DELETE FROM records")
	tables.waitUntilEqualToAPI(3)
	for range 2 {
		// The lock rules out a deadlock with the sink.
		tables.executeStatements("LOCK cursors; DROP SCHEMA " + pgx.Identifier{tables.sink.Schema}.Sanitize() + " CASCADE")
		tables.waitUntilEqualToAPI(3)
	}
}

func TestSinksStartTogetherUnderRepeatableReadWithoutPreparedStatements(t *testing.T) {
	tables := openFilledDatabase(t)
	tables.sink.URL += "&default_query_exec_mode=simple_protocol&default_transaction_isolation=repeatable%20read"
	for range 4 {
		tables.startSink()
	}
	tables.waitUntilEqualToAPI(3)
	require.Equal(t, []string{"Acme"}, tables.queryRows("SELECT document->>'shipper' FROM records"))
}

// lineWriter passes each write to its channel, unless that is full.
type lineWriter chan string

func (w lineWriter) Write(data []byte) (int, error) {
	select {
	case w <- string(data):
	default:
	}
	return len(data), nil
}

func TestSinkLimitsItsTransactionsAndReportsTheWaitForALock(t *testing.T) {
	tables := openFilledDatabase(t)
	lines := make(lineWriter, 100)
	tables.sink.Logger = slog.New(slog.NewTextHandler(lines, nil))
	tables.startSink()
	tables.waitUntilEqualToAPI(3)
	tables.executeStatements(
		"ALTER TABLE records ADD idle_timeout text DEFAULT current_setting('idle_in_transaction_session_timeout')")
	tables.executeStatements("BEGIN; SELECT FROM cursors FOR UPDATE")
	clustertest.Commit(t, tables.sink.Reader, client.Put("later", nil))
	ctx, cancel := context.WithTimeout(t.Context(), clustertest.Timeout)
	defer cancel()
	for line := ""; !strings.Contains(line, "lock timeout"); {
		select {
		case line = <-lines:
		case <-ctx.Done():
			require.Fail(t, "the sink has not reported its wait")
			return
		}
	}
	tables.executeStatements("ROLLBACK")
	tables.waitUntilEqualToAPI(4)
	require.Equal(t, []string{"30s"}, tables.queryRows("SELECT idle_timeout FROM records WHERE key = 'later'"))
}

func TestRecordsHoldTheLongestKeyWithManyZeroBytes(t *testing.T) {
	tables, key := openFilledDatabase(t), make([]byte, 1024)
	tables.startSink()
	tables.waitUntilEqualToAPI(3)
	// The index then stores every key as it does one that cannot be compressed.
	tables.executeStatements("ALTER TABLE records ALTER key SET STORAGE PLAIN, ALTER raw_key SET STORAGE PLAIN")
	clustertest.Commit(t, tables.sink.Reader, client.Put(string(key), nil))
	tables.waitUntilEqualToAPI(4)
	clustertest.Commit(t, tables.sink.Reader, client.Delete(string(key)))
	tables.waitUntilEqualToAPI(3)
}
