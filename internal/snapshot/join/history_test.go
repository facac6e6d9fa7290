package join

import (
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"log/slog"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/test/virtualtime"
)

const historyEntryCount = 10_000

// historyNode runs the History of one node of a company.
type historyNode struct {
	*History
	fs *vfs.MemFS
}

type historyCompany struct {
	*fixture
	nodes []*historyNode
	// hasOtherCompanies is read when a node starts.
	hasOtherCompanies bool
}

// newHistoryCompany returns stopped nodes that have all entries. It needs a synctest bubble.
func newHistoryCompany(t *testing.T, nodeCount int) *historyCompany {
	c := &historyCompany{fixture: newFixture(t, 0, 0), hasOtherCompanies: true}
	var err error
	// The process's Zstandard decoder has channels, which two bubbles cannot share.
	c.shared, err = chain.Open(vfs.NewMem(), "shared", nil, chain.Options{Codec: chain.CodecS2})
	require.NoError(t, err)
	for index := range historyEntryCount {
		digest := sha256.Sum256([]byte(strconv.Itoa(index)))
		c.shared.Append(digest[:])
	}
	for range nodeCount {
		c.nodes = append(c.nodes, &historyNode{fs: vfs.NewMem()})
	}
	c.runNodes(t, func() {})
	return c
}

// runNodes starts the nodes, calls check after a minute, and stops them.
func (c *historyCompany) runNodes(t *testing.T, check func()) {
	sources := Sources{ListCompanies: func() []string { return nil }}
	if c.hasOtherCompanies {
		sources = c.newSources(c.answerHonestly)
	}
	listPeerCopies := func(_ context.Context, number uint64) (copies []chain.OpenCopyFunc) {
		for _, peer := range c.nodes {
			copies = append(copies, peer.GetCopy(number, false), peer.GetCopy(number, true))
		}
		return copies
	}
	for _, node := range c.nodes {
		node.History = NewHistory(HistoryOptions{
			FS: node.fs, Directory: "history", Sources: sources, ListPeerCopies: listPeerCopies,
			CheckDiskSpace: func() error { return nil }, Logger: slog.New(slog.DiscardHandler),
		})
	}
	var backfills sync.WaitGroup
	defer backfills.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for _, node := range c.nodes {
		backfills.Go(func() { node.Backfill(ctx, historyEntryCount, c.shared.GetRoot()) })
	}
	time.Sleep(time.Minute)
	check()
}

func (n *historyNode) flipBit(t *testing.T, name string, percent int) {
	data, err := n.fs.UnsafeGetFileDataBuffer("history/" + name)
	require.NoError(t, err)
	data[len(data)*percent/100] ^= 1
}

func (n *historyNode) requireAllEntries(t *testing.T) {
	require.NotNil(t, n.GetChain())
	require.NoError(t, n.GetChain().Read(t.Context(), 0, historyEntryCount, func(uint64, []byte) error { return nil }))
	require.NoError(t, n.GetChain().CheckSegment(t.Context(), 0, io.Discard))
}

func TestHistoryIsRepairedBlockByBlockWithoutOtherCompanies(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		c := newHistoryCompany(t, 3)
		c.hasOtherCompanies = false
		c.nodes[0].flipBit(t, "0000000000.segment", 25)
		c.nodes[1].flipBit(t, "0000000000.segment", 50)
		c.nodes[2].flipBit(t, "0000000000.segment", 75)
		c.nodes[0].flipBit(t, markFileName, 50)
		c.nodes[1].flipBit(t, checkedMarkFileName, 0)
		c.runNodes(t, func() {
			for _, node := range c.nodes {
				node.requireAllEntries(t)
			}
		})
	})
}

func TestHistoryOfASoleNodeIsRepairedFromOtherCompanies(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		c := newHistoryCompany(t, 1)
		c.nodes[0].flipBit(t, "0000000000.segment", 50)
		c.runNodes(t, func() { c.nodes[0].requireAllEntries(t) })
	})
}

func TestHistoryWithoutAMarkRepairsOtherNodesAndStaysUntilItIsReplaced(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		c := newHistoryCompany(t, 2)
		c.hasOtherCompanies = false
		fs := c.nodes[0].fs
		require.NoError(t, errors.Join(fs.Remove("history/"+markFileName), fs.Remove("history/"+checkedMarkFileName)))
		c.nodes[1].flipBit(t, "0000000000.segment", 50)
		c.runNodes(t, func() { c.nodes[1].requireAllEntries(t) })

		c.hasOtherCompanies = true
		c.runNodes(t, func() { c.nodes[0].requireAllEntries(t) })
		names, err := fs.List("")
		require.NoError(t, err)
		require.Equal(t, []string{"history"}, names)
	})
}
