package custody

import (
	"fmt"
	"io"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/ledger"
	"github.com/nerova-freight/ledger/test/knownbug"
)

// tryAddStaleBound returns report with the bound that the node of origin attaches in the present state.
func (s scenario) tryAddStaleBound(origin string, report Operation) (_ Operation, err error) {
	container, forecast := s.getContainer(), s.newHistoryReader().StartForecast(s.GetReader(Name))
	forecast.EventTimes, report.Container = &EventTimeCache{}, number
	report.EarliestTime, err = forecast.FindStaleBound(&container, origin, &report)
	return report, err
}

func (s scenario) addStaleBound(origin string, report Operation) Operation {
	report, err := s.tryAddStaleBound(origin, report)
	require.NoError(s.t, err)
	return report
}

// newVersion4Scenario starts with agreements between all of companies, and is skipped in the other runs of TestMain.
func newVersion4Scenario(t *testing.T) scenario {
	if scenarioRuleVersion < consortium.RuleVersion4 {
		t.Skip("earlier rule versions compare the details of a report")
	}
	s := newScenario(t)
	for _, first := range companies {
		for _, second := range companies {
			s.execute(first, Operation{Kind: KindAgree, Company: second})
			s.execute(first, Operation{Kind: KindAgree, Company: second, ReceiverReports: true})
		}
	}
	return s
}

// runShiftedTransfers returns the codes of random reports, whose latest possible event time is age before the commit.
// It requires that no two committed reports have the same parties, type and time.
func runShiftedTransfers(t *testing.T, seed uint64, age time.Duration) (codes []string) {
	s, random := newVersion4Scenario(t), rand.New(rand.NewPCG(seed, 0))
	s.Time -= s.Time % time.Second.Milliseconds()
	type report struct {
		giver, receiver string
		event           Event
	}
	var sent []report
	isRecorded, lag := map[string]bool{}, time.Duration(0)
	prepare := func(next report) (execute func()) {
		origin, operation := next.giver, newHandoff(next.receiver, next.event)
		if random.IntN(2) == 0 {
			origin, operation.Kind, operation.Company = next.receiver, KindReceive, next.giver
		}
		operation.Event.Remark = fmt.Sprint("remark", random.IntN(3))
		operation = s.addStaleBound(origin, operation)
		return func() {
			_, outcome := s.execute(origin, operation)
			if codes = append(codes, outcome.Code); outcome.IsCommitted() {
				key := fmt.Sprint(next)
				require.False(t, isRecorded[key], "seed %d, age %s: %s has moved the container twice", seed, age, key)
				isRecorded[key], sent = true, append(sent, next)
			}
		}
	}
	for range 14 {
		// Each copy is prepared before the next transfer, and executed after it.
		var copies []func()
		for _, earlier := range sent {
			copies = append(copies, prepare(earlier))
		}
		lag = max(0, lag+[]time.Duration{0, 0, time.Minute, 9 * time.Minute, -time.Minute}[random.IntN(5)])
		event := Event{Type: []string{"DISC", "LOAD"}[random.IntN(2)], Time: s.getTimeBefore(age + lag)}
		prepare(report{s.getContainer().Holder, companies[random.IntN(len(companies))], event})()
		for _, execute := range copies {
			execute()
		}
	}
	return codes
}

func TestHistoryShiftedInTimeHasEqualOutcomes(t *testing.T) {
	for seed := range uint64(100) {
		expected := runShiftedTransfers(t, seed, time.Minute)
		require.Contains(t, expected, CodeStaleEvent)
		for _, age := range []time.Duration{time.Hour, 30 * day} {
			require.Equal(t, expected, runShiftedTransfers(t, seed, age), "seed %d, age %s", seed, age)
		}
	}
}

func TestCopyOfAReceiveThatNamesNoGiverTakesTheContainerFromNoHolder(t *testing.T) {
	s := newVersion4Scenario(t)
	report := Operation{Kind: KindReceive, Event: Event{Time: s.getTimeBefore(62 * time.Minute)}}
	s.commit(port, report)
	s.commit(port, newHandoff(customs, Event{Time: s.getTimeBefore(61 * time.Minute)}))
	s.commit(customs, newHandoff(insurer, Event{Time: s.getTimeBefore(60 * time.Minute)}))
	s.requireRejection(CodeStaleEvent, port, s.addStaleBound(port, report))
}

func TestLongHistoryAdmitsNewTransfersButNoCopy(t *testing.T) {
	s := newVersion4Scenario(t)
	newReport := func(receiver string, age time.Duration) Operation {
		return newHandoff(receiver, Event{Time: s.getTimeBefore(age)})
	}
	report := newReport(port, 62*time.Minute)
	s.commit(carrier, report)
	payload, err := Operation{Kind: KindRemark, Container: number, Event: Event{Remark: "dent"}}.Encode()
	require.NoError(t, err)
	for range MaxScannedEntryCount {
		s.Execute(port, Name, payload)
	}
	s.commit(port, newReport(customs, 61*time.Minute))
	s.commit(customs, newReport(carrier, 60*time.Minute))
	_, err = s.tryAddStaleBound(carrier, report)
	require.ErrorIs(t, err, ErrHistoryTooLong)
	require.ErrorContains(t, err, "expected_version")
	report.ExpectedVersion = s.getContainer().Version
	require.Zero(t, s.addStaleBound(carrier, report).EarliestTime)
	s.commit(carrier, s.addStaleBound(carrier, newReport(port, 63*time.Minute)))
}

// commitBackdatedRound returns the carrier's report of a round whose later moves are dated days before that report.
func (s scenario) commitBackdatedRound() Operation {
	report := newHandoff(port, s.newDatedEvent(5))
	s.commit(carrier, report)
	index, _ := s.commit(port, newHandoff(customs, s.newDatedEvent(4)))
	s.agreeOn(port, customs, s.newCorrection(index, s.newDatedEvent(8)))
	s.commit(customs, newHandoff(carrier, s.newDatedEvent(7)))
	return report
}

func TestCopyMovesNothingIfAllLaterMovesAreDatedHoursBeforeIt(t *testing.T) {
	s := newScenarioFromVersion4(t)
	_, outcome := s.execute(carrier, s.addStaleBound(carrier, s.commitBackdatedRound()))
	require.Equal(t, CodeStaleEvent, outcome.Code)
}

func TestCopyMovesNothingAfterAnUpgradeFromRuleVersion1(t *testing.T) {
	s := newScenarioWithVersion(t, consortium.RuleVersion1)
	s.Config.Version = consortium.LatestRuleVersion
	report := s.commitBackdatedRound()
	// The node of such a ledger leaves Forecast.EventTimes nil.
	container, forecast := s.getContainer(), s.newHistoryReader().StartForecast(s.GetReader(Name))
	report.Container = number
	var err error
	report.EarliestTime, err = forecast.FindStaleBound(&container, carrier, &report)
	require.NoError(t, err)
	_, outcome := s.execute(carrier, report)
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.False(t, outcome.IsCommitted()) })
}

func TestNewReportReadsNoArchivedEntry(t *testing.T) {
	s := newScenarioFromVersion4(t)
	s.commit(carrier, newHandoff(port, s.newDatedEvent(0)))
	s.Time += 5 * day.Milliseconds()
	firstLocalIndex, _ := s.commit(port, Operation{Kind: KindAgree, Company: carrier})
	firstLocalTime := s.Time
	s.Time += 5 * day.Milliseconds()
	findBound := func(age int) error {
		container, forecast := s.getContainer(), s.newHistoryReader().StartForecast(s.GetReader(Name))
		readEntry := forecast.ReadEntry
		forecast.EventTimes = &EventTimeCache{}
		forecast.ReadEntry = func(index uint64) (ledger.Entry, error) {
			if index < firstLocalIndex {
				return ledger.Entry{}, io.ErrNoProgress
			}
			return readEntry(index)
		}
		forecast.FindLocalSuccessor = func(index uint64) (uint64, int64) {
			if index < firstLocalIndex {
				return firstLocalIndex, firstLocalTime
			}
			return 0, 0
		}
		_, err := forecast.FindStaleBound(&container, port, new(newHandoff(customs, s.newDatedEvent(age))))
		return err
	}
	require.NoError(t, findBound(1))
	s.commit(customs, Operation{Kind: KindRemark, Event: Event{Remark: "dent"}})
	require.NoError(t, findBound(1))
	require.ErrorIs(t, findBound(6), io.ErrNoProgress)
}
