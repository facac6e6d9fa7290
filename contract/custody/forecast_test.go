package custody

import (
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
