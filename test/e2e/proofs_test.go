package e2e_test

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/founding"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/receipt"
	"github.com/nerova-freight/ledger/test/clustertest"
)

const provedContainer = "CSQU3054383"

// approveNewKey has the other three companies approve a new signing key of the first.
func (c *testCluster) approveNewKey() {
	_, err := c.Companies[0].Files.AddSigningKey()
	require.NoError(c.t, err)
	for _, approver := range c.Companies[1:] {
		c.runAs(approver, "governance", "update-company", c.Companies[0].Files.GetPath(founding.MemberFileName))
	}
}

func (c *testCluster) handOff(from, to *cluster.Company) *nerovav1.Result {
	c.t.Helper()
	return c.commit(c.clients[from], client.Handoff(&client.Custody{Container: provedContainer, To: to.Name}))[0]
}

// countBatches returns the number of origin's batches in the first sharedSize entries of the shared chain.
func (c *testCluster) countBatches(origin *cluster.Company, sharedSize uint64) (batchCount int) {
	request := &nerovav1.ListEntriesRequest{View: nerovav1.View_SHARED, PageSize: nerovav1.MaxPageSize}
	request.MinimumPosition = fmt.Sprint("shared:", sharedSize-1)
	page, err := c.clients[origin].ListEntries(c.newContext(), request)
	require.NoError(c.t, err)
	require.GreaterOrEqual(c.t, uint64(len(page.Entries)), sharedSize)
	for _, entry := range page.Entries[:sharedSize] {
		for _, batch := range entry.GetSlot().GetBatches() {
			if batch.Origin == origin.Name {
				batchCount++
			}
		}
	}
	return batchCount
}

func TestReceiptsVerifyOfflineAcrossAKeyRotation(t *testing.T) {
	c := startTestCluster(t, cluster.Spec{CompanyCount: 4, NodeCount: 1}, useDefaultConfig)
	first, second, directory := c.Companies[0], c.Companies[1], t.TempDir()
	getReceipt := func(name string, arguments ...string) {
		c.runAs(first, append([]string{"receipt", "get", "--output", filepath.Join(directory, name)}, arguments...)...)
	}
	c.commit(c.clients[first], client.Register(&client.Custody{Container: provedContainer}))
	handoff := c.handOff(first, second)
	getReceipt("old.json", handoff.Position)
	c.approveNewKey()
	c.handOff(second, first)
	c.handOff(first, second)
	bookings := c.commit(c.clients[first], client.Put("booking/1", []byte(`"undisclosed"`)),
		client.Put("booking/2", []byte(`"for the auditor"`)))

	getReceipt("entry.json", handoff.Position)
	getReceipt("history.json", "--container", "csqu 305438-3")
	getReceipt("private.json", bookings[1].Position) // No batch has followed it.
	_, err := c.clients[first].GetReceipt(c.newContext(), &nerovav1.GetReceiptRequest{Position: "shared:99999"})
	require.ErrorIs(t, err, client.ErrNotFound)
	_, err = c.clients[second].GetReceipt(c.newContext(), &nerovav1.GetReceiptRequest{Position: bookings[1].Position})
	require.ErrorContains(t, err, "is not in the ledger of")

	report := c.auditNode(first.Nodes[0])
	require.EqualValues(t, 1, report.Epoch)
	require.GreaterOrEqual(t, report.AnchorCount, uint64(4)) // Readiness statements and state claims add batches.
	require.EqualValues(t, c.countBatches(first, report.SharedSize), report.AnchorCount)
	require.Zero(t, report.UnopenedAnchorCount)
	require.NoError(t, c.Down(c.newContext()))

	for name, expected := range map[string]string{
		"old.json": "Signed in epoch 0", "entry.json": "Signed in epoch 1",
		"history.json": "whole history of " + provedContainer, "private.json": "for the auditor",
	} {
		output := clustertest.RunCommand(t, c.Cluster, "receipt", "verify", "--genesis", c.GetGenesisFile(),
			filepath.Join(directory, name))
		require.Contains(t, output, expected)
		require.NotContains(t, output, "undisclosed")
	}
}

func TestRemarksOfAnEarlierHolderCannotBlockAContainersReceipt(t *testing.T) {
	c := startTestCluster(t, cluster.Spec{CompanyCount: 4, NodeCount: 1}, useDefaultConfig)
	first, second := c.Companies[0], c.Companies[1]
	c.commit(c.clients[first], client.Register(&client.Custody{Container: provedContainer}))
	c.handOff(first, second)
	remarks := slices.Repeat([]*nerovav1.Transaction{client.Remark(&client.Custody{
		Container: provedContainer, Remark: "dent",
	})}, receipt.MaxEntryCount/4)
	for range 4 {
		c.commit(c.clients[second], remarks...)
	}
	c.handOff(second, first)

	receiptFile := filepath.Join(t.TempDir(), "receipt.json")
	c.runAs(second, "receipt", "get", "--container", provedContainer, "--output", receiptFile)
	output := clustertest.RunCommand(t, c.Cluster, "receipt", "verify", "--genesis", c.GetGenesisFile(), receiptFile)
	require.Contains(t, output, "every change of the holder of "+provedContainer)
	require.NotContains(t, output, "whole history")
	require.Equal(t, 3, strings.Count(output, "COMMITTED"))
}
