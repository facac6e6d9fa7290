// Package catchup copies storage between the nodes of one company: a whole
// snapshot for a node that is behind the company log or has lost its state, and
// single segments to repair damage.
//
// The state and the active segments come from one source, and the sealed
// segments from all sources at once. Every segment is verified against the
// chain's Merkle root before it is kept, and an interrupted copy resumes.
package catchup

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"time"

	"golang.org/x/time/rate"

	"github.com/nerova-freight/ledger/internal/codec"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/blob"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/internal/storage/lsm"
)

// ServiceName is the stream service of the company mesh that Server handles.
const ServiceName = "catchup"

// Protocol, version 2. A message is a 4-byte little-endian length and a body.
// The client sends a request, and the server answers with a message that holds
// an error string, empty on success, and then:
//
//	requestSnapshot  the inventory; the snapshot is pinned until the stream closes
//	other kinds      a file length, whose bytes follow the message
//
// requestStateFile and requestActiveSegment refer to the stream's snapshot.
const protocolVersion = 2

type requestKind byte

const (
	requestSnapshot requestKind = iota + 1
	requestStateFile
	requestActiveSegment
	requestSealedSegment
)

const (
	maxRequestBytes  = 1 << 10
	maxResponseBytes = 1 << 30
	// chunkBytes is the unit of pacing and of the idle timeout.
	chunkBytes = 256 << 10

	// idleTimeout drops a peer that has stopped reading or writing.
	idleTimeout = 20 * time.Second
	// responseTimeout also covers the source's flush before a snapshot.
	responseTimeout = 2 * time.Minute

	// DefaultBytesPerSecond leaves most of a server's disk to live traffic.
	DefaultBytesPerSecond = 200 << 20
)

// request has the fields of every kind, all of which are encoded in order.
type request struct {
	kind requestKind
	// minimumIndex and mustBeCurrent are the arguments of Source.CreateSnapshot.
	minimumIndex  uint64
	mustBeCurrent bool
	stateFile     blob.Descriptor
	chainID       storage.ChainID
	segment       chain.Segment
}

func (r *request) encode() []byte {
	buffer := codec.AppendBool(codec.AppendUint([]byte{protocolVersion, byte(r.kind)}, r.minimumIndex), r.mustBeCurrent)
	buffer = blob.AppendDescriptor(buffer, r.stateFile)
	return appendSegment(append(buffer, byte(r.chainID)), r.segment)
}

func decodeRequest(data []byte) (request, error) {
	reader := codec.NewReader(data)
	reader.ReadVersion("catch-up request", protocolVersion)
	decoded := request{
		kind: requestKind(reader.ReadUint8()), minimumIndex: reader.ReadUint(), mustBeCurrent: reader.ReadBool(),
		stateFile: blob.ReadDescriptor(reader),
	}
	if decoded.chainID = storage.ChainID(reader.ReadUint8()); int(decoded.chainID) >= len(storage.ChainIDs) {
		reader.Fail("unknown chain %d", decoded.chainID)
	}
	decoded.segment = readSegment(reader)
	return decoded, reader.Finish()
}

func appendSegment(buffer []byte, segment chain.Segment) []byte {
	buffer = codec.AppendUint(codec.AppendUint(codec.AppendUint(buffer, segment.Number), segment.Start), segment.End)
	return append(buffer, segment.Root[:]...)
}

func readSegment(reader *codec.Reader) chain.Segment {
	segment := chain.Segment{Number: reader.ReadUint(), Start: reader.ReadUint(), End: reader.ReadUint()}
	reader.ReadInto(segment.Root[:])
	return segment
}

func readSize(reader *codec.Reader) int64 {
	size := reader.ReadInt()
	if size < 0 {
		reader.Fail("file length %d is negative", size)
	}
	return size
}

// appendInventory appends the state's manifest, and for each chain the list of (segment, length).
func appendInventory(buffer []byte, inventory *storage.Inventory) []byte {
	buffer = codec.AppendBytes(buffer, inventory.Manifest.State.Encode())
	for _, segments := range inventory.Segments {
		buffer = codec.AppendList(buffer, segments, func(buffer []byte, listed storage.SegmentSize) []byte {
			return codec.AppendInt(appendSegment(buffer, listed.Segment), listed.Size)
		})
	}
	return buffer
}

func readInventory(reader *codec.Reader) (*storage.Inventory, error) {
	manifest, inventory := reader.ReadBytes(), &storage.Inventory{}
	for _, id := range storage.ChainIDs {
		inventory.Segments[id] = codec.ReadList(reader, math.MaxInt, func(reader *codec.Reader) storage.SegmentSize {
			return storage.SegmentSize{Segment: readSegment(reader), Size: readSize(reader)}
		})
	}
	stateManifest, err := lsm.DecodeManifest(manifest)
	if err := cmp.Or(reader.Finish(), err); err != nil {
		return nil, err
	}
	inventory.Manifest, err = storage.NewManifest(stateManifest)
	if err != nil {
		return nil, err
	}
	return inventory, inventory.Manifest.CheckIsComplete()
}

func newLimiter(bytesPerSecond int64) *rate.Limiter {
	if bytesPerSecond <= 0 {
		bytesPerSecond = DefaultBytesPerSecond
	}
	return rate.NewLimiter(rate.Limit(bytesPerSecond), 4*chunkBytes)
}

// stream is a connection that is paced, times out when idle and closes with its
// context.
type stream struct {
	ctx         context.Context
	connection  net.Conn
	limiter     *rate.Limiter
	readTimeout time.Duration
	stopWatch   func() bool
}

func newStream(ctx context.Context, connection net.Conn, limiter *rate.Limiter) *stream {
	return &stream{
		ctx: ctx, connection: connection, limiter: limiter, readTimeout: idleTimeout,
		stopWatch: context.AfterFunc(ctx, func() { _ = connection.Close() }),
	}
}

func (s *stream) close() {
	s.stopWatch()
	_ = s.connection.Close() // Every transfer has its own length and checks.
}

func (s *stream) Read(buffer []byte) (int, error) {
	if err := s.connection.SetReadDeadline(time.Now().Add(s.readTimeout)); err != nil {
		return 0, err
	}
	return s.connection.Read(buffer)
}

func (s *stream) Write(data []byte) (written int, err error) {
	for written < len(data) && err == nil {
		chunk := data[written:min(len(data), written+chunkBytes)]
		if err := s.limiter.WaitN(s.ctx, len(chunk)); err != nil {
			return written, err
		}
		count := 0
		if err = s.connection.SetWriteDeadline(time.Now().Add(idleTimeout)); err == nil {
			count, err = s.connection.Write(chunk)
		}
		written += count
	}
	return written, err
}

func (s *stream) writeMessage(body []byte) error {
	_, err := s.Write(append(binary.LittleEndian.AppendUint32(nil, uint32(len(body))), body...))
	return err
}

func (s *stream) readMessage(maxBytes int64, timeout time.Duration) ([]byte, error) {
	var prefix [4]byte
	s.readTimeout = timeout
	_, err := io.ReadFull(s, prefix[:])
	if s.readTimeout = idleTimeout; err != nil {
		return nil, err
	}
	length := int64(binary.LittleEndian.Uint32(prefix[:]))
	if length > maxBytes {
		return nil, fmt.Errorf("message has %d bytes, limit %d", length, maxBytes)
	}
	return io.ReadAll(&bodyReader{stream: s, remaining: length})
}

// errTruncated differs from io.ErrUnexpectedEOF, which a verifier takes for a
// damaged file.
var errTruncated = errors.New("the peer closed the stream during a transfer")

// bodyReader reads exactly remaining bytes of a stream.
type bodyReader struct {
	stream    *stream
	remaining int64
	// onRead, if set, observes each read.
	onRead func(byteCount int) error
}

func (r *bodyReader) Read(buffer []byte) (int, error) {
	if r.remaining == 0 {
		return 0, io.EOF
	}
	count, err := r.stream.Read(buffer[:min(int64(len(buffer)), r.remaining, chunkBytes)])
	if r.remaining -= int64(count); r.remaining == 0 {
		err = nil
	}
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		err = errTruncated
	}
	if err == nil && r.onRead != nil {
		err = r.onRead(count)
	}
	return count, err
}
