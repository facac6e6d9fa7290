package operations

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func TestBackupHoldsTheEntriesBeforeTheCompanysSnapshot(t *testing.T) {
	t.Parallel()
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 1})
	ctx, founders := newTestContext(t), testCluster.Companies[:1]
	container := registerFleet(t, founders[0], 10)
	added := admitCompany(t, testCluster, founders, "port2")
	for _, member := range added.Nodes {
		clustertest.RunCommand(t, testCluster, listBootstrapArguments(member)...)
	}
	require.NoError(t, testCluster.StartAndWait(ctx, added.Nodes...))
	waitForHistory(t, added)
	member, directory := added.Nodes[0], filepath.Join(t.TempDir(), "backup")
	for _, command := range []string{"create", "verify"} {
		output := clustertest.RunCommand(t, testCluster, "backup", command, "--config", member.ConfigFile, directory)
		require.NotContains(t, output, "incomplete")
	}
	require.NoError(t, testCluster.Kill(ctx, founders[0].Nodes...))
	clustertest.RunCommand(t, testCluster, "backup", "verify", "--audit", "--config", member.ConfigFile, directory)
	require.NoError(t, testCluster.Wipe(ctx, member))
	clustertest.RunCommand(t, testCluster, "backup", "restore", "--config", member.ConfigFile, "--from", directory)
	require.NoError(t, testCluster.Start(ctx, member))
	waitUntil(t, "the history is readable", func() bool {
		_, err := testCluster.RunCommand(ctx, "container", "history", container, "--local", "--profile", added.ProfileFile)
		return err == nil
	})
}

func TestVerificationReadsTheArchivedEntriesBeforeTheCompanysSnapshot(t *testing.T) {
	t.Parallel()
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 1})
	ctx, founders := newTestContext(t), testCluster.Companies[:1]
	registerFleet(t, founders[0], 10)
	added := admitCompany(t, testCluster, founders, "port2")
	member, archiveDirectory := added.Nodes[0], t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(archiveDirectory, "nerova-archive"), nil, 0o600))
	text, err := os.ReadFile(member.ConfigFile)
	require.NoError(t, err)
	text = fmt.Appendf(text, "\n[archive]\nurl = '%s'\n", archiveDirectory)
	require.NoError(t, os.WriteFile(member.ConfigFile, text, 0o600))
	for _, node := range added.Nodes {
		clustertest.RunCommand(t, testCluster, listBootstrapArguments(node)...)
	}
	require.NoError(t, testCluster.StartAndWait(ctx, added.Nodes...))
	waitForHistory(t, added)
	arguments := []string{
		"backup", "verify", "--config", member.ConfigFile, "--from-archive", "--work-directory", t.TempDir(),
	}
	waitUntil(t, "the archive has a complete backup", func() bool {
		output, err := testCluster.RunCommand(ctx, arguments...)
		return err == nil && !strings.Contains(string(output), "incomplete")
	})
	require.NoError(t, testCluster.Kill(ctx, added.Nodes...))
	tails, err := filepath.Glob(filepath.Join(archiveDirectory, "*", "*", "history", "*.tail"))
	require.NoError(t, err)
	require.Len(t, tails, 1)

	require.NoError(t, os.WriteFile(tails[0], []byte("corrupt"), 0o600))
	_, err = testCluster.RunCommand(ctx, arguments...)
	require.ErrorContains(t, err, filepath.Base(tails[0]))
	require.NoError(t, os.Remove(tails[0]))
	require.Contains(t, clustertest.RunCommand(t, testCluster, arguments...), "incomplete")
}

func TestLostStateFilesAreComputedFromTheEntriesBeforeTheCompanysSnapshot(t *testing.T) {
	t.Parallel()
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 1})
	ctx, founders := newTestContext(t), testCluster.Companies[:1]
	container := registerFleet(t, founders[0], 10)
	added := admitCompany(t, testCluster, founders, "port2")
	member, archiveDirectory := added.Nodes[0], t.TempDir()
	joinFromSnapshot(t, testCluster, added)
	waitForHistory(t, added)
	require.NoError(t, testCluster.Stop(ctx, added.Nodes...))
	require.NoError(t, os.WriteFile(filepath.Join(archiveDirectory, "nerova-archive"), nil, 0o600))
	text, err := os.ReadFile(member.ConfigFile)
	require.NoError(t, err)
	text = fmt.Appendf(text, "\n[archive]\nurl = '%s'\n", archiveDirectory)
	require.NoError(t, os.WriteFile(member.ConfigFile, text, 0o600))
	require.NoError(t, testCluster.Start(ctx, added.Nodes...))
	waitUntil(t, "the archive has a base backup and the history", func() bool {
		tails, _ := filepath.Glob(filepath.Join(archiveDirectory, "*", "*", "history", "*.tail"))
		bases, _ := filepath.Glob(filepath.Join(archiveDirectory, "*", "*", "backup", "bases", "*.base"))
		return len(bases) > 0 && len(tails) > 0
	})
	require.NoError(t, testCluster.Wipe(ctx, added.Nodes...))
	// Unlike that of an active segment, the id of a state file has 32 characters.
	stateFiles, err := filepath.Glob(
		filepath.Join(archiveDirectory, "*", "*", "backup", "files", strings.Repeat("?", 32)+"-0"))
	require.NoError(t, err)
	require.NotEmpty(t, stateFiles)
	for _, path := range stateFiles {
		require.NoError(t, os.Rename(path, path+".lost"))
		_, err := testCluster.RunCommand(ctx,
			"backup", "verify", "--config", member.ConfigFile, "--from-archive", "--work-directory", t.TempDir())
		if err != nil { // No chain has a block that awaits its execution.
			require.ErrorContains(t, err, "of the block of slot")
			require.NoError(t, os.Rename(path+".lost", path))
		}
	}

	// The restore has the archive's history alone, and the verification after it only the other company.
	require.NoError(t, testCluster.Pause(testCluster.Companies[0].Nodes...))
	clustertest.RunCommand(t, testCluster, "backup", "restore", "--config", member.ConfigFile, "--from-archive")
	require.NoError(t, testCluster.Resume(testCluster.Companies[0].Nodes...))
	tails, err := filepath.Glob(filepath.Join(archiveDirectory, "*", "*", "history", "*.tail"))
	require.NoError(t, err)
	require.NoError(t, os.Remove(tails[0]))
	clustertest.RunCommand(t, testCluster,
		"backup", "verify", "--config", member.ConfigFile, "--from-archive", "--work-directory", t.TempDir())
	require.NoError(t, testCluster.Start(ctx, member))
	waitUntil(t, "the container is readable", func() bool {
		_, err := testCluster.RunCommand(ctx, "container", "history", container, "--local", "--profile", added.ProfileFile)
		return err == nil
	})
}
