package companylog

import (
	"fmt"
	"slices"

	"github.com/nerova-freight/ledger/consensus/local"
)

// Equal logs give different states if a contract differs between nodes or a disk holds another history. The leader
// therefore names its commit index in a heartbeat, each node reports its state digest at that index, and a later
// heartbeat carries the result. A node answers clients only while the last result that it could check matched.

// maxStateDigestCount limits the applied indexes whose digests a node keeps.
const maxStateDigestCount = 1 << 14

// statePoint is the digest of the state after an index. Digest 0 is unknown, and equals any other.
type statePoint struct{ index, digest uint64 }

func (p statePoint) differsFrom(other statePoint) bool {
	return p.digest != other.digest && p.digest != 0 && other.digest != 0
}

// stateVerdict says how far the voters agree on a state digest.
type stateVerdict uint8

const (
	verdictNone stateVerdict = iota
	// verdictDisputed has different digests, none of them with a majority.
	verdictDisputed
	// verdictUnopposed has one digest, but too few voters have an independent state to form a majority.
	verdictUnopposed
	// verdictMajority has a digest that a majority reported, or that an operator vouched for.
	verdictMajority
)

// comparisonResult is the outcome of comparing the voters' states at one index.
type comparisonResult struct {
	statePoint
	verdict stateVerdict
}

// stateVote is one active voter's part in a comparison.
type stateVote struct {
	id local.ReplicaID
	stateReport
	// isAwaited reports that the voter can still be expected to report.
	isAwaited bool
	// incarnation is the voter's process, whose state digests start at firstStateIndex.
	incarnation, firstStateIndex uint64
}

// countStateVotes returns the result at index, or verdictNone while votes are missing.
func countStateVotes(index uint64, membership local.Membership, votes []stateVote) comparisonResult {
	result := comparisonResult{statePoint: statePoint{index: index}}
	var vouched statePoint
	isComplete := membership.HasQuorum(func(id local.ReplicaID) bool {
		return slices.ContainsFunc(votes, func(vote stateVote) bool { return vote.id == id })
	})
	for _, vote := range votes {
		if vote.index != index {
			isComplete = isComplete && !vote.isAwaited
			continue
		}
		switch {
		case hasIndependentMajority(vote.statePoint, membership, votes):
			return comparisonResult{vote.statePoint, verdictMajority}
		case result.verdict == verdictDisputed || result.differsFrom(vote.statePoint):
			result.verdict = verdictDisputed
		default:
			result = comparisonResult{statePoint{index, max(result.digest, vote.digest)}, verdictUnopposed}
		}
		if vote.isVouched {
			vouched = vote.statePoint
		}
	}
	switch {
	case !isComplete:
		return comparisonResult{}
	case vouched.index != 0:
		return comparisonResult{vouched, verdictMajority}
	}
	return result
}

// stateHistory holds a node's recent state digests and what it has concluded from the comparisons.
type stateHistory struct {
	// digests[i] is the digest after index firstIndex+i. The last is that of the applied index.
	firstIndex uint64
	digests    []uint64
	// confirmedIndex is the highest index at which this history matched a result, or zero.
	confirmedIndex uint64
	// checkedIndex is the index of the last result that was checked.
	checkedIndex uint64
	isDisputed   bool
	isVouched    bool
	// hasMatchedMajority reports that the state has matched a result with verdictMajority since the last Restore.
	hasMatchedMajority bool
	// isUncontested reports that, by the last heartbeat, no voter has a state, and the company's log reaches this one.
	isUncontested bool
	// pendingResult and requestedIndex wait until their index is applied. Zero values mean none.
	pendingResult  comparisonResult
	requestedIndex uint64
}

func newStateHistory(current statePoint) stateHistory {
	return stateHistory{firstIndex: current.index, digests: []uint64{current.digest}}
}

func (h *stateHistory) appendEntries(entries []Entry) {
	for _, entry := range entries {
		h.digests = append(h.digests, entry.StateDigest)
	}
	if excess := len(h.digests) - max(maxStateDigestCount, len(entries)); excess > 0 {
		h.digests = h.digests[excess:]
		h.firstIndex += uint64(excess)
	}
}

func (h *stateHistory) getLastIndex() uint64 { return h.firstIndex + uint64(len(h.digests)) - 1 }

func (h *stateHistory) isConfirmed() bool { return h.confirmedIndex != 0 && !h.isDisputed }

// buildReport returns the report at index, or a zero one if the history does not cover index.
func (h *stateHistory) buildReport(index uint64) stateReport {
	if index < h.firstIndex || index > h.getLastIndex() {
		return stateReport{}
	}
	return stateReport{statePoint: statePoint{index, h.digests[index-h.firstIndex]}, isVouched: h.isVouched}
}

// takeRequestedReport returns the report at requestedIndex once, when that index has been applied.
func (h *stateHistory) takeRequestedReport() *stateReport {
	if h.requestedIndex == 0 || h.requestedIndex > h.getLastIndex() {
		return nil
	}
	report := h.buildReport(h.requestedIndex)
	h.requestedIndex = 0
	return &report
}

// checkResult compares the history with result, or keeps result until its index is applied.
func (h *stateHistory) checkResult(result comparisonResult) error {
	if result.verdict == verdictNone || result.index < max(h.firstIndex, h.checkedIndex) {
		return nil
	}
	if result.index > h.getLastIndex() {
		// The oldest is kept, so that a node that always lags checks some.
		if h.pendingResult.verdict == verdictNone {
			h.pendingResult = result
		}
		return nil
	}
	own := h.buildReport(result.index)
	h.checkedIndex = result.index
	h.isDisputed = result.verdict == verdictDisputed || own.differsFrom(result.statePoint)
	if !h.isDisputed {
		h.confirmedIndex, h.isVouched = result.index, false
		h.hasMatchedMajority = h.hasMatchedMajority || result.verdict == verdictMajority
	} else if result.verdict == verdictMajority {
		return fmt.Errorf("%w: its digest at log index %d is %x, expected %x",
			ErrStateDiverged, result.index, own.digest, result.digest)
	}
	return nil
}

func (h *stateHistory) checkPendingResult() error {
	pending := h.pendingResult
	h.pendingResult = comparisonResult{}
	return h.checkResult(pending)
}

// stateComparison is the leader's sequence of comparisons.
type stateComparison struct {
	// index is where the running comparison takes place, or zero.
	index uint64
	// isRequested starts a comparison as soon as none is running.
	isRequested bool
	lastResult  comparisonResult
	// outvotedIDs are the voters for which lastResult has verdictMajority in any case; see stateAgreements.
	outvotedIDs []local.ReplicaID
	agreements  stateAgreements
}

// getResult returns lastResult as it applies to the replica id.
func (s *stateComparison) getResult(id local.ReplicaID) comparisonResult {
	if slices.Contains(s.outvotedIDs, id) {
		return comparisonResult{s.lastResult.statePoint, verdictMajority}
	}
	return s.lastResult
}

// RequestComparison makes a leader compare the nodes' states without waiting for its next heartbeat.
func (c *Core) RequestComparison() {
	if c.beginStep() && c.leadership != nil {
		c.leadership.comparison.isRequested = true
		c.finishStep()
	}
}

// GetConfirmedIndex returns the highest index at which this node's state has matched the other nodes'.
func (c *Core) GetConfirmedIndex() uint64 { return c.states.confirmedIndex }

// HasOnlyState reports whether this node has no vote, and the voters have lost their states. No comparison can then
// confirm its state, which is the only one to copy.
func (c *Core) HasOnlyState() bool {
	return c.states.isUncontested && c.election.leader != "" && c.leadership == nil &&
		(c.diskState == diskEmpty || !c.membership.IsVoter(c.saved.replicaID))
}

// advanceComparison runs at the end of each step of a leader.
func (c *Core) advanceComparison() {
	l := c.leadership
	comparison := &l.comparison
	if comparison.index != 0 {
		votes := c.listStateVotes(comparison.index)
		result := countStateVotes(comparison.index, c.membership, votes)
		if result.verdict != verdictNone {
			result, comparison.outvotedIDs = comparison.agreements.resolveDispute(result, c.membership, votes)
			comparison.agreements.recordResult(result, votes)
			l.isRoundNeeded = l.isRoundNeeded || result.verdict != comparison.lastResult.verdict ||
				comparison.outvotedIDs != nil
			comparison.index, comparison.lastResult = 0, result
			c.fail(c.states.checkResult(comparison.getResult(c.saved.replicaID)))
		} else if !slices.ContainsFunc(votes, func(vote stateVote) bool { return vote.isAwaited }) {
			comparison.index = 0
		}
	}
	if comparison.index == 0 && comparison.isRequested && c.hasCommittedInTerm() {
		comparison.index, comparison.isRequested = c.commitIndex, false
		l.isRoundNeeded = true
		c.advanceComparison() // A sole voter needs no reply.
	}
}

func (c *Core) listStateVotes(index uint64) []stateVote {
	votes := append(
		c.leadership.voteBuffer[:0],
		stateVote{
			c.saved.replicaID,
			c.addCopyFlag(c.states.buildReport(index)),
			c.applies.appliedIndex < index && !c.hasOutdatedState(),
			c.incarnation, c.states.firstIndex,
		},
	)
	for _, follower := range c.leadership.peers {
		if c.isActive(follower) && c.membership.IsVoter(follower.replicaID) {
			isAwaited := follower.stateReport.index != index && follower.firstStateIndex <= index &&
				!follower.hasOutdatedState
			votes = append(votes, stateVote{
				follower.replicaID, follower.stateReport, isAwaited, follower.incarnation, follower.firstStateIndex,
			})
		}
	}
	c.leadership.voteBuffer = votes
	return votes
}
