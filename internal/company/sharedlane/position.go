package sharedlane

import (
	"cmp"
	"fmt"
	"maps"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/internal/storage/state"
	"github.com/nerova-freight/ledger/ledger"
)

// metadataVersion also covers the layout of the lane's rows. Version 1 is that of release 0.1.0, which
// had one metadata for both lanes.
const metadataVersion = 2

// Position describes the shared chain at the end of a slot.
type Position struct {
	// Config is the configuration of the next slot, with its participants.
	Config *consortium.Config
	// Time is the slot's time, in Unix milliseconds.
	Time             int64
	Checkpoint       ledger.Checkpoint
	LastBatchNumbers ledger.LastBatchNumbers
}

// ComputeGenesisPosition returns the position after the first entry.
func ComputeGenesisPosition(genesis *consortium.Config) Position {
	tree := chain.NewTree(nil)
	tree.Append(ledger.AppendEntry(nil, &ledger.Entry{Kind: ledger.KindConfiguration, Config: genesis.Encode()}))
	checkpoint := ledger.Checkpoint{Size: 1, Root: tree.GetRoot()}
	return Position{Config: genesis, Checkpoint: checkpoint, LastBatchNumbers: ledger.LastBatchNumbers{}}
}

// Clone returns a copy that Advance does not change.
func (p *Position) Clone() Position {
	cloned := *p
	cloned.LastBatchNumbers = maps.Clone(p.LastBatchNumbers)
	return cloned
}

// Advance moves the position over the next slot.
func (p *Position) Advance(next *Summary) {
	p.Time, p.Checkpoint = next.Time, next.Checkpoint
	maps.Copy(p.LastBatchNumbers, next.LastBatchNumbers)
	p.Config = cmp.Or(next.NextConfig, p.Config).WithParticipants(p.Config.Participants.Update(next.ChangedParticipants))
}

// AppendPosition appends the fields of position in order, with the rows of its participants.
func AppendPosition(buffer []byte, position *Position) []byte {
	return (*ParticipantFiles)(nil).AppendPosition(buffer, position)
}

// ReadPosition reads what AppendPosition wrote.
func ReadPosition(reader *codec.Reader) Position {
	return (*ParticipantFiles)(nil).ReadPosition(reader)
}

// AppendPosition appends the fields of position in order.
func (f *ParticipantFiles) AppendPosition(buffer []byte, position *Position) []byte {
	buffer = codec.AppendInt(f.AppendConfig(buffer, position.Config), position.Time)
	buffer = ledger.AppendCheckpoint(buffer, position.Checkpoint)
	return codec.AppendMap(buffer, position.LastBatchNumbers, codec.AppendUint)
}

// ReadPosition reads what ParticipantFiles.AppendPosition wrote.
func (f *ParticipantFiles) ReadPosition(reader *codec.Reader) Position {
	position := Position{
		Config: f.ReadConfig(reader), Time: reader.ReadInt(), Checkpoint: ledger.ReadCheckpoint(reader),
		LastBatchNumbers: codec.ReadMap(reader, (*codec.Reader).ReadUint),
	}
	if position.Config == nil {
		reader.Fail("configuration is missing")
	}
	return position
}

// EncodeMetadata returns the metadata and the attachments of a flush of store at the position.
func (p *Position) EncodeMetadata(store *state.Store) ([]byte, []state.Attachment) {
	var files ParticipantFiles
	metadata := files.AppendPosition([]byte{metadataVersion}, p)
	return metadata, files.ListAttachments(store)
}

// DecodeMetadata returns the position in the metadata of a flush by Lane.BeginFlush, and adds its table to files.
func DecodeMetadata(data []byte, files *ParticipantFiles) (*Position, error) {
	reader := codec.NewReader(data)
	reader.ReadVersion("shared lane metadata", metadataVersion)
	position := files.ReadPosition(reader)
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("shared lane metadata: %w", err)
	}
	return &position, nil
}
