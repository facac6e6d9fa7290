package e2e_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
)

func TestRequestsRunOnceUntilTheirIDsExpire(t *testing.T) {
	const window = 5 * time.Second
	c := startTestCluster(t, cluster.Spec{CompanyCount: 1, NodeCount: 3}, func(_ *cluster.Node, text string) string {
		return strings.Replace(text, "24h0m0s", window.String(), 1)
	})
	company := c.Companies[0]
	submit := func(id string) (position string, err error) {
		response, err := c.clients[company].SubmitWithID(c.newContext(), id, client.Put("key", nil))
		if err != nil {
			return "", err
		}
		return response.Results[0].Position, nil
	}
	c.commit(c.clients[company], client.Put("key", nil)) // A UUIDv7 would age while the company starts.
	startTime, datedID := time.Now(), client.NewRequestID()
	datedPosition, err := submit(datedID)
	require.NoError(t, err)
	namedPosition, err := submit("named")
	require.NoError(t, err)

	ticker := time.NewTicker(pollInterval)
	defer ticker.Stop()
	for position := namedPosition; position == namedPosition; <-ticker.C {
		require.Less(t, time.Since(startTime), recoveryTimeout, "the named id never expired")
		position, err = submit("named")
		require.NoError(t, err)
	}
	require.GreaterOrEqual(t, time.Since(startTime), window)

	require.NoError(t, c.RestartInTurn(c.newContext(), company.Nodes...))
	// A dated id expires with the bucket of its date, which can be later.
	position, err := submit(datedID)
	for ; position == datedPosition; <-ticker.C {
		require.Less(t, time.Since(startTime), recoveryTimeout, "the dated id never expired")
		position, err = submit(datedID)
	}
	require.ErrorContains(t, err, "has expired", "first at %s, then at %s", datedPosition, position)
}
