package sink_test

import (
	"context"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// waitForLines returns once lineCount lines with text have been written.
func (w lineWriter) waitForLines(t *testing.T, text string, lineCount int) {
	t.Helper()
	for timeout := time.After(clustertest.Timeout); lineCount > 0; {
		select {
		case line := <-w:
			lineCount -= strings.Count(line, text)
		case <-timeout:
			require.FailNow(t, "the sink has not logged "+text)
		}
	}
}

// singleChangeNode passes the reads of a sink to a real node, but ends each page of the view EVENTS after one change.
type singleChangeNode struct {
	expiringListNode
	reader *client.Client
}

func (n singleChangeNode) ListEntries(
	ctx context.Context, request *nerovav1.ListEntriesRequest,
) (*nerovav1.EntryPage, error) {
	request.PageSize = 1
	return n.reader.ListEntries(ctx, request)
}

func (n singleChangeNode) GetConfiguration(
	ctx context.Context, request *nerovav1.GetConfigurationRequest,
) (*nerovav1.Configuration, error) {
	return n.reader.GetConfiguration(ctx, request)
}

func TestForeignKeysBetweenTheTablesStopNoChange(t *testing.T) {
	const (
		toContainers = "ALTER TABLE events ADD FOREIGN KEY (container) REFERENCES containers"
		toEvents     = "ALTER TABLE containers ADD FOREIGN KEY (last_event_position) REFERENCES events"
	)
	for name, statements := range map[string]string{
		"to containers": toContainers, "to events": toEvents, "both": toContainers + " DEFERRABLE; " + toEvents,
	} {
		t.Run(name, func(t *testing.T) {
			tables, stopSink := startFilledSink(t)
			stopSink()
			tables.executeStatements(statements)
			writer, paged := tables.sink.Reader, *tables
			paged.sink.Reader, paged.sink.SkipsRecords = serveNode(t, singleChangeNode{reader: writer}), true
			for index, started := range []*database{tables, &paged} {
				stopSink, rowCount := started.startSink(), 3+2*index
				moved := &client.Custody{Container: clustertest.FormatContainerNumber(2 + index)}
				clustertest.Commit(t, writer, client.Register(moved))
				moved.Reference = clustertest.Commit(t, writer, client.Movement(moved)).Position
				tables.waitUntilEqualToAPI(rowCount + 3)
				clustertest.Commit(t, writer, client.Retract(moved))
				tables.waitUntilEqualToAPI(rowCount + 2)
				stopSink()
			}
			// The next copy adds rows to both tables, and removes others.
			tables.executeStatements(`BEGIN; SET LOCAL session_replication_role = replica;
				UPDATE containers SET (container, last_event_position) = (container || '-', last_event_position || '-');
				UPDATE events SET (container, position) = (container || '-', position || '-'); COMMIT`)
			tables.startSink()
			tables.waitUntilEqualToAPI(7)
		})
	}
}

func TestSinkWaitsUntilNoRowRefersToADeletedRecord(t *testing.T) {
	tables, lines := openFilledDatabase(t), make(lineWriter, 100)
	tables.sink.Logger = slog.New(slog.NewTextHandler(lines, nil))
	tables.startSink()
	tables.waitUntilEqualToAPI(3)
	tables.executeStatements(`CREATE TABLE notes (key text, raw_key bytea, FOREIGN KEY (key, raw_key) REFERENCES records);
		INSERT INTO notes SELECT key, raw_key FROM records`)
	clustertest.Commit(t, tables.sink.Reader, client.Delete("booking"))
	lines.waitForLines(t, "notes_key_raw_key_fkey", 3)
	tables.executeStatements("DELETE FROM notes")
	tables.waitUntilEqualToAPI(2)
}
