package client

import (
	"context"
	"errors"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/encoding/protowire"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
)

// Limits of an automatic batch.
const (
	maxBatchLength = 4096
	maxBatchBytes  = 1 << 20
	// maxSharedBatchBytes leaves room for the encryption within a participant's limit of 127 KiB, so that a node rarely
	// has to refuse a batch for its size.
	maxSharedBatchBytes = 64 << 10
)

// maxSpareBatchCount bounds the answered batches that a lane keeps for their buffers.
const maxSpareBatchCount = 8

// Result is the final outcome of one transaction that was batched automatically.
type Result struct {
	// Result has the status, COMMITTED or REJECTED, and the position.
	*nerovav1.Result
	// RequestID identifies the request that carried the transaction.
	RequestID string
	// Index is the transaction's index in that request.
	Index int
}

// Callback receives a transaction's final outcome, or an error with a zero Result. It runs on one of
// the Client's goroutines, so it must not block or wait for another operation of the Client.
type Callback func(result Result, err error)

// batch collects transactions of one scope until the next frame is sent.
type batch struct {
	lane laneKind
	// encoded has the output of appendTransaction for each callback.
	encoded   []byte
	callbacks []Callback
	deadline  time.Time
	// isolationKey and newNames are the results of getIsolationKeyLocked for its transactions.
	isolationKey string
	newNames     []string
}

// Enqueue adds transaction to the next automatic batch. If it returns nil, callback is called exactly
// once, at the latest shortly after Options.RequestTimeout. ctx bounds only the wait for room under
// Options.MaxPendingBytes.
func (c *Client) Enqueue(ctx context.Context, transaction *nerovav1.Transaction, callback Callback) error {
	return c.enqueue(ctx, transaction, callback, true)
}

// TryEnqueue is like Enqueue, but returns ErrQueueFull instead of waiting for room.
func (c *Client) TryEnqueue(transaction *nerovav1.Transaction, callback Callback) error {
	return c.enqueue(context.Background(), transaction, callback, false)
}

// Future is the outcome of a transaction that Start has queued.
type Future struct {
	done   chan struct{}
	result Result
	err    error
}

// Start is like Enqueue, but delivers the outcome, or the failure to queue, through a Future.
func (c *Client) Start(ctx context.Context, transaction *nerovav1.Transaction) *Future {
	future := &Future{done: make(chan struct{})}
	if err := c.Enqueue(ctx, transaction, future.resolve); err != nil {
		future.resolve(Result{}, err)
	}
	return future
}

func (f *Future) resolve(result Result, err error) {
	f.result, f.err = result, err
	close(f.done)
}

// Done returns a channel that is closed when Wait no longer blocks.
func (f *Future) Done() <-chan struct{} { return f.done }

// Wait blocks until the transaction has a final outcome or has failed.
func (f *Future) Wait() (Result, error) {
	<-f.done
	return f.result, f.err
}

func (c *Client) enqueue(
	ctx context.Context,
	transaction *nerovav1.Transaction,
	callback Callback,
	canWait bool,
) error {
	encodedBytes := transaction.SizeVT()
	if err := checkTransaction(transaction, encodedBytes); err != nil {
		return err
	}
	kind, fieldBytes := getLane(transaction), getFieldBytes(encodedBytes)
	batchByteLimit := maxBatchBytes
	if kind == laneShared {
		batchByteLimit = maxSharedBatchBytes
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err := c.reserveLocked(ctx, time.Time{}, kind, fieldBytes+itemOverheadBytes, canWait); err != nil {
		return err
	}
	queue := &c.lanes[kind]
	isolationKey, newNames := c.getIsolationKeyLocked(transaction)
	if open := queue.openBatch; open != nil && (open.isolationKey != isolationKey || isolationKey == singleKey ||
		len(open.callbacks) == maxBatchLength || len(open.encoded)+fieldBytes > batchByteLimit) {
		c.sealBatchLocked(queue)
	}
	if queue.openBatch == nil {
		queue.openBatch = queue.takeEmptyBatch()
		queue.openBatch.lane, queue.openBatch.deadline = kind, time.Now().Add(c.options.RequestTimeout)
		queue.openBatch.isolationKey, queue.openBatch.newNames = isolationKey, newNames
	}
	open := queue.openBatch
	reservedLength := len(open.encoded) + fieldBytes
	open.encoded, open.callbacks = appendTransaction(
		open.encoded,
		transaction,
		encodedBytes,
	), append(
		open.callbacks,
		callback,
	)
	queue.pendingBytes -= reservedLength - len(open.encoded)
	c.markUnsentLocked()
	return nil
}

// takeEmptyBatch returns a spare batch, or a new one with room for a little more than the last.
func (l *lane) takeEmptyBatch() *batch {
	if count := len(l.spareBatches); count > 0 {
		spare := l.spareBatches[count-1]
		l.spareBatches = slices.Delete(l.spareBatches, count-1, count)
		return spare
	}
	return &batch{encoded: make([]byte, 0, l.lastBatchBytes*5/4), callbacks: make([]Callback, 0, l.lastBatchLength*5/4)}
}

// recycleBatch keeps the buffers of the batch of an answered call.
func (c *Client) recycleBatch(answered *batch, batchCall *call) {
	// A larger buffer than this would hold memory that MaxPendingBytes does not count.
	isOversized := cap(answered.encoded) > 4*(len(answered.encoded)+itemOverheadBytes)
	clear(answered.callbacks)
	answered.encoded, answered.callbacks = answered.encoded[:0], answered.callbacks[:0]
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// After a failover or a repetition, the sender of the other connection may still be reading the buffer.
	if queue := &c.lanes[answered.lane]; !batchCall.mayBeWritten && !batchCall.wasRepeated && !isOversized &&
		len(queue.spareBatches) < maxSpareBatchCount {
		queue.spareBatches = append(queue.spareBatches, answered)
	}
}

func (c *Client) sealBatchesLocked() {
	c.sealBatchLocked(&c.lanes[lanePrivate])
	c.sealBatchLocked(&c.lanes[laneShared])
}

// sealBatchLocked turns the lane's open batch, if any, into a call.
func (c *Client) sealBatchLocked(queue *lane) {
	if sealed := queue.openBatch; sealed != nil {
		queue.openBatch, queue.lastBatchLength, queue.lastBatchBytes = nil, len(sealed.callbacks), len(sealed.encoded)
		c.addCallLocked(c.newBatchCall(sealed))
	}
}

func (c *Client) newBatchCall(sealed *batch) *call {
	requestID := c.newRequestID()
	batchCall := newSubmitCall(requestID, sealed.lane, sealed.encoded, len(sealed.callbacks))
	batchCall.deadline, batchCall.batchLength = sealed.deadline, len(sealed.callbacks)
	batchCall.complete = func(reply *nerovav1.Reply, err error) {
		var response *nerovav1.SubmitResponse
		if err == nil {
			response, err = getSubmitResponse(requestID, len(sealed.callbacks), reply)
		}
		if err != nil {
			c.failBatch(sealed, err)
			return
		}
		c.acceptNames(sealed.newNames)
		for index, callback := range sealed.callbacks {
			callback(Result{Result: response.Results[index], RequestID: requestID, Index: index}, nil)
		}
		c.recycleBatch(sealed, batchCall)
	}
	return batchCall
}

// failBatch reports err to the batch's callers. If the node refused the batch because of particular
// transactions, only those fail, and the others are sent as new requests. Those that are only unavailable are retried
// in a request of their own.
func (c *Client) failBatch(failed *batch, err error) {
	if pending, isPending := errors.AsType[*PendingError](err); isPending {
		for index, callback := range failed.callbacks {
			callback(Result{}, &PendingError{RequestID: pending.RequestID, Index: index, Cause: pending.Cause})
		}
		return
	}
	if isUnusedIDExpired(err) && time.Now().Before(failed.deadline) && c.resendBatch(failed) == nil {
		return
	}
	messages := make(map[int]string)
	refusal, isRefusal := errors.AsType[*StatusError](err)
	if isRefusal {
		for _, invalid := range refusal.InvalidTransactions {
			messages[int(invalid.Index)] = invalid.Message
		}
	}
	// The refusal of a check against the ledger's state names no transaction, so halving the batch must find it.
	isHalved := isRefusal && refusal.Code == codes.InvalidArgument && len(messages) == 0
	emptyPart := batch{lane: failed.lane, deadline: failed.deadline, isolationKey: failed.isolationKey}
	parts := [2]batch{emptyPart, emptyPart}
	fields := failed.encoded
	for index, callback := range failed.callbacks {
		_, _, fieldBytes := protowire.ConsumeField(fields)
		part := &parts[0]
		message, isInvalid := messages[index]
		isRetried := isInvalid && refusal.Code == codes.Unavailable
		if isRetried || isHalved && index >= len(failed.callbacks)/2 {
			part = &parts[1]
		}
		if isInvalid && !isRetried {
			callback(Result{}, &StatusError{Code: refusal.Code, Message: message})
		} else {
			part.encoded = append(part.encoded, fields[:fieldBytes]...)
			part.callbacks = append(part.callbacks, callback)
		}
		fields = fields[fieldBytes:]
	}
	for _, part := range parts {
		partErr := err
		if length := len(part.callbacks); length > 0 && length < len(failed.callbacks) {
			if partErr = c.resendBatch(&part); partErr == nil {
				continue
			}
		}
		for _, callback := range part.callbacks {
			callback(Result{}, partErr)
		}
	}
}

// resendBatch queues transactions that were admitted before, even if their lane is full now.
func (c *Client) resendBatch(remainder *batch) error {
	resent := c.newBatchCall(remainder)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return ErrClosed
	}
	c.lanes[resent.lane].pendingBytes += resent.chargedBytes
	c.addCallLocked(resent)
	c.markUnsentLocked()
	return nil
}
