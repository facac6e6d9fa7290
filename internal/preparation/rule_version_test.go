package preparation_test

import (
	"fmt"
	"net/http"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func TestRequestOfRuleVersion1IsRefusedAtItsOwnTimeoutInAnOutage(t *testing.T) {
	o := startOutageWithVersion(t, consortium.RuleVersion1)
	node, token := o.sender.Nodes[0], o.sender.Profile.Token
	remark := fmt.Sprintf(remarkFormat, outageContainer, "")
	var first sync.WaitGroup
	defer first.Wait()
	first.Go(func() {
		body := fmt.Sprintf(`{"request_id": "first", "timeout_ms": 10000, "transactions": [%s]}`, remark)
		clustertest.RequestHTTP(t, node, token, "/v1/submit", body)
	})
	o.waitForStatus(node, "/v1/requests/first", "", http.StatusAccepted, "")

	second := clustertest.RequestHTTP(t, node, token, "/v1/submit", formatSubmission("second", remark))
	require.Equal(t, http.StatusServiceUnavailable, second.StatusCode, second.Body)
	require.Equal(t, http.StatusNotFound, clustertest.RequestHTTP(t, node, token, "/v1/requests/second", "").StatusCode)
	require.Equal(t, http.StatusAccepted, clustertest.RequestHTTP(t, node, token, "/v1/requests/first", "").StatusCode,
		"the second request has waited for the timeout of the first")
	require.NoError(t, o.StartAndWait(t.Context(), o.other.Nodes...))
}
