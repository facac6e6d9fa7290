package custody

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// requireYardEntryTime compares Summary.InYardSince with what FindCustody answers for each event time.
func requireYardEntryTime(t *testing.T, whole *Projection, summary Summary) {
	t.Helper()
	present, _ := whole.FindCustody(math.MaxInt64)
	isInYard := func(unixMilli int64) bool {
		custody, _ := whole.FindCustody(unixMilli)
		return custody.HolderChange == present.HolderChange && !custody.OutsideParty.IsPresent &&
			!isDepartureType(custody.LatestMove.Event.Type)
	}
	require.Equal(t, isInYard(math.MaxInt64), summary.InYardSince != 0)
	if summary.InYardSince == 0 {
		return
	}
	// Moves of one second count in the order of the chain, so only other seconds have an exact answer.
	secondStart := summary.InYardSince - summary.InYardSince%1000
	hasDepartedThen := false
	for _, record := range whole.Records {
		moveTime := record.GetEffectiveTime()
		require.True(t, isInYard(max(moveTime, secondStart+1000)))
		hasDepartedThen = hasDepartedThen ||
			(moveTime >= secondStart && moveTime < secondStart+1000 && record.getTimedMove(moveOrder{}).isDeparture)
	}
	require.True(t, hasDepartedThen || !isInYard(secondStart-1))
}

func TestYardEntryTimeFollowsReturnsAndTheirAmendments(t *testing.T) {
	s := newScenarioFromVersion4(t)
	move := func(eventType string, age time.Duration) Event {
		return Event{Type: eventType, Time: s.getTimeBefore(age)}
	}
	requireAge := func(age time.Duration) {
		t.Helper()
		summary, err := s.newHistoryReader().ReadSummary(number, s.getContainer().LastIndex)
		require.NoError(t, err)
		require.Equal(t, s.getTimeBefore(20*day).UnixMilli, summary.HeldSince)
		if age == 0 {
			require.Zero(t, summary.InYardSince)
		} else {
			require.Equal(t, s.getTimeBefore(age).UnixMilli, summary.InYardSince)
		}
	}
	s.commit(carrier, newHandoff(port, move("DISC", 20*day)))
	s.commit(port, newMovement(move("INSP", 19*day)))
	requireAge(20 * day)
	departure, _ := s.commit(port, newMovement(move("GTOT", 18*day)))
	requireAge(0)
	arrival, _ := s.commit(port, newMovement(move("GTIN", 2*day)))
	s.commit(port, newMovement(move("INSP", day)))
	requireAge(2 * day)
	s.commit(port, s.newCorrection(arrival, Event{Time: s.getTimeBefore(3 * day)}))
	requireAge(3 * day)
	s.commit(port, newMovement(move("DROP", 5*day))) // It is reported after later moves.
	requireAge(5 * day)
	secondDeparture, _ := s.commit(port, newMovement(move("PICK", 4*day)))
	requireAge(3 * day)
	s.commit(port, s.newCorrection(secondDeparture, Event{Type: "INSP"}))
	requireAge(5 * day)
	s.commit(port, s.newRetraction(departure))
	requireAge(20 * day)

	// A late movement belongs to the custody that the reversal restores.
	transfer, _ := s.commit(port, newHandoff(carrier, move("LOAD", time.Hour)))
	s.commit(port, s.newLateMovement(transfer, move("GTOT", 36*time.Hour)))
	s.agreeOn(port, carrier, s.prepare(Operation{Kind: KindCorrect, Reverse: true}))
	requireAge(day)
}

// A reversal joins movements from both sides of a holder change in one custody.
func TestYardEntryTimeAgreesAcrossReversedTransfers(t *testing.T) {
	for seed := range uint64(40) {
		s, random := newScenarioFromVersion4(t), rand.New(rand.NewPCG(seed, 2))
		drawMovement := func() Operation {
			eventType := []string{"INSP", "INSP", "GTIN", "GTIN", "GTOT"}[random.IntN(5)]
			return newMovement(Event{Type: eventType, Time: s.getTimeBefore(time.Duration(60+random.IntN(600)) * time.Minute)})
		}
		for range 3 {
			for range random.IntN(8) {
				s.execute(carrier, drawMovement())
			}
			transfer, _ := s.commit(carrier, newHandoff(port, Event{}))
			for range random.IntN(3) {
				s.execute(carrier, s.newLateMovement(transfer, drawMovement().Event))
			}
			s.agreeOn(carrier, port, s.prepare(Operation{Kind: KindCorrect, Reverse: true}))
		}
		s.requireOutlinedReads(t, random, seed)
		whole := s.readProjection()
		requireYardEntryTime(t, whole, whole.GetSummary())
	}
}
