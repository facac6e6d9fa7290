package preparation

import (
	"math"
	"slices"
	"time"

	"github.com/nerova-freight/ledger/contract/custody"
)

// containerQueue holds the turns for one container. A request needs a confirmation that follows those
// earlier operations which can change its preparation, and shares one with the others.
type containerQueue struct {
	number string
	// turns is never empty.
	turns []*turn
	// submitTime is when the last operation left the queue, nonMovementTime the last one other than a movement, and
	// nonReportTime the last one for which isReport is false.
	submitTime, nonMovementTime, nonReportTime time.Time
	// latestMovementTime is the highest event time of those movements. An undated one counts as later than any.
	latestMovementTime int64
}

// removeTurn reports whether finished was the first.
func (q *containerQueue) removeTurn(finished *turn) (wasFirst bool) {
	position := slices.Index(q.turns, finished)
	if position == 0 {
		q.turns[0], q.turns = nil, q.turns[1:]
	} else {
		q.turns = slices.Delete(q.turns, position, position+1)
	}
	return position == 0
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
