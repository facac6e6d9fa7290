package chain

import (
	"crypto/sha256"
	"hash"
	"math/bits"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/nerova-freight/ledger/internal/platform/multisha"
)

// Hash is the SHA-256 hash of a leaf or an interior node of an RFC 6962 tree.
type Hash = tlog.Hash

const (
	hashBytes     = tlog.HashSize
	maxTreeHeight = 63
)

// SaltFunc appends the salt of the leaf at index to destination. The leaf is
// the salt followed by the entry. It must be safe for concurrent use.
type SaltFunc func(destination []byte, index uint64, entry []byte) []byte

// The first byte of a hashed message.
const (
	leafPrefix = 0
	nodePrefix = 1
)

// treeHasher computes leaf and node hashes without allocating. It is not safe
// for concurrent use.
type treeHasher struct {
	salt    SaltFunc
	digest  hash.Hash
	scratch []byte
	batch   multisha.Batch
	hashes  []Hash
}

const (
	// maxCopiedLeafBytes is the entry length up to which one copy and a one-shot
	// hash cost less than a streaming hash.
	maxCopiedLeafBytes = 1024
	// maxBatchLeafCount keeps a batch's copies in the CPU cache.
	maxBatchLeafCount = 128
)

// encodePrefix returns the bytes that precede entry at index in its leaf's hash.
func (h *treeHasher) encodePrefix(index uint64, entry []byte) []byte {
	h.scratch = append(h.scratch[:0], leafPrefix)
	if h.salt != nil {
		h.scratch = h.salt(h.scratch, index, entry)
	}
	return h.scratch
}

func (h *treeHasher) hashLeaf(index uint64, entry []byte) Hash {
	prefix := h.encodePrefix(index, entry)
	if len(entry) <= maxCopiedLeafBytes {
		h.scratch = append(prefix, entry...)
		return sha256.Sum256(h.scratch)
	}
	if h.digest == nil {
		h.digest = sha256.New()
	}
	h.digest.Reset()
	h.digest.Write(prefix)
	h.digest.Write(entry)
	h.scratch = h.digest.Sum(prefix[:0])
	return Hash(h.scratch)
}

// hashLeaves returns the hashes of the leaves [start, end). They are valid until the next call.
func (h *treeHasher) hashLeaves(start, end uint64, getEntry func(index uint64) []byte) []Hash {
	h.hashes = h.hashes[:0]
	batchCount := 0
	for index := start; index < end; index++ {
		entry := getEntry(index)
		if len(entry) > maxCopiedLeafBytes {
			h.hashes, batchCount = append(multisha.AppendDigests(h.hashes, &h.batch), h.hashLeaf(index, entry)), 0
			continue
		}
		prefix := h.encodePrefix(index, entry)
		message := h.batch.Add(len(prefix) + len(entry))
		copy(message[copy(message, prefix):], entry)
		if batchCount++; batchCount == maxBatchLeafCount {
			h.hashes, batchCount = multisha.AppendDigests(h.hashes, &h.batch), 0
		}
	}
	h.hashes = multisha.AppendDigests(h.hashes, &h.batch)
	return h.hashes
}

func (h *treeHasher) addNode(left, right *Hash) {
	message := h.batch.Add(1 + 2*hashBytes)
	message[0] = nodePrefix
	*(*Hash)(message[1:]), *(*Hash)(message[1+hashBytes:]) = *left, *right
}

// frontier is the right edge of a tree: the root of one perfect subtree for
// each set bit of size. It suffices to append leaves and to compute the root.
type frontier struct {
	size uint64
	// hashes[level] is meaningful only if bit level of size is set.
	hashes [maxTreeHeight + 1]Hash
}

// appendSubtree appends a perfect subtree of 1<<level leaves. The size must be
// a multiple of 1<<level.
func (f *frontier) appendSubtree(level int, hash Hash) {
	leafCount := uint64(1) << level
	for ; f.size>>level&1 == 1; level++ {
		hash = tlog.NodeHash(f.hashes[level], hash)
	}
	f.hashes[level] = hash
	f.size += leafCount
}

// appendLeaves appends the leaves with the given hashes, one level of the tree
// at a time, and overwrites hashes. It returns spanning extended by the nodes
// that the leaves complete and that start before blockStart.
func (f *frontier) appendLeaves(hashes []Hash, hasher *treeHasher, blockStart uint64, spanning []Hash) []Hash {
	start := f.size
	f.size += uint64(len(hashes))
	for level := 0; len(hashes) > 0; level++ {
		// hashes[0] is the node of this level that covers the leaf at start.
		if start>>level<<level < blockStart {
			spanning = append(spanning, hashes[0])
		}
		unpaired := hashes
		if start>>level&1 == 1 {
			hasher.addNode(&f.hashes[level], &unpaired[0])
			unpaired = unpaired[1:]
		}
		for ; len(unpaired) >= 2; unpaired = unpaired[2:] {
			hasher.addNode(&unpaired[0], &unpaired[1])
		}
		if len(unpaired) == 1 {
			f.hashes[level] = unpaired[0]
		}
		hashes = multisha.AppendDigests(hashes[:0], &hasher.batch)
	}
	return spanning
}

func (f *frontier) computeRoot() Hash {
	if f.size == 0 {
		return sha256.Sum256(nil)
	}
	root := f.hashes[bits.TrailingZeros64(f.size)]
	for rest := f.size & (f.size - 1); rest != 0; rest &= rest - 1 {
		root = tlog.NodeHash(f.hashes[bits.TrailingZeros64(rest)], root)
	}
	return root
}

// appendTo appends the size (8 bytes) and the subtree roots, lowest level first.
func (f *frontier) appendTo(destination []byte) []byte {
	destination = byteOrder.AppendUint64(destination, f.size)
	for rest := f.size; rest != 0; rest &= rest - 1 {
		destination = append(destination, f.hashes[bits.TrailingZeros64(rest)][:]...)
	}
	return destination
}

// decodeFrontier reverses appendTo and returns the bytes that follow.
func decodeFrontier(data []byte) (decoded frontier, rest []byte, ok bool) {
	if len(data) < 8 {
		return decoded, nil, false
	}
	decoded.size, data = byteOrder.Uint64(data), data[8:]
	if decoded.size > MaxSize || len(data) < bits.OnesCount64(decoded.size)*hashBytes {
		return decoded, nil, false
	}
	for levels := decoded.size; levels != 0; levels &= levels - 1 {
		decoded.hashes[bits.TrailingZeros64(levels)], data = Hash(data), data[hashBytes:]
	}
	return decoded, data, true
}

// subtree identifies the perfect subtree over the leaves [start, start+1<<level).
type subtree struct {
	level int
	start uint64
}

func (s subtree) getEnd() uint64 { return s.start + 1<<s.level }

// splitRange returns the fewest perfect subtrees that cover [start, end), in order.
func splitRange(start, end uint64) []subtree {
	var subtrees []subtree
	for start < end {
		level := min(bits.TrailingZeros64(start), bits.Len64(end-start)-1)
		subtrees = append(subtrees, subtree{level: level, start: start})
		start += 1 << level
	}
	return subtrees
}

// Tree computes the root of a sequence of entries in O(log n) memory, without
// storing them.
type Tree struct {
	frontier frontier
	hasher   treeHasher
}

// NewTree returns an empty tree. A nil salt leaves the leaves unsalted.
func NewTree(salt SaltFunc) *Tree { return &Tree{hasher: treeHasher{salt: salt}} }

// Append adds entry as the next leaf.
func (t *Tree) Append(entry []byte) {
	t.frontier.appendSubtree(0, t.hasher.hashLeaf(t.frontier.size, entry))
}

// HashLeaves returns the leaf hashes of entries. salt gets each entry's offset as its index.
func HashLeaves(entries [][]byte, salt SaltFunc) []Hash {
	hasher := treeHasher{salt: salt, hashes: make([]Hash, 0, len(entries))}
	return hasher.hashLeaves(0, uint64(len(entries)), func(offset uint64) []byte { return entries[offset] })
}

// AppendLeafHashes adds the leaves with hashes, which it overwrites.
func (t *Tree) AppendLeafHashes(hashes []Hash) { t.frontier.appendLeaves(hashes, &t.hasher, 0, nil) }

// GetSize returns the number of leaves.
func (t *Tree) GetSize() uint64 { return t.frontier.size }

// GetRoot returns the root hash.
func (t *Tree) GetRoot() Hash { return t.frontier.computeRoot() }
