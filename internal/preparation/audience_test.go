package preparation_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func TestPayloadsListTheParticipantsThatReadTheirEvent(t *testing.T) {
	t.Parallel()
	s, participant := startWithParticipant(t, consortium.RuleVersion6)
	requireIDCount := func(expected int, result *nerovav1.Result) *nerovav1.Result {
		t.Helper()
		require.Len(t, s.readOperation(result).ReaderIDs, expected)
		return result
	}
	s.commit(carrier, client.Register(&client.Custody{}))
	requireIDCount(0, s.commit(carrier, newSealedHandoff(participant)))
	handoff := requireIDCount(0, s.commit(participant, newSealedHandoff(port)))
	movement := requireIDCount(1, s.commit(port, newMovement("GTIN", 0)))
	requireIDCount(1, s.commit(port, client.Retract(&client.Custody{Reference: movement.Position})))
	publicMovement := requireIDCount(0, s.commit(port, client.Movement(&client.Custody{EventType: "INSP"})))
	requireIDCount(1, s.commit(port, newSealCorrection(publicMovement.Position)))
	requireIDCount(1, s.commit(port, client.Retract(&client.Custody{Reference: publicMovement.Position})))
	requireIDCount(1, s.commit(port, newDisclosure(handoff, customs)))

	later := requireIDCount(0, s.commit(port, newSealedHandoff(carrier)))
	requireIDCount(0, s.commit(port, newDisclosure(later, participant)))
	requireIDCount(1, s.commit(port, client.Correct(&client.Custody{Reverse: true})))
}

func TestOneRequestEditsManyMovementsOfTwoLongHistories(t *testing.T) {
	t.Parallel()
	const movementCount, editCount = 8000, 600
	s, _ := startWithParticipant(t, consortium.RuleVersion6)
	numbers := []string{clustertest.FormatContainerNumber(1), clustertest.FormatContainerNumber(2)}
	submit := func(count int, newTransaction func(*client.Custody) *nerovav1.Transaction, fill func(int, *client.Custody),
	) []*nerovav1.Result {
		var transactions []*nerovav1.Transaction
		for index := range count {
			operation := &client.Custody{Container: numbers[index%2]}
			fill(index, operation)
			transactions = append(transactions, newTransaction(operation))
		}
		response, err := s.clients[port].Submit(t.Context(), transactions...)
		require.NoError(t, err)
		for _, result := range response.Results {
			require.Empty(t, result.Code, result.Reason)
		}
		return response.Results
	}
	submit(len(numbers), client.Register, func(int, *client.Custody) {})
	movements := submit(editCount, client.Movement, func(_ int, movement *client.Custody) {
		movement.EventType, movement.Remark = "INSP", "dent"
	})
	submit(movementCount, client.Movement, func(_ int, movement *client.Custody) { movement.EventType = "INSP" })

	submit(editCount, client.Disclose, func(index int, disclosure *client.Custody) {
		disclosure.Reference, disclosure.To = movements[index].Position, customs
	})
	submit(editCount, client.Correct, func(index int, correction *client.Custody) {
		correction.Reference, correction.Remark = movements[index].Position, "hole"
	})
	submit(editCount, client.Retract, func(index int, retraction *client.Custody) {
		retraction.Reference = movements[index].Position
	})
}
