package companylog

import "time"

const (
	// A backlog drains at backlogBytesPerSecond plus backlogProposalFactor times the
	// rate of new proposals, so a follower catches up under any load.
	backlogBytesPerSecond = 24 << 20
	backlogProposalFactor = 2
)

// backlog paces the appends of committed entries for one follower with a leaky bucket. An engine sends them as fast
// as the follower acknowledges, which fills the leader's link and delays every new commit (journal/scale.md). The
// engine's in-flight limit bounds the backlog.
type backlog struct {
	messages []*engineMessage
	// bucketBytes is what was sent and the rate has not yet covered, as of updateTime and proposedBytes.
	bucketBytes   int
	updateTime    time.Time
	proposedBytes int
}

// takeMessages moves the appends that the rate allows, or all if isUnlimited, to bundle. proposedBytes is the data
// of all proposals so far.
func (b *backlog) takeMessages(
	bundle []*engineMessage,
	now time.Time,
	proposedBytes int,
	isUnlimited bool,
) []*engineMessage {
	drainedBytes := int(min(now.Sub(b.updateTime), time.Second)*backlogBytesPerSecond/time.Second) +
		backlogProposalFactor*(proposedBytes-b.proposedBytes)
	b.bucketBytes = max(0, b.bucketBytes-drainedBytes)
	b.updateTime, b.proposedBytes = now, proposedBytes
	for len(b.messages) > 0 && (b.bucketBytes < maxBundleBytes || isUnlimited) {
		// The cap keeps one large entry from delaying the next until the follower seems stalled.
		b.bucketBytes = min(b.bucketBytes+b.messages[0].countEntryBytes(), maxBundleBytes+maxBatchBytes)
		bundle = append(bundle, b.messages[0])
		b.messages[0] = nil
		b.messages = b.messages[1:]
	}
	return bundle
}
