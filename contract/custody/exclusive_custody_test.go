package custody

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/ledger"
)

// runRandomSequences calls the result of start after each committed operation of a sequence, with a past handoff.
func runRandomSequences(t *testing.T, start func(scenario) func(origin string, output Output, handoff Operation)) {
	for seed := range byte(24) {
		s, indexes, source := newScenario(t), []uint64{1}, rand.NewChaCha8([32]byte{seed})
		visit, random, lastHandoffs := start(s), rand.New(source), map[string]Operation{}
		for range 400 {
			step := make([]byte, stepBytes)
			_, _ = source.Read(step)
			operation, origin := s.decodeStep(step, indexes), companies[step[1]%4]
			if holder := s.getContainer().Holder; holder != "" && random.IntN(8) == 0 {
				eventTime := s.getTimeBefore(time.Duration(random.IntN(12)) * time.Minute)
				operation, origin = newHandoff(origin, Event{Time: eventTime}), holder
				operation.Container = number
			}
			payload, err := operation.Encode()
			if err != nil || operation.Kind == KindAgree && operation.ReceiverReports && seed%4 > 0 ||
				operation.Kind == KindAnnul && seed%3 > 0 {
				continue
			}
			index, outcome := s.Execute(origin, Name, payload)
			if output, err := DecodeOutput(outcome.Output); err == nil {
				indexes = append(indexes, index)
				s.Time += random.Int64N(3) * time.Minute.Milliseconds()
				handoff := newHandoff(companies[random.IntN(4)],
					Event{Time: s.getTimeBefore(time.Duration(random.IntN(12)) * time.Minute)})
				handoff.Container = number
				handoff.Event.Time.UnixMilli += random.Int64N(2)
				if output.Action == ActionTransferred && !operation.Event.Time.IsZero() {
					lastHandoffs[origin] = operation
				}
				if repeated, found := lastHandoffs[s.getContainer().Holder]; found && random.IntN(3) == 0 {
					handoff = repeated
				}
				visit(origin, output, handoff)
			}
		}
	}
}

func (s scenario) findStaleBound(handoff Operation, cache *EventTimeCache) int64 {
	forecast, container := s.newHistoryReader().StartForecast(s.GetReader(Name)), s.getContainer()
	forecast.EventTimes = cache
	bound, err := forecast.FindStaleBound(&container, container.Holder, &handoff)
	require.NoError(s.t, err)
	return bound
}

func TestEventTimeCacheChangesNoStaleBound(t *testing.T) {
	staleCount := 0
	runRandomSequences(t, func(s scenario) func(string, Output, Operation) {
		cache := &EventTimeCache{}
		return func(_ string, _ Output, handoff Operation) {
			if s.getContainer().Holder != "" {
				expected := s.findStaleBound(handoff, nil)
				require.Equal(t, expected, s.findStaleBound(handoff, cache))
				staleCount += int(min(expected, 1))
			}
		}
	})
	require.Greater(t, staleCount, 20)
}

func TestEventTimeCacheSparesTheEarlierEntriesOfABusyContainer(t *testing.T) {
	const transferCount = 200
	s, cache, readCount := newScenario(t), &EventTimeCache{}, 0
	reader := s.newHistoryReader()
	readEntry := reader.ReadEntry
	reader.ReadEntry = func(index uint64) (ledger.Entry, error) {
		readCount++
		return readEntry(index)
	}
	for index := range time.Duration(transferCount) {
		handoff := newHandoff(companies[(index+1)%3], Event{Time: s.getTimeBefore(time.Minute - index*time.Millisecond)})
		forecast, container := reader.StartForecast(s.GetReader(Name)), s.getContainer()
		forecast.EventTimes = cache
		bound, err := forecast.FindStaleBound(&container, container.Holder, &handoff)
		require.NoError(t, err)
		require.Zero(t, bound)
		s.requireAction(ActionTransferred, container.Holder, handoff)
	}
	require.Less(t, readCount, 3*transferCount)
}

func TestNoOtherCompanyMakesAHandoffStaleUnderExclusiveCustody(t *testing.T) {
	if scenarioRuleVersion < consortium.RuleVersion3 {
		t.Skip("proposals change the expiry queue only from rule version 3 on")
	}
	checkedCount := 0
	runRandomSequences(t, func(s scenario) func(string, Output, Operation) {
		// admitted holds the handoffs that holder could have sent without a confirmation since its last operation.
		var admitted []Operation
		var holder, giver string
		state, proposals := s.GetReader(Name), map[string]*OwnProposals{}
		isAdmissible := func(handoff Operation) bool {
			container := s.getContainer()
			earliestTime, err := s.newHistoryReader().FindEarliestTime(&container, false)
			require.NoError(t, err)
			if container.HasEarliestTime(s.getClock()) {
				earliestTime = container.GetEarliestTime(s.getClock())
			}
			return s.findStaleBound(handoff, nil) == 0 && earliestTime <= handoff.Event.Time.UnixMilli
		}
		return func(origin string, output Output, handoff Operation) {
			if origin == holder || output.Action == ActionAnnulled {
				admitted = nil
			}
			presentGiver, err := s.newHistoryReader().FindPreviousHolder(new(s.getContainer()))
			require.NoError(t, err)
			for _, earlier := range admitted {
				require.Equal(t, giver, presentGiver, "the reader of a movement")
				require.Equal(t, holder, s.getContainer().Holder)
				require.True(t, isAdmissible(earlier), output.Action)
				checkedCount++
			}
			holder, giver = s.getContainer().Holder, presentGiver
			proposals[holder], err = LoadOwnProposals(state, s.GetScanFunc(Name), holder, proposals[holder])
			require.NoError(t, err)
			if holder != "" && !HasAnyReportAgreement(state, s.Config, holder) &&
				HasExclusiveCustody(state, holder, proposals[holder], &handoff) && isAdmissible(handoff) {
				admitted = append(admitted, handoff)
			}
		}
	})
	require.Greater(t, checkedCount, 1000)
}

func TestPeekContainerReadsBothPayloadFormats(t *testing.T) {
	for _, operation := range []Operation{
		{Kind: KindHandoff, Container: number, Company: port},
		{Kind: KindHandoff, Container: number, Company: port, IsImmediate: true, Event: fullEvent},
		{Kind: KindReceive, Container: "BOX1"},
		{Kind: KindAgree, Company: port, ReceiverReports: true},
	} {
		payload, err := operation.Encode()
		require.NoError(t, err)
		require.Equal(t, operation.Container, PeekContainer(payload, nil))
		for length := range payload {
			require.NotPanics(t, func() { PeekContainer(payload[:length], nil) })
		}
	}
}
