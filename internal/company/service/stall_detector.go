package service

import (
	"time"

	"github.com/nerova-freight/ledger/contract"
)

// StallSampleInterval separates the calls of StallDetector.AddSample.
const StallSampleInterval = 250 * time.Millisecond

// maxProgressDelays is how long the pending writes of each scope may make no progress.
var maxProgressDelays = [...]time.Duration{contract.Private: 3 * time.Second, contract.Shared: 5 * time.Second}

// The queues in which a write can be pending. Of several stalled ones, the first is nearest to the cause.
const (
	logQueue = iota
	privateCallQueue
	outboxQueue
	certificateQueue
	sharedCallQueue
	queueCount
)

var queueDescriptions = [queueCount]struct {
	scope       contract.Scope
	stallReason string
}{
	logQueue: {
		contract.Private,
		"all writes: the company log is not committing its entries; check the nodes' disks and the links between them",
	},
	privateCallQueue: {contract.Private, "private writes: this node's requests are not committing"},
	outboxQueue:      {contract.Shared, "shared writes: the company's batches are not committing"},
	certificateQueue: {contract.Shared, "shared writes: the consortium is not certifying the ordered entries"},
	sharedCallQueue:  {contract.Shared, "shared writes: this node's requests are not committing"},
}

type queueSample struct {
	isPending bool
	// progress changes whenever a write leaves the queue with an outcome.
	progress uint64
}

// WriteSample is the state of each queue of pending writes at one time.
type WriteSample [queueCount]queueSample

// StallDetector finds the queues whose pending writes make no progress, whatever the cause. It is passive, and counts
// samples instead of reading a clock, so a pause of the process is no stall. The zero value is ready for use.
type StallDetector struct {
	queues [queueCount]queueState
}

type queueState struct {
	progress uint64
	// waitTime is how long writes were pending since the last progress, and idleTime how long none has been.
	waitTime, idleTime time.Duration
}

// AddSample takes the next result of Service.SampleWrites.
func (d *StallDetector) AddSample(sample WriteSample) {
	for queue, next := range sample {
		state := &d.queues[queue]
		if next.isPending {
			state.waitTime, state.idleTime = state.waitTime+StallSampleInterval, 0
		} else {
			state.idleTime += StallSampleInterval
		}
		// A stall outlasts the pause between a call's timeout and its retry. It ends after a longer one, because a load
		// balancer sends an unready node no call that could show progress.
		if next.progress != state.progress || state.idleTime >= maxProgressDelays[queueDescriptions[queue].scope] {
			*state = queueState{progress: next.progress}
		}
	}
}

// DescribeStall says which queue of scope is stalled, or returns "". A private stall stops shared writes too.
func (d *StallDetector) DescribeStall(scope contract.Scope) string {
	for queue, description := range queueDescriptions {
		if description.scope == scope && d.queues[queue].waitTime >= maxProgressDelays[scope] {
			return description.stallReason
		}
	}
	return ""
}
