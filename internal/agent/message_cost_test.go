package agent_test

import (
	"crypto/ed25519"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/internal/agent"
	"github.com/nerova-freight/ledger/internal/agent/agentlog"
	"github.com/nerova-freight/ledger/internal/agent/wire"
	"github.com/nerova-freight/ledger/internal/consensus/bft"
	"github.com/nerova-freight/ledger/internal/testing/fault"
	"github.com/nerova-freight/ledger/internal/testing/fault/byzantine"
	"github.com/nerova-freight/ledger/ledger"
	"github.com/nerova-freight/ledger/test/slowtest"
)

func TestRepeatedProposalIsNotCheckedAgain(t *testing.T) {
	runOnEngines(t, 4, func(t *testing.T, n *network) {
		n.runFor(time.Second)
		proposer, voter := n.companies[0], n.companies[2]
		block := ledger.Block{
			Time: wallEpoch.Add(time.Hour).UnixMilli(), Batches: []ledger.Batch{proposer.signBatch(9, 10, 0)},
		}
		var proposal []byte
		n.filter = func(_, _ int, message wire.Message) bool {
			if _, isProposal := decodeEngineMessage(message).(bft.Proposal); isProposal {
				proposal = message.Body
			}
			return true
		}
		proposer.injectProposal(1, block)
		n.runFor(10 * time.Millisecond)
		checkCount := voter.wallTimeReadCount
		require.Positive(t, checkCount)
		for range 400 {
			proposer.injectMessage(voter.index, wire.KindEngine, proposal)
		}
		n.runFor(10 * time.Millisecond)
		require.Equal(t, checkCount, voter.wallTimeReadCount)
		voter.submit(1)
		n.requireSettled(500 * time.Millisecond)
	})
}

// Each batch has an invalid signature, so verifying it would count as a violation.
func TestBatchThatCannotBeUsedIsNotVerified(t *testing.T) {
	runOnEngines(t, 4, func(t *testing.T, n *network) {
		n.runFor(time.Second)
		sender := n.companies[3]
		sender.isFaulty = true
		pooled := sender.signBatch(2, 1, 0)
		sender.injectMessage(1, wire.KindBatch, ledger.AppendBatch(nil, pooled))
		sender.injectMessage(1, wire.KindBatch, ledger.AppendBatch(nil, sender.signBatch(2, 2, 0)))
		injectWithInvalidSignature := func(batch ledger.Batch) uint64 {
			batch.Signature[0] ^= 1
			sender.injectMessage(1, wire.KindBatch, ledger.AppendBatch(nil, batch))
			n.runFor(10 * time.Millisecond)
			return n.companies[1].core.GetStatus().Companies[sender.index].ViolationCount
		}
		require.Zero(t, injectWithInvalidSignature(pooled), "a second signature")
		require.Zero(t, injectWithInvalidSignature(sender.signBatch(2, 3, 0)), "a third variant")
		require.Zero(t, injectWithInvalidSignature(sender.signBatch(1<<20, 1, 0)), "a number beyond the window")
		require.Zero(t, injectWithInvalidSignature(n.companies[2].signBatch(1, 1, 0)), "another origin")
		require.EqualValues(t, 1, injectWithInvalidSignature(sender.signBatch(3, 1, 0)))
		require.Equal(t, []string{sender.name}, n.listAccused())
	})
}

func TestProposerCannotHaveOneBatchStoredManyTimes(t *testing.T) {
	runOnEngines(t, 4, func(t *testing.T, n *network) {
		n.runFor(time.Second)
		proposer, storedBytes := n.companies[0], 0
		n.companies[2].filterRecords(func(record *agentlog.Record) bool {
			for _, block := range record.Blocks {
				storedBytes += len(block.Data)
			}
			return false
		})
		batch, blockTime := proposer.signBatch(1, 100, 1000), wallEpoch.Add(n.now).UnixMilli()
		proposer.injectProposal(1, ledger.Block{Time: blockTime, Batches: []ledger.Batch{batch, batch, batch}})
		for slot := uint64(2); slot <= agent.Window; slot++ {
			proposer.injectProposal(slot, ledger.Block{Time: blockTime, Batches: []ledger.Batch{batch}})
		}
		n.runFor(200 * time.Millisecond)
		require.InDelta(t, len(batch.Body), storedBytes, 1000)
	})
}

func TestFalseOutlineSuspendsItsSenderAndDelaysNobody(t *testing.T) {
	runOnEngines(t, 4, func(t *testing.T, n *network) {
		n.runFor(time.Second)
		proposer := n.companies[0]
		proposer.isFaulty = true
		n.filter = func(from, to int, message wire.Message) bool {
			outline, _ := wire.DecodeOutline(n.Config, message.Body)
			if from != 0 || to != 3 || message.Kind != wire.KindOutline || outline.Time == 0 {
				return from != 0 || message.Kind != wire.KindShare
			}
			outline.Time = 0
			proposer.injectMessage(to, wire.KindOutline, outline.Encode(n.Config))
			return false
		}
		n.companies[2].submit(1)
		n.requireSettled(100 * time.Millisecond)
		require.EqualValues(t, 1, n.companies[3].core.GetStatus().Companies[0].ViolationCount)
	})
}

func TestCostlyMessagesAreWellFormedAndTheirMemoryIsBounded(t *testing.T) {
	slowtest.SkipIfShort(t)
	runOnEngines(t, 4, func(t *testing.T, n *network) {
		n.setByzantine(fault.Byzantine{Modes: []string{"costly-messages"}}, 3)
		n.runLoad(1500*time.Millisecond, 100*time.Millisecond, 1, 2)
		n.requireSettled(time.Second)
		n.requireView(0)
		require.Less(t, n.takeMaxLatency(), 30*time.Millisecond)
		require.Zero(t, n.companies[1].core.GetStatus().Companies[3].ViolationCount)
		require.LessOrEqual(t, n.companies[1].core.CountBufferedItems(), 4*2048)
	})
}

// BenchmarkCostlyMessages measures what each message of the costly-messages mode takes from its recipient.
func BenchmarkCostlyMessages(b *testing.B) {
	genesis := consortiumtest.New("pbft", 9, 2)
	isMeasured := map[wire.Kind]bool{}
	for _, message := range byzantine.ListCostlyMessages(genesis.Config, 3, func(int) uint64 { return 0 }) {
		if isMeasured[message.Kind] {
			continue
		}
		isMeasured[message.Kind] = true
		b.Run(fmt.Sprintf("kind=%d", message.Kind), func(b *testing.B) {
			core := agent.NewCore(agent.Options{
				ID: genesis.ID, Company: "company1", Engines: engines, GetWallTime: time.Now,
				GetKeys: func(*consortium.Config) []ed25519.PrivateKey { return genesis.Keys[1:2] },
			})
			_, err := core.Step(0)
			require.NoError(b, err)
			snapshot := agentlog.Snapshot{Config: genesis.Config}
			core.HandleEvent(0, agentlog.BarrierApplied{Nonce: 1, Barrier: 1, Snapshot: snapshot})
			core.SetConnected(0, "company3", true)
			b.SetBytes(int64(len(message.Body)))
			for now := time.Duration(0); b.Loop(); now += time.Second {
				heartbeat := wire.Message{
					Kind: wire.KindHeartbeat,
					Body: wire.Heartbeat{Incarnation: uint64(now)}.Encode(),
				}
				core.Receive(now, "company3", wire.EncodeFrame([]wire.Message{heartbeat, message}))
			}
			require.Zero(b, core.GetStatus().Companies[3].ViolationCount)
		})
	}
}
