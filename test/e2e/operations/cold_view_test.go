package operations

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/proof/audit"
	"github.com/nerova-freight/ledger/internal/storage/archive"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func TestViewMemberIsServedFromTheColdTierAndAuditedFromACheckpoint(t *testing.T) {
	t.Parallel()
	directory, checkpoint := t.TempDir(), t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, archive.MarkerFileName), nil, 0o600))
	o := &outage{clustertest.New(t), t, t.TempDir()}
	spec := cluster.Spec{CompanyCount: 4, NodeCount: 1, RuleVersion: consortium.RuleVersion6}
	require.NoError(t, o.Create(newTestContext(t), spec))
	voter, node := o.Companies[0], o.ListNodes()[0]
	settings, err := os.ReadFile(node.ConfigFile)
	require.NoError(t, err)
	settings = fmt.Appendf(settings, "\n[archive]\nurl = '%s'\nexport_interval = '1s'\n", directory)
	require.NoError(t, os.WriteFile(node.ConfigFile, settings, 0o600))
	require.NoError(t, o.Up(newTestContext(t)))
	runAudit := func() (report audit.Report) {
		output := clustertest.RunCommand(t, o.Cluster,
			"audit", "--json", "--profile", voter.ProfileFile, "--checkpoint", checkpoint)
		require.NoError(t, json.Unmarshal([]byte(output), &report))
		return report
	}

	company, sender := o.admitViewMember("forwarder1"), clustertest.NewClient(t, voter)
	voter, err = o.FindCompany(voter.Name) // The admission has loaded the cluster again.
	require.NoError(t, err)
	node = voter.Nodes[0]
	member := o.startLightMember(company, o.readGenesis())
	member.registerContainers(100)
	first := runAudit()
	member.registerContainers(100)
	member.stop()
	require.Equal(t, first.PrivateSize, runAudit().PrivateStart)
	clustertest.Commit(t, sender, client.Register(&client.Custody{Container: generateContainerNumber("VOTU")}))
	clustertest.WaitUntilRowsAreCold(t, sender, node)

	isServing := func(other *cluster.Node) bool { return other == node }
	// The other voters have no archive, and so could serve every page from their disks.
	require.NoError(t, o.Stop(newTestContext(t), slices.DeleteFunc(o.ListNodes(), isServing)...))
	for _, isTierLost := range []bool{false, true} {
		if isTierLost {
			require.NoError(t, o.Stop(newTestContext(t), node))
			paths, err := filepath.Glob(filepath.Join(directory, "*", voter.Name, "cold"))
			require.NoError(t, err)
			require.NoError(t, os.RemoveAll(paths[0]))
			require.NoError(t, os.RemoveAll(filepath.Join(node.DataDirectory, "archive-cache")))
			require.NoError(t, o.StartAndWait(newTestContext(t), node))
		}
		member = o.startLightMember(company, o.readGenesis())
		waitUntil(t, "the member has its 200 registrations", func() bool {
			member.mutex.Lock()
			defer member.mutex.Unlock()
			return len(member.view.Records) > 200
		})
		member.stop()
		require.Zero(t, member.invalidCount)
	}
}
