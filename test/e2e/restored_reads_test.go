package e2e_test

import (
	"context"
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func TestLinearizableReadWaitsForTheCatchUpAfterARestore(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, cluster.Spec{CompanyCount: 4, NodeCount: 3}, useDefaultConfig)
	company, receiver, backupDirectory := c.Companies[0], c.Companies[1], filepath.Join(t.TempDir(), "backup")
	c.commit(c.clients[company], client.Register(&client.Custody{Container: provedContainer}))
	c.commit(c.clients[company], client.Put("booking", nil))
	c.createBackup(company, backupDirectory)
	c.handOff(company, receiver)
	otherNodes := c.ListOtherNodes(company.Nodes)
	require.NoError(t, c.Kill(c.newContext(), otherNodes...))
	require.NoError(t, c.Wipe(c.newContext(), company.Nodes...))
	for index, source := range []string{backupDirectory, "", ""} {
		clustertest.RunCommand(t, c.Cluster,
			"backup", "restore", "--config", company.Nodes[index].ConfigFile, "--generation", "2", "--from", source)
	}
	c.startAndWaitUntilVoting(company.Nodes...)
	getStatusCode := func(path string) int {
		return clustertest.RequestHTTP(t, company.Nodes[0], company.Profile.Token, path, "").StatusCode
	}
	require.Eventually(t, func() bool {
		return getStatusCode("/v1/records/booking?linearizable=true") == http.StatusOK &&
			getStatusCode("/v1/containers/"+provedContainer) == http.StatusOK
	}, recoveryTimeout, pollInterval)
	require.Equal(t, http.StatusGatewayTimeout, getStatusCode("/v1/containers/"+provedContainer+"?linearizable=true"))
	request := &nerovav1.GetContainerRequest{Container: provedContainer, Linearizable: true}
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err := c.connect(company.Profile).GetContainer(ctx, request)
	require.Error(t, err)

	c.startAndWaitUntilVoting(otherNodes...)
	c.approveNewKey()
	for _, node := range company.Nodes {
		reader := c.connectToNode(node)
		var container *nerovav1.Container
		require.Eventually(t, func() bool {
			container, err = reader.GetContainer(c.newContext(), request)
			return err == nil
		}, recoveryTimeout, pollInterval)
		require.Equal(t, receiver.Name, container.Holder)
	}
}

func TestPrivateCallsDoNotWaitForTheCatchUpAfterARestore(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, cluster.Spec{CompanyCount: 2, NodeCount: 1}, useDefaultConfig)
	company, receiver := c.Companies[0], c.Companies[1]
	c.commit(c.clients[company], client.Register(&client.Custody{Container: provedContainer}))
	written := c.commitAndRecord(client.Put("booking", nil))
	request := &nerovav1.GetReceiptRequest{Position: written.Position, Linearizable: true}
	require.Eventually(t, func() bool {
		_, err := c.clients[company].GetReceipt(c.newContext(), request)
		return err == nil
	}, recoveryTimeout, pollInterval)
	c.restoreAfterWrites(func() { require.NoError(t, c.Kill(c.newContext(), receiver.Nodes...)) })
	c.startAndWaitUntilVoting(company.Nodes...)

	sender := c.connect(company.Profile)
	c.commit(sender, &nerovav1.Transaction{Operation: &nerovav1.Transaction_Update{Update: &nerovav1.Update{
		Puts:             []*nerovav1.Put{{Key: "booking"}},
		HolderConditions: []*nerovav1.HolderCondition{{Container: provedContainer, Holder: company.Name}},
	}}})
	_, err := sender.GetReceipt(c.newContext(), request)
	require.NoError(t, err)
	response, err := sender.GetRequest(c.newContext(),
		&nerovav1.GetRequestRequest{RequestId: written.RequestID, Linearizable: true})
	require.NoError(t, err)
	require.Equal(t, nerovav1.Status_COMMITTED, response.Status)
}

func TestAcknowledgedRequestIsNeitherPendingNorUnknownAfterARestore(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, cluster.Spec{CompanyCount: 4, NodeCount: 1}, useDefaultConfig)
	company, otherNodes := c.Companies[0], c.ListNodes()[1:]
	requestIDs := []string{"pending", "unknown"}
	getStatusCode := func(target string) int {
		return clustertest.RequestHTTP(t, company.Nodes[0], company.Profile.Token, "/v1/requests/"+target, "").StatusCode
	}
	submitRequest := func(ctx context.Context, index int) error {
		_, err := c.clients[company].SubmitWithID(ctx, requestIDs[index],
			client.Register(&client.Custody{Container: clustertest.FormatContainerNumber(index)}))
		return err
	}
	require.NoError(t, c.Kill(c.newContext(), otherNodes...))
	require.Eventually(t, func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
		defer cancel()
		return submitRequest(ctx, 0) != nil && getStatusCode(requestIDs[0]) == http.StatusAccepted
	}, recoveryTimeout, pollInterval)
	c.restoreAfterWrites(func() {
		c.startAndWaitUntilVoting(otherNodes...)
		for index := range requestIDs {
			require.NoError(t, submitRequest(c.newContext(), index))
		}
		c.commit(c.clients[c.Companies[1]], client.Register(&client.Custody{Container: provedContainer}))
		require.NoError(t, c.Kill(c.newContext(), otherNodes...))
	})
	c.startAndWaitUntilVoting(company.Nodes...)
	c.commit(c.connect(company.Profile), client.Put("booking", nil))
	for _, requestID := range requestIDs {
		require.Equal(t, http.StatusGatewayTimeout, getStatusCode(requestID+"?linearizable=true"), requestID)
	}

	c.startAndWaitUntilVoting(otherNodes...)
	c.approveNewKey()
	for _, requestID := range requestIDs {
		var statusCode int
		require.Eventually(t, func() bool {
			statusCode = getStatusCode(requestID + "?linearizable=true")
			return statusCode < http.StatusInternalServerError
		}, recoveryTimeout, pollInterval)
		require.Equal(t, http.StatusOK, statusCode, requestID)
	}
}
