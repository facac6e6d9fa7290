package simulation

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/agent"
	"github.com/nerova-freight/ledger/internal/agent/wire"
	"github.com/nerova-freight/ledger/test/slowtest"
)

var relayVoterCount = flag.Int("relay-voters", 13, "number of voters in the tests of a participant's connections")

// connectionScenario has one participant, and the most faulty voters that pbft tolerates.
type connectionScenario struct {
	*world
	participant *company
	runner      *agentRunner
	voters      []*company
	faultCount  int
	// While isBusy, the participant writes twice a second.
	isBusy bool
}

// runConnectionScenario starts scenario on a busy chain, once the connections of the rollback check are closed.
func runConnectionScenario(t *testing.T, voterCount int, scenario func(*connectionScenario)) {
	t.Parallel()
	faultCount := (voterCount - 1) / 3
	options := getOptions(t, 4**firstSeed)
	require.NoError(t, runWorld(options, faultCount, slices.Repeat([]int{1}, voterCount), func(w *world) {
		w.waitUntil(settleTimeout, "every node is available", func() bool {
			return !slices.ContainsFunc(w.listNodes(), func(node *node) bool { return !node.process.isAvailable() })
		})
		s := &connectionScenario{world: w, voters: w.companies, faultCount: faultCount, isBusy: true}
		s.participant = w.admitParticipants(1)[0]
		s.runner = s.participant.nodes[0].process.agent
		s.writePeriodically(s.participant)
		w.waitUntil(2*agent.RelayLingerTime, "the participant has three connections", func() bool {
			return len(s.runner.relays) == agent.RelayConnectionCount
		})
		scenario(s)
	}))
}

func (s *connectionScenario) writePeriodically(origin *company) {
	if s.isBusy {
		s.submitRequest(origin, s.newRegistration())
	}
	s.schedule(500*time.Millisecond, func() { s.writePeriodically(origin) })
}

func (s *connectionScenario) stopWriting() {
	s.isBusy = false
	s.waitForResults()
}

func (s *connectionScenario) countHandshakes(duration time.Duration) int {
	countBefore := s.runner.handshakeCount
	s.runFor(duration)
	return s.runner.handshakeCount - countBefore
}

// corruptRelays makes the participant's first faultCount relays faulty, which includes those that it dials later. It
// gets each of their messages after the result of getDelay, or never if that is negative.
func (s *connectionScenario) corruptRelays(getDelay func(wire.Kind) time.Duration) {
	var faulty []*company
	s.frameFilters = append(s.frameFilters, func(from, to *node, messages []wire.Message) bool {
		for _, c := range s.runner.relays {
			if len(faulty) < s.faultCount && !slices.Contains(faulty, c.server.company) {
				faulty = append(faulty, c.server.company)
			}
		}
		if to.company != s.participant || !slices.Contains(faulty, from.company) {
			return true
		}
		for _, message := range messages {
			if delay, frame := getDelay(message.Kind), wire.EncodeFrame([]wire.Message{message}); delay >= 0 {
				s.schedule(delay, func() { s.runner.receiveFrame(from.company.name, frame) })
			}
		}
		return false
	})
}

// withholdEntries is an argument of corruptRelays with which the relays seem healthy, and the chain idle.
func withholdEntries(kind wire.Kind) time.Duration {
	if kind == wire.KindEcho || kind == wire.KindHeartbeat {
		return 0
	}
	return -1
}

// measureDelivery returns the time that a voter's write takes to reach the participant.
func (s *connectionScenario) measureDelivery() time.Duration {
	startedAt := s.now
	s.commitRequest(s.voters[0], s.newRegistration())
	size := uint64(len(s.shared.entries))
	s.waitUntil(time.Minute, "the entry is applied", func() bool { return s.runner.progress.Applied.Size >= size })
	return s.now - startedAt
}

func TestTenWithholdingVotersDelayADeliveryByUnder15Seconds(t *testing.T) {
	slowtest.SkipIfShort(t)
	runConnectionScenario(t, 31, func(s *connectionScenario) {
		s.stopWriting()
		s.corruptRelays(withholdEntries)
		for _, idleTime := range []time.Duration{0, 7 * time.Second} {
			s.runFor(idleTime)
			delay := s.measureDelivery()
			t.Logf("a delivery after %s without a write took %s", idleTime, delay)
			require.Less(t, delay, 15*time.Second)
		}
	})
}

func TestVotersThatWithholdOnAnIdleChainDelayADeliveryByUnder15Seconds(t *testing.T) {
	runConnectionScenario(t, *relayVoterCount, func(s *connectionScenario) {
		s.stopWriting()
		s.corruptRelays(withholdEntries)
		s.runFor(20 * time.Second)
		delay := s.measureDelivery()
		t.Logf("the delivery took %s", delay)
		require.Less(t, delay, 15*time.Second)
	})
}

// Each delivery follows the previous one within 5 s, so only the age of the last slot, up to 8.6 s, shows the delay.
func TestParticipantLeavesRelaysThatDeliverOnlyOldSlots(t *testing.T) {
	runConnectionScenario(t, *relayVoterCount, func(s *connectionScenario) {
		s.stopWriting()
		s.corruptRelays(func(kind wire.Kind) time.Duration {
			if kind == wire.KindDelivery {
				return 4300 * time.Millisecond
			}
			return withholdEntries(kind)
		})
		var writeAsVoter func()
		writeAsVoter = func() {
			s.submitRequest(s.voters[0], s.newRegistration())
			s.schedule(500*time.Millisecond, writeAsVoter)
		}
		writeAsVoter()
		s.runFor(30 * time.Second)
		require.Less(t, s.measureDelivery(), 2*agent.DeliveryInterval)
	})
}

func TestParticipantHasFewConnectionsAndRepeatsNoHandshake(t *testing.T) {
	slowtest.SkipIfShort(t)
	runConnectionScenario(t, *relayVoterCount, func(s *connectionScenario) {
		require.Zero(t, s.countHandshakes(time.Minute), "under load")
		require.Len(t, s.runner.relays, agent.RelayConnectionCount)

		s.stopWriting()
		require.Equal(t, s.faultCount+1-agent.RelayConnectionCount, s.countHandshakes(10*time.Second))
		require.Zero(t, s.countHandshakes(3*time.Minute), "on an idle chain")
		require.Len(t, s.runner.relays, s.faultCount+1)

		for range 3 {
			s.commitRequest(s.participant, s.newRegistration())
			require.Zero(t, s.countHandshakes(10*time.Second), "with rare writes")
		}
		s.isBusy = true
		require.Zero(t, s.countHandshakes(2*time.Minute+2*time.Second), "under load again")
		require.Len(t, s.runner.relays, agent.RelayConnectionCount)
	})
}

func TestCensoringPrimaryCostsOneTimeoutDespiteSlowEchoes(t *testing.T) {
	runConnectionScenario(t, *relayVoterCount, func(s *connectionScenario) {
		s.stopWriting()
		primary := s.findPrimary(s.participant)
		s.frameFilters = append(s.frameFilters, func(from, _ *node, messages []wire.Message) bool {
			return from.company != primary || messages[0].Kind != wire.KindEcho
		})
		s.runFor(4 * time.Second)
		primary.behavior.Modes = []string{"censor-relay"}
		delay := s.measureCommit(s.participant)
		t.Logf("the censored write took %s", delay)
		require.Less(t, delay, time.Second)
		require.Less(t, s.measureCommit(s.participant), 200*time.Millisecond)
	})
}

func TestIdleQueryIsAnsweredDespiteSilentRelays(t *testing.T) {
	for _, hasFaults := range []bool{false, true} {
		t.Run(fmt.Sprint("faults=", hasFaults), func(t *testing.T) {
			runConnectionScenario(t, *relayVoterCount, func(s *connectionScenario) {
				s.stopWriting()
				var queried []*company
				s.observeMessages(func(from, to *company, message wire.Message) {
					if from != s.participant || message.Kind != wire.KindIdleQuery {
						return
					}
					if !slices.Contains(queried, to) {
						queried = append(queried, to)
					}
					if idle, _ := wire.DecodeIdleSlot(message.Body); !hasFaults || slices.Index(queried, to) >= s.faultCount {
						idle.Slot, idle.Time = uint64(len(s.checkpoints)), s.getTime().UnixMilli()+1
						s.runner.receiveFrame(to.name, wire.EncodeFrame([]wire.Message{{Kind: wire.KindIdleSlot, Body: idle.Encode()}}))
					}
				})
				askedAt, expectedCount := s.now-s.runner.startedAt, s.faultCount+1
				s.runner.addInput(s.runner.core.RequestIdleTime)
				if hasFaults {
					s.runFor(time.Second)
					require.Zero(t, s.runner.core.GetStatus().IdleAt)
					s.runner.addInput(s.runner.core.RequestIdleTime)
					expectedCount += s.faultCount
				}
				s.waitUntil(100*time.Millisecond, "the idle time is confirmed", func() bool {
					return s.runner.core.GetStatus().IdleAt >= askedAt
				})
				require.Len(t, queried, expectedCount)
			})
		})
	}
}

func TestParticipantCallsOnlyVotersThatAreDownUnreachable(t *testing.T) {
	runConnectionScenario(t, *relayVoterCount, func(s *connectionScenario) {
		s.stopWriting()
		listUnreachable := func() (names []string) {
			for _, company := range s.runner.core.GetStatus().Companies {
				if company.IsUnreachable() {
					names = append(names, company.Name)
				}
			}
			return names
		}
		require.False(t, s.runUntil(10*time.Second, func() bool { return listUnreachable() != nil }))
		require.Empty(t, s.runner.core.GetStatus().StallCause)

		first := s.runner.relays[0].server.company
		first.nodes[0].killProcess()
		s.runFor(agent.RelayLingerTime + 5*time.Second)
		require.Subset(t, []string{first.name}, listUnreachable())
		require.Zero(t, s.countHandshakes(10*time.Second))
		require.LessOrEqual(t, len(s.runner.relays), s.faultCount+2)

		// The participant is connected to only one of the voters that stop next, and has no batch to send.
		stopped := []*company{first, s.runner.relays[0].server.company}
		for _, voter := range s.voters {
			if len(stopped) <= s.faultCount && voter != first && !s.runner.isRelaySelected(voter) {
				stopped = append(stopped, voter)
			}
		}
		var expected []string
		for _, voter := range stopped {
			voter.nodes[0].killProcess()
			expected = append(expected, voter.name)
		}
		for _, duration := range []time.Duration{3 * time.Second, 2 * agent.RelayLingerTime} {
			s.runFor(duration)
			require.ElementsMatch(t, expected, listUnreachable())
			require.Contains(t, s.runner.core.GetStatus().StallCause,
				fmt.Sprintf("%d of the %d voters are unreachable", s.faultCount+1, len(s.voters)))
		}
	})
}
