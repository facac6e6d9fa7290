package preparation_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/custody"
)

// countBatches returns the number of batches that company has created.
func (s *scenario) countBatches(company string) (batchCount int) {
	page, err := s.clients[company].ListEntries(s.t.Context(),
		&nerovav1.ListEntriesRequest{View: nerovav1.View_PRIVATE, PageSize: nerovav1.MaxPageSize})
	require.NoError(s.t, err)
	for _, entry := range page.Entries {
		if entry.Kind == nerovav1.EntryKind_ANCHOR {
			batchCount++
		}
	}
	return batchCount
}

// newLeasingRegistration returns a registration whose details make the node start a lease.
func newLeasingRegistration() *nerovav1.Transaction {
	return client.Register(&client.Custody{EventTime: formatDay(1), Seals: []string{"S1"}})
}

func TestPastHandoffUnderALeaseTakesOneBatch(t *testing.T) {
	newScenario := startConsortium(t, consortium.DefaultRuleVersion)
	// On a slow machine, the lease of an attempt can expire or be renewed.
	require.Eventually(t, func() bool {
		s := newScenario(t)
		s.commit(port, newLeasingRegistration())
		batchCount := s.countBatches(port)
		s.commit(port, newReport(customs, formatDay(2), "S2"))
		return s.countBatches(port) == batchCount+1
	}, time.Minute, time.Millisecond)
}

func TestPastHandoffIsCheckedAfterThePendingOperationsOfItsContainer(t *testing.T) {
	s := startConsortium(t, consortium.DefaultRuleVersion)(t)
	s.commit(customs, newLeasingRegistration(), newHandoff(port, 2))
	// A correction with an event type drops the row's bound, so only the history shows that day 3 is stale.
	proposal := s.commit(customs, client.Correct(&client.Custody{EventType: "GTIN", EventTime: formatDay(4)}))
	s.commit(port, client.Remark(&client.Custody{Remark: "starts a lease"}))
	results := s.sendPipelined(port,
		client.ConfirmCorrection(&client.Custody{Reference: proposal.Position}), newHandoff(carrier, 3))
	require.Equal(t, []string{"", custody.CodeStaleEvent}, []string{results[0].Code, results[1].Code})
}

func TestHoldersMovesUnderALeaseTakeOneBatchEach(t *testing.T) {
	runUnderEachRuleVersion(t, testHoldersMovesUnderALeaseTakeOneBatchEach)
}

func testHoldersMovesUnderALeaseTakeOneBatchEach(t *testing.T, ruleVersion int) {
	newScenario := startConsortium(t, ruleVersion)
	// On a slow machine, the lease of an attempt can expire or be renewed.
	for name, move := range map[string]*nerovav1.Transaction{
		"dated movement": newMovement("GTIN", 3), "undated movement": newMovement("GTIN", 0),
		"acceptance": client.Accept(&client.Custody{Company: customs, EventTime: formatDay(3), Seals: []string{"S1"}}),
	} {
		require.Eventually(t, func() bool {
			s := newScenario(t)
			s.commit(customs, newLeasingRegistration(), newHandoff(port, 2))
			s.commit(customs, client.Receive(&client.Custody{}))
			s.commit(port, client.Remark(&client.Custody{Remark: "starts a lease"}))
			batchCount := s.countBatches(port)
			s.requireReaders(s.commit(port, move), port, customs)
			return s.countBatches(port) == batchCount+1
		}, time.Minute, time.Millisecond, name)
	}

	s := newScenario(t)
	s.startAtPort()
	s.commit(port, newMovement("GTIN", 2))
	results := s.submitPipelined(port, newHandoff(customs, 4), newMovement("GTOT", 3))
	s.requireReaders(results[1], port, carrier)
}
