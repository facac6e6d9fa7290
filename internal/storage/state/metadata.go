package state

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/nerova-freight/ledger/internal/codec"
)

// metadataPartBytes keeps table blocks small. Before Pebble reports a damaged block, it
// recomputes the block's checksum for each of up to 327,680 bit flips: 18 s for 1 MB.
const metadataPartBytes = 16 << 10

// addMetadata must precede the other rows. Surplus parts of an earlier flush stay, unread.
func (w *tableWriter) addMetadata(metadata []byte) error {
	parts := slices.Collect(slices.Chunk(metadata, metadataPartBytes))
	if err := w.addRow(metadataPrefix, row{value: binary.AppendUvarint([]byte{formatVersion}, uint64(len(parts)))}); err != nil {
		return err
	}
	for index, part := range parts {
		if err := w.addRow(metadataPrefix, row{key: binary.BigEndian.AppendUint32(nil, uint32(index)), value: part}); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) loadMetadata() error {
	var metadata []byte
	s.metadata.Store(&metadata)
	header, err := s.getValue([]byte{metadataPrefix})
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	}
	if err != nil {
		return s.setError(err)
	}
	reader := codec.NewReader(header)
	reader.ReadVersion("state database", formatVersion)
	partCount := reader.ReadUint()
	if err := reader.Finish(); err != nil {
		return err
	}
	metadata = []byte{}
	for index := range partCount {
		part, err := s.getValue(binary.BigEndian.AppendUint32([]byte{metadataPrefix}, uint32(index)))
		if errors.Is(err, pebble.ErrNotFound) {
			err = fmt.Errorf("%w: metadata part %d of %d is missing", ErrDamaged, index, partCount)
		}
		if err != nil {
			return s.setError(err)
		}
		metadata = append(metadata, part...)
	}
	return nil
}

// getValue returns a copy of the value of databaseKey, or pebble.ErrNotFound.
func (s *Store) getValue(databaseKey []byte) ([]byte, error) {
	value, closer, err := s.database.Get(databaseKey)
	if err != nil {
		return nil, err
	}
	return bytes.Clone(value), closer.Close()
}
