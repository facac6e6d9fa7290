package sharedlane

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"github.com/nerova-freight/ledger/codec"
)

// maxSnapshotItemBytes exceeds any position, page, key or value.
const maxSnapshotItemBytes = 1 << 30

// SnapshotReader reads what Capture.WriteSnapshot wrote. The bytes must be verified.
type SnapshotReader struct {
	Position Position
	source   *bufio.Reader
}

// NewSnapshotReader reads the snapshot up to its position.
func NewSnapshotReader(source io.Reader) (*SnapshotReader, error) {
	snapshot := &SnapshotReader{source: bufio.NewReaderSize(source, loadStepBytes)}
	header, err := snapshot.readItem(nil)
	if err != nil {
		return nil, err
	}
	reader := codec.NewReader(header)
	reader.ReadVersion("snapshot", snapshotVersion)
	snapshot.Position = ReadPosition(reader)
	return snapshot, reader.Finish()
}

// readItem returns the next item in the memory of buffer, or io.EOF.
func (s *SnapshotReader) readItem(buffer []byte) ([]byte, error) {
	length, err := binary.ReadUvarint(s.source)
	if err != nil {
		return nil, err
	}
	if length > maxSnapshotItemBytes {
		return nil, fmt.Errorf("snapshot item has %d bytes, limit %d", length, maxSnapshotItemBytes)
	}
	buffer = slices.Grow(buffer[:0], int(length))[:length]
	_, err = io.ReadFull(s.source, buffer)
	return buffer, err
}
