package viewtest

import (
	"bytes"
	"context"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/contract/commitment"
	"github.com/nerova-freight/ledger/internal/company/sharedlane"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/viewlog"
	"github.com/nerova-freight/ledger/ledger"
)

// Node is one shared lane on a file system in memory.
type Node struct {
	*sharedlane.Lane
	Storage *storage.Lane
	// Snapshot is the last one that the lane has captured.
	Snapshot []byte

	t       testing.TB
	options sharedlane.Options
	fs      vfs.FS
	opened  *storage.Storage
}

// NewNode returns a node that has executed no block.
func (c *Consortium) NewNode() *Node {
	node := &Node{t: c.t, options: c.Options, fs: vfs.NewMem()}
	node.options.HandleCapture = func(capture *sharedlane.Capture) {
		defer capture.Close()
		if capture.Point.Kind == commitment.KindSnapshot {
			var snapshot bytes.Buffer
			require.NoError(c.t, capture.WriteSnapshot(&snapshot))
			node.Snapshot = snapshot.Bytes()
		}
	}
	node.open()
	c.t.Cleanup(func() { require.NoError(c.t, node.opened.Close()) })
	return node
}

func (n *Node) open() {
	var err error
	n.opened, err = storage.Open(n.fs, "ledger", storage.Options{Secret: ledger.NewSecret([32]byte{1})})
	require.NoError(n.t, err)
	n.Storage, n.options.ViewPublisher = n.opened.GetLane(storage.SharedChain), &viewlog.Publisher{}
	var position *sharedlane.Position
	if metadata := n.Storage.GetMetadata(); len(metadata) > 0 {
		var files sharedlane.ParticipantFiles
		position, err = sharedlane.DecodeMetadata(metadata, &files)
		require.NoError(n.t, err)
		require.NoError(n.t, files.Load(n.Storage.State))
	}
	n.Lane, err = sharedlane.Open(n.options, n.Storage, position)
	require.NoError(n.t, err)
}

// Flush makes the lane durable.
func (n *Node) Flush() { require.NoError(n.t, n.BeginFlush().Commit()) }

// CountStoredBytes returns the size of the files of the lane's chain. No Restart may follow.
func (n *Node) CountStoredBytes() (byteCount int64) {
	flush := n.Storage.Chain.BeginFlush()
	require.NoError(n.t, flush.Commit())
	flush.Confirm()
	byteCount = flush.Mark.GetActiveBytes()
	sizes, err := n.Storage.Chain.ListLocalSegments()
	require.NoError(n.t, err)
	for _, size := range sizes {
		byteCount += size
	}
	return byteCount
}

// Restart returns the node to its last Flush.
func (n *Node) Restart() {
	require.NoError(n.t, n.opened.Close())
	n.open()
}

// NewReader returns a reader of the node's logs. The entries come from source, since the node may skip some.
func (n *Node) NewReader(certificate ledger.Certificate, source viewlog.Chain) *viewlog.Reader {
	return &viewlog.Reader{
		Context: context.Background(), Certificate: certificate, Chain: source, Publisher: n.GetViewPublisher(),
		ReadRow: func(key []byte, _ bool) ([]byte, bool, error) {
			if value, found, isKnown := n.GetCached(key); isKnown {
				return value, found, nil
			}
			return n.ReadStored(key)
		},
	}
}
