package importer_test

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/test/clustertest"
)

var lastIndexPattern = regexp.MustCompile(`"last_index":\d+`)

// formatLaterGateOut returns a report about the gate-out G1 that has the time 09:00.
func formatLaterGateOut(issueMinute int, function string, segments ...string) string {
	return formatInterchange(issueMinute, "36+G1+"+function, "020900", segments...)
}

func TestReissuesAndChangesBack(t *testing.T) {
	clustertest.RunFromRuleVersion2(t, testReissuesAndChangesBack)
}

func testReissuesAndChangesBack(t *testing.T, ruleVersion int) {
	m := startMembers(t, ruleVersion)
	original, change := formatGateOut(1, "9", "SEL+1", "FTX+DAR+++HOLE"), formatGateOut(2, "4", "SEL+2")
	cancellation, reissue := formatGateOut(3, "1"), formatGateOut(4, "9", "SEL+1")
	remark := formatGateOut(5, "4", "FTX+DAR+++DENT")
	for _, test := range []struct {
		name           string
		files          []string
		expectedDamage string
	}{
		{"a reissue with its cancellation", []string{cancellation + reissue}, ""},
		{
			"a cancellation after its reissue",
			[]string{formatGateOut(4, "9", "SEL+3"), formatGateOut(6, "4", "SEL+1"), cancellation}, "",
		},
		{"a reissue after a later change", []string{remark, cancellation + reissue}, "DENT"},
		{"a change back after a later change", []string{remark, formatGateOut(3, "4", "SEL+1")}, "DENT"},
	} {
		m.runTripAtPort(t, test.name, func(r *trip) {
			r.importAll(append([]string{original, change}, test.files...)...)
			r.requireGateOut("1", test.expectedDamage)
			r.requireImport(r.port, change, "REJECTED superseded")
		})
	}
	m.runTripAtPort(t, "a repeated reissue keeps a manual correction", func(r *trip) {
		r.importAll(original)
		position := r.getContainer().Position
		r.importAll(cancellation + reissue)
		r.commit(r.port, client.Correct, &client.Custody{Reference: position, Remark: "RUST"})
		r.requireImport(r.port, cancellation+reissue, "SKIPPED, SKIPPED")
		r.requireGateOut("1", "RUST")
	})
	m.runTripAtPort(t, "a reissue for the time of a pending change", func(r *trip) {
		r.importAll(original)
		r.importDuringOutage(formatLaterGateOut(2, "4"), formatLaterGateOut(3, "1")+formatLaterGateOut(4, "9", "SEL+3"))
		importText(r.t, r.port, "", &options{Waiting: true})
		r.requireGateOut("3", "")
		r.requireWaitingCount(0)
	})
}

func TestRejectedCorrectionBlocksNoChange(t *testing.T) {
	clustertest.RunFromRuleVersion2(t, testRejectedCorrectionBlocksNoChange)
}

// testRejectedCorrectionBlocksNoChange restores the record of an import that ended before a hold rejected its change.
func testRejectedCorrectionBlocksNoChange(t *testing.T, ruleVersion int) {
	startMembers(t, ruleVersion).runTripAtPort(t, "a change of the time", func(r *trip) {
		r.importAll(formatGateOut(1, "9", "SEL+1", "NAD+GA+TRUCKER"))
		position, change := r.getContainer().Position, formatLaterGateOut(2, "4", "SEL+2")
		var attempts errgroup.Group
		var pending *nerovav1.Record
		r.runDuringOutage(func() {
			r.startImport(&attempts, change, &options{})
			pending = r.findPendingRecord()
		})
		require.NoError(r.t, attempts.Wait())
		r.commit(r.port, client.Correct,
			&client.Custody{Reference: position, EventTime: "2026-07-02T08:00Z", Seals: []string{"1"}})
		r.commit(r.port, client.Movement, &client.Custody{EventType: "INSP", EventTime: "2026-07-02T10:00Z"})
		_, lastIndex, _ := strings.Cut(r.getContainer().Position, ":")
		value := lastIndexPattern.ReplaceAll(pending.Value, []byte(`"last_index":`+lastIndex))
		clustertest.Commit(r.t, r.port, client.Put(pending.Key, value))
		waitForEntry(r.t, r.customs, r.getContainer().Position)
		r.commit(r.customs, client.Hold, &client.Custody{})
		r.requireImport(r.port, change, "REJECTED on_hold")
		r.commit(r.customs, client.Release, &client.Custody{})
		r.requireImport(r.port, formatGateOut(3, "4", "FTX+DAR+++DENT"), "COMMITTED")
		r.requireGateOut("1", "DENT")
		r.requireImport(r.port, change, "COMMITTED")
		r.requireGateOut("2", "DENT")
	})
}

// amendedGateOut is the true state of a gate-out, and its messages in the order of their issue.
type amendedGateOut struct {
	*trip
	clockTime, seal, damage string
	messages, files         []string
	hasReissue              bool
}

// addMessage reports the gate-out's time, and those of its other values that the message states.
func (g *amendedGateOut) addMessage(function string, hasSeal, hasDamage bool) {
	var segments []string
	if hasSeal {
		segments = append(segments, "SEL+"+g.seal)
	}
	if hasDamage {
		segments = append(segments, "FTX+DAR+++"+map[bool]string{true: "OK", false: g.damage}[g.damage == ""])
	}
	g.messages = append(g.messages,
		formatInterchange(len(g.messages)+1, "36+G1+"+function, "02"+g.clockTime, segments...))
}

// generateMessages chooses each value from so few that changes back are frequent.
func (g *amendedGateOut) generateMessages(random *rand.Rand, changesTime bool) {
	chooseText := func(texts ...string) string { return texts[random.IntN(len(texts))] }
	addReport := func(function string) {
		g.seal, g.damage = chooseText("1", "2"), chooseText("", "DENT", "HOLE")
		g.addMessage(function, true, g.damage != "")
	}
	g.clockTime = "0800"
	addReport("9")
	for range 2 + random.IntN(4) {
		switch kind := random.IntN(6); {
		case kind == 0:
			addReport("5")
		case kind == 1 || kind == 2:
			g.addMessage("1", false, false)
			g.hasReissue = true
			addReport("9")
		case kind == 3:
			g.damage = chooseText("", "DENT", "HOLE")
			g.addMessage("4", false, true)
		case changesTime:
			g.clockTime = map[string]string{"0800": "0900", "0900": "0800"}[g.clockTime]
			g.addMessage("4", false, false)
		default:
			g.seal = chooseText("1", "2", "3")
			g.addMessage("4", true, false)
		}
	}
}

// splitMessages makes a file of the original, and files of up to three of the other messages.
func (g *amendedGateOut) splitMessages(random *rand.Rand, isShuffled bool) {
	remaining := slices.Clone(g.messages[1:])
	if isShuffled {
		random.Shuffle(len(remaining), func(left, right int) {
			remaining[left], remaining[right] = remaining[right], remaining[left]
		})
	}
	for g.files = []string{g.messages[0]}; len(remaining) > 0; {
		count := min(len(remaining), 1+random.IntN(3))
		g.files, remaining = append(g.files, strings.Join(remaining[:count], "")), remaining[count:]
	}
}

// TestAmendedMovesEqualTheTruth generates changes, changes back, replacements and reissues of gate-outs. Their files
// arrive in order or shuffled, and for every second gate-out during an outage, so that their outcomes are pending.
func TestAmendedMovesEqualTheTruth(t *testing.T) {
	clustertest.RunFromRuleVersion2(t, func(t *testing.T, ruleVersion int) {
		m := startMembers(t, ruleVersion)
		for seed := range *seedCount {
			t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
				testAmendedMoves(t, m, rand.New(rand.NewPCG(uint64(seed), uint64(ruleVersion))))
			})
		}
	})
}

func testAmendedMoves(t *testing.T, m *members, random *rand.Rand) {
	gateOuts := make([]*amendedGateOut, 36)
	var registrations []*nerovav1.Transaction
	for index := range gateOuts {
		m.containerCount++
		generated := &amendedGateOut{trip: &trip{m, t, clustertest.FormatContainerNumber(m.containerCount)}}
		generated.generateMessages(random, index%3 == 0)
		generated.splitMessages(random, index%3 == 1)
		gateOuts[index] = generated
		registrations = append(registrations, client.Register(&client.Custody{Container: generated.number}))
	}
	clustertest.Commit(t, m.port, registrations...)
	// importFiles imports the first file of each gate-out for which isIncluded is true as one file, then the second.
	importFiles := func(isIncluded func(index, fileIndex int) bool) {
		for fileIndex := range 12 {
			var text string
			for index, generated := range gateOuts {
				if fileIndex < len(generated.files) && isIncluded(index, fileIndex) {
					text += strings.ReplaceAll(generated.files[fileIndex], "#", generated.number)
				}
			}
			if text != "" {
				importText(t, m.port, text, &options{Timezone: "UTC"})
			}
		}
	}
	importFiles(func(index, fileIndex int) bool { return fileIndex == 0 || index%2 == 0 })
	var attempts errgroup.Group
	gateOuts[0].runDuringOutage(func() {
		for index := 1; index < len(gateOuts); index += 2 {
			for _, text := range gateOuts[index].files[1:] {
				gateOuts[index].tryStartImport(&attempts, text, &options{})
			}
		}
	})
	require.NoError(t, attempts.Wait())
	// The second pass must change nothing. The first completes what the outage has interrupted, and the reissues that
	// were rejected as repeated originals because they arrived before their cancellations.
	for pass := range 2 {
		importFiles(func(index, _ int) bool {
			return pass == 1 || index%2 == 1 || (index%3 == 1 && gateOuts[index].hasReissue)
		})
		importText(t, m.port, "", &options{Waiting: true})
		for index, generated := range gateOuts {
			var actual []string
			for _, event := range generated.listEvents() {
				actual = append(actual, fmt.Sprint(event.EventTime, event.Seals, strings.TrimPrefix(event.Remark, "Damage: ")))
			}
			expected := fmt.Sprintf("2026-07-02T%s:00:00Z[%s]%s", generated.clockTime[:2], generated.seal, generated.damage)
			require.Equal(t, []string{expected}, actual, "pass %d, gate-out %d:\n%s", pass, index,
				strings.Join(generated.files, "\n"))
		}
		gateOuts[0].requireWaitingCount(0)
	}
}
