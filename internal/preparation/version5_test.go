package preparation_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/config"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// resubmitDisclosure submits the payload of the disclosure result for another recipient. That equals a disclosure which
// all entries from result on have overtaken.
func (s *scenario) resubmitDisclosure(sender string, result *nerovav1.Result, recipient string) (code string) {
	operation := s.readOperation(result)
	operation.Company = recipient
	payload, err := operation.Encode()
	require.NoError(s.t, err)
	call := &nerovav1.ContractCall{Contract: custody.Name, Shared: true, Payload: payload}
	response, err := s.clients[sender].Submit(s.t.Context(),
		&nerovav1.Transaction{Operation: &nerovav1.Transaction_Call{Call: call}})
	require.NoError(s.t, err)
	s.listReaders(response.Results[0])
	return response.Results[0].Code
}

// listChangedSeals returns the seals of the events that the view EVENTS upserts for company after the position.
func (s *scenario) listChangedSeals(company, position string, actions ...string) (seals []string) {
	page, err := s.clients[company].ListEntries(s.t.Context(), &nerovav1.ListEntriesRequest{
		View: nerovav1.View_EVENTS, Container: s.number, Action: actions, After: position,
	})
	require.NoError(s.t, err)
	for _, entry := range page.Entries {
		if entry.Change.Table == "events" {
			seals = append(seals, entry.Change.GetEvent().GetSeals()...)
		}
	}
	return seals
}

var overtakingCases = map[string]func(s *scenario){
	"disclosure overtakes a correction": func(s *scenario) {
		s.startAtPort()
		movement, other := s.commit(port, newMovement("GTOT", 2)), s.commit(port, newMovement("GTIN", 3))
		correction := s.commit(port, newSealCorrection(movement.Position))
		s.commit(carrier, newDisclosure(other, customs))
		require.Empty(s.t, s.resubmitPayload(port, correction))
		s.commit(carrier, newDisclosure(movement, customs))
		require.Equal(s.t, custody.CodeReadersChanged, s.resubmitPayload(port, correction))
		s.requireReaders(s.commit(port, newSealCorrection(movement.Position)), port, carrier, customs)
	},
	"disclosure of an offer overtakes a correction of its transfer": func(s *scenario) {
		s.startAtPort()
		offer := s.commit(port, newSealedHandoff(rival))
		s.commit(rival, client.Accept(&client.Custody{}))
		proposal := s.commit(rival, newSealCorrection(""))
		s.commit(port, newDisclosure(offer, customs))
		require.Equal(s.t, custody.CodeReadersChanged, s.resubmitPayload(rival, proposal))
	},
	"correction overtakes a disclosure": func(s *scenario) {
		s.commit(port, client.Register(&client.Custody{}))
		movement, other := s.commit(port, newMovement("GTOT", 0)), s.commit(port, newMovement("GTIN", 0))
		disclosure := s.commit(port, newDisclosure(movement, customs))
		s.commit(port, newSealCorrection(other.Position))
		require.Empty(s.t, s.resubmitDisclosure(port, disclosure, carrier))
		s.commit(port, newSealCorrection(movement.Position))
		require.Equal(s.t, custody.CodeReadersChanged, s.resubmitDisclosure(port, disclosure, rival))
	},
	"confirmed correction overtakes the disclosure of an offer": func(s *scenario) {
		s.startAtPort()
		offer := s.commit(port, newSealedHandoff(rival))
		s.commit(rival, client.Accept(&client.Custody{}))
		disclosure := s.commit(port, newDisclosure(offer, customs))
		proposal := s.commit(rival, newSealCorrection(""))
		s.commit(port, client.ConfirmCorrection(&client.Custody{Reference: proposal.Position}))
		require.Equal(s.t, custody.CodeReadersChanged, s.resubmitDisclosure(port, disclosure, carrier))
	},
	"disclosures and a correction of one request do not overtake each other": func(s *scenario) {
		s.startAtPort()
		movement := s.commit(port, newMovement("GTOT", 2))
		correction := s.commit(port,
			newDisclosure(movement, customs), newDisclosure(movement, rival), newSealCorrection(movement.Position))
		s.requireReaders(correction, companies...)
	},
	"reversals overtake a movement": func(s *scenario) {
		s.startAtPort()
		s.commit(port, newHandoff(customs, 2))
		s.reverse(port, customs, "")
		movement := s.commit(port, newMovement("INSP", 0))
		s.requireReaders(movement, port, carrier)
		require.Empty(s.t, s.resubmitPayload(port, movement))
		s.commit(port, newHandoff(customs, 0))
		s.commit(customs, newHandoff(port, 0))
		s.commit(port, newHandoff(carrier, 0))
		s.reverse(port, carrier, "")
		require.Equal(s.t, custody.CodeReadersChanged, s.resubmitPayload(port, movement))
	},
}

func TestOvertakenOperationCommitsOnlyWithItsPresentReaders(t *testing.T) {
	newScenario := startConsortium(t, consortium.RuleVersion5)
	for name, run := range overtakingCases {
		t.Run(name, func(t *testing.T) { run(newScenario(t)) })
	}
}

func TestRequestThatAnAgreementOrTheRegistrationLimitAbortsReachesNoGiver(t *testing.T) {
	runUnderEachRuleVersion(t, func(t *testing.T, ruleVersion int) {
		s := startConsortium(t, ruleVersion)(t)
		s.startAtPort()
		for _, voter := range s.Companies[:3] {
			clustertest.RunCommand(t, s.Cluster,
				"governance", "set", port, "--registration-limit", "1", "--wait", "1m", "--profile", voter.ProfileFile)
		}
		clustertest.Commit(t, s.clients[port], client.Register(&client.Custody{Container: "FIRST", AsMarked: true}))
		for code, obstacle := range map[string]*nerovav1.Transaction{
			custody.CodeUnknownCompany:    client.Agree(&client.Custody{Company: "nonmember"}),
			custody.CodeRegistrationLimit: client.Register(&client.Custody{Container: "SECOND", AsMarked: true}),
		} {
			movement := client.Movement(&client.Custody{Container: s.number, Remark: "dent"})
			response, err := s.clients[port].SubmitAtomic(t.Context(), movement, obstacle)
			require.NoError(t, err)
			results := response.Results
			require.Equal(t, []string{contract.CodeAtomicAborted, code}, []string{results[0].Code, results[1].Code})
			readers := s.listReaders(results[0])
			require.Equal(t, []string{port}, readers)
		}
	})
}

// Without its private encryption key, port commits operations but cannot disclose them.
func TestPrefixOwnerGetsTheKeyAfterTheCommit(t *testing.T) {
	s := startConsortium(t, consortium.RuleVersion5)(t)
	s.startAtPort()
	undetailed := s.commit(port, client.Movement(&client.Custody{EventType: "GTIN"}))
	s.setPrefix(rival, true)
	sender := s.getCompany(port)
	keyDirectory := filepath.Join(sender.Files.Directory, "common", config.EncryptionKeyDirectoryName)
	restartWithKeys := func(oldPath, newPath string) {
		require.NoError(t, s.Kill(t.Context(), sender.Nodes...))
		require.NoError(t, os.Rename(oldPath, newPath))
		require.NoError(t, s.StartAndWait(t.Context(), sender.Nodes...))
	}
	restartWithKeys(keyDirectory, keyDirectory+".moved")
	correction := clustertest.Commit(t, s.clients[port],
		client.Correct(&client.Custody{Container: s.number, Reference: undetailed.Position, Seals: []string{"S2"}}))
	handoff := clustertest.Commit(t, s.clients[port],
		client.Handoff(&client.Custody{Container: s.number, To: carrier, Seals: []string{"S3"}}))
	for company, expected := range map[string]nerovav1.DetailsAccess{
		carrier: nerovav1.DetailsAccess_DECRYPTED, rival: nerovav1.DetailsAccess_UNAVAILABLE,
		customs: nerovav1.DetailsAccess_CONFIDENTIAL,
	} {
		entry, err := s.clients[company].GetEntry(t.Context(),
			&nerovav1.GetEntryRequest{Position: handoff.Position, MinimumPosition: handoff.Position})
		require.NoError(t, err)
		require.Equal(t, expected, entry.DetailsAccess, company)
	}
	// A refusal as UNAVAILABLE would make a pending request wait for port, and the later ones behind it.
	response, err := s.clients[rival].Submit(t.Context(),
		client.Disclose(&client.Custody{Container: s.number, Reference: handoff.Position, To: customs}),
		client.Disclose(&client.Custody{Container: s.number, Reference: undetailed.Position, To: customs}))
	require.NoError(t, err)
	for _, result := range response.Results {
		require.Equal(t, custody.CodeNotDisclosable, result.Code)
	}

	restartWithKeys(keyDirectory+".moved", keyDirectory)
	s.requireReaders(correction, port, carrier, rival)
	s.requireReaders(handoff, port, carrier, rival)
	// A feed that has passed both entries gets their details with the disclosures.
	require.Equal(t, []string{"S2", "S3"}, s.listChangedSeals(rival, handoff.Position))
	require.Equal(t, []string{"S3"}, s.listChangedSeals(rival, handoff.Position, "transferred"))
	require.Equal(t, []string{"S2"}, s.listChangedSeals(rival, handoff.Position, "corrected"))
}

func TestPrefixOwnerThatReadsAnOperationAnywayGetsNoDisclosure(t *testing.T) {
	s := startConsortium(t, consortium.RuleVersion5)(t)
	s.setPrefix(carrier, true)
	s.startWithSealedTransfer()
	movement := s.commit(port, newMovement("GTOT", 0))
	s.commit(port, newSealCorrection(movement.Position), newSealedHandoff(carrier))
	history, err := s.clients[port].GetHistory(t.Context(), &nerovav1.GetHistoryRequest{Container: s.number})
	require.NoError(t, err)
	require.Len(t, history.Entries, 5)
}
