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
	c := startTestCluster(t, cluster.Spec{CompanyCount: 2, NodeCount: 3}, useDefaultConfig)
	company, receiver, backupDirectory := c.Companies[0], c.Companies[1], filepath.Join(t.TempDir(), "backup")
	c.commit(c.clients[company], client.Register(&client.Custody{Container: provedContainer}))
	c.commit(c.clients[company], client.Put("booking", nil))
	c.createBackup(company, backupDirectory)
	position := c.handOff(company, receiver).Position
	// Only an offline recovery could pass on an entry whose certificate the receiver lacks.
	require.Eventually(t, func() bool {
		_, err := c.clients[receiver].GetReceipt(c.newContext(), &nerovav1.GetReceiptRequest{Position: position})
		return err == nil
	}, recoveryTimeout, pollInterval)
	require.NoError(t, c.Kill(c.newContext(), receiver.Nodes...))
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

	// No new signing key is approved.
	c.startAndWaitUntilVoting(receiver.Nodes...)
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
