package importer_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/importer"
)

// countOutcomes returns how often each status and code occurs in the response to request.
func (r *trip) countOutcomes(request *options) map[string]int {
	response, err := r.port.Import(r.t.Context(), request)
	require.NoError(r.t, err)
	counts := map[string]int{}
	for _, result := range response.Rows {
		counts[strings.TrimSpace(result.Status+" "+result.Code)]++
	}
	return counts
}

func TestOptionsChangeForAnIndexThatExceedsOneTransaction(t *testing.T) {
	const rowCount = importer.MaxContainerRowCount
	// JSON escapes each character of padding with 6 bytes, so rowCount entries exceed the 2 MiB of a transaction.
	m, padding := startMembers(t), strings.Repeat("<", 250)
	formatTime := func(index int) string { return fmt.Sprintf("02%02d%02d", 1+index/60, index%60) }
	importRows := func(r *trip, text, expected string, formatRow func(index int) string) {
		for index := range rowCount {
			text += strings.ReplaceAll(formatRow(index), "#", r.number)
		}
		require.Equal(r.t, map[string]int{expected: rowCount}, r.countOutcomes(&options{
			File: []byte(text), FileName: padding, Timezone: "UTC", Pattern: []string{"outside_party=any"},
		}))
	}
	m.runTripAtPort(t, "a source sets a zone, and then another identity", func(r *trip) {
		importRows(r, "", "WAITING identity_undeclared", func(index int) string {
			function := []string{"9", "1"}[index%2]
			return formatInterchange(index%2, fmt.Sprintf("36+D%d+%s", index/2, function), formatTime(index/2),
				"FTX+DAR+++"+padding)
		})
		position := r.getContainer().Position
		setSource := func(text string) map[string]int {
			return r.countOutcomes(&options{SetSource: true, Apply: true, Source: "DELTA", File: []byte(text)})
		}
		require.Equal(r.t, map[string]int{"SKIPPED": rowCount / 2}, setSource("identity = 'document'\ntimezone = '+02:00'"))
		r.requireWaitingCount(0)
		require.Equal(r.t, map[string]int{"WAITING missing_key": rowCount},
			setSource("identity = 'reference:BN'\ntimezone = '+02:00'"))
		require.Equal(r.t, position, r.getContainer().Position)
		setSource("identity = 'document'\ntimezone = '+02:00'")
		r.requireWaitingCount(0)
		reissue := strings.ReplaceAll(formatInterchange(2, "36+D499+9", formatTime(499)), "#", r.number)
		require.Equal(r.t, map[string]int{"COMMITTED": 1}, r.countOutcomes(&options{File: []byte(reissue)}))
		require.Equal(r.t, "2026-07-02T09:19:00+02:00", r.listEvents()[0].EventTime)
	})
	m.runTrip(t, "a file without a source declares an id column", func(r *trip) {
		const header, format = "container,event_type,event_time,outside_party,id\n", "#,GTOT,202607%s,%s,%d\n"
		formatRow := func(timeIndex, id int) string { return fmt.Sprintf(format, formatTime(timeIndex), padding[:100], id) }
		importRows(r, header, "REJECTED not_holder", func(index int) string { return formatRow(index, index) })
		r.requireImportWith(r.port, header+formatRow(rowCount, rowCount-1), &options{Identity: "column:id"},
			"REJECTED not_holder")
		r.commit(r.carrier, client.Handoff, &client.Custody{To: "port1", EventTime: "2026-06-01T14:00Z"})
		r.requireImport(r.port, header+formatRow(rowCount-1, rowCount-1), "REJECTED superseded")
	})
}
