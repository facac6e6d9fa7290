package companylog

import (
	"time"

	"github.com/nerova-freight/ledger/consensus/local"
)

// No timeout can tell a leader with slow links from a company in which all links are slow. A follower whose link to
// the leader stays busy therefore measures its links to all other followers at once. It deposes the leader if a quorum
// has such busy links, and receives from this follower minSpeedup times as fast. Safety does not depend on it.

const (
	minSpeedup = 4
	// A link is busy after minBusyDuration of incomplete messages, with no gap over maxTransferGap.
	minBusyDuration = time.Second
	maxTransferGap  = 250 * time.Millisecond
	// From maxSlowBytesPerSecond on, processors limit a transfer as often as links do, and a probe adds to their load.
	maxSlowBytesPerSecond = 8 << 20
	// A probe has what the leader's link carries in a second, within these bounds.
	minProbeBytes = 4 << 10
	maxProbeBytes = 4 << 20
	// The interval between the probes of one term doubles within these bounds.
	minProbeInterval = 8 * time.Second
	maxProbeInterval = time.Minute
	// A deposition has not helped if the next leader's link is busy within depositionSettleTime. Each such one in a row
	// quadruples the time for which a link must be busy, so that a message of any duration is delivered.
	depositionSettleTime = 10 * time.Second
	maxDepositionCount   = 8
	// minDepositionPenalty is how long a deposed node stays a follower although it is preferred.
	minDepositionPenalty = time.Minute
)

type linkProbe struct {
	id      uint64
	padding []byte
}

type linkProbeReply struct {
	id uint64
	// leaderBytesPerSecond is the sender's leaderLink.getSlowRate.
	leaderBytesPerSecond uint64
}

func (*linkProbe) getType() messageType      { return typeLinkProbe }
func (*linkProbeReply) getType() messageType { return typeLinkProbeReply }

func (m *linkProbe) visitFields(c *fieldCoder) {
	c.visitUints(&m.id)
	c.visitBytes(&m.padding)
}

func (m *linkProbeReply) visitFields(c *fieldCoder) { c.visitUints(&m.id, &m.leaderBytesPerSecond) }

// transferMeter measures one direction of a link from startTime to endTime, a period of incomplete messages.
type transferMeter struct {
	startTime, endTime time.Time
	// These sums cover the last seconds of the period.
	byteCount                 uint64
	busyDuration, gapDuration time.Duration
}

func (m *transferMeter) recordProgress(now time.Time, progress *transferProgress) {
	startTime := now.Add(-progress.duration)
	if gap := startTime.Sub(m.endTime); gap > maxTransferGap {
		*m = transferMeter{startTime: startTime}
	} else {
		m.gapDuration += max(0, gap)
	}
	m.endTime, m.byteCount, m.busyDuration = now, m.byteCount+progress.byteCount, m.busyDuration+progress.duration
	if m.busyDuration > 2*minBusyDuration {
		m.byteCount, m.busyDuration, m.gapDuration = m.byteCount/2, m.busyDuration/2, m.gapDuration/2
	}
}

// getSlowRate returns the bytes per second of a link that is busy and slow, and otherwise 0.
func (m *transferMeter) getSlowRate(now time.Time) uint64 {
	// The end of each message is not reported, and counts as a gap.
	if m.busyDuration < minBusyDuration || m.gapDuration > m.busyDuration || now.Sub(m.endTime) > 2*maxTransferGap {
		return 0
	}
	if rate := uint64(float64(m.byteCount) / m.busyDuration.Seconds()); rate < maxSlowBytesPerSecond {
		return max(1, rate)
	}
	return 0
}

// leaderLink is what a follower has measured in one term.
type leaderLink struct {
	term              uint64
	inbound, outbound transferMeter

	// The other fields describe the last probe.
	probeID, probeBytes uint64
	probeTime           time.Time
	probeInterval       time.Duration
	isFastReceiver      map[string]bool
}

// getSlowRate returns that of the slower busy direction, and since when that is busy.
func (l *leaderLink) getSlowRate(now time.Time) (bytesPerSecond uint64, startTime time.Time) {
	inbound, outbound := l.inbound.getSlowRate(now), l.outbound.getSlowRate(now)
	if inbound == 0 || outbound != 0 && outbound < inbound {
		return outbound, l.outbound.startTime
	}
	return inbound, l.inbound.startTime
}

// depositionHistory outlasts the terms.
type depositionHistory struct {
	// last is the zero value before the first deposition.
	last     resignation
	lastTime time.Time
}

func (c *Core) getLeaderLink() *leaderLink {
	if c.leaderLink.term != c.saved.Term {
		c.leaderLink = leaderLink{term: c.saved.Term}
	}
	return &c.leaderLink
}

// countFutileDepositions is given the time since which the leader's link is busy.
func (h *depositionHistory) countFutileDepositions(busyTime time.Time) uint64 {
	if busyTime.Sub(h.lastTime) > depositionSettleTime {
		return 0
	}
	return min(h.last.futileCount, maxDepositionCount)
}

func (c *Core) probeLinksIfDue() {
	link := c.getLeaderLink()
	rate, busyTime := link.getSlowRate(c.now)
	if rate == 0 || c.now.Sub(busyTime) < minBusyDuration<<(2*c.depositions.countFutileDepositions(busyTime)) ||
		c.now.Sub(link.probeTime) < link.probeInterval || c.diskState != diskVerified ||
		!c.membership.IsVoter(c.saved.replicaID) {
		return
	}
	link.probeID, link.probeBytes = c.generateNonce(), min(max(rate, minProbeBytes), maxProbeBytes)
	link.probeTime, link.probeInterval = c.now, min(max(2*link.probeInterval, minProbeInterval), maxProbeInterval)
	link.isFastReceiver = map[string]bool{c.options.NodeName: true}
	probe := &linkProbe{link.probeID, make([]byte, link.probeBytes)}
	for _, member := range c.saved.configuration.members {
		if member.Name != c.options.NodeName && member.Name != c.election.leader {
			c.sendMessage(member.Name, probe)
		}
	}
}

func (c *Core) handleLinkProbe(from string, probe *linkProbe) {
	if rate, _ := c.getLeaderLink().getSlowRate(c.now); rate != 0 && c.diskState == diskVerified {
		c.sendMessage(from, &linkProbeReply{probe.id, rate})
	}
}

func (c *Core) handleLinkProbeReply(from string, reply *linkProbeReply) {
	link := c.getLeaderLink()
	rate, busyTime := link.getSlowRate(c.now)
	if link.probeID == 0 || reply.id != link.probeID || rate == 0 || c.election.leader == "" {
		return
	}
	duration := c.now.Sub(link.probeTime) - c.monitor.GetRoundTrip(from)
	link.isFastReceiver[from] =
		float64(link.probeBytes) >= minSpeedup*float64(max(rate, reply.leaderBytesPerSecond))*duration.Seconds()
	isFastReceiver := func(id local.ReplicaID) bool { return link.isFastReceiver[c.saved.configuration.findNode(id)] }
	if c.membership.HasQuorum(isFastReceiver) {
		target := handover{successor: c.options.NodeName, futileCount: c.depositions.countFutileDepositions(busyTime) + 1}
		c.handleResignation(&resignation{term: c.saved.Term, handover: target, deposedNode: c.election.leader})
	}
}

// recordDeposition runs on every node that receives m. A slow link shows only under a leader's load, so without a
// penalty a preferred node would take the role back.
func (c *Core) recordDeposition(m *resignation) {
	if m.deposedNode == "" || m.term <= c.depositions.last.term {
		return
	}
	c.depositions = depositionHistory{last: *m, lastTime: c.now}
	c.logger.Warn("the leader is deposed for its slow links", "leader", m.deposedNode, "successor", m.successor)
	if m.deposedNode == c.options.NodeName {
		c.monitor.StartPenalty(c.now, minDepositionPenalty)
		if c.leadership != nil && c.leadership.term == m.term {
			c.restartEngine()
		}
	}
}

// repeatDeposition runs at each election timeout. This node ignores the deposed leader, which may not know yet.
func (c *Core) repeatDeposition() {
	if last := c.depositions.last; last.deposedNode != "" && last.term == c.saved.Term {
		c.sendMessage(last.deposedNode, &last)
	}
}
