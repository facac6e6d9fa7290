package operations

import (
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func TestDCSAPollOfACompanyOverItsQuotaIsAnswered(t *testing.T) {
	t.Parallel()
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 2, NodeCount: 1})
	pollOverQuotaUnderLoad(t, testCluster, testCluster.Companies[0], testCluster.Companies)
}

func TestDCSAPollOfAParticipantOverItsQuotaIsAnsweredUnderLoad(t *testing.T) {
	t.Parallel()
	testCluster := clustertest.Start(t, participantSpec)
	pollOverQuotaUnderLoad(t, testCluster, testCluster.Companies[4], testCluster.Companies[:3])
}

func pollOverQuotaUnderLoad(
	t *testing.T, testCluster *cluster.Cluster, debtor *cluster.Company, approvers []*cluster.Company,
) {
	writer := clustertest.NewClient(t, testCluster.Companies[1])
	enactChange(t, testCluster, approvers, "set", debtor.Name, "--quota", "1")
	registerFleet(t, debtor, 2000)
	container := &client.Custody{Container: generateContainerNumber("TSTU")}
	clustertest.Commit(t, writer, client.Register(container))
	var isStopped atomic.Bool
	var writers sync.WaitGroup
	defer writers.Wait()
	defer isStopped.Store(true)
	for range 3 {
		writers.Go(func() {
			for !isStopped.Load() && !t.Failed() {
				_, err := writer.Submit(t.Context(), client.Movement(container))
				assert.NoError(t, err)
			}
		})
	}
	for range 10 {
		link := "/v2/events?limit=1000&equipmentReference=" + container.Container +
			"&eventCreatedDateTime:gte=" + time.Now().UTC().Format(time.RFC3339Nano)
		response := clustertest.RequestHTTP(t, debtor.Nodes[0], debtor.Profile.Token, link, "")
		require.Equal(t, http.StatusOK, response.StatusCode, response.Body)
	}
}
