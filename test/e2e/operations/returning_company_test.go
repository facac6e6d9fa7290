package operations

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/founding"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// readmitWithoutData removes the last company, deletes its data, and adds it again.
func (o *outage) readmitWithoutData(rotatesKey bool) {
	remaining, returning := o.Companies[:len(o.Companies)-1], o.Companies[len(o.Companies)-1]
	enactChange(o.t, o.Cluster, remaining, "remove-company", returning.Name)
	require.NoError(o.t, o.Wipe(newTestContext(o.t), returning.Nodes...))
	for _, node := range returning.Nodes {
		require.NoError(o.t, os.Remove(filepath.Join(filepath.Dir(node.ConfigFile), "node.bootstrapped")))
	}
	if rotatesKey {
		oldKeys, err := filepath.Glob(returning.Files.GetPath("common", "signing-keys", "*"))
		require.NoError(o.t, err)
		require.Len(o.t, oldKeys, 1)
		o.runAs(returning, "company", "rotate-key", "--dir", returning.Files.Directory)
		require.NoError(o.t, os.Remove(oldKeys[0]))
	}
	enactChange(o.t, o.Cluster, remaining[:3],
		"add-company", "--same-company", "--roles=customs", returning.Files.GetPath(founding.MemberFileName))
}

func (o *outage) requireBootstrapRefusal(returning *cluster.Company) {
	o.runAs(o.Companies[0], "governance", "show", "--output", returning.Files.GetPath("common", "contacts.json"))
	node := returning.Nodes[0]
	o.requireOutput(returning, "was a member before", listBootstrapArguments(node)...)
	o.requireOutput(returning, "was a member before", "node", "bootstrap", "--assume-new", "--config", node.ConfigFile)
}

func TestReturningCompanyReusesNoPositionVersionOrRequestID(t *testing.T) {
	t.Parallel()
	for name, hasBackup := range map[string]bool{"with a backup": true, "without a backup": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			o := &outage{clustertest.Start(t, cluster.Spec{CompanyCount: 5, NodeCount: 3}), t, t.TempDir()}
			ctx, returning, sourceFlag := newTestContext(t), o.Companies[4], "--without-backup"
			if hasBackup {
				o.runAs(returning, "backup", "create", o.getPath("backup"), "--config", returning.Nodes[0].ConfigFile)
				sourceFlag = "--from=" + o.getPath("backup")
			}
			container, _ := o.registerContainer(returning)
			sender, requestID := clustertest.NewClient(t, returning), client.NewRequestID()
			remark := client.Remark(&client.Custody{Container: container, Remark: "sent twice"})
			first, err := sender.SubmitWithID(ctx, requestID, remark)
			require.NoError(t, err)
			lost := clustertest.Commit(t, sender, client.Put("booking", nil))
			o.readmitWithoutData(false)
			o.requireBootstrapRefusal(returning)

			for index, node := range returning.Nodes {
				arguments := []string{"backup", "restore", "--config", node.ConfigFile, "--generation", "2"}
				if index == 0 {
					arguments = append(arguments, sourceFlag)
				}
				o.runAs(returning, arguments...)
			}
			require.NoError(t, o.StartAndWait(ctx, returning.Nodes...))
			o.runAs(returning, "company", "rotate-key", "--dir", returning.Files.Directory)
			enactChange(t, o.Cluster, o.Companies[:3], "update-company", returning.Files.GetPath(founding.MemberFileName))
			enactChange(t, o.Cluster, o.Companies[:3], "promote", returning.Name)
			waitUntilVoting(t, o.Cluster, returning)

			sender = clustertest.NewClient(t, returning)
			written := clustertest.Commit(t, sender, client.Put("booking", nil))
			require.Greater(t, clustertest.ParsePosition(t, written.Position).Generation,
				clustertest.ParsePosition(t, lost.Position).Generation)
			require.Greater(t, written.Version, lost.Version)
			repeated, err := sender.SubmitWithID(ctx, requestID, remark)
			require.NoError(t, err)
			require.Equal(t, first.Results[0].Position, repeated.Results[0].Position)
			o.requireOutput(returning, "COMMITTED", "container", "handoff", container, "--to", o.Companies[0].Name)
			o.runAs(returning, "audit", "--genesis", o.GetGenesisFile())
		})
	}
}

// The company has sent no batch, so only the epochs show that it has run.
func TestReturningCompanyWithOnlyPrivateWritesCannotBootstrap(t *testing.T) {
	t.Parallel()
	o := &outage{clustertest.Start(t, cluster.Spec{CompanyCount: 5, NodeCount: 1}), t, t.TempDir()}
	returning := o.Companies[4]
	o.runAs(returning, "record", "put", "booking", "1")
	require.NoError(t, o.Kill(newTestContext(t), returning.Nodes...))
	o.readmitWithoutData(false)
	o.requireBootstrapRefusal(returning)
}

// Without a contacts file, the bootstrap asks no other company.
func TestReplayStopsAtALostBatchOfAReplacedKey(t *testing.T) {
	t.Parallel()
	o := &outage{clustertest.Start(t, cluster.Spec{CompanyCount: 5, NodeCount: 1}), t, t.TempDir()}
	returning, node := o.Companies[4], o.Companies[4].Nodes[0]
	o.registerContainer(returning)
	o.readmitWithoutData(true)
	o.runAs(returning, "node", "bootstrap", "--config", node.ConfigFile)
	require.NoError(t, o.StartAllowingExit(newTestContext(t), node))
	waitForLogText(t, "restore the company from a backup", node)
}
