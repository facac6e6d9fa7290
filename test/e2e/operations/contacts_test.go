package operations

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/founding"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func rotateAuthority(t *testing.T, testCluster *cluster.Cluster, company *cluster.Company) {
	t.Helper()
	for _, step := range []string{"prepare", "activate", "retire"} {
		clustertest.RunCommand(t, testCluster, "company", "rotate-ca", step, "--dir", company.Files.Directory)
		waitForCertificates(t, company)
	}
}

func TestRunningNodeUsesANewContactsFile(t *testing.T) {
	t.Parallel()
	o := &outage{clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 1}), t, t.TempDir()}
	ctx, founder := newTestContext(t), o.Companies[0]
	rotateAuthority(t, o.Cluster, founder)
	enactChange(t, o.Cluster, o.Companies, "update-company", founder.Files.GetPath(founding.MemberFileName))
	added, err := o.CreateCompany(ctx, "port1")
	require.NoError(t, err)
	enactChange(t, o.Cluster, o.Companies[:1], "add-company", added.Files.GetPath(founding.MemberFileName))
	require.NoError(t, o.StartAndWait(ctx, added.Nodes...))
	o.waitForStatusText(added, "reaches no member")

	o.runAs(founder, "governance", "show", "--output", added.Files.GetPath("common", "contacts.json"))
	waitUntilVoting(t, o.Cluster, added)
}

func TestBackupReachesTheMembersThatItsConfigurationLacks(t *testing.T) {
	t.Parallel()
	o := &outage{clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 3}), t, t.TempDir()}
	company, own := o.Companies[0], o.Companies[0].Nodes[0]
	text, err := os.ReadFile(own.ConfigFile)
	require.NoError(t, err)
	configFile, sections := own.ConfigFile+".backup", strings.Split(string(text), "[[peers]]")
	require.NoError(t, os.WriteFile(configFile, []byte(strings.Join(sections[:2], "[[peers]]")), 0o600))
	arguments := []string{"backup", "create", o.getPath("backup"), "--config", configFile}
	o.runAs(company, arguments...)
	require.NoError(t, o.Kill(newTestContext(t), own))
	o.runAs(company, "record", "put", "booking", "1", "--timeout", "1m")
	o.runAs(company, arguments...)
}
