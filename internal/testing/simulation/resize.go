package simulation

import (
	"cmp"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerova-freight/ledger/internal/company/companylog"
)

const resizeInterval = 50 * time.Millisecond

// resize is an operator who removes nodes of a company and adds them again, while the other faults go on. The disk
// that one node had at some point of that is restored later, with its old membership.
type resize struct {
	// changes holds those that are not done yet.
	changes []companylog.Change
	// memberCount is the number of nodes in the configuration files.
	memberCount int
	// appliedVoterCount is the number of voters when the company last had no entry to apply.
	appliedVoterCount int
	// oldDisk is copied once copyChangeCount changes are left.
	copyChangeCount int
	oldDisk         *vfs.MemFS
	// progressTime is when the last change was done.
	progressTime time.Duration
}

func (c *company) isSingleNodeConfig() bool {
	return len(c.nodes) == 1 || c.resize != nil && c.resize.memberCount == 1
}

// getVoterCount returns the number of voters whose majority must have stored the entry at index.
func (c *company) getVoterCount(index uint64) int {
	return cmp.Or(c.history.voterCounts[index], len(c.nodes))
}

// getMinVoterCount returns the lower of r.appliedVoterCount and the count in status, because a node applies
// an entry after later membership changes have been committed.
func (r *resize) getMinVoterCount(status companylog.Status) int {
	isLearner := func(member companylog.MemberStatus) bool { return !member.IsVoter }
	current := len(slices.DeleteFunc(slices.Clone(status.Members), isLearner))
	lower := min(current, r.appliedVoterCount)
	if status.AppliedIndex+1 >= status.CommitIndex || current < r.appliedVoterCount {
		r.appliedVoterCount = current
	}
	return lower
}

func (w *world) planResize(duration time.Duration) {
	changed := drawItem(w, slices.DeleteFunc(slices.Clone(w.companies), (*company).isSingleNodeConfig))
	order := w.random.Perm(len(changed.nodes))
	removed := order[1+w.random.IntN(len(order)-1):]
	changed.damagedNode = changed.nodes[order[0]]
	changed.resize = &resize{memberCount: len(order), appliedVoterCount: len(order), copyChangeCount: len(removed)}
	if w.drawWithPercent(30) {
		changed.resize.copyChangeCount = 1 + w.random.IntN(2*len(removed))
	}
	for _, kind := range []companylog.ChangeKind{companylog.ChangeRemoveNode, companylog.ChangeAddNode} {
		for _, index := range removed {
			change := companylog.Change{Kind: kind, Node: companylog.Member{Name: changed.nodes[index].name}}
			changed.resize.changes = append(changed.resize.changes, change)
		}
	}
	w.schedule(w.drawDuration(0, duration/2), func() { w.advanceResize(changed) })
}

func (w *world) advanceResize(changed *company) {
	plan, leader := changed.resize, changed.findLeader()
	if plan.oldDisk == nil && len(plan.changes) == plan.copyChangeCount {
		plan.oldDisk = changed.damagedNode.copyDisk()
	}
	switch {
	case len(plan.changes) == 0 && changed.hasOnlyVoters():
		changed.resize = nil
		w.restoreOldMembership(changed.damagedNode, plan.oldDisk)
		return
	case leader == nil && w.now > plan.progressTime+vouchDelay:
		plan.progressTime = w.now
		changed.vouchForAllNodes()
	case leader != nil && len(plan.changes) > 0:
		leader.process.schedule(0, leader.process.requestNextChange)
	}
	w.schedule(resizeInterval, func() { w.advanceResize(changed) })
}

func (c *company) hasOnlyVoters() bool {
	return !slices.ContainsFunc(c.nodes, func(member *node) bool {
		p := member.process
		return p == nil || p.isPaused || p.status.Reason != "" || len(p.status.Members) < len(c.nodes) ||
			p.status.Role == companylog.RoleLearner || p.progress.AppliedIndex < c.history.appliedIndex
	})
}

// vouchForAllNodes covers a reboot of two voters, which have no majority plus one. No disk is old during a resize.
func (c *company) vouchForAllNodes() {
	for _, member := range c.nodes {
		if p := member.process; p != nil {
			p.schedule(0, func() { _ = p.log.Vouch() }) // A removed node refuses.
		}
	}
}

func (p *process) requestNextChange() {
	plan := p.company.resize
	if plan == nil || len(plan.changes) == 0 {
		return
	}
	change := plan.changes[0]
	if change.Kind == companylog.ChangeAddNode {
		plan.memberCount = len(p.company.nodes)
	}
	// The operator repeats a refused change.
	if isDone, _ := p.log.RequestChange(change); isDone {
		p.world.logger.Info("membership changed", "node", change.Node.Name, "kind", change.Kind)
		plan.changes, plan.progressTime = plan.changes[1:], p.world.now
		plan.memberCount = len(p.log.GetStatus().Members)
	}
}

// restoreOldMembership reboots restored from disk, often cut off from its company, amid a new workload.
func (w *world) restoreOldMembership(restored *node, disk *vfs.MemFS) {
	w.statistics.OldMembershipCount++
	restored.replaceDisk(disk)
	restored.cutPower()
	w.schedule(w.drawDuration(0, oldMembershipDuration), w.isolateNode(restored))
	restored.startProcess()
	submitted := w.submitRequest(restored.company, w.newPut())
	w.schedule(w.drawDuration(0, oldMembershipDuration), func() { restored.submitRequest(submitted) })
	w.planWorkload(oldMembershipDuration)
}

// oldMembershipDuration is how long the faults go on after restoreOldMembership.
const oldMembershipDuration = 2 * time.Second

func (w *world) waitForResize() {
	isResizing := func() bool {
		return slices.ContainsFunc(w.companies, func(listed *company) bool { return listed.resize != nil })
	}
	if isResizing() {
		w.waitUntil(progressTimeout, "the membership changes are done", func() bool { return !isResizing() })
		w.runFor(oldMembershipDuration)
	}
}
