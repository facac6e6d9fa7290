package simulation

import (
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/internal/company/companylog"
	"github.com/nerova-freight/ledger/internal/config"
	"github.com/nerova-freight/ledger/internal/platform/durable/tornwrite"
	"github.com/nerova-freight/ledger/internal/testing/fault"
	"github.com/nerova-freight/ledger/ledger"
)

const (
	logDirectory     = "/log"
	storageDirectory = "/ledger"
)

// geneses caches getGenesis.
var geneses sync.Map

func getGenesis(options Options, memberCount, faultCount int) *consortiumtest.Consortium {
	key := fmt.Sprint(options.RuleVersion, options.GlobalEngine.Name, options.Quota, memberCount, faultCount)
	genesis, isCached := geneses.Load(key)
	if !isCached {
		created := consortiumtest.NewWithVersion(options.RuleVersion, options.GlobalEngine.Name, memberCount, faultCount)
		created.Config.Limits.Quota = cmp.Or(options.Quota, created.Config.Limits.Quota)
		genesis, _ = geneses.LoadOrStore(key,
			&consortiumtest.Consortium{Config: created.Config, ID: created.Config.ComputeID(), Keys: created.Keys})
	}
	return genesis.(*consortiumtest.Consortium)
}

// company is one company log with its nodes. Twins are two companies with one
// name and one key.
type company struct {
	name   string
	keys   []config.SigningKeyFile
	secret *ledger.Secret
	nodes  []*node
	// joinsAsParticipant makes the company use the relays before it knows its row.
	joinsAsParticipant bool
	// isFaulty exempts the company from the promises.
	isFaulty bool
	behavior fault.Byzantine
	// side is the company's side of the partition between companies. A muted
	// company receives frames, but its own are lost.
	side    int
	isMuted bool
	// damagedNode is the only node whose disk may be wiped or rolled back.
	damagedNode          *node
	diskReplacementCount int
	history              companyHistory
	// losesDisks makes the company count toward f, although it keeps the promises.
	losesDisks bool
	// isRolledBack is set while all disks lack a batch of the company. stoppedDisk is that of a node which has found it.
	isRolledBack bool
	stoppedDisk  *vfs.MemFS
	// lostSharedSize is history.acknowledgedSize at the last restore.
	lostSharedSize uint64
}

// node is one machine: what outlives a process.
type node struct {
	world   *world
	company *company
	name    string
	disk    *vfs.MemFS
	counter *companylog.MemorySyncCounter
	// hadSyncCounter records that a process has exited with a stored counter since the last power loss.
	hadSyncCounter bool
	// process is nil while the node is down.
	process *process

	// isIsolated cuts the node off from its own company, but not from the others.
	isIsolated          bool
	isSharedLaneStopped bool
	clockOffset         time.Duration
	diskDelay           time.Duration
	// routeDelay is added to the node's frames to other companies. routeBytesPerSecond, unless 0, limits them.
	routeDelay          time.Duration
	routeBytesPerSecond int
	// meshBytesPerSecond, unless 0, limits what the node receives from each node of its company. meshIdleTimes has the
	// time at which the queue from each is empty.
	meshBytesPerSecond int
	meshIdleTimes      map[*node]time.Duration
	// flushedIndex is the highest log index that a flush or a restore has made durable.
	flushedIndex uint64
	// shownSizes holds the chain sizes that its clients could last see.
	shownSizes chainSizes
}

// addCompany bootstraps and starts a company.
func (w *world) addCompany(name string, key ed25519.PrivateKey, nodeCount int) *company {
	added := &company{
		name: name, keys: []config.SigningKeyFile{{Key: key}}, history: newCompanyHistory(),
		secret: ledger.NewSecret(sha256.Sum256(fmt.Append(nil, "secret", len(w.companies)))),
	}
	for index := range nodeCount {
		nodeName := fmt.Sprintf("c%d-n%d", len(w.companies), index)
		added.nodes = append(added.nodes, &node{
			world: w, company: added, name: nodeName, disk: vfs.NewCrashableMem(), counter: new(companylog.MemorySyncCounter),
		})
	}
	w.companies = append(w.companies, added)
	for _, node := range added.nodes {
		w.requireSuccess(companylog.Bootstrap(node.disk, logDirectory, node.name, added.listMembers()), "bootstrap")
		node.startProcess()
	}
	return added
}

func (c *company) listMembers() (members []companylog.Member) {
	for _, node := range c.nodes {
		members = append(members, companylog.Member{Name: node.name})
	}
	return members
}

// addTwin makes original faulty, and starts a second company under its key.
func (w *world) addTwin(original *company) *company {
	twin := w.addCompany(original.name, original.keys[0].Key, 1)
	original.isFaulty, twin.isFaulty = true, true
	return twin
}

func (w *world) listNodes() []*node {
	var nodes []*node
	for _, company := range w.companies {
		nodes = append(nodes, company.nodes...)
	}
	return nodes
}

func (w *world) hasFaultyCompany() bool {
	return slices.ContainsFunc(w.companies, func(company *company) bool { return company.isFaulty || company.losesDisks })
}

// findNode returns nil if the company has no node called name.
func (c *company) findNode(name string) *node {
	for _, node := range c.nodes {
		if node.name == name {
			return node
		}
	}
	return nil
}

// findLeader returns the unpaused node with the agent of the highest term, or nil.
func (c *company) findLeader() *node {
	var leader *node
	for _, node := range c.nodes {
		if p := node.process; p != nil && !p.isPaused && p.agent != nil &&
			(leader == nil || p.service.GetView().Term > leader.process.service.GetView().Term) {
			leader = node
		}
	}
	return leader
}

func (n *node) getWallTime() time.Time { return startTime.Add(n.world.now + n.clockOffset) }

// copyDisk returns what a power loss would leave on the node's disk.
func (n *node) copyDisk() *vfs.MemFS { return n.disk.CrashClone(vfs.CrashCloneCfg{}) }

// killProcess ends the process. Its connections are reset, and the sync counter
// survives. Unsynced writes survive or not, all together: a partial CrashClone
// depends on map order.
func (n *node) killProcess() {
	if n.process == nil {
		return
	}
	w := n.world
	w.logger.Info("fault: kill", "node", n.name)
	n.crashProcess(vfs.CrashCloneCfg{UnsyncedDataPercent: 100 * w.random.IntN(2), RNG: w.forkRandom()})
	for _, peer := range n.company.nodes {
		n.sendOnMesh(peer, nil, func(p *process) { p.log.NotifyDisconnected(n.name) })
	}
	w.refreshConnections()
}

// cutPower stops the node silently, and loses the sync counter and all unsynced writes. The log's writes in flight
// are torn.
func (n *node) cutPower() {
	n.world.logger.Info("fault: power loss", "node", n.name)
	if p := n.process; p != nil && len(p.writes) > 0 {
		torn := n.copyDisk()
		for _, write := range p.writes {
			write.Execute()
		}
		err := n.world.getTornWriteModel().ApplyPartially(torn, n.disk, logDirectory+"/current", n.world.forkRandom())
		n.world.requireSuccess(err, "tear the writes of "+n.name)
		n.disk = torn
	}
	n.crashProcess(vfs.CrashCloneCfg{})
	n.counter, n.hadSyncCounter = new(companylog.MemorySyncCounter), false
}

// usesTwoSyncs selects a quarter of the seeds. Seed%8 selects the engines and the activation of rules.
func (w *world) usesTwoSyncs() bool { return w.Seed/8%4 == 3 }

// getTornWriteModel returns the worst power loss after which the logs need no operator.
func (w *world) getTornWriteModel() tornwrite.Model {
	if w.usesTwoSyncs() {
		return tornwrite.RandomBlocks
	}
	return tornwrite.AtomicSectors
}

func (n *node) crashProcess(survival vfs.CrashCloneCfg) {
	disk := n.disk.CrashClone(survival)
	n.closeProcess()
	n.disk, n.hadSyncCounter = disk, n.hadSyncCounter || n.hasSyncCounter()
}

func (n *node) hasSyncCounter() bool {
	historyID, _ := n.counter.Load()
	return historyID != 0
}

// replaceDisk kills the process and gives the node an old or empty disk.
func (n *node) replaceDisk(disk *vfs.MemFS) {
	n.killProcess()
	n.world.logger.Info("fault: disk replaced", "node", n.name)
	n.disk, n.company.damagedNode = disk, n
	n.company.diskReplacementCount++
}

func (w *world) describeNodes() string {
	var text strings.Builder
	for _, node := range w.listNodes() {
		fmt.Fprintf(&text, "%s (%s, faulty %t %v): ", node.name, node.company.name, node.company.isFaulty,
			node.company.behavior.Modes)
		p := node.process
		if p == nil {
			text.WriteString("down\n")
			continue
		}
		fmt.Fprintf(&text, "%s %q, term %d, log index %d, slot %d, certified %d, outbox %d\n", p.status.Role, p.status.Reason,
			p.status.Term, p.progress.AppliedIndex, p.progress.Applied.Slot, p.progress.Certificate.Slot,
			p.progress.OutboxBatchCount)
		if p.agent != nil {
			status := p.agent.core.GetStatus()
			fmt.Fprintf(&text, "    agent: epoch %d, view %d, active %t, certified %d, %q\n",
				status.Epoch, status.View, status.IsViewActive, status.CertifiedSlot, status.StallCause)
		}
	}
	return text.String()
}
