package custody

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
)

func TestWholeSecondAndTypeIdentifyATransfer(t *testing.T) {
	s := newScenarioFromVersion4(t)
	eventTime := s.getLiveTime(0)
	s.passRound(Event{Type: "DISC", Time: eventTime, Seals: []string{"S1"}})
	for _, seals := range [][]string{{"S1"}, {"S2"}, nil} {
		repeated := Event{Type: "DISC", Time: eventTime, Seals: seals}
		s.requireRejection(CodeStaleEvent, carrier, newHandoff(port, repeated))
		s.requireRejection(CodeStaleEvent, port, Operation{Kind: KindReceive, Event: repeated})
	}
	s.passRound(Event{Type: "GTIN", Time: eventTime, Seals: []string{"S1"}})
	s.passRound(Event{Type: "DISC", Time: s.getLiveTime(1), Seals: []string{"S1"}})

	offer := newHandoff(insurer, Event{Time: eventTime, Seals: []string{"S1"}})
	s.commit(carrier, offer)
	s.commit(insurer, Operation{Kind: KindAccept})
	s.commit(insurer, newHandoff(customs, Event{}))
	s.commit(customs, newHandoff(carrier, Event{}))
	s.requireRejection(CodeStaleEvent, carrier, offer)
	offer.ExpectedVersion = s.getContainer().Version
	s.commit(carrier, offer)
	s.commit(insurer, Operation{Kind: KindAccept})
}

func TestTimeCorrectionShortensOnlyTheDefaultExpiry(t *testing.T) {
	if scenarioRuleVersion < consortium.RuleVersion4 {
		t.Skip("TestTimeCorrectionKeepsTheSendersOfferExpiry covers the earlier rule versions")
	}
	s := newGovernedScenario(t)
	trueTime := s.Time
	s.Time += 3 * day.Milliseconds()
	explicitExpiry := s.Time + DefaultOfferLifetime.Milliseconds()
	explicitIndex := s.requireAction(ActionRequested, port, Operation{Kind: KindReceive, OfferExpiry: explicitExpiry})
	defaultIndex := s.requireAction(ActionRequested, insurer, Operation{Kind: KindReceive})
	s.correctTime(trueTime, func() {})
	requests := s.getContainer().Requests
	require.Equal(t, explicitExpiry, requests[0].GetExpiry(s.getClock()))
	require.Equal(t, trueTime+DefaultOfferLifetime.Milliseconds(), requests[1].GetExpiry(s.getClock()))

	s.Time += 8 * day.Milliseconds()
	s.requireState(explicitIndex, StateOpen, 0)
	s.requireState(defaultIndex, StateExpired, 0)
	s.requireRejection(CodeNoOffer, carrier, Operation{Kind: KindAccept, Company: insurer})
	s.commit(carrier, Operation{Kind: KindAccept, Company: port})
}
