// Package catchup copies storage between the nodes of one company: a whole
// snapshot for a node that is behind the company log or has lost its state, and
// single segments to repair damage.
//
// The state comes from one source, and the segments from all sources at once. Each block of a
// segment comes from any node that has it intact. A segment is verified against the chain's Merkle
// root, and a state file against its digest, before it is kept. An interrupted copy resumes.
package catchup

import (
	"cmp"
	"math"
	"time"

	"github.com/nerova-freight/ledger/codec"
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
//	requestSnapshot       the inventory; the snapshot is pinned until the stream closes
//	requestCatalogRecord  the segment and its revision
//	requestSalvageSources the list of their names, IsReusable flags and inventories
//
// A file follows the answer as a sequence of messages, the last of which is empty.
// requestStateFile refers to the stream's snapshot or, without one, to any file of the node.
const protocolVersion = 2

type requestKind byte

const (
	requestSnapshot requestKind = iota + 1
	requestStateFile
	requestSegment
	// requestDiscardedSegment gets the concatenation of the copies in the discarded storages.
	requestDiscardedSegment
	requestCatalogRecord
	requestKeepAlive
	// These two get a segment of the entries before the snapshot.
	requestHistorySegment
	requestDiscardedHistorySegment
	requestSalvageSources
	// requestFragments gets a file of the fragments of a keyspace, each as its kind, key and value.
	requestFragments
)

const (
	maxRequestBytes  = 1 << 10
	maxResponseBytes = 1 << 30
	// chunkBytes is the unit of pacing and of the idle timeout.
	chunkBytes = 256 << 10

	// idleTimeout drops a peer that has stopped reading.
	idleTimeout = 20 * time.Second
	// responseTimeout also covers the source's flush before a snapshot.
	responseTimeout = 2 * time.Minute

	// DefaultBytesPerSecond leaves most of a server's disk to live traffic.
	DefaultBytesPerSecond = 320 << 20
)

// request has the fields of every kind, which are encoded in order.
type request struct {
	kind requestKind
	// minimumIndex and mustBeCurrent are the arguments of Source.CreateSnapshot. In requestSegment,
	// minimumIndex is the size that the chain must have.
	minimumIndex  uint64
	mustBeCurrent bool
	stateFile     blob.Descriptor
	segment       segmentID
	// Only requestFragments has these fields, which select a storage.SalvageSource and one of its keyspaces.
	sourceName  string
	flushDigest uint64
	keyspace    byte
}

func (r *request) encode() []byte {
	buffer := codec.AppendBool(codec.AppendUint([]byte{protocolVersion, byte(r.kind)}, r.minimumIndex), r.mustBeCurrent)
	buffer = blob.AppendDescriptor(buffer, r.stateFile)
	buffer = codec.AppendUint(append(buffer, byte(r.segment.chainID)), r.segment.number)
	if r.kind == requestFragments {
		buffer = append(codec.AppendUint(codec.AppendString(buffer, r.sourceName), r.flushDigest), r.keyspace)
	}
	return buffer
}

func decodeRequest(data []byte) (request, error) {
	reader := codec.NewReader(data)
	reader.ReadVersion("catch-up request", protocolVersion)
	decoded := request{
		kind: requestKind(reader.ReadUint8()), minimumIndex: reader.ReadUint(), mustBeCurrent: reader.ReadBool(),
		stateFile: blob.ReadDescriptor(reader),
	}
	decoded.segment = segmentID{storage.ChainID(reader.ReadUint8()), reader.ReadUint()}
	if int(decoded.segment.chainID) >= len(storage.ChainIDs) {
		reader.Fail("unknown chain %d", decoded.segment.chainID)
	}
	if decoded.kind == requestFragments {
		decoded.sourceName, decoded.flushDigest = reader.ReadString(), reader.ReadUint()
		decoded.keyspace = reader.ReadUint8()
	}
	return decoded, reader.Finish()
}

func readSize(reader *codec.Reader) int64 {
	size := reader.ReadInt()
	if size < 0 {
		reader.Fail("file length %d is negative", size)
	}
	return size
}

// AppendInventory appends the state's manifest, and for each chain the list of (segment, length).
// If any segment is revised, each chain's list of (segment number, revision) follows.
// Base backups store this encoding.
func AppendInventory(buffer []byte, inventory *storage.Inventory) []byte {
	buffer = codec.AppendBytes(buffer, inventory.Manifest.State.Encode())
	for _, segments := range inventory.Segments {
		buffer = codec.AppendList(buffer, segments, func(buffer []byte, listed storage.SegmentSize) []byte {
			return codec.AppendInt(chain.AppendSegment(buffer, listed.Segment), listed.Size)
		})
	}
	var revised [len(storage.ChainIDs)][]chain.Segment
	for id, segments := range inventory.Segments {
		for _, listed := range segments {
			if listed.Revision.Number > 0 {
				revised[id] = append(revised[id], listed.Segment)
			}
		}
	}
	if len(revised[storage.PrivateChain])+len(revised[storage.SharedChain]) == 0 {
		return buffer
	}
	for _, segments := range revised {
		buffer = codec.AppendList(buffer, segments, func(buffer []byte, segment chain.Segment) []byte {
			return chain.AppendRevision(codec.AppendUint(buffer, segment.Number), segment.Revision)
		})
	}
	return buffer
}

func readRevisions(reader *codec.Reader, segments []storage.SegmentSize) {
	for count := reader.ReadCount(len(segments)); count > 0; count-- {
		number := reader.ReadSize(len(segments) - 1)
		segments[number].Revision = chain.ReadRevision(reader)
	}
}

// ReadInventory is the inverse of AppendInventory.
func ReadInventory(reader *codec.Reader) (*storage.Inventory, error) {
	manifest, inventory := reader.ReadBytes(), &storage.Inventory{}
	for _, id := range storage.ChainIDs {
		inventory.Segments[id] = codec.ReadList(reader, math.MaxInt, func(reader *codec.Reader) storage.SegmentSize {
			return storage.SegmentSize{Segment: chain.ReadSegment(reader), Size: readSize(reader)}
		})
	}
	if reader.Len() > 0 {
		for _, segments := range inventory.Segments {
			readRevisions(reader, segments)
		}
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
