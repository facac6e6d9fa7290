package importer_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/api/apijson"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// formatTable returns a CSV file in which cells follow each container.
func formatTable(header, cells string, rowCount int) []byte {
	text := []byte(header + "\n")
	for index := range rowCount {
		text = fmt.Appendln(text, clustertest.FormatContainerNumber(index)+cells)
	}
	return text
}

// TestImportThroughCrashesMovesEachContainerOnce kills all nodes as soon as an import's first record, or its first
// move, is visible.
func TestImportThroughCrashesMovesEachContainerOnce(t *testing.T) {
	const rowCount = 3000
	started := clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 3})
	sender := clustertest.NewClient(t, started.Companies[0])
	importFile := func(file []byte) error {
		response, err := sender.Import(t.Context(), &options{File: file, Mode: chooseMode(string(file))})
		if err == nil && response.Status != nerovav1.Status_COMMITTED {
			err = fmt.Errorf("the import is %s, and its first row is %v", response.Status, response.Rows[0])
		}
		return err
	}
	require.NoError(t, importFile(formatTable("container", "", rowCount)))
	for eventType, view := range map[string]nerovav1.View{"GTOT": nerovav1.View_PRIVATE, "GTIN": nerovav1.View_SHARED} {
		file := formatTable("container,event_type", ","+eventType, rowCount)
		page := &nerovav1.EntryPage{}
		for !page.AtEnd {
			var err error
			page, err = sender.ListEntries(t.Context(),
				&nerovav1.ListEntriesRequest{View: view, After: page.Cursor, PageSize: nerovav1.MaxPageSize})
			require.NoError(t, err)
		}
		var interrupted errgroup.Group
		interrupted.Go(func() error {
			_, err := sender.Import(t.Context(), &options{File: file})
			return err
		})
		watchRequest := &nerovav1.WatchRequest{View: view, After: page.Cursor, TransactionsOnly: true}
		for entry, err := range sender.Watch(t.Context(), watchRequest) {
			require.NoError(t, err)
			if entry.Transaction.GetCall() == nil {
				break
			}
		}
		require.NoError(t, started.Kill(t.Context(), started.ListNodes()...))
		require.NoError(t, started.Up(t.Context()))
		require.NoError(t, interrupted.Wait())
		require.NoError(t, importFile(file))
	}
	page, err := sender.ListContainers(t.Context(), &nerovav1.ListContainersRequest{PageSize: rowCount})
	require.NoError(t, err)
	require.Len(t, page.Containers, rowCount)
	for _, container := range page.Containers {
		require.EqualValues(t, 3, container.Version, container.Container)
	}
}

// TestRecordsOfFormat1MoveNothingTwice has the keys that release 0.1.0 gave to the rows of text.
func TestRecordsOfFormat1MoveNothingTwice(t *testing.T) {
	const text = "container,to,event_time,seal\nNRVU0000002,port1,2026-07-01 14:00,007\nNRVU0000018,port1,,007\n"
	m := startMembers(t)
	for _, stored := range []struct{ number, eventTime, identity, fingerprint, route string }{
		{
			"NRVU0000002", "2026-07-01T14:00:00Z",
			"9bc6a5da1013e03bf5382d97", "f4d36bf2e239ec76db9c1a62", "37651825a798a66911a73a83",
		},
		{"NRVU0000018", "", "a56cbac882ddf7a2c8cf26dd", "b05405529d58cce165e08967", "3e53294be1876f16fccd880c"},
	} {
		handoff := &client.Custody{Container: stored.number, To: "port1", EventTime: stored.eventTime,
			Seals: []string{"007"}}
		result := clustertest.Commit(t, m.carrier,
			client.Register(&client.Custody{Container: stored.number}), client.Handoff(handoff))
		key := "import/" + stored.number + "/" + stored.identity
		value := fmt.Appendf(nil, `{"format":1,"file":"b.csv","line":2,"container":%q,"status":"COMMITTED",`+
			`"action":"transferred","position":%q,"container_version":1,"shared":%s}`,
			stored.number, result.Position, apijson.Marshal(handoff))
		clustertest.Commit(t, m.carrier, client.Put(key, value),
			client.Put("import-alias/"+stored.fingerprint, []byte(key)),
			client.Put("import-alias/route/"+stored.route, []byte(key)))
		(&trip{m, t, stored.number}).commit(m.port, client.Handoff, &client.Custody{To: "carrier1"})
	}
	response, err := m.carrier.Import(t.Context(), &options{File: []byte(text), Timezone: "UTC"})
	require.NoError(t, err)
	require.Equal(t, "SKIPPED", response.Rows[0].Status)
	require.Contains(t, response.Rows[1].Reason, "the row equals the move")
	require.Equal(t, []string{"WAITING", "WAITING missing_key"},
		importText(t, m.carrier, strings.Replace(text, ",,007", ",,008", 1), &options{Timezone: "+02:00"}))
}
