package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/ledger"
)

// cursor reads one chain in order, and rebuilds its tree.
type cursor struct {
	source Source
	id     storage.ChainID
	// size is the chain's size in the summary.
	size uint64
	page *codec.Reader
	tree *chain.Tree
	// recent holds the entries that were read from the present page, and previous those of the page before it.
	recent, previous [][]byte

	// The fields below describe the last entry read.
	index uint64
	data  []byte
	entry ledger.Entry
	// anchor is what an anchor entry opens to.
	anchor ledger.Hash
	leaf   []byte
}

func newCursor(source Source, id storage.ChainID, size uint64) *cursor {
	return &cursor{source: source, id: id, size: size, page: codec.NewReader(nil), tree: chain.NewTree(nil)}
}

func (c *cursor) isAtEnd() bool { return c.tree.GetSize() == c.size }

func (c *cursor) getRoot() ledger.Hash { return c.tree.GetRoot() }

// fail returns a Violation at the last entry read.
func (c *cursor) fail(format string, arguments ...any) error {
	return &Violation{fmt.Sprintf("entry %d of the %s chain: %s", c.index, c.id, fmt.Sprintf(format, arguments...))}
}

func (c *cursor) readEntry(ctx context.Context) error {
	if c.index = c.tree.GetSize(); c.isAtEnd() {
		return c.fail("it is referred to, but the chain ends before it")
	}
	if c.page.Len() == 0 {
		page, err := c.source.ReadPage(ctx, c.id, c.index)
		if err != nil {
			return err
		}
		c.page, c.recent, c.previous = codec.NewReader(page), nil, c.recent
		c.page.ReadVersion("audit page", formatVersion)
	}
	c.data, c.leaf = c.page.ReadBytes(), c.leaf[:0]
	var err error
	c.entry, err = ledger.DecodeEntry(c.data)
	if c.id == storage.PrivateChain {
		c.leaf = append(c.leaf, c.page.ReadFixed(ledger.LeafSaltBytes)...)
		if c.entry.Kind == ledger.KindAnchor {
			var salt ledger.Hash
			c.page.ReadInto(salt[:])
			c.anchor = ledger.ComputeAnchor(salt, c.index, c.getRoot())
		}
	}
	if err := errors.Join(c.page.Err(), err); err != nil {
		return c.fail("%v", err)
	}
	c.leaf = append(c.leaf, c.data...)
	c.tree.Append(c.leaf)
	c.recent = append(c.recent, c.data)
	return nil
}

// readEarlierEntry returns an entry that the cursor has passed. It asks the source only for one before the last two
// pages.
func (c *cursor) readEarlierEntry(ctx context.Context, index uint64) ([]byte, error) {
	start := c.tree.GetSize()
	for _, entries := range [][][]byte{c.recent, c.previous} {
		if start -= uint64(len(entries)); index >= start {
			return entries[index-start], nil
		}
	}
	return c.fetchEntry(ctx, index)
}

// fetchEntry returns any entry from the source.
func (c *cursor) fetchEntry(ctx context.Context, index uint64) ([]byte, error) {
	page, err := c.source.ReadPage(ctx, c.id, index)
	reader := codec.NewReader(page)
	reader.ReadVersion("audit page", formatVersion)
	data := reader.ReadBytes()
	return data, cmp.Or(err, reader.Err())
}

// readKind reads an entry that must be of the given kind.
func (c *cursor) readKind(ctx context.Context, kind ledger.EntryKind) error {
	err := c.readEntry(ctx)
	if err == nil && c.entry.Kind != kind {
		err = c.fail("it has kind %d, expected %d", c.entry.Kind, kind)
	}
	return err
}
