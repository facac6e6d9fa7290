package chain

import (
	"context"
	"errors"
	"fmt"
)

// ErrPrefixUnavailable means that an entry precedes the chain's files, and its Prefix cannot supply it now.
var ErrPrefixUnavailable = errors.New("the entry precedes this company's snapshot, and is not fetched yet")

type localReadKey struct{}

// WithoutRemotePrefix returns a context under which a read does not call Prefix.FetchRange.
func WithoutRemotePrefix(ctx context.Context) context.Context {
	return context.WithValue(ctx, localReadKey{}, true)
}

// Prefix supplies the entries that SkipTo and AppendAndSkip have skipped.
type Prefix interface {
	// GetChain returns a chain with the first of those entries, or nil.
	GetChain() *Chain
	// FetchRange returns a range that holds index, verified against the tree of the given size and root.
	FetchRange(ctx context.Context, index, size uint64, root Hash) (Range, error)
}

// Range is a run of entries with the result of ProveRange.
type Range struct {
	Start   uint64
	Entries [][]byte
	Proof   []Hash
}

// SkipTo discards the entries of a chain that has written no block, and continues it at size. Its arguments are those
// of ResumeTree. Options.Prefix then supplies the earlier entries.
func (c *Chain) SkipTo(size uint64, root Hash, frontier []Hash) error {
	tree, err := ResumeTree(size, root, frontier)
	if err != nil {
		return err
	}
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.tail.start > 0 {
		return fmt.Errorf("chain %s has written blocks up to index %d", c.directory, c.tail.start)
	}
	return c.startAfterGapLocked(&gap{end: tree.frontier})
}

// GetSkipped returns the size and root at which the chain continues after its last gap. The size is 0 without a gap.
func (c *Chain) GetSkipped() (size uint64, root Hash) {
	end := c.listGaps().getEnd()
	return end.size, end.computeRoot()
}

// getSkippedBlock returns a block that holds the skipped entry at index.
func (c *Chain) getSkippedBlock(ctx context.Context, index uint64) (*block, error) {
	if c.options.Prefix == nil {
		return nil, ErrPrefixUnavailable
	}
	if local := c.options.Prefix.GetChain(); local != nil && index < local.GetSize() {
		if found, err := local.getBlock(ctx, index); err == nil {
			return found, nil
		}
	}
	if ctx.Value(localReadKey{}) != nil {
		return nil, ErrPrefixUnavailable
	}
	size, root := c.GetSkipped()
	fetched, err := c.options.Prefix.FetchRange(ctx, index, size, root)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrPrefixUnavailable, err)
	}
	built := &block{start: fetched.Start}
	for _, entry := range fetched.Entries {
		built.data = append(built.data, entry...)
		built.ends = append(built.ends, len(built.data))
	}
	var hasher treeHasher
	tree := newFrontier(fetched.Start, fetched.Proof)
	leaves := hasher.hashLeaves(built.start, built.getEnd(), built.getEntry)
	built.spanning = tree.appendLeaves(leaves, &hasher, built.start, nil)
	c.cache.addBlock(built)
	return built, nil
}
