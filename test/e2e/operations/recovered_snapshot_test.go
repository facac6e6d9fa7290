package operations

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// admitParticipant returns the node of a new participant that has the contacts file, and is not bootstrapped.
func (o *outage) admitParticipant(name string) *cluster.Node {
	added, err := o.CreateCompany(newTestContext(o.t), name)
	require.NoError(o.t, err)
	node := added.Nodes[0]
	require.NoError(o.t, os.RemoveAll(node.DataDirectory))
	require.NoError(o.t, os.Remove(filepath.Join(filepath.Dir(node.ConfigFile), "node.bootstrapped")))
	o.enactRowChange("add-company", "--participant", getMemberFile(added))
	o.runAs(o.Companies[0], "governance", "show", "--output", added.Files.GetPath("common", "contacts.json"))
	return node
}

func TestRestoredVotersHaveASnapshotForANewParticipant(t *testing.T) {
	t.Parallel()
	clustertest.RunWritableRuleVersions(t, bootstrapAfterARecoveryFromBackups)
}

func bootstrapAfterARecoveryFromBackups(t *testing.T, ruleVersion int) {
	t.Parallel()
	spec := cluster.Spec{CompanyCount: 4, NodeCount: 1, RuleVersion: ruleVersion}
	o := &outage{clustertest.Start(t, spec), t, t.TempDir()}
	clustertest.RunCommand(t, o.Cluster, listBootstrapArguments(o.admitParticipant("forwarder1"))...)
	_, position := o.registerContainer(o.Companies[0])
	for _, voter := range o.Companies[:3] {
		waitForPosition(t, voter, position)
		o.runAs(voter, "backup", "create", o.getPath(voter.Name), "--config", voter.Nodes[0].ConfigFile)
	}
	o.recoverFromBackups(3)
	clustertest.RunCommand(t, o.Cluster, listBootstrapArguments(o.admitParticipant("forwarder2"))...)
}
