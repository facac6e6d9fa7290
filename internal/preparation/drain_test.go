package preparation_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/test/clustertest"
	"github.com/nerova-freight/ledger/test/knownbug"
)

// Each round of consensus that the backlog needs delays the container's new requests.
func TestPendingRequestsOfOneContainerShareTheirRoundsAfterAnOutage(t *testing.T) {
	t.Parallel()
	const requestCount = 10
	o := startOutage(t)
	for index := range requestCount {
		operation := fmt.Sprintf(`{"cancel": {"container": %q, "remark": "x"}}`, outageContainer)
		if index%2 == 0 {
			operation = fmt.Sprintf(`{"handoff": {"container": %q, "to": %q, "remark": "x"}}`, outageContainer, o.other.Name)
		}
		o.submitPending(o.sender.Nodes[0], fmt.Sprint("request", index), operation)
	}
	require.NoError(t, o.StartAndWait(t.Context(), o.other.Nodes...))
	o.waitOnAllNodes(fmt.Sprint("request", requestCount-1), http.StatusOK, "")
	entries := clustertest.RequestHTTP(t, o.sender.Nodes[0], o.sender.Profile.Token,
		"/v1/entries?view=shared&page_size=10000", "").Body
	roundCount := 0
	for slot := range strings.SplitSeq(entries, `"SLOT_HEADER"`) {
		if strings.Contains(slot, `"handoff"`) || strings.Contains(slot, `"cancel"`) {
			roundCount++
		}
	}
	require.Positive(t, roundCount)
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.LessOrEqual(t, roundCount, 2) })
}
