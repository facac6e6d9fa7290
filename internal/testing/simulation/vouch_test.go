package simulation

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/company/companylog"
)

func TestDiskLossBeforeTheFirstElectionWaitsForAnOperator(t *testing.T) {
	runWithEachCombination(t, func(t *testing.T, options Options) {
		require.NoError(t, runWorld(options, 1, []int{3, 1, 1, 1}, func(w *world) {
			company := w.companies[0]
			company.nodes[2].replaceDisk(vfs.NewCrashableMem())
			w.requireRecoveryByOperator(company, company.nodes[:2])
		}))
	})
}

func TestDiskLossBeforeAFounderIsVerifiedWaitsForAnOperator(t *testing.T) {
	runWithEachCombination(t, func(t *testing.T, options Options) {
		require.NoError(t, runWorld(options, 1, []int{3, 1, 1, 1}, func(w *world) {
			company, leaderIndex := w.companies[0], -1
			w.waitUntil(settleTimeout, "the first leader stores its sync counter", func() bool {
				leaderIndex = slices.IndexFunc(company.nodes, (*node).hasSyncCounter)
				return leaderIndex >= 0
			})
			leader, unverified := company.nodes[leaderIndex], company.nodes[(leaderIndex+1)%3]
			unverified.killProcess()
			w.commitRequest(company, w.newPut())
			if leader.process.status.Role != companylog.RoleLeader {
				w.fail("%s has role %s, expected leader", leader.name, leader.process.status.Role)
			}
			leader.replaceDisk(vfs.NewCrashableMem())
			w.requireRecoveryByOperator(company, []*node{unverified})
		}))
	})
}

// requireRecoveryByOperator requires that company elects no leader for
// progressTimeout, and recovers once the nodes in expected are vouched for.
func (w *world) requireRecoveryByOperator(company *company, expected []*node) {
	w.healFaults()
	w.runFor(progressTimeout)
	if actual := company.listNodesToVouchFor(); !slices.Equal(actual, expected) {
		w.fail("listNodesToVouchFor returns %d nodes that differ from the %d expected\n%s", len(actual), len(expected),
			w.describeNodes())
	}
	w.requireProgress()
}

func TestOperatorVouchesOnlyForABareMajorityWithoutSyncCounters(t *testing.T) {
	testCases := []struct {
		name                     string
		nodeCount, expectedCount int
		isPowerCut, isDiskEmpty  bool
	}{
		{name: "empty disk and reboot of 3 nodes", nodeCount: 3, isPowerCut: true, isDiskEmpty: true, expectedCount: 2},
		{name: "empty disk and restart of 3 nodes", nodeCount: 3, isDiskEmpty: true},
		{name: "old disk and reboot of 3 nodes", nodeCount: 3, isPowerCut: true},
		{name: "empty disk and reboot of 5 nodes", nodeCount: 5, isPowerCut: true, isDiskEmpty: true},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			runWithEachCombination(t, func(t *testing.T, options Options) {
				require.NoError(t, runWorld(options, 1, []int{testCase.nodeCount, 1, 1, 1}, func(w *world) {
					company := w.companies[0]
					w.runFor(settleTimeout)
					disk := company.nodes[0].copyDisk()
					if testCase.isDiskEmpty {
						disk = vfs.NewCrashableMem()
					}
					w.commitRequest(company, w.newPut())
					for _, node := range company.nodes {
						if node.killProcess(); testCase.isPowerCut {
							node.cutPower()
						}
					}
					company.nodes[0].replaceDisk(disk)
					w.healFaults()
					if count := len(company.listNodesToVouchFor()); count != testCase.expectedCount {
						w.fail("listNodesToVouchFor returns %d nodes, expected %d", count, testCase.expectedCount)
					}
					w.requireProgress()
				}))
			})
		})
	}
}
