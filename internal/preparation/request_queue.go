package preparation

import (
	"slices"
	"sync"
	"time"

	"github.com/nerova-freight/ledger/internal/company/admission"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/ledger"
)

// requestBytes estimates the memory of a turn, its timers and its client's call, and itemBytes that of a decoded
// operation.
const (
	requestBytes = 2 << 10
	itemBytes    = 512
)

// requestQueue orders the requests that are prepared in the background, and those that follow them, by container.
// A slow read for one container thus delays no write for another. It is passive, and safe for concurrent use.
type requestQueue struct {
	mutex sync.Mutex
	// containers holds each one that a turn concerns.
	containers map[string]*containerQueue
	turnsByKey map[replica.RequestKey]*turn
	// ownTurns holds those that are not adopted, in their order. listDueRequests removes the ones that have left.
	ownTurns []*turn
	// byteCount estimates the memory of the turns, and payloadBytes is the size of their transactions.
	byteCount, payloadBytes int
}

// turn is the position of one request in a requestQueue. While it waits, it is only an element of a list. The goroutine
// that has claimed it owns the request's requirements and items, and must pass it to park, release or leave.
type turn struct {
	// backgroundRequest is nil once the turn has left, so that no list keeps a payload.
	*backgroundRequest
	key       replica.RequestKey
	byteCount int
	// queues holds one element for each of its containers, and blockedCount counts those with an earlier turn.
	queues       []*containerQueue
	blockedCount int
	isClaimed    bool
	// refusal, unless nil, ends the request as soon as its owner parks or releases it.
	refusal error
	// repetitions are the later attempts with the same id, which wait for this one.
	repetitions []*backgroundRequest
}

func (q *requestQueue) hasTurn(id string) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.turnsByKey[replica.NewRequestKey(id)] != nil
}

// addRepetition makes r wait for the turn with its id, and reports whether there is one. It drops the answered
// repetitions, so a client's retries do not pile up during an outage.
func (q *requestQueue) addRepetition(r *backgroundRequest) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	first := q.turnsByKey[replica.NewRequestKey(r.request.ID)]
	if first != nil {
		isAnswered := func(earlier *backgroundRequest) bool { return earlier.isAnswered.Load() }
		first.repetitions = append(slices.DeleteFunc(first.repetitions, isAnswered), r)
	}
	return first != nil
}

// enter returns a claimed turn, or nil if items can be submitted at once.
func (q *requestQueue) enter(
	items []item, mustWait bool, checkDelay func(waitingBytes int) error, newRequest func() *backgroundRequest,
) (*turn, error) {
	q.mutex.Lock()
	for index := 0; !mustWait && index < len(items); index++ {
		mustWait = q.containers[items[index].operation.Container] != nil
	}
	waitingBytes := q.payloadBytes
	q.mutex.Unlock()
	if !mustWait {
		return nil, nil
	}
	if err := checkDelay(waitingBytes); err != nil {
		return nil, err
	}
	r := newRequest()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if err := admission.PreparedBytes.CheckUsage(q.byteCount); err != nil {
		return nil, err
	}
	entered := q.addTurn(r)
	q.ownTurns = append(q.ownTurns, entered)
	return entered, nil
}

// enterAdopted is enter for a request that another node has admitted. It counts toward this node's limit, which thus
// also bounds the deferred requests of the company log.
func (q *requestQueue) enterAdopted(r *backgroundRequest) *turn {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.addTurn(r)
}

func (q *requestQueue) addTurn(r *backgroundRequest) *turn {
	payloadBytes := ledger.CountPayloadBytes(r.request.Transactions)
	entered := &turn{
		backgroundRequest: r, key: replica.NewRequestKey(r.request.ID), isClaimed: true,
		byteCount: requestBytes + itemBytes*len(r.items) + 2*payloadBytes,
	}
	if q.containers == nil {
		q.containers, q.turnsByKey = map[string]*containerQueue{}, map[replica.RequestKey]*turn{}
	}
	q.turnsByKey[entered.key] = entered
	for index := range r.items {
		number := r.items[index].operation.Container
		queue := q.containers[number]
		switch {
		case queue == nil:
			queue = &containerQueue{number: number}
			q.containers[number] = queue
		case queue.turns[len(queue.turns)-1] == entered:
			continue
		default:
			entered.blockedCount++
		}
		queue.turns, entered.queues = append(queue.turns, entered), append(entered.queues, queue)
	}
	q.byteCount, q.payloadBytes = q.byteCount+entered.byteCount, q.payloadBytes+payloadBytes
	return entered
}

// claim makes the caller the owner of parked, which it has taken from a list, unless that has been refused meanwhile.
func (q *requestQueue) claim(parked *turn) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	isFree := !parked.isClaimed
	parked.isClaimed = true
	return isFree
}

// claimForRefusal is claim for a turn that may have an owner. That owner then gets refusal from park or release.
func (q *requestQueue) claimForRefusal(refused *turn, refusal error) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	isFree := !refused.isClaimed
	if refused.isClaimed = true; !isFree {
		refused.refusal = refusal
	}
	return isFree
}

// park ends the claim of a turn that the caller then adds to one list. After an error, the caller still owns it.
func (q *requestQueue) park(claimed *turn) (refusal error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	refusal, claimed.refusal = claimed.refusal, nil
	claimed.isClaimed = refusal != nil
	return refusal
}

// release ends the claim of a turn that has a predecessor, until leave returns it. Otherwise the caller still owns it.
func (q *requestQueue) release(claimed *turn) (isReleased bool, refusal error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	refusal, claimed.refusal = claimed.refusal, nil
	claimed.isClaimed = refusal != nil || claimed.blockedCount == 0
	return !claimed.isClaimed, refusal
}

// leave removes finished, which the caller owns. It returns the turns that no longer have a predecessor, as claimed.
func (q *requestQueue) leave(finished *turn) (unblocked []*turn, repetitions []*backgroundRequest) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	now := time.Now()
	for index := range finished.items {
		operation := &finished.items[index].operation
		if queue := q.containers[operation.Container]; len(queue.turns) > 1 {
			queue.recordSubmission(now, operation)
		}
	}
	for _, queue := range finished.queues {
		wasFirst := queue.removeTurn(finished)
		if len(queue.turns) == 0 {
			delete(q.containers, queue.number)
		} else if next := queue.turns[0]; wasFirst {
			if next.blockedCount--; next.blockedCount == 0 && !next.isClaimed {
				next.isClaimed, unblocked = true, append(unblocked, next)
			}
		}
	}
	if q.turnsByKey[finished.key] == finished {
		delete(q.turnsByKey, finished.key)
	}
	q.byteCount -= finished.byteCount
	q.payloadBytes -= ledger.CountPayloadBytes(finished.request.Transactions)
	repetitions = finished.repetitions
	finished.backgroundRequest, finished.queues, finished.repetitions = nil, nil, nil
	return unblocked, repetitions
}

// getChangeTime returns when the last request that can affect the preparation of claimed has left.
func (q *requestQueue) getChangeTime(claimed *turn) (changeTime time.Time) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for index := range claimed.items {
		operation := &claimed.items[index].operation
		changeTime = getLaterTime(changeTime, q.containers[operation.Container].getChangeTime(operation))
	}
	return changeTime
}

// getLastArrivalTime returns when the newest request for a container of claimed has arrived.
func (q *requestQueue) getLastArrivalTime(claimed *turn) (arrivalTime time.Time) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, queue := range claimed.queues {
		arrivalTime = getLaterTime(arrivalTime, queue.turns[len(queue.turns)-1].arrivalTime)
	}
	return arrivalTime
}

func getLaterTime(first, second time.Time) time.Time {
	if second.After(first) {
		return second
	}
	return first
}

// claimGroup returns head, which the caller owns, and then the turns that wait only for earlier elements of the result,
// as claimed. mayJoin gets each such turn, and when the last request for one of its containers has left.
func (q *requestQueue) claimGroup(head *turn, mayJoin func(next *turn, submitTime time.Time) bool) []*turn {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	group := []*turn{head}
	// The group has the first memberCounts turns of each queue, and predecessorCounts of the predecessors of a turn.
	memberCounts, predecessorCounts := map[*containerQueue]int{}, map[*turn]int{}
	for position := 0; position < len(group); position++ {
		for _, queue := range group[position].queues {
			if len(queue.turns) == memberCounts[queue]+1 {
				continue
			}
			memberCounts[queue]++
			next := queue.turns[memberCounts[queue]]
			if predecessorCounts[next]++; predecessorCounts[next] < next.blockedCount || next.isClaimed {
				continue
			}
			var submitTime time.Time
			for _, own := range next.queues {
				submitTime = getLaterTime(submitTime, own.submitTime)
			}
			if mayJoin(next, submitTime) {
				next.isClaimed, group = true, append(group, next)
			}
		}
	}
	return group
}

// listDueRequests returns, in their order, the node's own requests whose checkTime has come. So that the log keeps that
// order, it includes the earlier ones that were never checked.
func (q *requestQueue) listDueRequests(now time.Time) (due []*backgroundRequest) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.ownTurns = slices.DeleteFunc(q.ownTurns, func(own *turn) bool { return own.backgroundRequest == nil })
	for _, own := range slices.Backward(q.ownTurns) {
		if !own.deferral.checkTime.After(now) || (len(due) > 0 && !own.deferral.isChecked) {
			due = append(due, own.backgroundRequest)
		}
	}
	slices.Reverse(due)
	return due
}
