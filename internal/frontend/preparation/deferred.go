package preparation

import (
	"fmt"
	"sync"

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
	byteCount int
}

// turn is the position of one request in deferredRequests.
type turn struct {
	items        []item
	byteCount    int
	predecessors []chan struct{}
	// submitted is closed once the request is submitted or refused.
	submitted chan struct{}
}

func countPayloadBytes(transactions []ledger.Transaction) (byteCount int) {
	for _, transaction := range transactions {
		byteCount += len(transaction.Payload)
	}
	return byteCount
}

// enter returns nil if the request can be submitted at once. Otherwise the caller must pass the turn to leave.
func (d *deferredRequests) enter(items []item, transactions []ledger.Transaction, mustWait bool) (*turn, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	var predecessors []chan struct{}
	for index := range items {
		if last := d.lastTurns[items[index].operation.Container]; last != nil {
			predecessors = append(predecessors, last.submitted)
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
		items: items, predecessors: predecessors, submitted: make(chan struct{}),
		byteCount: requestBytes + itemBytes*len(items) + 2*countPayloadBytes(transactions),
	}
	if d.lastTurns == nil {
		d.lastTurns = map[string]*turn{}
	}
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
	d.byteCount -= finished.byteCount
	close(finished.submitted)
}

// waitForPredecessors returns within maxReadTimeout of the request's arrival, since each predecessor arrived earlier.
func (t *turn) waitForPredecessors() {
	for _, submitted := range t.predecessors {
		<-submitted
	}
}
