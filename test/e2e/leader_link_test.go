package e2e_test

import (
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
	var err error
	// A handover for another cause also ends the halt, so one commit does not show that the bug is gone.
	for index := 1; index <= 3 && err == nil; index++ {
		first, second := c.findRole(c.Companies[0], "leader"), c.findRole(c.Companies[1], "leader")
		require.NoError(t, c.Partition(c.newContext(), []*cluster.Node{first}, []*cluster.Node{second}))
		_, err = c.RunCommand(c.newContext(), "container", "register", clustertest.FormatContainerNumber(index),
			"--timeout", "1m", "--profile", c.Companies[0].ProfileFile)
	}
	require.NoError(t, err)
}
