package importer_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
)

// formatLaterGateOut returns a report about the gate-out G1 at 09:00.
func formatLaterGateOut(issueMinute int, function string, segments ...string) string {
	return formatInterchange(issueMinute, "36+G1+"+function, "020900", segments...)
}

// correctRemark sets the remark of the newest gate-out without an import.
func (r *trip) correctRemark(remark string) {
	page, err := r.port.GetHistory(r.t.Context(), &nerovav1.GetHistoryRequest{Container: r.number})
	require.NoError(r.t, err)
	index := slices.IndexFunc(page.Entries, func(entry *nerovav1.Entry) bool {
		return entry.CustodyStatus.Effective && entry.CustodyStatus.Event.GetEventType() == "GTOT"
	})
	r.commit(r.port, client.Correct, &client.Custody{Reference: page.Entries[index].Position, Remark: remark})
}

// requireNoNewEntry imports files, and checks that they write no shared entry.
func (r *trip) requireNoNewEntry(files ...string) {
	r.t.Helper()
	position := r.getContainer().Position
	r.importAll(files...)
	require.Equal(r.t, position, r.getContainer().Position)
}

func TestHistoriesGiveTheSendersMovesOrAHold(t *testing.T) {
	m := startMembers(t)
	testNumberedHistories(t, m)
	testPartialChanges(t, m)
}

func testNumberedHistories(t *testing.T, m *members) {
	for _, test := range []struct{ history, expected string }{
		{"O1@10:A | C2@8:B X3@8:C O4@9:D", "09[4], 10[1], WAITING missing_original, WAITING missing_original"},
		{"O1@10:A | C2@8:A X2@8:A O2@9:A", "10[1], WAITING unordered"},
		{"O1@8:A | C3@14:B | O2@15:B", "08[1], 14[3]"},
		{"O1@8:A | X2@8:A | O3@7:B | X4@7:B | C6@7:C | O5@8:C", "07[6]"},
		{"O1@8:A X2@8:A | R4@9:A X5@9:A", "WAITING invalid_sequence"},
		{"O1@8:A C2@9:A X3@9:A | X4@9:A | O4@9:C", "09[4]"},
		{"O1@8:A | X2@8:A | O3@8:A | X3@8:A O3@8:A", ""},
		{"O1@8:A | I2@12:B | C5@9:D | O3@16:C", "08[1], 16[3], WAITING missing_original"},
		{"O1@10:A | R5@11:B<A:2 C5@9:C<B:3 C5@10:D<C:4 | I9@15:E", "10[4]"},
		{"O1@8:A | C1@8:A:2 | X1@8:A | O1@8:A", ""},
		{"O1@8:A | X1@8:A | O1@8:B:2 | O1@8:A", "08[2]"},
		{"O1@10:A | C2@11:A C3@9:A X4@9:A | O5@11:B", "11[5]"},
		{"O1@10:A C2@11:A C3@9:A X4@9:A | O5@11:B", "11[5]"},
		{"O1@7:A | O2@9:A | C3@8:A", "07[1], WAITING invalid_sequence"},
		{"O1@8:A | X2@8:A | O3@9:A | C4@8:A", "08[4]"},
		{"O1@8:A | X2@8:A | C4@8:A | O3@9:A", "08[4]"},
		{"O1@8:A | X3@9:A O4@9:A | C2@9:A", "09[4]"},
		{"O1@8:A | X2@8:A O2@8:A", "08[2]"},
		{"O1@8:A X2@8:A | X4@8:A | O4@8:A", ""},
		{"O1@8:A X2@8:A | O3@8:A X3@8:A | X4@8:A | O5@8:A", "08[5]"},
		{"O1@8:A | C2@9:A:1 | C3@8:A:1 | I5@8:I | O6@9:B", "08[1], 09[6]"},
		{"O1@8:A | C2@9:A | X3@9:A | O4@8:A | I5@8:I | O6@9:B", "08[4], 09[6]"},
	} {
		m.runTripAtPort(t, test.history, func(r *trip) {
			files := r.formatFiles(test.history)
			r.importAll(files...)
			require.Equal(r.t, test.expected, strings.Join(append(r.listGateOuts(), r.listWaitingRows(true)...), ", "))
			r.requireNoNewEntry(files...)
		})
	}
}

func testPartialChanges(t *testing.T, m *members) {
	original, change := formatGateOut(1, "9", "SEL+1", "FTX+DAR+++HOLE"), formatGateOut(2, "4", "SEL+2")
	cancellation, reissue := formatGateOut(3, "1"), formatGateOut(4, "9", "SEL+1")
	remark := formatGateOut(5, "4", "FTX+DAR+++DENT")
	for index, test := range []struct {
		files    []string
		expected string
	}{
		{[]string{change, cancellation + reissue}, "08[1]"},
		{[]string{change, formatGateOut(4, "9", "SEL+3"), formatGateOut(6, "4", "SEL+1"), cancellation}, "08[1]"},
		{[]string{change, remark, cancellation + reissue}, "08[1]DENT"},
		{[]string{change, remark, formatGateOut(3, "4", "SEL+1")}, "08[1]DENT"},
		{[]string{cancellation, reissue, remark, formatGateOut(6, "9", "SEL+1")}, "08[1]DENT"},
		{[]string{formatGateOut(2, "5", "SEL+2")}, "08[2]"},
		{[]string{formatGateOut(2, "4", "FTX+DAR+++OK")}, "08[1]"},
		{[]string{formatLaterGateOut(2, "4")}, "09[1]HOLE"},
	} {
		m.runTripAtPort(t, fmt.Sprint("partial changes ", index), func(r *trip) {
			files := append([]string{original}, test.files...)
			r.importAll(files...)
			require.Equal(r.t, []string{test.expected}, r.listGateOuts())
			r.correctRemark("RUST")
			r.requireNoNewEntry(files...)
			r.requireWaitingCount(0)
		})
	}
	m.runTripAtPort(t, "a change that a customs hold has rejected runs with the next one", func(r *trip) {
		r.importAll(formatGateOut(1, "9", "SEL+1", "NAD+GA+TRUCKER"))
		r.commit(r.port, client.Movement, &client.Custody{EventType: "INSP", EventTime: "2026-07-02T10:00Z"})
		waitForEntry(r.t, r.customs, r.getContainer().Position)
		r.commit(r.customs, client.Hold, &client.Custody{})
		r.requireImport(r.port, formatLaterGateOut(2, "4", "SEL+2"), "REJECTED on_hold")
		r.commit(r.customs, client.Release, &client.Custody{})
		r.requireImport(r.port, formatLaterGateOut(3, "4", "FTX+DAR+++DENT"), "COMMITTED")
		require.Equal(r.t, []string{"09[2]DENT"}, r.listGateOuts())
	})
}
