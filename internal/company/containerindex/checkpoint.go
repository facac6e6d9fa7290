package containerindex

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"

	"github.com/klauspost/compress/s2"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/platform/atomicfile"
	"github.com/nerova-freight/ledger/ledger"
)

// A checkpoint is an S2 stream, which has checksums, of length-prefixed blocks: the header, a block for each chunk in
// key order, and an empty block. A chunk's block has the companies and the moves that no earlier one has defined, and
// its rows. Raise checkpointVersion when the layout or the meaning of a custody.Summary changes. A node then rebuilds
// its index.
const (
	checkpointVersion  = 4
	checkpointFileName = "checkpoint"
	maxBlockBytes      = 16 << 20
)

func (x *Index) getCheckpointPath() string {
	return filepath.Join(x.options.Directory, checkpointFileName)
}

// saveCheckpoint stores the rows of current after its first size entries, whose hash is root. It calls yield after each
// chunk, and ends with its error, as loadCheckpoint does.
func (x *Index) saveCheckpoint(current *build, size uint64, root ledger.Hash, yield func() error) error {
	err := os.MkdirAll(x.options.Directory, 0o700)
	files, listErr := os.ReadDir(x.options.Directory)
	for _, file := range files {
		if file.Name() != checkpointFileName { // A killed process has left it.
			err = errors.Join(err, os.RemoveAll(filepath.Join(x.options.Directory, file.Name())))
		}
	}
	if err = errors.Join(err, listErr); err != nil {
		return err
	}
	return atomicfile.Write(x.getCheckpointPath(), 0o600, func(file io.Writer) error {
		return current.writeCheckpoint(file, size, root, yield)
	})
}

// loadCheckpoint fills the empty build loaded, if isValid accepts it once it has the header.
func (x *Index) loadCheckpoint(loaded *build, yield func() error, isValid func(root ledger.Hash) bool) error {
	file, err := os.Open(x.getCheckpointPath())
	if err != nil {
		return err
	}
	defer file.Close()
	return loaded.readCheckpoint(file, isValid, yield)
}

func (b *build) writeCheckpoint(file io.Writer, size uint64, root ledger.Hash, yield func() error) error {
	output := s2.NewWriter(file, s2.WriterConcurrency(1))
	block := append(append([]byte{checkpointVersion}, root[:]...), b.keyDigest[:]...)
	block = codec.AppendCount(codec.AppendUint(block, size), b.timeCorrectionCount)
	b.mutex.RLock()
	block = codec.AppendMap(block, b.prefixOwners, codec.AppendString)
	b.mutex.RUnlock()
	var framed []byte
	for encoder := (&chunkEncoder{build: b, size: size}); ; block = encoder.appendNextChunk(block[:0]) {
		err := b.spill.getError()
		if err == nil {
			framed = codec.AppendBytes(framed[:0], block)
			_, err = output.Write(framed)
		}
		if err = cmp.Or(err, yield()); err != nil || len(block) == 0 {
			return errors.Join(err, output.Close())
		}
	}
}

// chunkEncoder encodes a build as it was after its first size entries, while that changes.
type chunkEncoder struct {
	*build
	size uint64
	// lastKey is that of the last encoded row.
	lastKey rowKey
	// companyCount companies are defined, and for each move ID the move with that serial number.
	companyCount  int
	serialNumbers []uint64
	buffer        rowBuffer
	encodedRows   []byte
}

// appendNextChunk appends nothing after the last row.
func (e *chunkEncoder) appendNextChunk(block []byte) []byte {
	e.mutex.RLock()
	defer e.mutex.RUnlock()
	var rows []packedRow
	for chunkIndex := e.findChunk(e.lastKey); chunkIndex < len(e.chunks) && len(rows) == 0; chunkIndex++ {
		rows = selectRowsAfter(e.chunks[chunkIndex].readRows(&e.spill, &e.buffer), e.lastKey)
	}
	if len(rows) == 0 {
		return block
	}
	block = codec.AppendList(block, e.companies[e.companyCount:], codec.AppendString)
	e.companyCount, e.encodedRows = len(e.companies), e.encodedRows[:0]
	e.serialNumbers = append(e.serialNumbers, make([]uint64, len(e.moves)-len(e.serialNumbers))...)
	var newMoveIDs []uint32
	for offset := range rows {
		version := e.findVersion(&rows[offset], e.size)
		if serialNumber := e.moves[version.moveID].serialNumber; e.serialNumbers[version.moveID] != serialNumber {
			e.serialNumbers[version.moveID], newMoveIDs = serialNumber, append(newMoveIDs, version.moveID)
		}
		key := rows[offset].key
		e.encodedRows = appendRow(codec.AppendUint(codec.AppendUint(e.encodedRows, key[0]-e.lastKey[0]), key[1]), version)
		e.lastKey = key
	}
	block = codec.AppendList(block, newMoveIDs, func(block []byte, id uint32) []byte {
		return appendMove(codec.AppendUint(block, uint64(id)), &e.moves[id].MoveDetails)
	})
	return append(block, e.encodedRows...)
}

// appendRow appends the values of row. Its times are near each other, and so are stored as differences.
func appendRow(block []byte, row *packedRow) []byte {
	for _, number := range [...]uint64{
		row.moveIndex, uint64(row.moveID), uint64(row.holder), uint64(row.owner), uint64(row.giver),
	} {
		block = codec.AppendUint(block, number)
	}
	for _, number := range [...]int64{
		row.heldSince, row.inYardSince ^ row.heldSince, row.eventTime - row.heldSince,
		int64(row.latestSecond) - row.eventTime/1000, int64(row.offsetMinutes),
	} {
		block = codec.AppendInt(block, number)
	}
	return append(block, byte(row.flags&^flagFirstVersion), byte(row.state), byte(row.access))
}

// readRow reverses appendRow, for a dictionary of companyCount companies.
func readRow(reader *codec.Reader, row *packedRow, companyCount int) {
	row.moveIndex, row.moveID = reader.ReadUint(), uint32(reader.ReadUint())
	for _, id := range [...]*companyID{&row.holder, &row.owner, &row.giver} {
		*id = companyID(reader.ReadSize(companyCount - 1))
	}
	row.heldSince = reader.ReadInt()
	row.inYardSince, row.eventTime = reader.ReadInt()^row.heldSince, reader.ReadInt()+row.heldSince
	row.latestSecond, row.offsetMinutes = uint32(reader.ReadInt()+row.eventTime/1000), int16(reader.ReadInt())
	row.flags, row.state = rowFlags(reader.ReadUint8()), custody.LocationState(reader.ReadUint8())
	row.access = custody.Access(reader.ReadUint8())
}

func listTexts(move *custody.MoveDetails) [6]*string {
	return [...]*string{
		&move.EventType, &move.Location, &move.Facility, &move.Vessel, &move.Voyage, &move.OutsideParty.Name,
	}
}

func appendMove(block []byte, move *custody.MoveDetails) []byte {
	for _, text := range listTexts(move) {
		block = codec.AppendString(block, *text)
	}
	return codec.AppendBool(append(block, byte(move.OutsideParty.Access), byte(move.Load)), move.OutsideParty.IsPresent)
}

func readMove(reader *codec.Reader) (move custody.MoveDetails) {
	for _, text := range listTexts(&move) {
		*text = reader.ReadString()
	}
	move.OutsideParty.Access, move.Load = custody.Access(reader.ReadUint8()), custody.LoadStatus(reader.ReadUint8())
	move.OutsideParty.IsPresent = reader.ReadBool()
	return move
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

func (b *build) readCheckpoint(file io.Reader, isValid func(root ledger.Hash) bool, yield func() error) error {
	input := bufio.NewReader(s2.NewReader(file))
	reader, err := readBlock(input)
	if err != nil {
		return err
	}
	var root ledger.Hash
	reader.ReadVersion("container index", checkpointVersion)
	reader.ReadInto(root[:])
	reader.ReadInto(b.keyDigest[:])
	b.size.Store(reader.ReadUint())
	b.timeCorrectionCount = reader.ReadSize(maxBlockBytes)
	b.prefixOwners = codec.ReadMap(reader, (*codec.Reader).ReadString)
	if reader.Finish() == nil && !isValid(root) {
		return errors.New("the checkpoint belongs to another chain, shared time or set of encryption keys")
	}
	decoder := &chunkDecoder{build: b}
	for err = reader.Finish(); err == nil; err = cmp.Or(reader.Finish(), b.spill.getError(), yield()) {
		if reader, err = readBlock(input); err != nil || reader.Len() == 0 {
			break
		}
		decoder.readChunk(reader)
	}
	return err
}

// chunkDecoder fills an empty build with the blocks of a chunkEncoder.
type chunkDecoder struct {
	*build
	lastKey rowKey
	// loadedMoveIDs holds the build's ID for each of the checkpoint's. Each defined move has a row in its block.
	loadedMoveIDs []uint32
	buffer        rowBuffer
}

func (d *chunkDecoder) readChunk(reader *codec.Reader) {
	for _, name := range codec.ReadList(reader, math.MaxUint16, (*codec.Reader).ReadString) {
		d.internCompany(name)
	}
	definedIDs := codec.ReadList(reader, maxChunkRowCount, func(reader *codec.Reader) uint32 {
		id := reader.ReadSize(math.MaxInt32)
		d.loadedMoveIDs = append(d.loadedMoveIDs, make([]uint32, max(0, id+1-len(d.loadedMoveIDs)))...)
		d.loadedMoveIDs[id] = d.retainMove(new(readMove(reader)))
		return d.loadedMoveIDs[id]
	})
	rows := d.buffer[:0]
	for reader.Len() > 0 && reader.Err() == nil && len(rows) < maxChunkRowCount {
		d.lastKey = rowKey{d.lastKey[0] + reader.ReadUint(), reader.ReadUint()}
		row := packedRow{key: d.lastKey, changeIndex: d.size.Load() - 1}
		if readRow(reader, &row, len(d.companies)); int(row.moveID) >= len(d.loadedMoveIDs) {
			reader.Fail("a row of the checkpoint has the undefined move %d", row.moveID)
		}
		rows = append(rows, row)
	}
	if reader.Err() != nil || len(rows) == 0 {
		return
	}
	for offset := range rows {
		rows[offset].moveID = d.loadedMoveIDs[rows[offset].moveID]
		d.moves[rows[offset].moveID].referenceCount++
	}
	for _, id := range definedIDs {
		d.releaseMove(id)
	}
	target := d.chunks[0]
	if d.rowCount > 0 {
		target = d.insertChunk(len(d.chunks), rows[0].key)
	}
	d.setRows(target, rows)
	d.rowCount += len(rows)
	d.spillRows()
}
