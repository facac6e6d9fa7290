package sink_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/sink"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

const sqlText = `'); DROP TABLE events; --\`

func newLogger(t *testing.T) *slog.Logger { return slog.New(slog.NewTextHandler(t.Output(), nil)) }

// startSink calls run until stop is called or the test ends. An earlier return fails the test.
func startSink(t *testing.T, run func(context.Context) error) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() {
		err := run(ctx)
		assert.Error(t, ctx.Err(), "the sink returned %v", err)
	})
	stop = func() {
		cancel()
		running.Wait()
	}
	t.Cleanup(stop)
	return stop
}

// database is a new schema, and a sink that writes to it.
type database struct {
	t          *testing.T
	connection *pgx.Conn
	sink       sink.Postgres
}

func openDatabase(t *testing.T) *database {
	url := os.Getenv("NEROVA_TEST_POSTGRES_URL")
	if url == "" {
		t.Skip("the test needs PostgreSQL: run it through scripts/with-postgres")
	}
	connection, err := pgx.Connect(t.Context(), url)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, connection.Close(context.Background())) })
	opened := &database{t, connection, sink.Postgres{URL: url, Schema: `a "b'` + rand.Text(), Logger: newLogger(t)}}
	opened.queryRows("SET search_path = " + pgx.Identifier{opened.sink.Schema}.Sanitize())
	return opened
}

func (d *database) startSink() (stop func()) { return startSink(d.t, new(d.sink).Run) }

// queryRows returns the only column of each row of query.
func (d *database) queryRows(query string) []string {
	rows, _ := d.connection.Query(d.t.Context(), query) // CollectRows returns the error.
	values, err := pgx.CollectRows(rows, pgx.RowTo[string])
	if err != nil {
		return []string{err.Error()}
	}
	return values
}

const allRowsQuery = `
	SELECT format('%s|%s|%s|%s|%s|%s|%s|%s', container, holder, owner, state, voyage, last_event_position,
		(extract(epoch FROM held_since) * 1000)::bigint,
		coalesce(extract(epoch FROM in_yard_since) * 1000, 0)::bigint) FROM containers
	UNION ALL SELECT format('%s|%s|%s|%s|%s', position, container, event_type, event_time_text, voyage) FROM events
	UNION ALL SELECT format('%s|%s|%s|%s', position, container, reason, site) FROM holds
	UNION ALL SELECT format('%s|%s|%s', encode(coalesce(nullif(raw_key, ''), convert_to(key, 'UTF8')), 'hex'),
		encode(value, 'hex'), version) FROM records`

// listExpectedRows returns the result of allRowsQuery according to the API's lists and histories.
func (d *database) listExpectedRows() (rows []string) {
	ctx, reader := d.t.Context(), d.sink.Reader
	containers, err := reader.ListContainers(ctx, &nerovav1.ListContainersRequest{})
	require.NoError(d.t, err)
	for _, row := range containers.Containers {
		rows = append(rows, fmt.Sprintf("%s|%s|%s|%s|%s|%s|%d|%d", row.Container, row.Holder, row.GetOwner(), row.GetState(),
			row.GetVoyage(), row.LastEvent.Position, row.HeldSince.AsTime().UnixMilli(), row.InYardSince.AsTime().UnixMilli()))
		for _, hold := range row.Holds {
			rows = append(rows, fmt.Sprintf("%s|%s|%s|%s", hold.Position, row.Container, hold.Reason, hold.Site))
		}
		history, err := reader.GetHistory(ctx, &nerovav1.GetHistoryRequest{Container: row.Container})
		require.NoError(d.t, err)
		for _, entry := range history.Entries {
			if event := entry.CustodyStatus.Event; entry.CustodyStatus.Effective {
				rows = append(rows,
					fmt.Sprintf("%s|%s|%s|%s|%s", entry.Position, row.Container, event.EventType, event.EventTime, event.Voyage))
			}
		}
	}
	records, err := reader.ListRecords(ctx, &nerovav1.ListRecordsRequest{})
	require.NoError(d.t, err)
	for _, record := range records.Records {
		rows = append(rows, fmt.Sprintf("%x|%x|%d", record.Key, record.Value, record.Version))
	}
	return rows
}

func (d *database) waitUntilEqualToAPI(expectedCount int) {
	d.t.Helper()
	expected := d.listExpectedRows()
	require.Len(d.t, expected, expectedCount)
	require.EventuallyWithT(d.t, func(t *assert.CollectT) {
		assert.ElementsMatch(t, expected, d.queryRows(allRowsQuery))
	}, clustertest.Timeout, 20*time.Millisecond)
}

func TestTablesFollowCorrectionsRestartsGovernanceAndRestores(t *testing.T) {
	t.Parallel()
	tables := openDatabase(t)
	sandbox := clustertest.Start(t, cluster.Spec{CompanyCount: 4, NodeCount: 1})
	newClient := func(index int) *client.Client { return clustertest.NewClient(t, sandbox.Companies[index]) }
	carrier, port, customs, node := newClient(0), newClient(2), newClient(3), sandbox.Companies[0].Nodes[0]
	first, second := clustertest.FormatContainerNumber(1), clustertest.FormatContainerNumber(2)
	commit := func(sender *client.Client, transactions ...*nerovav1.Transaction) string {
		position := clustertest.Commit(t, sender, transactions...).Position
		_, err := carrier.GetEntry(t.Context(), &nerovav1.GetEntryRequest{Position: position, MinimumPosition: position})
		require.NoError(t, err)
		return position
	}
	commit(carrier, client.Put("kept", []byte(`{"shipper":"Acme"}`)), client.Put("deleted", nil))
	commit(carrier, client.Register(&client.Custody{Container: first}),
		client.Register(&client.Custody{Container: second}),
		client.Handoff(&client.Custody{
			Container: first, To: "port1", EventType: "LOAD", EventTime: "2026-07-01T14:00:00+02:00", Voyage: sqlText,
		}))
	commit(customs, client.Hold(&client.Custody{Container: second, Remark: sqlText}))
	tables.sink.Reader = carrier
	stopSink := tables.startSink()
	// The holder can read a hold's reason only after its disclosure, which is a later entry.
	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		containers, err := carrier.ListContainers(t.Context(), &nerovav1.ListContainersRequest{})
		require.NoError(collector, err)
		var reasons []string
		for _, row := range containers.Containers {
			for _, hold := range row.Holds {
				reasons = append(reasons, hold.Reason)
			}
		}
		require.Equal(collector, []string{sqlText}, reasons)
	}, clustertest.Timeout, 20*time.Millisecond)
	tables.waitUntilEqualToAPI(8)

	stopSink()
	proposal := commit(carrier, client.Correct(&client.Custody{Container: first, Reverse: true}))
	commit(port, client.ConfirmCorrection(&client.Custody{Container: first, Reference: proposal}))
	commit(customs, client.Release(&client.Custody{Container: second}))
	commit(carrier, client.Delete("deleted"))
	tables.startSink()
	tables.startSink()
	tables.waitUntilEqualToAPI(5)

	terminated := tables.queryRows(`SELECT pg_terminate_backend(pid)::text FROM pg_stat_activity
		WHERE pid <> pg_backend_pid() AND datname = current_database()`)
	require.Contains(t, terminated, "true")
	for _, company := range sandbox.Companies[:3] {
		clustertest.RunCommand(t, sandbox, "--profile", company.ProfileFile, "governance", "set", "carrier2",
			"--prefixes", "TSTU")
	}
	commit(carrier, client.Remark(&client.Custody{Container: first, Remark: "dent"}))
	tables.waitUntilEqualToAPI(6)
	require.Equal(t, []string{"carrier2"}, tables.queryRows("SELECT DISTINCT owner FROM containers"))

	backupDirectory := filepath.Join(t.TempDir(), "backup")
	clustertest.RunCommand(t, sandbox, "backup", "create", backupDirectory, "--config", node.ConfigFile)
	commit(carrier, client.Put("lost", []byte("1")), client.Put("kept", []byte("2")))
	tables.waitUntilEqualToAPI(7)
	require.NoError(t, sandbox.Kill(t.Context(), node))
	require.NoError(t, os.RemoveAll(node.DataDirectory))
	clustertest.RunCommand(t, sandbox, "backup", "restore", "--config", node.ConfigFile, "--generation", "2",
		"--from", backupDirectory)
	require.NoError(t, sandbox.StartAndWait(t.Context(), node))
	tables.waitUntilEqualToAPI(6)
	require.Equal(t, []string{"Acme"}, tables.queryRows("SELECT document->>'shipper' FROM records"))
}

func TestTablesFollowTheOperatorAndShowTheSiteOfAHold(t *testing.T) {
	t.Parallel()
	tables := openDatabase(t)
	sandbox := clustertest.Start(t, cluster.Spec{CompanyCount: 4, NodeCount: 1, RuleVersion: consortium.RuleVersion6})
	newClient := func(index int) *client.Client { return clustertest.NewClient(t, sandbox.Companies[index]) }
	owner, lessee, customs, number := newClient(0), newClient(1), newClient(3), clustertest.FormatContainerNumber(1)
	tables.sink.Reader = lessee
	tables.startSink()
	clustertest.Commit(t, owner, client.Register(&client.Custody{Container: number}),
		client.AssignOperator(&client.Custody{Container: number, To: "carrier2"}))
	clustertest.Commit(t, customs,
		client.Hold(&client.Custody{Container: number, HoldSite: "port1", Remark: "scan", Visibility: "public"}))
	clustertest.Commit(t, lessee, client.AcceptOperator(&client.Custody{Container: number}))
	tables.waitUntilEqualToAPI(3)
	const query = "SELECT owner || ' ' || site FROM containers JOIN holds USING (container)"
	require.Equal(t, []string{"carrier2 port1"}, tables.queryRows(query))

	clustertest.Commit(t, lessee, client.EndOperator(&client.Custody{Container: number}))
	tables.waitUntilEqualToAPI(3)
	require.Equal(t, []string{"carrier1 port1"}, tables.queryRows(query))
}

func TestRecordsKeepWhatPostgresCannotRepresent(t *testing.T) {
	tables := openDatabase(t)
	sandbox := clustertest.Start(t, cluster.Spec{CompanyCount: 2, NodeCount: 1})
	tables.sink.Reader = clustertest.NewClient(t, sandbox.Companies[0])
	puts := []*nerovav1.Transaction{client.Put("a\x00", nil), client.Put("a\uFFFD", nil), client.Put(sqlText, nil)}
	for index, value := range []string{
		`"\u0000"`, `"\ud800"`, `"\ud800\u0041"`, `["\udc00"]`, `1e999999`, `1e-999999`, "\"\xff\"", "text",
		fmt.Sprintf("0.%020000d", 1),
	} {
		puts = append(puts, client.Put(fmt.Sprint("bytes", index), []byte(value)))
	}
	puts = append(puts, client.Put("json", []byte(`["\\u0000", "\ud83d\ude00 1e999999\"", -1.5E+300, null]`)))
	clustertest.Commit(t, tables.sink.Reader, puts...)
	tables.startSink()
	tables.waitUntilEqualToAPI(len(puts))
	require.Equal(t, []string{"json"}, tables.queryRows("SELECT key FROM records WHERE document IS NOT NULL"))

	other := tables.sink
	other.Reader = clustertest.NewClient(t, sandbox.Companies[1])
	require.ErrorContains(t, other.Run(t.Context()), "the data of carrier1")
	other.Schema = "existing" + fmt.Sprint(time.Now().UnixNano())
	require.Empty(t, tables.queryRows("CREATE SCHEMA "+other.Schema+" CREATE TABLE records (key text)"))
	require.ErrorContains(t, other.Run(t.Context()), `relation "records" already exists`)
}
