package preparation_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/test/knownbug"
)

func TestMovementStaysOutOfACustodyWithAnotherGiver(t *testing.T) {
	runFromRuleVersion4(t, testMovementStaysOutOfACustodyWithAnotherGiver)
}

func testMovementStaysOutOfACustodyWithAnotherGiver(t *testing.T, ruleVersion int) {
	newScenario := startConsortium(t, ruleVersion)
	t.Run("open offer", func(t *testing.T) {
		s := newScenario(t)
		s.startAtPort()
		s.commit(port, newHandoff(rival, 0))
		// The version that the node adds must not reject the holder's own concurrent movements.
		s.submitPipelined(port, newMovement("INSP", 0), client.Movement(&client.Custody{}), newMovement("INSP", 0),
			newMovement("INSP", 0))
		movement := s.prepareBlocked(port, newMovement("GTOT", 0))[0]
		s.commit(rival, client.Accept(&client.Custody{}), newHandoff(port, 0))
		expectedCode := custody.CodeReadersChanged
		if ruleVersion < consortium.RuleVersion5 {
			expectedCode = custody.CodeVersionMismatch
		}
		require.Equal(t, expectedCode, s.resubmitPayload(port, movement))
	})
	t.Run("receive in the same request", func(t *testing.T) {
		s := newScenario(t)
		s.commit(carrier, client.Register(&client.Custody{}))
		results := s.submit(port, client.Receive(&client.Custody{}), newMovement("GTOT", 0))
		s.requireReaders(results[1], port, carrier)
		s.commit(port, newHandoff(customs, 0))
		if ruleVersion < consortium.RuleVersion5 {
			require.Equal(t, custody.CodeNotHolder, s.resubmitPayload(port, results[0]))
			return
		}
		s.setAgreement(customs, client.Agree(&client.Custody{Company: port, ReceiverReports: true}))
		require.Empty(t, s.resubmitPayload(port, results[0]))
		require.Equal(t, custody.CodeReadersChanged, s.resubmitPayload(port, results[1]))
	})
}

func TestMovementOvertakenByAReceiversReportHasItsPresentGiver(t *testing.T) {
	runFromRuleVersion4(t, testMovementOvertakenByAReceiversReportHasItsPresentGiver)
}

func testMovementOvertakenByAReceiversReportHasItsPresentGiver(t *testing.T, ruleVersion int) {
	s := startConsortium(t, ruleVersion)(t)
	s.startAtPort()
	s.setAgreement(port, client.Agree(&client.Custody{Company: customs, ReceiverReports: true}))
	movement := s.prepareBlocked(port, newMovement("GTOT", 0))[0]
	s.commit(customs, client.Receive(&client.Custody{}), newHandoff(port, 0))
	code := s.resubmitPayload(port, movement)
	knownbug.ExpectFailureIf(t, s.isBeforeVersion5(), func(t require.TestingT) {
		require.NotEmpty(t, code, "it is encrypted for carrier")
	})
}

func TestFormerPrefixOwnerReadsNoOvertakenHandoff(t *testing.T) {
	runFromRuleVersion4(t, testFormerPrefixOwnerReadsNoOvertakenHandoff)
}

func testFormerPrefixOwnerReadsNoOvertakenHandoff(t *testing.T, ruleVersion int) {
	s := startConsortium(t, ruleVersion)(t)
	s.commit(carrier, client.Register(&client.Custody{}))
	s.setPrefix(rival, true)
	handoff := s.prepareBlocked(carrier, newSealedHandoff(port))[0]
	s.setPrefix(rival, false)
	call := &nerovav1.ContractCall{Contract: custody.Name, Shared: true, Payload: s.readPayload(handoff)}
	response, err := s.clients[carrier].Submit(t.Context(),
		&nerovav1.Transaction{Operation: &nerovav1.Transaction_Call{Call: call}})
	require.NoError(t, err)
	readers := s.listReaders(response.Results[0])
	knownbug.ExpectFailureIf(t, s.isBeforeVersion5(), func(t require.TestingT) {
		require.NotContains(t, readers, rival)
	})
}

// The node sends no further disclosure for a payload that is already encrypted, as if it had stopped after the commit.
func TestOvertakenCorrectionReachesTheRecipientIfItsNodeStops(t *testing.T) {
	s := startConsortium(t, consortium.RuleVersion4)(t)
	s.startAtPort()
	movement := s.commit(port, newMovement("GTOT", 2))
	correction := s.commit(port, newSealCorrection(movement.Position))
	s.commit(carrier, newDisclosure(movement, customs))
	require.Empty(t, s.resubmitPayload(port, correction))
	s.commit(customs, client.Remark(&client.Custody{Remark: "follows the correction", Visibility: "public"}))
	seals := s.getEvent(customs, movement).Seals
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, []string{"S2"}, seals) })
}
