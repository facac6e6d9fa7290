package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/company/companylog"
	"github.com/nerova-freight/ledger/test/slowtest"
)

// Each seed is a random schedule in which a disk from before its company grew returns after a reboot.
func TestSeedsWithADiskOfAnOldMembership(t *testing.T) {
	slowtest.SkipIfShort(t)
	for offset := range max(*seedCount/8, 1) {
		options := getOptions(t, *firstSeed+offset)
		t.Run(fmt.Sprint(options.Seed), func(t *testing.T) {
			t.Parallel()
			nodeCount := 3 + 2*int(options.Seed%3)
			require.NoError(t, runWorld(options, 1, []int{nodeCount, 1, 1, 1}, func(w *world) {
				restored := w.companies[0].nodes[0]
				oldDisk := w.shrinkAndGrow(restored.company, 1+w.random.IntN(nodeCount/2+1))
				restored.company.damagedNode = restored
				const duration = 3 * time.Second
				w.schedule(w.drawDuration(0, duration/2), func() {
					restored.replaceDisk(oldDisk)
					restored.cutPower()
					w.schedule(w.drawDuration(0, duration/2), w.isolateNode(restored))
					restored.startProcess()
					restored.submitRequest(w.submitRequest(restored.company, w.newPut()))
				})
				w.planWorkload(duration)
				w.runFor(duration)
				w.requireProgress()
			}))
		})
	}
}

// shrinkAndGrow returns the disk that the first node had while the company consisted of keptCount nodes.
func (w *world) shrinkAndGrow(changed *company, keptCount int) *vfs.MemFS {
	first := changed.nodes[0]
	applyChange := func(kind companylog.ChangeKind, target *node) {
		w.runFor(time.Second)
		for isDone, deadline := false, w.now+progressTimeout; !isDone; w.runFor(50 * time.Millisecond) {
			var err error
			isDone, err = first.process.log.RequestChange(
				companylog.Change{Kind: kind, Node: companylog.Member{Name: target.name}})
			if err != nil || w.now > deadline {
				w.fail("the change of member %s fails: %v", target.name, err)
			}
		}
	}
	for _, removed := range changed.nodes[keptCount:] {
		applyChange(companylog.ChangeRemoveNode, removed)
	}
	w.runFor(time.Second)
	disk := first.copyDisk()
	for _, added := range changed.nodes[keptCount:] {
		applyChange(companylog.ChangeAddNode, added)
	}
	w.waitUntil(progressTimeout, "the added nodes vote", func() bool {
		return !slices.ContainsFunc(changed.nodes, func(member *node) bool { return member.process.status.Reason != "" })
	})
	w.runFor(time.Second)
	return disk
}
