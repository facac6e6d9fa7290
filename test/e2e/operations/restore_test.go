package operations

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func TestRestoreRefusesAUsedGeneration(t *testing.T) {
	t.Parallel()
	o := &outage{clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 1}), t, t.TempDir()}
	company, node := o.Companies[0], o.Companies[0].Nodes[0]
	o.runAs(company, "backup", "create", o.getPath(company.Name), "--config", node.ConfigFile)
	require.NoError(t, o.Kill(newTestContext(t), node))
	requireRestore := func(generation, expected string) {
		t.Helper()
		require.NoError(t, os.RemoveAll(node.DataDirectory))
		o.requireOutput(company, expected, "backup", "restore", "--config", node.ConfigFile,
			"--generation", generation, "--from", o.getPath(company.Name))
	}
	removeRecord := func(directory string) {
		paths, err := filepath.Glob(filepath.Join(directory, ".nerova-generation-*"))
		require.NoError(t, err)
		require.Len(t, paths, 1)
		require.NoError(t, os.Remove(paths[0]))
	}

	requireRestore("2", "ready to start")
	requireRestore("2", "has used generation 2")
	removeRecord(o.directory)
	requireRestore("2", "has used generation 2")
	requireRestore("3", "ready to start")
	removeRecord(filepath.Dir(node.ConfigFile))
	requireRestore("3", "has used generation 3")

	// Without any record, the signing key that follows each restore is the only trace.
	removeRecord(o.directory)
	o.runAs(company, "company", "rotate-key", "--dir", company.Files.Directory)
	requireRestore("2", "may have been used")
	requireRestore("4", "ready to start")
	require.NoError(t, o.StartAndWait(newTestContext(t), node))
	o.requireOutput(company, company.Name+".4:", "record", "put", "booking", "1")
}
