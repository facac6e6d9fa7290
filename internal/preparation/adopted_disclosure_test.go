package preparation_test

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// The end of the outage releases both requests at once, so one overtakes the other.
func TestAdoptedRequestSendsItsMissedDisclosure(t *testing.T) {
	s := startConsortium(t, consortium.RuleVersion4)(t)
	s.commit(carrier, client.Register(&client.Custody{}), newHandoff(rival, 1))
	movement := s.commit(rival, newMovement("GTIN", 2))
	stoppedNodes := slices.Concat(s.getCompany(port).Nodes, s.getCompany(customs).Nodes)
	require.NoError(t, s.Stop(t.Context(), stoppedNodes...))
	var senders []*outage
	for sender, transaction := range map[string]string{
		rival:   `{"correct": {"container": %q, "reference": %q, "seals": ["S2"]}}`,
		carrier: `{"disclose": {"container": %q, "reference": %q, "to": "port1"}}`,
	} {
		o := &outage{Cluster: s.Cluster, t: t, sender: s.getCompany(sender)}
		o.submitPending(o.sender.Nodes[0], "edit", fmt.Sprintf(transaction, s.number, movement.Position))
		senders = append(senders, o)
	}
	for _, o := range senders {
		require.NoError(t, s.Kill(t.Context(), o.sender.Nodes...))
		require.NoError(t, s.StartAndWait(t.Context(), o.sender.Nodes...))
	}
	require.NoError(t, s.StartAndWait(t.Context(), stoppedNodes...))
	for _, o := range senders {
		o.waitOnAllNodes("edit", http.StatusOK, "COMMITTED")
	}
	require.Eventually(t, func() bool {
		history, err := s.clients[port].GetHistory(t.Context(), &nerovav1.GetHistoryRequest{Container: s.number})
		return err == nil && slices.ContainsFunc(history.Entries, func(entry *nerovav1.Entry) bool {
			return entry.Position == movement.Position && slices.Contains(entry.CustodyStatus.Event.GetSeals(), "S2")
		})
	}, clustertest.Timeout, 10*time.Millisecond)
}
