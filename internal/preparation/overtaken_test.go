package preparation_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// allowHolds gives each of names the role customs, which prepareOvertaken needs.
func (s *scenario) allowHolds(names ...string) {
	for _, name := range names {
		for _, voter := range s.Companies[:3] {
			clustertest.RunCommand(s.t, s.Cluster,
				"governance", "set", name, "--roles", consortium.RoleCustoms, "--wait", "1m", "--profile", voter.ProfileFile)
		}
		require.Eventually(s.t, func() bool {
			return !slices.ContainsFunc(companies, func(company string) bool {
				config, err := cluster.FetchConfig(s.t.Context(), s.clients[company], true)
				return err != nil || !config.GetActiveMember(name).HasRole(consortium.RoleCustoms)
			})
		}, clustertest.Timeout, 10*time.Millisecond)
	}
}

// prepareOvertaken returns the result of transaction after a hold has overtaken it. Its payload is as prepared for the
// present state, and has not run. The hold precedes it in the request, and is encrypted, so that the node ignores it.
func (s *scenario) prepareOvertaken(sender string, transaction *nerovav1.Transaction) *nerovav1.Result {
	hold := custody.Operation{Kind: custody.KindHold, Container: s.number, HoldScope: custody.HoldAll}
	hold.Event.Remark = "scan"
	payload, err := hold.AppendSealed(nil, custody.Sender{}, &custody.GroupKey{}, custody.KeyReference{KeyIndex: 1})
	require.NoError(s.t, err)
	call := &nerovav1.ContractCall{Contract: custody.Name, Shared: true, Payload: payload}
	_, arguments := transaction.GetCustody()
	arguments.Container = s.number
	response, err := s.clients[sender].Submit(s.t.Context(),
		&nerovav1.Transaction{Operation: &nerovav1.Transaction_Call{Call: call}}, transaction)
	require.NoError(s.t, err)
	expectedCode := custody.CodeOnHold
	if transaction.GetCorrect() != nil {
		expectedCode = custody.CodeNotCorrectable // Under a hold, it needs a proof.
	}
	require.Equal(s.t, expectedCode, response.Results[1].Code)
	s.commit(sender, client.Release(&client.Custody{}))
	return response.Results[1]
}

func TestMovementStaysOutOfACustodyWithAnotherGiver(t *testing.T) {
	runUnderEachRuleVersion(t, testMovementStaysOutOfACustodyWithAnotherGiver)
}

func testMovementStaysOutOfACustodyWithAnotherGiver(t *testing.T, ruleVersion int) {
	newScenario := startConsortium(t, ruleVersion)
	newScenario(t).allowHolds(port)
	t.Run("open offer", func(t *testing.T) {
		s := newScenario(t)
		s.startAtPort()
		s.commit(port, newHandoff(rival, 0))
		// The condition that the node adds must not reject the holder's own concurrent movements.
		s.submitPipelined(port, newMovement("INSP", 0), client.Movement(&client.Custody{}), newMovement("INSP", 0),
			newMovement("INSP", 0))
		movement := s.prepareOvertaken(port, newMovement("GTOT", 0))
		s.commit(rival, client.Accept(&client.Custody{}), newHandoff(port, 0))
		require.Equal(t, custody.CodeReadersChanged, s.resubmitPayload(port, movement))
	})
	t.Run("receive in the same request", func(t *testing.T) {
		s := newScenario(t)
		s.commit(carrier, client.Register(&client.Custody{}))
		results := s.submit(port, client.Receive(&client.Custody{}), newMovement("GTOT", 0))
		s.requireReaders(results[1], port, carrier)
		s.commit(port, newHandoff(customs, 0))
		s.setAgreement(customs, client.Agree(&client.Custody{Company: port, ReceiverReports: true}))
		require.Empty(t, s.resubmitPayload(port, results[0]))
		require.Equal(t, custody.CodeReadersChanged, s.resubmitPayload(port, results[1]))
	})
}

func TestMovementOvertakenByAReceiversReportHasItsPresentGiver(t *testing.T) {
	runUnderEachRuleVersion(t, testMovementOvertakenByAReceiversReportHasItsPresentGiver)
}

func testMovementOvertakenByAReceiversReportHasItsPresentGiver(t *testing.T, ruleVersion int) {
	s := startConsortium(t, ruleVersion)(t)
	s.startAtPort()
	s.setAgreement(port, client.Agree(&client.Custody{Company: customs, ReceiverReports: true}))
	s.allowHolds(port)
	movement := s.prepareOvertaken(port, newMovement("GTOT", 0))
	s.commit(customs, client.Receive(&client.Custody{}), newHandoff(port, 0))
	code := s.resubmitPayload(port, movement)
	require.NotEmpty(t, code, "it is encrypted for carrier")
}

func TestFormerPrefixOwnerReadsNoOvertakenHandoff(t *testing.T) {
	runUnderEachRuleVersion(t, testFormerPrefixOwnerReadsNoOvertakenHandoff)
}

func testFormerPrefixOwnerReadsNoOvertakenHandoff(t *testing.T, ruleVersion int) {
	s := startConsortium(t, ruleVersion)(t)
	s.commit(carrier, client.Register(&client.Custody{}))
	s.setPrefix(rival, true)
	s.allowHolds(carrier)
	handoff := s.prepareOvertaken(carrier, newSealedHandoff(port))
	s.setPrefix(rival, false)
	call := &nerovav1.ContractCall{Contract: custody.Name, Shared: true, Payload: s.readPayload(handoff)}
	response, err := s.clients[carrier].Submit(t.Context(),
		&nerovav1.Transaction{Operation: &nerovav1.Transaction_Call{Call: call}})
	require.NoError(t, err)
	readers := s.listReaders(response.Results[0])
	require.NotContains(t, readers, rival)
}
