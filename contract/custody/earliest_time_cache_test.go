package custody

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
)

// checkCachedEarliestTime requires that cache does not change the result for container after the holder's pending
// operations. It returns the number of entries that the call with cache reads.
func (s scenario) checkCachedEarliestTime(
	cache *EarliestTimeCache, container Container, pending ...Operation,
) (readCount int) {
	forecast := s.newHistoryReader().StartForecast(s.GetReader(Name))
	forecast.EarliestTimes = cache
	for _, operation := range pending {
		operation.Container = number
		prediction, err := forecast.Predict(container.Holder, &operation)
		require.NoError(s.t, err)
		forecast.Apply(&prediction)
		container, err = forecast.GetContainer(number)
		require.NoError(s.t, err)
	}
	expected, err := forecast.HistoryReader.FindEarliestTime(&container, false)
	require.NoError(s.t, err)
	forecast.readCount = 0
	earliestTime, err := forecast.FindEarliestTime(&container, false)
	require.NoError(s.t, err)
	require.Equal(s.t, expected, earliestTime)
	return forecast.readCount
}

func TestEarliestTimeCacheChangesNoResultOnRandomSequences(t *testing.T) {
	hitCount, random := 0, rand.New(rand.NewPCG(1, 0))
	runRandomSequences(t, func(s scenario) func(string, Output, Operation) {
		cache, previous := &EarliestTimeCache{}, s.getContainer()
		return func(_ string, _ Output, handoff Operation) {
			container := s.getContainer()
			if container.Holder == "" {
				return
			}
			var pending []Operation
			switch random.IntN(12) {
			case 0:
				pending = []Operation{handoff}
			case 1:
				pending = []Operation{newMovement(handoff.Event)}
			case 2: // A concurrent query can read an older state.
				s.checkCachedEarliestTime(cache, container)
				s.checkCachedEarliestTime(cache, previous)
			case 3:
				return
			case 4:
				if random.IntN(8) == 0 {
					correction := consortium.TimeCorrection{Epoch: 1, From: s.Time, To: s.Time - time.Hour.Milliseconds()}
					correction.Index, _ = s.execute(carrier, Operation{Kind: KindAgree, Company: port})
					s.Config.TimeCorrections, s.Time = append(s.Config.TimeCorrections, correction), correction.To
				}
			}
			if s.checkCachedEarliestTime(cache, container, pending...) == 1 {
				hitCount++
			}
			previous = container
		}
	})
	require.Greater(t, hitCount, 300)
}

func TestLateReportedMovementReadsAConstantNumberOfEntries(t *testing.T) {
	for name, transferEvent := range map[string]func(scenario) Event{
		"dated custody":   func(s scenario) Event { return Event{Time: s.getTimeBefore(time.Hour)} },
		"undated custody": func(scenario) Event { return Event{} },
	} {
		t.Run(name, func(t *testing.T) {
			const movementCount = 1000
			s, readCount, random := newScenario(t), 0, rand.New(rand.NewPCG(1, 0))
			s.commit(carrier, newHandoff(port, transferEvent(s)))
			eventTimes, earliestTimes := &EventTimeCache{}, &EarliestTimeCache{}
			for index := range movementCount {
				s.Time += 2
				forecast, container := s.newHistoryReader().StartForecast(s.GetReader(Name)), s.getContainer()
				forecast.EventTimes, forecast.EarliestTimes = eventTimes, earliestTimes
				age := time.Minute + time.Duration(random.IntN(2000))*time.Millisecond
				movement := newMovement(Event{Time: s.getTimeBefore(age)})
				bound, err := forecast.FindStaleBound(&container, port, &movement)
				require.NoError(t, err)
				require.Zero(t, bound)
				readCount += forecast.readCount
				movementIndex, _ := s.commit(port, movement)
				if index%100 == 0 {
					s.commit(port, s.newCorrection(movementIndex, Event{Time: s.getTimeBefore(2 * age)}))
				}
			}
			require.Less(t, readCount, 4*movementCount)
		})
	}
}
