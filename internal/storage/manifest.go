package storage

import (
	"fmt"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/internal/storage/lsm"
)

// Manifest describes the last flush of each lane.
type Manifest struct {
	State *lsm.Manifest
	// Marks holds the end of each chain, by ChainID. It is nil for a lane that has never been flushed.
	Marks [chainCount]*chain.Mark
	// Metadata holds the argument of each lane's BeginFlush.
	Metadata [chainCount][]byte
}

// encodeLaneMetadata returns what the state stores for a lane: the length-prefixed mark, then the caller's metadata.
func encodeLaneMetadata(mark *chain.Mark, metadata []byte) []byte {
	return append(codec.AppendBytes(nil, mark.Encode()), metadata...)
}

func splitLaneMetadata(stored []byte) (encodedMark, metadata []byte) {
	reader := codec.NewReader(stored)
	return reader.ReadBytes(), reader.ReadRest()
}

// NewManifest decodes the lanes of a state's manifest.
func NewManifest(stateManifest *lsm.Manifest) (*Manifest, error) {
	manifest := &Manifest{State: stateManifest}
	for _, id := range ChainIDs {
		stored := stateManifest.GetMetadata(int(id))
		if len(stored) == 0 {
			continue
		}
		encodedMark, metadata := splitLaneMetadata(stored)
		mark, err := chain.DecodeMark(encodedMark)
		if err != nil {
			return nil, fmt.Errorf("decode the mark of the %s chain: %w", id, err)
		}
		manifest.Marks[id], manifest.Metadata[id] = mark, metadata
	}
	return manifest, nil
}

// CheckIsComplete returns an error if a lane has never been flushed.
func (m *Manifest) CheckIsComplete() error {
	for _, id := range ChainIDs {
		if m.Marks[id] == nil {
			return fmt.Errorf("the %s chain has never been flushed", id)
		}
	}
	return nil
}
