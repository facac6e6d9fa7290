package custody

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReceiverReportsAMoveOnlyUnderTheHoldersAgreement(t *testing.T) {
	s, report := newScenario(t), Operation{Kind: KindReceive, IsImmediate: true}
	s.commit(port, Operation{Kind: KindAgree, Company: carrier, ReceiverReports: true})
	s.requireRejection(CodeNoAgreement, port, report)
	s.commit(carrier, Operation{Kind: KindAgree, Company: port, ReceiverReports: true})
	s.requireRejection(CodeNoAgreement, customs, report)
	s.requireRejection(CodeSameCompany, carrier, report)
	s.requireRejection(CodeNotHolder, port, Operation{Kind: KindReceive, Company: customs})
	index := s.requireAction(ActionReceived, port, report)
	giver, receiver := s.readProjection().FindRecord(index).GetParties()
	require.Equal(t, []string{carrier, port}, []string{giver, receiver})
	s.requireAction(ActionReceived, carrier, report)
	s.commit(carrier, Operation{Kind: KindRevoke, Company: port, ReceiverReports: true})
	s.requireRejection(CodeNoAgreement, port, report)
	s.requireHolder(carrier, 3)
}

func TestRequestAwaitsTheHolderAndBlocksNothing(t *testing.T) {
	s, request := newScenario(t), Operation{Kind: KindReceive, Event: Event{OutsideParty: "Jansen"}}
	declinedIndex := s.requireAction(ActionRequested, port, request)
	s.requireAction(ActionRequested, insurer, request)
	s.requireHolder(carrier, 1)
	require.Len(t, s.listContainers(Filter{Holder: carrier, IsRequested: true}, "", 0).Items[0].Requests, 2)
	s.requireRejection(CodeNoOffer, port, Operation{Kind: KindAccept})
	s.requireRejection(CodeNoOffer, customs, Operation{Kind: KindAccept, Company: port})
	s.requireRejection(CodeNoOffer, carrier, Operation{Kind: KindAccept})
	s.requireRejection(CodeNoOffer, carrier, Operation{Kind: KindAccept, Company: customs})
	s.requireRejection(CodeNotHolder, customs, Operation{Kind: KindCancel})
	answerIndex := s.requireAction(ActionDeclined, carrier, Operation{Kind: KindDecline, Company: port})
	s.requireState(declinedIndex, StateDeclined, answerIndex)
	s.requireAction(ActionCancelled, insurer, Operation{Kind: KindCancel})
	require.Empty(t, s.getContainer().Requests)

	expiredIndex := s.requireAction(ActionRequested, customs, request)
	s.Time += DefaultOfferLifetime.Milliseconds() + 1
	s.requireState(expiredIndex, StateExpired, 0)
	s.requireRejection(CodeNoOffer, carrier, Operation{Kind: KindAccept, Company: customs})

	s.requireAction(ActionRequested, port, request)
	s.requireAction(ActionRequested, insurer, request)
	s.requireAction(ActionAccepted, carrier, Operation{Kind: KindAccept, Company: port, ExpectedVersion: 1})
	require.Equal(t, "Jansen", s.getOutsideParty())
	// The insurer's request was for the carrier's earlier custody.
	s.requireAction(ActionTransferred, port, newHandoff(carrier, Event{}))
	s.requireRejection(CodeNoOffer, carrier, Operation{Kind: KindAccept, Company: insurer})
}

func TestReportsOfBothPartiesCompleteATransfer(t *testing.T) {
	s := newScenario(t)
	s.requireAction(ActionOffered, carrier, newHandoff(insurer, Event{}))
	s.requireRejection(CodeOfferOpen, port, Operation{Kind: KindReceive})
	s.requireAction(ActionAccepted, insurer, Operation{Kind: KindReceive})
	s.requireAction(ActionTransferred, insurer, newHandoff(carrier, Event{}))
	s.requireAction(ActionRequested, insurer, Operation{Kind: KindReceive})
	s.requireAction(ActionAccepted, carrier, newHandoff(insurer, Event{}))
	require.Equal(t, insurer, s.getContainer().Holder)
}

func TestImmediateHandoffNeverBecomesAnOffer(t *testing.T) {
	s := newScenario(t)
	s.requireRejection(CodeNoAgreement, carrier, Operation{Kind: KindHandoff, Company: insurer, IsImmediate: true})
	require.Zero(t, s.countOffers(insurer))
	s.requireAction(ActionTransferred, carrier, Operation{Kind: KindHandoff, Company: port, IsImmediate: true})
}

func TestAcceptanceKeepsTheOffersOutsidePartyUnlessItIsALaterEvent(t *testing.T) {
	for expected, accepted := range map[string]Event{"Jansen": {}, "Depot": {OutsideParty: "Depot"},
		"": {Type: "GTIN"}} {
		s := newScenario(t)
		s.commit(carrier, newHandoff(insurer, Event{Type: "GTOT", OutsideParty: "Jansen"}))
		s.commit(insurer, Operation{Kind: KindAccept, Event: accepted})
		require.Equal(t, expected, s.getOutsideParty())
		require.Equal(t, insurer+"/"+expected, s.findCustody(0))
	}
}

// A request leaves the version unchanged, so any member can place one just before the holder's answer.
func TestAnswerThatNamesNoCompanyNeverConcernsARequest(t *testing.T) {
	s := newScenario(t)
	s.requireAction(ActionOffered, carrier, newHandoff(insurer, Event{}))
	s.requireAction(ActionAccepted, insurer, Operation{Kind: KindAccept})
	s.requireAction(ActionRequested, port, Operation{Kind: KindReceive})
	for _, kind := range []Kind{KindAccept, KindDecline} {
		require.Contains(t, s.requireRejection(CodeNoOffer, insurer, Operation{Kind: kind}), "must name")
	}
	s.requireHolder(insurer, 3)
}
