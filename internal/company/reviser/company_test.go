package reviser_test

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/contract/governance"
	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/internal/company/catchup"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/reviser"
	"github.com/nerova-freight/ledger/internal/contract/execution"
	"github.com/nerova-freight/ledger/internal/platform/durable"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/archive"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/internal/storage/state"
	"github.com/nerova-freight/ledger/ledger"
)

const (
	storageDirectory = "ledger"
	privateDirectory = storageDirectory + "/current/private"
	cacheDirectory   = "archive-cache"
)

var (
	testSecret = ledger.NewSecret([32]byte{1})
	testLogger = slog.New(slog.DiscardHandler)
)

// testCompany has replicas that apply one log, and copy from each other.
type testCompany struct {
	*testing.T
	genesis *consortium.Config
	log     [][]byte
	nodes   map[string]*testNode
	leader  *testNode
	// store is nil for a company without an archive.
	store       archive.Store
	isStoreDown atomic.Bool
}

func newTestCompany(t *testing.T, hasArchive bool) *testCompany {
	c := &testCompany{T: t, genesis: consortiumtest.New("pbft", 4, 1).Config, nodes: map[string]*testNode{}}
	if hasArchive {
		fs := vfs.NewMem()
		require.NoError(t, durable.CreateDirectory(fs, "archive"))
		require.NoError(t, durable.WriteBytes(fs, "archive/"+archive.MarkerFileName, nil))
		c.store = archive.DirectoryStore{Root: "archive", FS: errorfs.Wrap(fs, errorfs.InjectorFunc(func(errorfs.Op) error {
			if c.isStoreDown.Load() {
				return errors.New("the store is down")
			}
			return nil
		}))}
	}
	return c
}

type testNode struct {
	company *testCompany
	name    string
	fs      *vfs.MemFS
	options storage.Options
	replica *replica.Replica
	reviser *reviser.Reviser
	// archiver is unused without an archive.
	archiver *archive.Archiver
}

func (c *testCompany) addNode(name string) *testNode {
	n := &testNode{company: c, name: name}
	c.nodes[name] = n
	n.configure(vfs.NewCrashableMem())
	n.openReplica()
	c.Cleanup(func() { require.NoError(c, n.replica.Close()) })
	return n
}

// configure creates the parts of a process that starts on fs.
func (n *testNode) configure(fs *vfs.MemFS) {
	c := n.company
	n.fs, n.reviser = fs, reviser.New()
	n.options = storage.Options{
		Secret: testSecret, State: state.Options{DisableBackgroundWork: true, CacheBytes: 1 << 20},
		BlockBytes: 1 << 10, SegmentBytes: 8 << 10, OnRevision: n.reviser.ReportRevision,
	}
	n.archiver = &archive.Archiver{LocalBytes: 10 << 10, UseStorage: n.UseStorage, Logger: testLogger}
	for _, id := range storage.ChainIDs {
		if c.store != nil {
			n.archiver.Archives[id] = archive.New(c.store, consortium.ID{1}, "company0", id, testSecret)
			n.archiver.Archives[id].Cache = archive.NewEdgeCache(fs, cacheDirectory+"/"+id.String(), 1<<20)
			n.options.Archives[id] = n.archiver.Archives[id]
		}
	}
	n.reviser.Options = reviser.Options{
		UseStorage: n.UseStorage, Flush: n.flushReplica, IsLeader: func() bool { return c.leader == n },
		Archive: n.archiver.Archives[storage.PrivateChain], Logger: testLogger,
	}
}

func (n *testNode) openReplica() {
	contracts, err := execution.NewRegistry(
		records.Contract{GetHolder: custody.GetHolder}, custody.Contract{}, governance.Contract{})
	require.NoError(n.company, err)
	n.replica, err = replica.Open(replica.Options{
		Company: "company0", Genesis: n.company.genesis, Secret: testSecret, Contracts: contracts,
		CheckEngine: func(*consortium.Config) error { return nil },
		IsAwaited:   func(replica.RequestKey) bool { return false },
		OpenStorage: func() (*storage.Storage, error) { return storage.Open(n.fs, storageDirectory, n.options) },
	})
	require.NoError(n.company, err)
}

func (n *testNode) flushReplica(context.Context) error { return n.replica.BeginFlush()() }

func (n *testNode) UseStorage(ctx context.Context, use storage.UseFunc) error {
	return n.replica.UseStorage(func(opened *storage.Storage) error { return use(ctx, opened) })
}

// CreateSnapshot does not flush, so the caller chooses how old the snapshot is.
func (n *testNode) CreateSnapshot(context.Context, uint64, bool) (snapshot *storage.Snapshot, err error) {
	err = n.replica.UseStorage(func(opened *storage.Storage) (err error) {
		snapshot, err = opened.CreateSnapshot()
		return err
	})
	return snapshot, err
}

func (n *testNode) getStorage() (opened *storage.Storage) {
	require.NoError(n.company, n.replica.UseStorage(func(current *storage.Storage) error {
		opened = current
		return nil
	}))
	return opened
}

func (n *testNode) getChain() *chain.Chain { return n.getStorage().Private }

func (n *testNode) getProgress() replica.Progress {
	progress, err := n.replica.GetProgress()
	require.NoError(n.company, err)
	return progress
}

func (n *testNode) applyLog(endIndex int) {
	for index := n.getProgress().AppliedIndex + 1; int(index) <= endIndex; index++ {
		_, err := n.replica.Apply(index, n.company.log[index-1])
		require.NoError(n.company, err)
	}
}

// restartOn closes the replica, and opens it on fs after prepare.
func (n *testNode) restartOn(fs *vfs.MemFS, prepare func()) {
	require.NoError(n.company, n.replica.Close())
	n.configure(fs)
	prepare()
	n.openReplica()
}

// copyLedger installs a snapshot of the first of sources, with blocks from all of them. The replica is closed.
func (n *testNode) copyLedger(sources []string) error {
	c := n.company
	var handlers sync.WaitGroup
	defer handlers.Wait()
	client := catchup.NewClient(catchup.Options{
		FS: n.fs, Directory: storageDirectory, Storage: n.options, Logger: testLogger, GetIndex: replica.GetFlushedIndex,
		Dial: func(_ context.Context, name string) (net.Conn, error) {
			clientSide, serverSide := net.Pipe()
			handlers.Go(func() { catchup.NewServer(c.nodes[name], 0, testLogger).Serve(c.Context(), n.name, serverSide) })
			return clientSide, nil
		},
	})
	if _, err := client.Fetch(c.Context(), catchup.Target{Sources: sources, IgnoresDiscarded: true}); err != nil {
		return err
	}
	return storage.Install(n.fs, storageDirectory)
}
