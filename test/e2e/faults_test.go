package e2e_test

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/testing/history"
)

// requireFaultsTolerated injects each of faults once under load, on every engine pair.
func requireFaultsTolerated(t *testing.T, faults ...string) {
	forEachEngine(t, getFlagSpec(), func(c *testCluster) {
		require.Equal(c.t, len(faults), c.checkHistory(history.Options{Faults: faults}).FaultCount)
	})
}

func TestKillOfLeaderProposerAndAllNodesLosesNothing(t *testing.T) {
	requireFaultsTolerated(t, "kill-leader", "kill-proposer", "kill-all")
}

func TestPrivateWritesContinueWithoutAQuorumOfCompanies(t *testing.T) {
	requireFaultsTolerated(t, "isolate-companies", "kill-majority")
}

func TestWipedRestoredAndPowerCycledNodesRecoverUnaided(t *testing.T) {
	requireFaultsTolerated(t, "wipe-minority", "restore-old-disk", "power-loss")
}

func TestPausedAndIsolatedLeadersGiveNoStaleAnswer(t *testing.T) {
	requireFaultsTolerated(t, "pause-leader", "isolate-leader")
}

func TestOverlappingFaultsAndAFullDiskLoseNothing(t *testing.T) {
	requireFaultsTolerated(t, "overlapping", "full-disk")
}

func TestEvidenceNamesOnlyEquivocatingCompanies(t *testing.T) {
	forEachEngine(t, getFlagSpec(), func(c *testCluster) {
		// The first company is the proposer of view 0.
		equivocators := c.ListCompanyNames()[:c.getFaultCount()]
		options := history.Options{Duration: 4 * time.Second}
		options.Load.ByzantineModes = map[string][]string{}
		for _, name := range equivocators {
			options.Load.ByzantineModes[name] = []string{"equivocate", "replay"}
		}
		report := c.checkHistory(options)
		require.NotEmpty(c.t, report.AccusedCompanies)
		require.Subset(c.t, equivocators, report.AccusedCompanies)
	})
}

func (c *testCluster) getFaultCount() int {
	genesis, err := os.ReadFile(c.GetGenesisFile())
	require.NoError(c.t, err)
	config, err := consortium.ParseConfig(genesis)
	require.NoError(c.t, err)
	return config.FaultCount
}
