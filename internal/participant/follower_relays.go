package participant

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/agent"
)

// followerRelays selects the voters that a participant's node dials while it has no agent. So the node needs no
// handshake once it leads, and knows whether it is fit to.
type followerRelays struct {
	selected []string
	// unreachableCount is that of the last call. All voters are dialed before dialAllUntil.
	unreachableCount int
	dialAllUntil     time.Time
}

// selectVoters returns agent.RelayConnectionCount voters, and prefers connected ones. After a voter has failed it
// returns all, to find out whether more than f are unreachable, and for as long as they are. Otherwise a leader that
// knows of an outage would hand over to a follower that does not, without end.
func (s *followerRelays) selectVoters(
	now time.Time, config *consortium.Config, connected, unreachable []string,
) []string {
	var voters []string
	for _, index := range rand.Perm(len(config.Members)) {
		voters = append(voters, config.Members[index].Name)
	}
	reachable := slices.DeleteFunc(slices.Clone(voters),
		func(name string) bool { return slices.Contains(unreachable, name) })
	unreachableCount := len(voters) - len(reachable)
	if unreachableCount > min(s.unreachableCount, config.FaultCount) {
		s.dialAllUntil = now.Add(agent.RelayLingerTime)
	}
	if s.unreachableCount = unreachableCount; now.Before(s.dialAllUntil) {
		s.selected = nil
		return voters
	}
	getRank := func(name string) int {
		switch {
		case slices.Contains(s.selected, name):
			return 0
		case slices.Contains(connected, name):
			return 1
		}
		return 2
	}
	slices.SortStableFunc(reachable, func(a, b string) int { return getRank(a) - getRank(b) })
	s.selected = reachable[:min(len(reachable), agent.RelayConnectionCount)]
	return s.selected
}
