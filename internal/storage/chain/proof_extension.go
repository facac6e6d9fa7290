package chain

import (
	"fmt"
	"slices"

	"golang.org/x/mod/sumdb/tlog"
)

// ExtendInclusionProof proves the leaf at index in a tree of treeSize entries, of which the caller has only the first
// size. leafProof is the range proof of that leaf in the tree of size entries, and lastProof the verified one of the
// entry size - 1 in the larger tree.
func ExtendInclusionProof(index, size, treeSize uint64, leafProof, lastProof []Hash) ([]Hash, error) {
	later := splitRange(size, treeSize)
	subtrees := slices.Concat(splitRange(0, index), splitRange(index+1, size), later)
	if len(lastProof) < len(later) || len(leafProof)+len(later) != len(subtrees) {
		return nil, fmt.Errorf("%w: %d and %d hashes for index %d at sizes %d and %d",
			ErrInvalidProof, len(leafProof), len(lastProof), index, size, treeSize)
	}
	hashes := slices.Concat(leafProof, lastProof[len(lastProof)-len(later):])
	// The subtrees cover every leaf but index, and are the largest ones that do not span size.
	var computeHash func(node subtree) Hash
	computeHash = func(node subtree) Hash {
		if position := slices.Index(subtrees, node); position >= 0 {
			return hashes[position]
		}
		left := subtree{level: node.level - 1, start: node.start}
		return tlog.NodeHash(computeHash(left), computeHash(subtree{level: left.level, start: left.getEnd()}))
	}
	readHashes := func(storedIndexes []int64) (computed []Hash, _ error) {
		for _, storedIndex := range storedIndexes {
			level, number := tlog.SplitStoredHashIndex(storedIndex)
			computed = append(computed, computeHash(subtree{level: level, start: uint64(number) << level}))
		}
		return computed, nil
	}
	return tlog.ProveRecord(int64(treeSize), int64(index), tlog.HashReaderFunc(readHashes))
}
