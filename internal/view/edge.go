package view

import (
	"crypto/sha256"
	"math/bits"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/nerova-freight/ledger/codec"
)

// Hash is the hash of a leaf or a node of an RFC 6962 tree.
type Hash = tlog.Hash

// Edge is the right edge of an RFC 6962 tree. It suffices to append leaves and to compute the root. The zero value is
// the empty tree.
type Edge struct {
	Size uint64
	// Hashes has the root of one perfect subtree for each set bit of Size, from left to right.
	Hashes []Hash
}

// Clone returns a copy that shares no memory with e.
func (e Edge) Clone() Edge { return Edge{e.Size, slices.Clone(e.Hashes)} }

// AppendSubtree appends a perfect subtree of 1<<level leaves, of which Size must be a multiple. Unless visitNode is
// nil, it gets each larger subtree that this one completes, in ascending order.
func (e *Edge) AppendSubtree(level int, hash Hash, visitNode func(level int, hash Hash)) {
	previousSize := e.Size
	for e.Size += 1 << level; previousSize>>level&1 == 1; {
		last := len(e.Hashes) - 1
		hash, e.Hashes = tlog.NodeHash(e.Hashes[last], hash), e.Hashes[:last]
		if level++; visitNode != nil {
			visitNode(level, hash)
		}
	}
	e.Hashes = append(e.Hashes, hash)
}

// ComputeRoot returns the root of the tree.
func (e *Edge) ComputeRoot() Hash {
	if e.Size == 0 {
		return sha256.Sum256(nil)
	}
	root := e.Hashes[len(e.Hashes)-1]
	for _, left := range slices.Backward(e.Hashes[:len(e.Hashes)-1]) {
		root = tlog.NodeHash(left, root)
	}
	return root
}

// GetNextLevel returns the level of the largest perfect subtree that starts at the leaf start, and ends at or before
// end. A Chunk's proof consists of such subtrees. start must be below end.
func GetNextLevel(start, end uint64) int {
	return min(bits.TrailingZeros64(start), bits.Len64(end-start)-1)
}

// AppendEdge appends the size and the hashes.
func AppendEdge(buffer []byte, edge Edge) []byte {
	buffer = codec.AppendUint(buffer, edge.Size)
	for index := range edge.Hashes {
		buffer = append(buffer, edge.Hashes[index][:]...)
	}
	return buffer
}

// ReadEdge reads what AppendEdge wrote.
func ReadEdge(reader *codec.Reader) Edge {
	edge := Edge{Size: reader.ReadUint()}
	for range bits.OnesCount64(edge.Size) {
		edge.Hashes = append(edge.Hashes, readHash(reader))
	}
	return edge
}

func readHash(reader *codec.Reader) (hash Hash) {
	reader.ReadInto(hash[:])
	return hash
}
