package main

import (
	"context"
	"sync"
	"time"

	"github.com/nerova-freight/ledger/internal/testing/bench"
)

const (
	// maxQueuedCount bounds a batcher's queue, and so the time to drain an overload. Further operations are refused.
	maxQueuedCount = 100_000
	// maxBatchValueBytes ends a batch once its values have reached this size.
	maxBatchValueBytes = 4 << 20
	requestTimeout     = 30 * time.Second
)

// batcher groups one company's operations into requests. It sends one when the batch interval has passed since the
// last, or when a batch is full, unless too many are unanswered. An operation on an idle batcher is sent at once.
type batcher struct {
	tuning layerTuning
	// execute returns one result for each operation.
	execute func(context.Context, []*bench.Operation) ([]bench.Result, error)
	finish  func(*bench.Operation, bench.Result)
	// wakeup is signalled when the queue gets its first operation, and filled when it holds a whole batch.
	wakeup, filled chan struct{}

	mutex    sync.Mutex
	queue    []*bench.Operation
	isClosed bool
}

// startBatcher returns a batcher that runs until ctx ends.
func startBatcher(
	ctx context.Context, tuning layerTuning, execute func(context.Context, []*bench.Operation) ([]bench.Result, error),
	finish func(*bench.Operation, bench.Result),
) *batcher {
	b := &batcher{
		tuning: tuning, execute: execute, finish: finish, wakeup: make(chan struct{}, 1), filled: make(chan struct{}, 1),
	}
	go b.run(ctx)
	return b
}

func (b *batcher) add(operation *bench.Operation) {
	b.mutex.Lock()
	isAccepted := len(b.queue) < maxQueuedCount && !b.isClosed
	if isAccepted {
		if b.queue = append(b.queue, operation); len(b.queue) == 1 {
			sendSignal(b.wakeup)
		}
		if len(b.queue) == b.tuning.BatchSize {
			sendSignal(b.filled)
		}
	}
	b.mutex.Unlock()
	if !isAccepted {
		b.finish(operation, bench.Result{Status: bench.StatusRefused, Reason: "the client's queue is full or closed"})
	}
}

func sendSignal(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

func (b *batcher) run(ctx context.Context) {
	inFlight := make(chan struct{}, b.tuning.MaxInFlightCount)
	for {
		select {
		case <-ctx.Done():
			b.close()
			return
		case <-b.wakeup:
		}
		inFlight <- struct{}{}
		batch := b.takeBatch()
		go func() {
			b.sendBatch(ctx, batch)
			<-inFlight
		}()
		select {
		case <-time.After(b.tuning.BatchInterval):
		case <-b.filled:
		}
	}
}

func (b *batcher) takeBatch() (batch []*bench.Operation) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	count := 0
	for valueBytes := 0; count < min(len(b.queue), b.tuning.BatchSize) && valueBytes < maxBatchValueBytes; count++ {
		valueBytes += len(b.queue[count].Value)
	}
	batch, b.queue = b.queue[:count:count], b.queue[count:]
	if len(b.queue) > 0 {
		sendSignal(b.wakeup)
	}
	select {
	case <-b.filled:
	default:
	}
	if len(b.queue) >= b.tuning.BatchSize {
		sendSignal(b.filled)
	}
	return batch
}

func (b *batcher) sendBatch(ctx context.Context, batch []*bench.Operation) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	results, err := b.execute(ctx, batch)
	for index, operation := range batch {
		if err != nil {
			b.finish(operation, bench.Result{Status: bench.StatusUnknown, Reason: err.Error()})
		} else {
			b.finish(operation, results[index])
		}
	}
}

func (b *batcher) close() {
	b.mutex.Lock()
	queue := b.queue
	b.queue, b.isClosed = nil, true
	b.mutex.Unlock()
	for _, operation := range queue {
		b.add(operation)
	}
}
