package companylog

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consensus/local"
	"github.com/nerova-freight/ledger/consensus/local/paxos"
	"github.com/nerova-freight/ledger/consensus/local/raft"
	"github.com/nerova-freight/ledger/internal/network/identity"
	"github.com/nerova-freight/ledger/internal/platform/durable/tornwrite"
	"github.com/nerova-freight/ledger/internal/storage/wal"
)

const (
	logDirectory = "/log"
	stepDuration = 5 * time.Millisecond
	// waitTimeout is simulated time.
	waitTimeout = 30 * time.Second
)

var engines = []local.Factory{raft.Factory, paxos.Factory}

func runOnEachEngine(t *testing.T, test func(t *testing.T, engine local.Factory)) {
	t.Parallel()
	for _, engine := range engines {
		t.Run(engine.Name, func(t *testing.T) {
			t.Parallel()
			test(t, engine)
		})
	}
}

// twoSyncsTestName is the subtest whose clusters use two syncs.
const twoSyncsTestName = "two-syncs"

func runInEachSyncMode(t *testing.T, test func(t *testing.T, engine local.Factory)) {
	t.Run("copies", func(t *testing.T) { runOnEachEngine(t, test) })
	runWithTwoSyncs(t, test)
}

func runWithTwoSyncs(t *testing.T, test func(t *testing.T, engine local.Factory)) {
	t.Parallel()
	t.Run(twoSyncsTestName, func(t *testing.T) { runOnEachEngine(t, test) })
}

// cluster runs cores on one goroutine with a simulated clock, network and disks.
// It checks at every step that all nodes apply the same record at each index and
// that no term has two leaders.
type cluster struct {
	// certificateTime is when the certificates of all nodes were issued.
	certificateTime time.Time

	// indexOffset is the log index before that of the first element of committed.
	indexOffset uint64

	t      *testing.T
	engine local.Factory
	now    time.Time
	random *rand.Rand
	nodes  []*testNode
	// packets are the messages in flight.
	packets []packet
	// isBlocked drops the packets for which it returns true.
	isBlocked func(packet) bool
	// getDelay, unless nil, returns the time that a packet takes.
	getDelay func(packet) time.Duration
	// committed[i] is the record at index i+1.
	committed        []string
	leaders          map[uint64]string
	maxRetainedBytes int64
	segmentBytes     int64
	recordCount      int
	usesTwoSyncs     bool
	tornWriteModel   tornwrite.Model
}

type packet struct {
	from, to    string
	data        []byte
	arrivalTime time.Time
}

type testNode struct {
	cluster *cluster
	name    string
	disk    diskImage
	counter *MemorySyncCounter
	// fileCounter, unless nil, replaces counter.
	fileCounter *fileSyncCounter
	// wrapFS injects faults at the next start.
	wrapFS func(vfs.FS) vfs.FS
	// core is nil while the node is down.
	core   *Core
	writes []startedWrite
	// records is the state machine: a prefix of cluster.committed.
	records []string

	isPaused, isDiskStalled, isApplyStalled, isRestoreStalled, isFlushDisabled bool
	// These are the least times to write a frame, its copy and the end marker.
	syncDuration, copyDuration, markerDuration time.Duration

	clockOffset       time.Duration
	isConfiguredAlone bool
	// stateError stands for a contract that differs from the other nodes': it is added to each state digest.
	stateError   uint64
	restoreCount int
}

type startedWrite struct {
	*Write
	startTime time.Time
}

// diskImage is a node's data directory: its log and its durable state.
type diskImage struct {
	fs             *vfs.MemFS
	durableRecords []string
}

func newCluster(t *testing.T, engine local.Factory, nodeCount int, seed uint64) *cluster {
	c := &cluster{
		t: t, engine: engine, now: time.Unix(1_800_000_000, 0), random: rand.New(rand.NewPCG(seed, 1)),
		leaders: map[uint64]string{}, maxRetainedBytes: 512 << 10, segmentBytes: 64 << 10,
		usesTwoSyncs: strings.Contains(t.Name(), twoSyncsTestName),
	}
	var members []Member
	for range nodeCount {
		members = append(members, Member{Name: c.createNode().name})
	}
	for _, node := range c.nodes {
		require.NoError(t, Bootstrap(node.disk.fs, logDirectory, node.name, members))
		node.isConfiguredAlone = nodeCount == 1
		node.start()
	}
	return c
}

// startCluster returns a healthy cluster with a few committed records.
func startCluster(t *testing.T, engine local.Factory, nodeCount int) *cluster {
	c := newCluster(t, engine, nodeCount, 1)
	c.commitRecords(3)
	c.waitUntilHealthy()
	return c
}

// disableSnapshots makes the nodes retain every entry that a member lacks.
func (c *cluster) disableSnapshots() {
	c.maxRetainedBytes = 1 << 40
	for _, node := range c.nodes {
		node.core.options.MaxRetainedBytes = c.maxRetainedBytes
	}
}

func (c *cluster) createNode() *testNode {
	node := &testNode{
		cluster: c, name: string(rune('a' + len(c.nodes))),
		disk: diskImage{fs: vfs.NewCrashableMem()}, counter: new(MemorySyncCounter),
	}
	c.nodes = append(c.nodes, node)
	return node
}

func (c *cluster) getNode(name string) *testNode { return c.nodes[name[0]-'a'] }

// sendPackets puts the node's new messages on the network.
func (n *testNode) sendPackets() {
	if n.core == nil {
		return
	}
	for _, taken := range n.core.TakePackets() {
		c, sent := n.cluster, packet{from: n.name, to: taken.Node, data: taken.Data}
		if c.getDelay != nil {
			sent.arrivalTime = c.now.Add(c.getDelay(sent))
		}
		if c.isBlocked == nil || !c.isBlocked(sent) {
			c.packets = append(c.packets, sent)
		}
	}
}

func (n *testNode) Apply(entries []Entry) error {
	c := n.cluster
	for i, entry := range entries {
		entry.Index -= c.indexOffset
		if entry.Index != uint64(len(n.records))+1 {
			c.t.Fatalf("node %s applies index %d after index %d", n.name, entry.Index, len(n.records))
		}
		if entry.Index > uint64(len(c.committed)) {
			c.committed = append(c.committed, string(entry.Data))
		}
		if expected := c.committed[entry.Index-1]; expected != string(entry.Data) {
			c.t.Fatalf("node %s applies %.20q at index %d, expected %.20q", n.name, entry.Data, entry.Index, expected)
		}
		n.records = c.committed[:entry.Index]
		entries[i].StateDigest = n.GetStateDigest()
		if !n.isFlushDisabled && entry.Index%8 == 0 {
			n.disk.durableRecords = n.records
		}
	}
	return nil
}

func (n *testNode) GetAppliedIndex() uint64 { return n.cluster.getLastIndex(n.records) }
func (n *testNode) GetStateDigest() uint64  { return 1 + n.GetAppliedIndex()<<8 + n.stateError }
func (n *testNode) GetDurableIndex() uint64 { return n.cluster.getLastIndex(n.disk.durableRecords) }

func (c *cluster) getLastIndex(records []string) uint64 {
	if len(records) == 0 {
		return 0
	}
	return c.indexOffset + uint64(len(records))
}

func (n *testNode) Restore(_ context.Context, minimumIndex uint64, sourceNodes []string) error {
	for _, name := range sourceNodes {
		source := n.cluster.getNode(name)
		isReachable := n.cluster.isBlocked == nil || !n.cluster.isBlocked(packet{from: name, to: n.name})
		if source.core != nil && isReachable && source.GetAppliedIndex() >= minimumIndex && !n.isRestoreStalled {
			source.disk.durableRecords = source.records
			n.records, n.disk.durableRecords = source.records, source.records
			n.restoreCount++
			return nil
		}
	}
	return errors.New("no source has the state")
}

func (n *testNode) start() {
	c := n.cluster
	n.records, n.writes, n.isPaused = n.disk.durableRecords, nil, false
	options := Options{
		FS:                 n.disk.fs,
		Directory:          logDirectory,
		NodeName:           n.name,
		Engine:             c.engine,
		StateMachine:       n,
		SyncCounter:        n.counter,
		Now:                func() time.Time { return c.now },
		Random:             rand.New(rand.NewPCG(c.random.Uint64(), 2)),
		Identity:           identity.Identity{Company: "carrier1"},
		GetWallTime:        func() time.Time { return c.now.Add(n.clockOffset) },
		GetCertificateTime: func() time.Time { return c.certificateTime },
		IsConfiguredAlone:  func() bool { return n.isConfiguredAlone },
		MaxRetainedBytes:   c.maxRetainedBytes,
		UsesTwoSyncs:       c.usesTwoSyncs,
		WAL: wal.Options{
			SegmentBytes: c.segmentBytes, CacheBytes: 1 << 10, MaxFreeBytes: 128 << 10, MaxCopyBytes: copySlotBytes,
		},
	}
	if n.fileCounter != nil {
		options.SyncCounter = n.fileCounter
	}
	if n.wrapFS != nil {
		options.FS = n.wrapFS(options.FS)
	}
	if os.Getenv("NEROVA_TEST_LOG") != "" {
		options.Logger = slog.New(slog.NewTextHandler(c.t.Output(), &slog.HandlerOptions{
			ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
				if attribute.Key == slog.TimeKey {
					return slog.String(slog.TimeKey, c.now.Format("04:05.000"))
				}
				return attribute
			},
		})).With("node", n.name)
	}
	var err error
	n.core, err = OpenCore(options)
	require.NoError(c.t, err)
}

// copyDisk returns the synced contents of the data directory.
func (n *testNode) copyDisk() diskImage { return n.disk.clone() }

func (d diskImage) clone() diskImage {
	return diskImage{d.fs.CrashClone(vfs.CrashCloneCfg{}), d.durableRecords}
}

// kill ends the process. The sync counter survives.
func (n *testNode) kill() {
	n.sendPackets()
	n.core, n.writes = nil, nil
	n.disk = n.copyDisk()
}

// cutPower is kill with the loss of the sync counter.
func (n *testNode) cutPower() {
	n.kill()
	n.counter = new(MemorySyncCounter)
}

// tearWrites is kill with a random part of the blocks that are in flight.
func (n *testNode) tearWrites() {
	torn := n.copyDisk()
	for _, write := range n.writes {
		write.Execute()
	}
	directory := torn.fs.PathJoin(logDirectory, currentDirectory)
	require.NoError(n.cluster.t, n.cluster.tornWriteModel.ApplyPartially(torn.fs, n.disk.fs, directory, n.cluster.random))
	n.disk = torn
	n.kill()
}

func (n *testNode) wipe() {
	n.kill()
	n.disk = diskImage{fs: vfs.NewCrashableMem()}
}

func (n *testNode) isRunning() bool { return n.core != nil && !n.isPaused }

func (n *testNode) getRole() Role {
	if n.core == nil {
		return RoleDown
	}
	return n.core.getRole()
}

// advanceWrite starts a write, or executes and finishes one of those that have started.
func (n *testNode) advanceWrite() bool {
	if write := n.core.TakeWrite(); write != nil {
		n.writes = append(n.writes, startedWrite{write, n.cluster.now})
		return true
	}
	var dueIndexes []int
	for i, write := range n.writes {
		elapsed := n.cluster.now.Sub(write.startTime)
		if !n.isDiskStalled && (write.frame == nil || elapsed >= n.syncDuration) &&
			(write.frameCopy == nil || elapsed >= n.copyDuration) &&
			(write.marker.Number == 0 || elapsed >= n.markerDuration) {
			dueIndexes = append(dueIndexes, i)
		}
	}
	if len(dueIndexes) > 0 {
		n.finishWrite(dueIndexes[n.cluster.random.IntN(len(dueIndexes))])
	}
	return len(dueIndexes) > 0
}

func (n *testNode) finishWrite(index int) {
	write := n.writes[index].Write
	n.writes = slices.Delete(n.writes, index, index+1)
	write.Execute()
	n.core.FinishWrite(write)
}

func (n *testNode) advanceApply() bool {
	if n.isApplyStalled {
		return false
	}
	apply := n.core.TakeApply()
	if apply != nil {
		apply.Execute(context.Background())
		n.core.FinishApply(apply)
	}
	return apply != nil
}

func (c *cluster) deliverPacket(delivered packet) {
	if node := c.getNode(delivered.to); node.core != nil {
		node.core.Receive(delivered.from, delivered.data)
		node.sendPackets()
		c.checkLeader(node)
	}
}

func (c *cluster) checkLeader(node *testNode) {
	if l := node.core.leadership; l != nil && node.core.diskState == diskVerified {
		identity := fmt.Sprintf("%s/%x", node.name, node.core.incarnation)
		if other, isKnown := c.leaders[l.term]; isKnown && other != identity {
			c.t.Fatalf("term %d has leaders %s and %s", l.term, other, identity)
		}
		c.leaders[l.term] = identity
	}
}

func (c *cluster) isDeliverable(sent *packet) bool {
	return !sent.arrivalTime.After(c.now) && !c.getNode(sent.to).isPaused
}

// deliverDuePackets reports whether it has delivered a packet.
func (c *cluster) deliverDuePackets() bool {
	packets, firstIndex := c.packets, 0
	for firstIndex < len(packets) && !c.isDeliverable(&packets[firstIndex]) {
		firstIndex++
	}
	if firstIndex == len(packets) {
		return false
	}
	c.packets = append(make([]packet, 0, len(packets)+len(c.nodes)), packets[:firstIndex]...)
	for index := firstIndex; index < len(packets); index++ {
		if c.isDeliverable(&packets[index]) {
			c.deliverPacket(packets[index])
		} else {
			c.packets = append(c.packets, packets[index])
		}
	}
	return true
}

// settle delivers messages and runs disks and state machines until all are idle.
// Messages to a paused node stay in flight.
func (c *cluster) settle() {
	for isBusy, passCount := true, 0; isBusy; passCount++ {
		require.Less(c.t, passCount, 10_000, "the cluster does not become idle")
		for _, node := range c.nodes {
			node.sendPackets()
		}
		isBusy = c.deliverDuePackets()
		for _, node := range c.nodes {
			for node.isRunning() && (node.advanceWrite() || node.advanceApply()) {
				isBusy = true
			}
		}
	}
}

func (c *cluster) runStep() {
	c.now = c.now.Add(stepDuration)
	for _, node := range c.nodes {
		if node.isRunning() && !c.now.Before(node.core.GetDeadline()) {
			node.core.Tick()
		}
	}
	c.settle()
}

func (c *cluster) runFor(duration time.Duration) {
	for end := c.now.Add(duration); c.now.Before(end); {
		c.runStep()
	}
}

// waitUntil returns the simulated time that passed until isSatisfied held.
func (c *cluster) waitUntil(description string, isSatisfied func() bool) time.Duration {
	c.t.Helper()
	start := c.now
	for c.settle(); !isSatisfied(); c.runStep() {
		if c.now.Sub(start) > waitTimeout {
			for _, node := range c.nodes {
				if node.core != nil {
					c.t.Logf("%s: %+v %+v", node.name, node.core.GetStatus(), node.core.membership)
				}
			}
			c.t.Fatalf("timeout waiting until %s", description)
		}
	}
	return c.now.Sub(start)
}

// findLeader returns the running leader with the highest term, or nil.
func (c *cluster) findLeader() *testNode {
	var leader *testNode
	for _, node := range c.nodes {
		if node.isRunning() && node.getRole() == RoleLeader &&
			(leader == nil || node.core.saved.Term > leader.core.saved.Term) {
			leader = node
		}
	}
	return leader
}

func (c *cluster) waitForLeader() *testNode {
	c.t.Helper()
	c.waitUntil("a node leads", func() bool { return c.findLeader() != nil })
	return c.findLeader()
}

// listFollowers returns the nodes other than the leader.
func (c *cluster) listFollowers() []*testNode {
	leader := c.waitForLeader()
	return slices.DeleteFunc(slices.Clone(c.nodes), func(node *testNode) bool { return node == leader })
}

// waitUntilHealthy waits until every running member votes, unless it is a read replica, and has applied everything.
func (c *cluster) waitUntilHealthy() {
	c.t.Helper()
	c.waitUntil("all running members are healthy", func() bool {
		leader := c.findLeader()
		if leader == nil || leader.core.membership.IsJoint() ||
			leader.core.commitIndex < leader.core.log.GetLastIndex() {
			return false
		}
		return !slices.ContainsFunc(leader.core.saved.configuration.members, func(member memberRecord) bool {
			node := c.getNode(member.Name)
			expectedRole := RoleFollower
			if member.isReadOnly {
				expectedRole = RoleReplica
			}
			return node.isRunning() && (len(node.records) < len(c.committed) ||
				node != leader && (node.getRole() != expectedRole || node.core.getLeaderName() != leader.name))
		})
	})
}

func (c *cluster) generateRecord() string {
	c.recordCount++
	return fmt.Sprintf("record-%d-%0200d", c.recordCount, 0)
}

func (c *cluster) proposeRecord(leader *testNode) string {
	c.t.Helper()
	record := c.generateRecord()
	require.NoError(c.t, leader.core.Propose([]byte(record)))
	leader.sendPackets()
	return record
}

func (c *cluster) isCommitted(record string) bool { return slices.Contains(c.committed, record) }

func (c *cluster) commitRecords(count int) {
	c.t.Helper()
	for range count {
		record := c.proposeRecord(c.waitForLeader())
		c.waitUntil("the record commits", func() bool { return c.isCommitted(record) })
		c.runStep()
	}
}

// partition lets each node of side reach only the others of side, and the rest only each other.
func (c *cluster) partition(side ...*testNode) {
	c.isBlocked = func(sent packet) bool {
		return slices.Contains(side, c.getNode(sent.from)) != slices.Contains(side, c.getNode(sent.to))
	}
}

func (c *cluster) heal() { c.isBlocked = nil }

// hasMessage reports whether isMatch holds for a message of the packet's bundle.
func (c *cluster) hasMessage(sent packet, isMatch func(message) bool) bool {
	if sent.data == nil {
		return false
	}
	bundle, err := decodeBundle(bundleHeader{engineChecksum: getEngineChecksum(c.engine)}, sent.data)
	require.NoError(c.t, err)
	return slices.ContainsFunc(bundle, isMatch)
}

func (c *cluster) isEngineMessage(sent packet, kind local.MessageKind) bool {
	return c.hasMessage(sent, func(m message) bool {
		wrapped, isEngine := m.(*engineMessage)
		return isEngine && wrapped.Kind == kind
	})
}

func (c *cluster) applyChange(node *testNode, change Change) error {
	c.t.Helper()
	var err error
	readSequence := node.core.RequestReadIndex()
	c.waitUntil("the change is done", func() (isDone bool) {
		isDone, err = node.core.RequestConfirmedChange(change, readSequence)
		return isDone || err != nil
	})
	return err
}

// requireNoLeader runs for many election timeouts and fails if one of nodes is elected.
func (c *cluster) requireNoLeader(nodes ...*testNode) {
	c.t.Helper()
	for end := c.now.Add(10 * time.Second); c.now.Before(end); c.runStep() {
		for _, node := range nodes {
			require.Nil(c.t, node.core.leadership, "node %s was elected", node.name)
		}
	}
}
