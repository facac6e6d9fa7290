package e2e_test

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func TestRollbackRefusesEachLostNameWithTheLastCommonPosition(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, cluster.Spec{CompanyCount: 4, NodeCount: 1}, useDefaultConfig)
	ctx, company, target := c.newContext(), c.Companies[0], c.Companies[0].Nodes[0]
	sender := c.clients[company]
	common := c.commit(sender, client.Put("booking", []byte("0")))[0]
	require.NoError(t, c.CopyDisk(target))

	// The copy has the lineage of the first lost write, and lacks that of the second.
	lostWrites := c.commit(sender, client.Put("booking", []byte("1")))
	require.NoError(t, c.Kill(ctx, target))
	c.startAndWaitUntilVoting(target)
	lostWrites = append(lostWrites, c.commit(sender, client.Put("booking", []byte("2")))...)
	shared := c.commit(c.clients[c.Companies[1]], client.Register(&client.Custody{Container: provedContainer}))[0]
	findCursor := func() (cursor string) {
		page, err := sender.ListEntries(ctx,
			&nerovav1.ListEntriesRequest{After: common.Position, MinimumPosition: shared.Position})
		require.NoError(t, err)
		for _, entry := range page.Entries {
			cursor = cmp.Or(entry.GetCursor(), cursor)
		}
		return cursor
	}
	lostCursor := findCursor()
	history, err := sender.ListRecordVersions(ctx, &nerovav1.ListRecordVersionsRequest{Key: "booking", PageSize: 1})
	require.NoError(t, err)

	require.NoError(t, c.CutPower(ctx, target))
	require.NoError(t, c.RestoreDisk(ctx, target))
	c.startAndWaitUntilVoting(target)
	c.commit(sender, client.PutIfVersion("booking", []byte("3"), common.Version))
	written := c.putBookings(company, 0, 20)[0]

	expectedText := "the last common position is " + common.Position
	targets := []string{
		"/v1/entries?after=" + lostCursor, "/v1/watch?after=" + lostCursor,
		"/v1/record-versions/booking?page_token=" + url.QueryEscape(history.NextPageToken),
	}
	for _, lost := range lostWrites {
		for _, prefix := range []string{
			"entries/", "entries?after=", "watch?after=", "record-changes?after=", "record-versions/booking?at=",
			"records/booking?minimum_position=", "receipt?position=",
		} {
			targets = append(targets, "/v1/"+prefix+lost.Position)
		}
		_, err := sender.GetRecord(ctx, &nerovav1.GetRecordRequest{Key: "booking", MinimumPosition: lost.Position})
		require.ErrorContains(t, err, expectedText)
		response, err := sender.Submit(ctx, client.PutIfVersion("booking", nil, lost.Version))
		require.NoError(t, err)
		require.Equal(t, records.CodeVersionMismatch, response.Results[0].Code)
		require.Contains(t, response.Results[0].Reason, expectedText)
	}
	newCursor := findCursor()
	for _, path := range targets {
		response := clustertest.RequestHTTP(t, target, company.Profile.Token, path, "")
		require.Equal(t, http.StatusBadRequest, response.StatusCode, path)
		require.Contains(t, response.Body, expectedText, path)
		require.Regexp(t, `"position_lost": ?true`, response.Body, path)
	}
	_, err = sender.ListEntries(ctx, &nerovav1.ListEntriesRequest{After: newCursor})
	require.NoError(t, err)

	index := fmt.Sprint(clustertest.ParsePosition(t, written.Position).Index)
	require.Contains(t, c.runAs(company, "entry", "get", company.Name+":"+index), written.Position)
	require.Contains(t, c.runAs(company, "entry", "get", "--index", index), written.Position)
	receiptFile := filepath.Join(t.TempDir(), "receipt.json")
	c.runAs(company, "receipt", "get", "--index", index, "-o", receiptFile)
	verified := clustertest.RunCommand(t, c.Cluster, "receipt", "verify", receiptFile, "--genesis", c.GetGenesisFile())
	require.Contains(t, verified, "COMMITTED")
	require.NotContains(t, verified, "version")
	c.auditNode(target)
}

func TestNewBootstrapReusesNoPositionOrVersion(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, cluster.Spec{CompanyCount: 1, NodeCount: 1}, useDefaultConfig)
	ctx, sender, target := c.newContext(), c.clients[c.Companies[0]], c.Companies[0].Nodes[0]
	lost := c.commit(sender, client.Put("booking", nil))[0]
	require.NoError(t, c.CutPower(ctx, target))
	require.NoError(t, c.Wipe(ctx, target))
	require.NoError(t, os.Remove(filepath.Join(filepath.Dir(target.ConfigFile), "node.bootstrapped")))
	clustertest.RunCommand(t, c.Cluster, "node", "bootstrap", "--config", target.ConfigFile)
	c.startAndWaitUntilVoting(target)

	// The client's own minimum position is lost, and delays no read.
	_, err := sender.GetRecord(ctx, &nerovav1.GetRecordRequest{Key: "booking"})
	require.ErrorIs(t, err, client.ErrNotFound)
	written := c.commit(sender, client.Put("booking", nil))[0]
	require.Greater(t, written.Version, lost.Version)
	record, err := sender.GetRecord(ctx, &nerovav1.GetRecordRequest{Key: "booking"})
	require.NoError(t, err)
	require.Equal(t, written.Position, record.Position)

	// A lost lineage is ahead of the node's if the clock was set back.
	ahead := clustertest.ParsePosition(t, written.Position)
	ahead.Generation++
	for _, position := range []string{lost.Position, ahead.String()} {
		_, err = sender.GetEntry(ctx, &nerovav1.GetEntryRequest{Position: position})
		require.ErrorContains(t, err, "the last common position is")
		require.ErrorIs(t, err, client.ErrPositionLost)
	}
}

func TestLaggingFollowerCallsNoNewLineageLost(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, cluster.Spec{CompanyCount: 1, NodeCount: 3}, useDefaultConfig)
	ctx, company := c.newContext(), c.Companies[0]
	lagging := c.findRole(company, "leader")
	c.commit(c.connectToNode(lagging), client.Put("booking", []byte("old")))
	others := c.ListOtherNodes([]*cluster.Node{lagging})
	require.NoError(t, c.Partition(ctx, []*cluster.Node{lagging}, others))
	written := c.commit(c.connectToNode(others[0]), client.Put("booking", []byte("new")))[0]

	reader := c.connectToNode(lagging)
	request := &nerovav1.GetRecordRequest{Key: "booking", MinimumPosition: written.Position}
	shortContext, cancel := context.WithTimeout(ctx, 500*time.Millisecond)
	defer cancel()
	_, err := reader.GetRecord(shortContext, request)
	require.Error(t, err)
	require.NotContains(t, err.Error(), "has lost it")

	require.NoError(t, c.ClearFaults(ctx, company.Nodes...))
	entry, err := reader.GetEntry(ctx, &nerovav1.GetEntryRequest{Position: written.Position})
	require.NoError(t, err)
	require.Equal(t, written.Version, entry.Result.Version)
}
