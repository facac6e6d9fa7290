package companylog

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consensus/local"
)

// runningNode is a Log on a real directory, with channels for a network.
type runningNode struct {
	name, directory string
	peers           map[string]*runningNode
	inbox           chan packet
	log             *Log
	stop            func() error

	mutex        sync.Mutex
	appliedIndex uint64
	records      []string
	applyErr     error
	reported     Status
}

func (n *runningNode) Send(to string, data []byte) {
	select {
	case n.peers[to].inbox <- packet{from: n.name, to: to, data: data}:
	default:
	}
}

func (n *runningNode) Apply(entries []Entry) error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, entry := range entries {
		if n.appliedIndex = entry.Index; entry.Data != nil {
			n.records = append(n.records, string(entry.Data))
		}
	}
	if len(n.records) == 0 {
		return nil // The leader's own first entry can be applied after the role is reported.
	}
	return n.applyErr
}

func (n *runningNode) GetAppliedIndex() uint64 { return n.appliedIndex }
func (n *runningNode) GetStateDigest() uint64  { return 0 }
func (n *runningNode) GetDurableIndex() uint64 { return 0 }

func (n *runningNode) Restore(context.Context, uint64, []string) error {
	return errors.New("the log is never trimmed")
}

func (n *runningNode) getState() ([]string, Status) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return slices.Clone(n.records), n.reported
}

func (n *runningNode) start(t *testing.T, engine local.Factory) {
	n.appliedIndex, n.records, n.reported = 0, nil, Status{}
	log, err := Open(Options{
		FS: vfs.Default, Directory: n.directory, NodeName: n.name, Engine: engine, Network: n, StateMachine: n,
		HeartbeatInterval: 20 * time.Millisecond, ElectionTimeout: 10 * time.Second,
		IsConfiguredAlone: func() bool { return len(n.peers) == 1 },
		OnStatusChange: func(status Status) {
			n.mutex.Lock()
			defer n.mutex.Unlock()
			n.reported = status
		},
	})
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	var runErr error
	group.Go(func() { runErr = log.Run(ctx) })
	group.Go(func() {
		for {
			select {
			case received := <-n.inbox:
				log.Receive(received.from, received.data)
			case <-ctx.Done():
				return
			}
		}
	})
	n.log = log
	n.stop = func() error {
		cancel()
		group.Wait()
		return runErr
	}
}

func startRunningNodes(t *testing.T, engine local.Factory, names ...string) map[string]*runningNode {
	nodes := map[string]*runningNode{}
	var members []Member
	for _, name := range names {
		members = append(members, Member{Name: name})
		nodes[name] = &runningNode{
			name:      name,
			directory: filepath.Join(t.TempDir(), "log"),
			peers:     nodes,
			inbox:     make(chan packet, 4096),
		}
	}
	for _, node := range nodes {
		require.NoError(t, Bootstrap(vfs.Default, node.directory, node.name, members))
		node.start(t, engine)
		t.Cleanup(func() {
			_ = node.stop()
			require.NoError(t, RemoveSyncCounter(node.directory))
		})
	}
	return nodes
}

func waitForRole(t *testing.T, node *runningNode, roles ...Role) {
	t.Helper()
	require.Eventually(t, func() bool {
		_, status := node.getState()
		return slices.Contains(roles, status.Role)
	}, time.Minute, time.Millisecond)
}

func TestLogOnRealFiles(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		nodes := startRunningNodes(t, engine, "a", "b", "c")
		for _, node := range nodes {
			waitForRole(t, node, RoleLeader, RoleFollower)
		}
		require.NoError(t, nodes["a"].log.TransferLeadership(ctx, "b"))
		waitForRole(t, nodes["b"], RoleLeader)
		require.ErrorIs(t, nodes["a"].log.Propose([]byte("refused")), ErrNotLeader)

		var expected []string
		for i := range 100 {
			expected = append(expected, fmt.Sprint("record-", i))
			require.NoError(t, nodes["b"].log.Propose([]byte(expected[i])))
		}
		require.Eventually(t, func() bool {
			records, _ := nodes["b"].getState()
			return len(records) == len(expected)
		}, time.Minute, time.Millisecond)
		requireLinearizableRead := func(node *runningNode) {
			_, err := node.log.ReadIndex(ctx)
			require.NoError(t, err)
			records, _ := node.getState()
			require.Equal(t, expected, records)
		}
		requireLinearizableRead(nodes["c"])

		// The stopped leader names a successor: the election timeout is not waited for.
		require.NoError(t, nodes["b"].stop())
		_, err := nodes["b"].log.ReadIndex(ctx)
		require.ErrorIs(t, err, ErrStopped)
		requireLinearizableRead(nodes["a"])

		require.NoError(t, os.RemoveAll(nodes["b"].directory))
		nodes["b"].start(t, engine)
		requireLinearizableRead(nodes["b"])
		waitForRole(t, nodes["b"], RoleFollower)
		require.NoError(t, nodes["b"].log.RemoveNode(ctx, "a", "b"))
		require.Len(t, nodes["b"].log.Status().Members, 2)
	})
}

func TestApplyErrorStopsTheLog(t *testing.T) {
	node := startRunningNodes(t, engines[0], "a")["a"]
	waitForRole(t, node, RoleLeader)
	injected := errors.New("injected failure")
	node.mutex.Lock()
	node.applyErr = injected
	node.mutex.Unlock()
	require.NoError(t, node.log.Propose([]byte("record")))
	<-node.log.stopped
	require.ErrorIs(t, node.stop(), injected)
}

func TestFileSyncCounterExposesRestoredDirectory(t *testing.T) {
	if _, err := os.Stat("/dev/shm"); err != nil {
		require.NotEqual(t, "true", os.Getenv("CI"), "CI must provide /dev/shm")
		t.Skip("this system has no /dev/shm")
	}
	node := startRunningNodes(t, engines[0], "a")["a"]
	waitForRole(t, node, RoleLeader)
	require.NoError(t, node.stop())
	backup := t.TempDir()
	require.NoError(t, os.CopyFS(backup, os.DirFS(node.directory)))
	node.start(t, engines[0])
	waitForRole(t, node, RoleLeader)
	require.NoError(t, node.stop())

	require.NoError(t, os.RemoveAll(node.directory))
	require.NoError(t, os.CopyFS(node.directory, os.DirFS(backup)))
	node.start(t, engines[0])
	require.Contains(t, node.log.Status().Reason, "stale")
	require.NoError(t, node.log.Vouch())
	waitForRole(t, node, RoleLeader)
}
