package preparation

import (
	"cmp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/nerova-freight/ledger/internal/company/admission"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/ledger"
)

const (
	// requestBytes and itemBytes estimate that of a goroutine, and of a decoded operation.
	requestBytes = 4 << 10
	itemBytes    = 512
	// numberBytes estimates the memory that a refused turn keeps for each container that has an earlier turn.
	numberBytes = 128
)

// deferredRequests orders the requests that are prepared in the background, and those that follow them, by container.
// A slow read for one container thus delays no write for another.
type deferredRequests struct {
	mutex sync.Mutex
	// containers holds each one that a deferred request concerns.
	containers map[string]*containerQueue
	turnsByKey map[replica.RequestKey]*turn
	// byteCount estimates the memory of the turns, and payloadBytes is the size of their transactions.
	byteCount, payloadBytes int
	// enteredCount numbers the turns.
	enteredCount uint64
}

// turn is the position of one request in deferredRequests.
type turn struct {
	*backgroundRequest
	number       uint64
	byteCount    int
	predecessors []*turn
	// submitted is closed once the request is submitted or refused, and its predecessors have left. released is closed
	// once its id is unknown, which can be earlier.
	submitted, released chan struct{}
	isReleased          bool
}

// findTurn returns the turn of the request with id, or nil.
func (d *deferredRequests) findTurn(id string) *turn {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.turnsByKey[replica.NewRequestKey(id)]
}

// enter returns nil if items can be submitted at once. Otherwise the caller must pass the turn to leave.
func (d *deferredRequests) enter(
	items []item, mustWait bool, checkDelay func(waitingBytes int) error, newRequest func() *backgroundRequest,
) (*turn, error) {
	d.mutex.Lock()
	mustWait, waitingBytes := mustWait || d.listPredecessors(items) != nil, d.payloadBytes
	d.mutex.Unlock()
	if !mustWait {
		return nil, nil
	}
	if err := checkDelay(waitingBytes); err != nil {
		return nil, err
	}
	r := newRequest()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if err := admission.PreparedBytes.CheckUsage(d.byteCount); err != nil {
		return nil, err
	}
	return d.addTurn(r), nil
}

// enterAdopted is enter for a request that another node has admitted. It counts toward this node's limit, which thus
// also bounds the deferred requests of the company log.
func (d *deferredRequests) enterAdopted(r *backgroundRequest) *turn {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.addTurn(r)
}

func (d *deferredRequests) listPredecessors(items []item) (predecessors []*turn) {
	for index := range items {
		if queue := d.containers[items[index].operation.Container]; queue != nil {
			predecessors = append(predecessors, queue.last)
		}
	}
	return predecessors
}

func (d *deferredRequests) addTurn(r *backgroundRequest) *turn {
	d.enteredCount++
	entered := &turn{
		backgroundRequest: r, number: d.enteredCount, predecessors: d.listPredecessors(r.items),
		submitted: make(chan struct{}), released: make(chan struct{}),
		byteCount: requestBytes + itemBytes*len(r.items) + 2*ledger.CountPayloadBytes(r.request.Transactions),
	}
	r.hasPredecessors = len(entered.predecessors) > 0
	if d.containers == nil {
		d.containers, d.turnsByKey = map[string]*containerQueue{}, map[replica.RequestKey]*turn{}
	}
	d.turnsByKey[replica.NewRequestKey(r.request.ID)] = entered
	for index := range r.items {
		number := r.items[index].operation.Container
		if d.containers[number] == nil {
			d.containers[number] = &containerQueue{firstNumber: entered.number}
		}
		d.containers[number].last = entered
	}
	d.byteCount += entered.byteCount
	d.payloadBytes += ledger.CountPayloadBytes(r.request.Transactions)
	return entered
}

// listDueRequests returns, in their order, the node's own requests whose checkTime has come. So that the log keeps that
// order, it includes the earlier ones that were never checked.
func (d *deferredRequests) listDueRequests(now time.Time) (due []*backgroundRequest) {
	d.mutex.Lock()
	turns := make([]turn, 0, len(d.turnsByKey))
	for _, listed := range d.turnsByKey { // leaveRefused can take its request.
		turns = append(turns, turn{backgroundRequest: listed.backgroundRequest, number: listed.number})
	}
	d.mutex.Unlock()
	slices.SortFunc(turns, func(a, b turn) int { return cmp.Compare(b.number, a.number) })
	for _, next := range turns {
		if !next.isAdopted && (!next.deferral.checkTime.After(now) || (len(due) > 0 && !next.deferral.isChecked)) {
			due = append(due, next.backgroundRequest)
		}
	}
	slices.Reverse(due)
	return due
}

func (d *deferredRequests) leave(finished *turn) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now := time.Now()
	for index := range finished.items {
		operation := &finished.items[index].operation
		if queue := d.containers[operation.Container]; queue != nil && queue.last != finished {
			queue.recordSubmission(now, operation)
		} else {
			delete(d.containers, operation.Container)
		}
	}
	d.releaseIDLocked(finished)
	d.byteCount -= finished.byteCount
	d.payloadBytes -= ledger.CountPayloadBytes(finished.request.Transactions)
	close(finished.submitted)
}

// leaveRefused is leave for a turn that has not waited for its predecessors. It still orders the later turns behind
// those, but frees its request at once, because an SDK sends the parts of a refused batch again.
func (d *deferredRequests) leaveRefused(refused *turn) {
	numbers, predecessors := map[string]bool{}, map[*turn]bool{}
	for _, predecessor := range refused.predecessors {
		predecessors[predecessor] = true
	}
	d.mutex.Lock()
	for index := range refused.items {
		number := refused.items[index].operation.Container
		switch queue := d.containers[number]; {
		case queue == nil || queue.last != refused:
		case queue.firstNumber == refused.number: // No other turn concerns it.
			delete(d.containers, number)
		case !numbers[number]:
			numbers[strings.Clone(number)] = true
		}
	}
	keptBytes := requestBytes + numberBytes*len(numbers)
	d.releaseIDLocked(refused)
	d.byteCount -= refused.byteCount - keptBytes
	d.payloadBytes -= ledger.CountPayloadBytes(refused.request.Transactions)
	refused.backgroundRequest, refused.predecessors = nil, nil
	d.mutex.Unlock()

	for predecessor := range predecessors {
		<-predecessor.submitted
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for number := range numbers {
		if queue := d.containers[number]; queue != nil && queue.last == refused {
			delete(d.containers, number)
		}
	}
	d.byteCount -= keptBytes
	close(refused.submitted)
}

// releaseID makes the id of refused unknown. Its turn stays until it leaves, and orders the later ones.
func (d *deferredRequests) releaseID(refused *turn) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.releaseIDLocked(refused)
}

func (d *deferredRequests) releaseIDLocked(finished *turn) {
	if key := replica.NewRequestKey(finished.request.ID); d.turnsByKey[key] == finished {
		delete(d.turnsByKey, key)
	}
	if !finished.isReleased {
		finished.isReleased = true
		close(finished.released)
	}
}

// waitForPredecessors returns when the last request that can affect the preparation of entered has left.
func (d *deferredRequests) waitForPredecessors(entered *turn) (changeTime time.Time) {
	for _, predecessor := range entered.predecessors {
		<-predecessor.submitted
	}
	entered.predecessors = nil
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for index := range entered.items {
		operation := &entered.items[index].operation
		if next := d.containers[operation.Container].getChangeTime(operation); next.After(changeTime) {
			changeTime = next
		}
	}
	return changeTime
}
