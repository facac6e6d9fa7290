package e2e_test

import (
	"bytes"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/internal/testing/fault"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func TestLeaderThatReachesOnlyTheFollowersOfANeededCompanyIsReplaced(t *testing.T) {
	c := startTestCluster(t, cluster.Spec{CompanyCount: 2, NodeCount: 3}, useDefaultConfig)
	first, second := c.findRole(c.Companies[0], "leader"), c.findRole(c.Companies[1], "leader")
	require.NoError(t, c.Partition(c.newContext(), []*cluster.Node{first}, []*cluster.Node{second}))
	c.runAs(c.Companies[0], "container", "register", "CSQU3054383", "--timeout", "1m")
}

func TestLeaderWithoutALinkIsReplacedWhileAnotherVoterIsSilent(t *testing.T) {
	c := startTestCluster(t, cluster.Spec{CompanyCount: 4, NodeCount: 3}, useDefaultConfig)
	require.NoError(t, c.SetByzantine(c.newContext(), c.Companies[3].Name, fault.Byzantine{Modes: []string{"silent"}}))
	first, second := c.findRole(c.Companies[0], "leader"), c.findRole(c.Companies[1], "leader")
	require.NoError(t, c.Partition(c.newContext(), []*cluster.Node{first}, []*cluster.Node{second}))
	c.runAs(c.Companies[0], "container", "register", "CSQU3054383", "--timeout", "1m")
}

func TestLeaderWithoutALinkIsReplacedWhileAnotherVoterLacksItsSigningKey(t *testing.T) {
	c := startTestCluster(t, cluster.Spec{CompanyCount: 4, NodeCount: 3}, useDefaultConfig)
	keyless := c.Companies[3]
	require.NoError(t, c.Kill(c.newContext(), keyless.Nodes...))
	require.NoError(t, keyless.Files.ReplaceSigningKeys())
	c.startAndWaitUntilVoting(keyless.Nodes...)
	c.findRole(keyless, "leader")
	first, second := c.findRole(c.Companies[0], "leader"), c.findRole(c.Companies[1], "leader")
	require.NoError(t, c.Partition(c.newContext(), []*cluster.Node{first}, []*cluster.Node{second}))
	c.runAs(c.Companies[0], "container", "register", "CSQU3054383", "--timeout", "1m")
}

func TestLeaderWithoutALinkIsReplacedWhileAnotherVoterSendsNoVotes(t *testing.T) {
	c := startTestCluster(t, cluster.Spec{CompanyCount: 4, NodeCount: 3}, useDefaultConfig)
	require.NoError(t,
		c.SetByzantine(c.newContext(), c.Companies[3].Name, fault.Byzantine{Modes: []string{"hide-batches"}}))
	// A handover for another cause also ends the halt, so the test repeats until a leader has named the missing link.
	hasNamedLink := func(node *cluster.Node) bool {
		log, err := os.ReadFile(node.LogFile)
		require.NoError(t, err)
		return bytes.Contains(log, []byte("transferring leadership: this node lacks a link"))
	}
	for index, isNamed := 1, false; !isNamed; index++ {
		require.LessOrEqual(t, index, 5, "each handover had another cause")
		first, second := c.findRole(c.Companies[0], "leader"), c.findRole(c.Companies[1], "leader")
		require.NoError(t, c.Partition(c.newContext(), []*cluster.Node{first}, []*cluster.Node{second}))
		c.runAs(c.Companies[0], "container", "register", clustertest.FormatContainerNumber(index), "--timeout", "1m")
		isNamed = index >= 3 && slices.ContainsFunc(c.ListNodes(), hasNamedLink)
	}
}
