package importer_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/client"
)

// formatTicketRow returns a revision of the gate-out with the ticket T1.
func formatTicketRow(hour, seal string, revision int) string {
	const header = "container,event_type,event_time,seal,ticket,revision,trucker\n"
	return header + fmt.Sprintf("#,GTOT,2026-07-02 %s:00,%s,T1,%d,Smit\n", hour, seal, revision)
}

func TestUnknownKeysAndOrdersDecideNothing(t *testing.T) {
	m := startMembers(t)
	testLaterIdentities(t, m)
	testLaterRevisionColumns(t, m)
	testRemovedIdentities(t, m)
	m.runTripAtPort(t, "two changes are issued in the hour that repeats", func(r *trip) {
		for _, test := range [][3]string{
			{"9", "0130", "COMMITTED"}, {"4", "0240", "COMMITTED"}, {"4", "0210", "WAITING unordered"},
			{"5", "0305", "COMMITTED"},
		} {
			text := strings.NewReplacer("260801:1000", "261025:"+test[1], "DELTA", "AUTUMN").
				Replace(formatGateOut(0, test[0], "SEL+"+test[1]))
			r.requireImportInZone(r.port, text, "Europe/Amsterdam", test[2])
		}
	})
}

func testLaterIdentities(t *testing.T, m *members) {
	original, edited := formatTicketRow("08", "", 1), formatTicketRow("11", "", 2)
	// The gate-in leaves only the ticket to relate the two rows.
	importOriginal := func(r *trip, request *options) {
		r.requireImportWith(r.port, original, request, "COMMITTED")
		r.commit(r.port, client.Movement, &client.Custody{EventType: "GTIN", EventTime: "2026-07-02T09:00Z"})
	}
	for _, identity := range []string{"", "column:ticket"} {
		m.runTripAtPort(t, "an id column comes with a new source after the identity "+identity, func(r *trip) {
			importOriginal(r, &options{Identity: identity})
			r.requireImportWith(r.port, edited, &options{Identity: "column:ticket", Source: "gate"}, "WAITING repeated_event")
			decision := &options{SameAs: r.predictRow(r.port, original).Fact}
			response, err := r.port.Import(r.t.Context(), &options{Waiting: true})
			require.NoError(r.t, err)
			decision.Resolve = response.Rows[0].Fact
			r.requireImportWith(r.port, "", decision, "COMMITTED")
			require.Equal(r.t, []string{"11[]"}, r.listGateOuts())
		})
	}
	m.runTripAtPort(t, "an id column follows an upgrade", func(r *trip) {
		importOriginal(r, &options{})
		r.downgradeRecords(original)
		r.requireImportWith(r.port, edited, &options{Identity: "column:ticket"}, "COMMITTED")
		require.Equal(r.t, []string{"11[]"}, r.listGateOuts())
	})
	m.runTripAtPort(t, "a later import omits the id column's flag", func(r *trip) {
		importOriginal(r, &options{Identity: "column:ticket"})
		r.requireImport(r.port, edited, "WAITING repeated_event") // It can be another sender's row.
		require.Equal(r.t, []string{"08[]"}, r.listGateOuts())
		r.requireImportWith(r.port, edited, &options{Identity: "column:ticket"}, "COMMITTED")
		require.Equal(r.t, []string{"11[]"}, r.listGateOuts())
	})
}

func testLaterRevisionColumns(t *testing.T, m *members) {
	for _, source := range []string{"", "revised"} {
		m.runTripAtPort(t, "a revision column orders the earlier rows of the source "+source, func(r *trip) {
			r.requireImportWith(r.port, formatTicketRow("08", "2", 2), &options{Source: source}, "COMMITTED")
			r.requireImportWith(r.port, formatTicketRow("08", "1", 1), &options{Source: source, RevisionColumn: "revision"},
				"SKIPPED superseded")
			r.requireImportWith(r.port, formatTicketRow("08", "3", 3), &options{Source: source}, "COMMITTED")
			require.Equal(r.t, []string{"08[3]"}, r.listGateOuts())
		})
	}
	for _, test := range []struct{ first, second, timezone, dateOrder, expected string }{
		{"02/07/2026 10:00", "01/08/2026 10:00", "UTC", "dmy", "COMMITTED"},
		{"02/07/2026 10:00", "01/08/2026 10:00", "UTC", "mdy", "SKIPPED superseded"},
		{"2026-07-02 10:30", "2026-07-02T09:00Z", "Europe/Amsterdam", "", "COMMITTED"},
		{"2026-07-02 10:30", "2026-07-02T09:00Z", "", "", "WAITING unordered"},
		{"2026-07-02 10:30", "2026-07-02 09:00", "", "", "SKIPPED superseded"},
		{"2026-10-25 02:40", "2026-10-25 02:10", "Europe/Amsterdam", "", "WAITING unordered"},
	} {
		m.runTripAtPort(t, fmt.Sprint("revisions are times: ", test), func(r *trip) {
			for index, revision := range []string{test.first, test.second} {
				text := fmt.Sprintf("container,event_type,event_time,seal,edited\n%s,GTOT,2026-07-02T08:00Z,%d,%s",
					r.number, index, revision)
				request := &options{RevisionColumn: "edited", Timezone: test.timezone, DateOrder: test.dateOrder}
				require.Equal(r.t, []string{"COMMITTED", test.expected}[index], importText(r.t, r.port, text, request)[0])
			}
		})
	}
	m.runTripAtPort(t, "a later row has no revision", func(r *trip) {
		r.requireImportWith(r.port, formatTicketRow("08", "1", 1), &options{RevisionColumn: "revision"}, "COMMITTED")
		r.requireImport(r.port, formatMovements("GTOT,2026-07-02 08:00,2"), "WAITING unordered")
	})
	m.runTripAtPort(t, "a revision is read with a further column", func(r *trip) {
		text := formatTicketRow("08", "1", 1)
		r.requireImportWith(r.port, text, &options{RevisionColumn: "revision"}, "COMMITTED")
		r.requireImportWith(r.port, text, &options{RevisionColumn: "revision", Column: []string{"outside_party=trucker"}},
			"COMMITTED")
		require.Equal(r.t, "Smit", r.getContainer().OutsideParty)
	})
}

func testRemovedIdentities(t *testing.T, m *members) {
	for index, files := range [][]string{
		{formatGateOut(1, "9", "SEL+1"), formatGateOut(2, "1")},
		{formatGateOut(1, "9", "SEL+1"), formatGateOut(2, "4", "SEL+2")},
		{formatGateOut(1, "9", "SEL+1"), formatInterchange(2, "36+G2+1", "020800")},
		{formatLoad(1, "L1+9", "1", "CARRIER1"), formatLoad(2, "L1+1", "1", "CARRIER1")},
	} {
		m.runTripAtPort(t, "a source loses its identity", func(r *trip) {
			source := fmt.Sprint("sender", index)
			for _, text := range files {
				importText(r.t, r.port, strings.ReplaceAll(text, "#", r.number),
					&options{Timezone: "UTC", Source: source, Identity: "event"})
			}
			position := r.getContainer().Position
			outcomes := importText(r.t, r.port, `timezone = "UTC"`, &options{SetSource: true, Source: source, Apply: true})
			require.Equal(r.t, []string{"WAITING identity_undeclared", "WAITING identity_undeclared"}, outcomes)
			require.Equal(r.t, position, r.getContainer().Position)
		})
	}
}
