package agentlog

import (
	"bytes"
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consensus/global"
	"github.com/nerova-freight/ledger/ledger"
)

type writeKey struct{ slot, key uint64 }

type blockKey struct {
	slot   uint64
	digest ledger.Hash
}

// State is the global engine's disk, and the fence around it. Every node
// builds the same State from the company log.
type State struct {
	barrier  uint64
	sequence uint64
	writes   map[writeKey]global.Write
	blocks   map[blockKey]global.Block
}

// NewState returns the State of a log with no agent record.
func NewState() *State {
	return &State{writes: map[writeKey]global.Write{}, blocks: map[blockKey]global.Block{}}
}

// Admit applies the fence to the record at logIndex, and reports whether the
// record is accepted. A barrier always is, and fences all earlier agents.
func (s *State) Admit(logIndex uint64, record *Record) bool {
	switch {
	case record.Barrier == 0:
		// Two barriers in one log entry would share an index, so the second
		// takes the next number. Barrier numbers only need to increase.
		s.barrier, s.sequence = max(logIndex, s.barrier+1), 0
	case record.Barrier == s.barrier && record.Sequence == s.sequence+1:
		s.sequence++
	default:
		return false
	}
	return true
}

// GetBarrier returns the value of Record.Barrier that the newest agent uses.
func (s *State) GetBarrier() uint64 { return s.barrier }

// Store keeps the writes and blocks of an accepted record.
func (s *State) Store(writes []global.Write, blocks []global.Block) {
	for _, write := range writes {
		write.Value = bytes.Clone(write.Value) // Do not retain the whole log entry.
		s.writes[writeKey{write.Slot, write.Key}] = write
		if certificate, isWindow := ParseWindowWrite(write); isWindow {
			s.Prune(certificate.Slot)
		}
	}
	for _, block := range blocks {
		s.blocks[blockKey{block.Slot, block.Digest}] = block
	}
}

// GetBlockData returns the block that weave names, and whether it is known.
func (s *State) GetBlockData(weave Weave) ([]byte, bool) {
	if !weave.IsStored {
		return weave.Data, true
	}
	block, found := s.blocks[blockKey{weave.Slot, weave.Digest}]
	return block.Data, found
}

// Prune deletes what belongs to slots up to certifiedSlot.
func (s *State) Prune(certifiedSlot uint64) {
	maps.DeleteFunc(
		s.writes,
		func(key writeKey, _ global.Write) bool { return key.slot > 0 && key.slot <= certifiedSlot },
	)
	maps.DeleteFunc(s.blocks, func(key blockKey, _ global.Block) bool { return key.slot <= certifiedSlot })
}

// EndEpoch deletes all writes and blocks. The fence stays.
func (s *State) EndEpoch() {
	clear(s.writes)
	clear(s.blocks)
}

// ListWrites returns the writes ordered by slot and key.
func (s *State) ListWrites() []global.Write {
	return slices.DeleteFunc(s.listAllWrites(),
		func(write global.Write) bool { return write.Slot == partialRecordKey.slot })
}

func (s *State) listAllWrites() []global.Write {
	return slices.SortedFunc(maps.Values(s.writes), func(a, b global.Write) int {
		return cmp.Or(cmp.Compare(a.Slot, b.Slot), cmp.Compare(a.Key, b.Key))
	})
}

// ListBlocks returns the blocks ordered by slot and digest.
func (s *State) ListBlocks() []global.Block {
	return slices.SortedFunc(maps.Values(s.blocks), func(a, b global.Block) int {
		return cmp.Or(cmp.Compare(a.Slot, b.Slot), bytes.Compare(a.Digest[:], b.Digest[:]))
	})
}

// AppendState appends the barrier, the sequence, the writes and the blocks.
// The enclosing format carries the version.
func AppendState(buffer []byte, state *State) []byte {
	buffer = codec.AppendUint(codec.AppendUint(buffer, state.barrier), state.sequence)
	return codec.AppendList(
		codec.AppendList(buffer, state.listAllWrites(), appendWrite),
		state.ListBlocks(),
		global.AppendBlock,
	)
}

// ReadState reads what AppendState wrote.
func ReadState(reader *codec.Reader) *State {
	state := NewState()
	state.barrier, state.sequence = reader.ReadUint(), reader.ReadUint()
	state.Store(codec.ReadList(reader, math.MaxInt, readWrite), codec.ReadList(reader, math.MaxInt, global.ReadBlock))
	return state
}
