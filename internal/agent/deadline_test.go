package agent_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/agent"
	"github.com/nerova-freight/ledger/internal/agent/wire"
	"github.com/nerova-freight/ledger/test/knownbug"
)

// measureBlockAge sends a handoff with a deadline during an outage of a minute, in which the messages that isDropped
// selects are lost. It returns the age of the handoff's block when that is certified.
func measureBlockAge(n *network, isDropped func(from, to int, kind wire.Kind) bool) time.Duration {
	n.runFor(time.Second)
	n.filter = func(from, to int, message wire.Message) bool { return !isDropped(from, to, message.Kind) }
	origin := n.companies[1]
	origin.contractName = custody.Name
	handoff := custody.Operation{
		Kind: custody.KindHandoff, Container: "CSQU3054383", Company: "company2",
		Deadline: wallEpoch.Add(n.now + time.Second).UnixMilli(),
	}
	payload, err := handoff.Encode()
	require.NoError(n.t, err)
	origin.submitPayloads(payload)
	n.runFor(time.Minute)
	require.NotEmpty(n.t, origin.pending)
	n.filter = nil
	n.requireSettled(time.Minute)
	return wallEpoch.Add(n.now).Sub(time.UnixMilli(origin.progress.SharedTime))
}

func TestHandoffWithADeadlineIsDatedAfterAnOutageThatStartedBeforeIt(t *testing.T) {
	runOnEngines(t, 4, func(t *testing.T, n *network) {
		age := measureBlockAge(n, func(from, to int, _ wire.Kind) bool { return from >= 2 || to >= 2 })
		require.Less(t, age, time.Second)
	})
}

// The block has a quorum of votes when the outage starts, so no later view may replace it.
func TestHandoffWithADeadlineIsDatedAfterAnOutageThatInterruptsItsVotes(t *testing.T) {
	runOnEngines(t, 4, func(t *testing.T, n *network) {
		age := measureBlockAge(n, func(_, _ int, kind wire.Kind) bool { return kind == wire.KindShare })
		knownbug.ExpectFailure(t, func(t require.TestingT) { require.Less(t, age, agent.ClockTolerance) })
	})
}
