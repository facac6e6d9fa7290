package nerovav1

import "fmt"

// CodeAtomicAborted is the Result.Code of each transaction of a rejected atomic request, apart from its obstacles.
const CodeAtomicAborted = "atomic_aborted"

// FormatCounts returns a sentence with the counts of a response that is not pending.
func (r *SubmitResponse) FormatCounts() string {
	if obstacleCount := len(r.ListObstacles()); obstacleCount < int(r.RejectedCount) && r.CommittedCount == 0 {
		return fmt.Sprintf("the atomic request changed nothing, because %d of its %d transactions cannot commit",
			obstacleCount, len(r.Results))
	}
	return fmt.Sprintf("%d of %d transactions were rejected, and %d committed",
		r.RejectedCount, r.RejectedCount+r.CommittedCount, r.CommittedCount)
}

// ListObstacles returns the index of each transaction that was rejected with another code than CodeAtomicAborted.
func (r *SubmitResponse) ListObstacles() (indexes []int) {
	for index, result := range r.Results {
		if result.Status == Status_REJECTED && result.Code != CodeAtomicAborted {
			indexes = append(indexes, index)
		}
	}
	return indexes
}
