package preparation_test

import (
	"testing"
	"time"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/custody"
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
	runUnderEachRuleVersion(t, testMissedDisclosureOfAnAcceptanceOmitsALaterCorrection)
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

func TestCorrectionWithAFutureTimeReachesNoReader(t *testing.T) {
	s := startConsortium(t, consortium.DefaultRuleVersion)(t)
	s.startAtPort()
	movement := s.commit(port, newMovement("GTOT", 2))
	s.requireReaders(s.reject(custody.CodeFutureEvent, port, client.Correct(&client.Custody{
		Reference: movement.Position, Remark: "dent", EventTime: formatLiveTime(24 * time.Hour),
	})), port)
}
