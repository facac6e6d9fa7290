package custody

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
)

func (s scenario) newLateHandoff(nextIndex uint64, receiver string, event Event) Operation {
	operation := newHandoff(receiver, event)
	operation.Reference, operation.Proof = nextIndex, s.proveEntry(nextIndex)
	return operation
}

func (s scenario) newReversal(index uint64) Operation {
	return s.prepare(Operation{Kind: KindCorrect, Reference: index, Reverse: true})
}

func (s scenario) newEvent(age time.Duration) Event { return Event{Time: s.getTimeBefore(age)} }

// sendReport completes a dated report as the node of sender does, and reports whether it commits.
func (s scenario) sendReport(sender string, operation Operation) bool {
	container, reader := s.getContainer(), s.newHistoryReader()
	check, err := reader.CheckReport(&container, sender, &operation)
	require.NoError(s.t, err)
	ended, err := reader.FindEndedCustody(&container, sender, &operation)
	require.NoError(s.t, err)
	if check.Finding == FindingRepeated || ended.TransferIndex == 0 {
		operation.HistoryCheck = check
	} else {
		operation.Reference, operation.Proof = ended.TransferIndex, s.proveEntry(ended.TransferIndex)
	}
	_, outcome := s.execute(sender, operation)
	require.NotEqual(s.t, contract.CodePanic, outcome.Code)
	return outcome.IsCommitted()
}

// trueMove is a move that really happened, with its report and "holder/outside party" after it.
type trueMove struct {
	sender    string
	operation Operation
	age       time.Duration
	custody   string
}

func (s scenario) drawTrip(random *rand.Rand) (moves []trueMove, previousHolder string) {
	holder := carrier
	for age := 10 * 2 * day; age > 0; age -= 2 * day {
		move, receiver := trueMove{sender: holder, age: age}, drawElement(random, carrier, port, customs)
		move.operation = newHandoff(receiver, s.newEvent(age))
		if receiver == holder {
			move.operation = newMovement(s.newEvent(age))
			move.operation.Event.OutsideParty = drawElement(random, "", fmt.Sprint("trucker", age))
		} else {
			previousHolder = holder
			if random.IntN(2) == 0 {
				move.sender = receiver
				move.operation.Kind, move.operation.Company = KindReceive, holder
			}
		}
		holder, move.custody = receiver, receiver+"/"+move.operation.Event.OutsideParty
		moves = append(moves, move)
	}
	return moves, previousHolder
}

// sendWithMistakes is sendReport, but may first add and reverse a false transfer, and may report a wrong time and
// correct it.
func (s scenario) sendWithMistakes(random *rand.Rand, move trueMove) bool {
	if holder := s.getContainer().Holder; holder != port && random.IntN(30) == 0 {
		index, _ := s.commit(holder, newHandoff(port, s.newEvent(time.Hour)))
		s.agreeOn(port, holder, s.newReversal(index))
	}
	sent, isWrong := move.operation, random.IntN(4) == 0
	if isWrong {
		sent.Event.Time.UnixMilli += time.Hour.Milliseconds()
	}
	if isCommitted := s.sendReport(move.sender, sent); !isCommitted || !isWrong {
		return isCommitted
	}
	index, output := s.commit(move.sender, s.newCorrection(s.getContainer().LastIndex, move.operation.Event))
	if output.Action == ActionCorrectionProposed {
		s.commit(output.Counterparty, Operation{Kind: KindConfirmCorrection, Reference: index})
	}
	return true
}

func TestReportsInAnyOrderGiveTheTrueHistory(t *testing.T) {
	for seed := range uint64(300) {
		random, s := rand.New(rand.NewPCG(seed, 0)), newScenario(t)
		for _, giver := range []string{carrier, port, customs} {
			for _, receiver := range []string{carrier, port, customs} {
				s.execute(giver, Operation{Kind: KindAgree, Company: receiver, ReceiverReports: true})
			}
		}
		moves, previousHolder := s.drawTrip(random)
		var waiting []trueMove
		for _, position := range random.Perm(len(moves)) {
			waiting = append(waiting, moves[position])
			for range len(waiting) {
				waiting = slices.DeleteFunc(waiting, func(move trueMove) bool {
					return s.sendWithMistakes(random, move)
				})
			}
		}
		require.Empty(t, waiting, "seed %d", seed)
		for _, move := range moves {
			require.False(t, s.sendReport(move.sender, move.operation), "seed %d", seed)
			require.Equal(t, move.custody, s.findCustody(move.age-day), "seed %d", seed)
		}
		container := s.getContainer()
		require.Equal(t, moves[len(moves)-1].custody, container.Holder+"/"+s.getOutsideParty(), "seed %d", seed)
		actualHolder, err := s.newHistoryReader().GetPreviousHolder(&container)
		require.NoError(t, err)
		require.Equal(t, previousHolder, actualHolder, "seed %d", seed)
	}
}

func TestLateTransferNeedsBothPartiesAndMovesNothingNow(t *testing.T) {
	s := newScenario(t)
	nextIndex, _ := s.commit(carrier, newHandoff(port, s.newEvent(2*day)))
	late := s.newLateHandoff(nextIndex, insurer, Event{Time: s.getTimeBefore(4 * day), OutsideParty: "Barge"})
	s.requireRejection(CodeNotHolder, port, late)
	s.requireRejection(CodeNotHolder, customs, late)
	s.requireRejection(CodeStaleEvent, carrier, s.newLateHandoff(nextIndex, insurer, Event{}))
	s.requireRejection(CodeStaleEvent, carrier, s.newLateHandoff(nextIndex, insurer, s.newEvent(-time.Minute)))
	request := late
	request.Kind, request.Company = KindReceive, carrier
	requestIndex := s.requireAction(ActionCorrectionProposed, insurer, request)
	offerIndex := s.requireAction(ActionCorrectionProposed, carrier, late)
	require.Empty(t, s.findCustody(3*day))

	confirmation := Operation{Kind: KindConfirmCorrection, Reference: offerIndex}
	s.requireRejection(CodeNotAuthorized, carrier, confirmation)
	s.requireRejection(CodeNotAuthorized, port, confirmation)
	s.commit(customs, Operation{Kind: KindHold})
	s.requireRejection(CodeOnHold, insurer, confirmation)
	s.commit(customs, Operation{Kind: KindRelease})
	index := s.requireAction(ActionReceivedLate, insurer, confirmation)
	s.requireRejection(CodeStaleEvent, carrier, Operation{Kind: KindConfirmCorrection, Reference: requestIndex})
	s.requireState(offerIndex, StateConfirmed, index)
	s.requireHolder(port, 2)
	require.Empty(t, s.getOutsideParty())
	require.Equal(t, insurer+"/Barge", s.findCustody(3*day))
	require.Equal(t, port+"/", s.findCustody(2*day))
}

func TestLateTransferShiftsNoOtherTransfer(t *testing.T) {
	s := newScenario(t)
	s.commit(carrier, newHandoff(port, s.newEvent(9*day)))
	s.commit(port, newHandoff(carrier, s.newEvent(7*day)))
	nextIndex, _ := s.commit(carrier, newHandoff(port, s.newEvent(3*day)))
	index := s.requireAction(ActionTransferredLate, carrier, s.newLateHandoff(nextIndex, customs, s.newEvent(20*day)))
	require.Equal(t, port+"/", s.findCustody(8*day))
	require.Equal(t, customs+"/", s.findCustody(6*day))
	s.agreeOn(customs, carrier, s.newCorrection(index, s.newEvent(day)))
	require.Equal(t, carrier+"/", s.findCustody(6*day))
	require.Equal(t, port+"/", s.findCustody(2*day))
	s.requireRejection(CodeStaleEvent, customs, s.newLateHandoff(nextIndex, carrier, s.newEvent(4*day)))
	s.agreeOn(customs, carrier, s.newCorrection(index, s.newEvent(5*day)))
	for count := 1; count < MaxLateTransferCount; count++ {
		giver, receiver := []string{carrier, customs}[count%2], []string{customs, carrier}[count%2]
		s.commit(giver, s.newLateHandoff(nextIndex, receiver, s.newEvent(4*day-time.Duration(count)*time.Minute)))
	}
	s.requireRejection(CodeTooManyEntries, carrier, s.newLateHandoff(nextIndex, customs, s.newEvent(3*day)))
}

func TestReversalsAroundLateTransfers(t *testing.T) {
	s := newScenario(t)
	nextIndex, _ := s.commit(carrier, newHandoff(port, s.newEvent(2*day)))
	firstIndex, _ := s.commit(carrier, s.newLateHandoff(nextIndex, customs, s.newEvent(6*day)))
	secondIndex, _ := s.commit(customs, s.newLateHandoff(nextIndex, carrier, s.newEvent(4*day)))
	proposalIndex, _ := s.commit(carrier, s.newReversal(firstIndex))
	confirmation := Operation{Kind: KindConfirmCorrection, Reference: proposalIndex}
	s.requireRejection(CodeNotCorrectable, customs, confirmation)
	s.requireRejection(CodeNotCorrectable, customs, s.newRetraction(secondIndex))

	s.requireState(secondIndex, StateReversed, s.agreeOn(customs, carrier, s.newReversal(secondIndex)))
	s.requireHolder(port, 2)
	require.Equal(t, customs+"/", s.findCustody(3*day))

	s.agreeOn(port, carrier, s.newReversal(nextIndex))
	s.requireHolder(customs, 3)
	require.Equal(t, customs+"/", s.findCustody(day))
	s.requireRejection(CodeNotCorrectable, customs, confirmation)
}

func TestRuleVersion2HasNoLateTransfers(t *testing.T) {
	s := newScenarioWithVersion(t, consortium.RuleVersion2)
	nextIndex, _ := s.commit(carrier, newHandoff(port, s.newEvent(2*day)))
	require.Equal(t, `handoff does not take the field "reference"`,
		s.requireRejection(contract.CodeMalformed, carrier, s.newLateHandoff(nextIndex, customs, s.newEvent(4*day))))
}
