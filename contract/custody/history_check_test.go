package custody

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
)

// addHistoryCheck checks a report now, as the node of sender does.
func (s scenario) addHistoryCheck(sender string, operation Operation) Operation {
	container := s.getContainer()
	operation.Container = number
	check, err := s.newHistoryReader().CheckReport(&container, sender, &operation)
	require.NoError(s.t, err)
	rowCheck := CheckRow(s.GetReader(Name), s.getClock(), sender, &operation, false)
	require.Contains(s.t, []HistoryCheck{{}, check}, rowCheck)
	operation.HistoryCheck = check
	return operation
}

func TestCopyOfAHandoffIsRejectedWheneverItWasChecked(t *testing.T) {
	for seed := range uint64(500) {
		random, s := rand.New(rand.NewPCG(seed, 0)), newScenario(t)
		holder, copies := carrier, map[string][]Operation{}
		var reports []trueMove
		for range 12 {
			s.Time += drawElement[int64](random, 0, 1000, 60_000)
			receiver := drawElement(random, carrier, port, customs)
			age := drawElement(random, 0, 0, 0, time.Second, -time.Second, time.Minute, -time.Minute, -5*time.Minute)
			report := s.addHistoryCheck(holder, newHandoff(receiver, s.newEvent(age)))
			if _, outcome := s.execute(holder, report); !outcome.IsCommitted() {
				continue
			}
			copies[holder] = append(copies[holder], report)
			reports = append(reports, trueMove{sender: holder, operation: report})
			holder = receiver
			for _, earlier := range reports {
				if earlier.sender == holder {
					s.requireRejection(CodeStaleEvent, holder, s.addHistoryCheck(holder, earlier.operation))
				}
			}
			for _, concurrent := range copies[holder] {
				s.requireRejection(CodeStaleEvent, holder, concurrent)
			}
		}
	}
}

func TestQueuedReportsCommitOnceEach(t *testing.T) {
	s := newScenario(t)
	s.commit(carrier, Operation{Kind: KindAgree, Company: port, ReceiverReports: true})
	var queue []Operation
	for _, report := range []Operation{
		{Kind: KindReceive, Event: s.newEvent(9 * time.Minute)},
		newMovement(s.newEvent(7 * time.Minute)), newMovement(s.newEvent(8 * time.Minute)),
		newHandoff(carrier, s.newEvent(7*time.Minute)),
		{Kind: KindReceive, Event: s.newEvent(6 * time.Minute)},
	} {
		queue = append(queue, s.addHistoryCheck(port, report))
	}
	for count := range time.Duration(2 * maxRecentMovementCount) {
		queue = append(queue, s.addHistoryCheck(port, newMovement(s.newEvent(time.Minute-count*time.Second))))
	}
	for position, report := range queue {
		s.commit(port, report)
		for _, earlier := range queue[:position+1] {
			_, outcome := s.execute(port, earlier)
			require.False(t, outcome.IsCommitted(), "after report %d: %+v", position, earlier)
		}
	}
}

func TestMovementDoesNotRepeatTheTransferOfItsArrival(t *testing.T) {
	s := newScenario(t)
	gateIn := Event{Type: "GTIN", Time: s.getTimeBefore(day)}
	concurrent := s.addHistoryCheck(port, newMovement(gateIn))
	s.commit(carrier, newHandoff(port, gateIn))
	s.requireRejection(CodeStaleEvent, port, concurrent)
	s.requireRejection(CodeStaleEvent, port, s.addHistoryCheck(port, newMovement(gateIn)))
	gateIn.Remark = "door dented"
	s.commit(port, s.addHistoryCheck(port, newMovement(gateIn)))
}

func TestTransferBeforeTheHoldersArrivalMovesNothing(t *testing.T) {
	s := newScenario(t)
	s.commit(carrier, Operation{Kind: KindAgree, Company: port, ReceiverReports: true})
	load := newHandoff(port, Event{Type: "LOAD", Time: s.getTimeBefore(5 * day)})
	concurrent := s.addHistoryCheck(carrier, load)
	index, _ := s.commit(carrier, newMovement(Event{Type: "GTIN", Time: s.getTimeBefore(2 * day)}))
	require.Contains(t, s.requireRejection(CodeStaleEvent, carrier, concurrent), "retract")
	s.requireRejection(CodeStaleEvent, carrier, s.addHistoryCheck(carrier, load))
	s.requireRejection(CodeStaleEvent, port, s.addHistoryCheck(port, Operation{Kind: KindReceive, Event: load.Event}))
	s.commit(carrier, s.newRetraction(index))
	s.commit(carrier, s.addHistoryCheck(carrier, load))
}

func TestRuleVersion2HasNoHistoryCheck(t *testing.T) {
	s := newScenarioWithVersion(t, consortium.RuleVersion2)
	s.requireRejection(contract.CodeMalformed, carrier, s.addHistoryCheck(carrier, newHandoff(port, s.newEvent(0))))
}
