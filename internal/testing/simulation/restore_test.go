package simulation

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/contract/governance"
	"github.com/nerova-freight/ledger/internal/company/companylog"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/config"
	"github.com/nerova-freight/ledger/test/slowtest"
)

var expectedPromise = flag.String("promise", "", "run the restore seeds until one breaks this promise, such as P8")

func TestRestoreSeeds(t *testing.T) { runRestoreSeeds(t, false) }

func TestParticipantRestoreSeeds(t *testing.T) { runRestoreSeeds(t, true) }

func runRestoreSeeds(t *testing.T, isParticipant bool) {
	slowtest.SkipIfShort(t)
	var failureCount atomic.Uint64
	for offset := range max(*seedCount/4, 1) {
		seed := *firstSeed + offset
		// Before rule version 3, a restore repeats shared requests. seed%8 selects the engines and the rules of apply.
		oldVersion := consortium.RuleVersion3 + int(seed/8%2)
		if isParticipant {
			oldVersion = consortium.RuleVersion4
		}
		for _, version := range []int{oldVersion, consortium.LatestRuleVersion} {
			options := getOptions(t, seed)
			options.RuleVersion = version
			t.Run(fmt.Sprint(seed, "-version", version), func(t *testing.T) {
				t.Parallel()
				if failureCount.Load() >= maxFailureCount {
					t.Skip("too many seeds have failed")
				}
				if err := runRestores(options, isParticipant); err != nil {
					if *expectedPromise == "" {
						failureCount.Add(1)
					} else if strings.Contains(err.Error(), *expectedPromise+": ") {
						failureCount.Store(maxFailureCount)
					}
					t.Errorf("seed %d (%s) %v", seed, describeEngines(options), err)
				}
			})
		}
	}
}

// runRestores is Run for honest companies, one of which loses all its disks once or twice. It is restored from a
// backup, or its disks are rolled back first. Its nodes keep every key file.
func runRestores(options Options, isParticipant bool) error {
	faultCount, nodeCounts := drawShape(rand.New(rand.NewPCG(options.Seed, 0)))
	// From rule version 4 on, fastbft needs a fifth member. shiftClock then does not shorten its jumps.
	if options.RuleVersion >= consortium.RuleVersion4 && options.GlobalEngine.Name == consortium.EngineFastBFT &&
		len(nodeCounts) == 4 {
		nodeCounts = append(nodeCounts, 1)
	}
	return runWorld(options, faultCount, nodeCounts, func(w *world) {
		w.linkLatency = drawItem(w, []time.Duration{200 * time.Microsecond, 2 * time.Millisecond, 40 * time.Millisecond})
		w.submitReadiness(map[readinessKey]bool{})
		run := restoreRun{world: w, target: w.companies[w.random.IntN(4)], earlierRefusals: map[*vfs.MemFS][]*request{}}
		if isParticipant {
			run.target = w.admitParticipants(1 + 2*w.random.IntN(2))[0]
		}
		run.target.damagedNode = &node{} // damageDisk could return a disk from before a restore.
		run.target.losesDisks = true
		run.planEarlyRefusal()
		run.settleRequests()
		for range 1 + w.random.IntN(2) {
			if w.drawChance(30) {
				run.rollBackAndRestore()
			} else {
				run.loseAndRestore()
			}
			run.runWorkload()
			run.rotateKey()
			run.settleRequests()
		}
	})
}

// restoreRun is the state of runRestores.
type restoreRun struct {
	*world
	target    *company
	restoreID consortium.RestoreID
	backups   []*vfs.MemFS
	// lastDeferredRequest is that of the last submitTargetRequests.
	lastDeferredRequest *request
	// latestBackup is the last of backups, until any restore.
	latestBackup *vfs.MemFS
	// earlierRefusals holds, for each of backups, the requests that had their final refusal when it was taken.
	earlierRefusals map[*vfs.MemFS][]*request
}

// planEarlyRefusal lets a final refusal, which every backup must then keep, precede the attempts of a request.
func (r *restoreRun) planEarlyRefusal() {
	r.settleRequests()
	refused := r.newRequest(r.target, r.newPut())
	r.planRefusal(refused)
	r.schedule(2*retryInterval, func() { r.retryRequest(refused) })
}

// settleRequests is requireProgress, and waits for its vouchForIntactDisks, which needs all nodes running.
func (r *restoreRun) settleRequests() {
	r.requireProgress()
	r.runFor(vouchDelay)
}

// runWorkload runs random requests and faults, and returns while requests of the target are in flight.
func (r *restoreRun) runWorkload() {
	r.isHealed = false
	duration := r.drawDuration(100*time.Millisecond, 2*time.Second)
	r.planWorkload(duration)
	r.runFor(duration)
	r.submitTargetRequests()
}

func (r *restoreRun) submitTargetRequests() {
	r.submitRequest(r.target, r.newPut())
	r.submitRequest(r.target, r.newRegistration())
	if r.RuleVersion >= consortium.RuleVersion6 {
		r.submitRequest(r.target, r.newControlTransaction())
	}
	r.lastDeferredRequest = r.submitDeferredRequest(r.target, r.newRegistration())
	r.runFor(r.drawDuration(0, 10*time.Millisecond+6*r.linkLatency))
}

// rotateKey heals all faults, and has governance approve a new signing key for the target's last restore.
func (r *restoreRun) rotateKey() {
	r.healFaults()
	epoch := len(r.configs) - 1
	member, key := consortiumtest.NewMember(fmt.Sprint("key-", len(r.target.keys)-1))
	r.target.keys = append(r.target.keys, config.SigningKeyFile{Key: key, RestoreID: r.restoreID})
	update := governance.Update{Name: r.target.name, SigningKey: member.SigningKey}
	if r.RuleVersion >= consortium.RuleVersion4 {
		update.RestoreID = r.restoreID
	}
	rows := r.participants
	r.approveChange(r.configs[epoch].WithParticipants(rows), governance.Change{Update: []governance.Update{update}})
	isApproved := func() bool { return len(r.configs) > epoch+1 || r.participants != rows }
	if !r.runUntil(vouchDelay, isApproved) {
		r.vouchForIntactDisks()
	}
	r.waitUntil(progressTimeout-vouchDelay, "the key is approved", isApproved)
}

// loseAndRestore takes a backup, goes on, and restores any backup of the run.
func (r *restoreRun) loseAndRestore() {
	r.submitTargetRequests()
	source := drawItem(r.world, r.target.nodes)
	source.process.flushState()
	r.latestBackup = source.copyDisk()
	r.backups = append(r.backups, r.latestBackup)
	r.earlierRefusals[r.latestBackup] = slices.Clone(r.refusedRequests)
	if r.drawChance(50) {
		r.planRefusal(r.lastDeferredRequest)
	}
	if r.drawChance(40) {
		r.rotateKey()
	}
	r.runWorkload()
	r.restoreBackup(drawItem(r.world, r.backups))
}

// rollBackAndRestore reverts all disks of the target to a time before one of its batches. A node must find that batch
// before the company signs again. The ledger of that node is then restored.
func (r *restoreRun) rollBackAndRestore() {
	r.submitTargetRequests()
	disks := map[*node]*vfs.MemFS{}
	for _, node := range r.target.nodes {
		disks[node] = node.copyDisk()
	}
	if r.drawChance(40) {
		r.rotateKey()
	}
	r.runWorkload()
	r.settleRequests()
	r.submitTargetRequests()
	r.replaceAllDisks(func(node *node) *vfs.MemFS { return disks[node] })
	r.target.isRolledBack, r.target.stoppedDisk = true, nil
	r.healFaults()
	r.submitTargetRequests()
	r.waitUntil(progressTimeout, "a node detects the rollback", func() bool { return r.target.stoppedDisk != nil })
	r.restoreBackup(r.target.stoppedDisk)
}

// replaceAllDisks stops the target's nodes. The checker forgets their log, but not their signatures.
func (r *restoreRun) replaceAllDisks(getDisk func(*node) *vfs.MemFS) {
	r.logger.Info("fault: all disks replaced", "company", r.target.name)
	for _, node := range r.target.nodes {
		node.cutPower()
		node.disk, node.flushedIndex, node.shownSizes = getDisk(node), 0, chainSizes{}
	}
	history := &r.target.history
	history.appliedIndex, history.private, history.privateLogEntries = 0, chainHistory{}, nil
	clear(history.states)
}

// restoreBackup stands in for backup.Restore on each node, and starts them.
func (r *restoreRun) restoreBackup(backup *vfs.MemFS) {
	target := r.target
	r.replaceAllDisks(func(*node) *vfs.MemFS { return vfs.NewCrashableMem() })
	target.isRolledBack, target.lostSharedSize = false, target.history.acknowledgedSize
	r.requireSuccess(copyStorage(backup, target.nodes[0].disk), "copy a backup")
	restored := target.nodes[0].openReplica(nil)
	progress, err := restored.GetProgress()
	r.requireSuccess(err, "read a backup")
	r.restoreID = consortium.NewRestoreID(uint16(progress.Restore.ID.GetGeneration()+1), r.random.Uint64())
	start := companylog.GetGenerationStart(r.restoreID.GetGeneration())
	seed := replica.LineageSeed{Nonce: r.random.Uint64(), Time: r.getTime()}
	r.requireSuccess(errors.Join(restored.DrainSharedLane(), restored.BeginRestore(r.restoreID),
		restored.StartGeneration(start.Index, seed), r.reopenLostRefusals(restored, backup, progress), restored.Close()),
		"restore a backup")
	for _, node := range target.nodes {
		r.requireSuccess(companylog.BootstrapAt(node.disk, logDirectory, node.name, target.listMembers(), start), "bootstrap")
		node.startProcess()
	}
}

// reopenLostRefusals requires a new result for each request whose final refusal a restore may lose, like a private
// write. That is never one from before the backup, nor one that has replaced a deferred request of the backup.
func (r *restoreRun) reopenLostRefusals(restored *replica.Replica, backup *vfs.MemFS, progress replica.Progress) error {
	// An earlier backup can be of a generation that another restore has abandoned.
	isLatest := backup == r.latestBackup
	r.latestBackup = nil
	return restored.Query(context.Background(), func(query *replica.Query) error {
		r.refusedRequests = slices.DeleteFunc(r.refusedRequests, func(refused *request) bool {
			key := replica.NewRequestKey(refused.ID)
			if kept := query.FindRefusal(key); refused.company != r.target || kept != nil && kept.IsFinal {
				return false
			}
			state, isFound := query.FindRequestOrDeferral(key)
			if isLatest && isFound && progress.Rules.Version == replica.LatestRuleVersion {
				// Its shared entry must end the copy that a real leader would prepare.
				r.logger.Info("a restored request has a final refusal", "id", refused.ID, "phase", state.Phase)
				refused.refusalIndex = math.MaxUint64
				r.schedule(retryInterval, func() { drawItem(r.world, r.target.nodes).submitRequest(refused) })
				return false
			}
			if refused.refusalIndex <= progress.AppliedIndex && slices.Contains(r.earlierRefusals[backup], refused) {
				r.fail("P9: the restore has lost the final refusal of %s, which precedes the backup", refused.ID)
			}
			if refused.refusalIndex = 0; refused.isAnswered {
				refused.isAnswered = false
				r.unansweredCount++
				r.retryRequest(refused)
			}
			return true
		})
		return nil
	})
}
