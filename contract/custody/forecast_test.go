package custody

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/ledger"
)

func TestForecastReadsTheHistoryOnceForAllMovements(t *testing.T) {
	const movementCount = 200
	s := newScenario(t)
	s.commit(carrier, newHandoff(port, s.newDatedEvent(5)))
	for range movementCount {
		s.commit(port, newMovement(s.newDatedEvent(1)))
	}
	reader, readCount := s.newHistoryReader(), 0
	readEntry := reader.ReadEntry
	reader.ReadEntry = func(index uint64) (ledger.Entry, error) {
		readCount++
		return readEntry(index)
	}
	forecast := reader.StartForecast(s.GetReader(Name))
	for index := range movementCount {
		container, err := forecast.GetContainer(number)
		require.NoError(t, err)
		movement := newMovement(Event{Time: s.getTimeBefore(time.Duration(index) * time.Second)})
		movement.Container = number
		bound, err := forecast.FindStaleBound(&container, port, &movement)
		require.NoError(t, err)
		require.Zero(t, bound)
		_, err = forecast.FindEndedCustody(&container, carrier, &movement)
		require.NoError(t, err)
		prediction, err := forecast.Predict(port, &movement)
		require.NoError(t, err)
		require.Empty(t, prediction.Code)
		forecast.Apply(&prediction)
	}
	require.Less(t, readCount, 3*movementCount)
}

func TestForecastReadsABoundedHistoryForEachOrderedTransfer(t *testing.T) {
	const transferCount = 200
	for interval, maxReadCount := range map[time.Duration]int{15 * time.Minute: 3, time.Second: maxLiveReportCount + 2} {
		s := newScenario(t)
		s.commit(carrier, newHandoff(port, s.newDatedEvent(100)))
		forecast, readCount := s.newHistoryReader().StartForecast(s.GetReader(Name)), 0
		readEntry := forecast.ReadEntry
		forecast.ReadEntry = func(index uint64) (ledger.Entry, error) {
			readCount++
			return readEntry(index)
		}
		for index := range transferCount {
			container, err := forecast.GetContainer(number)
			require.NoError(t, err)
			eventTime := s.getTimeBefore(time.Duration(transferCount-index) * interval)
			handoff := newHandoff(container.PreviousHolder, Event{Time: eventTime})
			handoff.Container = number
			bound, err := forecast.FindStaleBound(&container, container.Holder, &handoff)
			require.NoError(t, err)
			require.Zero(t, bound)
			prediction, err := forecast.Predict(container.Holder, &handoff)
			require.NoError(t, err)
			require.Equal(t, ActionTransferred, prediction.Output.Action, prediction.Code)
			forecast.Apply(&prediction)
		}
		require.LessOrEqual(t, readCount, maxReadCount*transferCount, "interval %s", interval)
	}
}

func TestForecastEndsAtItsReadLimit(t *testing.T) {
	reader := HistoryReader{ReadEntry: func(uint64) (ledger.Entry, error) { return ledger.Entry{}, nil }}
	forecast := reader.StartForecast(nil)
	var err error
	for readCount := 0; readCount <= MaxForecastReadCount && err == nil; readCount++ {
		_, err = forecast.ReadEntry(1)
	}
	require.ErrorIs(t, err, ErrForecastTooLong)
}

func TestOvertakenMovementWithABoundIsNoLateMovement(t *testing.T) {
	s := newScenarioWithVersion(t, consortium.RuleVersion3)
	s.commit(carrier, newHandoff(port, s.newDatedEvent(5)))
	stale := newMovement(s.newDatedEvent(7))
	stale.EarliestTime = s.newDatedEvent(5).Time.UnixMilli
	s.commit(port, newHandoff(customs, s.newDatedEvent(2)))
	s.requireRejection(CodeNotHolder, port, stale)
}

// drawLiveOperation returns a random operation with details, whose event time is absent or one of a few recent ones.
func (s scenario) drawLiveOperation(random *rand.Rand) Operation {
	kinds := []Kind{KindHandoff, KindHandoff, KindHandoff, KindReceive, KindAccept, KindDecline, KindMovement, KindRemark}
	operation := Operation{Kind: kinds[random.IntN(len(kinds))], Container: number}
	if operation.Kind == KindHandoff || (operation.Kind == KindAccept && random.IntN(2) == 0) {
		operation.Company = s.Config.Members[random.IntN(len(s.Config.Members))].Name
	}
	operation.Event = Event{
		Type: []string{"", "GTIN", "GTOT"}[random.IntN(3)], Remark: fmt.Sprint("remark", random.IntN(2)),
		OutsideParty: []string{"", "", "Jansen"}[random.IntN(3)],
	}
	if random.IntN(4) > 0 {
		operation.Event.Time = s.getTimeBefore(time.Duration(random.IntN(3)-1) * time.Minute)
	}
	return operation
}

// The forecast runs plain details at its own indexes, and the contract runs mostly encrypted ones.
func TestForecastEqualsTheOutcomeOfEncryptedOperations(t *testing.T) {
	actions, codes := map[Action]bool{}, map[string]bool{}
	for seed := range uint64(20) {
		s, random := newScenario(t), rand.New(rand.NewPCG(seed, 0))
		for range 400 {
			sender := s.getContainer().Holder
			if random.IntN(2) == 0 {
				sender = s.Config.Members[random.IntN(len(s.Config.Members))].Name
			}
			forecast := s.newHistoryReader().StartForecast(s.GetReader(Name))
			operations := make([]Operation, 1+random.IntN(3))
			predictions := make([]Prediction, len(operations))
			for offset := range operations {
				var err error
				operations[offset] = s.drawLiveOperation(random)
				forecast.SkipTo(offset)
				predictions[offset], err = forecast.Predict(sender, &operations[offset])
				require.NoError(t, err)
				forecast.Apply(&predictions[offset])
			}
			for offset, prediction := range predictions {
				payload, err := operations[offset].AppendSealed(nil, Sender{}, &GroupKey{}, KeyReference{KeyIndex: 1})
				if random.IntN(3) == 0 {
					payload, err = operations[offset].Encode()
				}
				require.NoError(t, err)
				_, outcome := s.Execute(sender, Name, payload)
				require.Equal(t, prediction.Code, outcome.Code, "seed %d: %s", seed, outcome.Reason)
				output, _ := DecodeOutput(outcome.Output) // It is zero for a rejection.
				describe := func(o Output) string { return fmt.Sprintln(o.Action, o.Holder, o.Counterparty, o.Version) }
				require.Equal(t, describe(prediction.Output), describe(output), "seed %d", seed)
				actions[output.Action], codes[outcome.Code] = true, true
			}
			if random.IntN(50) == 0 {
				s.Time += random.Int64N(30) * time.Minute.Milliseconds()
			}
		}
	}
	require.True(t, actions[ActionTransferred] && actions[ActionAccepted] && codes[CodeStaleEvent])
}

func TestEarliestTimeIsFoundBehindAnyNumberOfUndatedTransfers(t *testing.T) {
	s := newScenario(t)
	firstIndex, _ := s.commit(carrier, newHandoff(port, s.newDatedEvent(9)))
	s.commit(port, newHandoff(customs, s.newDatedEvent(5)))
	expected := s.newDatedEvent(5).Time.UnixMilli + time.Second.Milliseconds()
	holders := []string{customs, carrier, port}
	for index := range 300 {
		s.commit(holders[index%3], newHandoff(holders[(index+1)%3], Event{}))
	}
	// The correction adds the first transfer to every projection, although it is not the latest dated move.
	s.agreeOn(carrier, port, s.newCorrection(firstIndex, Event{Remark: "dent"}))
	container := s.getContainer()
	for _, isReversal := range []bool{false, true} {
		earliestTime, err := s.newHistoryReader().FindEarliestTime(&container, isReversal)
		require.NoError(t, err)
		require.Equal(t, expected, earliestTime)
	}

	// A recent dated move ends the search.
	s.commit(customs, newHandoff(carrier, s.newDatedEvent(2)))
	s.commit(carrier, newHandoff(port, Event{}))
	container, reader, readCount := s.getContainer(), s.newHistoryReader(), 0
	readEntry := reader.ReadEntry
	reader.ReadEntry = func(index uint64) (ledger.Entry, error) {
		readCount++
		return readEntry(index)
	}
	_, err := reader.FindEarliestTime(&container, false)
	require.NoError(t, err)
	require.Less(t, readCount, 30)
}
