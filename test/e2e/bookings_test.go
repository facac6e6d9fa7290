package e2e_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

const voyageKey = "voyage/042W"

func formatVoyage(freeSlotCount int) []byte {
	return fmt.Appendf(nil, `{"free_slots": %d}`, freeSlotCount)
}

// newBooking returns the transaction of the freight guide, for one slot.
func newBooking(voyageKey, bookingKey string) *nerovav1.Transaction {
	return client.Update(&nerovav1.Update{
		Increments: []*nerovav1.Increment{{Key: voyageKey, Field: "free_slots", By: -1, Min: new(int64(0))}},
		Puts:       []*nerovav1.Put{{Key: bookingKey, Value: []byte(`{"slots": 1}`)}},
	})
}

func TestFreightGuideBooksAVoyageToItsLastSlot(t *testing.T) {
	c := startTestCluster(t, cluster.Spec{CompanyCount: 1, NodeCount: 1}, useDefaultConfig)
	require.Regexp(t, `(?s)COMMITTED.*REJECTED .* below the minimum 0.*COMMITTED.*POSITION`+
		`.*slots": 0}.*slots": 1}.*slots": 3}.*slots": 3}.*listed  voyage/042W .*slots": 0}`,
		c.runGuideSection("Book a voyage to its last slot"))

	const cancellation = `{"transactions": [{"increment": {"key": "voyage/042W", "field": "free_slots", "by": 2}}]}`
	company := c.Companies[0]
	for _, call := range []struct{ target, body, expected string }{
		{"/v1/submit", cancellation, `"numbers":\[2\]`},
		{"/v1/record-versions/voyage/042W?page_size=2", "", `slots": 2}.*slots": 0}.*"next_page_token"`},
		{"/v1/record-changes?prefix=voyage/", "", `slots": 3}.*slots": 1}.*slots": 0}.*slots": 2}.*"at_end":true`},
	} {
		response := clustertest.RequestHTTP(t, company.Nodes[0], company.Profile.Token, call.target, call.body)
		require.Equal(t, http.StatusOK, response.StatusCode, response.Body)
		require.Regexp(t, call.expected, response.Body)
	}
}

func TestVoyageIsNeverOverbookedWhileLeadersAreKilled(t *testing.T) {
	const slotCount, clientCount, killCount = 600, 20, 3
	forEachEngine(t, cluster.Spec{CompanyCount: 1, NodeCount: 3}, func(c *testCluster) {
		company := c.Companies[0]
		sender, ctx := c.clients[company], c.t.Context()
		opening := c.commit(sender, client.Put(voyageKey, formatVoyage(slotCount)))[0].Position

		// The channel has no buffer, so the clients advance only while the loop below receives.
		results := make(chan *nerovav1.Result)
		var clients errgroup.Group
		for clientIndex := range clientCount {
			clients.Go(func() error {
				for number := 0; ; number++ {
					bookingKey := fmt.Sprintf("booking/%d/%d", clientIndex, number)
					response, err := sender.Submit(ctx, newBooking(voyageKey, bookingKey))
					if err != nil || response.Results[0].Code == "out_of_bounds" {
						return err
					}
					select {
					case results <- response.Results[0]:
					case <-ctx.Done():
					}
				}
			})
		}
		waitForClients := sync.OnceValue(clients.Wait)
		go func() {
			_ = waitForClients() // The error is checked below.
			close(results)
		}()
		positions := make([]string, slotCount)
		for result := range results {
			require.Equal(c.t, nerovav1.Status_COMMITTED, result.Status, result.Reason)
			freeSlotCount := result.Numbers[0]
			require.Empty(c.t, positions[freeSlotCount], "slot %d was sold twice", freeSlotCount)
			positions[freeSlotCount] = result.Position
			if freeSlotCount%(slotCount/killCount) == 2*clientCount {
				leader := c.findRole(company, "leader")
				require.NoError(c.t, c.Kill(c.newContext(), leader))
				c.startAndWaitUntilVoting(leader)
			}
		}
		require.NoError(c.t, waitForClients())
		require.NotContains(c.t, positions, "")
		bookings, err := sender.ListRecords(ctx,
			&nerovav1.ListRecordsRequest{Prefix: "booking/", PageSize: 2 * slotCount})
		require.NoError(c.t, err)
		require.Len(c.t, bookings.Records, slotCount)
		for _, node := range company.Nodes {
			c.requireVoyageVersions(node, append(positions, opening))
		}
		c.auditNode(company.Nodes[0])
	})
}

// requireVoyageVersions requires that the history and the feed of node show n free slots at positions[n].
func (c *testCluster) requireVoyageVersions(node *cluster.Node, positions []string) {
	reader := c.connectToNode(node)
	page, err := reader.ListRecordVersions(c.newContext(), &nerovav1.ListRecordVersionsRequest{
		Key: voyageKey, PageSize: uint32(2 * len(positions)), MinimumPosition: positions[0],
	})
	require.NoError(c.t, err)
	feed, err := reader.ListRecordChanges(c.newContext(), &nerovav1.ListRecordChangesRequest{
		Prefix: "voyage/", PageSize: uint32(2 * len(positions)),
	})
	require.NoError(c.t, err)
	slices.Reverse(feed.Changes)
	for _, versions := range [][]*nerovav1.Record{page.Versions, feed.Changes} {
		require.Len(c.t, versions, len(positions))
		for freeSlotCount, version := range versions {
			require.Equal(c.t, positions[freeSlotCount], version.Position)
			require.Equal(c.t, formatVoyage(freeSlotCount), version.Value)
		}
	}
}

func TestMirrorEqualsTheLedgerAtEachCursor(t *testing.T) {
	// Each transaction deletes a key and increments the first and the last, which are on different pages of the list.
	const keyCount, lastAmount = 2500, 6
	c := startTestCluster(t, cluster.Spec{CompanyCount: 1, NodeCount: 3}, useDefaultConfig)
	company := c.Companies[0]
	sender := c.clients[company]
	transactions := []*nerovav1.Transaction{client.Put("yard/a", []byte("0")), client.Put("yard/z", []byte("0"))}
	for index := range keyCount {
		transactions = append(transactions, client.Put(fmt.Sprint("yard/m", index), []byte("0")))
	}
	c.commit(sender, transactions...)
	mirror, amount := map[string]string{}, 0
	for page, err := range sender.WatchRecords(c.newContext(), "yard/", "") {
		require.NoError(t, err)
		for _, change := range page.Changes {
			mirror[change.Key] = string(change.Value)
			if change.GetDeleted() {
				delete(mirror, change.Key)
			}
		}
		if page.Cursor != "" {
			require.Equal(t, mirror["yard/a"], mirror["yard/z"])
			require.Equal(t, mirror["yard/a"], fmt.Sprint(keyCount+2-len(mirror)))
		}
		if mirror["yard/a"] == fmt.Sprint(lastAmount) {
			break
		}
		if amount == lastAmount-1 {
			require.NoError(t, c.Kill(c.newContext(), c.findRole(company, "leader")))
		}
		if amount < lastAmount {
			c.commit(sender, client.Update(&nerovav1.Update{
				Increments: []*nerovav1.Increment{
					{Key: "yard/a", By: 1}, {Key: "yard/z", By: 1}, {Key: "yardstick", By: 1},
				},
				Deletes: []*nerovav1.Delete{{Key: fmt.Sprint("yard/m", amount)}},
			}))
			amount++
		}
	}
}

// BenchmarkBookings measures 200 sequential callers, each with an SDK client of its own, on a company of five nodes.
func BenchmarkBookings(b *testing.B) {
	const clientCount, slotCount = 200, 1_000_000_000
	company := clustertest.Start(b, cluster.Spec{CompanyCount: 1, NodeCount: 5}).Companies[0]
	var senders []*client.Client
	for range clientCount {
		senders = append(senders, clustertest.NewClient(b, company))
	}
	for _, voyageCount := range []int{5000, 4} {
		var puts []*nerovav1.Transaction
		for index := range voyageCount {
			puts = append(puts, client.Put(fmt.Sprint("voyage/", index), formatVoyage(slotCount)))
		}
		clustertest.Commit(b, senders[0], puts...)
		b.Run(fmt.Sprint("voyages=", voyageCount), func(b *testing.B) {
			var callers errgroup.Group
			var startedCount atomic.Int64
			for _, sender := range senders {
				callers.Go(func() error {
					for startedCount.Add(1) <= int64(b.N) {
						response, err := sender.Submit(b.Context(), newBooking(
							fmt.Sprint("voyage/", rand.IntN(voyageCount)), fmt.Sprint("booking/", rand.Uint64())))
						if response.GetStatus() != nerovav1.Status_COMMITTED {
							return errors.Join(fmt.Errorf("the booking did not commit: %v", response), err)
						}
					}
					return nil
				})
			}
			require.NoError(b, callers.Wait())
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "bookings/s")
		})
	}
}
