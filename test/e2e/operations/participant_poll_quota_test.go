package operations

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/test/clustertest"
)

func TestDCSAPollOfAParticipantOverItsQuotaIsAnswered(t *testing.T) {
	t.Parallel()
	testCluster := clustertest.Start(t, participantSpec)
	participant := testCluster.Companies[4]
	enactChange(t, testCluster, testCluster.Companies[:3], "set", participant.Name, "--quota", "1")
	registerFleet(t, participant, 2000)
	link := "/v2/events?eventCreatedDateTime:gte=" + time.Now().UTC().Format(time.RFC3339Nano)
	response := clustertest.RequestHTTP(t, participant.Nodes[0], participant.Profile.Token, link, "")
	require.Equal(t, http.StatusOK, response.StatusCode, response.Body)
}
