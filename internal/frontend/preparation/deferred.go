package preparation

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/ledger"
)

const (
	// maxDeferredBytes bounds the memory of the requests that are prepared in the background.
	maxDeferredBytes = 64 << 20
	// requestBytes and itemBytes estimate that of a goroutine, and of a decoded operation.
	requestBytes = 4 << 10
	itemBytes    = 512
)

// deferredRequests orders the requests that are prepared in the background, and those that follow them, by container.
// A slow read for one container thus delays no write for another.
type deferredRequests struct {
	mutex sync.Mutex
	// lastTurns holds, for each container, the last deferred request that concerns it.
	lastTurns map[string]*turn
	turnsByID map[string]*turn
	byteCount int
}

// turn is the position of one request in deferredRequests.
type turn struct {
	requestID    string
	items        []item
	byteCount    int
	predecessors []*turn
	// submitted is closed once the request is submitted or refused, which is at leaveTime.
	submitted chan struct{}
	leaveTime time.Time
	// changeTime is the latest leaveTime among the request and its predecessors that did more than report.
	changeTime time.Time
}

func countPayloadBytes(transactions []ledger.Transaction) (byteCount int) {
	for _, transaction := range transactions {
		byteCount += len(transaction.Payload)
	}
	return byteCount
}

// findTurn returns the turn of the request with id, or nil.
func (d *deferredRequests) findTurn(id string) *turn {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.turnsByID[id]
}

// enter returns nil if the request can be submitted at once. Otherwise the caller must pass the turn to leave.
func (d *deferredRequests) enter(request *service.Request, items []item, mustWait bool) (*turn, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	var predecessors []*turn
	for index := range items {
		if last := d.lastTurns[items[index].operation.Container]; last != nil {
			predecessors = append(predecessors, last)
		}
	}
	if !mustWait && predecessors == nil {
		return nil, nil
	}
	if d.byteCount >= maxDeferredBytes {
		return nil, fmt.Errorf("%w: %d bytes of custody operations already wait for the shared state",
			service.ErrOverloaded, d.byteCount)
	}
	entered := &turn{
		requestID: request.ID, items: items, predecessors: predecessors, submitted: make(chan struct{}),
		byteCount: requestBytes + itemBytes*len(items) + 2*countPayloadBytes(request.Transactions),
	}
	if d.lastTurns == nil {
		d.lastTurns, d.turnsByID = map[string]*turn{}, map[string]*turn{}
	}
	d.turnsByID[request.ID] = entered
	for index := range items {
		d.lastTurns[items[index].operation.Container] = entered
	}
	d.byteCount += entered.byteCount
	return entered, nil
}

func (d *deferredRequests) leave(finished *turn) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for index := range finished.items {
		if number := finished.items[index].operation.Container; d.lastTurns[number] == finished {
			delete(d.lastTurns, number)
		}
	}
	if d.turnsByID[finished.requestID] == finished {
		delete(d.turnsByID, finished.requestID)
	}
	d.byteCount -= finished.byteCount
	if finished.leaveTime = time.Now(); !finished.hasOnlyReports() {
		finished.changeTime = finished.leaveTime
	}
	close(finished.submitted)
}

// hasOnlyReports reports whether the request has only movements, remarks and holds, whose preparation does not depend
// on each other.
func (t *turn) hasOnlyReports() bool {
	return !slices.ContainsFunc(t.items, func(next item) bool {
		kind := next.operation.Kind
		return kind != custody.KindMovement && kind != custody.KindRemark && kind != custody.KindHold
	})
}

// waitForPredecessors returns when the last of those that can affect the request's preparation has left.
func (t *turn) waitForPredecessors() time.Time {
	hasOnlyReports := t.hasOnlyReports()
	for _, predecessor := range t.predecessors {
		<-predecessor.submitted
		changeTime := predecessor.leaveTime
		if hasOnlyReports {
			changeTime = predecessor.changeTime
		}
		if changeTime.After(t.changeTime) {
			t.changeTime = changeTime
		}
	}
	t.predecessors = nil
	return t.changeTime
}
