package preparation_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/test/clustertest"
)

func TestPendingAnswerFollowsTheDeferralOnASlowDisk(t *testing.T) {
	t.Parallel()
	o := startOutage(t)
	require.NoError(t, o.SetDiskDelay(t.Context(), 600*time.Millisecond, o.sender.Nodes...))
	node, body := o.sender.Nodes[0], formatSubmission("slow", fmt.Sprintf(remarkFormat, outageContainer, ""))
	require.Eventually(t, func() bool {
		response := clustertest.RequestHTTP(t, node, o.sender.Profile.Token, "/v1/submit", body)
		return response.StatusCode == http.StatusAccepted && !strings.Contains(response.Body, "not in the company's log")
	}, clustertest.Timeout, 10*time.Millisecond)
	require.NoError(t, o.CutPower(t.Context(), o.sender.Nodes...))
	require.NoError(t, o.ClearFaults(t.Context(), o.sender.Nodes...))
	require.NoError(t, o.Up(t.Context()))
	o.waitOnAllNodes("slow", http.StatusOK, "COMMITTED")
}
