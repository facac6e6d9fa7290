package importer_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/frontend/importer"
	"github.com/nerova-freight/ledger/test/clustertest"
	"github.com/nerova-freight/ledger/test/knownbug"
)

func TestChangeOfAReissueToTheCancelledTimeMovesNothingTwice(t *testing.T) {
	clustertest.RunFromRuleVersion2(t, testChangeOfAReissueToTheCancelledTime)
}

func testChangeOfAReissueToTheCancelledTime(t *testing.T, ruleVersion int) {
	const rejection = "REJECTED ambiguous_row"
	m := startMembers(t, ruleVersion)
	original, cancellation := formatGateOut(1, "9", "SEL+1"), formatGateOut(2, "1")
	reissue := formatLaterGateOut(3, "9", "SEL+2")
	for _, document := range []string{"G1", "G4"} {
		change := formatInterchange(4, "36+"+document+"+4", "020800", "SEL+3")
		messages := []string{original, cancellation, reissue, change}
		for importedCount, expected := range []string{
			"SKIPPED, SKIPPED, COMMITTED, ", "COMMITTED, COMMITTED, ", "COMMITTED, ", "",
		} {
			m.runTripAtPort(t, fmt.Sprint(document, " after ", importedCount, " files"), func(r *trip) {
				r.importAll(messages[:importedCount]...)
				r.requireImport(r.port, strings.Join(messages[importedCount:], ""), expected+rejection)
				require.Equal(r.t, []string{"09[2]"}, r.listGateOuts())
				r.commit(r.port, client.Correct,
					&client.Custody{Reference: r.getContainer().Position, EventTime: "2026-07-02T08:00Z"})
				r.importAll(original, cancellation, reissue)
				require.Equal(r.t, []string{"08[2]"}, r.listGateOuts())
				r.requireImport(r.port, change, "COMMITTED")
				r.importAll(append(messages, strings.Join(messages, ""))...)
				require.Equal(r.t, []string{"08[3]"}, r.listGateOuts())
				r.requireImport(r.port, formatGateOut(5, "1"), "COMMITTED")
				require.Empty(r.t, r.listGateOuts())
			})
		}
		m.runTripAtPort(t, document+" restores the cancelled move", func(r *trip) {
			r.importAll(original, cancellation, reissue+change)
			r.requireImportWith(r.port, change, &options{RetryRejected: true}, "COMMITTED")
			r.requireImport(r.port, reissue+change, "SKIPPED, SKIPPED")
			require.Equal(r.t, []string{"08[3]", "09[2]"}, r.listGateOuts())
		})
		m.runTripAtPort(t, document+" overtakes the reissue", func(r *trip) {
			r.importAll(original, cancellation, change)
			r.requireImport(r.port, reissue, rejection)
			require.Equal(r.t, []string{"08[3]"}, r.listGateOuts())
			r.requireImportWith(r.port, reissue, &options{RetryRejected: true}, "COMMITTED")
		})
	}
	m.runTripAtPort(t, "a change to the time of a later original", func(r *trip) {
		change := formatLaterGateOut(2, "4")
		r.requireImport(r.port, original+change+reissue, "COMMITTED, "+rejection+", "+rejection)
		r.importAll(original+change, original+change+reissue)
		require.Equal(r.t, []string{"09[2]"}, r.listGateOuts())
	})
}

func TestChangeAfterAReissueOrAReplacement(t *testing.T) {
	m := startMembers(t, 3)
	original, change := formatGateOut(1, "9", "SEL+1", "FTX+DAR+++HOLE"), formatGateOut(3, "4", "SEL+3")
	for expected, files := range map[string][]string{
		"08[3]":     {formatGateOut(2, "1") + formatGateOut(2, "9", "SEL+2") + change},
		"08[3]DENT": {formatGateOut(2, "5", "SEL+2") + formatGateOut(2, "4", "FTX+DAR+++DENT") + change},
		"09[3]":     {formatLaterGateOut(2, "4", "SEL+2"), formatLaterGateOut(2, "1") + formatLaterGateOut(2, "9", "SEL+3")},
		"10[3]": {
			formatLaterGateOut(2, "5") + formatLaterGateOut(3, "1"),
			formatInterchange(4, "36+G4+9", "020900") + formatInterchange(5, "36+G5+4", "021000", "SEL+3"),
		},
	} {
		m.runTripAtPort(t, expected, func(r *trip) {
			for range 2 {
				r.importAll(append([]string{original}, files...)...)
				require.Equal(r.t, []string{expected}, r.listGateOuts())
				r.requireWaitingCount(0)
			}
		})
	}
}

func TestMessageInTheMinuteOfAnEarlierCancellationNeedsARetry(t *testing.T) {
	m := startMembers(t, 3)
	original, cancellation := formatGateOut(1, "9", "SEL+1"), formatGateOut(2, "1")
	for name, test := range map[string]struct {
		files    []string
		last     string
		expected []string
	}{
		"a reissue": {[]string{original + cancellation}, formatGateOut(2, "9", "SEL+2"), []string{"08[2]"}},
		"a second reissue": {
			[]string{original + cancellation, formatGateOut(3, "9", "SEL+2") + formatGateOut(3, "1"), formatGateOut(4, "1")},
			formatGateOut(4, "9", "SEL+3"), []string{"08[3]"},
		},
		"a second cancellation": {[]string{original, cancellation + formatGateOut(2, "9", "SEL+2")}, cancellation, nil},
	} {
		m.runTripAtPort(t, name, func(r *trip) {
			r.importAll(test.files...)
			r.requireImport(r.port, test.last, "REJECTED superseded")
			r.requireImportWith(r.port, test.last, &options{RetryRejected: true}, "COMMITTED")
			require.Equal(r.t, test.expected, r.listGateOuts())
		})
	}
}

// TestReissueBeforeAChangeOfTheTimeMovesNothingTwice has a reissue that equals a second move when it arrives.
func TestReissueBeforeAChangeOfTheTimeMovesNothingTwice(t *testing.T) {
	startMembers(t, 3).runTripAtPort(t, "a gate-out", func(r *trip) {
		r.importAll(formatGateOut(1, "9", "SEL+1"), formatLaterGateOut(4, "9", "SEL+3"),
			formatLaterGateOut(2, "4", "SEL+2")+formatLaterGateOut(3, "1"))
		gateOuts := r.listGateOuts()
		knownbug.ExpectFailure(r.t, func(t require.TestingT) { require.Equal(t, []string{"09[3]"}, gateOuts) })
	})
}

// generateRetimedMessages gives each change and each reissue any of three times, and returns the true gate-outs.
func (g *amendedGateOut) generateRetimedMessages(random *rand.Rand) []string {
	function := "1"
	for index := range 3 + random.IntN(5) {
		if function == "1" {
			function = "9"
		} else {
			function = []string{"1", "1", "4", "4", "5"}[random.IntN(5)]
		}
		if function != "1" {
			g.clockTime, g.seal = fmt.Sprintf("%02d00", 7+random.IntN(3)), fmt.Sprint(index+1)
		}
		g.addMessage(function, function != "1", false)
	}
	if function == "1" {
		return nil
	}
	return []string{fmt.Sprintf("%s[%s]", g.clockTime[:2], g.seal)}
}

// TestSettledReissuesEqualTheTruth imports generated messages in the order of their issue.
func TestSettledReissuesEqualTheTruth(t *testing.T) {
	m, random := startMembers(t, 3), rand.New(rand.NewPCG(0, 0))
	gateOuts, expected := make([]*amendedGateOut, *seedCount*200), map[string][]string{}
	var registrations []*nerovav1.Transaction
	var files [7]string
	for index := range gateOuts {
		generated := &amendedGateOut{trip: &trip{m, t, clustertest.FormatContainerNumber(index + 1)}}
		gateOuts[index], expected[generated.number] = generated, generated.generateRetimedMessages(random)
		generated.splitMessages(random, false)
		for fileIndex, text := range generated.files {
			files[fileIndex] += strings.ReplaceAll(text, "#", generated.number)
		}
		registrations = append(registrations, client.Register(&client.Custody{Container: generated.number}))
	}
	clustertest.Commit(t, m.port, registrations...)
	isUnsettled := map[string]bool{}
	for _, text := range files {
		response, err := m.port.Import(t.Context(), &options{File: []byte(text), Waiting: text == "", Timezone: "UTC"})
		require.NoError(t, err)
		for _, result := range response.Rows {
			if result.Status == importer.StatusWaiting || result.Code == "ambiguous_row" {
				isUnsettled[result.Container] = true
			}
		}
	}
	require.Less(t, len(isUnsettled), len(gateOuts)/3)
	for _, generated := range gateOuts {
		if !isUnsettled[generated.number] {
			require.Equal(t, expected[generated.number], generated.listGateOuts(), strings.Join(generated.files, "\n"))
		}
	}
}
