package custodyquery

import (
	"sort"

	"github.com/nerova-freight/ledger/contract/custody"
)

// NewForecast returns the result of custody.HistoryReader.StartForecast, which is valid until the query ends.
func (s *Source) NewForecast() *custody.Forecast {
	forecast := s.StartForecast(s.state)
	forecast.FindLocalSuccessor = s.findLocalSuccessor
	return forecast
}

// findLocalSuccessor implements custody.Forecast.FindLocalSuccessor.
func (s *Source) findLocalSuccessor(index uint64) (successorIndex uint64, commitTime int64) {
	size := s.Query.GetProgress().Applied.Size
	if index >= size || s.Query.IsSharedEntryLocal(index) {
		return 0, 0
	}
	successorIndex = index + uint64(sort.Search(int(size-index), func(offset int) bool {
		return s.Query.IsSharedEntryLocal(index + uint64(offset))
	}))
	for ; successorIndex < size; successorIndex++ {
		entry, err := s.ReadEntry(successorIndex)
		if err != nil {
			break // The caller then reads the entry at index itself.
		}
		if entry.Time != 0 {
			return successorIndex, entry.Time
		}
	}
	return 0, 0
}
