package agent_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consensus/global"
	"github.com/nerova-freight/ledger/consensus/global/pbft"
	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/internal/agent"
	"github.com/nerova-freight/ledger/internal/agent/wire"
	"github.com/nerova-freight/ledger/internal/testing/fault"
	"github.com/nerova-freight/ledger/ledger"
)

// Three companies in turn get no messages of the engine or signatures for longer than the timeout.
func TestUnrelatedTimeoutsDoNotAddUp(t *testing.T) {
	runOnEngines(t, 9, func(t *testing.T, n *network) {
		hasSuspected := map[int]bool{}
		for _, deaf := range []int{3, 4, 5} {
			n.filter = func(from, to int, message wire.Message) bool {
				heartbeat, _ := wire.DecodeHeartbeat(message.Body)
				if message.Kind == wire.KindHeartbeat && heartbeat.SuspectsProposer {
					hasSuspected[from] = true
				}
				return to != deaf || message.Kind != wire.KindEngine && message.Kind != wire.KindShare &&
					message.Kind != wire.KindCertificate
			}
			n.runLoad(600*time.Millisecond, 200*time.Millisecond, 1)
			n.filter = nil
			n.runLoad(time.Second, 200*time.Millisecond, 1)
		}
		require.Len(t, hasSuspected, 3)
		n.requireSettled(time.Second)
		n.requireView(0)
	})
}

func TestAgentsWithSlowStepsReplaceACensor(t *testing.T) {
	runOnEngines(t, 4, func(t *testing.T, n *network) {
		n.setByzantine(fault.Byzantine{Modes: []string{"censor"}}, 0)
		for _, c := range n.companies[1:] {
			c.stepInterval = 900 * time.Millisecond
		}
		n.companies[3].submit(1)
		n.requireSettled(time.Minute)
		require.Positive(t, n.companies[3].core.GetStatus().View)
	})
}

// A commit exceeds both the cap of the measured latencies and the tolerance for a block's age.
func TestViewChangeEndsHoweverSlowTheDisksAre(t *testing.T) {
	runOnEngines(t, 4, func(t *testing.T, n *network) {
		n.runFor(time.Second)
		n.companies[0].stopAgent()
		for _, c := range n.companies {
			c.logDelay = 15 * time.Second
		}
		n.companies[3].submit(1)
		n.requireSettled(time.Hour)
	})
}

// viewPerBlock is pbft with a view that advances with each certified block.
type viewPerBlock struct{ global.Engine }

func (e viewPerBlock) GetStatus() global.Status {
	status := e.Engine.GetStatus()
	status.View += status.CertifiedSlot
	return status
}

var viewPerBlockFactory = global.Factory{
	Name: "view-per-block",
	New: func(config global.Config) (global.Engine, error) {
		engine, err := pbft.Factory.New(config)
		return viewPerBlock{engine}, err
	},
}

func TestCensorIsReplacedWhenTheViewAdvancesWithEachBlock(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, consortiumtest.New(viewPerBlockFactory.Name, 4, 1))
	n.setByzantine(fault.Byzantine{Modes: []string{"censor"}}, 0)
	n.runLoad(2*time.Second, 50*time.Millisecond, 2, 3)
	require.Len(t, n.companies[3].latencies, 40)
	require.Less(t, n.takeMaxLatency(), 500*time.Millisecond)
}

func TestCensorThatKeepsTheWindowFullIsReplaced(t *testing.T) {
	runOnEngines(t, 4, func(t *testing.T, n *network) {
		n.runFor(time.Second)
		proposer, victim := n.companies[0], n.companies[3]
		n.filter = func(_, to int, message wire.Message) bool { return to != 0 || message.Kind != wire.KindBatch }
		victim.submit(1)
		for slot, end := uint64(1), n.now+time.Second; len(victim.pending) > 0; n.runFor(40 * time.Millisecond) {
			require.Less(t, n.now, end)
			for ; slot <= victim.progress.Certificate.Slot+2*agent.Window; slot++ {
				batches := []ledger.Batch{proposer.signBatch(slot, 1, 0)}
				proposer.injectProposal(slot, ledger.Block{Time: wallEpoch.Add(n.now).UnixMilli(), Batches: batches})
			}
			for _, c := range n.companies {
				c.logDelay = 20 * time.Millisecond
			}
		}
	})
}

// Each block has a batch that only company 1 was sent, so the others are always fetching one.
func TestCensorThatKeepsVotersFetchingIsReplaced(t *testing.T) {
	runOnEngines(t, 4, func(t *testing.T, n *network) {
		n.delay = 10 * time.Millisecond
		n.runFor(time.Second)
		proposer, victim := n.companies[0], n.companies[3]
		n.filter = func(from, to int, message wire.Message) bool {
			return message.Kind != wire.KindBatch || to != 0 && (from != 0 || to == 1)
		}
		victim.submit(1)
		for slot := uint64(1); len(victim.pending) > 0; slot++ {
			require.Less(t, slot, uint64(200))
			batch := proposer.signBatch(slot, 1, 0)
			reference := wire.NewBatchReference(n.Config, 0, &batch, batch.ComputeDigest())
			for to := 2; to < len(n.companies); to++ {
				proposer.injectMessage(
					to,
					wire.KindAcknowledgement,
					wire.EncodeReferences(n.Config, []wire.BatchReference{reference}),
				)
			}
			proposer.injectProposal(
				slot,
				ledger.Block{Time: wallEpoch.Add(n.now).UnixMilli(), Batches: []ledger.Batch{batch}},
			)
			n.runFor(5 * time.Millisecond)
		}
	})
}
