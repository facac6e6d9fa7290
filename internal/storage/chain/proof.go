package chain

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/mod/sumdb/tlog"
)

// ErrInvalidProof means that a proof does not lead to the expected root.
var ErrInvalidProof = errors.New("proof does not match the root")

// readHashes returns the hash of each subtree, at one block read each.
func (c *Chain) readHashes(ctx context.Context, subtrees []subtree) ([]Hash, error) {
	c.mutex.Lock()
	c.updateTreeLocked()
	c.mutex.Unlock()
	hasher := treeHasher{salt: c.options.Salt}
	hashes := make([]Hash, len(subtrees))
	for position, node := range subtrees {
		if hash, isSkipped := c.listGaps().findHash(node); isSkipped {
			hashes[position] = hash
			continue
		}
		holder, err := c.getBlock(ctx, node.getEnd()-1)
		if err != nil {
			return nil, err
		}
		if hashes[position], err = holder.computeHash(node, &hasher); err != nil {
			return nil, err
		}
	}
	return hashes, nil
}

func (c *Chain) newHashReader(ctx context.Context) tlog.HashReader {
	return tlog.HashReaderFunc(func(storedIndexes []int64) ([]Hash, error) {
		subtrees := make([]subtree, len(storedIndexes))
		for position, storedIndex := range storedIndexes {
			level, number := tlog.SplitStoredHashIndex(storedIndex)
			subtrees[position] = subtree{level: level, start: uint64(number) << level}
		}
		return c.readHashes(ctx, subtrees)
	})
}

// checkRange requires start <= end <= size <= the chain's size.
func (c *Chain) checkRange(start, end, size uint64) error {
	if current := c.GetSize(); start > end || end > size || size > current {
		return fmt.Errorf("%w: entries [%d, %d) at size %d of a chain of %d", ErrOutOfRange, start, end, size, current)
	}
	return nil
}

// GetRootAt returns the root hash of the first size entries.
func (c *Chain) GetRootAt(ctx context.Context, size uint64) (Hash, error) {
	if err := c.checkRange(0, 0, size); err != nil {
		return Hash{}, err
	}
	return tlog.TreeHash(int64(size), c.newHashReader(ctx))
}

// ProveInclusion proves the leaf at index in the tree of the given size. Check
// the proof with tlog.CheckRecord.
func (c *Chain) ProveInclusion(ctx context.Context, index, size uint64) ([]Hash, error) {
	proofs, err := c.ProveInclusions(ctx, []uint64{index}, size)
	if err != nil {
		return nil, err
	}
	return proofs[0], nil
}

// ProveInclusions is ProveInclusion for each of indexes. It computes a hash that
// several proofs share only once.
func (c *Chain) ProveInclusions(ctx context.Context, indexes []uint64, size uint64) ([][]Hash, error) {
	source, knownHashes := c.newHashReader(ctx), map[int64]Hash{}
	reader := tlog.HashReaderFunc(func(storedIndexes []int64) ([]Hash, error) {
		hashes := make([]Hash, len(storedIndexes))
		for position, storedIndex := range storedIndexes {
			if _, isKnown := knownHashes[storedIndex]; !isKnown {
				computed, err := source.ReadHashes([]int64{storedIndex})
				if err != nil {
					return nil, err
				}
				knownHashes[storedIndex] = computed[0]
			}
			hashes[position] = knownHashes[storedIndex]
		}
		return hashes, nil
	})
	proofs := make([][]Hash, len(indexes))
	for position, index := range indexes {
		err := c.checkRange(index, index+1, size)
		if err == nil {
			proofs[position], err = tlog.ProveRecord(int64(size), int64(index), reader)
		}
		if err != nil {
			return nil, err
		}
	}
	return proofs, nil
}

// ProveRange proves the entries [start, end) in the tree of the given size. The
// proof lists the perfect subtrees that cover the rest of the tree, in order.
func (c *Chain) ProveRange(ctx context.Context, start, end, size uint64) ([]Hash, error) {
	if err := c.checkRange(start, end, size); err != nil {
		return nil, err
	}
	return c.readHashes(ctx, append(splitRange(0, start), splitRange(end, size)...))
}

// VerifyRange checks that entries are the unsalted leaves from index start of
// the tree with the given size and root. Its arguments may be untrusted.
func VerifyRange(start uint64, entries [][]byte, proof []Hash, size uint64, root Hash) error {
	if size > MaxSize || start > size || uint64(len(entries)) > size-start {
		return fmt.Errorf("%w: %d entries from index %d exceed size %d", ErrInvalidProof, len(entries), start, size)
	}
	before, after := splitRange(0, start), splitRange(start+uint64(len(entries)), size)
	if len(proof) != len(before)+len(after) {
		return fmt.Errorf("%w: proof has %d hashes, expected %d", ErrInvalidProof, len(proof), len(before)+len(after))
	}
	tree := NewTreeBeforeRange(start, proof).frontier
	var hasher treeHasher
	leaves := hasher.hashLeaves(0, uint64(len(entries)), func(offset uint64) []byte { return entries[offset] })
	tree.appendLeaves(leaves, &hasher, 0, nil)
	for position, node := range after {
		tree.appendSubtree(node.level, proof[len(before)+position])
	}
	if tree.computeRoot() != root {
		return ErrInvalidProof
	}
	return nil
}

// NewTreeBeforeRange returns the unsalted tree of the entries before start, from a proof that VerifyRange accepts.
func NewTreeBeforeRange(start uint64, proof []Hash) *Tree {
	tree := NewTree(nil)
	for position, node := range splitRange(0, start) {
		tree.frontier.appendSubtree(node.level, proof[position])
	}
	return tree
}
