package custody

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
)

// executeRandomStep executes a few operations, which can be rejected. It favours those that refer to old entries.
func (s scenario) executeRandomStep(random *rand.Rand) {
	companies := []string{carrier, port, customs}
	company, holder := companies[random.IntN(len(companies))], s.getContainer().Holder
	projection := s.readProjection()
	record := &projection.Records[random.IntN(len(projection.Records))]
	giver, _ := record.GetParties()
	switch choice := random.IntN(30); {
	case holder == "":
		s.execute(company, Operation{Kind: KindRegister})
	case choice == 0:
		for _, approver := range companies {
			s.execute(approver, Operation{Kind: KindAnnul})
		}
	case choice < 8:
		s.execute(holder, newHandoff(company, Event{}))
	case choice < 11:
		s.commit(holder, newMovement(Event{}))
	case choice < 15:
		transfer := projection.tenures[len(projection.tenures)-1].holderChange
		index, _ := s.execute(holder, s.prepare(Operation{Kind: KindCorrect, Reference: transfer.Index, Reverse: true}))
		s.execute(transfer.Origin, Operation{Kind: KindConfirmCorrection, Reference: index})
	case record.Output.Action == ActionCorrectionProposed:
		kind := []Kind{KindConfirmCorrection, KindDeclineCorrection}[choice%2]
		s.execute(record.Output.Counterparty, Operation{Kind: kind, Reference: record.Index})
	case giver != "" && choice%2 == 0:
		event := Event{Time: s.getTimeBefore(time.Duration(1+random.IntN(100)) * time.Hour)}
		s.execute(giver, s.newLateMovement(record.Index, event))
	default:
		s.execute(record.Origin, s.newCorrection(record.Index, Event{Remark: "dent"}))
	}
}

func TestPartialProjectionAgreesWithTheWholeHistory(t *testing.T) {
	listFields := func(record *Record) []any {
		return []any{record.State, record.ChangedBy, record.CorrectedBy, record.IsEffective, record.Event}
	}
	for seed := range uint64(20) {
		s, random := newScenario(t), rand.New(rand.NewPCG(seed, 0))
		for range 50 {
			s.executeRandomStep(random)
		}
		container, records := s.getContainer(), s.readProjection().Records
		for start := range records {
			partial, err := s.newHistoryReader().ReadProjection(&container, records[start].Index)
			require.NoError(t, err)
			for _, expected := range records[start:] {
				require.Equal(t, listFields(&expected), listFields(partial.FindRecord(expected.Index)),
					"seed %d, entry %d, firstIndex %d", seed, expected.Index, records[start].Index)
			}
		}
	}
}

func TestPartialProjectionReversesMovementsAfterAnEarlierReversal(t *testing.T) {
	s := newScenarioWithVersion(t, consortium.RuleVersion3)
	firstIndex, _ := s.commit(carrier, newHandoff(port, Event{}))
	secondIndex, _ := s.commit(port, newHandoff(customs, Event{}))
	proposalIndex, _ := s.commit(port, s.newCorrection(secondIndex, Event{Remark: "dent"}))
	s.reverseLatest(port, customs)
	movementIndex, _ := s.commit(port, newMovement(Event{}))
	s.commit(customs, Operation{Kind: KindDeclineCorrection, Reference: proposalIndex})
	s.agreeOn(carrier, port, s.prepare(Operation{Kind: KindCorrect, Reference: firstIndex, Reverse: true}))

	container := s.getContainer()
	projection, err := s.newHistoryReader().ReadProjection(&container, movementIndex)
	require.NoError(t, err)
	require.Equal(t, StateReversed, projection.FindRecord(movementIndex).State)
}

func TestAnnulmentKeepsALateMovementOfAnEarlierRegistration(t *testing.T) {
	s := newScenario(t)
	s.commit(carrier, newHandoff(port, s.newDatedEvent(20)))
	transferIndex, _ := s.commit(port, newHandoff(carrier, s.newDatedEvent(10)))
	s.annul()
	freeingIndex := s.getContainer().LastIndex
	s.commit(customs, Operation{Kind: KindRegister})
	movementIndex, _ := s.commit(port, s.newLateMovement(transferIndex, s.newDatedEvent(15)))
	s.annul()

	var entries []HistoryEntry
	for _, record := range s.readProjection().Records {
		record.IsHolderRemoved = record.Index == freeingIndex
		entries = append(entries, record.HistoryEntry)
	}
	require.True(t, Project(entries, s.getClock()).FindRecord(movementIndex).IsEffective)
}
