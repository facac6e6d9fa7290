package importer_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// connectToEachNode returns one client for each node of company.
func connectToEachNode(t *testing.T, company *cluster.Company) (clients []*client.Client) {
	profile, err := client.LoadProfile(company.ProfileFile)
	require.NoError(t, err)
	for index := range profile.Nodes {
		single := *profile
		single.Nodes = profile.Nodes[index : index+1]
		connected, err := client.New(&single, client.Options{})
		require.NoError(t, err)
		t.Cleanup(func() { _ = connected.Close() })
		clients = append(clients, connected)
	}
	return clients
}

func TestCopiesOfAReportCommitOnce(t *testing.T) {
	m := connectMembers(t, clustertest.Start(t, cluster.Spec{CompanyCount: 4, NodeCount: 2, RuleVersion: 3}))
	senders := connectToEachNode(t, m.Companies[0])
	m.runTrip(t, "at several nodes at once, and in one request", func(r *trip) {
		movement := client.Movement(&client.Custody{
			Container: r.number, EventType: "GTOT", EventTime: "2026-07-01T08:00Z", OutsideParty: "Janssen",
		})
		var group sync.WaitGroup
		for _, sender := range senders {
			group.Go(func() {
				_, err := sender.Submit(r.t.Context(), movement, movement)
				assert.NoError(r.t, err)
			})
		}
		group.Wait()
		r.waitForMembers(r.carrier)
		require.Len(r.t, r.listEvents(), 1)
	})
	m.runTrip(t, "at another node after a quick cycle", func(r *trip) {
		handoff := &client.Custody{To: "port1", EventTime: time.Now().Format(time.RFC3339), Seals: []string{"007"}}
		r.commit(senders[0], client.Handoff, handoff)
		r.commit(r.port, client.Handoff, &client.Custody{To: "carrier2", EventTime: handoff.EventTime})
		r.commit(r.competitor, client.Handoff, &client.Custody{To: "carrier1", EventTime: handoff.EventTime})
		r.requireRejection("stale_event", senders[1], client.Handoff, handoff)
	})
	m.runTrip(t, "a handoff before the holder's gate-in", func(r *trip) {
		r.commit(r.carrier, client.Movement, &client.Custody{EventType: "GTIN", EventTime: "2026-07-03T08:00Z"})
		r.requireRejection("stale_event", senders[1], client.Handoff,
			&client.Custody{To: "port1", EventTime: "2026-07-02T08:00Z"})
	})
}
