package custody

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/test/slowtest"
)

func drawElement[Item any](random *rand.Rand, items ...Item) Item {
	return items[random.IntN(len(items))]
}

// drawOperation returns a sender and an operation that is often valid, with late and missing event times.
func (s scenario) drawOperation(random *rand.Rand, records []Record) (string, Operation) {
	holder, other := s.getContainer().Holder, drawElement(random, carrier, port, customs, insurer)
	event := Event{
		Type: drawElement(random, "", "GTIN", "GTOT"),
		Time: drawElement(random, EventTime{},
			s.getTimeBefore(time.Duration(random.Int64N(int64(4*time.Hour))))),
		OutsideParty: drawElement(random, "", fmt.Sprint("party", random.IntN(1000))),
	}
	recent := records[max(0, len(records)-1-random.IntN(5))]
	if recent.Output.Action.IsTransfer() && random.IntN(4) == 0 {
		giver, _ := recent.GetParties()
		return giver, s.newLateMovement(recent.Index, event)
	}
	switch random.IntN(10) {
	case 0:
		return holder, newHandoff(other, event)
	case 1:
		return other, Operation{Kind: drawElement(random, KindReceive, KindAccept, KindAccept), Event: event}
	case 2:
		return holder, Operation{Kind: drawElement(random, KindAccept, KindCancel), Event: event}
	case 3:
		return recent.Origin, s.newCorrection(recent.Index, event)
	case 4:
		return recent.Origin, s.prepare(drawElement(random,
			Operation{Kind: KindRetract, Reference: recent.Index},
			Operation{Kind: KindCorrect, Reference: recent.Index, ClearedFields: FieldOutsideParty}))
	case 5:
		return holder, Operation{Kind: KindCorrect, Reverse: true}
	case 6, 7:
		return recent.GetOtherParty(), Operation{Kind: KindConfirmCorrection, Reference: recent.Index}
	}
	return holder, newMovement(event)
}

// The row, and the projections of a part of the history, must give the answers of the projection of all of it.
func TestShortcutsAgreeWithTheWholeProjection(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, ruleVersion := range []int{consortium.RuleVersion2, consortium.RuleVersion3} {
		t.Run(fmt.Sprint("version", ruleVersion), func(t *testing.T) { checkShortcuts(t, ruleVersion) })
	}
}

// checkShortcuts runs random sequences that start under rule version 1, and continue under ruleVersion.
func checkShortcuts(t *testing.T, ruleVersion int) {
	actionCounts := map[Action]int{}
	for seed := range uint64(60) {
		random, s := rand.New(rand.NewPCG(seed, 0)), newScenarioWithVersion(t, consortium.RuleVersion1)
		whole, upgradeStep := s.readProjection(), random.IntN(40)
		for step := range 80 {
			if step == upgradeStep {
				s.Config.Version = ruleVersion
			}
			s.Time += random.Int64N(time.Hour.Milliseconds())
			_, outcome := s.execute(s.drawOperation(random, whole.Records))
			require.NotEqual(t, contract.CodePanic, outcome.Code)
			whole = s.readProjection()
			s.requireEachMovementInACustody()
			container, label := s.getContainer(), fmt.Sprintf("seed %d, step %d", seed, step)
			current, _ := whole.FindCustody(math.MaxInt64)
			require.Equal(t, container.Holder+"/"+s.getOutsideParty(), formatCustody(current, true), label)

			age := time.Duration(random.Int64N(int64(12 * time.Hour)))
			require.Equal(t, formatCustody(whole.FindCustody(s.getTimeBefore(age).UnixMilli)), s.findCustody(age),
				label)

			expected := drawElement(random, whole.Records...)
			partial, err := s.newHistoryReader().ReadProjection(&container, expected.Index)
			require.NoError(t, err)
			require.Equal(t, &expected, partial.FindRecord(expected.Index), label)
		}
		for _, record := range whole.Records {
			actionCounts[record.Output.Action]++
		}
	}
	for _, action := range []Action{ActionAccepted, ActionCorrected, ActionRetracted, ActionReversed} {
		require.Greater(t, actionCounts[action], 20, action.String())
	}
}
