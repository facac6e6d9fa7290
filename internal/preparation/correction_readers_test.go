package preparation_test

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/contract/custody"
)

// correctTransfer proposes fields for the latest transfer as proposer, confirms that, and returns the proposal.
func (s *scenario) correctTransfer(proposer, confirmer string, fields *client.Custody) *nerovav1.Result {
	proposal := s.commit(proposer, client.Correct(fields))
	s.commit(confirmer, client.ConfirmCorrection(&client.Custody{Reference: proposal.Position}))
	return proposal
}

var eventSourceCases = map[string]func(s *scenario){
	"correction after a confidential one is not public": func(s *scenario) {
		s.commit(carrier, client.Register(&client.Custody{}),
			client.Handoff(&client.Custody{To: port, Location: "NLRTM", Visibility: "public"}))
		proposal := s.commit(carrier, client.Correct(&client.Custody{Seals: []string{"S1"}, Visibility: "parties"}))
		s.requireReaders(s.commit(carrier, newSealCorrection("")), carrier, port)
		s.commit(port, client.ConfirmCorrection(&client.Custody{Reference: proposal.Position}))
		s.requireReaders(s.commit(port, newSealCorrection("")), carrier, port)
	},
	"correction after a confidential one of its request is not public": func(s *scenario) {
		s.startAtPort()
		movement := s.commit(port, client.Movement(&client.Custody{Location: "NLRTM", Visibility: "public"}))
		restriction := client.Correct(&client.Custody{Reference: movement.Position, Remark: "dent", Visibility: "parties"})
		s.requireReaders(s.commit(port, restriction, newSealCorrection(movement.Position)), port)
	},
	"correction omits a reader that an earlier one has excluded": func(s *scenario) {
		s.commit(carrier, client.Register(&client.Custody{}),
			client.Handoff(&client.Custody{To: port, Location: "NLRTM", Readers: []string{rival}}))
		s.correctTransfer(carrier, port, &client.Custody{Seals: []string{"S1"}, Visibility: "parties"})
		s.requireReaders(s.commit(port, newSealCorrection("")), carrier, port)
	},
	"correction reaches the readers of an earlier one": func(s *scenario) {
		handoff := s.startAtPort()
		s.correctTransfer(carrier, port, &client.Custody{Location: "NLRTM", Readers: []string{rival}})
		s.commit(carrier, newDisclosure(handoff, customs))
		s.requireReaders(s.commit(port, newSealCorrection("")), companies...)
	},
	"correction reaches the recipient of an offer whose acceptance has details": func(s *scenario) {
		s.startAtPort()
		s.commit(port, newDisclosure(s.commit(port, newSealedHandoff(rival)), customs))
		s.commit(rival, client.Accept(&client.Custody{Location: "NLRTM"}))
		s.requireReaders(s.commit(rival, newSealCorrection("")), port, rival, customs)
	},
	"correction after a confidential one reaches only the recipients of remaining readers": func(s *scenario) {
		s.startAtPort()
		movement := s.commit(port, newMovement("GTIN", 2))
		s.commit(port, newDisclosure(movement, customs))
		s.commit(port, client.Correct(&client.Custody{Reference: movement.Position, Remark: "x", Visibility: "parties"}))
		s.commit(carrier, newDisclosure(movement, rival))
		s.requireReaders(s.commit(port, newSealCorrection(movement.Position)), port, customs)
	},
	"correction of a remark omits a giver that an earlier one has excluded": func(s *scenario) {
		s.startAtPort()
		remark := s.commit(port, client.Remark(&client.Custody{Remark: "dent"}))
		s.commit(port, client.Correct(&client.Custody{Reference: remark.Position, Remark: "x", Visibility: "parties"}))
		s.requireReaders(s.commit(port, newSealCorrection(remark.Position)), port)
	},
	"disclosure of an accepted offer includes the transfer's corrections": func(s *scenario) {
		s.startAtPort()
		offer := s.commit(port, newSealedHandoff(rival))
		acceptance := s.commit(rival, client.Accept(&client.Custody{}))
		s.correctTransfer(port, rival, &client.Custody{Seals: []string{"S2"}})
		s.commit(port, newDisclosure(offer, customs))
		require.Equal(s.t, []string{"S2"}, s.getEvent(customs, acceptance).Seals)
	},
}

func TestCorrectionsAndDisclosuresCoverAllEntriesOfAnEvent(t *testing.T) {
	runUnderEachRuleVersion(t, testCorrectionsAndDisclosuresCoverAllEntriesOfAnEvent)
}

func testCorrectionsAndDisclosuresCoverAllEntriesOfAnEvent(t *testing.T, ruleVersion int) {
	newScenario := startConsortium(t, ruleVersion)
	for name, run := range eventSourceCases {
		t.Run(name, func(t *testing.T) { run(newScenario(t)) })
	}
}

func TestRecipientReadsACorrectionThatIsConcurrentWithItsDisclosure(t *testing.T) {
	runUnderEachRuleVersion(t, testRecipientReadsACorrectionThatIsConcurrentWithItsDisclosure)
}

func testRecipientReadsACorrectionThatIsConcurrentWithItsDisclosure(t *testing.T, ruleVersion int) {
	newScenario := startConsortium(t, ruleVersion)
	for range 10 {
		s := newScenario(t)
		s.startAtPort()
		movement := s.commit(port, newMovement("GTOT", 2))
		var group sync.WaitGroup
		for sender, transaction := range map[string]*nerovav1.Transaction{
			port: newSealCorrection(movement.Position), carrier: newDisclosure(movement, customs),
		} {
			_, arguments := transaction.GetCustody()
			arguments.Container = s.number
			group.Go(func() {
				response, err := s.clients[sender].Submit(t.Context(), transaction)
				if err == nil && response.Results[0].Code == custody.CodeReadersChanged {
					response, err = s.clients[sender].Submit(t.Context(), transaction)
				}
				if assert.NoError(t, err) {
					assert.Equal(t, nerovav1.Status_COMMITTED, response.Status)
				}
			})
		}
		group.Wait()
		s.commit(customs, client.Remark(&client.Custody{Remark: "follows both", Visibility: "public"}))
		require.Equal(t, []string{"S2"}, s.getEvent(customs, movement).Seals)
	}
}
