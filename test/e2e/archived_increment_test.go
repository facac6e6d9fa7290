package e2e_test

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
)

// startWithArchivedCounters returns a company of three and increments beyond the limit of bases. The first node accepts
// them, because their values are on its disk. The other two have those values only in archiveDirectory.
func startWithArchivedCounters(
	t *testing.T, archiveDirectory string,
) (c *testCluster, increments []*nerovav1.Transaction) {
	const valueBytes = 16_000
	const incrementCount = records.MaxBaseBytes/valueBytes + 100
	c = startTestCluster(t, cluster.Spec{CompanyCount: 1, NodeCount: 3}, func(member *cluster.Node, text string) string {
		localSize := "16KiB"
		if member == member.Company.Nodes[0] {
			localSize = "1GiB"
		}
		return text + fmt.Sprintf("\n[storage]\nsegment_size = '1MiB'\n[archive]\nurl = '%s'\nlocal_size = '%s'\n",
			archiveDirectory, localSize)
	})
	var puts []*nerovav1.Transaction
	for index := range incrementCount + 200 {
		key, padding := fmt.Sprintf("counter/%d", index), make([]byte, valueBytes/2)
		_, _ = rand.Read(padding) // A compressible segment would fit in the archive's local cache.
		puts = append(puts, client.Put(key, fmt.Appendf(nil, `{"count":1,"padding":"%x"}`, padding)))
		operation := &nerovav1.Transaction_Increment{Increment: &nerovav1.Increment{Key: key, Field: "count", By: 1}}
		increments = append(increments, &nerovav1.Transaction{Operation: operation})
	}
	company := c.Companies[0]
	c.commit(c.clients[company], puts...)
	for _, member := range company.Nodes {
		c.commit(c.connectToNode(member), client.Put("applied", nil))
	}
	require.NoError(t, c.RestartInTurn(c.newContext(), company.Nodes...)) // flushes
	c.waitForArchivedCounters(company.Nodes[1:])
	return c, increments[:incrementCount]
}

func (c *testCluster) waitForArchivedCounters(nodes []*cluster.Node) {
	hasOldSegments := func(member *cluster.Node) bool { return len(listPrivateSegments(c.t, member)) > 2 }
	require.Eventually(c.t, func() bool { return !slices.ContainsFunc(nodes, hasOldSegments) },
		recoveryTimeout, pollInterval)
}

func TestIncrementsObtainArchivedValuesFromAnotherNode(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"outage", "missing objects"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			archiveDirectory := createArchiveDirectory(t)
			c, increments := startWithArchivedCounters(t, archiveDirectory)
			nodes := c.Companies[0].Nodes
			require.NoError(t, os.Rename(archiveDirectory, archiveDirectory+".offline"))
			if fault == "missing objects" {
				require.NoError(t, os.Rename(createArchiveDirectory(t), archiveDirectory))
			}
			require.NoError(t, c.RestartInTurn(c.newContext(), nodes[1:]...)) // empties the caches

			c.commit(c.connectToNode(nodes[0]), increments...)
			lastKey := increments[len(increments)-1].GetIncrement().Key
			for _, member := range nodes {
				sender := c.connectToNode(member)
				c.commit(sender, client.Put("later", nil))
				record, err := sender.GetRecord(c.newContext(), &nerovav1.GetRecordRequest{Key: lastKey})
				require.NoError(t, err)
				require.True(t, bytes.HasPrefix(record.Value, []byte(`{"count":2,`)))
				require.NotContains(t, string(c.readFiles(member.LogFile)), "the storage is damaged")
			}
		})
	}
}

func TestReturningNodeServesIfOnlyTheUnavailableArchiveHasAnIncrementedValue(t *testing.T) {
	t.Parallel()
	archiveDirectory := createArchiveDirectory(t)
	c, increments := startWithArchivedCounters(t, archiveDirectory)
	nodes := c.Companies[0].Nodes
	receiving, returning := nodes[0], nodes[2]
	require.NoError(t, c.Stop(c.newContext(), returning))
	c.commit(c.connectToNode(receiving), increments...)
	config := bytes.Replace(c.readFiles(receiving.ConfigFile), []byte("'1GiB'"), []byte("'16KiB'"), 1)
	require.NoError(t, os.WriteFile(receiving.ConfigFile, config, 0o600))
	require.NoError(t, c.RestartInTurn(c.newContext(), nodes[:2]...)) // starts their archivers
	c.waitForArchivedCounters(nodes)
	require.NoError(t, os.Rename(archiveDirectory, archiveDirectory+".offline"))

	require.NoError(t, c.Start(c.newContext(), returning))
	c.commit(c.connectToNode(receiving), client.Put("later", nil))
	sender := c.connectToNode(returning)
	c.commit(sender, client.Put("last", nil))
	lastKey := increments[len(increments)-1].GetIncrement().Key
	record, err := sender.GetRecord(c.newContext(), &nerovav1.GetRecordRequest{Key: lastKey})
	require.NoError(t, err)
	require.True(t, bytes.HasPrefix(record.Value, []byte(`{"count":2,`)))
}
