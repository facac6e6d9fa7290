// Package intake turns the records that reach a company's leader into log
// entries.
//
// A commit costs a sync and two messages on every node, whatever its size, so
// the intake gathers records for longer as the queues of the disk and the processors
// grow (package pacing). An idle leader proposes at once.
//
// Core is passive. Intake drives it with a mutex and a timer.
package intake

import (
	"slices"
	"time"

	"github.com/nerova-freight/ledger/internal/company/admission"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/platform/pacing"
	"github.com/nerova-freight/ledger/internal/platform/stage"
)

const (
	// maxClassBytes caps one class's part of an entry, so that neither class
	// delays the other for long. A single record may be larger.
	maxClassBytes = 2 << 20
	// maxPrivateBytes is lower, because a vote waits for all private bytes in flight.
	maxPrivateBytes = 1 << 20
	// Private requests and the other records each have their own limit of entries that are proposed and not yet applied,
	// so neither waits for a commit of the other. Both may have maxSmallInFlightCount.
	maxSmallInFlightCount = 8
	// Only baseInFlightCount entries may have largeSharedBytes of other records, since private writes follow them.
	largeSharedBytes = 48 << 10
	// From pipelineStepBytes of private requests on, their limit is baseInFlightCount, and one more for each
	// pipelineStepBytes that wait, up to maxInFlightCount. A large entry gains nothing by gathering more.
	baseInFlightCount = 2
	maxInFlightCount  = 4
	pipelineStepBytes = 128 << 10
	// lossTimeout is the time without an applied entry after which those in
	// flight count as dropped, as in an aborted leadership transfer.
	lossTimeout = time.Second
)

// queue is a list of encoded records.
type queue struct {
	records   [][]byte
	byteCount int
	// takenCount is the number of records that have left the queue.
	takenCount int
	marks      []messageMark
}

func (q *queue) add(record []byte) {
	q.records = append(q.records, record)
	q.byteCount += replica.GetUncompressedBytes(record)
}

// addWithinLimit returns false if it drops records because of admission.QueuedBytes.
func (q *queue) addWithinLimit(messageID uint64, records []byte) bool {
	if len(records) == 0 {
		return true
	}
	if q.byteCount > admission.QueuedBytes.Max {
		return false
	}
	q.add(records)
	q.markMessage(messageID)
	return true
}

// take moves records from the front to taken, up to limitBytes but at least one.
func (q *queue) take(taken [][]byte, limitBytes int) [][]byte {
	count, byteCount := 0, 0
	for ; count < len(q.records); count++ {
		recordBytes := replica.GetUncompressedBytes(q.records[count])
		if count > 0 && byteCount+recordBytes > limitBytes {
			break
		}
		byteCount += recordBytes
	}
	taken = append(taken, q.records[:count]...)
	clear(q.records[:count])
	q.records = q.records[count:]
	q.byteCount -= byteCount
	q.takenCount += count
	return taken
}

// Core batches and paces the proposals of one node. Its driver calls TakeProposal after each event and at
// GetDeadline. The zero value, with RequestWindow set, is the Core of a node that does not lead.
type Core struct {
	RequestWindow time.Duration
	// MinInterval raises the least interval between paced entries.
	MinInterval time.Duration
	// FixedFragmentBytes, unless 0, is the size of all fragments. It lets a simulation with small blocks have some.
	FixedFragmentBytes int
	// DrawNonce, unless nil, returns the replica.Stamp.Nonce of a new term.
	DrawNonce func() uint64
	// GetCostLimits and GetQueueing may be nil.
	GetCostLimits func() CostLimits
	GetQueueing   func() pacing.Queueing

	isLeader bool
	// nonce and sequence are those of the term's last stamp.
	nonce, sequence uint64
	agent           agentQueue
	// shared holds the ordinary shared requests, and control those that call only control contracts or are
	// retries.
	private, shared, control queue
	gate                     debtGate
	// lane holds the records that the replica has produced.
	lane queue
	// inFlight holds the entries that are proposed and not yet applied, oldest first.
	inFlight []proposedEntry
	// applyingCost is the batchCost of the entry between HandleApplied and FinishApply.
	applyingCost int64
	// stampTime is the time up to which Stamp.Elapsed has been counted.
	stampTime time.Time
	pacer     entryPacer
	// Shared requests join no entry for minBatchInterval after batchTime, when they last did.
	minBatchInterval time.Duration
	batchTime        time.Time
	// privateTime is when private requests last joined an entry, or the start of the term.
	privateTime time.Time
}

type proposedEntry struct {
	time time.Time
	// sharedBytes counts all records but the private requests.
	privateBytes, sharedBytes int
	// hasFragment and followsFragment report a fragment in this entry, and in flight before it.
	hasFragment, followsFragment bool
	hasOrdinaryBatch             bool
	batchCost                    int64
	messageIDs                   []uint64
}

// Proposal is a log entry that is not encoded yet.
type Proposal struct {
	stamp   replica.Stamp
	records [][]byte
}

// Encode returns the log entry, dated wallTime. It does not access the Core.
func (p Proposal) Encode(wallTime time.Time) []byte {
	p.stamp.Time = wallTime
	return replica.EncodeLogEntry(p.stamp, p.records)
}

// SetLeader reports the start or end of a leadership term. Queued records are
// dropped: requests are sent again, and the next agent starts from a barrier.
func (c *Core) SetLeader(now time.Time, isLeader bool) {
	*c = Core{
		RequestWindow: c.RequestWindow, MinInterval: c.MinInterval, FixedFragmentBytes: c.FixedFragmentBytes,
		DrawNonce: c.DrawNonce, isLeader: isLeader, stampTime: now, privateTime: now,
		agent:         agentQueue{baseLatency: c.agent.baseLatency, fixedLimit: c.FixedFragmentBytes},
		GetCostLimits: c.GetCostLimits, GetQueueing: c.GetQueueing, pacer: entryPacer{commitLatency: c.pacer.commitLatency},
	}
	if isLeader && c.DrawNonce != nil {
		c.nonce = c.DrawNonce()
	}
}

// AddRequest queues concatenated records of one scope from replica.EncodeRequest, and keeps them. It
// returns false if this node does not lead or the queue is full.
func (c *Core) AddRequest(messageID uint64, records []byte) bool {
	if !c.isLeader {
		return false
	}
	if !replica.IsSharedRecord(records) {
		return c.private.addWithinLimit(messageID, records)
	}
	control, ordinary := replica.SplitSharedRecords(records, (*replica.Request).IsControl)
	isControlAdded := c.addSharedRecords(&c.control, messageID, control)
	return c.addSharedRecords(&c.shared, messageID, ordinary) && isControlAdded
}

// AddAgentRecord queues an encoded agentlog.Record, which is not paced: other
// companies wait for it, and the agent bounds how many it has outstanding.
func (c *Core) AddAgentRecord(record []byte) {
	if c.isLeader {
		c.agent.addRecord(record)
	}
}

// SetMinBatchInterval sets the least time between two entries with shared requests, for the current term.
func (c *Core) SetMinBatchInterval(interval time.Duration) { c.minBatchInterval = interval }

// getBatchTime returns when shared requests may next join an entry. A full batch gains nothing by waiting.
func (c *Core) getBatchTime() time.Time {
	var dueTime time.Time
	if c.shared.byteCount < maxClassBytes {
		dueTime = c.batchTime.Add(c.minBatchInterval)
	}
	if len(c.control.records) == 0 && c.gate.heldUntil.After(dueTime) {
		return c.gate.heldUntil
	}
	return dueTime
}

// AddLaneRecords queues replica.Output.LaneRecords. They keep their order, and join the next paced entry: the responses
// that wait for a marker also wait for its certificate.
func (c *Core) AddLaneRecords(records [][]byte) {
	for _, record := range records {
		if c.isLeader && c.lane.byteCount <= admission.QueuedBytes.Max {
			c.lane.add(record)
		}
	}
}

// HandleApplied reports that an entry with records is about to be applied, and describes this node's proposal of it.
func (c *Core) HandleApplied(now time.Time) stage.Entry {
	if len(c.inFlight) == 0 {
		return stage.Entry{}
	}
	oldest := c.inFlight[0]
	c.gate.isApplyingBatch, c.applyingCost = oldest.hasOrdinaryBatch, oldest.batchCost
	c.pacer.recordCommit(now.Sub(oldest.time))
	if !oldest.hasFragment && !oldest.followsFragment {
		c.agent.observeBaseLatency(now.Sub(oldest.time))
	}
	c.inFlight = slices.Delete(c.inFlight, 0, 1)
	// No request has arrived during this commit, so the clients may all be waiting for it, and a delay gathers nothing.
	if len(c.inFlight) == 0 && !c.hasRequests() && c.MinInterval == 0 {
		c.pacer.restartInterval(now, 0)
	}
	return stage.Entry{MessageIDs: oldest.messageIDs, ProposeTime: oldest.time, CommitTime: now}
}

func (c *Core) isFragmentInFlight() bool {
	return slices.ContainsFunc(c.inFlight, func(entry proposedEntry) bool { return entry.hasFragment })
}

func (c *Core) isAgentReady() bool {
	return !c.agent.isEmpty() && (!c.agent.startsWithFragment() || !c.isFragmentInFlight())
}

// HandleRefusal reports that the company log refused the last proposal, whose records are lost.
func (c *Core) HandleRefusal() { c.inFlight = c.inFlight[:max(0, len(c.inFlight)-1)] }

// isPrivateReady reports whether private requests are queued, and within their limit of entries.
func (c *Core) isPrivateReady() bool {
	entryCount, byteCount, limit := 0, 0, maxSmallInFlightCount
	for _, entry := range c.inFlight {
		entryCount, byteCount = entryCount+min(1, entry.privateBytes), byteCount+entry.privateBytes
	}
	if byteCount >= pipelineStepBytes {
		limit = min(baseInFlightCount+c.private.byteCount/pipelineStepBytes, maxInFlightCount)
	}
	return len(c.private.records) > 0 && entryCount < limit
}

// isSharedReady is isPrivateReady for the other records.
func (c *Core) isSharedReady() bool {
	entryCount, largeCount := 0, 0
	for _, entry := range c.inFlight {
		entryCount, largeCount = entryCount+min(1, entry.sharedBytes), largeCount+min(1, entry.sharedBytes/largeSharedBytes)
	}
	return (c.isAgentReady() || len(c.lane.records) > 0 || c.hasBatchRequests()) &&
		entryCount < maxSmallInFlightCount && largeCount < baseInFlightCount
}

func (c *Core) hasBatchRequests() bool { return len(c.control.records) > 0 || c.isOrdinaryReady() }

// hasRequests reports whether a request is queued that waits for no entry in flight.
func (c *Core) hasRequests() bool {
	return len(c.lane.records)+len(c.private.records) > 0 || c.hasBatchRequests()
}

// isBlocked reports whether the queued records, of which there must be one, wait for an entry in flight.
func (c *Core) isBlocked() bool {
	return !c.isPrivateReady() && !c.isSharedReady()
}

// GetDeadline returns when the next proposal is due, which may be in the past. hasDeadline is false while
// no record is queued, or only FinishApply is awaited.
func (c *Core) GetDeadline() (deadline time.Time, hasDeadline bool) {
	switch {
	case !c.hasRequests() && c.agent.isEmpty() && (!c.HasOrdinaryRequests() || len(c.inFlight) == 0):
		return time.Time{}, false
	case c.isBlocked():
		return c.inFlight[len(c.inFlight)-1].time.Add(lossTimeout), true
	case c.isAgentReady() && c.isSharedReady():
		return c.stampTime, true
	case c.isPrivateReady() || len(c.lane.records) > 0 || c.pacer.dueTime.After(c.getBatchTime()):
		return c.pacer.dueTime, true
	}
	return c.getBatchTime(), true
}

// TakeProposal returns the next entry if it is due. The driver proposes entries in the order that it takes them.
func (c *Core) TakeProposal(now time.Time) (proposal Proposal, isDue bool) {
	if deadline, hasDeadline := c.GetDeadline(); !hasDeadline || deadline.After(now) {
		return Proposal{}, false
	}
	if c.isBlocked() {
		c.inFlight = nil
	}
	elapsed := now.Sub(c.stampTime).Truncate(time.Millisecond)
	c.stampTime = c.stampTime.Add(elapsed)
	c.sequence++
	stamp := replica.Stamp{Elapsed: elapsed, RequestWindow: c.RequestWindow, Nonce: c.nonce, Sequence: c.sequence}
	return Proposal{stamp, c.takeRecords(now)}, true
}

func (c *Core) takeRecords(now time.Time) [][]byte {
	c.forgetProposedMessages()
	interval := c.getEntryInterval()
	if len(c.private.records) > 0 {
		c.privateTime = now
	}
	c.agent.isPrivateIdle = now.Sub(c.privateTime) > privateIdleTime
	entry := proposedEntry{time: now, followsFragment: c.isFragmentInFlight()}
	isPrivateReady, isSharedReady := c.isPrivateReady(), c.isSharedReady()
	if isSharedReady && c.isAgentReady() {
		c.pacer.restartInterval(now, interval)
	} else {
		c.pacer.recordEntry(now, interval)
	}
	var records [][]byte
	if isSharedReady {
		records = c.takeSharedRecords(now, &entry)
	}
	if queuedBytes := c.private.byteCount; isPrivateReady {
		records = c.private.take(records, maxPrivateBytes)
		entry.privateBytes = queuedBytes - c.private.byteCount
	}
	entry.messageIDs = c.listProposedMessages()
	c.inFlight = append(c.inFlight, entry)
	return records
}

// takeSharedRecords returns the records of entry that precede its private requests.
func (c *Core) takeSharedRecords(now time.Time, entry *proposedEntry) (records [][]byte) {
	if c.isAgentReady() {
		entry.hasFragment = c.agent.startsWithFragment()
		records = c.agent.takeRecords()
	}
	if c.hasBatchRequests() && !c.getBatchTime().After(now) {
		// Control requests form a batch of their own, which has no ordinary cost to wait for.
		source := &c.control
		if entry.hasOrdinaryBatch = len(c.control.records) == 0; entry.hasOrdinaryBatch {
			source = &c.shared
		}
		records, c.batchTime = c.takeBatchRecords(source, records, entry), now
	}
	records = c.lane.take(records, maxClassBytes)
	for _, record := range records {
		entry.sharedBytes += len(record)
	}
	return records
}
