package leadership

import (
	"context"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/agent"
	"github.com/nerova-freight/ledger/internal/agent/wire"
	"github.com/nerova-freight/ledger/internal/assembly/assemblytest"
	"github.com/nerova-freight/ledger/internal/company/companylog"
	"github.com/nerova-freight/ledger/internal/network/peercall"
	"github.com/nerova-freight/ledger/internal/network/peercall/peercalltest"
)

// A participant takes an empty list for proof that the voter holds none of its batches.
func TestFollowerTellsAnEmptyListOfHeldBatchesFromNoAnswer(t *testing.T) {
	source, _ := assemblytest.OpenService(t, assemblytest.CreateSettings(t, "node1"))
	source.HandleStatus(companylog.Status{Leader: "node2", Term: 1})
	network := new(peercalltest.Network)
	newProxy := func(name string) *AgentProxy {
		return NewAgentProxy(ProxyOptions{
			NodeName: name, Service: source, Mesh: network.NewEndpoint(name), GetAgent: func() *agent.Runner { return nil },
		})
	}
	follower := newProxy("node1")
	require.Nil(t, follower.FetchHeldBatches(t.Context()), "the leader is unreachable")
	newProxy("node2")
	require.Nil(t, follower.FetchHeldBatches(t.Context()), "the leader has no agent yet")
	_, isKnown := follower.FetchIdleSlot(t.Context())
	require.False(t, isKnown)

	for _, held := range []map[string]wire.HeldBatch{
		nil, {}, {"participant1": {Number: math.MaxUint64, Digest: [32]byte{1}, Signature: [64]byte{63: 2}}},
	} {
		heldBatchesService.Handle(network.NewEndpoint("node2"),
			func(context.Context, string, peercall.None) (map[string]wire.HeldBatch, error) { return held, nil })
		require.Equal(t, held, follower.FetchHeldBatches(t.Context()))
	}
}
