package server

import (
	"cmp"
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/internal/company/admission"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/config/token"
)

// Limits of one Multiplex stream.
const (
	// maxQueuedReplyBytes pauses a stream's reads and its receiver while the client does not take replies.
	maxQueuedReplyBytes = 4 << 20
	// targetReplyFrameBytes ends a response frame, and a run of reads in one query.
	targetReplyFrameBytes = 1 << 20
	// estimatedResultBytes is charged for a reply, and for each result in it.
	estimatedResultBytes = 256
)

// queuedReply waits for the sender. It is the answer to one submit, or to any number of other calls.
type queuedReply struct {
	callID uint64
	// submission, if set, becomes the reply. The sender converts it, not the apply goroutine.
	submission *submission
	// encoded is otherwise a MultiplexResponse with only replies, which merges with the rest of its frame.
	encoded   mem.BufferSlice
	byteCount int
	memory    *admission.Reservation
}

// multiplexer serves one Multiplex stream. Its receiver goroutine starts calls, and the handler's
// goroutine sends whatever replies have accumulated as one frame.
type multiplexer struct {
	api        *ledgerAPI
	stream     nerovav1.Ledger_MultiplexServer
	ctx        context.Context
	cancel     context.CancelCauseFunc
	call       *call
	querySlots *semaphore.Weighted
	wakeup     chan struct{}
	// containerSlots leaves one of querySlots to records, because a container's query can wait for other companies.
	containerSlots *semaphore.Weighted
	// reference points to the multiplexer until its handler returns. A pending write must not keep it longer, because
	// stream holds the unread frames, which the receive budget then no longer counts.
	reference    *atomic.Pointer[multiplexer]
	writeCounter *streamWriteCounter
	// pauseMilliseconds is for the next response frame.
	pauseMilliseconds atomic.Uint32
	// isReceiving is set while the receiver waits for a frame.
	isReceiving atomic.Bool

	mutex       sync.Mutex
	replies     []queuedReply
	queuedBytes int
	drained     chan struct{} // Non-nil if a goroutine waits for queuedBytes to fall.
	// readProgress covers every queued read. It can be ahead of the service's progress.
	readProgress    replica.Progress
	unansweredCount int
	isPinged        bool
	hasPinged       bool
	isInputClosed   bool
	// isEnded reports that the sender has returned.
	isEnded bool
}

// Multiplex implements nerovav1.LedgerServer.
func (a *ledgerAPI) Multiplex(stream nerovav1.Ledger_MultiplexServer) error {
	ctx, cancel := context.WithCancelCause(stream.Context())
	defer cancel(nil)
	defer context.AfterFunc(a.lifetime, func() { cancel(errShuttingDown) })()
	m := &multiplexer{
		api: a, stream: stream, ctx: ctx, cancel: cancel, call: getCall(ctx),
		querySlots: semaphore.NewWeighted(maxStreamQueryCount), wakeup: make(chan struct{}, 1),
		containerSlots: semaphore.NewWeighted(maxStreamQueryCount - 1),
	}
	m.reference = new(atomic.Pointer[multiplexer])
	m.reference.Store(m)
	defer m.reference.Store(nil)
	m.writeCounter = &streamWriteCounter{abandoned: &m.call.policy.AbandonedWrites}
	defer m.writeCounter.markEnded()
	defer m.discardReplies()
	m.call.connection.streams.upload.addListener(m)
	defer m.call.connection.streams.upload.removeListener(m)
	go func() {
		defer m.call.releaseRequest()
		if err := m.receiveFrames(); err != nil {
			cancel(m.weakenFrameError(err))
		}
	}()
	return convertError(m.sendFrames())
}

// weakenFrameError replaces the code of a malformed frame's error if earlier calls have no reply yet. A client would
// take INVALID_ARGUMENT or UNIMPLEMENTED for their refusal, although they can commit.
func (m *multiplexer) weakenFrameError(err error) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	code := status.Code(err)
	if code != codes.InvalidArgument && code != codes.Unimplemented || m.unansweredCount+len(m.replies) == 0 {
		return err
	}
	return status.Errorf(codes.Aborted, "%s; the unanswered submits of earlier frames may still commit",
		status.Convert(err).Message())
}

func (m *multiplexer) receiveFrames() error {
	for {
		if err := m.waitForCapacity(); err != nil {
			return err
		}
		frame := new(requestFrame)
		m.isReceiving.Store(true)
		err := m.stream.RecvMsg(frame)
		m.isReceiving.Store(false)
		if errors.Is(err, io.EOF) {
			m.update(func() { m.isInputClosed = true })
			return nil
		}
		if err != nil {
			return err
		}
		if err := m.handleFrame(frame); err != nil {
			return err
		}
	}
}

// handleFrame starts the frame's calls, or none of them if it returns an error. That ends the stream, which makes the
// client fail over.
func (m *multiplexer) handleFrame(frame *requestFrame) error {
	grant, err := m.call.credential.getGrant(token.LevelRead)
	if err != nil {
		return err
	}
	if err := m.api.service.CheckAvailable(); err != nil {
		return err
	}
	if len(frame.calls) == 0 {
		m.update(func() { m.isPinged, m.hasPinged = true, true })
		return nil
	}
	m.mutex.Lock()
	m.unansweredCount += len(frame.calls)
	m.mutex.Unlock()
	var overload error
	if len(*frame.buffer) <= maxGatedFrameBytes {
		var pause time.Duration
		pause, overload = m.call.acquireGateSlot(m.api.processors.StreamWrites)
		m.pauseMilliseconds.Store(uint32(pause.Milliseconds()))
	}
	var reads []*nerovav1.Call
	var refusals []*nerovav1.Reply
	for _, call := range frame.calls {
		err := cmp.Or(convertDecodingError(call.refusal), overload)
		if err == nil && call.GetSubmit() == nil {
			err = m.api.authorizeRead(grant, getReadRequest(call.Call))
		}
		switch {
		case err != nil:
			m.call.access.logMultiplexedCall(call.Call, getErrorCode(err))
		case call.GetSubmit() != nil:
			err = m.startSubmit(call)
		default:
			reads = append(reads, call.Call)
		}
		if err == nil {
			continue
		}
		// A refusal can be far larger than its call, and the frame's reservation covers only one such list.
		if refusal := newErrorReply(call.Id, err); len(refusal.GetError().InvalidTransactions) > 0 {
			m.queueRefusals(refusal)
		} else {
			refusals = append(refusals, refusal)
		}
	}
	frame.releaseBuffer()
	m.call.releaseRequest()
	m.queueRefusals(refusals...)
	if len(reads) > 0 {
		m.startReads(reads, frame.header.MinimumPosition)
	}
	return nil
}

func (m *multiplexer) startSubmit(call frameCall) error {
	callID, byteCount := call.Id, (1+len(call.transactions))*estimatedResultBytes
	list, reference := &encodedTransactions{encoded: call.transactions}, m.reference
	counter := m.writeCounter
	counter.addWrites(1)
	err := m.api.startSubmission(m.ctx, call.GetSubmit(), list, func(finished *submission) {
		counter.addWrites(-1)
		recipient := reference.Load()
		if recipient == nil {
			finished.memory.Release()
			return
		}
		recipient.queueReply(
			queuedReply{
				callID: callID, submission: finished, memory: finished.memory,
				byteCount: byteCount + countOutcomeBytes(finished.response.Outcomes),
			},
			1,
			nil,
		)
	})
	if err != nil {
		counter.addWrites(-1)
	}
	return err
}

// newErrorReply never answers CANCELLED, which clients do not retry. A client that can still receive the reply has not
// cancelled its stream, so the node is ending it.
func newErrorReply(callID uint64, err error) *nerovav1.Reply {
	if errors.Is(err, context.Canceled) {
		err = errStreamEnding
	}
	return &nerovav1.Reply{Id: callID, Response: &nerovav1.Reply_Error{Error: describeError(err)}}
}

// queueReplies encodes replies, which show at most progress. It fails if there is no memory for them.
func (m *multiplexer) queueReplies(replies []*nerovav1.Reply, progress *replica.Progress) error {
	encoded, err := encodeResponse(&nerovav1.MultiplexResponse{Replies: replies})
	if err != nil {
		return err
	}
	memory, err := m.call.policy.Memory.Points.TryReserve(encoded.Len())
	if err != nil && (progress != nil || encoded.Len() > smallResponseBytes) {
		return err
	}
	m.queueReply(
		queuedReply{encoded: encoded, byteCount: encoded.Len() + estimatedResultBytes, memory: memory},
		len(replies),
		progress,
	)
	return nil
}

// queueRefusals ends the stream if there is not even memory for refusals.
func (m *multiplexer) queueRefusals(refusals ...*nerovav1.Reply) {
	if len(refusals) == 0 {
		return
	}
	if err := m.queueReplies(refusals, nil); err != nil {
		m.cancel(err)
	}
}

// queueReply never blocks, so the apply goroutine may call it.
func (m *multiplexer) queueReply(reply queuedReply, callCount int, progress *replica.Progress) {
	reply.memory.BeginSending(m.call.connection)
	m.update(func() {
		if m.isEnded {
			reply.memory.Release()
			return
		}
		m.replies = append(m.replies, reply)
		m.unansweredCount -= callCount
		m.queuedBytes += reply.byteCount
		if progress != nil && progress.PrivateSize > m.readProgress.PrivateSize {
			m.readProgress = *progress
		}
	})
}

func (m *multiplexer) discardReplies() {
	m.update(func() {
		for _, reply := range m.replies {
			reply.memory.Release()
		}
		m.replies, m.isEnded = nil, true
	})
}

// update runs change under the mutex, and wakes the sender.
func (m *multiplexer) update(change func()) {
	m.mutex.Lock()
	change()
	m.mutex.Unlock()
	select {
	case m.wakeup <- struct{}{}:
	default:
	}
}

func (m *multiplexer) waitForCapacity() error {
	for {
		m.mutex.Lock()
		if m.queuedBytes < maxQueuedReplyBytes {
			m.mutex.Unlock()
			return nil
		}
		if m.drained == nil {
			m.drained = make(chan struct{})
		}
		drained := m.drained
		m.mutex.Unlock()
		select {
		case <-drained:
		case <-m.ctx.Done():
			return m.ctx.Err()
		}
	}
}

// takeReplies returns the replies of the next frame and the position that covers them. The position
// is empty if there is no frame to send.
func (m *multiplexer) takeReplies() (replies []queuedReply, position string, isFinished bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if len(m.replies) == 0 && !m.isPinged {
		return nil, "", m.isInputClosed && m.unansweredCount == 0
	}
	count, byteCount := 0, 0
	for ; count < len(m.replies) && byteCount < targetReplyFrameBytes; count++ {
		byteCount += m.replies[count].byteCount
	}
	if replies, m.replies = m.replies[:count], m.replies[count:]; len(m.replies) == 0 {
		m.replies = nil
	}
	m.queuedBytes, m.isPinged = m.queuedBytes-byteCount, false
	if m.drained != nil {
		close(m.drained)
		m.drained = nil
	}
	progress := m.api.service.GetProgress()
	if m.readProgress.PrivateSize > progress.PrivateSize {
		progress = &m.readProgress
	}
	return replies, formatEndPosition(progress), false
}

func (m *multiplexer) sendFrames() error {
	for {
		replies, position, isFinished := m.takeReplies()
		if isFinished {
			return nil
		}
		if position == "" {
			select {
			case <-m.wakeup:
				continue
			case <-m.ctx.Done():
				return context.Cause(m.ctx)
			}
		}
		if err := m.sendFrame(replies, position); err != nil {
			return err
		}
	}
}

func (m *multiplexer) sendFrame(replies []queuedReply, position string) error {
	storage, _ := resultStorages.Get().(*resultStorage)
	defer resultStorages.Put(storage)
	defer storage.reset() // Send has encoded the frame when it returns.
	frame := m.api.describeNodes()
	frame.Position, frame.PauseMs = position, m.pauseMilliseconds.Swap(0)
	var encodedReplies mem.BufferSlice
	reservations := make([]*admission.Reservation, len(replies))
	for index, queued := range replies {
		reservations[index] = queued.memory
		encodedReplies = append(encodedReplies, queued.encoded...)
		if queued.submission != nil {
			frame.Replies = append(frame.Replies, m.completeReply(queued, storage))
		}
	}
	encoded, err := encodeResponse(frame)
	encoded = releaseWhenSent(m.stream.Context(), append(encoded, encodedReplies...), reservations...)
	if err != nil {
		encoded.Free()
		return err
	}
	m.call.idleTime.Store(0)
	return m.stream.SendMsg(encoded)
}

func (m *multiplexer) completeReply(queued queuedReply, storage *resultStorage) *nerovav1.Reply {
	response, err := m.api.finishSubmission(queued.submission, storage)
	if err != nil {
		return newErrorReply(queued.callID, err)
	}
	return &nerovav1.Reply{Id: queued.callID, Response: &nerovav1.Reply_Submit{Submit: response}}
}
