package preparation_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/custody"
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

func TestRequestThatABlockedConfirmationAbortsReachesNoGiver(t *testing.T) {
	runUnderEachRuleVersion(t, testRequestThatABlockedConfirmationAbortsReachesNoGiver)
}

func testRequestThatABlockedConfirmationAbortsReachesNoGiver(t *testing.T, ruleVersion int) {
	s := startConsortium(t, ruleVersion)(t)
	readers := s.listReaders(s.abortByBlockedConfirmation()[0])
	require.Equal(t, []string{port}, readers)
}
