// Package pacing derives the intervals between log entries, batches and blocks from measured queueing.
//
// Each of the three costs disk operations, processor time and messages whatever it holds. A longer interval adds half
// of itself to the latency, and shortens the queues in front of those resources. The sum is lowest where the interval
// is a small multiple of the queueing delay, so a disk that is slow but idle causes no pacing, and one that is fast
// but saturated does. journal/queueing-pacing.md has the measurements behind the values.
package pacing

import "time"

const (
	// maxResourceQueueing caps the delay of each resource. Longer intervals gain nothing.
	maxResourceQueueing = 4 * time.Millisecond
	// These weigh the delays in Queueing.GetSlotDelay. A slot costs more processor time than an entry, and private
	// requests share its entries.
	slotDiskPercent, slotProcessorPercent = 50, 120
	// MaxSlotDelay is the highest Queueing.GetSlotDelay.
	MaxSlotDelay = maxResourceQueueing * (slotDiskPercent + slotProcessorPercent) / 100

	// entryIntervalFactor is the ratio of the interval between entries to the queueing delay.
	entryIntervalFactor = 2
	// entriesPerCommit spreads the entries over a commit, so that a burst does not occupy all syncs at once. It also
	// covers the queues that only the commit latency shows: those of the followers and of the links to them.
	entriesPerCommit = 4

	// A slot costs each voter three messages to and from each other voter, and two signature checks for each. Blocks
	// are therefore apart by intervalPerVoter, and by one part in queueingDivisor of the slot delay, for each voter.
	intervalPerVoter = 500 * time.Microsecond
	queueingDivisor  = 2
	// baseVoterCount replaces a lower number of voters, whose slots cost mostly their commits.
	baseVoterCount = 10
	// MaxBaseBlockInterval is the highest ComputeBlockInterval for up to baseVoterCount voters.
	MaxBaseBlockInterval = baseVoterCount * (intervalPerVoter + MaxSlotDelay/queueingDivisor)
	// BatchesPerBlock is the number of batches that an origin forms in one block interval.
	BatchesPerBlock = 2
)

// Queueing is how long a commit waits for each resource of a node, beyond the time that it takes when that is idle.
type Queueing struct{ Disk, Processors time.Duration }

// GetTotal returns the queueing delay of a commit.
func (q Queueing) GetTotal() time.Duration { return q.Disk + q.Processors }

// GetSlotDelay returns the argument of ComputeBlockInterval.
func (q Queueing) GetSlotDelay() time.Duration {
	return (slotDiskPercent*q.Disk + slotProcessorPercent*q.Processors) / 100
}

// ComputeEntryInterval returns the least mean time between a company's log entries. No argument may depend on the
// links to other companies, which must not delay private writes.
func ComputeEntryInterval(queueing, commitLatency time.Duration) time.Duration {
	return max(entryIntervalFactor*queueing, commitLatency/entriesPerCommit)
}

// ComputeBlockInterval returns the least time between two blocks that the disks and processors of the voters allow.
func ComputeBlockInterval(slotDelay time.Duration, voterCount int) time.Duration {
	return time.Duration(max(voterCount, baseVoterCount)) * (intervalPerVoter + slotDelay/queueingDivisor)
}
