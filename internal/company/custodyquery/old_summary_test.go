package custodyquery_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/governance"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func TestFeedReplacesASummaryThatAnEarlierReleaseGave(t *testing.T) {
	const movementTime, correctedTime = "2026-07-03T00:00:00Z", "2026-07-10T00:00:00Z"
	started := clustertest.Start(t, cluster.Spec{CompanyCount: 4, NodeCount: 1, RuleVersion: consortium.RuleVersion4})
	carrier, port := clustertest.NewClient(t, started.Companies[0]), clustertest.NewClient(t, started.Companies[2])
	ctx, number := t.Context(), clustertest.FormatContainerNumber(1)
	registration := clustertest.Commit(t, carrier,
		client.Register(&client.Custody{Container: number, EventTime: "2026-07-01T00:00:00Z"}))
	clustertest.Commit(t, carrier, client.Handoff(&client.Custody{Container: number, To: "port1"}))
	clustertest.Commit(t, port,
		client.Movement(&client.Custody{Container: number, EventType: "GTIN", EventTime: movementTime}))
	correction := &client.Custody{Container: number, Reference: registration.Position, EventTime: correctedTime}
	cursor := clustertest.Commit(t, carrier, client.Correct(correction)).Position
	list, err := carrier.ListContainers(ctx, &nerovav1.ListContainersRequest{MinimumPosition: cursor})
	require.NoError(t, err)
	require.Equal(t, movementTime, list.Containers[0].HeldSince.AsTime().Format(time.RFC3339))

	readHeldSince := func(t require.TestingT) string {
		heldSince := correctedTime // A reader has this value and cursor from a node of release 0.4.0.
		page, err := carrier.ListEntries(ctx,
			&nerovav1.ListEntriesRequest{View: nerovav1.View_EVENTS, After: cursor, MinimumPosition: cursor})
		require.NoError(t, err)
		for _, entry := range page.Entries {
			if summary := entry.Change.Summary; summary != nil {
				heldSince = summary.HeldSince.AsTime().Format(time.RFC3339)
			}
		}
		return heldSince
	}
	voters := []*client.Client{carrier, port, clustertest.NewClient(t, started.Companies[1])}
	config, err := cluster.FetchConfig(ctx, carrier, true)
	require.NoError(t, err)
	change := &governance.Change{RuleVersion: consortium.RuleVersion5}
	require.NoError(t, cluster.ApproveChange(ctx, voters, config.Epoch, change))
	require.EventuallyWithT(t, func(t *assert.CollectT) { assert.Equal(t, movementTime, readHeldSince(t)) },
		clustertest.Timeout, 20*time.Millisecond)
}
