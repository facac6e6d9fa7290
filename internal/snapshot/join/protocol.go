// Package join lets a new company start from a certified snapshot of the shared state, and fetch the earlier entries
// afterwards. It trusts no source: all that it receives is verified from the genesis file.
package join

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/contract/commitment"
	"github.com/nerova-freight/ledger/internal/storage/chain"
)

// Service names the streams between companies that carry this package's requests.
const Service = "join"

const (
	// A range ends early with the entry that brings it to fullRangeBytes.
	maxRangeEntryCount = 16_384
	fullRangeBytes     = 1 << 20
	// maxResponseBytes limits a range or a manifest.
	maxResponseBytes = 64 << 20
	maxRequestBytes  = 64
	maxEpochCount    = 1 << 16
	maxProofLength   = 256
)

type requestKind uint8

const (
	// requestManifest asks for the manifest of the last certified snapshot.
	requestManifest requestKind = iota + 1
	// requestChunk asks for chunk number start of the snapshot at size.
	requestChunk
	// requestRange asks for the entries [start, end), with their proof in the tree of size.
	requestRange
	// requestRecoveries asks for the offline recoveries, as wire.EncodeRecoveries writes them.
	requestRecoveries
	// requestDigests asks for the digests of the chunks of the snapshot at size.
	requestDigests
)

// The first byte of a response. The requested data or the text of an error follows.
const (
	statusSuccess = 0
	statusFailure = 1
	// statusViewScope refuses a company that may read only its own view.
	statusViewScope = 2
)

type request struct {
	kind             requestKind
	size, start, end uint64
}

func (r request) encode() []byte {
	return codec.AppendUint(codec.AppendUint(codec.AppendUint([]byte{byte(r.kind)}, r.size), r.start), r.end)
}

func (r request) getMaxResponseBytes() uint64 {
	if r.kind == requestChunk {
		return 1 + commitment.SnapshotChunkBytes
	}
	return maxResponseBytes
}

// describeAccess returns the operation and the resource for the access log.
func (r request) describeAccess() (operation, resource string) {
	switch r.kind {
	case requestManifest:
		return "GetSnapshotManifest", ""
	case requestChunk:
		return "CopySnapshotChunk", fmt.Sprintf("%d/%d", r.size, r.start)
	case requestRange:
		return "CopySharedEntries", fmt.Sprintf("%d-%d", r.start, r.end)
	case requestRecoveries:
		return "ListRecoveries", ""
	case requestDigests:
		return "GetSnapshotDigests", fmt.Sprint(r.size)
	default:
		return "UnknownJoinRequest", ""
	}
}

func decodeRequest(data []byte) (request, error) {
	reader := codec.NewReader(data)
	decoded := request{requestKind(reader.ReadUint8()), reader.ReadUint(), reader.ReadUint(), reader.ReadUint()}
	return decoded, reader.Finish()
}

// writeMessage writes the length of message as a varint, and message.
func writeMessage(stream io.Writer, message []byte) error {
	_, err := stream.Write(codec.AppendBytes(nil, message))
	return err
}

// readMessage allocates only as much as the sender really sends.
func readMessage(stream *bufio.Reader, maxBytes uint64) ([]byte, error) {
	length, err := binary.ReadUvarint(stream)
	if err != nil {
		return nil, err
	}
	if length == 0 || length > maxBytes {
		return nil, fmt.Errorf("message has %d bytes, expected 1 to %d", length, maxBytes)
	}
	message, err := io.ReadAll(io.LimitReader(stream, int64(length)))
	if err == nil && uint64(len(message)) < length {
		err = io.ErrUnexpectedEOF
	}
	return message, err
}

func appendRange(buffer []byte, encoded chain.Range) []byte {
	buffer = codec.AppendList(codec.AppendUint(buffer, encoded.Start), encoded.Entries, codec.AppendBytes)
	return codec.AppendList(buffer, encoded.Proof, func(buffer []byte, hash chain.Hash) []byte {
		return append(buffer, hash[:]...)
	})
}

func readRange(reader *codec.Reader) chain.Range {
	return chain.Range{
		Start:   reader.ReadUint(),
		Entries: codec.ReadList(reader, maxRangeEntryCount, (*codec.Reader).ReadBytes),
		Proof: codec.ReadList(reader, maxProofLength, func(reader *codec.Reader) (hash chain.Hash) {
			reader.ReadInto(hash[:])
			return hash
		}),
	}
}
