package agent

import (
	"math/rand/v2"
	"slices"
	"time"
)

const (
	// A batch times out after baseRelayTimeout and twice the expected or the average latency.
	baseRelayTimeout = 400 * time.Millisecond
	// A relay is persistently slow if maxSlowBatchCount consecutive batches took baseRelayLatency longer than expected.
	baseRelayLatency  = 200 * time.Millisecond
	maxSlowBatchCount = 8
	// A voter that has timed out is avoided for relayPenalty times the number of its timeouts, up to maxRelayPenalty.
	relayPenalty    = time.Minute
	maxRelayPenalty = time.Hour
)

type relayRating struct {
	*peer
	timeoutCount int
	avoidedUntil time.Duration
}

// relaySelector chooses a participant's primary: the voter that relays its batches and delivers its entries. It goes
// through the voters in a random order of its own, so that no voter's claim can attract the participants.
type relaySelector struct {
	peers *peerGroup
	order []relayRating
	// primaryIndex is an index in order, which last changed at replacedAt.
	primaryIndex   int
	replacedAt     time.Duration
	averageLatency movingAverage
	slowBatchCount int
}

func newRelaySelector(peers *peerGroup, random rand.Source) *relaySelector {
	s := &relaySelector{peers: peers}
	var disconnected []relayRating // They come last, so that a new epoch or leader keeps its connections.
	for _, index := range rand.New(random).Perm(len(peers.others)) {
		if relay := (relayRating{peer: peers.others[index]}); relay.isConnected {
			s.order = append(s.order, relay)
		} else {
			disconnected = append(disconnected, relay)
		}
	}
	s.order = append(s.order, disconnected...)
	return s
}

func (s *relaySelector) getPrimary() *peer { return s.order[s.primaryIndex].peer }

func (s *relaySelector) isUsable(relay *peer) bool {
	return relay.isConnected && s.peers.now >= relay.suspendedUntil && !relay.report.isForked
}

// listByPreference returns the indexes in order of the primary and of the voters after it, with the avoided ones last.
func (s *relaySelector) listByPreference() []int {
	preferred, avoided := append(make([]int, 0, len(s.order)), s.primaryIndex), []int(nil)
	for offset := 1; offset < len(s.order); offset++ {
		index := (s.primaryIndex + offset) % len(s.order)
		if s.peers.now < s.order[index].avoidedUntil {
			avoided = append(avoided, index)
		} else {
			preferred = append(preferred, index)
		}
	}
	return append(preferred, avoided...)
}

// listAlternates returns the usable voters of listByPreference, without the primary.
func (s *relaySelector) listAlternates() []int {
	return slices.DeleteFunc(s.listByPreference()[1:], func(index int) bool { return !s.isUsable(s.order[index].peer) })
}

// findNextConnected returns the index in order of the first connected voter after index, or index.
func (s *relaySelector) findNextConnected(index int) int {
	for offset := 1; offset < len(s.order); offset++ {
		if next := (index + offset) % len(s.order); s.order[next].isConnected {
			return next
		}
	}
	return index
}

func (s *relaySelector) replacePrimary(reason string) {
	if alternates := s.listAlternates(); len(alternates) > 0 {
		s.peers.logger.Debug("changing the relay", "from", s.getPrimary().name, "to", s.order[alternates[0]].name,
			"reason", reason)
		s.primaryIndex, s.replacedAt, s.slowBatchCount = alternates[0], s.peers.now, 0
	}
}

func (s *relaySelector) replaceUnusablePrimary() {
	if !s.isUsable(s.getPrimary()) {
		s.replacePrimary("it is disconnected or suspended")
	}
}

// reportTimeout replaces the primary, and avoids it.
func (s *relaySelector) reportTimeout(reason string) {
	s.avoidRelay(s.primaryIndex)
	s.replacePrimary(reason)
}

func (s *relaySelector) avoidRelay(index int) {
	relay := &s.order[index]
	relay.timeoutCount++
	relay.avoidedUntil = s.peers.now + min(time.Duration(relay.timeoutCount)*relayPenalty, maxRelayPenalty)
}

// getExpectedLatency returns the time from sending a batch to applying it that distance and commits explain.
func (s *relaySelector) getExpectedLatency() time.Duration {
	return 2 * s.peers.latency.getDecisionTime()
}

func (s *relaySelector) getTimeout() time.Duration {
	return baseRelayTimeout + 2*max(s.getExpectedLatency(), s.averageLatency.value)
}

// observeLatency takes the time from the last transmission of a batch to its apply. The limit does not depend on the
// average, which the primary can raise step by step.
func (s *relaySelector) observeLatency(latency time.Duration) {
	s.averageLatency.observe(latency)
	if latency <= baseRelayLatency+s.getExpectedLatency() {
		s.slowBatchCount = 0
	} else if s.slowBatchCount++; s.slowBatchCount >= maxSlowBatchCount {
		s.replacePrimary("it is persistently slow")
	}
}
