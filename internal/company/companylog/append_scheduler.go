package companylog

import (
	"cmp"
	"slices"
	"time"

	"github.com/nerova-freight/ledger/consensus/local"
	"github.com/nerova-freight/ledger/internal/platform/timing"
)

const (
	// bundlesPerHeartbeat sets the bundle interval, 20 ms by default.
	bundlesPerHeartbeat = 5
	// maxBundleBytes is the entry data at which a bundle is sent, or a deferred sync starts, early.
	maxBundleBytes = 256 << 10
	// heartbeatsPerSelection sets the period of the selections that find faster followers.
	heartbeatsPerSelection = 10
	// A commit is overdue after overdueFactor times the mean commit latency, and no sooner than minOverdueDelay.
	overdueFactor   = 3
	minOverdueDelay = 2 * time.Millisecond
	// latencyWeight is the number of commits that the mean latency mostly reflects.
	latencyWeight = 32
	// clientActivityTimeout is how long a follower counts as having clients.
	clientActivityTimeout = time.Second
)

// appendScheduler decides when a leader's appends leave. Safety does not depend on it.
//
// A commit needs only a quorum, so an append goes at once only to the eager followers, which form a quorum with
// the leader. Another follower gets its appends together with the commit index. Every follower applies when a heartbeat
// brings that index: at each commit if it has clients, and otherwise once per bundle interval.
//
// A selection chooses the eager followers: one entry goes to all at once, and the first to acknowledge it win. One
// starts when a commit is overdue, when an eager follower disconnects, and periodically.
type appendScheduler struct {
	heartbeatInterval time.Duration
	commitIndex       uint64
	// selectionIndex is the entry whose commit ends the current selection, or zero.
	selectionIndex uint64
	// isSelectionOverdue reports that a late commit started the selection.
	isSelectionOverdue bool
	nextSelectionTime  time.Time
	// bundleDeadline is zero unless a follower is owed appends or a commit index.
	bundleDeadline time.Time
	// bundleNumber counts the bundle deadlines that have passed.
	bundleNumber uint64
	// proposalTimes has the time of each uncommitted proposal.
	proposalTimes []proposalTime
	meanLatency   time.Duration
	// proposedBytes is the data of all proposals in this term.
	proposedBytes int
}

type proposalTime struct {
	index uint64
	time  time.Time
}

// appendQueue is the appendScheduler's state for one follower.
type appendQueue struct {
	appends   []*engineMessage
	byteCount int
	backlog   backlog
	isEager   bool
	// hasProbe reports a queued append without entries, whose reply the engine waits for.
	hasProbe       bool
	clientDeadline time.Time
	// sentCommitIndex is that of the last heartbeat.
	sentCommitIndex uint64
	bundleNumber    uint64
}

// enqueue takes an append that the engine has sent.
func (q *appendQueue) enqueue(m *engineMessage, commitIndex uint64) {
	switch {
	case len(q.backlog.messages) > 0 || len(m.Entries) > 0 && m.Entries[0].Index <= commitIndex:
		q.backlog.messages = append(q.backlog.messages, m)
	case len(m.Entries) == 0:
		q.appends = append(q.appends, m)
		q.hasProbe = true
	default:
		q.appends = append(q.appends, m)
		q.byteCount += m.countEntryBytes()
	}
}

// takeAppends moves the appends that start at or below lastIndex to bundle.
func (q *appendQueue) takeAppends(bundle []*engineMessage, lastIndex uint64) []*engineMessage {
	count := 0
	for _, queued := range q.appends {
		if entries := queued.Entries; len(entries) > 0 && entries[0].Index > lastIndex {
			break
		}
		bundle = append(bundle, queued)
		q.byteCount -= queued.countEntryBytes()
		count++
	}
	q.appends = slices.Delete(q.appends, 0, count)
	q.hasProbe = q.hasProbe && len(q.appends) > 0
	return bundle
}

func (q *appendQueue) recordClientActivity(now time.Time) {
	q.clientDeadline = now.Add(clientActivityTimeout)
}

func (q *appendQueue) hasClients(now time.Time) bool { return now.Before(q.clientDeadline) }

// takeDueAppends moves the appends of queue that must leave now to bundle, and reports whether the commit index
// must follow them. isAwaited lifts the rate limit of the backlog.
func (s *appendScheduler) takeDueAppends(
	bundle []*engineMessage, queue *appendQueue, now time.Time, isAwaited bool,
) (_ []*engineMessage, isCommitIndexDue bool) {
	isBundleDue := queue.bundleNumber != s.bundleNumber
	queue.bundleNumber = s.bundleNumber
	hasBacklog := len(queue.backlog.messages) > 0
	isUrgent := queue.isEager || s.selectionIndex != 0 || queue.hasProbe
	if hasBacklog || isUrgent || queue.byteCount >= maxBundleBytes {
		bundle = queue.takeAppends(bundle, maxIndex)
	} else if isBundleDue || queue.hasClients(now) {
		bundle = queue.takeAppends(bundle, s.commitIndex)
	}
	if hasBacklog {
		bundle = queue.backlog.takeMessages(bundle, now, s.proposedBytes, isAwaited)
	}
	isCommitIndexOwed := queue.sentCommitIndex < s.commitIndex
	isCommitIndexDue = isCommitIndexOwed && (isBundleDue || queue.hasClients(now))
	hasRemainder := len(queue.appends)+len(queue.backlog.messages) > 0 || isCommitIndexOwed && !isCommitIndexDue
	if hasRemainder && s.bundleDeadline.IsZero() {
		s.bundleDeadline = now.Add(s.heartbeatInterval / bundlesPerHeartbeat)
	}
	return bundle, isCommitIndexDue
}

// startSelection sends every append to all followers until index is committed.
func (s *appendScheduler) startSelection(now time.Time, index uint64) {
	s.selectionIndex = max(s.selectionIndex, index)
	s.isSelectionOverdue = false
	s.nextSelectionTime = now.Add(heartbeatsPerSelection * s.heartbeatInterval)
}

// recordProposal is called before an entry of byteCount bytes is proposed at index.
func (s *appendScheduler) recordProposal(now time.Time, index uint64, byteCount int) {
	s.proposedBytes += byteCount
	s.proposalTimes = append(s.proposalTimes, proposalTime{index, now})
	if !now.Before(s.nextSelectionTime) {
		s.startSelection(now, index)
	}
}

// recordCommit advances the commit index.
func (s *appendScheduler) recordCommit(now time.Time, commitIndex uint64) {
	s.commitIndex = commitIndex
	for len(s.proposalTimes) > 0 && s.proposalTimes[0].index <= commitIndex {
		// One stall must not disable the overdue timer for the commits after it.
		latency := min(now.Sub(s.proposalTimes[0].time), s.heartbeatInterval)
		s.meanLatency = timing.UpdateAverage(s.meanLatency, latency, latencyWeight)
		s.proposalTimes = s.proposalTimes[1:]
	}
}

func (s *appendScheduler) canFinishSelection() bool {
	return s.selectionIndex != 0 && s.selectionIndex <= s.commitIndex
}

// replicaProgress is a replica's acknowledged index. queue is nil for the leader.
type replicaProgress struct {
	id         local.ReplicaID
	matchIndex uint64
	queue      *appendQueue
}

// finishSelection makes the fewest followers eager that form a quorum, preferring those that have acknowledged the
// entry and then those that have clients. It reorders followers.
func (s *appendScheduler) finishSelection(
	now time.Time, membership local.Membership, leader replicaProgress, followers []replicaProgress,
) {
	getRank := func(follower replicaProgress) int {
		switch {
		case follower.matchIndex < s.selectionIndex:
			return 2
		case !follower.queue.hasClients(now):
			return 1
		}
		return 0
	}
	slices.SortStableFunc(followers, func(a, b replicaProgress) int { return cmp.Compare(getRank(a), getRank(b)) })
	var selected []local.ReplicaID
	// The leader's own disk is left out only if it was what made a commit late.
	if !s.isSelectionOverdue || leader.matchIndex >= s.selectionIndex {
		selected = append(selected, leader.id)
	}
	isSelected := func(id local.ReplicaID) bool { return slices.Contains(selected, id) }
	for _, follower := range followers {
		follower.queue.isEager = membership.IsVoter(follower.id) && !membership.HasQuorum(isSelected)
		if follower.queue.isEager {
			selected = append(selected, follower.id)
		}
	}
	s.selectionIndex = 0
	if !membership.HasQuorum(isSelected) {
		s.nextSelectionTime = now // some follower has not identified its replica yet
	}
}

// isCommitStalled reports whether a proposal has been uncommitted for a heartbeat interval.
func (s *appendScheduler) isCommitStalled(now time.Time) bool {
	return len(s.proposalTimes) > 0 && now.Sub(s.proposalTimes[0].time) >= s.heartbeatInterval
}

// getOverdueDeadline returns when the oldest proposal starts a selection, or zero.
func (s *appendScheduler) getOverdueDeadline() time.Time {
	if s.selectionIndex != 0 || len(s.proposalTimes) == 0 {
		return time.Time{}
	}
	return s.proposalTimes[0].time.Add(max(minOverdueDelay, overdueFactor*s.meanLatency))
}

// getDeadline returns when runTimers has work to do, or zero.
func (s *appendScheduler) getDeadline() time.Time {
	return getEarliestDeadline(s.bundleDeadline, s.getOverdueDeadline())
}

// runTimers is given the last index of the leader's log.
func (s *appendScheduler) runTimers(now time.Time, lastIndex uint64) {
	if hasExpired(s.getOverdueDeadline(), now) {
		s.startSelection(now, lastIndex)
		s.isSelectionOverdue = true
	}
	if hasExpired(s.bundleDeadline, now) {
		s.bundleDeadline = time.Time{}
		s.bundleNumber++
	}
}
