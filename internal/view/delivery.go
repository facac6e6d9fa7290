// Package view defines what a voter delivers to a view member, and verifies it. It performs no I/O, and depends on no
// part of a node.
//
// The voters keep one RFC 6962 log for each view member, and one public log. Each slot's trailer commits to all of
// them, so a certificate shows that a member has every record up to that slot, in order. See journal/view-logs.md.
package view

import (
	"golang.org/x/mod/sumdb/tlog"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/ledger"
)

// Limits of one Delivery.
const (
	MaxChunkRecordCount = 4096
	MaxEpochEndCount    = 64
	// maxProofHashCount covers the right part of a tree of 2^64 leaves.
	maxProofHashCount = 128
)

// Record is one leaf of a log.
type Record struct {
	// Index is that of the shared entry. For a ledger.KindBatchRecord, it is that of the slot header.
	Index uint64
	Entry []byte
	// IsPublic is set by the Verifier for a record of the public log. It is not encoded.
	IsPublic bool
}

// AppendRecordLeaf appends the leaf of the record at index. The leaf holds the entry's leaf hash instead of its bytes,
// so an erasure of those breaks no proof.
func AppendRecordLeaf(buffer []byte, index uint64, entryHash *Hash) []byte {
	return append(codec.AppendUint(buffer, index), entryHash[:]...)
}

// ComputeLeafHash returns the hash of the record's leaf.
func (r *Record) ComputeLeafHash() Hash {
	return tlog.RecordHash(AppendRecordLeaf(nil, r.Index, new(tlog.RecordHash(r.Entry))))
}

// AppendMemberLeaf appends the leaf of a member's log in the tree of ledger.Trailer.MembersRoot. The leaf of an ID
// without a log has an empty name, the size 0 and a zero root.
func AppendMemberLeaf(buffer []byte, name string, size uint64, root *Hash) []byte {
	return append(codec.AppendUint(codec.AppendString(buffer, name), size), root[:]...)
}

// Request tells a voter what a member has. It is the result of Position.GetRequest.
type Request struct {
	OwnSize, PublicSize, SharedSize uint64
	// NeedsImage asks for the part of a public image at ImageIndex, or for the first part of the latest if that is 0.
	NeedsImage bool
	ImageIndex uint64
}

// AppendRequest appends the fields in order.
func AppendRequest(buffer []byte, request Request) []byte {
	buffer = codec.AppendUint(codec.AppendUint(buffer, request.OwnSize), request.PublicSize)
	buffer = codec.AppendBool(codec.AppendUint(buffer, request.SharedSize), request.NeedsImage)
	return codec.AppendUint(buffer, request.ImageIndex)
}

// ReadRequest reads what AppendRequest wrote.
func ReadRequest(reader *codec.Reader) Request {
	return Request{reader.ReadUint(), reader.ReadUint(), reader.ReadUint(), reader.ReadBool(), reader.ReadUint()}
}

// ProvenEntry is a shared entry with its inclusion proof.
type ProvenEntry struct {
	Index uint64
	Entry []byte
	Proof []Hash
}

// CertifiedEntry is a ProvenEntry with the certificate to whose root the proof leads.
type CertifiedEntry struct {
	Certificate ledger.Certificate
	ProvenEntry
}

// Chunk is a run of a log's records.
type Chunk struct {
	// Start is the position of the first record in the log.
	Start   uint64
	Records []Record
	// Proof has the roots of the subtrees of GetNextLevel, from the end of Records up to that of the log.
	Proof []Hash
}

// Delivery answers a Request. It has only EpochEnds, or else Trailer with either Image or the remaining fields.
type Delivery struct {
	// EpochEnds holds the last entry of consecutive epochs, from that of the member on.
	EpochEnds []CertifiedEntry
	// Trailer is that of the certificate's slot.
	Trailer CertifiedEntry
	// Image is the requested part, with a proof under the certificate of Trailer.
	Image *ProvenEntry

	// MemberProof is the inclusion proof of the leaf at MemberID, which describes a log of OwnSize records.
	MemberID    consortium.MemberID
	OwnSize     uint64
	MemberProof []Hash
	Own, Public Chunk
}

// The first byte of a Delivery.
const (
	epochEndsForm = iota + 1
	imageForm
	recordsForm
)

// AppendDelivery appends a byte for the form, and the fields of that form in order.
func AppendDelivery(buffer []byte, delivery *Delivery) []byte {
	switch {
	case len(delivery.EpochEnds) > 0:
		return codec.AppendList(append(buffer, epochEndsForm), delivery.EpochEnds, AppendCertifiedEntry)
	case delivery.Image != nil:
		return appendProvenEntry(AppendCertifiedEntry(append(buffer, imageForm), delivery.Trailer), *delivery.Image)
	}
	buffer = AppendCertifiedEntry(append(buffer, recordsForm), delivery.Trailer)
	buffer = codec.AppendUint(buffer, uint64(delivery.MemberID))
	buffer = appendProof(codec.AppendUint(buffer, delivery.OwnSize), delivery.MemberProof)
	return appendChunk(appendChunk(buffer, delivery.Own), delivery.Public)
}

// ReadDelivery reads what AppendDelivery wrote. It checks no signature or proof.
func ReadDelivery(reader *codec.Reader) *Delivery {
	switch form := reader.ReadUint8(); form {
	case epochEndsForm:
		ends := codec.ReadList(reader, MaxEpochEndCount, ReadCertifiedEntry)
		if len(ends) == 0 {
			reader.Fail("delivery has no epoch end")
		}
		return &Delivery{EpochEnds: ends}
	case imageForm:
		return &Delivery{Trailer: ReadCertifiedEntry(reader), Image: new(readProvenEntry(reader))}
	case recordsForm:
		return &Delivery{
			Trailer: ReadCertifiedEntry(reader), MemberID: consortium.MemberID(reader.ReadSize(ledger.MaxLogCount - 1)),
			OwnSize: reader.ReadUint(), MemberProof: readProof(reader), Own: readChunk(reader), Public: readChunk(reader),
		}
	default:
		reader.Fail("delivery has unknown form %d", form)
		return &Delivery{}
	}
}

func appendProof(buffer []byte, proof []Hash) []byte {
	return codec.AppendList(buffer, proof, func(buffer []byte, hash Hash) []byte { return append(buffer, hash[:]...) })
}

func readProof(reader *codec.Reader) []Hash {
	return codec.ReadList(reader, maxProofHashCount, readHash)
}

func appendProvenEntry(buffer []byte, entry ProvenEntry) []byte {
	return appendProof(codec.AppendBytes(codec.AppendUint(buffer, entry.Index), entry.Entry), entry.Proof)
}

func readProvenEntry(reader *codec.Reader) ProvenEntry {
	return ProvenEntry{reader.ReadUint(), reader.ReadBytes(), readProof(reader)}
}

// AppendCertifiedEntry appends the certificate, the index, the entry and the proof.
func AppendCertifiedEntry(buffer []byte, entry CertifiedEntry) []byte {
	return appendProvenEntry(ledger.AppendCertificate(buffer, entry.Certificate), entry.ProvenEntry)
}

// ReadCertifiedEntry reads what AppendCertifiedEntry wrote. It checks no signature or proof.
func ReadCertifiedEntry(reader *codec.Reader) CertifiedEntry {
	return CertifiedEntry{ledger.ReadCertificate(reader), readProvenEntry(reader)}
}

func appendChunk(buffer []byte, chunk Chunk) []byte {
	buffer = codec.AppendList(codec.AppendUint(buffer, chunk.Start), chunk.Records,
		func(buffer []byte, record Record) []byte {
			return codec.AppendBytes(codec.AppendUint(buffer, record.Index), record.Entry)
		})
	return appendProof(buffer, chunk.Proof)
}

func readChunk(reader *codec.Reader) Chunk {
	return Chunk{reader.ReadUint(), codec.ReadList(reader, MaxChunkRecordCount, func(reader *codec.Reader) Record {
		return Record{Index: reader.ReadUint(), Entry: reader.ReadBytes()}
	}), readProof(reader)}
}
