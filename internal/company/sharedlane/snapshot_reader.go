package sharedlane

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/storage/chain"
)

// maxSnapshotItemBytes exceeds any position, page, key or value.
const maxSnapshotItemBytes = 1 << 30

// SnapshotReader reads what Capture.WriteSnapshot wrote. The bytes must be verified.
type SnapshotReader struct {
	Position Position
	source   *bufio.Reader
	// key and value are the result of readRow.
	key, value []byte
}

// NewSnapshotReader reads the snapshot up to its position.
func NewSnapshotReader(source io.Reader) (*SnapshotReader, error) {
	snapshot := &SnapshotReader{source: bufio.NewReader(source)}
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

func (l *Lane) loadTable(snapshot *SnapshotReader) error {
	page, err := snapshot.readItem(nil)
	for ; err == nil && len(page) > 0; page, err = snapshot.readItem(page) {
		for row := range slices.Chunk(page, custody.TableRowBytes) {
			if err := l.writer.State.GetResidentTable().Put(row); err != nil {
				return err
			}
		}
	}
	return err
}

// LoadSnapshot replaces a lane that has executed no block by the snapshot. frontier is the argument of
// chain.Chain.SkipTo. It calls flush whenever the loaded rows fill the memory for unflushed ones.
func (l *Lane) LoadSnapshot(snapshot *SnapshotReader, frontier []chain.Hash, flush func() error) error {
	previous := l.position
	l.position = snapshot.Position
	checkpoint, store := l.position.Checkpoint, l.writer.State
	if err := l.writer.Chain.SkipTo(checkpoint.Size, checkpoint.Root, frontier); err != nil {
		return err
	}
	l.markDisclosuresSkipped(snapshot)
	err := l.loadTable(snapshot)
	var key, value []byte
	for err == nil {
		if key, err = snapshot.readItem(key); errors.Is(err, io.EOF) {
			return errors.Join(l.startEpoch(l.position.Config), l.loadViewsAfterSnapshot(previous))
		} else if err == nil {
			value, err = snapshot.readItem(value)
		}
		if err == nil {
			store.Put(key, value)
		}
		if err == nil && l.GetFlushDemand() >= 1 {
			err = flush()
		}
	}
	return err
}
