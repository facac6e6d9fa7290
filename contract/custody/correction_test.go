package custody

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/ledger"
)

func TestOnlyAnEntrysPartiesCorrectItAtAnyAge(t *testing.T) {
	s := newScenario(t)
	firstIndex, _ := s.commit(carrier, newHandoff(port, Event{Location: "NLRTM", Seals: []string{"1"}}))
	s.commit(port, newHandoff(carrier, Event{}))
	s.commit(carrier, newHandoff(customs, Event{}))
	correction := s.newCorrection(firstIndex, Event{Seals: []string{"2"}})
	s.requireRejection(CodeNotAuthorized, customs, correction)
	named := correction
	named.Company = insurer
	s.requireRejection(CodeNotAuthorized, customs, named)
	s.requireRejection(CodeNotAuthorized, carrier, named)
	named.Proof = nil
	s.requireRejection(CodeNotCorrectable, customs, named)

	confirmationIndex := s.agreeOn(carrier, port, correction)
	record := s.readProjection().FindRecord(firstIndex)
	require.Equal(t, Event{Location: "NLRTM", Seals: []string{"2"}}, record.Event)
	require.Equal(t, []uint64{confirmationIndex}, record.CorrectedBy)
}

func TestProofMustBeIntactAndOfTheSameEntryContainerAndEpoch(t *testing.T) {
	s := newScenario(t)
	otherIndex, _ := s.commit(carrier, Operation{Kind: KindRegister, Container: "BOX1", AsMarked: true})
	s.requireRejection(CodeNotCorrectable, carrier, s.newCorrection(otherIndex, Event{}))
	correction := s.newCorrection(1, Event{Location: "NLRTM"})
	for index := range correction.Proof {
		altered := correction
		altered.Proof = bytes.Clone(correction.Proof)
		altered.Proof[index] ^= 1
		s.requireRejection(CodeNotCorrectable, carrier, altered)
		s.Time += 2 // The interval of the rate limit of certificates.
	}
	s.requireAction(ActionCorrected, carrier, correction)
	s.Config.Epoch++
	s.requireRejection(CodeNotCorrectable, carrier, correction)
}

func TestConfirmedCorrectionChangesTheOutsideParty(t *testing.T) {
	s := newScenario(t)
	handoffIndex, _ := s.commit(carrier, newHandoff(port, Event{OutsideParty: "Janssen"}))
	openIndex, _ := s.commit(port, s.newCorrection(0, Event{OutsideParty: "Other"}))
	confirmationIndex := s.agreeOn(port, carrier, s.newCorrection(0, Event{OutsideParty: "Jansen"}))
	require.Equal(t, "Jansen", s.getOutsideParty())
	s.requireState(handoffIndex, StateCorrected, confirmationIndex)
	s.requireState(openIndex, StateOpen, 0)
	s.requireState(openIndex+1, StateConfirmed, confirmationIndex)
	s.agreeOn(port, carrier, Operation{Kind: KindCorrect, ClearedFields: FieldOutsideParty})
	require.Empty(t, s.getOutsideParty())
}

func TestSenderCorrectsOrRetractsItsMovement(t *testing.T) {
	s := newScenario(t)
	handoffIndex, _ := s.commit(carrier, newHandoff(port, Event{}))
	depotIndex, _ := s.commit(port, newMovement(Event{OutsideParty: "Depot"}))
	index, _ := s.commit(port, newMovement(Event{Type: "GTOT", OutsideParty: "Janssen"}))
	s.requireRejection(CodeNotAuthorized, carrier, s.newRetraction(index))
	s.requireRejection(CodeNotAuthorized, carrier, s.newCorrection(depotIndex, Event{OutsideParty: "Thief"}))
	s.requireRejection(CodeNotCorrectable, port, s.newRetraction(handoffIndex))
	s.requireRejection(CodeNotCorrectable, carrier, s.newRetraction(1))
	s.requireAction(ActionCorrected, port, s.newCorrection(index, Event{OutsideParty: "Jansen"}))
	require.Equal(t, "Jansen", s.getOutsideParty())
	retractionIndex := s.requireAction(ActionRetracted, port, s.newRetraction(index))
	require.Equal(t, "Depot", s.getOutsideParty())
	s.requireState(index, StateRetracted, retractionIndex)
	s.requireRejection(CodeNotCorrectable, port, s.newRetraction(index))
	s.requireRejection(CodeNotCorrectable, port, s.newCorrection(index, Event{Remark: "x"}))

	s.commit(port, newHandoff(customs, Event{OutsideParty: "Scanner"}))
	s.requireAction(ActionRetracted, port, s.newRetraction(depotIndex))
	require.Equal(t, "Scanner", s.getOutsideParty())
}

func TestReversalRestoresTheOutsidePartyAndTheEarliestTime(t *testing.T) {
	s := newScenario(t)
	s.commit(carrier, newHandoff(port, Event{Time: s.getTimeBefore(5 * day)}))
	s.commit(port, newMovement(Event{Time: s.getTimeBefore(4 * day), OutsideParty: "Depot"}))
	falseIndex, _ := s.commit(port, newHandoff(customs, Event{Time: s.getTimeBefore(2 * day), OutsideParty: "Jansen"}))
	reversalIndex := s.agreeOn(port, customs, s.prepare(Operation{Kind: KindCorrect, Reverse: true}))
	require.Equal(t, "Depot", s.getOutsideParty())
	require.Equal(t, port+"/Depot", s.findCustody(day))
	s.requireState(falseIndex, StateReversed, reversalIndex)
	require.False(t, s.readProjection().FindRecord(falseIndex).IsEffective)
	s.requireRejection(CodeNotCorrectable, port, Operation{Kind: KindCorrect, Reverse: true})
	s.requireRejection(CodeStaleEvent, port, newHandoff(carrier, Event{Time: s.getTimeBefore(6 * day)}))
	s.commit(port, newHandoff(carrier, Event{Time: s.getTimeBefore(3 * day)}))
	require.Equal(t, carrier+"/", s.findCustody(3*day))
}

func TestCorrectedTimeDoesNotShiftOtherCompaniesTransfers(t *testing.T) {
	s := newScenario(t)
	firstIndex, _ := s.commit(carrier, newHandoff(port, Event{Time: s.getTimeBefore(5 * day)}))
	s.commit(port, newHandoff(customs, Event{Time: s.getTimeBefore(3 * day)}))
	s.agreeOn(carrier, port, s.newCorrection(firstIndex, Event{Time: s.getTimeBefore(7 * day)}))
	require.Equal(t, port+"/", s.findCustody(6*day))
	s.agreeOn(carrier, port, s.newCorrection(firstIndex, Event{Time: s.getTimeBefore(day)}))
	require.Equal(t, customs+"/", s.findCustody(2*day))
}

// Operators sign a recovery plan before it is applied, and may abandon it.
func TestSignaturesOfARecoveryPlanProveNoEntry(t *testing.T) {
	s := newScenario(t)
	correction := s.newCorrection(1, Event{Location: "NLRTM"})
	reader := codec.NewReader(correction.Proof)
	certificate := ledger.ReadCertificate(reader)
	certificate.IsRecovery = true
	for index := range certificate.Shares {
		signer := consortium.NewSigner(s.Consortium.ID, consortiumtest.NewRecoveryKey(s.Config.Members[index].Name))
		certificate.Shares[index].Signature = signer.SignText(certificate.FormatText(s.Consortium.ID))
	}
	correction.Proof = append(ledger.AppendCertificate(nil, certificate), reader.ReadRest()...)
	s.requireRejection(CodeNotCorrectable, carrier, correction)
}
