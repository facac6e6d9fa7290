package operations

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func TestRetiredAuthorityOfADemotedVoterIsRefused(t *testing.T) {
	t.Parallel()
	o := &outage{clustertest.Start(t, cluster.Spec{CompanyCount: 5, NodeCount: 1}), t, t.TempDir()}
	ctx, voters, demoted := newTestContext(t), o.Companies[:4], o.Companies[4]
	node := demoted.Nodes[0]
	require.NoError(t, o.Stop(ctx, node))
	retiredFiles := map[string][]byte{}
	for _, path := range []string{
		demoted.Files.GetPath("common", "ca.pem"), filepath.Join(filepath.Dir(node.ConfigFile), "node.pem"),
	} {
		contents, err := os.ReadFile(path)
		require.NoError(t, err)
		retiredFiles[path] = contents
	}
	enactChange(t, o.Cluster, voters, "demote", demoted.Name)
	for _, step := range []string{"prepare", "activate", "retire"} {
		clustertest.RunCommand(t, o.Cluster, "company", "rotate-ca", step, "--dir", demoted.Files.Directory)
	}
	position := o.enactRowChange("update-company", getMemberFile(demoted))
	for _, voter := range voters {
		waitForPosition(t, voter, position)
	}

	// The node still counts as a voter in its own ledger, so it connects as one.
	for path, contents := range retiredFiles {
		require.NoError(t, os.WriteFile(path, contents, 0o600))
	}
	require.NoError(t, o.Start(ctx, node))
	refusalPattern := regexp.MustCompile(`"transport":"nerova-link","address".*certificate signed by unknown authority`)
	for _, voter := range voters {
		waitUntil(t, voter.Name+" refuses the certificate", func() bool {
			log, err := os.ReadFile(voter.Nodes[0].LogFile)
			return err == nil && refusalPattern.Match(log)
		})
	}
}
