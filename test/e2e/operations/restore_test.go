package operations

import (
	"bytes"
	"encoding/binary"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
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

	requireRestore("10000", "expected at most 51") // No later restore would find an unused generation.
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

func TestOtherCompaniesRefuseAGenerationWhoseRecordsAreLost(t *testing.T) {
	o := startWithBackups(t, "pbft")
	company, node := o.Companies[0], o.Companies[0].Nodes[0]
	witnesses := []*cluster.Node{o.Companies[1].Nodes[0], o.Companies[2].Nodes[0], o.Companies[3].Nodes[0]}
	requireRestore := func(generation, expected string, flags ...string) {
		t.Helper()
		lost := []string{node.DataDirectory}
		for _, directory := range []string{o.directory, filepath.Dir(node.ConfigFile)} {
			records, err := filepath.Glob(filepath.Join(directory, ".nerova-generation-*"))
			require.NoError(t, err)
			lost = append(lost, records...)
		}
		for _, path := range lost {
			require.NoError(t, os.RemoveAll(path))
		}
		o.requireOutput(company, expected, append([]string{
			"backup", "restore", "--config", node.ConfigFile, "--generation", generation, "--from", o.getPath(company.Name),
		}, flags...)...)
	}
	getClaimFile := func(witness *cluster.Node) string {
		return filepath.Join(witness.DataDirectory, "member-generations", company.Name)
	}

	require.NoError(t, o.Kill(newTestContext(t), node))
	requireRestore("3", "ready to start")
	require.NoError(t, o.Kill(newTestContext(t), witnesses...))
	require.NoError(t, o.StartAndWait(newTestContext(t), witnesses[0]))
	requireRestore("2", "has used generation 3")
	requireRestore("3", "has used generation 3", "--offline")
	requireRestore("4", "1 other companies have confirmed")

	// A restored node tells the witnesses that were down.
	require.NoError(t, o.Kill(newTestContext(t), witnesses[0]))
	requireRestore("4", "ready to start", "--offline")
	require.NoError(t, o.StartAndWait(newTestContext(t), append(witnesses, node)...))
	waitUntil(t, "a witness has the claim", func() bool {
		claim, err := os.ReadFile(getClaimFile(witnesses[1]))
		return err == nil && binary.BigEndian.Uint64(claim) == 4
	})
	require.NoError(t, o.Kill(newTestContext(t), node))
	requireRestore("4", "has used generation 4")

	// No witness can invent a generation.
	require.NoError(t, os.WriteFile(getClaimFile(witnesses[0]), bytes.Repeat([]byte{1}, 40), 0o600))
	requireRestore("5", "ready to start")
}

// A node with two addresses answers the second copy of a claim with the first. A dishonest company can do the same.
func TestWitnessThatReturnsTheNewClaimBlocksNoRestore(t *testing.T) {
	o := startWithBackups(t, "pbft")
	company, node := o.Companies[0], o.Companies[0].Nodes[0]
	enactChange(t, o.Cluster, o.Companies[:3], "update-company",
		writeEditedMember(t, o.Companies[3], func(member *consortium.Member) {
			member.Addresses = append(member.Addresses, strings.Replace(member.Addresses[0], "127.0.0.1", "localhost", 1))
		}))
	o.runAs(company, "governance", "show", "--output", company.Files.GetPath("common", "contacts.json"))
	require.NoError(t, o.Wipe(newTestContext(t), node))
	o.runAs(company, "backup", "restore", "--config", node.ConfigFile, "--generation", "2", "--from",
		o.getPath(company.Name))
}
