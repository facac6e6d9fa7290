package custody

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
)

func TestReferenceIndexChangesNoProjectionOnRandomSequences(t *testing.T) {
	supersessionCount, random := 0, rand.New(rand.NewPCG(1, 0))
	runRandomSequences(t, func(s scenario) func(string, Output, Operation) {
		var forecast *Forecast
		var lastIndexes []uint64
		return func(string, Output, Operation) {
			if forecast == nil || random.IntN(32) == 0 {
				forecast = s.newHistoryReader().StartForecast(s.GetReader(Name))
			}
			reader, lastIndex := s.newHistoryReader(), s.getContainer().LastIndex
			forecast.Clock, lastIndexes = reader.Clock, append(lastIndexes, lastIndex)
			if random.IntN(16) == 0 {
				lastIndex = lastIndexes[random.IntN(len(lastIndexes))]
			}
			// The subject can also be outside the history.
			subjectIndex := lastIndexes[random.IntN(len(lastIndexes))] + uint64(random.IntN(8)/7)
			expected, err := reader.ReadSubjectProjection(number, lastIndex, subjectIndex)
			require.NoError(t, err)
			projection, err := forecast.ReadSubjectProjection(number, lastIndex, subjectIndex)
			require.NoError(t, err)
			require.Equal(t, expected.Records, projection.Records)

			container := Container{Number: number, LastIndex: lastIndex}
			indexes := []uint64{subjectIndex, lastIndexes[random.IntN(len(lastIndexes))]}
			expectedSupersessions, err := reader.ReadSupersessions(&container, indexes)
			require.NoError(t, err)
			supersessions, err := forecast.ReadSupersessions(&container, indexes)
			require.NoError(t, err)
			require.Equal(t, expectedSupersessions, supersessions)
			supersessionCount += len(supersessions)
		}
	})
	require.Positive(t, supersessionCount)
}

func TestEditsOfOneRequestReadTheHistoryOnce(t *testing.T) {
	const movementCount, editCount = 2000, 100
	s := newScenario(t)
	var indexes []uint64
	for range movementCount {
		index, _ := s.commit(carrier, newMovement(Event{Type: "INSP"}))
		indexes = append(indexes, index)
	}
	forecast := s.newHistoryReader().StartForecast(s.GetReader(Name))
	for _, index := range indexes[:editCount] {
		for correctionCount, edit := range []Operation{
			s.newCorrection(index, Event{Remark: "dent"}), s.prepare(Operation{Kind: KindRetract, Reference: index}),
		} {
			container, err := forecast.GetContainer(number)
			require.NoError(t, err)
			sources, err := forecast.ReadEventSources(&container, index)
			require.NoError(t, err)
			require.Len(t, sources.Entries, 1+correctionCount)
			edit.Container = number
			prediction, err := forecast.Predict(carrier, &edit)
			require.NoError(t, err)
			require.Empty(t, prediction.Code)
			forecast.Apply(&prediction)
		}
	}
	require.Less(t, forecast.readCount, movementCount+20*editCount)
}

func TestEditOfAnUncorrectedMovementReadsNoHistory(t *testing.T) {
	s := newScenarioWithVersion(t, consortium.RuleVersion4)
	version4Config := *s.Config
	uncountedIndex, _ := s.commit(carrier, newMovement(Event{Type: "INSP"}))
	s.commit(carrier, s.newCorrection(uncountedIndex, Event{Remark: "dent"}))
	s.Config.SetRuleVersion(consortium.RuleVersion6)
	correctedIndex, _ := s.commit(carrier, newMovement(Event{Type: "INSP"}))
	uncorrectedIndex, _ := s.commit(carrier, newMovement(Event{Type: "INSP"}))
	s.commit(carrier, s.newCorrection(correctedIndex, Event{Remark: "dent"}))

	forecast := s.newHistoryReader().StartForecast(s.GetReader(Name))
	forecast.GetConfig = func(index uint64) (*consortium.Config, error) {
		if index < correctedIndex {
			return &version4Config, nil
		}
		return s.Config, nil
	}
	container := s.getContainer()
	for _, index := range []uint64{uncorrectedIndex, correctedIndex, uncountedIndex} {
		expected, err := s.newHistoryReader().ReadEventSources(&container, index)
		require.NoError(t, err)
		sources, err := forecast.ReadEditedSources(&container, &expected.Entries[0])
		require.NoError(t, err)
		require.Equal(t, expected.Entries, sources)
		require.Equal(t, index == uncorrectedIndex, forecast.readCount == 0)
	}
}
