package replica

import (
	"sort"

	"github.com/nerova-freight/ledger/contract"
)

// SearchChain returns the first index from start on for which the monotonic isReached is true, or end. It calls
// isReached for an archived entry of the chain of scope only if the result is not above the first local index.
func (q *Query) SearchChain(
	scope contract.Scope, start, end uint64, isReached func(index uint64) (bool, error),
) (uint64, error) {
	searched := q.replica.storage.Shared
	if scope == contract.Private {
		searched = q.replica.storage.Private
	}
	return searchLocalFirst(start, end, searched.IsLocal, isReached)
}

func searchLocalFirst(start, end uint64, isLocal, isReached func(index uint64) (bool, error)) (uint64, error) {
	// Any split gives the same result, so a failure costs only reads from the archive.
	if split, err := searchIndexes(start, end, isLocal); err == nil {
		if end, err = searchIndexes(split, end, isReached); err != nil || end > split {
			return end, err
		}
	}
	return searchIndexes(start, end, isReached)
}

// searchIndexes is sort.Search from start to end. It stops at the first error.
func searchIndexes(start, end uint64, isReached func(index uint64) (bool, error)) (uint64, error) {
	var err error
	offset := sort.Search(int(end-start), func(offset int) (result bool) {
		if err == nil {
			result, err = isReached(start + uint64(offset))
		}
		return result
	})
	return start + uint64(offset), err
}
