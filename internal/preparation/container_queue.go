package preparation

import (
	"math"
	"time"

	"github.com/nerova-freight/ledger/contract/custody"
)

// containerQueue describes the deferred requests for one container. A request needs a confirmation that follows those
// earlier operations which can change its preparation, and shares one with the others.
type containerQueue struct {
	// firstNumber is the number of the turn that has created the queue.
	firstNumber uint64
	last        *turn
	// submitTime is when the last operation left the queue, nonMovementTime the last one other than a movement, and
	// nonReportTime the last one for which isReport is false.
	submitTime, nonMovementTime, nonReportTime time.Time
	// latestMovementTime is the highest event time of those movements. An undated one counts as later than any.
	latestMovementTime int64
}

// isReport reports whether operation is of a kind whose preparation does not depend on other such operations.
func isReport(operation *custody.Operation) bool {
	kind := operation.Kind
	return kind == custody.KindMovement || kind == custody.KindRemark || kind == custody.KindHold
}

func (q *containerQueue) recordSubmission(now time.Time, operation *custody.Operation) {
	if q.submitTime = now; !isReport(operation) {
		q.nonReportTime = now
	}
	switch {
	case operation.Kind != custody.KindMovement:
		q.nonMovementTime = now
	case operation.Event.Time.IsZero():
		q.latestMovementTime = math.MaxInt64
	default:
		q.latestMovementTime = max(q.latestMovementTime, operation.Event.Time.UnixMilli)
	}
}

// getChangeTime returns when the last operation left that can affect the preparation of operation.
func (q *containerQueue) getChangeTime(operation *custody.Operation) time.Time {
	eventTime := operation.Event.Time
	switch {
	case isReport(operation):
		return q.nonReportTime
	// A movement changes the container's version, and can date a custody, but not its holder, offers or holds.
	case operation.Kind == custody.KindHandoff && operation.ExpectedVersion == 0 &&
		(eventTime.IsZero() || eventTime.UnixMilli > q.latestMovementTime):
		return q.nonMovementTime
	}
	return q.submitTime
}
