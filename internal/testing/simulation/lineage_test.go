package simulation

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/ledger"
)

// companyImage is a copy of all disks of a company.
type companyImage struct {
	disks []*vfs.MemFS
	time  time.Duration
}

// nameChecker holds the private root that each position and each record version has stood for, in any history.
type nameChecker struct {
	rootsByPosition map[ledger.Position]ledger.Hash
	// rootsByVersion is nil if the clocks are rolled back, after which two entries can have one version.
	rootsByVersion map[uint64]ledger.Hash
}

func (c *nameChecker) checkChain(p *process) {
	w, ctx := p.world, context.Background()
	w.requireSuccess(p.replica.Query(ctx, func(query *replica.Query) error {
		progress := query.GetProgress()
		chain, size, err := query.GetChain(contract.Private, progress.PrivateSize)
		for index := uint64(0); index < size && err == nil; index++ {
			var root ledger.Hash
			root, err = chain.GetRootAt(ctx, index+1)
			position, version := query.GetPrivatePosition(index), progress.Lineages.FindByIndex(index).GetVersion(index)
			if known, isKnown := c.rootsByPosition[position]; isKnown && known != root {
				w.fail("P4: position %s names two chains", position)
			}
			if known, isKnown := c.rootsByVersion[version]; isKnown && known != root {
				w.fail("P4: version %d of %s names two chains", version, position)
			}
			if c.rootsByPosition[position] = root; c.rootsByVersion != nil {
				c.rootsByVersion[version] = root
			}
		}
		return err
	}), "read the private chain of "+p.name)
}

// Each seed rolls a company back to random images, which can hold the uncommitted entries of an isolated leader.
// The seed also selects raft or paxos.
func TestSeedsWithRollbacksGiveEqualPositionsEqualPrefixes(t *testing.T) {
	const rollbackCount = 6
	for offset := range max(*seedCount/4, 8) {
		options := getOptions(t, *firstSeed+offset)
		t.Run(fmt.Sprint(options.Seed), func(t *testing.T) {
			t.Parallel()
			require.NoError(t, runWorld(options, 1, []int{3, 1, 1, 1}, func(w *world) {
				target, rollsClocksBack := w.companies[0], options.Seed/4%2 == 1
				target.isFaulty = true // It loses acknowledged writes.
				names := nameChecker{rootsByPosition: map[ledger.Position]ledger.Hash{}}
				if !rollsClocksBack {
					names.rootsByVersion = map[uint64]ledger.Hash{}
				}
				var images []companyImage
				for range rollbackCount {
					images = append(images, w.runUntilImageIsObsolete(target))
					image := drawItem(w, images)
					for index, member := range target.nodes {
						names.checkChain(member.process)
						member.cutPower()
						member.shownSizes = chainSizes{}
						if member.disk = image.disks[index].CrashClone(vfs.CrashCloneCfg{}); rollsClocksBack {
							member.clockOffset = image.time - w.now
						}
					}
					for _, member := range target.nodes {
						member.startProcess()
					}
				}
			}))
		})
	}
}

// runUntilImageIsObsolete takes an image while the leader is isolated, and then commits writes under its successor.
func (w *world) runUntilImageIsObsolete(target *company) (image companyImage) {
	commitPuts := func() {
		for range 1 + w.random.IntN(4) {
			submitted := w.submitRequest(target, w.newPut())
			w.waitUntil(progressTimeout, "a put commits", func() bool { return submitted.isAnswered })
		}
	}
	commitPuts()
	w.waitUntil(progressTimeout, "a node leads", func() bool { return target.findLeader() != nil })
	leader := target.findLeader()
	endIsolation := w.isolateNode(leader)
	for range w.random.IntN(4) {
		leader.submitRequest(w.newRequest(target, w.newPut()))
		w.runFor(w.drawDuration(0, 20*time.Millisecond))
	}
	image.time = w.now + leader.clockOffset
	for _, member := range target.nodes {
		image.disks = append(image.disks, member.copyDisk())
	}
	commitPuts()
	endIsolation()
	w.runFor(w.drawDuration(0, 100*time.Millisecond))
	return image
}
