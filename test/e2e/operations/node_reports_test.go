package operations

import (
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func fetchMetrics(t *testing.T, node *cluster.Node) string {
	return clustertest.RequestHTTP(t, node, node.Company.Profile.Token, "/metrics", "").Body
}

func TestNodeThatRefusesWritesForDiskSpaceIsNotReady(t *testing.T) {
	t.Parallel()
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 1})
	ctx, node := newTestContext(t), testCluster.Companies[0].Nodes[0]
	require.NoError(t, testCluster.Stop(ctx, node))
	text, err := os.ReadFile(node.ConfigFile)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(node.ConfigFile, append(text, "\n[storage]\ndisk_reserve = '1000000GiB'\n"...), 0o600))
	require.NoError(t, testCluster.StartAndWait(ctx, node))
	waitUntil(t, "the node is not ready", func() bool {
		response := clustertest.RequestHTTP(t, node, "", "/readyz", "")
		return response.StatusCode == http.StatusServiceUnavailable && strings.Contains(response.Body, "disk space")
	})
	require.Regexp(t, `\nnerova_ready(\{.*\})? 0\n`, fetchMetrics(t, node))
}

func TestErrorThatStopsANodeIsAJSONLogLine(t *testing.T) {
	t.Parallel()
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 1})
	ctx, company := newTestContext(t), testCluster.Companies[0]
	node := company.Nodes[0]
	// A node that notices the full disk before its next write only refuses writes, so the fault is repeated.
	for node.GetPID() != 0 {
		for _, isFull := range []bool{true, false} {
			if err := testCluster.SetDiskFull(ctx, isFull, node); node.GetPID() != 0 {
				require.NoError(t, err)
			}
			waitUntil(t, "the node stops, or reacts to the disk's state", func() bool {
				output := tryAs(t, testCluster, company, "record", "put", "key", "1", "--timeout", "200ms")
				return node.GetPID() == 0 || isFull && strings.Contains(output, "nearly full") ||
					!isFull && strings.HasSuffix(output, "<nil>")
			})
		}
	}
	var last struct{ Level, Error, Company, Node string }
	waitUntil(t, "the last line has the cause", func() bool {
		log, err := os.ReadFile(node.LogFile)
		lines := strings.Split(strings.TrimSpace(string(log)), "\n")
		return err == nil && json.Unmarshal([]byte(lines[len(lines)-1]), &last) == nil &&
			strings.Contains(last.Error, "no space left")
	})
	require.Equal(t, []string{"ERROR", company.Name, node.Name}, []string{last.Level, last.Company, last.Node})
}

func TestMetricCountsADamagedSegmentOfTheHistory(t *testing.T) {
	t.Parallel()
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 1})
	ctx, founder := newTestContext(t), testCluster.Companies[0]
	registerFleet(t, founder, 2000)
	added := admitCompany(t, testCluster, testCluster.Companies, "port2")
	joinFromSnapshot(t, testCluster, added)
	waitForHistory(t, added)
	node := added.Nodes[0]
	require.NoError(t, testCluster.Stop(ctx, testCluster.ListNodes()...))
	require.NoError(t, os.Remove(filepath.Join(node.DataDirectory, "history", "0000000000.segment")))
	require.NoError(t, testCluster.StartAndWait(ctx, node))
	waitUntil(t, "the metric counts the segment", func() bool {
		tryAs(t, testCluster, added, "entry", "get", "shared:2", "--local", "--timeout", "1s")
		for line := range strings.Lines(fetchMetrics(t, node)) {
			if strings.HasPrefix(line, "nerova_damaged_segments") {
				return strings.HasSuffix(line, " 1\n")
			}
		}
		return false
	})
}
