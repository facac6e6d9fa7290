package e2e_test

import (
	"bytes"
	"crypto/rand"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/platform/timing"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// TestPrivateMarkersReachNoOtherCompany scans each node's files, decompressed
// entries, log and metrics. A company log holds every batch and block that its
// company accepted from another; a shared remark shows that the scan reads them.
func TestPrivateMarkersReachNoOtherCompany(t *testing.T) {
	forEachEngine(t, getFlagSpec(), func(c *testCluster) {
		owner := c.Companies[1]
		key, value, privateID, sharedID, remark := rand.Text(), rand.Text(), rand.Text(), rand.Text(), rand.Text()
		sender := c.connectToNode(c.findRole(owner, cluster.RoleFollower))
		_, err := sender.SubmitWithID(c.newContext(), privateID, client.Put(key, []byte(value)),
			client.PutIfVersion(key, []byte(value), 0))
		require.NoError(c.t, err)
		response, err := sender.SubmitWithID(c.newContext(), sharedID,
			client.Register(&client.Custody{Container: "CSQU3054383"}),
			client.Handoff(&client.Custody{
				Container: "CSQU3054383", To: c.Companies[0].Name, Remark: remark, Visibility: "public",
			}))
		require.NoError(c.t, err)

		markers := []string{key, value, privateID, sharedID}
		for _, node := range c.ListNodes() {
			var entries []byte
			for _, entry := range c.listEntries(c.connectToNode(node), nerovav1.View_LEDGER, response.Results[1].Position) {
				entries = append(entries, entry.Raw...)
			}
			metrics := c.readMetrics(node)
			// A node applies an entry that a majority has synced, possibly before its own write of it.
			var files []byte
			for ctx := c.newContext(); !bytes.Contains(files, []byte(remark)) && ctx.Err() == nil; {
				require.NoError(c.t, c.Pause(node))
				files = c.readFiles(node.DataDirectory)
				require.NoError(c.t, c.Resume(node))
				timing.Sleep(ctx, 10*time.Millisecond)
			}
			require.True(c.t, bytes.Contains(entries, []byte(remark)), "entries of %s lack the shared remark", node.Name)
			require.True(c.t, bytes.Contains(files, []byte(remark)), "files of %s lack the shared remark", node.Name)
			if node.Company == owner {
				require.Equal(c.t, []string{key, value}, findMarkers(entries, markers[:2]), "entries of %s", node.Name)
				require.Equal(c.t, []string{key, value}, findMarkers(files, markers[:2]), "files of %s", node.Name)
			} else {
				require.Empty(c.t, findMarkers(slices.Concat(entries, files), markers), "entries and files of %s", node.Name)
			}
			require.Empty(c.t, findMarkers(slices.Concat(metrics, c.readFiles(node.LogFile)), markers),
				"metrics and log of %s", node.Name)
		}
	})
}

func findMarkers(data []byte, markers []string) []string {
	return slices.DeleteFunc(slices.Clone(markers), func(marker string) bool {
		return !bytes.Contains(data, []byte(marker))
	})
}

// readFiles returns the contents of all files under root.
func (c *testCluster) readFiles(root string) (contents []byte) {
	require.NoError(c.t, filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		data, err := os.ReadFile(path)
		contents = append(contents, bytes.TrimRight(data, "\x00")...)
		return err
	}))
	return contents
}

func (c *testCluster) readMetrics(node *cluster.Node) []byte {
	response := clustertest.RequestHTTP(c.t, node, node.Company.Profile.Token, "/metrics", "")
	require.Equal(c.t, http.StatusOK, response.StatusCode)
	return []byte(response.Body)
}
