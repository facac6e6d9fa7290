package agent

import (
	"slices"
	"time"

	"github.com/nerova-freight/ledger/consensus/global"
)

// journal/proposer-replacement.md gives the reasons for these values.
const (
	// baseTimeout and baseMedianLimit are the limits of one turnaround and of an origin's median turnaround, on a
	// network and disks without delay.
	baseTimeout     = 300 * time.Millisecond
	baseMedianLimit = 50 * time.Millisecond
	// A median covers at least minMedianPeriod, limitsPerMedian times its limit, and minMedianSampleCount batches.
	minMedianPeriod      = time.Second
	limitsPerMedian      = 3
	minMedianSampleCount = 3
	// A slot whose batches lack a quorum of holders is timed only after transferTimeoutCount timeouts.
	transferTimeoutCount = 7
	// congestionFactor multiplies the limits while more than f companies are congested. Messages then wait for the
	// proposer's links, which the round trips of a quorum do not show, and another proposer's are no better.
	congestionFactor = 4
	// A view change can fill links that are idle otherwise. After f + 1 views without a certificate, each view therefore
	// doubles the timeout twice, up to maxStallDoublingCount times and until the next certificate.
	maxStallDoublingCount = 4
	// A block that is empty or has a batch that apply skips adds redundantBlockPenalty, and any other subtracts 1.
	// A view change can leave a correct proposer with Window such blocks.
	redundantBlockPenalty = 4
	maxRedundancyPenalty  = 2 * Window * redundantBlockPenalty
)

// streamTimer times one stream's batches.
type streamTimer struct {
	// shareUsed is true while the stream has its guaranteed share in uncertified slots.
	shareUsed conditionTimer
	// Since periodStartedAt, lateCount of sampleCount turnarounds have exceeded the median's limit.
	periodStartedAt        time.Duration
	sampleCount, lateCount int
}

// orderingState is what a proposerMonitor needs to know about the rest of the agent.
type orderingState struct {
	global.Status
	decidedSlot uint64
	// isBehind reports that the company can expect no block: it lacks some that others hold, or the epoch ends.
	isBehind bool
	// isProposerFaulty reports that there is evidence against the proposer.
	isProposerFaulty bool
}

// proposerMonitor decides whether the company suspects the proposer.
//
// It times the proposer's turnaround: from the moment when a batch is due, because n - f members hold it and its
// quotas are paid, until the company has accepted every slot up to one that orders it. A slow link delays the first
// event, and only a slow proposer the second. Votes go to all members, so another proposer could not speed them up.
type proposerMonitor struct {
	*clock
	peers    *peerGroup
	pool     *batchPool
	sequence *blockSequence
	levels   timeoutLevels

	// startedAt is the earliest time that counts against the proposer. One timeout from then covers both the start
	// of its view, at activatedAt, and the batches that it inherits.
	startedAt, activatedAt time.Duration
	// blocked is true while no proposal can be expected, and idle while no decision can.
	blocked, idle conditionTimer
	// isolated is true while no quorum is connected. No proposer could succeed then, and the latency estimate
	// covers only the nearest members.
	isolated conditionTimer
	// certified is true while every slot is certified. Its end time also moves with each certificate.
	certified conditionTimer
	streams   []streamTimer
	// slowUntil is when the last excessive median expires.
	slowUntil         time.Duration
	redundancyPenalty int
	// uncertifiedViewCount is the number of views that have ended since the last certificate.
	uncertifiedViewCount int
	// successorNumber is its value at the start of the current view.
	successorNumber int
	// longestWait is the longest running turnaround.
	longestWait time.Duration
}

func newProposerMonitor(peers *peerGroup, pool *batchPool, sequence *blockSequence) *proposerMonitor {
	return &proposerMonitor{
		clock: peers.clock, peers: peers, pool: pool, sequence: sequence, startedAt: peers.now,
		certified: conditionTimer{isTrue: true},
		levels:    newTimeoutLevels(len(peers.members), peers.config.FaultCount),
		streams:   make([]streamTimer, len(pool.streams)),
	}
}

func (m *proposerMonitor) getTimeout() time.Duration {
	return m.allowForCongestion(m.getSilenceTimeout())
}

// getSilenceTimeout returns the timeout on links that are not congested.
func (m *proposerMonitor) getSilenceTimeout() time.Duration {
	return m.getBaseTimeout() << m.getDoublingCount()
}

func (m *proposerMonitor) getBaseTimeout() time.Duration {
	return baseTimeout + 6*m.peers.latency.roundTrip + 4*m.peers.latency.commit + 2*m.peers.latency.pacing
}

// getOpeningTimeout returns the time in which the proposer must start its view and order the batches that it inherits.
// Its work is then known and due, so the first f - 2 successors get half of the timeout. Among more views without a
// certificate, the network may be the cause.
func (m *proposerMonitor) getOpeningTimeout() time.Duration {
	if m.successorNumber == 0 || m.successorNumber > m.peers.config.FaultCount-2 {
		return m.getTimeout()
	}
	return m.getTimeout() / 2
}

func (m *proposerMonitor) getDoublingCount() int {
	if excessCount := m.uncertifiedViewCount - m.peers.config.FaultCount; excessCount > 0 {
		return m.levels.level + min(2*excessCount, maxStallDoublingCount)
	}
	return m.levels.level
}

func (m *proposerMonitor) allowForCongestion(limit time.Duration) time.Duration {
	if m.peers.areManyCongested() {
		return congestionFactor * limit
	}
	return limit
}

// getExcessDelay returns how long a proposal may be under way beyond the measured latencies.
func (m *proposerMonitor) getExcessDelay() time.Duration {
	return m.getTimeout() - m.getBaseTimeout()
}

func (m *proposerMonitor) getMedianLimit() time.Duration {
	latency := m.peers.latency
	return (baseMedianLimit + 4*latency.roundTrip + 2*latency.commit + latency.pacing) << m.levels.level
}

// observeStatus takes a change of the engine's status.
func (m *proposerMonitor) observeStatus(previous, current global.Status) {
	if current.ReplacementCount != previous.ReplacementCount {
		m.levels.recordFailure(m.now, previous.Proposer)
		m.slowUntil, m.redundancyPenalty = 0, 0
		m.uncertifiedViewCount++
		m.successorNumber = m.uncertifiedViewCount
		clear(m.streams)
		m.startedAt = m.now
	}
	if current.ReplacementCount != previous.ReplacementCount || current.IsActive != previous.IsActive {
		m.activatedAt = m.now
	}
	if current.CertifiedSlot > previous.CertifiedSlot {
		m.certified.endedAt, m.uncertifiedViewCount = m.now, 0
		m.levels.recordCertificate(m.now, m.getSilenceTimeout())
	}
	m.certified.update(m.now, current.HighestSlot <= current.CertifiedSlot)
}

// getTurnaround returns how long the proposer has owed a batch of stream that was due at dueAt. A full window or a
// company that is behind excuses the lack of a block, but not a block that omits the batch.
func (m *proposerMonitor) getTurnaround(stream int, dueAt time.Duration) time.Duration {
	owedAt := max(dueAt, m.startedAt, m.streams[stream].shareUsed.getEndTime())
	return max(m.sequence.proposedAt-owedAt, m.now-max(owedAt, m.blocked.getEndTime()))
}

// observeBatch takes the end of a turnaround.
func (m *proposerMonitor) observeBatch(stream int, dueAt time.Duration) {
	timer, limit := &m.streams[stream], m.allowForCongestion(m.getMedianLimit())
	if timer.sampleCount == 0 {
		timer.periodStartedAt = m.now
	}
	timer.sampleCount++
	if m.getTurnaround(stream, max(dueAt, m.activatedAt)) > limit {
		timer.lateCount++
	}
	period := max(minMedianPeriod, limitsPerMedian*limit)
	if timer.sampleCount < minMedianSampleCount || m.now < timer.periodStartedAt+period {
		return
	}
	if 2*timer.lateCount > timer.sampleCount {
		m.slowUntil = m.now + 2*period
	}
	timer.sampleCount, timer.lateCount = 0, 0
}

// observeDecision takes the next decided slot.
func (m *proposerMonitor) observeDecision(slot *sequencedSlot) {
	m.idle.endedAt = m.now
	switch {
	case slot.block == nil || slot.block.Digest == global.GapDigest:
	case slot.takenCount > 0 && slot.takenCount == len(slot.block.batches):
		m.redundancyPenalty = max(0, m.redundancyPenalty-1)
	default:
		m.redundancyPenalty += redundantBlockPenalty
	}
}

// findSuspicion returns why the proposer should be replaced, or "". It schedules a Step for the next timeout.
func (m *proposerMonitor) findSuspicion(state orderingState) string {
	m.isolated.update(m.now, !m.peers.isQuorumConnected())
	isExcused := state.isBehind || m.isolated.isTrue
	m.blocked.update(m.now, isExcused || state.IsWindowFull)
	m.idle.update(m.now, isExcused || state.HighestSlot <= state.decidedSlot)
	m.measureWaits()
	timeout := m.getTimeout()
	hasWork := m.longestWait > 0 || !m.idle.isTrue || !state.IsActive
	switch {
	case state.isProposerFaulty:
		return "proven to equivocate"
	case m.isolated.isTrue:
	case hasWork && m.isDown(m.peers.members[state.Proposer], m.getDownTimeout()):
		return "down"
	case !state.IsActive:
		if m.pollDeadline(max(m.startedAt, m.isolated.endedAt) + m.getOpeningTimeout()) {
			return "view change timed out"
		}
	case m.pollDeadline(m.now + timeout - m.longestWait),
		m.longestWait == m.now-m.startedAt && m.pollDeadline(m.startedAt+m.getOpeningTimeout()): // an inherited batch
		return "batch timed out"
	case !m.idle.isTrue && m.pollDeadline(m.getSlotStartTime(state.decidedSlot+1)+timeout):
		return "slot timed out"
	case m.now < m.slowUntil:
		return "persistently slow"
	case m.redundancyPenalty > maxRedundancyPenalty:
		return "blocks are empty or hold replays"
	case !hasWork && !state.isBehind && m.isIdleQuorumBlocked(state):
		return "slot timed out at another member"
	}
	return ""
}

func (m *proposerMonitor) isProposerLate() bool { return m.longestWait > m.getMedianLimit()/2 }

// measureWaits sets longestWait, which is negative while no batch is due.
func (m *proposerMonitor) measureWaits() {
	m.longestWait = -never / 2
	cursors := m.sequence.getCursors()
	for stream := range cursors {
		cursor := &cursors[stream]
		isShareUsed := m.sequence.getOpenWeight(stream, cursor) >= m.sequence.getGuaranteedShare()
		m.streams[stream].shareUsed.update(m.now, isShareUsed)
		entry := m.pool.findEntry(stream, cursor.number+1)
		if entry == nil || entry.quorumAt == never {
			continue
		}
		for _, batch := range entry.variants {
			if batch.isHeld() {
				m.longestWait = max(m.longestWait, m.getTurnaround(stream, cursor.getDueTime(batch)))
			}
		}
	}
}

// getSlotStartTime returns since when only control messages have been needed to decide the first undecided slot.
func (m *proposerMonitor) getSlotStartTime(slot uint64) time.Duration {
	openedAt := max(m.activatedAt, m.idle.getEndTime())
	heldAt := openedAt
	if accepted := m.sequence.findSlot(slot); accepted != nil {
		heldAt = max(heldAt, accepted.acceptedAt) // An announcement opens a slot one commit sooner.
		for _, batch := range accepted.block.batches {
			if entry := m.pool.findEntry(batch.reference.Origin, batch.Number); entry != nil {
				heldAt = max(heldAt, entry.quorumAt)
			}
		}
	}
	return min(heldAt, openedAt+transferTimeoutCount*m.getSilenceTimeout())
}

// isIdleQuorumBlocked reports whether n - f members cannot become idle in this view, which reads of the idle slot need.
// A reserved vote relays no proposal, so a lost announcement can leave up to f members with a slot that no other knows
// of. Those and the members that are down must exceed f, so f faulty members alone replace no proposer.
func (m *proposerMonitor) isIdleQuorumBlocked(state orderingState) bool {
	hasOverdueSlot := func(other *peer) bool {
		return m.isSuspecting(other, state.ReplacementCount) && other.report.HasUnappliedSlot &&
			other.report.AppliedSlot == state.decidedSlot
	}
	if !slices.ContainsFunc(m.peers.others, hasOverdueSlot) {
		return false
	}
	blockedCount := 0
	for _, other := range m.peers.others {
		if hasOverdueSlot(other) || m.isDown(other, m.getDownTimeout()) {
			blockedCount++
		}
	}
	return blockedCount > m.peers.config.FaultCount
}

// isSuspecting reports whether the current heartbeat of other suspects the proposer.
func (m *proposerMonitor) isSuspecting(other *peer, replacementCount uint64) bool {
	report := &other.report
	return report.SuspectsProposer && report.epoch == m.peers.config.Epoch &&
		report.ReplacementCount == replacementCount &&
		m.now < report.receivedAt+m.peers.getHeartbeatInterval()+2*m.getSilenceTimeout()
}

// countSuspectingPeers returns the number of other members whose current heartbeats suspect the proposer.
func (m *proposerMonitor) countSuspectingPeers(replacementCount uint64) int {
	count := 0
	for _, other := range m.peers.others {
		if m.isSuspecting(other, replacementCount) {
			count++
		}
	}
	return count
}
