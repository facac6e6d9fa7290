// Package intake turns the records that reach a company's leader into log
// entries.
//
// A commit costs a sync and two messages on every node, whatever its size, so
// the intake gathers records while earlier entries are in flight. An idle
// leader proposes at once.
package intake

import (
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/nerova-freight/ledger/internal/company/replica"
)

const (
	// maxQueuedBytes bounds each class of requests. A request beyond it is
	// dropped, and the node that received it sends it again.
	maxQueuedBytes = 128 << 20
	// maxClassBytes caps one class's part of an entry, so that neither class
	// delays the other for long. A single record may be larger.
	maxClassBytes = 2 << 20
	// maxInlineBytes of requests are proposed on the goroutine that adds them.
	maxInlineBytes = 16 << 10
	// maxInFlightCount entries may be proposed and not yet applied.
	maxInFlightCount = 2
	// lossTimeout is the time without an applied entry after which those in
	// flight count as dropped, as in an aborted leadership transfer.
	lossTimeout = time.Second
)

// queue is a list of encoded records.
type queue struct {
	records   [][]byte
	byteCount int
}

func (q *queue) add(record []byte) {
	q.records, q.byteCount = append(q.records, record), q.byteCount+len(record)
}

// take moves records from the front to taken, up to maxClassBytes but at least one.
func (q *queue) take(taken [][]byte) [][]byte {
	count, byteCount := 0, 0
	for count < len(q.records) && (count == 0 || byteCount+len(q.records[count]) <= maxClassBytes) {
		byteCount += len(q.records[count])
		count++
	}
	taken = append(taken, q.records[:count]...)
	clear(q.records[:count])
	q.records, q.byteCount = q.records[count:], q.byteCount-byteCount
	return taken
}

// Options configure an Intake.
type Options struct {
	// Propose hands an entry to the company log without blocking.
	Propose       func(entry []byte) error
	RequestWindow time.Duration
	// MinInterval raises the least interval between paced entries.
	MinInterval time.Duration
	Logger      *slog.Logger
}

// Intake batches and paces the proposals of one node. It is safe for
// concurrent use.
type Intake struct {
	options Options
	timer   *time.Timer

	mutex                  sync.Mutex
	isLeader               bool
	agent, private, shared queue
	// proposalTimes has an element for each entry in flight, oldest first.
	proposalTimes []time.Time
	// commitLatency is the moving average of the time from proposal to apply.
	commitLatency time.Duration
	// isProposing reports that an entry is being encoded without the mutex.
	isProposing bool
	// stampTime is the time up to which Stamp.Elapsed has been counted.
	stampTime  time.Time
	timerTime  time.Time
	entryPacer pacer
	batchPacer pacer
	// hasVote reports that a queued agent record holds a vote.
	hasVote bool
}

// New returns the Intake of a node that does not lead.
func New(options Options) *Intake {
	intake := &Intake{options: options}
	intake.timer = time.AfterFunc(time.Hour, intake.handleTimer)
	intake.timer.Stop()
	return intake
}

// SetLeader reports the start or end of a leadership term. Queued records are
// dropped: requests are sent again, and the next agent starts from a barrier.
func (i *Intake) SetLeader(isLeader bool) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.isLeader, i.proposalTimes, i.stampTime = isLeader, nil, time.Now()
	i.agent, i.private, i.shared = queue{}, queue{}, queue{}
	i.hasVote = false
}

// AddRequest queues a record from replica.EncodeRequest, and keeps it. It
// returns false if this node does not lead or the queue is full.
func (i *Intake) AddRequest(record []byte) bool {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	target := &i.private
	if replica.IsSharedRecord(record) {
		target = &i.shared
	}
	if !i.isLeader || target.byteCount > maxQueuedBytes {
		return false
	}
	target.add(record)
	i.scheduleEntries()
	return true
}

// AddAgentRecord queues an encoded agentlog.Record, which is not paced: other
// companies wait for it, and the agent bounds how many it has outstanding. If it
// has a vote, the waiting shared requests join its entry, so that their batch
// reaches the proposer together with that vote.
func (i *Intake) AddAgentRecord(record []byte, hasVote bool) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.isLeader {
		i.agent.add(replica.AppendAgentRecord(nil, record))
		i.hasVote = i.hasVote || hasVote
		i.scheduleEntries()
	}
}

// HandleApplied reports that an entry with records is about to be applied.
func (i *Intake) HandleApplied() {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if len(i.proposalTimes) == 0 {
		return
	}
	now := time.Now()
	i.commitLatency = updateAverage(i.commitLatency, now.Sub(i.proposalTimes[0]))
	i.proposalTimes = slices.Delete(i.proposalTimes, 0, 1)
	if i.hasRecords() {
		i.armTimer(now, i.getDueTime()) // The caller has the entry to apply.
	}
}

func (i *Intake) handleTimer() {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.timerTime = time.Time{}
	i.proposeDueEntries()
}

func (i *Intake) hasRecords() bool {
	return len(i.agent.records)+len(i.private.records)+len(i.shared.records) > 0
}

func (i *Intake) armTimer(now, dueTime time.Time) {
	if dueTime.Before(now) {
		dueTime = now
	}
	if i.timerTime.IsZero() || dueTime.Before(i.timerTime) {
		i.timerTime = dueTime
		i.timer.Reset(dueTime.Sub(now))
	}
}

// scheduleEntries leaves large entries to the timer's goroutine, so that their
// compression does not hold up the caller's connection.
func (i *Intake) scheduleEntries() {
	if i.private.byteCount+i.shared.byteCount > maxInlineBytes {
		i.armTimer(time.Now(), i.getDueTime())
	} else {
		i.proposeDueEntries()
	}
}

// proposeDueEntries proposes what is due, and arms the timer for the rest. It
// releases the mutex while it proposes.
func (i *Intake) proposeDueEntries() {
	for i.hasRecords() && !i.isProposing {
		now := time.Now()
		if dueTime := i.getDueTime(); dueTime.After(now) {
			i.armTimer(now, dueTime)
			return
		}
		if len(i.proposalTimes) >= maxInFlightCount {
			i.proposalTimes = nil
		}
		i.proposeEntry(now)
	}
}

func (i *Intake) getDueTime() time.Time {
	switch {
	case len(i.proposalTimes) >= maxInFlightCount:
		return i.proposalTimes[len(i.proposalTimes)-1].Add(lossTimeout)
	case len(i.agent.records) > 0:
		return time.Time{}
	case len(i.private.records) > 0 || i.entryPacer.dueTime.After(i.batchPacer.dueTime):
		return i.entryPacer.dueTime
	}
	return i.batchPacer.dueTime
}

func (i *Intake) proposeEntry(now time.Time) {
	interval := max(getEntryInterval(i.commitLatency), i.options.MinInterval)
	records := i.agent.take(nil)
	if len(records) > 0 {
		i.entryPacer.restartInterval(now, interval)
	} else {
		i.entryPacer.recordEvent(now, interval)
	}
	if i.hasVote {
		records, i.hasVote = i.shared.take(records), false
		i.batchPacer.restartInterval(now, entriesPerBatch*interval)
	} else if len(i.shared.records) > 0 && !i.batchPacer.dueTime.After(now) {
		records = i.shared.take(records)
		i.batchPacer.recordEvent(now, entriesPerBatch*interval)
	}
	records = i.private.take(records)
	elapsed := now.Sub(i.stampTime).Truncate(time.Millisecond)
	i.stampTime = i.stampTime.Add(elapsed)

	i.proposalTimes, i.isProposing = append(i.proposalTimes, now), true
	i.mutex.Unlock()
	err := i.options.Propose(replica.EncodeLogEntry(replica.Stamp{Time: now, Elapsed: elapsed, RequestWindow: i.options.RequestWindow}, records))
	i.mutex.Lock()
	i.isProposing = false
	if err != nil {
		i.options.Logger.Debug("the company log refused an entry", "error", err)
		i.proposalTimes = i.proposalTimes[:max(0, len(i.proposalTimes)-1)]
	}
}
