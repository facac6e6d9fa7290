package commitment

import (
	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/ledger"
)

const formatVersion = 1

// SnapshotChunkBytes is the length of each chunk of a snapshot but the last.
const SnapshotChunkBytes = 1 << 20

// Kind says which part of the shared state a Claim covers.
type Kind uint8

const (
	// KindTable covers the container table: Digest is the root of its page tree, and Count its number of rows.
	KindTable Kind = 1
	// KindSnapshot covers all shared state: Count is the length of its snapshot in bytes, and Digest the SHA-256
	// of the concatenated SHA-256 digests of that snapshot's chunks of SnapshotChunkBytes.
	KindSnapshot Kind = 2
)

// Point is the end of a slot at which every node computes a Claim.
type Point struct {
	Kind Kind
	// Size is the size of the shared chain, and Time the shared time in Unix milliseconds.
	Size uint64
	Time int64
}

// Claim describes the shared state at a Point. It is the payload of a commitment transaction.
type Claim struct {
	Point
	Count  uint64
	Digest ledger.Hash
}

// Encode returns the version byte, the kind byte, the size, the time, the count and the digest.
func (c Claim) Encode() []byte {
	buffer := codec.AppendUint([]byte{formatVersion, byte(c.Kind)}, c.Size)
	return append(codec.AppendUint(codec.AppendInt(buffer, c.Time), c.Count), c.Digest[:]...)
}

// DecodeClaim reads what Claim.Encode wrote.
func DecodeClaim(data []byte) (Claim, error) {
	reader := codec.NewReader(data)
	reader.ReadVersion("state claim", formatVersion)
	claim := Claim{
		Point: Point{Kind: Kind(reader.ReadUint8()), Size: reader.ReadUint(), Time: reader.ReadInt()},
		Count: reader.ReadUint(),
	}
	reader.ReadInto(claim.Digest[:])
	if claim.Kind != KindTable && claim.Kind != KindSnapshot {
		reader.Fail("state claim has unknown kind %d", claim.Kind)
	}
	return claim, reader.Finish()
}

// certifiedOutput is the Outcome.Output of the transaction that certifies its claim. All others have none.
const certifiedOutput = "\x01"

// DecodeCertifiedClaim returns the claim of a shared entry, if that entry certified it. Only an entry of rule
// version 2 or later is one of this contract.
func DecodeCertifiedClaim(entry *ledger.Entry) (claim Claim, isCertified bool) {
	if entry.Kind != ledger.KindShared || entry.Transaction.Contract != Name || !entry.Outcome.IsCommitted() ||
		string(entry.Outcome.Output) != certifiedOutput {
		return Claim{}, false
	}
	claim, err := DecodeClaim(entry.Transaction.Payload)
	return claim, err == nil
}
