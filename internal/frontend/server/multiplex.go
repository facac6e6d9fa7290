package server

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/service"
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
	// maxStreamQueryCount bounds the queries that run at once for a stream.
	maxStreamQueryCount = 8
	// maxGroupedReadCount bounds the container reads that apply waits for at a time.
	maxGroupedReadCount = 256
	// maxGroupedRecordCount record reads, each of which may decode a block of the chain, fit in a pointLease.
	maxGroupedRecordCount = 32
)

// queuedReply is a reply that waits for the sender.
type queuedReply struct {
	reply *nerovav1.Reply
	// submission, if set, becomes the reply's response. The sender converts it, not the apply goroutine.
	submission *submission
	byteCount  int
}

// multiplexer serves one Multiplex stream. Its receiver goroutine starts calls, and the handler's
// goroutine sends whatever replies have accumulated as one frame.
type multiplexer struct {
	api        *ledgerAPI
	stream     nerovav1.Ledger_MultiplexServer
	ctx        context.Context
	credential *credential
	querySlots *semaphore.Weighted
	wakeup     chan struct{}

	mutex       sync.Mutex
	replies     []queuedReply
	queuedBytes int
	drained     chan struct{} // Non-nil if a goroutine waits for queuedBytes to fall.
	// readProgress covers every queued read. It can be ahead of the service's progress.
	readProgress    replica.Progress
	unansweredCount int
	isPinged        bool
	isInputClosed   bool
}

// Multiplex implements nerovav1.LedgerServer.
func (a *ledgerAPI) Multiplex(stream nerovav1.Ledger_MultiplexServer) error {
	ctx, cancel := context.WithCancelCause(stream.Context())
	defer cancel(nil)
	defer context.AfterFunc(a.lifetime, func() { cancel(errShuttingDown) })()
	m := &multiplexer{
		api: a, stream: stream, ctx: ctx, credential: getCredential(ctx),
		querySlots: semaphore.NewWeighted(maxStreamQueryCount), wakeup: make(chan struct{}, 1),
	}
	go func() {
		if err := m.receiveFrames(); err != nil {
			cancel(err)
		}
	}()
	return convertError(m.sendFrames())
}

func (m *multiplexer) receiveFrames() error {
	for {
		if err := m.waitForCapacity(); err != nil {
			return err
		}
		frame := new(requestFrame)
		err := m.stream.RecvMsg(frame)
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

// handleFrame starts the frame's calls. An error ends the stream, which makes the client fail over.
func (m *multiplexer) handleFrame(frame *requestFrame) error {
	if err := m.credential.checkLevel(token.LevelRead); err != nil {
		return err
	}
	if err := m.api.service.CheckAvailable(); err != nil {
		return err
	}
	if len(frame.calls) > nerovav1.MaxFrameCallCount {
		return status.Errorf(codes.InvalidArgument, "frame has %d calls, limit %d", len(frame.calls), nerovav1.MaxFrameCallCount)
	}
	if len(frame.calls) == 0 {
		m.update(func() { m.isPinged = true })
		return nil
	}
	m.mutex.Lock()
	m.unansweredCount += len(frame.calls)
	m.mutex.Unlock()
	var reads []*nerovav1.Call
	for _, call := range frame.calls {
		if call.GetSubmit() != nil {
			m.startSubmit(call)
		} else {
			reads = append(reads, call.Call)
		}
	}
	frame.releaseBuffer()
	if len(reads) > 0 {
		return m.startReads(reads, frame.header.MinimumPosition)
	}
	return nil
}

func (m *multiplexer) startSubmit(call frameCall) {
	callID, byteCount := call.Id, (1+len(call.transactions))*estimatedResultBytes
	err := m.api.startSubmission(m.ctx, m.credential, call.GetSubmit(), &encodedTransactions{encoded: call.transactions}, func(finished *submission) {
		m.queueReplies(nil, queuedReply{reply: &nerovav1.Reply{Id: callID}, submission: finished, byteCount: byteCount})
	})
	if err != nil {
		m.queueReplies(nil, newErrorReply(callID, err))
	}
}

func newErrorReply(callID uint64, err error) queuedReply {
	reply := &nerovav1.Reply{Id: callID, Response: &nerovav1.Reply_Error{Error: describeError(err)}}
	return queuedReply{reply: reply, byteCount: estimatedResultBytes + reply.SizeVT()}
}

func (m *multiplexer) failCalls(calls []*nerovav1.Call, err error) {
	replies := make([]queuedReply, len(calls))
	for index, call := range calls {
		replies[index] = newErrorReply(call.Id, err)
	}
	m.queueReplies(nil, replies...)
}

// startReads groups a frame's reads by what they wait for, so that a read of a future position delays
// no other, and the linearizable ones share a read index.
func (m *multiplexer) startReads(calls []*nerovav1.Call, sessionPosition string) error {
	session, err := m.api.parseConsistency((*nerovav1.GetRecordRequest)(nil), sessionPosition)
	if err != nil {
		return err
	}
	var linearizable []*nerovav1.Call
	plain, hasRecordRead := calls[:0], false
	for _, call := range calls {
		request := readRequest(call.GetGetContainer())
		if record := call.GetGetRecord(); record != nil {
			request, hasRecordRead = record, true
		}
		own, err := m.api.parseConsistency(request, "")
		switch {
		case err != nil:
			m.queueReplies(nil, newErrorReply(call.Id, err))
		case !m.api.isSatisfied(service.Consistency{MinimumPositions: own.MinimumPositions}):
			own.MinimumPositions = append(own.MinimumPositions, session.MinimumPositions...)
			m.deferReads([]*nerovav1.Call{call}, own)
		case own.IsLinearizable:
			linearizable = append(linearizable, call)
		default:
			plain = append(plain, call)
		}
	}
	m.deferReads(linearizable, service.Consistency{MinimumPositions: session.MinimumPositions, IsLinearizable: true})
	// Later writes wait while the receiver reads. It therefore reads no record, whose value may be in
	// the archive, and waits for apply only when the stream has no query slot left.
	switch {
	case hasRecordRead || !m.api.isSatisfied(session):
		m.deferReads(plain, session)
	case m.api.service.IsApplying() && m.querySlots.TryAcquire(1):
		go func() {
			defer m.querySlots.Release(1)
			m.runReads(plain)
		}()
	default:
		m.runReads(plain)
	}
	return nil
}

// deferReads runs calls on a new goroutine, once the node satisfies consistency.
func (m *multiplexer) deferReads(calls []*nerovav1.Call, consistency service.Consistency) {
	if len(calls) == 0 {
		return
	}
	if !m.api.readSlots.TryAcquire(int64(len(calls))) {
		m.failCalls(calls, newOverloadError("concurrent reads", maxReadCount))
		return
	}
	go func() {
		defer m.api.readSlots.Release(int64(len(calls)))
		err := m.api.waitForConsistency(m.ctx, consistency)
		if err == nil {
			err = m.querySlots.Acquire(m.ctx, 1)
		}
		if err != nil {
			m.failCalls(calls, err)
			return
		}
		defer m.querySlots.Release(1)
		m.runReads(calls)
	}()
}

// runReads answers calls from the node's own prefix. It waits for the client only between queries.
func (m *multiplexer) runReads(calls []*nerovav1.Call) {
	for len(calls) > 0 && m.waitForCapacity() == nil {
		replies, progress, err := m.runReadGroup(calls[:min(len(calls), maxGroupedReadCount)])
		if err != nil {
			m.failCalls(calls, err)
			return
		}
		m.queueReplies(&progress, replies...)
		calls = calls[len(replies):]
	}
}

// runReadGroup answers a non-empty prefix of calls in one query.
func (m *multiplexer) runReadGroup(calls []*nerovav1.Call) (replies []queuedReply, progress replica.Progress, err error) {
	hasRecordRead := slices.ContainsFunc(calls, isRecordRead)
	if hasRecordRead {
		release, err := m.api.pointWorkers.acquireSlot(m.ctx)
		if err != nil {
			return nil, progress, err
		}
		defer release()
		calls = calls[:min(len(calls), maxGroupedRecordCount)]
	}
	replies = make([]queuedReply, 0, len(calls))
	err = m.api.service.Query(m.ctx, service.Consistency{}, func(query *replica.Query) error {
		answerCalls := func() {
			for byteCount := 0; len(replies) < len(calls) && byteCount < targetReplyFrameBytes; {
				reply := answerRead(query, calls[len(replies)])
				replies, byteCount = append(replies, reply), byteCount+reply.byteCount
			}
			progress = query.GetProgress()
		}
		if hasRecordRead {
			answerCalls()
		} else {
			query.GroupReads(answerCalls)
		}
		return nil
	})
	return replies, progress, err
}

func isRecordRead(call *nerovav1.Call) bool { return call.GetGetRecord() != nil }

func answerRead(query *replica.Query, call *nerovav1.Call) queuedReply {
	answer := queuedReply{reply: &nerovav1.Reply{Id: call.Id}, byteCount: estimatedResultBytes}
	switch request := call.Request.(type) {
	case *nerovav1.Call_GetRecord:
		record, err := readRecord(query, request.GetRecord.GetKey())
		if err != nil {
			return newErrorReply(call.Id, err)
		}
		answer.reply.Response = &nerovav1.Reply_Record{Record: record}
		answer.byteCount += len(record.Key) + len(record.Value)
	case *nerovav1.Call_GetContainer:
		container, err := readContainer(query, request.GetContainer.GetContainer())
		if err != nil {
			return newErrorReply(call.Id, err)
		}
		answer.reply.Response = &nerovav1.Reply_Container{Container: container}
	default:
		return newErrorReply(call.Id, status.Error(codes.InvalidArgument, "call has no request"))
	}
	return answer
}

// queueReplies never blocks, so the apply goroutine may call it.
func (m *multiplexer) queueReplies(progress *replica.Progress, replies ...queuedReply) {
	m.update(func() {
		m.replies = append(m.replies, replies...)
		m.unansweredCount -= len(replies)
		for _, reply := range replies {
			m.queuedBytes += reply.byteCount
		}
		if progress != nil && progress.PrivateSize > m.readProgress.PrivateSize {
			m.readProgress = *progress
		}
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
	frame := &nerovav1.MultiplexResponse{
		Replies:  make([]*nerovav1.Reply, len(replies)),
		Position: position, Node: m.api.options.NodeName, Leader: m.api.options.GetLeader(),
	}
	for index, queued := range replies {
		frame.Replies[index] = m.completeReply(queued, storage)
	}
	return m.stream.Send(frame)
}

func (m *multiplexer) completeReply(queued queuedReply, storage *resultStorage) *nerovav1.Reply {
	if queued.submission != nil {
		response, err := m.api.finishSubmission(queued.submission, storage)
		if err != nil {
			return newErrorReply(queued.reply.Id, err).reply
		}
		queued.reply.Response = &nerovav1.Reply_Submit{Submit: response}
	}
	return queued.reply
}
