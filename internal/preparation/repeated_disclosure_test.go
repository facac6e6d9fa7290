package preparation_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
)

// repetitionTimeout is the longest timeout of a request.
const repetitionTimeout = time.Minute

// submitRepeatable sends transaction, and returns its result and a function that repeats its request.
func (s *scenario) submitRepeatable(sender string, transaction *nerovav1.Transaction) (*nerovav1.Result, func()) {
	_, arguments := transaction.GetCustody()
	arguments.Container = s.number
	first, err := s.clients[sender].Submit(s.t.Context(), transaction)
	require.NoError(s.t, err)
	s.listReaders(first.Results[0])
	return first.Results[0], func() {
		request := &nerovav1.SubmitRequest{
			RequestId: first.RequestId, Transactions: []*nerovav1.Transaction{transaction},
			TimeoutMs: uint32(repetitionTimeout.Milliseconds()),
		}
		repeated, err := s.clients[sender].SubmitRequest(s.t.Context(), request)
		require.NoError(s.t, err)
		require.Equal(s.t, first.Results[0].Position, repeated.Results[0].Position)
	}
}

// requireFinalReaders is requireReaders after all entries that the companies have sent so far.
func (s *scenario) requireFinalReaders(result *nerovav1.Result, expected ...string) {
	s.t.Helper()
	s.commit(customs, client.Remark(&client.Custody{Remark: "follows all entries", Visibility: "public"}))
	s.requireReaders(result, expected...)
}

func (s *scenario) startWithSealedTransfer() *nerovav1.Result {
	return s.commit(carrier, client.Register(&client.Custody{}), newSealedHandoff(port))
}

var laterEntryCases = map[string]func(s *scenario){
	"correction is repeated after a disclosure": func(s *scenario) {
		transfer := s.startWithSealedTransfer()
		proposal, repeatRequest := s.submitRepeatable(port, newSealCorrection(""))
		s.commit(carrier, newDisclosure(transfer, rival))
		repeatRequest()
		s.requireFinalReaders(proposal, carrier, port)
	},
	"disclosure is repeated after a confirmation": func(s *scenario) {
		transfer := s.startWithSealedTransfer()
		proposal := s.commit(port, client.Correct(&client.Custody{Remark: "dent", Visibility: "parties"}))
		_, repeatRequest := s.submitRepeatable(carrier, newDisclosure(transfer, rival))
		s.commit(carrier, client.ConfirmCorrection(&client.Custody{Reference: proposal.Position}))
		repeatRequest()
		s.requireFinalReaders(proposal, carrier, port)
	},
	"confirmation follows a disclosure in its request": func(s *scenario) {
		transfer := s.startWithSealedTransfer()
		proposal := s.commit(port, client.Correct(&client.Custody{Remark: "dent", Visibility: "parties"}))
		s.commit(carrier, newDisclosure(transfer, rival),
			client.ConfirmCorrection(&client.Custody{Reference: proposal.Position}))
		s.requireFinalReaders(proposal, carrier, port)
	},
	"disclosure is repeated after its sender has received another key": func(s *scenario) {
		s.startAtPort()
		movement := s.commit(port, newMovement("GTIN", 2))
		correction := s.commit(port,
			client.Correct(&client.Custody{Reference: movement.Position, Remark: "dent", Visibility: "parties"}))
		_, repeatRequest := s.submitRepeatable(carrier, newDisclosure(movement, rival))
		s.commit(port, newDisclosure(movement, carrier))
		repeatRequest()
		s.requireFinalReaders(correction, carrier, port)
	},
	"correction of a remark is repeated after a prefix reservation": func(s *scenario) {
		s.startAtPort()
		remark := s.commit(port, client.Remark(&client.Custody{Remark: "dent"}))
		correction, repeatRequest := s.submitRepeatable(port, newSealCorrection(remark.Position))
		s.setPrefix(rival, true)
		repeatRequest()
		s.requireFinalReaders(correction, carrier, port)
	},
}

func TestLaterEntriesAddNoDisclosureToARequest(t *testing.T) {
	for name, run := range laterEntryCases {
		t.Run(name, func(t *testing.T) {
			runUnderEachRuleVersion(t, func(t *testing.T, ruleVersion int) { run(startConsortium(t, ruleVersion)(t)) })
		})
	}
}
