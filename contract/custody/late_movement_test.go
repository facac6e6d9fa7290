package custody

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func (s scenario) newLateMovement(transferIndex uint64, event Event) Operation {
	return Operation{Kind: KindMovement, Reference: transferIndex, Proof: s.proveEntry(transferIndex), Event: event}
}

func TestLateMovementChangesOnlyTheEndedCustodyOfItsSender(t *testing.T) {
	s := newScenario(t)
	receiptIndex, _ := s.commit(carrier, newHandoff(port, Event{Time: s.getTimeBefore(6 * day)}))
	transferIndex, _ := s.commit(port, newHandoff(customs, Event{Time: s.getTimeBefore(2 * day)}))
	event := Event{Type: "GTOT", Time: s.getTimeBefore(4 * day), OutsideParty: "Trucker"}
	late := s.newLateMovement(transferIndex, event)
	s.requireRejection(CodeNotHolder, carrier, late)
	s.requireRejection(CodeNotHolder, port, s.newLateMovement(receiptIndex, event))
	s.requireRejection(CodeNotHolder, port, s.newLateMovement(transferIndex, Event{}))
	afterTransfer := Event{Time: s.getTimeBefore(-MaxClockSkew)}
	s.requireRejection(CodeNotHolder, port, s.newLateMovement(transferIndex, afterTransfer))
	s.requireRejection(CodeNotCorrectable, port, Operation{Kind: KindMovement, Reference: transferIndex, Event: event})
	s.commit(customs, Operation{Kind: KindHold})
	s.requireRejection(CodeOnHold, port, late)
	s.commit(customs, Operation{Kind: KindRelease})

	index := s.requireAction(ActionMoved, port, late)
	s.requireRejection(CodeStaleEvent, port, late)
	s.requireHolder(customs, 3)
	require.Empty(t, s.getOutsideParty())
	require.Equal(t, customs+"/", s.findCustody(day))
	require.Equal(t, port+"/Trucker", s.findCustody(3*day))
	require.Equal(t, port+"/", s.findCustody(5*day))

	s.commit(port, s.newCorrection(index, Event{Time: s.getTimeBefore(5 * day)}))
	require.Equal(t, port+"/Trucker", s.findCustody(5*day))
	s.agreeOn(port, customs, s.prepare(Operation{Kind: KindCorrect, Reverse: true}))
	require.Equal(t, "Trucker", s.getOutsideParty())
	s.requireRejection(CodeNotCorrectable, port, s.newLateMovement(transferIndex, Event{Time: event.Time}))
}

func TestLateMovementsAreLimitedAndShiftNoTransfer(t *testing.T) {
	s := newScenario(t)
	s.commit(carrier, newHandoff(customs, Event{Time: s.getTimeBefore(6 * day)}))
	s.commit(customs, newHandoff(port, Event{}))
	index, _ := s.commit(port, newHandoff(carrier, Event{}))
	event := Event{Time: s.getTimeBefore(5 * day)}
	for range ProposalAllowance {
		s.commit(port, s.newLateMovement(index, event))
		event.Time.UnixMilli++
	}
	s.requireRejection(CodeTooManyEntries, port, s.newLateMovement(index, event))
	require.Equal(t, customs+"/", s.findCustody(day))
}
