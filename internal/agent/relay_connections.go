package agent

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/nerova-freight/ledger/consortium"
)

const (
	// RelayConnectionCount is the number of voters to which a participant's node stays connected: the primary, and the
	// two relays of the first retransmission.
	RelayConnectionCount = 3
	// RelayLingerTime is how long a connection stays open after it was last needed. It exceeds the time in which the
	// retransmissions of one batch go through 31 voters, so that an outage causes no repeated handshakes.
	RelayLingerTime = 30 * time.Second
	// staleSlotAge is the age of the last certified slot from which f + 1 voters are polled. Fewer cannot tell an idle
	// chain from one that they all withhold. Each participant adds up to maxStaleJitter, so that they do not dial at once.
	staleSlotAge   = 5 * time.Second
	maxStaleJitter = 2 * time.Second
	// witnessLingerTime replaces RelayLingerTime for those voters, because a chain can be idle again and again.
	witnessLingerTime = 2 * time.Minute
	// baseDialTimeout and handshakeRoundTripCount give the time after which a dialed voter counts as unreachable.
	baseDialTimeout         = time.Second
	handshakeRoundTripCount = 4
	// longFetchTime is the duration of a fetch from which it uses every voter.
	longFetchTime = time.Second
)

// dialState is what a participant's Core keeps about its connection to a voter. It outlasts an epoch.
type dialState struct {
	// isDialed reports that the voter is in the last Output.Relays, and has been since dialedAt.
	isDialed              bool
	dialedAt, neededUntil time.Duration
	// roundTrip is the last estimate from any connection, or 0.
	roundTrip time.Duration
}

// keepDialed makes a participant dial voter, and keep the connection for duration.
func (g *peerGroup) keepDialed(voter *peer, duration time.Duration) {
	voter.dial.neededUntil = max(voter.dial.neededUntil, g.now+duration)
}

// relayConnections selects the voters to which a participant's leader is connected
// (journal/participant-connections.md).
type relayConnections struct {
	peers  *peerGroup
	relays *relaySelector
	// slotTime is the time of the last certified slot by the node's own clock, or the start of the epoch. So voters gain
	// nothing by delivering old slots one at a time.
	slotTime time.Duration
	staleAge time.Duration
	// checkedFailureCount is the lowest number of unreachable voters since checkFailures last dialed all.
	checkedFailureCount int
	isPublished         bool
}

func newRelayConnections(peers *peerGroup, relays *relaySelector, random rand.Source) *relayConnections {
	jitter := time.Duration(rand.New(random).Int64N(int64(maxStaleJitter)))
	return &relayConnections{peers: peers, relays: relays, slotTime: peers.now, staleAge: staleSlotAge + jitter}
}

// isReachabilityUnknown reports that voter is not dialed, or has not had the time for its handshake.
func (c *relayConnections) isReachabilityUnknown(voter *peer) bool {
	timeout := baseDialTimeout + handshakeRoundTripCount*c.peers.latency.roundTrip
	return !voter.isConnected && (!voter.dial.isDialed || c.peers.now < voter.dial.dialedAt+timeout)
}

// dialFirst keeps the preferred voters dialed for duration, up to the one that makes count which have not failed.
func (c *relayConnections) dialFirst(count int, duration time.Duration) {
	for _, index := range c.relays.listByPreference() {
		voter := c.relays.order[index].peer
		c.peers.keepDialed(voter, duration)
		if c.isReachabilityUnknown(voter) || c.relays.isUsable(voter) && voter.answersPolls(c.peers.now) {
			if count--; count == 0 {
				return
			}
		}
	}
}

func (c *relayConnections) dialAll() { c.dialFirst(len(c.relays.order), RelayLingerTime) }

// dialWitnesses dials f + 1 voters, of which one is correct.
func (c *relayConnections) dialWitnesses() {
	c.dialFirst(c.peers.config.FaultCount+1, witnessLingerTime)
}

func (c *relayConnections) isStale() bool { return c.peers.pollDeadline(c.slotTime + c.staleAge) }

// checkFailures dials all voters if more than f may be unreachable, so that the status can name them. A voter that
// stays down causes that only once.
func (c *relayConnections) checkFailures() {
	failureCount := 0
	for _, voter := range c.peers.others {
		if !c.isReachabilityUnknown(voter) && !voter.answersPolls(c.peers.now) {
			failureCount++
		}
	}
	c.checkedFailureCount = min(c.checkedFailureCount, failureCount)
	if failureCount > c.peers.config.FaultCount ||
		failureCount > c.checkedFailureCount && (c.isStale() || failureCount >= RelayConnectionCount) {
		c.checkedFailureCount = failureCount
		c.dialAll()
	}
}

// takeSelection returns Output.Relays.
func (c *relayConnections) takeSelection() (names []string) {
	hasChanged := !c.isPublished
	for _, voter := range c.peers.others {
		if state := &voter.dial; state.isDialed != (c.peers.now < state.neededUntil) {
			state.isDialed, state.dialedAt, hasChanged = !state.isDialed, c.peers.now, true
		}
	}
	c.isPublished = true
	for _, voter := range c.peers.others {
		if hasChanged && voter.dial.isDialed {
			names = append(names, voter.name)
		}
	}
	return names
}

// selectConnections dials the voters that the participant's present state needs.
func (p *participant) selectConnections() {
	c := p.connections
	c.dialFirst(RelayConnectionCount, RelayLingerTime)
	if p.sender.sentCount > 0 {
		p.group.keepDialed(p.sender.recipient, RelayLingerTime)
	}
	if p.sender.timeoutCount == 1 {
		c.dialFirst(1+countResendRelays(2), RelayLingerTime)
	}
	if c.isStale() || p.lag.isLagging || p.lacksRemovalProof() {
		c.dialWitnesses()
	}
	// The fetch of a removed participant is refused until its readmission.
	isFetchLong := p.fetcher.target.Slot != 0 && p.row.Status != consortium.ParticipantRemoved &&
		p.pollDeadline(p.fetcher.gapAt+longFetchTime)
	if p.rollbackCheck != nil || p.certifier.isFrozen || p.sender.timeoutCount > 1 || isFetchLong {
		c.dialAll()
	}
	c.checkFailures()
	p.output.Relays = c.takeSelection()
}

// estimateRelayLatency replaces estimateLatency for a participant, whose few connections may all be to faulty voters.
// It omits the f longest round trips that it has ever measured. The present connections limit an outdated result.
func (g *peerGroup) estimateRelayLatency() {
	var roundTrips []time.Duration
	var longestPresent time.Duration
	for _, voter := range g.others {
		if voter.isConnected {
			voter.dial.roundTrip = voter.roundTrip.getUpperEstimate(g.now)
			longestPresent = max(longestPresent, voter.dial.roundTrip)
		}
		roundTrips = append(roundTrips, voter.dial.roundTrip)
	}
	slices.Sort(roundTrips)
	g.latency.roundTrip = min(roundTrips[g.config.GetQuorum()-1], longestPresent)
	g.latency.pacing = g.computePacing(g.latency.roundTrip, len(g.others))
}

// answersPolls reports whether a participant is connected to the voter, and no echo of it is overdue.
func (p *peer) answersPolls(now time.Duration) bool {
	return p.isConnected && p.roundTrip.getUpperEstimate(now) < stallThreshold+p.roundTrip.peak.value
}
