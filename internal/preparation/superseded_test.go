package preparation_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/receipt"
	"github.com/nerova-freight/ledger/test/clustertest"
)

const driverName = "Pieter Verhoef"

func newDefaultDisclosure(result *nerovav1.Result, recipient string) *nerovav1.Transaction {
	return client.Disclose(&client.Custody{Reference: result.Position, To: recipient})
}

// readReceiptDetails returns the details that the receipt of request reveals, as text.
func (s *scenario) readReceiptDetails(company string, request *nerovav1.GetReceiptRequest) (details string, _ error) {
	document, err := s.clients[company].GetReceipt(s.t.Context(), request)
	if err != nil {
		return "", err
	}
	verified, err := receipt.Verify(s.readGenesis(), document)
	require.NoError(s.t, err)
	for _, entry := range verified.Entries {
		if entry.Disclosed != nil {
			details += fmt.Sprint(*entry.Disclosed)
		}
	}
	return details, nil
}

// requireWithheld checks that sender gives driverName, which is the superseded field of the entry of result, to a new
// reader only on request. hasPresentFields means that another detail of that entry stands.
func (s *scenario) requireWithheld(sender string, result *nerovav1.Result, field string, hasPresentFields bool) {
	s.t.Helper()
	s.requireRefusal(result.Position+" has details that", sender, newDefaultDisclosure(result, customs))
	s.requireRefusal(field, sender, client.Remark(&client.Custody{Remark: "x"}), newDefaultDisclosure(result, customs))
	require.NotContains(s.t, s.listReaders(result), customs)

	for _, next := range []struct {
		request             *nerovav1.GetReceiptRequest
		isRefused, hasValue bool
	}{
		{&nerovav1.GetReceiptRequest{Container: s.number, Disclose: []string{"all"}}, hasPresentFields, false},
		{&nerovav1.GetReceiptRequest{Position: result.Position, Disclose: []string{"all"}}, hasPresentFields, false},
		{&nerovav1.GetReceiptRequest{Container: s.number, Disclose: []string{result.Position}}, true, false},
		{&nerovav1.GetReceiptRequest{Position: result.Position, Disclose: []string{result.Position}}, true, false},
		{&nerovav1.GetReceiptRequest{Container: s.number, Disclose: []string{"current"}}, false, false},
		{&nerovav1.GetReceiptRequest{Container: s.number, Disclose: []string{"all", "superseded"}}, false, true},
		{&nerovav1.GetReceiptRequest{Container: s.number, Disclose: []string{result.Position, "superseded"}}, false, true},
	} {
		details, err := s.readReceiptDetails(sender, next.request)
		if next.isRefused {
			require.Equal(s.t, codes.FailedPrecondition, status.Code(err), next.request)
			require.ErrorContains(s.t, err, field)
			require.NotContains(s.t, err.Error(), driverName)
			continue
		}
		require.NoError(s.t, err, next.request)
		if next.hasValue {
			require.Contains(s.t, details, driverName, next.request)
		} else {
			require.NotContains(s.t, details, driverName, next.request)
		}
	}
	s.commit(sender, newDisclosure(result, customs))
	require.Contains(s.t, s.listReaders(result), customs)
}

func newGateOut(seals ...string) *nerovav1.Transaction {
	return client.Movement(&client.Custody{EventType: "GTOT", OutsideParty: driverName, Seals: seals})
}

var supersededCases = map[string]func(s *scenario){
	"cleared field of a handoff": func(s *scenario) {
		handoff := s.commit(carrier, client.Register(&client.Custody{}),
			client.Handoff(&client.Custody{To: port, EventType: "GTOT", OutsideParty: driverName}))
		s.correctTransfer(carrier, port, &client.Custody{ClearFields: []string{"outside_party"}})
		s.requireWithheld(carrier, handoff, "outside_party", false)
	},
	"replaced field beside a present one": func(s *scenario) {
		s.startAtPort()
		gateOut := s.commit(port, newGateOut("S1"))
		s.commit(port, client.Correct(&client.Custody{Reference: gateOut.Position, OutsideParty: "Jansen"}))
		s.requireWithheld(port, gateOut, "(outside_party)", true)
	},
	"correction that a later one replaces": func(s *scenario) {
		s.startAtPort()
		movement := s.commit(port, newMovement("GTIN", 2))
		first := s.commit(port, client.Correct(&client.Custody{Reference: movement.Position, Remark: driverName}))
		s.commit(port, client.Correct(&client.Custody{Reference: movement.Position, Remark: "dent"}))
		s.requireRefusal(first.Position+" has details that", port, newDefaultDisclosure(movement, customs))
		s.requireWithheld(port, first, "remark", false)
	},
	"field of an offer that is cleared after the acceptance": func(s *scenario) {
		s.startAtPort()
		offer := s.commit(port, client.Handoff(&client.Custody{To: rival, Remark: driverName, Seals: []string{"S1"}}))
		acceptance := s.commit(rival, client.Accept(&client.Custody{}))
		s.correctTransfer(port, rival, &client.Custody{ClearFields: []string{"remark"}})
		s.requireRefusal(offer.Position+" has details that", rival, newDefaultDisclosure(acceptance, customs))
		s.requireWithheld(rival, offer, "remark", true)
	},
	"retracted remark": func(s *scenario) {
		s.startAtPort()
		remark := s.commit(port, client.Remark(&client.Custody{Remark: driverName}))
		s.commit(port, client.Retract(&client.Custody{Reference: remark.Position}))
		s.requireWithheld(port, remark, "remark", false)
	},
	"movement of a reversed custody": func(s *scenario) {
		s.startAtPort()
		gateOut := s.commit(port, newGateOut())
		s.reverse(port, carrier, "")
		s.requireWithheld(port, gateOut, "outside_party", false)
	},
	"correction after the reversal of its movement's custody": func(s *scenario) {
		s.startAtPort()
		movement := s.commit(port, newMovement("GTIN", 2))
		s.reverse(port, carrier, "")
		correction := s.commit(port, client.Correct(&client.Custody{Reference: movement.Position, Remark: driverName}))
		s.requireWithheld(port, correction, "remark", false)
	},
	"correction that the sender cannot read": func(s *scenario) {
		s.startAtPort()
		gateOut := s.commit(port, newGateOut())
		s.commit(port,
			client.Correct(&client.Custody{Reference: gateOut.Position, OutsideParty: "Jansen", Visibility: "parties"}))
		s.requireWithheld(carrier, gateOut, "outside_party", true)
	},
	"field that the same request clears": func(s *scenario) {
		s.startAtPort()
		gateOut := s.commit(port, newGateOut())
		s.requireRefusal("this request supersedes (outside_party)", port,
			client.Correct(&client.Custody{Reference: gateOut.Position, ClearFields: []string{"outside_party"}}),
			newDefaultDisclosure(gateOut, customs))
	},
	"added, restored and only proposed values supersede nothing": func(s *scenario) {
		handoff := s.commit(carrier, client.Register(&client.Custody{}),
			client.Handoff(&client.Custody{To: port, Remark: driverName}))
		s.correctTransfer(carrier, port, &client.Custody{ClearFields: []string{"remark"}})
		s.correctTransfer(carrier, port, &client.Custody{Remark: driverName, Vessel: "Ever"})
		s.commit(carrier, client.Correct(&client.Custody{ClearFields: []string{"vessel"}}))
		s.commit(carrier, newDefaultDisclosure(handoff, customs))
		require.Equal(s.t, driverName, s.getEvent(customs, handoff).Remark)
		details, err := s.readReceiptDetails(carrier,
			&nerovav1.GetReceiptRequest{Container: s.number, Disclose: []string{"all"}})
		require.NoError(s.t, err)
		require.Contains(s.t, details, "Ever")
	},
	"verify prints each value that the receipt reveals": func(s *scenario) {
		s.startAtPort()
		gateOut := s.commit(port, newGateOut("S1"))
		s.commit(port, client.Correct(&client.Custody{Reference: gateOut.Position, ClearFields: []string{"outside_party"}}))
		document, err := s.clients[port].GetReceipt(s.t.Context(),
			&nerovav1.GetReceiptRequest{Container: s.number, Disclose: []string{"all", "superseded"}})
		require.NoError(s.t, err)
		path := filepath.Join(s.t.TempDir(), "receipt.json")
		require.NoError(s.t, os.WriteFile(path, document, 0o600))
		output := clustertest.RunCommand(s.t, s.Cluster, "receipt", "verify", "--genesis", s.GetGenesisFile(), path)
		require.Contains(s.t, output, "also reveals: with "+driverName+"\n")
	},
}

func TestSupersededDetailsReachANewReaderOnlyOnRequest(t *testing.T) {
	newScenario := startConsortium(t, consortium.RuleVersion5)
	for name, run := range supersededCases {
		t.Run(name, func(t *testing.T) { run(newScenario(t)) })
	}
}
