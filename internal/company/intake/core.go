// Package intake turns the records that reach a company's leader into log
// entries.
//
// A commit costs a sync and two messages on every node, whatever its size, so
// the intake gathers records while earlier entries are in flight. An idle
// leader proposes at once.
//
// Core is passive. Intake drives it with a mutex and a timer.
package intake

import (
	"slices"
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
	// maxPrivateBytes is lower, because a vote waits for all private bytes in flight.
	maxPrivateBytes = 1 << 20
	// baseInFlightCount entries may be proposed and not yet applied, and one more for each pipelineStepBytes that
	// wait, up to maxInFlightCount. A large entry gains nothing by gathering more.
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
}

func (q *queue) add(record []byte) {
	q.records = append(q.records, record)
	q.byteCount += replica.GetUncompressedBytes(record)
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
	return taken
}

// Core batches and paces the proposals of one node. Its driver calls TakeProposal after each event and at
// GetDeadline. The zero value, with RequestWindow set, is the Core of a node that does not lead.
type Core struct {
	RequestWindow time.Duration
	// MinInterval raises the least interval between paced entries.
	MinInterval time.Duration

	isLeader               bool
	agent, private, shared queue
	// lane holds the records that the replica has produced.
	lane queue
	// proposalTimes has an element for each entry in flight, oldest first.
	proposalTimes []time.Time
	// commitLatency is the moving average of the time from proposal to apply.
	commitLatency time.Duration
	// stampTime is the time up to which Stamp.Elapsed has been counted.
	stampTime  time.Time
	entryPacer pacer
	batchPacer pacer
	// hasVote reports that a queued agent record holds a vote.
	hasVote bool
	// Shared requests join no entry for minBatchInterval after batchTime, when they last did.
	minBatchInterval time.Duration
	batchTime        time.Time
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
		RequestWindow: c.RequestWindow, MinInterval: c.MinInterval,
		isLeader: isLeader, commitLatency: c.commitLatency, stampTime: now,
	}
}

// AddRequest queues concatenated records of one scope from replica.EncodeRequest, and keeps them. It
// returns false if this node does not lead or the queue is full.
func (c *Core) AddRequest(records []byte) bool {
	target := &c.private
	if replica.IsSharedRecord(records) {
		target = &c.shared
	}
	if !c.isLeader || target.byteCount > maxQueuedBytes {
		return false
	}
	target.add(records)
	return true
}

// AddAgentRecord queues an encoded agentlog.Record, which is not paced: other
// companies wait for it, and the agent bounds how many it has outstanding. If it
// has a vote, the waiting shared requests join its entry, so that their batch
// reaches the proposer together with that vote.
func (c *Core) AddAgentRecord(record []byte, hasVote bool) {
	if c.isLeader {
		c.agent.add(replica.AppendAgentRecord(nil, record))
		c.hasVote = c.hasVote || hasVote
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
	if !c.hasVote && c.batchPacer.dueTime.After(dueTime) {
		return c.batchPacer.dueTime
	}
	return dueTime
}

// AddLaneRecords queues replica.Output.LaneRecords. They keep their order, and are paced like private requests.
func (c *Core) AddLaneRecords(records [][]byte) {
	for _, record := range records {
		if c.isLeader && c.lane.byteCount <= maxQueuedBytes {
			c.lane.add(record)
		}
	}
}

// HandleApplied reports that an entry with records is about to be applied.
func (c *Core) HandleApplied(now time.Time) {
	if len(c.proposalTimes) > 0 {
		c.commitLatency = updateAverage(c.commitLatency, now.Sub(c.proposalTimes[0]))
		c.proposalTimes = slices.Delete(c.proposalTimes, 0, 1)
	}
}

// HandleRefusal reports that the company log refused the last proposal, whose records are lost.
func (c *Core) HandleRefusal() { c.proposalTimes = c.proposalTimes[:max(0, len(c.proposalTimes)-1)] }

func (c *Core) getInFlightLimit() int {
	if len(c.agent.records) > 0 && len(c.proposalTimes) > baseInFlightCount {
		return maxInFlightCount // A deep pipeline must not delay votes.
	}
	return min(baseInFlightCount+c.private.byteCount/pipelineStepBytes, maxInFlightCount)
}

// GetDeadline returns when the next proposal is due, which may be in the past. hasDeadline is false while
// no record is queued.
func (c *Core) GetDeadline() (deadline time.Time, hasDeadline bool) {
	switch {
	case len(c.agent.records)+len(c.lane.records)+len(c.private.records)+len(c.shared.records) == 0:
		return time.Time{}, false
	case len(c.proposalTimes) >= c.getInFlightLimit():
		return c.proposalTimes[len(c.proposalTimes)-1].Add(lossTimeout), true
	case len(c.agent.records) > 0:
		return c.stampTime, true
	case len(c.lane.records)+len(c.private.records) > 0 || c.entryPacer.dueTime.After(c.getBatchTime()):
		return c.entryPacer.dueTime, true
	}
	return c.getBatchTime(), true
}

// TakeProposal returns the next entry if it is due. The driver proposes entries in the order that it takes them.
func (c *Core) TakeProposal(now time.Time) (proposal Proposal, isDue bool) {
	if deadline, hasDeadline := c.GetDeadline(); !hasDeadline || deadline.After(now) {
		return Proposal{}, false
	}
	if len(c.proposalTimes) >= c.getInFlightLimit() {
		c.proposalTimes = nil
	}
	c.proposalTimes = append(c.proposalTimes, now)
	elapsed := now.Sub(c.stampTime).Truncate(time.Millisecond)
	c.stampTime = c.stampTime.Add(elapsed)
	return Proposal{replica.Stamp{Elapsed: elapsed, RequestWindow: c.RequestWindow}, c.takeRecords(now)}, true
}

func (c *Core) takeRecords(now time.Time) [][]byte {
	interval := max(getEntryInterval(c.commitLatency), c.MinInterval)
	records := c.agent.take(nil, maxClassBytes)
	if len(records) > 0 {
		c.entryPacer.restartInterval(now, interval)
	} else {
		c.entryPacer.recordEvent(now, interval)
	}
	hasBatch := len(c.shared.records) > 0 && !c.getBatchTime().After(now)
	if hasBatch {
		records = c.shared.take(records, maxClassBytes)
		c.batchTime = now
	}
	if c.hasVote {
		c.hasVote = false
		c.batchPacer.restartInterval(now, entriesPerBatch*interval)
	} else if hasBatch {
		c.batchPacer.recordEvent(now, entriesPerBatch*interval)
	}
	return c.private.take(c.lane.take(records, maxClassBytes), maxPrivateBytes)
}
