package bft_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consensus/global"
	"github.com/nerova-freight/ledger/consensus/global/globaltest"
	"github.com/nerova-freight/ledger/internal/consensus/bft"
)

// startViewChange leaves the first packets of view 1 in flight. Its proposer
// lacks the block of slot 1.
func startViewChange(t testing.TB, factory global.Factory, faultyMember int) *globaltest.Cluster {
	c := globaltest.NewCluster(
		t,
		factory,
		globaltest.Options{MemberCount: 4, FaultCount: 1, FaultyMembers: []int{faultyMember}},
	)
	c.Nodes[0].Propose()
	c.DeliverAll(func(packet globaltest.Packet) bool { return packet.To.Member != 1 })
	c.ComplainAll()
	deliverExcept(c, func(packet globaltest.Packet) bool { return !hasType[bft.Complaint](packet.Data) })
	return c
}

// addMessageSeeds passes a message of each type to addSeed.
func addMessageSeeds(f *testing.F, addSeed func(engineIndex, sender uint8, data []byte)) {
	for engineIndex, factory := range factories {
		startViewChange(f, factory, 3).DeliverAll(func(packet globaltest.Packet) bool {
			if packet.To.Member == 1 || packet.To.Member == 2 {
				addSeed(uint8(engineIndex), uint8(packet.From.Member), packet.Data)
			}
			return true
		})
	}
	addSeed(0, 0, bft.Complaint{NextView: 1<<64 - 1}.Encode())
	addSeed(0, 1, bft.Announcement{View: 1, Block: global.BlockID{Slot: 2}}.Encode())
	addSeed(0, 0, bft.ResendRequest{View: 1}.Encode())
}

func FuzzDecodeMessage(f *testing.F) {
	addMessageSeeds(f, func(_, _ uint8, data []byte) { f.Add(data) })
	f.Fuzz(func(t *testing.T, data []byte) {
		if message, err := bft.DecodeMessage(data); err == nil {
			require.Equal(t, data, message.Encode())
		}
	})
}

// FuzzReceive sends one message from a Byzantine member during a view change.
// It must break neither safety nor progress. Each input runs a cluster, so pass
// -fuzzminimizetime 0.
func FuzzReceive(f *testing.F) {
	addMessageSeeds(f, func(engineIndex, sender uint8, data []byte) { f.Add(engineIndex, sender, data) })
	f.Fuzz(func(t *testing.T, engineIndex, sender uint8, data []byte) {
		c := startViewChange(t, factories[engineIndex%2], int(sender%4))
		for _, node := range c.Nodes {
			c.Deliver(globaltest.Packet{From: c.Nodes[sender%4], To: node, Data: data})
		}
		c.DeliverAll(nil)
		c.RequireProgress()
	})
}

// FuzzRestore replaces one durable value. New may fail, but must not panic.
func FuzzRestore(f *testing.F) {
	var configs []global.Config
	for engineIndex, factory := range factories {
		config := captureConfig(f, factory)
		configs = append(configs, config)
		for _, write := range config.Writes {
			f.Add(uint8(engineIndex), write.Slot, write.Key, write.Value)
		}
	}
	f.Fuzz(func(t *testing.T, engineIndex uint8, slot, key uint64, value []byte) {
		config := configs[engineIndex%2]
		writes := []global.Write{{Slot: slot, Key: key, Value: value}}
		for _, write := range config.Writes {
			if write.Slot != slot || write.Key != key {
				writes = append(writes, write)
			}
		}
		config.Writes = writes
		if engine, err := factories[engineIndex%2].New(config); err == nil {
			engine.Resend(0)
			engine.Complain()
			require.True(t, engine.GetStatus().HasComplained)
		}
	})
}
