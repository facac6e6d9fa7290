package simulation

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/agent"
	"github.com/nerova-freight/ledger/internal/company/companylog"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/ledger"
)

const (
	// containerCount is small, so that handoffs race.
	containerCount = 3
	// progressTimeout limits the time from healing to the last result.
	progressTimeout = 30 * time.Second
	// vouchDelay is the time from healing to vouchForIntactDisks.
	vouchDelay = 5 * time.Second
)

// Statistics counts what happened in simulations.
type Statistics struct {
	EventCount, RequestCount, SlotCount, TransferCount, EpochChangeCount int
	FaultCount, AgentStartCount, RestoreCount, FetchCount, EvidenceCount int
	ReportCount, DeferralCount, ConfirmationCount, RefusalCount          int
	HighestView                                                          uint64
}

// Result describes a finished simulation.
type Result struct {
	Statistics
	// Trace is a hash of every message and its time. Equal options give equal traces.
	Trace uint64
	// RecoveryTime is the simulated time from healing to the last result.
	RecoveryTime time.Duration
}

// Run simulates a random consortium under a random workload and random faults,
// heals it, and waits for every result. Faulty companies stay faulty. The error
// names the broken promise.
func Run(options Options) (Result, error) {
	return runRandomWorld(options, capacity{}, (*world).planChanges)
}

// RunSlow is Run with thin links and slow processors, which stay so after the faults have healed.
func RunSlow(options Options) (Result, error) {
	random := rand.New(rand.NewPCG(options.Seed, 2))
	return runRandomWorld(options, capacity{
		linkBytesPerSecond: 5000 << random.IntN(6),
		stepCost:           100 * time.Millisecond >> random.IntN(10),
		frameCost:          5 * time.Millisecond >> random.IntN(8),
		byteCost:           2 * time.Microsecond >> random.IntN(4),
	}, (*world).planChanges)
}

func runRandomWorld(
	options Options, limits capacity, planChanges func(w *world, duration time.Duration),
) (result Result, err error) {
	faultCount, nodeCounts := drawShape(rand.New(rand.NewPCG(options.Seed, 0)))
	err = runWorld(options, faultCount, nodeCounts, func(w *world) {
		w.linkLatency = drawItem(w, []time.Duration{200 * time.Microsecond, 2 * time.Millisecond, 40 * time.Millisecond})
		w.capacity = limits
		w.chooseFaultyCompanies()
		duration := w.drawDuration(time.Second, 5*time.Second)
		planChanges(w, duration)
		w.planWorkload(duration)
		if w.drawChance(3) {
			w.planSustainedLoad(duration)
		}
		w.runFor(duration)
		healedAt := w.now
		w.requireProgress()
		recoveryTime := w.now - healedAt
		if !w.hasFaultyCompany() && w.drawChance(20) {
			w.requireIdleness()
		}
		w.checkRefusals()
		result = Result{Statistics: w.statistics, Trace: w.trace.Sum64(), RecoveryTime: recoveryTime}
		result.EventCount, result.SlotCount, result.TransferCount = int(w.eventCount), len(w.checkpoints),
			w.custody.transferCount
		result.EpochChangeCount = len(w.configs) - 1
	})
	return result, err
}

// drawShape returns mostly small consortiums, since they run the most
// executions a second. At least one company is replicated.
func drawShape(random *rand.Rand) (faultCount int, nodeCounts []int) {
	faultCount, memberCount := 1, 4+random.IntN(4)/3
	if random.IntN(16) == 0 {
		faultCount, memberCount = 2, 9+random.IntN(4)/3
	}
	nodeCounts = slices.Repeat([]int{1}, memberCount)
	for range 1 + random.IntN(2) {
		nodeCounts[random.IntN(4)] = 3 + 2*(random.IntN(5)/4)
	}
	return faultCount, nodeCounts
}

// chooseFaultyCompanies makes up to f of the first proposers Byzantine or twins.
// The flood mode has a scenario of its own, because it is slow to simulate.
func (w *world) chooseFaultyCompanies() {
	modes := []string{
		"equivocate", "equivocate", "replay", "slow", "censor", "silent", "withhold", "hide-batches", "false-history",
	}
	faultCount := w.genesis.Config.FaultCount
	var byzantineCompanies []*company
	var names []string
	for _, index := range w.random.Perm(faultCount + 1)[:faultCount] {
		switch faulty := w.companies[index]; w.random.IntN(5) {
		case 0, 1:
			byzantineCompanies, names = append(byzantineCompanies, faulty), append(names, faulty.name)
		case 2:
			w.addTwin(faulty).side = w.random.IntN(2)
		}
	}
	for _, byzantineCompany := range byzantineCompanies {
		byzantineCompany.isFaulty, byzantineCompany.behavior.Accomplices = true, names
		if w.drawChance(50) {
			byzantineCompany.behavior.Victims = []string{drawItem(w, w.companies).name, drawItem(w, w.companies).name}
		}
		for range 1 + w.random.IntN(2) {
			byzantineCompany.behavior.Modes = append(byzantineCompany.behavior.Modes, drawItem(w, modes))
		}
	}
}

// planWorkload schedules bursts of requests. Most faults strike during a burst,
// when votes and log entries are in flight.
func (w *world) planWorkload(duration time.Duration) {
	for range 2 + w.random.IntN(4) {
		start, length := w.drawDuration(0, duration*3/4), 10*time.Millisecond+4*w.linkLatency
		for range 1 + w.random.IntN(8) {
			w.schedule(start+w.drawDuration(0, length), w.submitRandomRequest)
		}
		for range w.random.IntN(4) {
			w.schedule(start+w.drawDuration(0, length), w.injectFault)
		}
	}
	for range w.random.IntN(4) {
		w.schedule(w.drawDuration(0, duration), w.injectFault)
	}
}

// planSustainedLoad fills several windows of slots, so that a company that a
// fault holds back falls more than a window behind.
func (w *world) planSustainedLoad(duration time.Duration) {
	for range 5 * agent.Window {
		w.schedule(w.drawDuration(0, duration), w.submitRandomRequest)
	}
	for range 4 {
		w.schedule(w.drawDuration(0, duration/2), w.injectFault)
	}
}

func (w *world) submitRandomRequest() {
	company := drawItem(w, w.companies)
	drawItem(w, company.nodes).startRead()
	newTransaction := w.newPut
	if w.RuleVersion >= consortium.RuleVersion6 && w.drawChance(25) {
		newTransaction = w.newControlTransaction
	} else if w.drawChance(60) {
		newTransaction = func() ledger.Transaction { return w.newCustodyTransaction(w.drawCustodyOperation(company)) }
	} else if w.drawChance(40) {
		newTransaction = func() ledger.Transaction {
			index := w.random.IntN(containerCount)
			return w.newConditionalPut(index, cmp.Or(w.custody.Containers[formatContainer(index)].Holder, company.name))
		}
	} else if w.drawChance(30) {
		newTransaction = w.newNote
	}
	var transactions []ledger.Transaction
	for range 1 + w.random.IntN(3) {
		transactions = append(transactions, newTransaction())
	}
	submit := w.submitRequest
	if transactions[0].Contract == custody.Name && w.drawChance(25) {
		submit = w.submitDeferredRequest
	}
	submitted := submit(company, transactions...)
	if w.drawChance(10) {
		w.planRefusal(submitted)
	}
	if w.drawChance(20) {
		w.schedule(w.drawDuration(0, time.Second), func() { drawItem(w, company.nodes).submitRequest(submitted) })
	}
}

// drawCustodyOperation returns an operation that may or may not be permitted.
func (w *world) drawCustodyOperation(sender *company) custody.Operation {
	container, other := formatContainer(w.random.IntN(containerCount)), drawItem(w, w.companies).name
	switch {
	case w.custody.Containers[container].Holder == "" && w.drawChance(60):
		return custody.Operation{Kind: custody.KindRegister, Container: container}
	case w.custody.Containers[container].OfferedTo == sender.name:
		return custody.Operation{Kind: custody.KindAccept, Container: container}
	case w.drawChance(10):
		return custody.Operation{Kind: custody.KindAccept, Container: container, Company: other}
	case w.drawChance(20):
		return custody.Operation{Kind: custody.KindRevoke, Company: other}
	case w.drawChance(10):
		return custody.Operation{Kind: custody.KindAgree, Company: other, ReceiverReports: true}
	case w.drawChance(20):
		return custody.Operation{Kind: custody.KindReceive, Container: container}
	}
	return custody.Operation{Kind: custody.KindHandoff, Container: container, Company: other}
}

// requireProgress ends all faults but the Byzantine ones. Every honest company
// must then get all results, also of new requests, and every honest node must
// serve the whole ledger under the latest rules of apply, and store its sync counter. For a leaving
// company, that covers private data only.
func (w *world) requireProgress() {
	w.healFaults()
	honestCompanies := slices.DeleteFunc(slices.Clone(w.companies), func(company *company) bool {
		return company.isFaulty
	})
	for _, company := range honestCompanies {
		w.submitRequest(company, w.newPut())
	}
	origins := slices.DeleteFunc(slices.Clone(honestCompanies), func(company *company) bool {
		return company.name == w.leavingName
	})
	w.submitRequest(drawItem(w, origins), w.newRegistration())
	w.schedule(vouchDelay, w.vouchForIntactDisks)
	w.waitUntil(progressTimeout, "every request has a result", func() bool { return w.unansweredCount == 0 })
	sharedSize := uint64(len(w.shared.entries))
	for _, company := range honestCompanies {
		appliedIndex := company.history.appliedIndex
		for _, node := range company.nodes {
			p := node.process
			w.waitUntil(progressTimeout, node.name+" serves the whole ledger", func() bool {
				return p.isAvailable() && p.status.Role != companylog.RoleLearner && len(p.reads) == 0 && node.hasSyncCounter() &&
					p.progress.Executed.Slot >= p.progress.Applied.Slot &&
					p.progress.AppliedIndex >= appliedIndex && p.progress.Rules.Version == replica.LatestRuleVersion &&
					(p.progress.Certificate.Size >= sharedSize || company.name == w.leavingName)
			})
			if requestCount := p.countDeferredRequests(); requestCount > 0 && company.name != w.leavingName {
				w.fail("P9: %s has %d deferred requests, although each request has a result", node.name, requestCount)
			}
			w.statistics.DeferralCount += int(p.progress.DeferralCount)
		}
	}
}

// requireIdleness requires that a healthy consortium without requests, once it
// has settled, decides no slot, changes no view and elects no leader.
func (w *world) requireIdleness() {
	w.runFor(vouchDelay)
	getActivity := func() [3]int {
		return [3]int{len(w.checkpoints), w.statistics.ReportCount, w.statistics.AgentStartCount}
	}
	expected := getActivity()
	if w.runFor(vouchDelay); getActivity() != expected {
		w.fail("the idle consortium's slot, report and agent counts grow from %v to %v\n%s", expected, getActivity(),
			w.describeNodes())
	}
}

// vouchForIntactDisks covers the documented exception to progress: after a
// reboot or a first start, a bare majority cannot tell a current disk from an old one.
func (w *world) vouchForIntactDisks() {
	for _, company := range w.companies {
		for _, node := range company.listNodesToVouchFor() {
			p := node.process
			p.schedule(0, func() { w.requireSuccess(p.log.Vouch(), "vouch for "+p.name) })
		}
	}
}

// hasUncertainEntry reports whether a node has discarded a log tail that no intact node holds.
func (c *company) hasUncertainEntry() bool {
	var discardedIndex, lastIndex uint64
	for _, node := range c.nodes {
		if status := node.process.log.GetStatus(); node != c.damagedNode {
			discardedIndex, lastIndex = max(discardedIndex, status.DiscardedIndex), max(lastIndex, status.LastIndex)
		}
	}
	return discardedIndex > lastIndex
}

// listNodesToVouchFor returns the intact nodes that have stored no sync counter
// since their first start or last power loss. It returns nil if rule 1, 2 or 3
// of docs/operate/recovery.md must recover the company. All nodes must be running.
func (c *company) listNodesToVouchFor() []*node {
	majority, intactCount := len(c.nodes)/2+1, len(c.nodes)-1
	if c.damagedNode == nil || c.findLeader() != nil || intactCount > majority && !c.hasUncertainEntry() {
		return nil
	}
	// Founders have replica ids 1 to len(c.nodes). After a single replacement such
	// an id is still a voter, so the old disk completes a majority plus one.
	if c.diskReplacementCount == 1 && uint64(c.damagedNode.process.log.GetStatus().ReplicaID) <= uint64(len(c.nodes)) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(c.nodes), func(node *node) bool {
		return node == c.damagedNode || node.hadSyncCounter || node.hasSyncCounter()
	})
}
