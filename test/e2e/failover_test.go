package e2e_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/testing/bench/ledgerbench"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
)

const (
	inFlightRequestCount = 20
	handoffsPerRequest   = 50
)

// TestLeaderDiesWithHandoffsInFlightAndItsVoteNeeded kills f companies, so that
// every other vote is needed, and then the leader of the origin, of a voter and
// of the proposer, each with 1,000 handoffs in flight.
func TestLeaderDiesWithHandoffsInFlightAndItsVoteNeeded(t *testing.T) {
	forEachEngine(t, getFlagSpec(), func(c *testCluster) {
		liveCompanies := c.Companies[:len(c.Companies)-c.getFaultCount()]
		for _, company := range c.Companies[len(liveCompanies):] {
			require.NoError(c.t, c.Kill(c.newContext(), company.Nodes...))
		}
		for _, role := range []string{"origin", "voter", "proposer"} {
			proposer, err := ledgerbench.FindProposer(c.newContext(), c.clients[liveCompanies[0]])
			require.NoError(c.t, err)
			// A proposer that is down is about to be replaced by the first company.
			proposerIndex := max(slices.IndexFunc(liveCompanies, func(company *cluster.Company) bool {
				return company.Name == proposer
			}), 0)
			companyByRole := map[string]*cluster.Company{}
			for offset, name := range []string{"proposer", "origin", "voter"} {
				companyByRole[name] = liveCompanies[(proposerIndex+offset)%len(liveCompanies)]
			}
			c.t.Logf("killing the leader of the %s, %s", role, companyByRole[role].Name)
			c.killLeaderWithHandoffsInFlight(role, companyByRole["origin"], companyByRole[role], liveCompanies)
		}
		for _, company := range liveCompanies {
			response, err := c.clients[company].ListEvidence(c.newContext(), &nerovav1.ListEvidenceRequest{Linearizable: true})
			require.NoError(c.t, err)
			require.Empty(c.t, response.Evidence)
		}
	})
}

func (c *testCluster) killLeaderWithHandoffsInFlight(
	prefix string, origin, victim *cluster.Company, liveCompanies []*cluster.Company,
) {
	others := slices.DeleteFunc(slices.Clone(liveCompanies), func(company *cluster.Company) bool {
		return company == origin
	})
	var registers, handoffs []*nerovav1.Transaction
	for index := range inFlightRequestCount * handoffsPerRequest {
		container := fmt.Sprintf("%s%d", prefix, index)
		registers = append(registers, client.Register(&client.Custody{Container: container, AsMarked: true}))
		handoffs = append(handoffs, client.Handoff(&client.Custody{Container: container, To: others[0].Name}))
	}
	sender := c.clients[origin]
	c.commit(sender, registers...)

	// The leader still receives and persists its votes, but no other company hears them.
	leader := c.findRole(victim, cluster.RoleLeader)
	require.NoError(c.t, c.PartitionOneWay(c.newContext(), victim.Nodes, c.ListOtherNodes(victim.Nodes)))
	var submits errgroup.Group
	responses := make([]*nerovav1.SubmitResponse, inFlightRequestCount)
	for index := range responses {
		requestID, ctx := client.NewRequestID(), c.newContext()
		submits.Go(func() (err error) {
			responses[index], err = sender.SubmitWithID(ctx, requestID,
				handoffs[index*handoffsPerRequest:][:handoffsPerRequest]...)
			return err
		})
		require.Eventually(c.t, func() bool {
			response, err := sender.GetRequest(ctx, &nerovav1.GetRequestRequest{RequestId: requestID})
			return err == nil && response.Status == nerovav1.Status_PENDING
		}, recoveryTimeout, pollInterval)
	}
	require.NoError(c.t, c.Kill(c.newContext(), leader))
	require.NoError(c.t, c.ClearFaults(c.newContext(), c.ListNodes()...))
	require.NoError(c.t, submits.Wait())

	positions := map[string]bool{}
	for _, response := range responses {
		require.Equal(c.t, nerovav1.Status_COMMITTED, response.Status)
		for _, result := range response.Results {
			require.EqualValues(c.t, 2, result.Version)
			positions[result.Position] = true
		}
	}
	require.Len(c.t, positions, len(handoffs))
	c.startAndWaitUntilVoting(leader)
	// A handoff that was applied twice would leave a rejected entry.
	lastPosition := c.commit(sender, client.Remark(&client.Custody{Container: prefix + "0", Remark: "end"}))[0].Position
	for _, entry := range c.listEntries(c.clients[others[0]], nerovav1.View_SHARED, lastPosition) {
		require.Empty(c.t, entry.GetResult().GetCode(), "entry %s", entry.Position)
	}
}

// listEntries returns a whole view, with the stored bytes, through at least minimumPosition.
func (c *testCluster) listEntries(
	reader *client.Client, view nerovav1.View, minimumPosition string,
) (entries []*nerovav1.Entry) {
	for request := (&nerovav1.ListEntriesRequest{
		View: view, IncludeRaw: true, PageSize: 1000, MinimumPosition: minimumPosition,
	}); ; {
		page, err := reader.ListEntries(c.newContext(), request)
		require.NoError(c.t, err)
		if entries, request.After = append(entries, page.Entries...), page.Cursor; page.AtEnd {
			return entries
		}
	}
}
