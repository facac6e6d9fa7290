package preparation_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/test/knownbug"
)

// abortByBlockedConfirmation returns the results of port's atomic request of a movement and of the confirmation of a
// reversal that a hold blocks.
func (s *scenario) abortByBlockedConfirmation() []*nerovav1.Result {
	s.startAtPort()
	reversal := s.commit(carrier, client.Correct(&client.Custody{Reverse: true}))
	s.commit(customs, client.Hold(&client.Custody{}))
	results, err := s.trySubmitAtomic(port,
		newMovement("INSP", 0), client.ConfirmCorrection(&client.Custody{Reference: reversal.Position}))
	require.NoError(s.t, err)
	require.Equal(s.t, []string{contract.CodeAtomicAborted, custody.CodeOnHold},
		[]string{results[0].Code, results[1].Code})
	return results
}

func TestAtomicRequestCommitsIfAReleaseOvertakesIt(t *testing.T) {
	s := startConsortium(t, consortium.RuleVersion4)(t)
	results := s.abortByBlockedConfirmation()
	require.Contains(t, results[0].Reason, "transactions[1]")
	s.commit(customs, client.Release(&client.Custody{}))
	var calls []*nerovav1.Transaction
	for index, result := range results {
		require.Equal(t, contract.AtomicPosition{Index: uint64(index), Count: 2}, s.readOperation(result).Atomic)
		call := &nerovav1.ContractCall{Contract: custody.Name, Shared: true, Payload: s.readPayload(result)}
		calls = append(calls, &nerovav1.Transaction{Operation: &nerovav1.Transaction_Call{Call: call}})
	}
	response, err := s.clients[port].Submit(t.Context(), calls...)
	require.NoError(t, err)
	require.Equal(t, nerovav1.Status_COMMITTED, response.Status, response)
	s.requireReaders(response.Results[0], port, carrier)
}

func TestRequestThatABlockedConfirmationAbortsReachesNoGiver(t *testing.T) {
	runFromRuleVersion4(t, testRequestThatABlockedConfirmationAbortsReachesNoGiver)
}

func testRequestThatABlockedConfirmationAbortsReachesNoGiver(t *testing.T, ruleVersion int) {
	s := startConsortium(t, ruleVersion)(t)
	readers := s.listReaders(s.abortByBlockedConfirmation()[0])
	knownbug.ExpectFailureIf(t, s.isBeforeVersion5(), func(t require.TestingT) {
		require.Equal(t, []string{port}, readers)
	})
}
