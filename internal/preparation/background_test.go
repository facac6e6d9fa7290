package preparation_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func TestManyUnorderedMovementsAndTheirRepetitionBlockNothing(t *testing.T) {
	clustertest.RunWritableRuleVersions(t, testManyUnorderedMovementsAndTheirRepetitionBlockNothing)
}

func testManyUnorderedMovementsAndTheirRepetitionBlockNothing(t *testing.T, ruleVersion int) {
	s := startConsortium(t, ruleVersion)(t)
	s.startAtPort()
	movements := make([]*nerovav1.Transaction, 10_000)
	for index := range movements {
		eventTime := formatDay(9 - float64(index)/2000)
		movements[index] = client.Movement(&client.Custody{Container: s.number, EventTime: eventTime})
	}
	id := client.NewRequestID()
	first, err := s.clients[port].SubmitWithID(t.Context(), id, movements...)
	require.NoError(t, err)
	require.Equal(t, nerovav1.Status_COMMITTED, first.Status)
	repeated, err := s.clients[port].SubmitWithID(t.Context(), id, movements...)
	require.NoError(t, err)
	require.Equal(t, first.Results[0].Position, repeated.Results[0].Position)
	s.commit(port, newHandoff(carrier, 0))
}

// handOffAfterOutage cuts port off during changeState, lets it send a handoff on day, and returns the rejection code.
func (s *scenario) handOffAfterOutage(receiver string, day float64, changeState func()) string {
	sender := s.Companies[slices.Index(companies, port)]
	require.NoError(s.t, s.Partition(s.t.Context(), sender.Nodes, s.ListOtherNodes(sender.Nodes)))
	changeState()
	id := client.NewRequestID()
	body := fmt.Sprintf(`{"request_id": %q, "timeout_ms": 100, "transactions":
		[{"handoff": {"container": %q, "to": %q, "event_time": %q}}]}`, id, s.number, receiver, formatDay(day))
	pending := clustertest.RequestHTTP(s.t, sender.Nodes[0], sender.Profile.Token, "/v1/submit", body)
	require.Equal(s.t, http.StatusAccepted, pending.StatusCode, pending.Body)
	require.NoError(s.t, s.ClearFaults(s.t.Context(), s.ListNodes()...))
	response, err := s.clients[port].SubmitWithID(s.t.Context(), id,
		client.Handoff(&client.Custody{Container: s.number, To: receiver, EventTime: formatDay(day)}))
	require.NoError(s.t, err)
	return response.Results[0].Code
}

func TestLaggingNodeJudgesEventTimesByThePresentState(t *testing.T) {
	clustertest.RunWritableRuleVersions(t, testLaggingNodeJudgesEventTimesByThePresentState)
}

func testLaggingNodeJudgesEventTimesByThePresentState(t *testing.T, ruleVersion int) {
	newScenario := startConsortium(t, ruleVersion)
	t.Run("valid handoff after a reversal", func(t *testing.T) {
		s := newScenario(t)
		s.startAtPort()
		s.commit(port, newHandoff(carrier, 9))
		proposal := s.commit(port, client.Correct(&client.Custody{Reverse: true}))
		require.Empty(t, s.handOffAfterOutage(customs, 5, func() {
			clustertest.Commit(t, s.clients[carrier],
				client.ConfirmCorrection(&client.Custody{Container: s.number, Reference: proposal.Position}))
		}))
	})
	t.Run("repeated report after a round of three companies", func(t *testing.T) {
		const minute = 1.0 / 24 / 60
		s := newScenario(t)
		s.commit(port, client.Register(&client.Custody{}), newHandoff(carrier, 1))
		require.Equal(t, custody.CodeStaleEvent, s.handOffAfterOutage(carrier, 1, func() {
			clustertest.Commit(t, s.clients[carrier],
				client.Handoff(&client.Custody{Container: s.number, To: customs, EventTime: formatDay(1 + 2*minute)}))
			clustertest.Commit(t, s.clients[customs],
				client.Handoff(&client.Custody{Container: s.number, To: port, EventTime: formatDay(1 + 4*minute)}))
		}))
	})
}

func TestPendingRequestIsSentAgainAfterItsPreparation(t *testing.T) {
	ctx, testCluster := t.Context(), clustertest.Start(t, cluster.Spec{CompanyCount: 2, NodeCount: 3})
	sender, other := testCluster.Companies[0], testCluster.Companies[1]
	follower, err := sender.WaitForRole(ctx, "follower")
	require.NoError(t, err)
	call := func(path, body string) clustertest.HTTPResponse {
		return clustertest.RequestHTTP(t, follower, sender.Profile.Token, path, body)
	}
	require.NoError(t, testCluster.Partition(ctx, sender.Nodes, other.Nodes))
	require.Eventually(t, func() bool {
		return call("/v1/submit", `{"request_id": "register", "timeout_ms": 100, "transactions":
			[{"register": {"container": "CSQU3054383", "seals": ["S1"]}}]}`).StatusCode == http.StatusAccepted
	}, clustertest.Timeout, 10*time.Millisecond)

	// The follower learns of its confirmation, but the request that it then sends is lost.
	peers := slices.DeleteFunc(slices.Clone(sender.Nodes), func(node *cluster.Node) bool { return node == follower })
	require.NoError(t, testCluster.PartitionOneWay(ctx, []*cluster.Node{follower}, peers))
	require.NoError(t, testCluster.ClearFaults(ctx, other.Nodes...))
	otherClient := clustertest.NewClient(t, other)
	for serialNumber := range 20 {
		clustertest.Commit(t, otherClient,
			client.Register(&client.Custody{Container: clustertest.FormatContainerNumber(serialNumber)}))
	}
	require.NoError(t, testCluster.ClearFaults(ctx, testCluster.ListNodes()...))
	require.Eventually(t, func() bool { return strings.Contains(call("/v1/requests/register", "").Body, "COMMITTED") },
		clustertest.Timeout, 10*time.Millisecond)
}

func TestPreparationEndsOnceTheProofsExceedTheRequestLimit(t *testing.T) {
	clustertest.RunWritableRuleVersions(t, testPreparationEndsOnceTheProofsExceedTheRequestLimit)
}

func testPreparationEndsOnceTheProofsExceedTheRequestLimit(t *testing.T, ruleVersion int) {
	s := startConsortium(t, ruleVersion)(t)
	s.startAtPort()
	remark := s.commit(port, client.Remark(&client.Custody{Remark: strings.Repeat("x", 1000)}))
	retraction := client.Retract(&client.Custody{Container: s.number, Reference: remark.Position})
	_, err := s.clients[port].Submit(t.Context(), slices.Repeat([]*nerovav1.Transaction{retraction}, 10_000)...)
	require.ErrorContains(t, err, "the proofs of the request exceed")
}
