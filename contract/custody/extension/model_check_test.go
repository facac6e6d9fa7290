package extension_test

import (
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/contract/custody/operator"
)

func (r *modelRun) startForecast() *custody.Forecast {
	reader := custody.HistoryReader{
		ReadEntry: r.GetEntryFunc(contract.Shared), Clock: custody.Clock{Config: r.Config, Time: r.Time},
	}
	return reader.StartForecast(r.GetReader(custody.Name))
}

// checkQueries compares what a node reads about the container with the model.
func (r *modelRun) checkQueries() {
	expected, forecast := r.container, r.startForecast()
	container, err := forecast.GetContainer(r.number)
	if require.NoError(r.t, err); container.LastIndex == 0 {
		return
	}
	require.Equal(r.t, expected.holder, container.Holder)
	require.Equal(r.t, r.model.getOperator(expected), forecast.GetOperator(&container))
	require.Equal(r.t, len(expected.periods) > 1, custody.HasHadOperator(r.GetReader(custody.Name), r.Config, r.number))
	row, isAwaited, err := container.LoadOperator(r.GetReader(custody.Name), forecast.Clock)
	require.NoError(r.t, err)
	require.Equal(r.t, expected.isUncertain || r.model.isAssignmentOpen(expected), isAwaited)
	require.Equal(r.t, expected.assignment.index, row.Assignment.Index)
	if isAwaited {
		require.Equal(r.t, expected.assignment.expiry, row.Assignment.GetExpiry(r.Config))
	}
	giver := r.drawSender()
	isExcluded := r.model.excludesGiver(expected, giver)
	require.Equal(r.t, isExcluded, forecast.SelectReadingGiver(&container, giver, nil) == "")

	if entry, found := r.drawEntry("moved", "remarked"); found {
		past, err := forecast.FindOperatorAt(r.number, entry.index)
		require.NoError(r.t, err)
		require.Equal(r.t, expected.periods[entry.periodNumber-1].operator, past)
		visitCount := 0
		_, err = forecast.HistoryReader.FindOperatorAt(r.GetReader(custody.Name), r.number, entry.index, func(string) bool {
			visitCount++
			return visitCount < 2
		})
		require.NoError(r.t, err)
		require.Equal(r.t, min(len(expected.periods)-entry.periodNumber, 2), visitCount)
		isExcluded = isExcluded || (entry.periodNumber < len(expected.periods) && giver == r.model.getOwner(expected))
		stub := custody.HistoryEntry{Index: entry.index, Operation: custody.Operation{Container: r.number}}
		require.Equal(r.t, isExcluded, forecast.SelectReadingGiver(&container, giver, &stub) == "")
	}
}

// checkRows requires that the extensions keep only the rows that the containers need at present.
func (r *modelRun) checkRows() {
	scan, state := r.GetScanFunc(custody.Name), custody.GetExtensionState(r.GetReader(custody.Name))
	var storedKeys, listedKeys []string
	require.NoError(r.t, scan.ScanPrefix("X", "", func(key, _ []byte) bool {
		storedKeys = append(storedKeys, string(key))
		return true
	}))
	assigned := map[string][]string{}
	for _, number := range numbers {
		for _, key := range (operator.Rules{}).ListContainerKeys(state, number) {
			if _, found := state.Get(key); found {
				listedKeys = append(listedKeys, string(key))
			}
		}
		assignee := r.model.containers[number].assignment.assignee
		assigned[assignee] = append(assigned[assignee], number)
	}
	require.ElementsMatch(r.t, listedKeys, storedKeys)
	for _, company := range companies {
		page, err := custody.ListContainers(scan, func(number string) (custody.Container, bool, error) {
			return custody.GetContainer(r.GetReader(custody.Name), number)
		}, custody.Filter{AssignedTo: company}, "", 0)
		require.NoError(r.t, err)
		var listed []string
		for _, container := range page.Items {
			listed = append(listed, container.Number)
		}
		require.Equal(r.t, assigned[company], listed)
	}
}
