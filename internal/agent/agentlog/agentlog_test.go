package agentlog_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consensus/global"
	"github.com/nerova-freight/ledger/internal/agent/agentlog"
	"github.com/nerova-freight/ledger/ledger"
)

func TestFenceAdmitsOnlyTheNewestBarriersNextRecord(t *testing.T) {
	state := agentlog.NewState()
	for _, step := range []struct {
		name                        string
		logIndex, barrier, sequence uint64
		expected                    bool
	}{
		{"record before any barrier", 3, 2, 1, false},
		{"barrier", 4, 0, 0, true},
		{"first record", 5, 4, 1, true},
		{"repeated record", 6, 4, 1, false},
		{"record after a lost one", 7, 4, 3, false},
		{"successor's barrier", 8, 0, 0, true},
		{"deposed agent's next record", 9, 4, 2, false},
		{"second barrier in the same log entry", 8, 0, 0, true},
		{"record of the first of the two", 10, 8, 1, false},
		{"record of the second", 11, 9, 1, true},
	} {
		require.Equal(
			t,
			step.expected,
			state.Admit(step.logIndex, &agentlog.Record{Barrier: step.barrier, Sequence: step.sequence}),
			step.name,
		)
	}
}

func newFilledState() *agentlog.State {
	state := agentlog.NewState()
	for slot := range uint64(4) {
		state.Store(
			[]global.Write{{Slot: slot, Key: 1, Value: []byte{1}}},
			[]global.Block{global.NewBlock(slot+1, []byte{2})},
		)
	}
	return state
}

func TestWindowWritePrunesCertifiedSlotsAndSurvivesEncoding(t *testing.T) {
	state, certificate := newFilledState(), global.Certificate{Slot: 2, Proof: []byte("proof")}
	state.Store([]global.Write{agentlog.NewWindowWrite(certificate)}, nil)
	reader := codec.NewReader(agentlog.AppendState(nil, state))
	restored := agentlog.ReadState(reader)
	require.NoError(t, reader.Finish())

	writes := restored.ListWrites()
	require.Equal(t, []global.Write{{Key: 1, Value: []byte{1}}, {Slot: 3, Key: 1, Value: []byte{1}}}, writes[:2])
	parsed, isWindow := agentlog.ParseWindowWrite(writes[2])
	require.True(t, isWindow)
	require.Equal(t, certificate, parsed)
	require.Equal(
		t,
		[]global.Block{global.NewBlock(3, []byte{2}), global.NewBlock(4, []byte{2})},
		restored.ListBlocks(),
	)

	restored.EndEpoch()
	require.Empty(t, restored.ListWrites())
	require.Empty(t, restored.ListBlocks())
}

func FuzzRecord(f *testing.F) {
	block := global.NewBlock(5, []byte("block"))
	f.Add((&agentlog.Record{
		Nonce: 1, Barrier: 2, Sequence: 3, Epoch: 4,
		Writes: []global.Write{{Slot: 5, Value: []byte{6}}}, Blocks: []global.Block{block},
		Weaves:       []agentlog.Weave{{Block: block, IsStored: true}, {Block: block}},
		Certificates: []ledger.Certificate{{Shares: []ledger.Share{{}}}},
	}).Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if record, err := agentlog.DecodeRecord(data); err == nil {
			again, err := agentlog.DecodeRecord(record.Encode())
			require.NoError(t, err)
			require.Equal(t, record.Encode(), again.Encode())
		}
	})
}

func FuzzState(f *testing.F) {
	f.Add(agentlog.AppendState(nil, newFilledState()))
	f.Fuzz(func(t *testing.T, data []byte) {
		encoded := agentlog.AppendState(nil, agentlog.ReadState(codec.NewReader(data)))
		reader := codec.NewReader(encoded)
		agentlog.ReadState(reader)
		require.NoError(t, reader.Finish())
	})
}
