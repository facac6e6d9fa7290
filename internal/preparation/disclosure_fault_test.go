package preparation_test

import (
	"flag"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/company/disclosureindex"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

var disclosureFaultSeed = flag.Uint64("disclosure-seed", 1, "the seed of the faults around automatic disclosures")

// rival owns the prefix, and has three nodes. It must read exactly the movements with the default visibility.
func TestEachNodeOfARecipientReadsItsDisclosuresAfterFaultsAroundTheUpgrade(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t,
		cluster.Spec{CompanyCount: 4, NodeCounts: []int{1, 3, 1, 1}, RuleVersion: consortium.RuleVersion5})
	s := &scenario{started, t, map[string]*client.Client{}, clustertest.FormatContainerNumber(1)}
	for _, company := range started.Companies {
		s.clients[company.Name] = clustertest.NewClient(t, company)
	}
	s.startAtPort()
	s.setPrefix(rival, true)
	random, nodes := rand.New(rand.NewPCG(*disclosureFaultSeed, 7)), s.getCompany(rival).Nodes
	faults := []func(*cluster.Node) error{
		func(node *cluster.Node) error { return s.Kill(t.Context(), node) },
		func(node *cluster.Node) error { return s.CutPower(t.Context(), node) },
		func(node *cluster.Node) error { return s.Wipe(t.Context(), node) },
		func(node *cluster.Node) error {
			err := s.Stop(t.Context(), node)
			clustertest.RemoveStateFiles(t, node, string(disclosureindex.Keyspace))
			return err
		},
	}
	expected := map[string]nerovav1.DetailsAccess{}
	commitMovements := func() {
		for range 10 {
			movement, access := newMovement("INSP", 0), nerovav1.DetailsAccess_DECRYPTED
			if movement.GetMovement().Container = s.number; random.IntN(4) == 0 {
				movement.GetMovement().Visibility, access = "parties", nerovav1.DetailsAccess_CONFIDENTIAL
			}
			expected[clustertest.Commit(t, s.clients[port], movement).Position] = access
		}
	}
	commitMovements()
	for position := range expected {
		clustertest.WaitForDisclosures(t, s.clients[port], position)
	}
	for round, faultIndex := range random.Perm(len(faults)) {
		node, sender := drawItem(random, nodes...), s.getCompany(port).Nodes[0]
		t.Logf("seed %d: fault %d on %s", *disclosureFaultSeed, faultIndex, node.Name)
		if round == 1 {
			s.upgradeToVersion6()
		}
		require.NoError(t, faults[faultIndex](node))
		commitMovements()
		require.NoError(t, s.Kill(t.Context(), sender)) // Some of its disclosures are still pending.
		require.NoError(t, s.StartAndWait(t.Context(), node, sender))
	}
	for index, node := range nodes {
		connection, err := client.Dial(node.Company.Profile, node.Company.Profile.Nodes[index])
		require.NoError(t, err)
		defer connection.Close()
		require.EventuallyWithT(t, func(collector *assert.CollectT) {
			for position, access := range expected {
				entry, err := nerovav1.NewLedgerClient(connection).GetEntry(t.Context(),
					&nerovav1.GetEntryRequest{Position: position})
				require.NoError(collector, err)
				require.Equal(collector, access, entry.DetailsAccess, "%s on %s", position, node.Name)
			}
		}, clustertest.Timeout, 100*time.Millisecond)
	}
	require.Eventually(t, func() bool { return s.countPrunedKeys(rival) > 0 }, clustertest.Timeout, 100*time.Millisecond)
}
