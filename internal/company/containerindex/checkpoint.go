package containerindex

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/klauspost/compress/s2"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/platform/atomicfile"
	"github.com/nerova-freight/ledger/ledger"
)

// A checkpoint is an S2 stream, which has checksums, of length-prefixed blocks: the header, the rows in key order, and
// an empty block. Raise checkpointVersion when the layout or the meaning of a custody.Summary changes. A node then
// rebuilds its index.
const (
	checkpointVersion  = 3
	checkpointFileName = "checkpoint"
	maxBlockBytes      = 16 << 20
)

func (x *Index) getCheckpointPath() string {
	return filepath.Join(x.options.Directory, checkpointFileName)
}

// saveCheckpoint stores the rows of current after its first size entries, whose hash is root.
func (x *Index) saveCheckpoint(ctx context.Context, current *build, size uint64, root ledger.Hash) error {
	err := os.MkdirAll(x.options.Directory, 0o700)
	files, listErr := os.ReadDir(x.options.Directory)
	for _, file := range files {
		if file.Name() != checkpointFileName { // A killed process has left it.
			err = errors.Join(err, os.Remove(filepath.Join(x.options.Directory, file.Name())))
		}
	}
	if err = errors.Join(err, listErr); err != nil {
		return err
	}
	return atomicfile.Write(x.getCheckpointPath(), 0o600, func(file io.Writer) error {
		return current.writeCheckpoint(ctx, file, size, root)
	})
}

// loadCheckpoint returns the stored build if isValid accepts its header.
func (x *Index) loadCheckpoint(isValid func(loaded *build, root ledger.Hash) bool) (*build, error) {
	file, err := os.Open(x.getCheckpointPath())
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return readCheckpoint(file, isValid)
}

func (b *build) writeCheckpoint(ctx context.Context, file io.Writer, size uint64, root ledger.Hash) error {
	output := s2.NewWriter(file, s2.WriterConcurrency(1))
	block := append(append([]byte{checkpointVersion}, root[:]...), b.keyDigest[:]...)
	block = codec.AppendCount(codec.AppendUint(block, size), b.timeCorrectionCount)
	b.mutex.RLock()
	block = codec.AppendMap(block, b.prefixOwners, codec.AppendString)
	b.mutex.RUnlock()
	var framed []byte
	for last := (rowKey{}); ; block, last = b.appendRows(block[:0], last, size) {
		framed = codec.AppendBytes(framed[:0], block)
		if _, err := output.Write(framed); err != nil || len(block) == 0 || ctx.Err() != nil {
			return errors.Join(err, output.Close(), ctx.Err())
		}
	}
}

// appendRows appends the rows of one chunk that follow the key after, and returns the last one's key.
func (b *build) appendRows(block []byte, after rowKey, size uint64) (_ []byte, last rowKey) {
	b.mutex.RLock()
	defer b.mutex.RUnlock()
	for chunkIndex := b.findRow(after).chunkIndex; chunkIndex < len(b.chunks) && len(block) == 0; chunkIndex++ {
		rows := b.chunks[chunkIndex].rows
		for offset := range rows {
			if last = rows[offset].key; after.isBefore(last) {
				values := b.unpackRow(b.findVersion(&rows[offset], size))
				block = appendRow(block, last, &values)
			}
		}
	}
	return block, last
}

func appendRow(block []byte, key rowKey, values *rowValues) []byte {
	summary := &values.summary
	for _, number := range [...]uint64{key[0], key[1], summary.MoveIndex, uint64(summary.LatestSecond)} {
		block = codec.AppendUint(block, number)
	}
	block = codec.AppendInt(codec.AppendInt(block, summary.HeldSince), summary.EventTime.UnixMilli)
	block = codec.AppendInt(codec.AppendInt(block, int64(summary.EventTime.OffsetMinutes)), summary.InYardSince)
	for _, text := range values.listTexts() {
		block = codec.AppendString(block, *text)
	}
	block = append(block, byte(values.flags), byte(summary.Access), byte(summary.OutsideParty.Access), byte(summary.Load))
	return codec.AppendBool(codec.AppendBool(block, summary.OutsideParty.IsPresent), summary.IsDated)
}

func (v *rowValues) listTexts() [10]*string {
	summary := &v.summary
	return [...]*string{
		&v.holder, &v.owner, &summary.Holder, &summary.Giver, &summary.EventType,
		&summary.Location, &summary.Facility, &summary.Vessel, &summary.Voyage, &summary.OutsideParty.Name,
	}
}

func readRow(reader *codec.Reader, values *rowValues) rowKey {
	key, summary := rowKey{reader.ReadUint(), reader.ReadUint()}, &values.summary
	summary.MoveIndex, summary.LatestSecond = reader.ReadUint(), uint32(reader.ReadUint())
	summary.HeldSince = reader.ReadInt()
	summary.EventTime = custody.EventTime{UnixMilli: reader.ReadInt(), OffsetMinutes: int(reader.ReadInt())}
	summary.InYardSince = reader.ReadInt()
	for _, text := range values.listTexts() {
		*text = reader.ReadString()
	}
	values.flags, summary.Access = rowFlags(reader.ReadUint8()), custody.Access(reader.ReadUint8())
	summary.OutsideParty.Access, summary.Load = custody.Access(reader.ReadUint8()), custody.LoadStatus(reader.ReadUint8())
	summary.OutsideParty.IsPresent, summary.IsDated = reader.ReadBool(), reader.ReadBool()
	return key
}

func readBlock(input *bufio.Reader) (*codec.Reader, error) {
	length, err := binary.ReadUvarint(input)
	if err != nil {
		return nil, err
	}
	if length > maxBlockBytes {
		return nil, fmt.Errorf("a block of the checkpoint has %d bytes, limit %d", length, maxBlockBytes)
	}
	block := make([]byte, length)
	_, err = io.ReadFull(input, block)
	return codec.NewReader(block), err
}

func readCheckpoint(file io.Reader, isValid func(loaded *build, root ledger.Hash) bool) (*build, error) {
	input, loaded := bufio.NewReader(s2.NewReader(file)), newBuild()
	reader, err := readBlock(input)
	if err != nil {
		return nil, err
	}
	var root ledger.Hash
	reader.ReadVersion("container index", checkpointVersion)
	reader.ReadInto(root[:])
	reader.ReadInto(loaded.keyDigest[:])
	loaded.size.Store(reader.ReadUint())
	loaded.timeCorrectionCount = reader.ReadSize(maxBlockBytes)
	loaded.prefixOwners = codec.ReadMap(reader, (*codec.Reader).ReadString)
	if reader.Finish() == nil && !isValid(loaded, root) {
		return nil, errors.New("the checkpoint belongs to another chain, shared time or set of encryption keys")
	}
	var values rowValues
	for reader.Finish() == nil {
		if reader, err = readBlock(input); err != nil || reader.Len() == 0 {
			return loaded, err
		}
		for reader.Len() > 0 && reader.Err() == nil {
			key := readRow(reader, &values)
			loaded.addVersion(loaded.findRow(key), loaded.size.Load()-1, &values, false)
		}
	}
	return nil, reader.Finish()
}
