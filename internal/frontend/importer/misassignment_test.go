package importer_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/test/knownbug"
)

// formatFiles returns the EDIFACT files of history, in which "|" separates files and a space separates messages. The
// message "O3@9:G1" is an original with the issue minute 3, the event hour 9 and the document number G1. C is a change,
// R a replacement, X a cancellation, and I the original of a gate-in. "G2<G1" names the previous document G1. Except in
// a cancellation, the seal is the issue minute, or the text after a further colon.
func (r *trip) formatFiles(history string) (files []string) {
	for file := range strings.SplitSeq(history, "|") {
		var text string
		for message := range strings.FieldsSeq(file) {
			var function rune
			var minute, hour int
			_, err := fmt.Sscanf(message, "%c%d@%d:", &function, &minute, &hour)
			require.NoError(r.t, err)
			parts := append(strings.Split(message, ":"), fmt.Sprint(minute))
			var segments []string
			if function != 'X' {
				segments = []string{"SEL+" + parts[2]}
			}
			document, previousDocument, _ := strings.Cut(parts[1], "<")
			beginning := fmt.Sprintf("36+%s+%d", document, map[rune]int{'O': 9, 'C': 4, 'R': 5, 'X': 1}[function])
			if function == 'I' {
				beginning = "34+" + document + "+9"
			}
			if previousDocument != "" {
				beginning += "'RFF+ACW:" + previousDocument
			}
			text += formatInterchange(minute, beginning, fmt.Sprintf("02%02d00", hour), segments...)
		}
		files = append(files, text)
	}
	return files
}

// requireHistory imports the files of history, checks the outcomes of the last one, and returns that file.
func (r *trip) requireHistory(history, expectedOutcomes string) string {
	r.t.Helper()
	files := r.formatFiles(history)
	r.importAll(files[:len(files)-1]...)
	r.requireImport(r.port, files[len(files)-1], expectedOutcomes)
	return files[len(files)-1]
}

func TestAmendmentThatCanConcernAnotherMove(t *testing.T) {
	const ambiguous, superseded = "REJECTED ambiguous_row", "REJECTED superseded"
	m := startMembers(t, 3)
	for _, test := range []struct {
		name, history                      string
		expectedOutcomes, expectedGateOuts []string
	}{
		{
			"a reissue overtakes a change of the time", "O1@8:A | O4@9:A | C2@9:A X3@9:A",
			[]string{ambiguous, ambiguous}, []string{"08[1]", "09[4]"},
		},
		{
			"each message has its own number", "O1@10:A | C2@8:B X3@8:C O4@9:D",
			[]string{ambiguous, ambiguous, ambiguous}, []string{"10[1]"},
		},
		{
			"the messages have one issue time", "O1@10:A | C2@8:A X2@8:A O2@9:A",
			[]string{ambiguous, ambiguous, ambiguous}, []string{"10[1]"},
		},
		{"a change overtakes a second original", "O1@8:A | C3@14:B | O2@15:B", []string{ambiguous}, []string{"14[3]"}},
		{
			"a change overtakes a second reissue", "O1@8:A | X2@8:A | O3@7:B | X4@7:B | C6@7:C | O5@8:C",
			[]string{ambiguous}, []string{"07[6]"},
		},
		{
			"a replacement after a cancellation is cancelled", "O1@8:A X2@8:A | R4@9:A X5@9:A",
			[]string{"SKIPPED", "SKIPPED"}, nil,
		},
		{
			"a reissue follows a repeated cancellation", "O1@8:A C2@9:A X3@9:A | X4@9:A | O4@9:C",
			[]string{"COMMITTED"}, []string{"09[4]"},
		},
		{
			"a reissue equals the cancelled original", "O1@8:A | X2@8:A | O3@8:A | X3@8:A O3@8:A",
			[]string{ambiguous, "SKIPPED"}, []string{"08[3]"},
		},
		{
			"a gate-in separates a change from a late original", "O1@8:A | I2@12:B | C5@9:D | O3@16:C",
			[]string{"COMMITTED"}, []string{"09[5]", "16[3]"},
		},
		{
			"a replacement has the number and the time of its original", "O1@8:A | I2@12:B | O3@16:C | X4@16:C | R5@16:C",
			[]string{"COMMITTED"}, []string{"08[1]", "16[5]"},
		},
		{
			"a change names a replacement with its issue time",
			"O1@10:A | R5@11:B<A:2 C5@9:C<B:3 C5@10:D<C:4 | I9@15:E", []string{"COMMITTED"}, []string{"10[4]"},
		},
		{
			"each file gives all earlier messages its issue time",
			"O1@10:A | O2@10:A:1 R2@9:B | O2@10:A:1 R2@9:B X2@9:C | O3@10:A:1 R3@9:B:2 X3@9:C O3@9:D | " +
				"O4@10:A:1 R4@9:B:2 X4@9:C O4@9:D:3 C4@9:E",
			[]string{"SKIPPED", "SKIPPED", "SKIPPED", "SKIPPED", "COMMITTED"}, []string{"09[4]"},
		},
		{"a repeated original restores nothing", "O1@8:A | C1@8:A:2 | X1@8:A | O1@8:A", []string{superseded}, nil},
		{
			"a repeated original reverts no reissue", "O1@8:A | X1@8:A | O1@8:B:2 | O1@8:A",
			[]string{superseded}, []string{"08[2]"},
		},
		{
			"a repeated file retracts no reissue", "O1@10:A | C2@11:A C3@9:A X4@9:A | O5@11:B | C2@11:A C3@9:A X4@9:A",
			[]string{superseded, superseded, superseded}, []string{"11[5]"},
		},
		{
			"a repeated file without an entry retracts no reissue",
			"O1@10:A C2@11:A C3@9:A X4@9:A | O5@11:B | O1@10:A C2@11:A C3@9:A X4@9:A",
			[]string{superseded, superseded, superseded, superseded}, []string{"11[5]"},
		},
	} {
		m.runTripAtPort(t, test.name, func(r *trip) {
			r.requireHistory(test.history, strings.Join(test.expectedOutcomes, ", "))
			require.Equal(r.t, test.expectedGateOuts, r.listGateOuts())
		})
	}
	m.runTripAtPort(t, "a retraction of the other move ends the ambiguity", func(r *trip) {
		r.requireHistory("O1@8:A", "COMMITTED")
		position := r.getContainer().Position
		file := r.requireHistory("O4@9:A | C2@9:A X3@9:A", ambiguous+", "+ambiguous)
		r.commit(r.port, client.Retract, &client.Custody{Reference: position})
		r.requireImport(r.port, file, superseded+", "+superseded)
		require.Equal(r.t, []string{"09[4]"}, r.listGateOuts())
	})
	m.runTripAtPort(t, "a retry records two moves", func(r *trip) {
		file := r.requireHistory("O1@10:A | C2@8:B X3@8:C O4@9:D", ambiguous+", "+ambiguous+", "+ambiguous)
		r.requireImportWith(r.port, file, &options{RetryRejected: true}, "SKIPPED, SKIPPED, COMMITTED")
		r.requireImport(r.port, file, "SKIPPED, SKIPPED, SKIPPED")
		require.Equal(r.t, []string{"09[4]", "10[1]"}, r.listGateOuts())
	})
	m.runTripAtPort(t, "a change that matches two moves waits for a correction", func(r *trip) {
		r.requireHistory("O1@7:A | O2@9:A | C3@8:A", "WAITING ambiguous_row")
		r.commit(r.port, client.Correct,
			&client.Custody{Reference: r.getContainer().Position, EventTime: "2026-07-02T08:00Z"})
		importText(r.t, r.port, "", &options{Waiting: true})
		require.Equal(r.t, []string{"07[1]", "08[3]"}, r.listGateOuts())
		r.requireWaitingCount(0)
	})
}

// TestLateReissueOfAMoveWithoutAnEntryStaysCancelled has a record that no entry near the reissue's time refers to.
func TestLateReissueOfAMoveWithoutAnEntryStaysCancelled(t *testing.T) {
	startMembers(t, 3).runTripAtPort(t, "a gate-out", func(r *trip) {
		r.requireHistory("O1@8:A X2@8:A C4@9:A X5@9:A", "SKIPPED, SKIPPED, SKIPPED, SKIPPED")
		r.importAll(r.formatFiles("O3@7:A")...)
		gateOuts := r.listGateOuts()
		knownbug.ExpectFailure(r.t, func(t require.TestingT) { require.Empty(t, gateOuts) })
	})
}

// TestCancellationThatOvertakesItsReissueRuns has a cancellation that joins the record of a move without an entry.
func TestCancellationThatOvertakesItsReissueRuns(t *testing.T) {
	startMembers(t, 3).runTripAtPort(t, "a gate-out", func(r *trip) {
		r.importAll(r.formatFiles("O1@8:A C2@7:A X3@7:A | X5@7:B | O4@7:B")...)
		gateOuts := r.listGateOuts()
		knownbug.ExpectFailure(r.t, func(t require.TestingT) { require.Empty(t, gateOuts) })
	})
}

// TestSecondCancellationWithTheBytesOfTheFirstRuns has a cancellation that equals a repeated message.
func TestSecondCancellationWithTheBytesOfTheFirstRuns(t *testing.T) {
	startMembers(t, 3).runTripAtPort(t, "a gate-out", func(r *trip) {
		r.requireHistory("O1@8:A | X2@8:A | O2@8:A", "COMMITTED")
		r.importAll(r.formatFiles("X2@8:A")...)
		gateOuts := r.listGateOuts()
		knownbug.ExpectFailure(r.t, func(t require.TestingT) { require.Empty(t, gateOuts) })
	})
}

// TestChangeOfAReissueToTheFirstTimeRuns has a change that joins the cancelled move's record by its event time.
func TestChangeOfAReissueToTheFirstTimeRuns(t *testing.T) {
	startMembers(t, 3).runTripAtPort(t, "a gate-out", func(r *trip) {
		r.importAll(r.formatFiles("O1@8:A C2@9:A X3@9:A | O1@8:A C2@9:A X3@9:A O4@9:B C5@8:C<B")...)
		gateOuts := r.listGateOuts()
		knownbug.ExpectFailure(r.t, func(t require.TestingT) { require.Equal(t, []string{"08[5]"}, gateOuts) })
	})
}

// TestReissueOfAMoveThatAnEarlierReleaseChangedRuns has a record without the reports that precede its change.
func TestReissueOfAMoveThatAnEarlierReleaseChangedRuns(t *testing.T) {
	startMembers(t, 3).runTripAtPort(t, "a gate-out", func(r *trip) {
		files := r.formatFiles("O1@10:A C2@9:B | X3@9:C | O4@9:D")
		r.importAll(files[0])
		r.downgradeRecords()
		r.importAll(files[1:]...)
		gateOuts := r.listGateOuts()
		knownbug.ExpectFailure(r.t, func(t require.TestingT) { require.Equal(t, []string{"09[4]"}, gateOuts) })
	})
}

// TestRepeatedFileWithAReissueIsSkipped has messages that the record of a cancelled move already holds.
func TestRepeatedFileWithAReissueIsSkipped(t *testing.T) {
	startMembers(t, 3).runTripAtPort(t, "a gate-out", func(r *trip) {
		files := r.formatFiles("O1@7:A C3@9:A X4@9:A | O1@7:A C3@9:A X4@9:A O5@9:B")
		r.importAll(files...)
		outcomes := importText(r.t, r.port, strings.ReplaceAll(files[1], "#", r.number), &options{Timezone: "UTC"})
		require.Equal(r.t, []string{"09[5]"}, r.listGateOuts())
		knownbug.ExpectFailure(r.t, func(t require.TestingT) {
			require.Equal(t, []string{"SKIPPED", "SKIPPED", "SKIPPED", "SKIPPED"}, outcomes)
		})
	})
}
