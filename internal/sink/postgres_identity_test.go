package sink_test

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/test/clustertest"
)

func TestSinkWaitsAMinuteForARestoreOnANewServerWithTheSameOID(t *testing.T) {
	tables, lines := openFilledDatabase(t), make(lineWriter, 100)
	tables.sink.Logger = slog.New(slog.NewTextHandler(lines, nil))
	// A function ahead of pg_catalog in the sink's search_path simulates the new server.
	mockSchema := pgx.Identifier{tables.sink.Schema + "mock"}.Sanitize()
	t.Setenv("PGOPTIONS", "-c search_path="+strings.ReplaceAll(mockSchema, " ", `\ `)+",pg_catalog")
	tables.executeStatements("CREATE SCHEMA " + mockSchema)
	tables.startSink()
	tables.waitUntilEqualToAPI(3)
	tables.executeStatements("DROP TABLE cursors; CREATE FUNCTION " + mockSchema +
		".pg_postmaster_start_time() RETURNS timestamptz LANGUAGE sql AS 'SELECT to_timestamp(0)'")
	timeout := time.After(clustertest.Timeout)
	for {
		select {
		case line := <-lines:
			if strings.Contains(line, "unless a restore does in 1m0s") {
				return
			}
		case <-timeout:
			require.FailNow(t, "the sink has not reported a delay of one minute")
		}
	}
}
