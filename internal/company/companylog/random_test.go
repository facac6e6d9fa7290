package companylog

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consensus/local"
	"github.com/nerova-freight/ledger/internal/platform/durable/tornwrite"
	"github.com/nerova-freight/ledger/test/seeds"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "first seed of TestRandomFaults")
	seedCount = flag.Uint64("seed-count", seeds.ScaleCount(100), "number of seeds of TestRandomFaults")
)

// faultProfile bounds the faults to those from which a company recovers unaided. Only the combination of copies and
// tornwrite.RandomBlocks may need a vouch.
type faultProfile struct {
	nodeCount int
	// maxLostDisks limits the wiped or restored disks that are not yet repaired.
	maxLostDisks int
	// spareCount is the number of further nodes that are added and removed.
	spareCount                    int
	allowsReboots, allowsBitFlips bool
	// allowsPowerLosses tears the writes in flight on some or all nodes, and damages their last frames.
	allowsPowerLosses bool
	// allowsReadReplicas also adds the spare nodes as read replicas, and promotes them.
	allowsReadReplicas bool
	// tornWriteModel applies to allowsPowerLosses.
	tornWriteModel tornwrite.Model
}

func listProfilesWithRandomBlocks(profiles []faultProfile) []faultProfile {
	profiles = slices.Clone(profiles)
	for i := range profiles {
		profiles[i].tornWriteModel = tornwrite.RandomBlocks
	}
	return profiles
}

var faultProfiles = []faultProfile{
	{nodeCount: 5, maxLostDisks: 1, allowsReboots: true},
	{nodeCount: 5, maxLostDisks: 1, allowsReboots: true, spareCount: 2},
	{nodeCount: 5, maxLostDisks: 2},
	{nodeCount: 3, maxLostDisks: 1},
	{nodeCount: 3, allowsReboots: true, spareCount: 2},
}

// growthAndDamageProfiles restore disks from before the company grew, or damage the logs of several nodes at once.
var growthAndDamageProfiles = []faultProfile{
	{nodeCount: 3, maxLostDisks: 1, spareCount: 4},
	{nodeCount: 5, maxLostDisks: 1, allowsReboots: true, spareCount: 4},
	{nodeCount: 3, allowsBitFlips: true},
	{nodeCount: 5, allowsBitFlips: true},
}

// randomRun schedules every message, sync, apply and timer of a cluster at random.
// In addition to the cluster's checks, it checks reads and readiness.
type randomRun struct {
	*cluster
	profile faultProfile
	backups map[*testNode][]diskImage
	// lostDisks lists the nodes whose wiped or restored disk is not yet repaired.
	lostDisks []*testNode
	// delayed holds packets that return much later.
	delayed []packet
	// reads and startCounts give the committed count that a node must have seen.
	reads       map[*Core][]expectedRead
	startCounts map[*Core]int
	// acknowledged is the highest committed index that each replica has acknowledged.
	acknowledged map[local.ReplicaID]uint64
}

type expectedRead struct{ sequence, minimumIndex uint64 }

func TestRandomFaults(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
			t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
				t.Parallel()
				runRandomFaults(t, engine, faultProfiles, seed)
				if seed%3 == 0 {
					runRandomFaults(t, engine, growthAndDamageProfiles, seed)
				}
				if seed%3 == 1 {
					t.Run(twoSyncsTestName, func(t *testing.T) {
						runRandomFaults(t, engine, listProfilesWithRandomBlocks(powerLossProfiles), seed)
					})
				}
				if seed%6 == 2 {
					runRandomFaults(t, engine, powerLossProfiles, seed)
				}
				if seed%6 == 5 {
					runRandomFaults(t, engine, listProfilesWithRandomBlocks(powerLossProfiles), seed)
				}
			})
		}
	})
}

func TestSeedReplaysExactly(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		first, second := runRandomFaults(t, engine, faultProfiles, 6), runRandomFaults(t, engine, faultProfiles, 6)
		require.Equal(t, first.committed, second.committed)
		require.Equal(t, first.leaders, second.leaders)
	})
}

func runRandomFaults(t *testing.T, engine local.Factory, profiles []faultProfile, seed uint64) *cluster {
	profile := profiles[seed%uint64(len(profiles))]
	r := &randomRun{
		cluster: newCluster(t, engine, profile.nodeCount, seed), profile: profile,
		backups: map[*testNode][]diskImage{}, reads: map[*Core][]expectedRead{}, startCounts: map[*Core]int{},
		acknowledged: map[local.ReplicaID]uint64{},
	}
	r.maxRetainedBytes = 1 << (r.random.IntN(2) * 20) // applies from a node's next start
	r.tornWriteModel = profile.tornWriteModel
	r.waitUntilHealthy()
	for _, node := range r.nodes {
		r.backups[node] = []diskImage{node.copyDisk()}
	}
	for range profile.spareCount {
		r.createNode().start()
	}
	const eventCount = 30_000
	faultInterval := 50 << r.random.IntN(5)
	for range eventCount {
		if r.random.IntN(faultInterval) == 0 {
			r.injectFault(r.chooseNode())
		}
		r.runEvent(r.chooseNode())
	}

	r.clearFaults()
	r.packets = append(r.packets, r.delayed...)
	r.runFor(3 * time.Second)
	if profile.tornWriteModel == tornwrite.RandomBlocks && !r.usesTwoSyncs {
		r.vouchForLostTails()
	}
	r.waitUntilHealthy()
	r.commitRecords(1)
	r.waitUntilHealthy()
	for _, node := range r.nodes {
		r.checkNode(node)
	}
	return r.cluster
}

func (r *randomRun) chooseNode() *testNode { return r.nodes[r.random.IntN(len(r.nodes))] }

func (r *randomRun) startNode(node *testNode) {
	node.start()
	r.startCounts[node.core] = len(r.committed)
}

func (r *randomRun) clearFaults() {
	r.heal()
	for _, node := range r.nodes {
		node.isPaused, node.isDiskStalled, node.isApplyStalled, node.isRestoreStalled = false, false, false, false
		if node.core == nil {
			r.startNode(node)
		}
	}
}

func (r *randomRun) runEvent(node *testNode) {
	switch draw := r.random.IntN(100); {
	case draw < 50:
		r.deliverRandomPacket()
	case draw < 53:
		r.now = r.now.Add(time.Duration(r.random.Int64N(int64(30 * time.Millisecond))))
	case !node.isRunning():
	case draw < 73:
		node.advanceWrite()
	case draw < 83:
		node.advanceApply()
	case draw < 95:
		node.core.Tick()
	case draw < 96:
		node.core.NotifyClientActivity(r.chooseNode().name)
	case draw < 99:
		_ = node.core.Propose([]byte(r.generateRecord())) // refused unless node leads
	default:
		r.reads[node.core] = append(
			r.reads[node.core],
			expectedRead{node.core.RequestReadIndex(), uint64(len(r.committed))},
		)
	}
	if node.core != nil {
		r.checkNode(node)
	}
}

func (r *randomRun) deliverRandomPacket() {
	if len(r.packets) == 0 {
		return
	}
	index := 0
	if r.random.IntN(4) == 0 {
		index = r.random.IntN(len(r.packets))
	}
	chosen := r.packets[index]
	r.packets = slices.Delete(r.packets, index, index+1)
	draw := r.random.IntN(100)
	if r.isEngineMessage(chosen, local.MessageVoteRequest) {
		draw /= 8 // delayed vote requests are what makes a forgotten vote dangerous
	}
	switch {
	case draw == 0:
	case draw < 3 || r.getNode(chosen.to).isPaused:
		r.delayed = append(r.delayed, chosen)
	case draw == 3:
		r.delayed = append(r.delayed, chosen)
		fallthrough
	default:
		r.deliverPacket(chosen)
	}
}

func (r *randomRun) checkNode(node *testNode) {
	node.sendPackets()
	core := node.core
	if core.Err() != nil {
		r.t.Fatalf("node %s failed: %v", node.name, core.Err())
	}
	r.checkLeader(node)
	r.checkAcknowledgements(node)
	for _, member := range core.saved.configuration.members {
		if member.isReadOnly && member.voterID|member.outgoingID != 0 {
			r.t.Fatalf("read replica %s is a voter on node %s", member.Name, node.name)
		}
	}
	if core.isReady() && len(node.records) < r.startCounts[core] {
		r.t.Fatalf(
			"node %s is ready at index %d, but %d were committed at its start",
			node.name,
			len(node.records),
			r.startCounts[core],
		)
	}
	sequence, index := core.GetReadIndex()
	for reads := r.reads[core]; len(reads) > 0 && reads[0].sequence <= sequence; reads = reads[1:] {
		if index < reads[0].minimumIndex {
			r.t.Fatalf("node %s has read index %d, expected at least %d", node.name, index, reads[0].minimumIndex)
		}
		r.reads[core] = reads[1:]
	}
}

// checkAcknowledgements checks that a verified log has forgotten no committed entry.
func (r *randomRun) checkAcknowledgements(node *testNode) {
	core := node.core
	if core.leadership != nil {
		for _, id := range core.membership.Voters {
			r.acknowledged[id] = max(r.acknowledged[id], min(core.commitIndex, core.engine.GetMatchIndex(id)))
		}
	}
	if index := r.acknowledged[core.saved.replicaID]; core.diskState == diskVerified &&
		core.log.GetLastIndex() < index {
		r.t.Fatalf(
			"node %s is verified at last index %d, but acknowledged %d",
			node.name,
			core.log.GetLastIndex(),
			index,
		)
	}
}

func (r *randomRun) injectFault(node *testNode) {
	if leader := r.findLeader(); leader != nil && r.random.IntN(4) == 0 {
		node = leader
	}
	switch draw := r.random.IntN(20); {
	case node.core == nil:
		r.startNode(node)
	case draw < 3:
		r.clearFaults()
	case draw < 5:
		r.partition(node, r.chooseNode())
	case draw < 6:
		r.isBlocked = func(sent packet) bool { return sent.to == node.name }
	case draw < 8:
		r.packets, r.delayed = append(r.packets, r.delayed...), nil
	case draw < 9:
		stalls := []*bool{&node.isPaused, &node.isDiskStalled, &node.isApplyStalled, &node.isRestoreStalled}
		*stalls[r.random.IntN(4)] = true
	case draw < 11:
		r.backups[node] = append(r.backups[node], node.copyDisk())
	case draw < 13:
		r.crashNode(node)
	case draw < 16 && r.profile.allowsPowerLosses:
		r.injectPowerLoss(node)
	case draw < 16 && r.profile.allowsBitFlips:
		r.damageEntry(node)
	case draw < 16:
		r.loseDisk(node)
	case draw < 18:
		for _, other := range r.nodes {
			if other.isRunning() && r.random.IntN(4) != 0 {
				other.core.NotifyDisconnected(node.name)
			} else if other.isRunning() {
				other.core.NotifyConnected(node.name)
			}
		}
	default:
		r.requestChange(node)
	}
}

func (r *randomRun) crashNode(node *testNode) {
	for _, write := range node.writes {
		if r.random.IntN(2) == 0 {
			write.Execute() // durable, but neither counted nor acknowledged
		}
	}
	if r.profile.allowsReboots && r.random.IntN(2) == 0 {
		node.cutPower()
	} else {
		node.kill()
	}
	if r.random.IntN(2) == 0 {
		r.startNode(node)
	}
}

func (r *randomRun) loseDisk(node *testNode) {
	r.lostDisks = slices.DeleteFunc(r.lostDisks, r.isRepaired)
	if !slices.Contains(r.lostDisks, node) {
		if len(r.lostDisks) >= r.profile.maxLostDisks {
			return
		}
		r.lostDisks = append(r.lostDisks, node)
	}
	// Without a reboot the sync counter exposes a restored disk.
	r.crashNode(node)
	node.wipe()
	if backups := r.backups[node]; len(backups) > 0 && r.random.IntN(4) != 0 {
		node.disk = backups[len(backups)-1-r.random.IntN(min(len(backups), 2))].clone()
		if r.random.IntN(3) == 0 {
			node.disk = backups[0].clone()
		}
	}
	r.startNode(node)
}

// damageEntry flips a bit of a committed entry, of which one other node keeps an intact copy.
func (r *randomRun) damageEntry(node *testNode) {
	index := node.core.log.GetFirstIndex() + r.random.Uint64N(8)
	holder := r.nodes[index%uint64(len(r.nodes))]
	r.clearFaults()
	r.waitUntilHealthy()
	r.runFor(time.Second) // seals the logs
	if holder != node && index <= uint64(len(r.committed)) && r.committed[index-1] != "" {
		damageFrame(r.t, node.disk.fs, []byte(r.committed[index-1]), 0)
		r.crashNode(node)
	}
}

// isRepaired reports whether node is a durably verified voter for every member.
func (r *randomRun) isRepaired(node *testNode) bool {
	if node.getRole() != RoleFollower && node.getRole() != RoleLeader ||
		node.counter.historyID != node.core.saved.historyID {
		return false
	}
	return !slices.ContainsFunc(node.core.saved.configuration.members, func(member memberRecord) bool {
		other := r.getNode(member.Name).core
		return other == nil || other.syncs.isNeeded || len(other.syncs.pending) > 0 || other.diskState != diskEmpty &&
			(other.membership.IsJoint() || !other.membership.IsVoter(node.core.saved.replicaID))
	})
}

// requestChange transfers leadership, or adds or removes one of the spare nodes.
func (r *randomRun) requestChange(node *testNode) {
	change := Change{ChangeTransferLeadership, Member{Name: r.chooseNode().name}}
	if r.profile.spareCount > 0 && r.random.IntN(4) != 0 {
		kinds := []ChangeKind{ChangeAddNode, ChangeRemoveNode}
		if r.profile.allowsReadReplicas {
			kinds = append(kinds, ChangeAddReadReplica, ChangeAddReadReplica, ChangeAddReadReplica, ChangePromoteNode)
		}
		change.Kind = kinds[r.random.IntN(len(kinds))]
		change.Node.Name = r.nodes[r.profile.nodeCount+r.random.IntN(r.profile.spareCount)].name
	}
	if node.isRunning() {
		_, _ = node.core.RequestChange(change) // a refusal is a valid outcome
	}
}
