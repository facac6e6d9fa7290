package storage

import (
	"fmt"

	"github.com/nerova-freight/ledger/internal/codec"
	"github.com/nerova-freight/ledger/internal/storage/chain"
)

// Manifest describes one flush. The state store keeps it as its metadata.
//
// Encoding, version 1: the version byte, the private and the shared chain's
// mark as length-prefixed strings, then the caller's metadata.
type Manifest struct {
	// Marks holds the end of each chain, by ChainID.
	Marks    [chainCount]*chain.Mark
	Metadata []byte
}

const manifestVersion = 1

// Encode returns the bytes that DecodeManifest accepts.
func (m *Manifest) Encode() []byte {
	data := []byte{manifestVersion}
	for _, mark := range m.Marks {
		data = codec.AppendBytes(data, mark.Encode())
	}
	return append(data, m.Metadata...)
}

// DecodeManifest reverses Manifest.Encode. The result aliases data.
func DecodeManifest(data []byte) (*Manifest, error) {
	reader := codec.NewReader(data)
	reader.ReadVersion("storage manifest", manifestVersion)
	marks := [chainCount][]byte{reader.ReadBytes(), reader.ReadBytes()}
	manifest := &Manifest{Metadata: reader.ReadRest()}
	err := reader.Finish()
	for id := 0; id < chainCount && err == nil; id++ {
		manifest.Marks[id], err = chain.DecodeMark(marks[id])
	}
	if err != nil {
		return nil, fmt.Errorf("decode storage manifest: %w", err)
	}
	return manifest, nil
}
