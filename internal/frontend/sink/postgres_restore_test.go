package sink_test

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func TestSinkRemovesRowsThatARestoreAddsToItsTables(t *testing.T) {
	tables := openFilledDatabase(t)
	tables.startSink()
	tables.waitUntilEqualToAPI(3)
	for statement, row := range map[string]string{
		"COPY holds (position, container, issuer, scope) FROM STDIN":       "shared:1\tCSQU3054383\tcustoms1\tall\n",
		"COPY records (key, raw_key, value, version, position) FROM STDIN": "deleted\t\t\t1\tcarrier1:1\n",
	} {
		_, err := tables.connection.PgConn().CopyFrom(t.Context(), strings.NewReader(row), statement)
		require.NoError(t, err)
		tables.waitUntilEqualToAPI(3)
	}
}

func TestSinkWaitsUntilARestoreHasAddedThePrimaryKeys(t *testing.T) {
	tables, lines := openFilledDatabase(t), make(lineWriter, 100)
	tables.sink.Logger = slog.New(slog.NewTextHandler(lines, nil))
	tables.startSink()
	tables.waitUntilEqualToAPI(3)
	tables.executeStatements("LOCK cursors; ALTER TABLE containers DROP CONSTRAINT containers_pkey; " +
		"DELETE FROM containers; UPDATE cursors SET cursor = ''")
	timeout := time.After(clustertest.Timeout)
	for retryCount := 0; retryCount < 3; {
		select {
		case line := <-lines:
			retryCount += strings.Count(line, "primary key is missing")
		case <-timeout:
			require.FailNow(t, "the sink has not reported the missing key")
		}
	}
	tables.executeStatements("ALTER TABLE containers ADD PRIMARY KEY (container)")
	tables.waitUntilEqualToAPI(3)
}

func TestSinkCopiesTheCustodyRowsOfSchemaVersion1Again(t *testing.T) {
	tables := openFilledDatabase(t)
	stopSink := tables.startSink()
	tables.waitUntilEqualToAPI(3)
	stopSink()
	tables.executeStatements("UPDATE cursors SET schema_version = 1; UPDATE containers SET state = 'outdated'")
	tables.startSink()
	tables.waitUntilEqualToAPI(3)
	require.Equal(t, []string{"2"}, tables.queryRows("SELECT schema_version::text FROM cursors WHERE stream = 'custody'"))
}

func TestSinkCopiesAPageThatTakesLongerThanItsTimeout(t *testing.T) {
	tables := openFilledDatabase(t)
	stopSink := tables.startSink()
	tables.waitUntilEqualToAPI(3)
	stopSink()
	tables.executeStatements(
		"CREATE FUNCTION delay_write() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(1.5); RETURN NULL; END';" +
			"CREATE TRIGGER delay_write AFTER INSERT ON records EXECUTE FUNCTION delay_write()")
	tables.sink.SetMinResponseTimeout(time.Second)
	tables.startSink()
	clustertest.Commit(t, tables.sink.Reader, client.Put("later", nil))
	tables.waitUntilEqualToAPI(4)
}
