package operations

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/internal/founding"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
)

// restoreOwnLedger stops a company of one node, and restores it from that node's ledger.
func (o *outage) restoreOwnLedger(company *cluster.Company, generation string, flags ...string) {
	node := company.Nodes[0]
	moved := node.DataDirectory + "-before-" + generation
	require.NoError(o.t, o.Stop(newTestContext(o.t), node))
	require.NoError(o.t, os.Rename(node.DataDirectory, moved))
	o.runAs(company, append([]string{
		"backup", "restore", "--config", node.ConfigFile, "--generation", generation,
		"--from", filepath.Join(moved, "ledger"),
	}, flags...)...)
}

// startWithNewKey starts a stopped company, and has approvers enact its new signing key.
func (o *outage) startWithNewKey(company *cluster.Company, approvers []*cluster.Company) {
	o.runAs(company, "company", "rotate-key", "--dir", company.Files.Directory)
	require.NoError(o.t, o.StartAndWait(newTestContext(o.t), company.Nodes...))
	enactChange(o.t, o.Cluster, approvers, "update-company", company.Files.GetPath(founding.MemberFileName))
}

func TestCompanyWithOnlyAnAbandonedLedgerReturnsWithItsRecords(t *testing.T) {
	o := startWithBackups(t, "pbft")
	ctx, participants := newTestContext(t), o.Companies[:3]
	absent, planner := o.Companies[3], participants[0]
	// The kept entries have batches under two keys of the absent company.
	keptContainer, _ := o.registerContainer(absent)
	require.NoError(t, o.Stop(ctx, absent.Nodes...))
	oldKeyFiles, err := filepath.Glob(filepath.Join(absent.Files.Directory, "common", "signing-keys", "*"))
	require.NoError(t, err)
	require.Len(t, oldKeyFiles, 1)
	o.startWithNewKey(absent, participants)
	o.registerContainer(absent)
	waitUntil(t, "epoch 1 has started", func() bool { return getEpoch(t, o.Cluster, absent) == 1 })
	require.NoError(t, os.Remove(oldKeyFiles[0]))
	_, position := o.registerContainer(absent)
	for _, company := range participants {
		waitForPosition(t, company, position)
		o.runAs(company, "backup", "create", o.getPath(company.Name), "--config", company.Nodes[0].ConfigFile)
	}
	o.runAs(planner, "governance", "show", "--local", "--output", o.getPath("epoch.json"))
	lostContainer, _ := o.registerContainer(absent)

	require.NoError(t, o.Kill(ctx, o.ListNodes()...))
	for _, company := range participants {
		o.restoreBackup(company)
	}
	planArguments := o.prepareRecoveryWithFlags(participants, "--epoch", "1", "--configuration", o.getPath("epoch.json"))
	require.NoError(t, o.StartAndWait(ctx, o.ListOtherNodes(absent.Nodes)...))
	o.runAs(planner, planArguments...)
	o.signAndApplyPlan(planner, participants)

	// An ordinary restore keeps the abandoned entry.
	require.NoError(t, o.StartAndWait(ctx, absent.Nodes...))
	o.restoreOwnLedger(absent, "2", "--offline")
	require.NoError(t, o.StartAndWait(ctx, absent.Nodes...))
	waitUntil(t, "the status names the recovery", func() bool {
		return strings.Contains(tryAs(t, o.Cluster, absent, "status"), "an offline recovery has abandoned")
	})
	const recordCount = 2500
	writer := openClient(t, absent.ProfileFile)
	var puts []*nerovav1.Transaction
	for index := range recordCount {
		if puts = append(puts, client.Put(fmt.Sprint("key", index), fmt.Append(nil, index))); len(puts) == 100 {
			_, err := writer.Submit(ctx, puts...)
			require.NoError(t, err)
			puts = nil
		}
	}
	o.runAs(absent, "record", "put", "text", "123", "--text")
	increment := []string{"record", "increment", "counter", "--by", "4711", "--request-id", client.NewRequestID()}
	o.runAs(absent, increment...)
	o.runAs(absent, "record", "put", "deleted", "value")
	o.runAs(absent, "record", "delete", "deleted")

	o.restoreOwnLedger(absent, "3", "--records-only")
	o.startWithNewKey(absent, participants)
	o.requireOutput(absent, "COMMITTED  shared.2:", "container", "handoff", keptContainer, "--to", planner.Name,
		"--timeout", "1m")
	o.requireOutput(absent, "not registered", "container", "show", lostContainer)
	reader := openClient(t, absent.ProfileFile)
	for index := range recordCount {
		actual, err := reader.GetRecord(ctx, &nerovav1.GetRecordRequest{Key: fmt.Sprint("key", index)})
		require.NoError(t, err)
		require.Equal(t, fmt.Sprint(index), string(actual.GetValue()))
		require.Equal(t, uint64(2), actual.GetVersion()/records.GenerationStride)
	}
	o.requireOutput(absent, `"123"`, "record", "get", "text", "--json")
	require.Contains(t, tryAs(t, o.Cluster, absent, increment...), service.ErrRequestExpired.Error())
	require.Equal(t, "4711", strings.TrimSpace(o.runAs(absent, "record", "get", "counter", "--raw")))
	require.NotContains(t, o.runAs(absent, "record", "list", "d"), "deleted")

	require.NoError(t, o.Kill(ctx, participants[2].Nodes...)) // Every quorum now needs the returned company.
	o.requireStateIsRebuilt(absent, keptContainer)
}
