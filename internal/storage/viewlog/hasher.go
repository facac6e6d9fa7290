package viewlog

import (
	"golang.org/x/mod/sumdb/tlog"

	"github.com/nerova-freight/ledger/internal/platform/multisha"
	"github.com/nerova-freight/ledger/internal/view"
)

// The first byte of a message that RFC 6962 hashes.
const leafPrefix, nodePrefix = 0, 1

// hasher computes many hashes of RFC 6962 trees at once.
type hasher struct {
	batch   multisha.Batch
	scratch []byte
	hashes  []view.Hash
}

func (h *hasher) addLeaf(leaf []byte) {
	message := h.batch.Add(1 + len(leaf))
	message[0] = leafPrefix
	copy(message[1:], leaf)
}

func (h *hasher) addNode(left, right *view.Hash) {
	message := h.batch.Add(1 + 2*tlog.HashSize)
	message[0] = nodePrefix
	*(*view.Hash)(message[1:]), *(*view.Hash)(message[1+tlog.HashSize:]) = *left, *right
}

// takeHashes returns the hashes of the added leaves and nodes. They are valid until its next call.
func (h *hasher) takeHashes() []view.Hash {
	h.hashes = multisha.AppendDigests(h.hashes[:0], &h.batch)
	return h.hashes
}

// computeRoots sets each of roots to the result of ComputeRoot for that element of edges.
func (h *hasher) computeRoots(roots []view.Hash, edges []*view.Edge) {
	for index, edge := range edges {
		if edge.Size == 0 {
			roots[index] = edge.ComputeRoot()
		} else {
			roots[index] = edge.Hashes[len(edge.Hashes)-1]
		}
	}
	for foldedCount := 1; ; foldedCount++ {
		for index, edge := range edges {
			if len(edge.Hashes) > foldedCount {
				h.addNode(&edge.Hashes[len(edge.Hashes)-1-foldedCount], &roots[index])
			}
		}
		hashes := h.takeHashes()
		if len(hashes) == 0 {
			return
		}
		for index, edge := range edges {
			if len(edge.Hashes) > foldedCount {
				roots[index], hashes = hashes[0], hashes[1:]
			}
		}
	}
}
