package sink_test

import (
	"crypto/rand"
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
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
	require.Equal(t, []string{"3"}, tables.queryRows("SELECT schema_version::text FROM cursors WHERE stream = 'custody'"))
}

func TestSinkAddsColumnsToSchemaVersion2AndKeepsItsRecords(t *testing.T) {
	tables, stopSink := startFilledSink(t)
	stopSink()
	const recordVersionsQuery = "SELECT xmin::text FROM records ORDER BY key"
	recordVersions := tables.queryRows(recordVersionsQuery)
	tables.executeStatements("ALTER TABLE containers DROP in_yard_since, ADD note text DEFAULT 'new'; " +
		"ALTER TABLE holds DROP site; UPDATE containers SET note = 'kept'; UPDATE cursors SET schema_version = 2")
	tables.startSink()
	tables.waitUntilEqualToAPI(3)
	require.Equal(t, []string{"kept"}, tables.queryRows("SELECT note FROM containers WHERE in_yard_since = held_since"))
	require.Equal(t, recordVersions, tables.queryRows(recordVersionsQuery))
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

// startFilledSink returns the database of openFilledDatabase once its running sink has copied everything.
func startFilledSink(t *testing.T) (_ *database, stopSink func()) {
	tables := openFilledDatabase(t)
	stopSink = tables.startSink()
	tables.waitUntilEqualToAPI(3)
	return tables, stopSink
}

const (
	insertHoldStatement = "INSERT INTO holds (position, container, issuer, scope) " +
		"VALUES ('shared:1', 'CSQU3054383', 'customs1', 'all');"
	// downgradeStatements give the tables of release 0.4.0.
	downgradeStatements = "ALTER TABLE cursors DROP IF EXISTS checksum, DROP IF EXISTS is_staged; " +
		"ALTER TABLE containers DROP IF EXISTS in_yard_since; ALTER TABLE holds DROP IF EXISTS site; " +
		"UPDATE cursors SET schema_version = 1;"
)

func TestSinkRemovesAHoldThatARestoreAddsWithDisabledTriggers(t *testing.T) {
	tables, _ := startFilledSink(t)
	// These are the statements of a data-only restore that reaches holds after the sink has resumed.
	tables.executeStatements(
		"ALTER TABLE holds DISABLE TRIGGER ALL; " + insertHoldStatement + "ALTER TABLE holds ENABLE TRIGGER ALL")
	tables.waitUntilEqualToAPI(3)
}

func TestSinkRepairsEachKindOfChangeToItsTables(t *testing.T) {
	tables, _ := startFilledSink(t)
	for _, statements := range []string{
		"TRUNCATE records; TRUNCATE events",
		"UPDATE containers SET holder = 'port1'; UPDATE records SET version = version - 1",
		"LOCK cursors; " + downgradeStatements + "DELETE FROM records",
		insertHoldStatement,
	} {
		tables.executeStatements(statements)
		tables.waitUntilEqualToAPI(3)
	}
}

func TestSinkCompletesRecordsAfterItHasWrittenIntoAPartialRestore(t *testing.T) {
	tables, stopSink := startFilledSink(t)
	stopSink()
	tables.executeStatements("TRUNCATE records")
	clustertest.Commit(t, tables.sink.Reader, client.Put("later", nil))
	tables.startSink()
	tables.waitUntilEqualToAPI(4)
}

func TestCopyingAgainKeepsTheRowsThatReferToTheTables(t *testing.T) {
	for _, action := range []string{"NO ACTION", "CASCADE"} {
		t.Run(action, func(t *testing.T) {
			tables, stopSink := startFilledSink(t)
			stopSink()
			tables.executeStatements(fmt.Sprintf(`CREATE TABLE notes (container text REFERENCES containers ON DELETE %s,
				key text, raw_key bytea, FOREIGN KEY (key, raw_key) REFERENCES records ON DELETE %[1]s);
				INSERT INTO notes SELECT container, key, raw_key FROM containers, records;`, action) +
				downgradeStatements + insertHoldStatement + "UPDATE records SET version = 1")
			tables.startSink()
			tables.waitUntilEqualToAPI(3)
			// A restore gives the cursor of a copy in progress, without its tables and then without their rows.
			tables.executeStatements("UPDATE cursors SET is_staged = true; UPDATE containers SET state = 'outdated'")
			tables.waitUntilEqualToAPI(3)
			tables.executeStatements(`UPDATE cursors SET is_staged = true WHERE stream = 'custody';
				UPDATE containers SET state = 'outdated'; CREATE TABLE nerova_staged_holds (LIKE holds INCLUDING ALL);
				CREATE TABLE nerova_staged_containers (LIKE containers INCLUDING ALL);
				CREATE TABLE nerova_staged_events (LIKE events INCLUDING ALL)`)
			tables.waitUntilEqualToAPI(3)
			require.Equal(t, []string{"booking"}, tables.queryRows("SELECT key FROM notes"))
			require.Equal(t, []string{"0"}, tables.queryRows("SELECT count(to_regclass('nerova_staged_events'))::text"))
		})
	}
}

func TestOwnWritesAndAddedColumnsChangeNoChecksum(t *testing.T) {
	tables, _ := startFilledSink(t)
	tables.executeStatements("LOCK cursors; ALTER TABLE containers ADD note text; UPDATE containers SET note = 'dent'")
	clustertest.Commit(t, tables.sink.Reader, client.Put("booking", []byte("1")), client.Put("later", nil))
	moved := &client.Custody{Container: clustertest.FormatContainerNumber(1), EventType: "LOAD", Seals: []string{"7"}}
	moved.Reference = clustertest.Commit(t, tables.sink.Reader, client.Movement(moved)).Position
	tables.waitUntilEqualToAPI(5)
	clustertest.Commit(t, tables.sink.Reader, client.Delete("later"))
	clustertest.Commit(t, tables.sink.Reader,
		client.Retract(&client.Custody{Container: moved.Container, Reference: moved.Reference}))
	tables.waitUntilEqualToAPI(3)
	require.Equal(t, []string{"dent"}, tables.queryRows("SELECT note FROM containers"))
	require.Equal(t, []string{"true", "true"}, tables.queryRows(tables.sink.FormatChecksumQuery()))
}

func TestCopyingAgainKeepsTheValuesOfAddedColumns(t *testing.T) {
	tables, _ := startFilledSink(t)
	tables.executeStatements(`LOCK cursors; ALTER TABLE containers ADD note text; ALTER TABLE records ADD note text;
		UPDATE containers SET note = 'dent', state = 'outdated'; UPDATE records SET note = 'paid', version = 1`)
	tables.waitUntilEqualToAPI(3)
	require.Equal(t, []string{"dent paid"},
		tables.queryRows("SELECT concat_ws(' ', containers.note, records.note) FROM containers, records"))
}

func TestWritesScanNoTableThatTheStatisticsShowAsEmpty(t *testing.T) {
	tables, stopSink := startFilledSink(t)
	stopSink()
	// The trigger records how often the transaction has scanned records.
	tables.executeStatements(`DELETE FROM records; UPDATE cursors SET cursor = ''; CREATE TABLE scans (scan_count bigint);
		CREATE FUNCTION count_scans() RETURNS trigger LANGUAGE plpgsql SET search_path FROM CURRENT AS
			'BEGIN INSERT INTO scans VALUES (pg_stat_get_xact_numscans(TG_RELID)); RETURN NULL; END';
		CREATE TRIGGER count_scans AFTER INSERT ON records FOR EACH ROW EXECUTE FUNCTION count_scans()`)
	tables.executeStatements("VACUUM ANALYZE records")
	var puts []*nerovav1.Transaction
	for index := range 200 {
		puts = append(puts, client.Put(fmt.Sprint(index), nil))
	}
	clustertest.Commit(t, tables.sink.Reader, puts...)
	tables.startSink()
	var scanCounts []string
	for deadline := time.Now().Add(clustertest.Timeout); len(scanCounts) == 0 && time.Now().Before(deadline); {
		time.Sleep(20 * time.Millisecond)
		scanCounts = tables.queryRows("SELECT (max(scan_count) - min(scan_count))::text FROM scans HAVING count(*) > 200")
	}
	require.Equal(t, []string{"0"}, scanCounts)
}

func TestCopyingAgainNeverDeletesARowThatStays(t *testing.T) {
	tables, stopSink := startFilledSink(t)
	stopSink()
	// The trigger stands for a foreign key that a restore has yet to add.
	tables.executeStatements(downgradeStatements + insertHoldStatement + `
		CREATE FUNCTION refuse_deletion() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE foreign_key_violation; END';
		CREATE TRIGGER refuse_deletion BEFORE DELETE ON containers FOR EACH ROW EXECUTE FUNCTION refuse_deletion()`)
	tables.startSink()
	tables.waitUntilEqualToAPI(3)
}

// useRoleWithTwoConnections gives the sink a new role that cannot create tables, and returns its name.
func (d *database) useRoleWithTwoConnections() (role string) {
	role = "sink" + strings.ToLower(rand.Text())
	d.executeStatements(fmt.Sprintf("CREATE ROLE %s LOGIN CONNECTION LIMIT 2; GRANT USAGE ON SCHEMA %s TO %[1]s; "+
		"GRANT ALL ON ALL TABLES IN SCHEMA %[2]s TO %[1]s", role, pgx.Identifier{d.sink.Schema}.Sanitize()))
	d.sink.URL += "&user=" + role
	return role
}

func TestRoleWithTwoConnectionsComparesChecksums(t *testing.T) {
	tables, stopSink := startFilledSink(t)
	stopSink()
	tables.useRoleWithTwoConnections()
	tables.startSink()
	for _, statement := range []string{insertHoldStatement, "UPDATE records SET version = 1"} {
		tables.executeStatements(statement)
		tables.waitUntilEqualToAPI(3)
	}
}

func TestRoleWithTwoConnectionsAndNoPrivilegeToCreateCopiesAgain(t *testing.T) {
	tables, stopSink := startFilledSink(t)
	stopSink()
	role := tables.useRoleWithTwoConnections()
	for range 5 {
		tables.executeStatements("UPDATE cursors SET cursor = ''; UPDATE records SET version = 1;" + insertHoldStatement)
		stopSink = tables.startSink()
		tables.waitUntilEqualToAPI(3)
		stopSink()
		deadline := time.Now().Add(clustertest.Timeout)
		for len(tables.queryRows("SELECT pid::text FROM pg_stat_activity WHERE usename = '"+role+"'")) > 0 {
			require.False(t, time.Now().After(deadline), "the sink's sessions have not ended")
			time.Sleep(20 * time.Millisecond)
		}
	}
}
