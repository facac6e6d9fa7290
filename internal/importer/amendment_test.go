package importer_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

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

// listGateOuts returns the hour, the seals and the remark of each gate-out, in the order of their times.
func (r *trip) listGateOuts() (gateOuts []string) {
	for _, event := range r.listEvents() {
		if event.EventType == "GTOT" {
			gateOuts = append(gateOuts,
				fmt.Sprint(event.EventTime[11:13], event.Seals, strings.TrimPrefix(event.Remark, "Damage: ")))
		}
	}
	slices.Sort(gateOuts)
	return gateOuts
}

func TestAmendmentsFollowTheirDocumentNumbers(t *testing.T) {
	m := startMembers(t)
	for history, expected := range map[string][]string{
		"O1@8:A | O4@9:A | C2@9:A X3@9:A":                             {"09[4]"},
		"O1@8:A X2@8:A C4@9:A X5@9:A | O3@7:A":                        nil,
		"O1@8:A C2@7:A X3@7:A | X5@7:B | O4@7:B":                      nil,
		"O1@8:A C2@9:A X3@9:A | O1@8:A C2@9:A X3@9:A O4@9:B C5@8:C<B": {"08[5]"},
		"O1@7:A C3@9:A X4@9:A | O1@7:A C3@9:A X4@9:A O5@9:B":          {"09[5]"},
		"O1@8:A | C4@15:B | O3@15:B":                                  {"08[1]", "15[4]"},
		"O1@9:A X1@9:B<A O2@10:C R3@9:D<C":                            {"09[3]"},
	} {
		m.runTripAtPort(t, history, func(r *trip) {
			files := r.formatFiles(history)
			r.importAll(files...)
			text := strings.ReplaceAll(strings.Join(files, ""), "#", r.number)
			for _, outcome := range importText(r.t, r.port, text, &options{}) {
				require.Contains(r.t, outcome, "SKIPPED")
			}
			require.Equal(r.t, expected, r.listGateOuts())
			r.requireWaitingCount(0)
		})
	}
}

// TestSecondCancellationWithTheBytesOfTheFirstRuns has a cancellation that equals a repeated message.
func TestSecondCancellationWithTheBytesOfTheFirstRuns(t *testing.T) {
	startMembers(t).runTripAtPort(t, "a gate-out", func(r *trip) {
		r.importAll(r.formatFiles("O1@8:A | X2@8:A | O2@8:A")...)
		require.Equal(t, []string{"08[2]"}, r.listGateOuts())
		r.importAll(r.formatFiles("X2@8:A")...)
		gateOuts := r.listGateOuts()
		knownbug.ExpectFailure(r.t, func(t require.TestingT) { require.Empty(t, gateOuts) })
	})
}
