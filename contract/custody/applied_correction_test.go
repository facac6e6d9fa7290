package custody

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/test/slowtest"
)

func (s scenario) listCorrectionIndexes(unixMilli int64) (indexes []uint64) {
	custody, isFound, err := s.newHistoryReader().FindCustody(new(s.getContainer()), unixMilli)
	require.NoError(s.t, err)
	require.True(s.t, isFound)
	for _, correction := range custody.ListCorrections() {
		indexes = append(indexes, correction.Entry.Index)
	}
	return indexes
}

func TestEachCorrectionThatChangesTheCustodyAtATimeIsListed(t *testing.T) {
	slowtest.SkipIfShort(t)
	changeCounts := map[Action]int{}
	for seed := range uint64(150) {
		random := rand.New(rand.NewPCG(seed, 0))
		s := newScenarioWithVersion(t, consortium.RuleVersion1+int(seed%consortium.RuleVersion3))
		for range 60 {
			s.Time += random.Int64N(time.Hour.Milliseconds())
			before := s.readProjection()
			index, _ := s.execute(s.drawOperation(random, before.Records))
			after := s.readProjection()
			action := after.getRecord(index).Output.Action
			if !slices.Contains([]Action{ActionCorrected, ActionRetracted, ActionReversed}, action) {
				continue
			}
			for age := time.Duration(0); age < 24*time.Hour; age += 20 * time.Minute {
				unixMilli := s.getTimeBefore(age).UnixMilli
				custody, isFound := after.FindCustody(unixMilli)
				if isFound && formatCustody(custody, true) != formatCustody(before.FindCustody(unixMilli)) {
					changeCounts[action]++
					require.Contains(t, s.listCorrectionIndexes(unixMilli), index, "seed %d, %s, age %s", seed, action, age)
				}
			}
		}
	}
	require.Len(t, changeCounts, 3)
}

func TestCorrectionsThatCannotChangeTheCustodyAreNotListed(t *testing.T) {
	s := newScenario(t)
	s.Time += 24 * time.Hour.Milliseconds()
	commitMovement := func(age time.Duration) uint64 {
		index, _ := s.commit(carrier, newMovement(Event{Time: s.getTimeBefore(age), OutsideParty: "Jansen"}))
		return index
	}
	earlier, latest, later := commitMovement(9*time.Hour), commitMovement(6*time.Hour), commitMovement(3*time.Hour)
	s.commit(carrier, s.newCorrection(earlier, Event{Time: s.getTimeBefore(8 * time.Hour)}))
	s.commit(carrier, s.newCorrection(latest, Event{Seals: []string{"0047"}}))
	s.commit(carrier, s.newRetraction(later))
	require.Empty(t, s.listCorrectionIndexes(s.getTimeBefore(5*time.Hour).UnixMilli))
}
