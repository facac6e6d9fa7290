package participant

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/internal/agent"
)

func TestFollowerDialsAllVotersOnlyAfterAFailureAndDuringAnOutage(t *testing.T) {
	config := consortiumtest.New("pbft", 10, 3).Config
	var follower followerRelays
	var selected, down []string
	now := time.Unix(1, 0)
	runFor := func(duration time.Duration) {
		for end := now.Add(duration); now.Before(end); now = now.Add(time.Second) {
			isDown := func(name string) bool { return slices.Contains(down, name) }
			connected := slices.DeleteFunc(slices.Clone(selected), isDown)
			unreachable := slices.DeleteFunc(slices.Clone(selected), func(name string) bool { return !isDown(name) })
			selected = follower.selectVoters(now, config, connected, unreachable)
		}
	}
	runFor(time.Second)
	first := selected
	require.Len(t, first, agent.RelayConnectionCount)
	runFor(time.Hour)
	require.ElementsMatch(t, first, selected)

	down = first[:1]
	runFor(time.Second)
	require.Len(t, selected, len(config.Members))
	runFor(agent.RelayLingerTime)
	require.Len(t, selected, agent.RelayConnectionCount)
	require.NotContains(t, selected, down[0])

	down = slices.Concat(down, selected)
	runFor(time.Hour)
	require.Len(t, selected, len(config.Members))

	down = down[1:]
	runFor(agent.RelayLingerTime)
	require.Len(t, selected, agent.RelayConnectionCount)
}

func TestFormerLeaderKeepsThreeOfItsConnections(t *testing.T) {
	config := consortiumtest.New("pbft", 31, 10).Config
	connected := []string{"company3", "company5", "company8", "company13"}
	selected := new(followerRelays).selectVoters(time.Now(), config, connected, nil)
	require.Len(t, selected, agent.RelayConnectionCount)
	require.Subset(t, connected, selected)
}
