package preparation_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/test/knownbug"
)

// discloseOfferWithoutAcceptance lets carrier disclose an offer to customs while it has a wrong key of the acceptance.
// The disclosure then lacks that key, as if the acceptance had overtaken it. Once carrier has the right key,
// repeatRequest makes its node send the missed disclosure.
func (s *scenario) discloseOfferWithoutAcceptance() (acceptance *nerovav1.Result, repeatRequest func()) {
	s.startAtPort()
	offer := s.commit(port,
		client.Handoff(&client.Custody{To: rival, Seals: []string{"S1"}, Visibility: "parties", Readers: []string{carrier}}))
	acceptance = s.commit(rival, client.Accept(&client.Custody{Remark: "dent", Visibility: "parties"}))
	s.discloseWrongKey(port, acceptance, carrier)
	_, repeatRequest = s.submitRepeatable(carrier, newDisclosure(offer, customs))
	s.requireFinalReaders(acceptance, port, rival)
	return acceptance, repeatRequest
}

func TestMissedDisclosureOfAnAcceptanceOmitsALaterCorrection(t *testing.T) {
	runFromRuleVersion4(t, testMissedDisclosureOfAnAcceptanceOmitsALaterCorrection)
}

func testMissedDisclosureOfAnAcceptanceOmitsALaterCorrection(t *testing.T, ruleVersion int) {
	newScenario := startConsortium(t, ruleVersion)
	for correction, acceptanceReaders := range map[*client.Custody][]string{
		{Vessel: "Ever", Visibility: "parties"}: {port, rival, carrier, customs},
		{Remark: "hole", Visibility: "parties"}: {port, rival, carrier}, // It supersedes the acceptance's remark.
	} {
		s := newScenario(t)
		acceptance, repeatRequest := s.discloseOfferWithoutAcceptance()
		proposal := s.correctTransfer(rival, port, correction)
		s.commit(rival, newDisclosure(acceptance, carrier))
		repeatRequest()
		s.requireFinalReaders(acceptance, acceptanceReaders...)
		s.requireReaders(proposal, port, rival, carrier)
	}
}

func TestMissedDisclosureCommitsAfterTheAllowanceIsUsedUp(t *testing.T) {
	s := startConsortium(t, consortium.RuleVersion4)(t)
	acceptance, repeatRequest := s.discloseOfferWithoutAcceptance()
	var transactions []*nerovav1.Transaction
	for range custody.DisclosureAllowance - 1 {
		transactions = append(transactions,
			client.Movement(&client.Custody{EventType: "INSP", Remark: "dent", Readers: []string{carrier}}))
	}
	for index, movement := range s.submit(rival, transactions...) {
		transactions[index] = newDisclosure(movement, customs)
	}
	s.commit(carrier, transactions...)
	s.commit(rival, newDisclosure(acceptance, carrier))
	repeatRequest()
	s.commit(customs, client.Remark(&client.Custody{Remark: "follows all entries", Visibility: "public"}))
	readers := s.listReaders(acceptance)
	require.Contains(t, readers, carrier)
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.Contains(t, readers, customs) })
}

// The node follows no payload that is already encrypted, so the test sends the missed disclosure itself.
func TestMissedDisclosureReachesTheRecipientsOfItsRecipient(t *testing.T) {
	s := startConsortium(t, consortium.RuleVersion4)(t)
	s.startAtPort()
	movement := s.commit(port, newMovement("GTOT", 2))
	correction := s.commit(port, newSealCorrection(movement.Position))
	s.commit(carrier, newDisclosure(movement, customs))
	require.Empty(t, s.resubmitPayload(port, correction))
	s.commit(customs, client.Remark(&client.Custody{Remark: "follows the correction", Visibility: "public"}))
	s.commit(customs, newDisclosure(movement, rival))
	s.commit(port, newDisclosure(movement, customs))
	require.Equal(t, []string{"S2"}, s.getEvent(customs, movement).Seals)
	seals := s.getEvent(rival, movement).Seals
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, []string{"S2"}, seals) })
}

func TestCorrectionWithAFutureTimeReachesNoReaderUnderRuleVersion2(t *testing.T) {
	for _, ruleVersion := range []int{consortium.RuleVersion2, consortium.RuleVersion3} {
		s := startConsortium(t, ruleVersion)(t)
		s.startAtPort()
		movement := s.commit(port, newMovement("GTOT", 2))
		readers := s.listReaders(s.reject(custody.CodeFutureEvent, port, client.Correct(&client.Custody{
			Reference: movement.Position, Remark: "dent", EventTime: formatLiveTime(24 * time.Hour),
		})))
		checkReaders := func(t require.TestingT) { require.Equal(t, []string{port}, readers) }
		if ruleVersion == consortium.RuleVersion2 {
			knownbug.ExpectFailure(t, checkReaders)
		} else {
			checkReaders(t)
		}
	}
}
