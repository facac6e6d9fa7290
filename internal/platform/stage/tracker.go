package stage

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nerova-freight/ledger/codec"
)

const (
	// tracesPerTick is the number of calls of each scope that a node aims to trace between two calls of Tick. It traces
	// at most maxTracesPerTick, which bounds the cost and the memory.
	tracesPerTick    = 25
	maxTracesPerTick = 4 * tracesPerTick
	// expiryTime is how long a part of a trace waits for the rest, which a change of leader can lose.
	expiryTime = time.Minute
)

// Tracker assembles the traces of one node. It is safe for concurrent use, and takes no other lock. All methods of a
// nil Tracker do nothing.
type Tracker struct {
	observer Observer
	getTime  func() time.Time
	// samplers is indexed by whether the call is shared.
	samplers [2]sampler

	mutex sync.Mutex
	// answered holds the calls that lack their report, and reports those by message ID that lack their call.
	answered []*Call
	reports  map[uint64]receivedReport
	leader   leaderState
}

// NewTracker returns a Tracker that reads a monotonic time from getTime.
func NewTracker(observer Observer, getTime func() time.Time) *Tracker {
	return &Tracker{observer: observer, getTime: getTime, reports: map[uint64]receivedReport{}}
}

// sampler selects every nth call. Unlike a choice by time, that favours no call that follows a pause.
type sampler struct {
	// skipCount is n - 1.
	skipCount, callCount, tickCallCount, tickTraceCount atomic.Uint64
}

func (s *sampler) shouldTrace() bool {
	s.tickCallCount.Add(1)
	return s.callCount.Add(1)%(s.skipCount.Load()+1) == 0 && s.tickTraceCount.Add(1) <= maxTracesPerTick
}

func (s *sampler) adaptToRate() {
	s.skipCount.Store(s.tickCallCount.Swap(0) / tracesPerTick)
	s.tickTraceCount.Store(0)
}

// Call is a traced write on the node that its client has called.
type Call struct {
	// MessageID and DispatchTime describe the last message that took the write to the leader.
	MessageID    uint64
	DispatchTime time.Time

	isShared                            bool
	receiveTime, submitTime, answerTime time.Time
}

// StartCall ends the Preparation of a write that the node received at receiveTime. It returns nil unless the write is
// to be traced. The node's own writes have no receiveTime, and are not traced.
func (t *Tracker) StartCall(isShared bool, receiveTime time.Time) *Call {
	if t == nil || receiveTime.IsZero() {
		return nil
	}
	selector := &t.samplers[0]
	if isShared {
		selector = &t.samplers[1]
	}
	if !selector.shouldTrace() {
		return nil
	}
	return &Call{isShared: isShared, receiveTime: receiveTime, submitTime: t.getTime()}
}

// FinishCall reports that call, which may be nil, is acknowledged.
func (t *Tracker) FinishCall(call *Call) {
	if call == nil || call.DispatchTime.IsZero() {
		return
	}
	call.answerTime = t.getTime()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.answered = append(t.answered, call)
}

// buildTrace shortens the last of leaderSpans if the node has answered before the leader's stages ended.
func (c *Call) buildTrace(leaderSpans []Span) Trace {
	spans := append(make([]Span, 0, 3+len(leaderSpans)),
		Span{Preparation, c.submitTime.Sub(c.receiveTime)}, Span{Dispatch, c.DispatchTime.Sub(c.submitTime)},
		Span{Stage: Forwarding})
	remainder := c.answerTime.Sub(c.DispatchTime)
	for _, span := range leaderSpans {
		span.Duration = min(span.Duration, remainder)
		spans, remainder = append(spans, span), remainder-span.Duration
	}
	spans[Forwarding].Duration = remainder
	return Trace{IsShared: c.isShared, StartTime: c.receiveTime, Spans: spans}
}

// report holds the leader's stages of one message.
type report struct {
	messageID uint64
	spans     []Span
}

type receivedReport struct {
	spans []Span
	time  time.Time
}

func appendReport(buffer []byte, finished report) []byte {
	buffer = codec.AppendUint(buffer, finished.messageID)
	return codec.AppendList(buffer, finished.spans, func(buffer []byte, span Span) []byte {
		return codec.AppendUint(append(buffer, byte(span.Stage)), uint64(span.Duration))
	})
}

func readReport(reader *codec.Reader) report {
	return report{reader.ReadUint(), codec.ReadList(reader, int(FirstStep), func(reader *codec.Reader) Span {
		span := Span{Stage(reader.ReadUint8()), time.Duration(reader.ReadUint())}
		if span.Stage < EntryPacing || span.Stage >= FirstStep || span.Duration < 0 {
			reader.Fail("span has stage %d and duration %d", span.Stage, span.Duration)
		}
		return span
	})}
}

// HandleReports takes a result of the leader's TakeReports. It ignores a malformed one.
func (t *Tracker) HandleReports(encoded []byte) {
	reader := codec.NewReader(encoded)
	reports := codec.ReadList(reader, reader.Len(), readReport)
	if t == nil || reader.Finish() != nil {
		return
	}
	now := t.getTime()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, received := range reports {
		t.reports[received.messageID] = receivedReport{received.spans, now}
	}
}

// Tick passes the complete traces to the Observer. The driver calls it a few times a second.
func (t *Tracker) Tick() {
	if t == nil {
		return
	}
	for index := range t.samplers {
		t.samplers[index].adaptToRate()
	}
	for _, trace := range t.takeTraces() {
		t.observer.ObserveTrace(trace)
	}
}

func (t *Tracker) takeTraces() (traces []Trace) {
	oldestTime := t.getTime().Add(-expiryTime)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var usedIDs []uint64
	t.answered = slices.DeleteFunc(t.answered, func(call *Call) bool {
		received, isReported := t.reports[call.MessageID]
		if isReported {
			traces, usedIDs = append(traces, call.buildTrace(received.spans)), append(usedIDs, call.MessageID)
		}
		return isReported || call.answerTime.Before(oldestTime)
	})
	for _, id := range usedIDs {
		delete(t.reports, id)
	}
	maps.DeleteFunc(t.reports, func(_ uint64, received receivedReport) bool { return received.time.Before(oldestTime) })
	t.leader.removeExpired(oldestTime)
	return traces
}

// ObserveStep passes a step to the Observer.
func (t *Tracker) ObserveStep(step Stage, duration time.Duration) {
	if t != nil {
		t.observer.ObserveStep(step, duration)
	}
}
