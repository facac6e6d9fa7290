package replica

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/ledger"
)

// A company log entry is:
//
//	the version byte, and a Stamp as three varints of milliseconds, the nonce and the sequence number
//	a list of frames, each the length of its data and then its Zstandard bytes
//	the uncompressed length of the rest if that is an S2 block, and otherwise 0
//	records, up to the entry's end
//
// If there are frames, their data is the transaction lists of the private
// requests, in order, and the records omit those lists. A frame ends between
// two transactions and holds no request id, so the private chain stores it
// unchanged. See journal/precompressed-blocks.md.
//
// The version byte is the least rule version that applies the entry. Versions 1 and 2 have no nonce and no sequence
// number.
const logEntryVersion = ruleVersion5

const (
	// minFramedBytes of private transactions go into frames. Smaller frames
	// compress too badly to be kept for good.
	minFramedBytes = 12 << 10
	// minCompressedBytes of the remaining records are compressed: from this
	// size on, that can save a block of the write-ahead log.
	minCompressedBytes = 6 << 10
	// maxChunkBytes of a frame are compressed at once, so that several goroutines
	// can share a large value. An entry gets a goroutine for each maxChunkBytes,
	// up to maxCompressorCount.
	maxChunkBytes      = 128 << 10
	maxCompressorCount = 4
	// maxRecordsBytes is above the size of any entry that the log accepts.
	maxRecordsBytes = 128 << 20
)

// Stamp identifies a log entry, and holds the leader's view of time when it proposed it.
type Stamp struct {
	// Time is the wall clock. It dates entries and UUIDv7 request ids.
	Time time.Time
	// Elapsed is the monotonic time since this leader's previous entry. Only
	// its sum expires request ids, so a clock that jumps forgets nothing.
	Elapsed time.Duration
	// RequestWindow is how long a request id is remembered.
	RequestWindow time.Duration
	// Nonce is random for each leadership term, and Sequence counts the term's proposals. A Nonce of 0 gives an entry of
	// version 2.
	Nonce, Sequence uint64
}

// stampMilliseconds is a decoded Stamp.
type stampMilliseconds struct {
	time, elapsed, window int64
	id                    stampID
}

// logEntryEncoder is the scratch space of EncodeLogEntry.
type logEntryEncoder struct {
	// records and transactions are the two parts of the entry, uncompressed.
	records, transactions []byte
	// frames has frameCount encoded frames, which precede those of transactions.
	frames     []byte
	frameCount int
	// compressedChunks holds reusable output buffers, by chunk index.
	compressedChunks [][]byte
	encoded          []byte
}

var logEntryEncoderPool = sync.Pool{New: func() any { return new(logEntryEncoder) }}

// EncodeLogEntry returns the log entry that holds records.
func EncodeLogEntry(stamp Stamp, records [][]byte) []byte {
	encoder, _ := logEntryEncoderPool.Get().(*logEntryEncoder)
	defer logEntryEncoderPool.Put(encoder)
	if encoder.splitRecords(records) && (encoder.frameCount > 0 || len(encoder.transactions) >= minFramedBytes) {
		encoder.finishFrames()
	} else {
		encoder.reset()
		for _, record := range records {
			encoder.records = append(encoder.records, record...)
		}
	}

	encoded := append(encoder.encoded[:0], ruleVersion2)
	for _, number := range []int64{
		stamp.Time.UnixMilli(), stamp.Elapsed.Milliseconds(), stamp.RequestWindow.Milliseconds(),
	} {
		encoded = codec.AppendInt(encoded, number)
	}
	if stamp.Nonce != 0 {
		encoded[0] = logEntryVersion
		encoded = appendStampID(encoded, stampID{stamp.Nonce, stamp.Sequence})
	}
	encoded = append(codec.AppendCount(encoded, encoder.frameCount), encoder.frames...)
	if len(encoder.records) < minCompressedBytes {
		encoder.encoded = append(codec.AppendCount(encoded, 0), encoder.records...)
	} else {
		encoder.encoded = chain.CodecS2.AppendCompressed(codec.AppendCount(encoded, len(encoder.records)), encoder.records)
	}
	return bytes.Clone(encoder.encoded)
}

func (e *logEntryEncoder) reset() {
	e.records, e.transactions = e.records[:0], e.transactions[:0]
	e.frames, e.frameCount = e.frames[:0], 0
}

func countBytes(records [][]byte) (byteCount int) {
	for _, data := range records {
		byteCount += len(data)
	}
	return byteCount
}

// splitRecords separates the private transaction lists from the rest of
// records. It returns false if records are too short for frames, or malformed.
func (e *logEntryEncoder) splitRecords(records [][]byte) bool {
	e.reset()
	if countBytes(records) < minFramedBytes && !slices.ContainsFunc(records, isCompressedRecord) {
		return false
	}
	for _, data := range records {
		if isCompressedRecord(data) {
			e.addCompressedRequests(data)
			continue
		}
		for reader := codec.NewReader(data); reader.Len() > 0; {
			record := reader.GetUnread()
			var privateBody []byte
			if request := readRecord(reader, reader).request; request.Scope == contract.Private {
				privateBody = request.Body
			}
			if reader.Err() != nil {
				return false
			}
			e.records = append(e.records, record[:len(record)-reader.Len()-len(privateBody)]...)
			e.transactions = append(e.transactions, privateBody...)
		}
	}
	return true
}

// splitFrames cuts a well-formed transaction list into parts of about equal
// length, as near to that of a chain block as their count allows.
func splitFrames(transactions []byte) (frames [][]byte) {
	for len(transactions) > 0 {
		frameCount := (len(transactions) + chain.DefaultBlockBytes/2) / chain.DefaultBlockBytes
		if frameCount <= 1 {
			return append(frames, transactions)
		}
		reader := codec.NewReader(transactions)
		for maxRestBytes := len(transactions) - len(transactions)/frameCount; reader.Len() > maxRestBytes; {
			ledger.ReadTransaction(reader)
		}
		end := len(transactions) - reader.Len()
		frames, transactions = append(frames, transactions[:end]), transactions[end:]
	}
	return frames
}

// finishFrames moves e.transactions to e.frames. The chunks of one frame decompress
// as their concatenation.
func (e *logEntryEncoder) finishFrames() {
	frames, destination := splitFrames(e.transactions), e.frames
	var chunks [][]byte
	for _, frame := range frames {
		chunks = slices.AppendSeq(chunks, slices.Chunk(frame, maxChunkBytes))
	}
	compressed := e.compressChunks(chunks)
	for _, frame := range frames {
		chunkCount, compressedBytes := (len(frame)+maxChunkBytes-1)/maxChunkBytes, 0
		for _, chunk := range compressed[:chunkCount] {
			compressedBytes += len(chunk)
		}
		destination = codec.AppendCount(codec.AppendCount(destination, len(frame)), compressedBytes)
		for _, chunk := range compressed[:chunkCount] {
			destination = append(destination, chunk...)
		}
		compressed = compressed[chunkCount:]
	}
	e.frames, e.transactions = destination, e.transactions[:0]
	e.frameCount += len(frames)
}

// compressChunks returns the compressed form of each chunk, valid until the next call.
func (e *logEntryEncoder) compressChunks(chunks [][]byte) [][]byte {
	if len(chunks) == 0 {
		return nil
	}
	for len(e.compressedChunks) < len(chunks) {
		e.compressedChunks = append(e.compressedChunks, nil)
	}
	var takenCount atomic.Int32
	compressRemaining := func() {
		for index := int(takenCount.Add(1)) - 1; index < len(chunks); index = int(takenCount.Add(1)) - 1 {
			e.compressedChunks[index] = chain.CodecZstd.AppendCompressed(e.compressedChunks[index][:0], chunks[index])
		}
	}
	var compressors sync.WaitGroup
	for range min(len(e.transactions)/maxChunkBytes, maxCompressorCount) - 1 {
		compressors.Go(compressRemaining)
	}
	compressRemaining()
	compressors.Wait()
	return e.compressedChunks[:len(chunks)]
}

// logEntry is a decoded log entry.
type logEntry struct {
	version byte
	stamp   stampMilliseconds
	records []byte
	// parsed is the result of parseRecords.
	parsed []record
	// frames is empty if records include the private transaction lists.
	// Otherwise transactions is the data of all frames.
	frames       []chain.Source
	transactions []byte
}

// ExtractRecords returns the concatenated, uncompressed records of a log entry,
// without the private transactions that are in its frames.
func ExtractRecords(data []byte) ([]byte, error) {
	var entry logEntry
	err := entry.decode(data)
	return entry.records, err
}

// MayHoldWrite reports whether a log entry has a record other than the agent's, whose results other companies have.
func MayHoldWrite(data []byte) bool {
	var entry logEntry
	return entry.decodeAndParse(data) != nil ||
		slices.ContainsFunc(entry.parsed, func(parsed record) bool { return parsed.kind != recordAgent })
}

// decode replaces the contents of e. It reuses the buffer of transactions, and
// never that of records, which the caller may keep.
func (e *logEntry) decode(data []byte) (err error) {
	reader := codec.NewReader(data)
	e.version = reader.ReadUint8()
	if e.version != ruleVersion1 && e.version != ruleVersion2 && e.version != logEntryVersion {
		reader.Fail("log entry has version %d, expected 1, 2 or %d", e.version, logEntryVersion)
	}
	e.stamp = stampMilliseconds{time: reader.ReadInt(), elapsed: reader.ReadInt(), window: reader.ReadInt()}
	if e.version >= ruleVersion5 {
		e.stamp.id = readStampID(reader)
	}
	clear(e.frames)
	e.frames, e.transactions = e.frames[:0], e.transactions[:0]
	for count := reader.ReadCount(reader.Len()); count > 0 && reader.Err() == nil; count-- {
		start := len(e.transactions)
		length, compressed := reader.ReadSize(maxRecordsBytes-start), reader.ReadBytes()
		if e.transactions, err = chain.CodecZstd.AppendDecompressed(e.transactions, compressed, length); err != nil {
			return fmt.Errorf("%w: frame %d: %w", codec.ErrMalformed, len(e.frames), err)
		}
		e.frames = append(e.frames, chain.Source{Data: e.transactions[start:], Compressed: compressed})
	}
	// A frame would keep the array that transactions had at its time, and those add up to five times the last one.
	for index, start := 0, 0; index < len(e.frames); index++ {
		end := start + len(e.frames[index].Data)
		e.frames[index].Data, start = e.transactions[start:end], end
	}
	length := reader.ReadSize(maxRecordsBytes)
	if e.records = reader.ReadRest(); length > 0 {
		if e.records, err = chain.CodecS2.AppendDecompressed(nil, e.records, length); err != nil {
			return fmt.Errorf("%w: records: %w", codec.ErrMalformed, err)
		}
	}
	return reader.Finish()
}

// parseRecords sets e.parsed from the decoded entry.
func (e *logEntry) parseRecords() error {
	reader := codec.NewReader(e.records)
	privateBodies := reader
	if len(e.frames) > 0 {
		privateBodies = codec.NewReader(e.transactions)
	}
	clear(e.parsed)
	for e.parsed = e.parsed[:0]; reader.Len() > 0; {
		e.parsed = append(e.parsed, readRecord(reader, privateBodies))
	}
	return cmp.Or(reader.Finish(), privateBodies.Finish())
}
