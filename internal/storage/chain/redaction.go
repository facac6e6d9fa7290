package chain

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"slices"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/internal/storage/damage"
)

// ErrRedacted is wrapped by a Get or Read that reaches a redacted entry. It is not damage.
var ErrRedacted = errors.New("the entry is redacted")

// errOutdatedRevision means that a copy of a segment may have entries that a revision has redacted.
var errOutdatedRevision = damage.Errorf("the copy is of an outdated revision of the segment")

// Revision identifies the contents of a sealed segment. The zero value is the original.
type Revision struct {
	Number uint32
	// Digest commits to the index, leaf hash and copy of each redacted entry. The segment's root commits to the rest.
	Digest Hash
}

const revisionBytes = 4 + hashBytes

// AppendRevision appends the number in 4 bytes, and the digest.
func AppendRevision(buffer []byte, revision Revision) []byte {
	return append(byteOrder.AppendUint32(buffer, revision.Number), revision.Digest[:]...)
}

// ReadRevision reverses AppendRevision.
func ReadRevision(reader *codec.Reader) Revision {
	var encoded [revisionBytes]byte
	reader.ReadInto(encoded[:])
	return decodeRevision(encoded[:])
}

func decodeRevision(data []byte) Revision {
	return Revision{Number: byteOrder.Uint32(data), Digest: Hash(data[4:])}
}

// IsAtLeast reports whether r is minimum or a later revision.
func (r Revision) IsAtLeast(minimum Revision) bool { return r == minimum || r.Number > minimum.Number }

func selectLaterRevision(first, second Revision) Revision {
	if second.Number > first.Number {
		return second
	}
	return first
}

// Redaction replaces the entries [Start, End) with their leaf hashes.
type Redaction struct {
	Start, End uint64
	// Copy, unless empty, is what remains of the entry. It requires End == Start + 1.
	Copy []byte
}

// RedactedEntry is what a revision has left of an entry.
type RedactedEntry struct {
	LeafHash Hash
	// Copy is that of the last Redaction. It does not match LeafHash.
	Copy []byte
}

// findRedacted returns nil if the entry at index is the original.
func (b *block) findRedacted(index uint64) *RedactedEntry {
	if !b.isRedacted(index) {
		return nil
	}
	stored := b.getEntry(index)
	return &RedactedEntry{LeafHash: Hash(stored), Copy: stored[hashBytes:]}
}

func (b *block) isRedacted(index uint64) bool {
	position := index - b.start
	return len(b.redactedBitmap) > 0 && b.redactedBitmap[position/8]>>(position%8)&1 == 1
}

func (b *block) getOriginalEntry(index uint64) ([]byte, error) {
	if b.isRedacted(index) {
		return nil, newRedactedError(index)
	}
	return b.getEntry(index), nil
}

func newRedactedError(index uint64) error { return fmt.Errorf("entry %d: %w", index, ErrRedacted) }

// hashLeaves returns the original hashes of the leaves [start, end). They are valid until the next use of hasher.
func (b *block) hashLeaves(start, end uint64, hasher *treeHasher) []Hash {
	leaves := hasher.hashLeaves(start, end, b.getEntry)
	for index := start; index < end && len(b.redactedBitmap) > 0; index++ {
		if b.isRedacted(index) {
			leaves[index-start] = Hash(b.getEntry(index))
		}
	}
	return leaves
}

// redactEntries applies the ascending redactions. It does not write to the block's previous buffers.
func (b *block) redactEntries(redactions []Redaction, hasher *treeHasher) {
	first, _ := slices.BinarySearchFunc(redactions, b.start+1,
		func(redaction Redaction, end uint64) int { return cmp.Compare(redaction.End, end) })
	if redactions = redactions[first:]; len(redactions) == 0 || redactions[0].Start >= b.getEnd() {
		return
	}
	data, ends, bitmap := make([]byte, 0, len(b.data)), make([]int, len(b.ends)), make([]byte, (len(b.ends)+7)/8)
	copy(bitmap, b.redactedBitmap)
	for position, leaf := range b.hashLeaves(b.start, b.getEnd(), hasher) {
		index := b.start + uint64(position)
		if len(redactions) > 0 && redactions[0].End == index {
			redactions = redactions[1:]
		}
		if len(redactions) > 0 && redactions[0].Start <= index {
			data = append(append(data, leaf[:]...), redactions[0].Copy...)
			bitmap[position/8] |= 1 << (position % 8)
		} else {
			data = append(data, b.getEntry(index)...)
		}
		ends[position] = len(data)
	}
	b.data, b.ends, b.body, b.redactedBitmap = data, ends, data, bitmap
}

// checkRedactedEntries checks a decoded block, so that its other methods need not.
func (b *block) checkRedactedEntries() error {
	if len(b.redactedBitmap) == 0 {
		return nil
	}
	if len(b.redactedBitmap) != (len(b.ends)+7)/8 {
		return fmt.Errorf("the bitmap of %d entries has %d bytes", len(b.ends), len(b.redactedBitmap))
	}
	for index := b.start; index < b.getEnd(); index++ {
		if b.isRedacted(index) && len(b.getEntry(index)) < hashBytes {
			return fmt.Errorf("redacted entry %d has no leaf hash", index)
		}
	}
	return nil
}

// revisionHasher computes Revision.Digest, which depends on neither the codec nor the block boundaries. It is the
// SHA-256 of:
//
//	for each redacted entry: 8 index, 32 leaf hash, 32 the hash that its copy would have as that leaf
//	32 the segment's root, 4 the revision's number, "nerova segment revision v1"
//
// A copy's hash is salted, so an old digest confirms no guess of a copy that a later revision has redacted.
type revisionHasher struct{ digest hash.Hash }

func newRevisionHasher() revisionHasher { return revisionHasher{sha256.New()} }

func (h revisionHasher) addBlock(added *block, hasher *treeHasher) {
	var record []byte
	for index := added.start; index < added.getEnd() && len(added.redactedBitmap) > 0; index++ {
		if redacted := added.findRedacted(index); redacted != nil {
			copyHash := hasher.hashLeaf(index, redacted.Copy)
			record = append(append(byteOrder.AppendUint64(record[:0], index), redacted.LeafHash[:]...), copyHash[:]...)
			h.digest.Write(record)
		}
	}
}

func (h revisionHasher) computeRevision(root Hash, number uint32) Revision {
	if number == 0 {
		return Revision{}
	}
	h.digest.Write(append(byteOrder.AppendUint32(root[:], number), "nerova segment revision v1"...))
	return Revision{Number: number, Digest: Hash(h.digest.Sum(nil))}
}
