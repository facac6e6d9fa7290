package preparation_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/ledger"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// startWithParticipant returns a scenario with one participant, and that participant's name.
func startWithParticipant(t *testing.T, ruleVersion int) (*scenario, string) {
	started := clustertest.Start(t,
		cluster.Spec{CompanyCount: 4, NodeCount: 1, ParticipantCount: 1, ParticipantQuota: 10_000, RuleVersion: ruleVersion})
	clients := map[string]*client.Client{}
	for _, company := range started.Companies {
		clients[company.Name] = clustertest.NewClient(t, company)
	}
	return &scenario{started, t, clients, clustertest.FormatContainerNumber(1)}, started.Companies[4].Name
}

// commitCorrectedMovement commits a movement of port that movementReaders and carrier read, and correctionCount
// corrections that only port and carrier read.
func (s *scenario) commitCorrectedMovement(
	correctionCount int, movementReaders ...string,
) (movement *nerovav1.Result, corrections []*nerovav1.Result) {
	s.commit(port, client.Register(&client.Custody{}))
	movement = s.commit(port, client.Movement(&client.Custody{Remark: "dent", Readers: append(movementReaders, carrier)}))
	var transactions []*nerovav1.Transaction
	for range correctionCount {
		transactions = append(transactions, client.Correct(&client.Custody{
			Reference: movement.Position, Remark: "hole", Visibility: "parties", Readers: []string{carrier},
		}))
	}
	return movement, s.submit(port, transactions...)
}

// discloseBlankKeys lets port send recipient keys of entries that open nothing.
func (s *scenario) discloseBlankKeys(recipient string, entries []*nerovav1.Result) {
	operation := custody.Operation{Kind: custody.KindDisclose, Container: s.number, Company: recipient}
	for _, entry := range entries {
		position, err := ledger.ParsePosition(entry.Position)
		require.NoError(s.t, err)
		operation.Reference = position.Index
		operation.DisclosedKeys = append(operation.DisclosedKeys, custody.DisclosedKey{Index: position.Index})
	}
	payload, err := operation.Encode()
	require.NoError(s.t, err)
	call := &nerovav1.ContractCall{Contract: custody.Name, Shared: true, Payload: payload}
	s.listReaders(clustertest.Commit(s.t, s.clients[port],
		&nerovav1.Transaction{Operation: &nerovav1.Transaction_Call{Call: call}}))
}

// waitForAllEntries returns once company has all entries that the companies have sent so far.
func (s *scenario) waitForAllEntries(company string) {
	last := s.commit(port, client.Remark(&client.Custody{Remark: "follows all entries", Visibility: "public"}))
	_, err := s.clients[company].GetEntry(s.t.Context(),
		&nerovav1.GetEntryRequest{Position: last.Position, MinimumPosition: last.Position})
	require.NoError(s.t, err)
}

// requireDisclosedByRepetition requires that company reads the entries of results once repeatRequest has returned. Only
// an answer at the request's timeout may precede the missed disclosures.
func (s *scenario) requireDisclosedByRepetition(repeatRequest func(), company string, results ...*nerovav1.Result) {
	startTime := time.Now()
	repeatRequest()
	hasTimedOut := time.Since(startTime) >= repetitionTimeout
	s.waitForAllEntries(company)
	for _, result := range results {
		for hasTimedOut && time.Since(startTime) < repetitionTimeout+clustertest.Timeout &&
			s.getEntry(company, result).DetailsAccess != nerovav1.DetailsAccess_DECRYPTED {
			s.waitForAllEntries(company)
		}
		require.Equal(s.t, nerovav1.DetailsAccess_DECRYPTED, s.getEntry(company, result).DetailsAccess)
	}
}

// While rival has a wrong key of the correction, its disclosure lacks that key, as if the correction had overtaken it.
func TestMissedDisclosureReachesAChainedRecipient(t *testing.T) {
	runUnderEachRuleVersion(t, testMissedDisclosureReachesAChainedRecipient)
}

func testMissedDisclosureReachesAChainedRecipient(t *testing.T, ruleVersion int) {
	s, participant := startWithParticipant(t, ruleVersion)
	movement, corrections := s.commitCorrectedMovement(1, rival)
	s.discloseBlankKeys(rival, corrections)
	_, repeatRequest := s.submitRepeatable(rival, newDisclosure(movement, customs))
	s.commit(customs, newDisclosure(movement, participant))
	s.commit(carrier, newDisclosure(movement, rival))
	s.waitForAllEntries(participant)
	require.Equal(t, nerovav1.DetailsAccess_CONFIDENTIAL, s.getEntry(participant, corrections[0]).DetailsAccess)
	s.requireDisclosedByRepetition(repeatRequest, participant, corrections[0])
}

func TestParticipantSendsMissedDisclosuresThatCostMoreThanOneRequestMay(t *testing.T) {
	runUnderEachRuleVersion(t, testParticipantSendsMissedDisclosuresThatCostMoreThanOneRequestMay)
}

func testParticipantSendsMissedDisclosuresThatCostMoreThanOneRequestMay(t *testing.T, ruleVersion int) {
	s, participant := startWithParticipant(t, ruleVersion)
	movement, corrections := s.commitCorrectedMovement(custody.MaxDisclosedKeyCount-1, participant)
	s.discloseBlankKeys(participant, corrections)
	s.commit(port, newHandoff(participant, 0)) // The holder's disclosures have no allowance.
	for _, voter := range s.Companies[:3] {
		clustertest.RunCommand(t, s.Cluster,
			"governance", "set-limits", "--quota", "66", "--wait", "1m", "--profile", voter.ProfileFile)
	}
	s.waitForAllEntries(participant)
	_, repeatRequest := s.submitRepeatable(participant, newDisclosure(movement, customs))
	s.commit(carrier, newDisclosure(movement, participant))
	s.waitForAllEntries(participant)
	s.requireDisclosedByRepetition(repeatRequest, customs, corrections...)
}
