package audit

import (
	"cmp"
	"context"
	"fmt"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/contract/execution"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/internal/storage/state"
	"github.com/nerova-freight/ledger/ledger"
)

// cursor reads one chain in order, and rebuilds its tree.
type cursor struct {
	source Source
	id     storage.ChainID
	// size is the chain's size in the summary, and readCount the number of entries read, of which an earlier audit has
	// read firstIndex.
	size, readCount, firstIndex uint64
	ranges                      <-chan chan *page
	pages                       <-chan *page
	// page starts at pageStart, and follows previousPage.
	page, previousPage *page
	pageStart          uint64
	// tree lacks the entries since the last getRoot.
	tree        *chain.Tree
	executor    *execution.Executor
	keyCursor   execution.KeyCursor
	state       *state.Store
	addProgress func(entryCount int)

	// The fields below describe the last entry read.
	index uint64
	data  []byte
	entry *ledger.Entry
	// anchor is what an anchor entry opens to.
	anchor ledger.Hash
}

func (a *auditor) newCursor(
	ctx context.Context, id storage.ChainID, size uint64, executor *execution.Executor, store *state.Store,
) *cursor {
	first := a.startTrees[id].GetSize()
	return &cursor{
		source: a.Source, id: id, size: size, ranges: fetchPages(ctx, &a.pageWorkers, a.Source, id, first, size),
		readCount: first, firstIndex: first, index: max(first, 1) - 1, page: &page{}, pageStart: first,
		tree: a.startTrees[id], executor: executor, state: store, addProgress: a.addProgress,
	}
}

func (c *cursor) isAtEnd() bool { return c.readCount >= c.size }

func (c *cursor) getRoot() ledger.Hash {
	c.tree.AppendLeafHashes(c.page.leafHashes[c.tree.GetSize()-c.pageStart : c.readCount-c.pageStart])
	return c.tree.GetRoot()
}

func newEntryViolation(id storage.ChainID, index uint64, format string, arguments ...any) error {
	return &Violation{fmt.Sprintf("entry %d of the %s chain: %s", index, id, fmt.Sprintf(format, arguments...))}
}

// fail returns a Violation at the last entry read.
func (c *cursor) fail(format string, arguments ...any) error {
	return newEntryViolation(c.id, c.index, format, arguments...)
}

func (c *cursor) readEntry(ctx context.Context) error {
	if c.index = c.readCount; c.isAtEnd() {
		return c.fail("it is referred to, but the chain ends before it")
	}
	for c.index == c.pageStart+uint64(len(c.page.entries)) {
		if err := c.receivePage(ctx); err != nil {
			return err
		}
	}
	offset := int(c.index - c.pageStart)
	switch c.data, c.entry = c.page.encoded[offset], &c.page.entries[offset]; c.entry.Kind {
	case ledger.KindAnchor:
		c.anchor = ledger.ComputeAnchor(c.page.anchorSalts[offset], c.index, c.getRoot())
	case ledger.KindPrivate, ledger.KindShared:
		c.state.Prefetch(c.keyCursor.PredictNextKey())
	default:
	}
	c.readCount++
	return nil
}

func (c *cursor) receivePage(ctx context.Context) (err error) {
	if c.page.err != nil {
		return c.page.err
	}
	if (c.readCount-c.firstIndex)%rangeEntryCount == 0 {
		if c.pages, err = receiveValue(ctx, c.ranges); err != nil {
			return err
		}
	}
	next, err := receiveValue(ctx, c.pages)
	if err != nil {
		return err
	}
	c.getRoot()
	c.addProgress(len(c.page.entries))
	c.page, c.previousPage, c.pageStart = next, c.page, c.readCount
	scope := contract.Private
	if c.id == storage.SharedChain {
		scope = contract.Shared
	}
	c.keyCursor = c.executor.NewKeyCursor(scope, next.transactions)
	for range state.PrefetchDistance {
		c.state.Prefetch(c.keyCursor.PredictNextKey())
	}
	return nil
}

func receiveValue[Value any](ctx context.Context, channel <-chan Value) (value Value, err error) {
	select {
	case value = <-channel:
		return value, nil
	case <-ctx.Done():
		return value, ctx.Err()
	}
}

// readEarlierEntry returns an entry that the cursor has passed. It asks the source only for one before the last two
// pages.
func (c *cursor) readEarlierEntry(ctx context.Context, index uint64) ([]byte, error) {
	if index >= c.pageStart {
		return c.page.encoded[index-c.pageStart], nil
	}
	if previous := c.previousPage.encoded; c.pageStart-index <= uint64(len(previous)) {
		return previous[uint64(len(previous))-(c.pageStart-index)], nil
	}
	return c.fetchEntry(ctx, index)
}

// fetchEntry returns any entry from the source.
func (c *cursor) fetchEntry(ctx context.Context, index uint64) ([]byte, error) {
	page, err := c.source.ReadPage(ctx, c.id, index, index+1)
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
