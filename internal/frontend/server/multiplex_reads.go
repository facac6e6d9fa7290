package server

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/internal/platform/timing"
)

const (
	// maxStreamQueryCount bounds the queries that run at once for a stream.
	maxStreamQueryCount = 8
	// maxGroupedReadCount bounds the container reads that apply waits for at a time.
	maxGroupedReadCount = 256
	// maxGroupedRecordCount record reads, each of which may decode a block of the chain, fit in the lease of a point read.
	maxGroupedRecordCount = 32
)

func getReadRequest(call *nerovav1.Call) readRequest {
	if record := call.GetGetRecord(); record != nil {
		return record
	}
	return call.GetGetContainer()
}

func (m *multiplexer) failCalls(calls []*nerovav1.Call, err error) {
	replies := make([]*nerovav1.Reply, len(calls))
	for index, call := range calls {
		replies[index] = newErrorReply(call.Id, err)
		m.call.access.logMultiplexedCall(call, getErrorCode(err))
	}
	m.queueRefusals(replies...)
}

// readGroup is what the reads of one query have in common.
type readGroup struct{ isRecord, isLinearizable bool }

// startReads groups a frame's reads by what they wait for, so that a read of a future position delays
// no other, a record never waits for the shared lane, and the linearizable ones share a read index.
func (m *multiplexer) startReads(calls []*nerovav1.Call, sessionPosition string) {
	session, err := m.api.parseConsistency((*nerovav1.GetRecordRequest)(nil), sessionPosition)
	if err != nil {
		m.failCalls(calls, err)
		return
	}
	groups := map[readGroup][]*nerovav1.Call{}
	for _, call := range calls {
		own, err := m.api.parseConsistency(getReadRequest(call), "")
		switch {
		case err != nil:
			m.failCalls([]*nerovav1.Call{call}, err)
		case !m.api.isSatisfied(service.Consistency{MinimumPositions: own.MinimumPositions}):
			own.MinimumPositions = append(own.MinimumPositions, session.MinimumPositions...)
			own.SessionPosition = session.SessionPosition
			m.deferReads([]*nerovav1.Call{call}, own)
		default:
			group := readGroup{isRecordRead(call), own.IsLinearizable}
			groups[group] = append(groups[group], call)
		}
	}
	for group, grouped := range groups {
		session.IsLinearizable = group.isLinearizable
		m.deferReads(grouped, session)
	}
}

// deferReads runs calls on a new goroutine, once the node satisfies consistency. Later writes would wait
// while the receiver read.
func (m *multiplexer) deferReads(calls []*nerovav1.Call, consistency service.Consistency) {
	release, err := m.call.policy.AdmitReads(len(calls), m.api.isPrivateRead(getReadRequest(calls[0]), consistency))
	if err != nil {
		m.failCalls(calls, err)
		return
	}
	go func() {
		timing.GrowStack()
		defer release()
		err := m.api.waitForReadConsistency(m.ctx, getReadRequest(calls[0]), consistency)
		if err == nil && !isRecordRead(calls[0]) {
			if err = m.containerSlots.Acquire(m.ctx, 1); err == nil {
				defer m.containerSlots.Release(1)
			}
		}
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
		readNextGroup := func() ([]*nerovav1.Reply, replica.Progress, error) {
			memory := m.call.policy.Memory.Points.NewReservation()
			defer memory.Release()
			return m.runReadGroup(meterEntries(m.ctx, memory), calls[:min(len(calls), maxGroupedReadCount)])
		}
		replies, progress, err := readNextGroup()
		// See readWithFinalExpiry.
		isOverdue := func(reply *nerovav1.Reply) bool { return hasOverdueOffer(reply.GetContainer()) }
		if err == nil && slices.ContainsFunc(replies, isOverdue) && m.api.advanceSharedTime(m.ctx, time.Now()) {
			replies, progress, err = readNextGroup()
		}
		if err == nil {
			err = m.queueReplies(replies, &progress)
		}
		if err != nil {
			m.failCalls(calls, err)
			return
		}
		for index, reply := range replies {
			m.call.access.logMultiplexedCall(calls[index], codes.Code(reply.GetError().GetCode()))
		}
		calls = calls[len(replies):]
	}
}

// runReadGroup answers a non-empty prefix of calls, which are of one readGroup, in one query.
func (m *multiplexer) runReadGroup(
	ctx context.Context, calls []*nerovav1.Call,
) (replies []*nerovav1.Reply, progress replica.Progress, err error) {
	isRecord := isRecordRead(calls[0])
	if isRecord {
		release, err := m.api.processors.PointReads.AcquireSlot(ctx)
		if err != nil {
			return nil, progress, err
		}
		defer release()
		calls = calls[:min(len(calls), maxGroupedRecordCount)]
	}
	replies = make([]*nerovav1.Reply, 0, len(calls))
	err = m.api.service.Query(ctx, service.Consistency{}, func(query *replica.Query) error {
		answerCalls := func() {
			for byteCount := 0; len(replies) < len(calls) && byteCount < targetReplyFrameBytes; {
				reply := m.api.answerRead(query, calls[len(replies)])
				replies = append(replies, reply)
				byteCount += len(reply.GetRecord().GetValue()) + reply.GetContainer().SizeVT()
			}
			progress = query.GetProgress()
		}
		if isRecord {
			answerCalls()
		} else {
			query.GroupReads(answerCalls)
		}
		return nil
	})
	return replies, progress, err
}

func isRecordRead(call *nerovav1.Call) bool { return call.GetGetRecord() != nil }

func (a *ledgerAPI) answerRead(query *replica.Query, call *nerovav1.Call) *nerovav1.Reply {
	switch request := call.Request.(type) {
	case *nerovav1.Call_GetRecord:
		record, err := readRecord(query, request.GetRecord.GetKey())
		if err != nil {
			return newErrorReply(call.Id, err)
		}
		return &nerovav1.Reply{Id: call.Id, Response: &nerovav1.Reply_Record{Record: record}}
	case *nerovav1.Call_GetContainer:
		container, err := a.readContainer(query, request.GetContainer.GetContainer())
		if err != nil {
			return newErrorReply(call.Id, err)
		}
		return &nerovav1.Reply{Id: call.Id, Response: &nerovav1.Reply_Container{Container: container}}
	}
	return newErrorReply(call.Id, status.Error(codes.InvalidArgument, "call has no request"))
}
