package preparation_test

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/config"
	"github.com/nerova-freight/ledger/internal/founding"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func TestPendingDisclosuresAreReportedAndSurviveARestore(t *testing.T) {
	s := startConsortium(t, consortium.DefaultRuleVersion)(t)
	sender, backupDirectory := s.getCompany(customs), filepath.Join(t.TempDir(), "backup")
	node := sender.Nodes[0]
	runCommand := func(arguments ...string) string { return clustertest.RunCommand(t, s.Cluster, arguments...) }
	waitForResponse := func(path, pattern string) {
		require.Eventually(t, func() bool {
			return regexp.MustCompile(pattern).MatchString(clustertest.RequestHTTP(t, node, sender.Profile.Token, path, "").Body)
		}, clustertest.Timeout, 100*time.Millisecond, pattern)
	}
	// Without its private encryption key, the node cannot derive the keys of its own entries.
	keyDirectory := filepath.Join(sender.Files.Directory, "common", config.EncryptionKeyDirectoryName)
	require.NoError(t, s.Kill(t.Context(), node))
	require.NoError(t, os.Rename(keyDirectory, keyDirectory+".moved"))
	require.NoError(t, s.StartAndWait(t.Context(), node))
	s.startAtPort()
	arguments := &client.Custody{Container: s.number, Remark: "scan"}
	beforeBackup := clustertest.Commit(t, s.clients[customs], client.Hold(arguments))
	runCommand("backup", "create", backupDirectory, "--config", node.ConfigFile)
	afterBackup := clustertest.Commit(t, s.clients[customs], client.Remark(arguments))

	waitForResponse("/v1/status", "pending disclosures: at least 2")
	require.Regexp(t, beforeBackup.Position+" has waited .* cannot prepare it",
		runCommand("status", "--profile", sender.ProfileFile))
	waitForResponse("/metrics", `(?m)^nerova_pending_disclosures 2$`)
	waitForResponse("/metrics", `(?m)^nerova_pending_disclosure_age_seconds [1-9]`)

	require.NoError(t, s.Wipe(t.Context(), node))
	require.NoError(t, os.Rename(keyDirectory+".moved", keyDirectory))
	runCommand("backup", "restore", "--config", node.ConfigFile, "--from", backupDirectory)
	runCommand("company", "rotate-key", "--dir", sender.Files.Directory)
	require.NoError(t, s.StartAndWait(t.Context(), node))
	for _, approver := range []string{carrier, rival, port} {
		runCommand("governance", "update-company", sender.Files.GetPath(founding.MemberFileName),
			"--profile", s.getCompany(approver).ProfileFile)
	}
	s.clients[customs] = clustertest.NewClient(t, sender)
	s.requireReaders(beforeBackup, customs, port)
	s.requireReaders(afterBackup, customs, port)
	waitForResponse("/metrics", `(?m)^nerova_pending_disclosures 0$`)
}
