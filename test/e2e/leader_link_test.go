package e2e_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/internal/testing/fault"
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
