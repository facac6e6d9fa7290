package chain

import (
	"context"
	"errors"
	"fmt"
	"slices"
)

// ErrPrefixUnavailable means that an entry is in a Gap, and the chain's Prefix cannot supply it now.
var ErrPrefixUnavailable = errors.New("the entry precedes this company's snapshot, and is not fetched yet")

// Prefix supplies the entries of a chain's gaps.
type Prefix interface {
	// GetChain returns a chain with the first entries of gap, or nil.
	GetChain(gap *Gap) *Chain
	// FetchRange returns a verified range of gap that holds index.
	FetchRange(ctx context.Context, gap *Gap, index uint64) (Range, error)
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
	return c.startAfterGapLocked(&Gap{end: tree.frontier})
}

// AppendAndSkip appends the entries of last, seals the segment, and continues the chain at size. last must start at the
// chain's end, be proved in the tree of size and root, and have an entry, so that no flushed segment is replaced.
// Options.Prefix then supplies the entries in between.
func (c *Chain) AppendAndSkip(last Range, size uint64, root Hash) error {
	if len(last.Entries) == 0 {
		return fmt.Errorf("the range at index %d is empty", last.Start)
	}
	if err := c.AppendRange(last, size, root); err != nil || c.GetSize() == size {
		return err
	}
	c.mutex.Lock()
	if len(c.tail.ends) > 0 {
		c.queueTailLocked(storedSource{})
	}
	gap := &Gap{start: c.tree, end: c.tree}
	c.mutex.Unlock()
	skipped := splitRange(gap.start.size, size)
	for position, hash := range last.Proof[len(last.Proof)-len(skipped):] {
		gap.end.appendSubtree(skipped[position].level, hash)
	}
	c.writeQueue()
	c.recordError(c.sealBeforeGap(gap))
	return c.Err()
}

// FetchAndSkip is AppendAndSkip with a range from Options.Prefix.
func (c *Chain) FetchAndSkip(ctx context.Context, size uint64, root Hash) error {
	if c.options.Prefix == nil {
		return ErrPrefixUnavailable
	}
	gap := &Gap{start: frontier{size: c.GetSize()}, end: frontier{size: size}, endRoot: &root}
	next, err := c.options.Prefix.FetchRange(ctx, gap, gap.GetStart())
	if err != nil {
		return fmt.Errorf("%w: %w", ErrPrefixUnavailable, err)
	}
	return c.AppendAndSkip(next, size, root)
}

// AppendRange appends the entries of next if both they and the chain's are in the tree of size and root.
func (c *Chain) AppendRange(next Range, size uint64, root Hash) error {
	if err := VerifyRange(next.Start, next.Entries, next.Proof, size, root); err != nil {
		return err
	}
	if next.Start != c.GetSize() || next.ComputeStartRoot() != c.GetRoot() {
		return fmt.Errorf("%w: the range at index %d does not continue the chain", ErrInvalidProof, next.Start)
	}
	for _, entry := range next.Entries {
		c.Append(entry)
	}
	return nil
}

// ComputeStartRoot returns the root of the entries before a verified range.
func (r *Range) ComputeStartRoot() Hash {
	tree := newFrontier(r.Start, r.Proof)
	return tree.computeRoot()
}

func (c *Chain) sealBeforeGap(gap *Gap) error {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	err := c.Err()
	if err == nil && c.active.getStart() < gap.start.size {
		err = c.sealSegment(&gap.start)
	}
	if err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.startAfterGapLocked(gap)
}

// startAfterGapLocked replaces the active segment, which has no block. It also needs writeMutex.
func (c *Chain) startAfterGapLocked(gap *Gap) error {
	active, err := c.createSegment(c.active.number, &gap.end)
	if err != nil {
		return err
	}
	c.active.handle.release()
	c.active, c.hasNewFiles = active, true
	c.gaps.Store(new(append(slices.Clone(c.ListGaps()), gap)))
	c.tree, c.activeWeight = gap.end, 0
	c.tail = block{start: gap.end.size}
	return nil
}

// getSkippedBlock returns a block that holds the entry of gap at index.
func (c *Chain) getSkippedBlock(ctx context.Context, gap *Gap, index uint64) (*block, error) {
	if c.options.Prefix == nil {
		return nil, ErrPrefixUnavailable
	}
	if local := c.options.Prefix.GetChain(gap); local != nil && index < local.GetSize() {
		if found, err := local.getBlock(ctx, index); err == nil {
			return found, nil
		}
	}
	fetched, err := c.options.Prefix.FetchRange(ctx, gap, index)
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
