package preparation_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/ledger"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func TestAtomicRequestWithADisclosureToANonMemberIsRefused(t *testing.T) {
	runUnderEachRuleVersion(t, testAtomicRequestWithADisclosureToANonMemberIsRefused)
}

func testAtomicRequestWithADisclosureToANonMemberIsRefused(t *testing.T, ruleVersion int) {
	s := startConsortium(t, ruleVersion)(t)
	movement := s.commit(port, client.Register(&client.Custody{}), newMovement("GTIN", 0))
	_, err := s.trySubmitAtomic(port, newMovement("INSP", 0), newDisclosure(movement, "nonmember"))
	require.ErrorContains(t, err, "an atomic request cannot include disclose")
}

func TestRequestThatAnUnregisteredContainerAbortsReachesNoGiver(t *testing.T) {
	runUnderEachRuleVersion(t, testRequestThatAnUnregisteredContainerAbortsReachesNoGiver)
}

func testRequestThatAnUnregisteredContainerAbortsReachesNoGiver(t *testing.T, ruleVersion int) {
	s := startConsortium(t, ruleVersion)(t)
	s.startAtPort()
	reference := s.commit(port, newMovement("GTIN", 0)).Position
	response, _ := s.clients[port].SubmitRequest(t.Context(), &nerovav1.SubmitRequest{
		Atomic: true,
		Transactions: []*nerovav1.Transaction{
			client.Movement(&client.Custody{Container: s.number, Remark: "dent"}),
			client.ConfirmCorrection(&client.Custody{Container: clustertest.FormatContainerNumber(999), Reference: reference}),
		},
	})
	require.Len(t, response.GetResults(), 2)
	require.Equal(t, custody.CodeUnknownContainer, response.Results[1].Code)
	s.requireReaders(response.Results[0], port)
}

func TestRequestThatAReferenceBeyondTheChainAbortsReachesNoGiver(t *testing.T) {
	runUnderEachRuleVersion(t, testRequestThatAReferenceBeyondTheChainAbortsReachesNoGiver)
}

func testRequestThatAReferenceBeyondTheChainAbortsReachesNoGiver(t *testing.T, ruleVersion int) {
	s := startConsortium(t, ruleVersion)(t)
	s.startAtPort()
	position, err := ledger.ParsePosition(s.commit(port, newMovement("GTIN", 0)).Position)
	require.NoError(t, err)
	position.Index += 1000
	results, err := s.trySubmitAtomic(port,
		newMovement("INSP", 0), client.ConfirmCorrection(&client.Custody{Reference: position.String()}))
	require.NoError(t, err)
	require.Equal(t, custody.CodeNoCorrection, results[1].Code)
	readers := s.listReaders(results[0])
	require.Equal(t, []string{port}, readers)
}

func TestDisclosureBeyondTheAllowanceHasNoAtomicCount(t *testing.T) {
	runUnderEachRuleVersion(t, testDisclosureBeyondTheAllowanceHasNoAtomicCount)
}

func testDisclosureBeyondTheAllowanceHasNoAtomicCount(t *testing.T, ruleVersion int) {
	s := startConsortium(t, ruleVersion)(t)
	s.commit(rival, client.Register(&client.Custody{}))
	transactions := make([]*nerovav1.Transaction, custody.DisclosureAllowance+1)
	for index := range transactions {
		transactions[index] = newMovement("INSP", 0)
	}
	movements := s.submit(rival, transactions...)
	s.commit(rival, newHandoff(carrier, 0))
	for index, movement := range movements {
		transactions[index] = newDisclosure(movement, customs)
	}
	rejected := s.submit(rival, transactions...)[custody.DisclosureAllowance]
	require.Equal(t, custody.CodeTooManyEntries, rejected.Code)
	position := s.readOperation(rejected).Atomic
	require.Zero(t, position)
}
