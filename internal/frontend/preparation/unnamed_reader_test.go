package preparation_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/test/knownbug"
)

// unnamedReaderCases return an operation of port with details, and the readers that it has after a commit. It names
// no company.
var unnamedReaderCases = map[string]func(s *scenario) (*nerovav1.Transaction, []string){
	"giver of a movement": func(s *scenario) (*nerovav1.Transaction, []string) {
		s.startAtPort()
		return newMovement("GTOT", 2), []string{port, carrier}
	},
	"giver of a late movement": func(s *scenario) (*nerovav1.Transaction, []string) {
		s.startAtPort()
		s.commit(port, newHandoff(customs, 5))
		return newMovement("GTOT", 2), []string{port, carrier}
	},
	"other party of a receive": func(s *scenario) (*nerovav1.Transaction, []string) {
		s.commit(carrier, client.Register(&client.Custody{}))
		return client.Receive(&client.Custody{Seals: []string{"S1"}, Visibility: "parties"}), []string{port, carrier}
	},
	"other party of an acceptance": func(s *scenario) (*nerovav1.Transaction, []string) {
		s.setAgreement(port, client.Revoke(&client.Custody{Company: rival}))
		s.commit(rival, client.Register(&client.Custody{}), newHandoff(port, 0))
		return client.Accept(&client.Custody{Seals: []string{"S1"}}), []string{port, rival}
	},
	"readers of a corrected event": func(s *scenario) (*nerovav1.Transaction, []string) {
		s.startAtPort()
		movement := s.commit(port, newMovement("GTIN", 2))
		s.commit(carrier, newDisclosure(movement, rival))
		correction := &client.Custody{Reference: movement.Position, EventType: "GTOT", Seals: []string{"S2"}}
		return client.Correct(correction), []string{port, carrier, rival}
	},
}

func TestBlockedOrOvertakenOperationReachesNoUnnamedCompany(t *testing.T) {
	runFromRuleVersion4(t, func(t *testing.T, ruleVersion int) {
		newScenario := startConsortium(t, ruleVersion)
		var rejected []*nerovav1.Result
		for name, prepare := range unnamedReaderCases {
			t.Run(name, func(t *testing.T) {
				s := newScenario(t)
				transaction, committedReaders := prepare(s)
				blocked := s.prepareBlocked(port, transaction)[0]
				s.requireReaders(s.resubmit(port, blocked), committedReaders...)
				for _, company := range s.Companies[:3] {
					s.commit(company.Name, client.Annul(&client.Custody{}))
				}
				overtaken := s.resubmit(port, blocked)
				require.Equal(t, custody.CodeUnknownContainer, overtaken.Code)
				rejected = append(rejected, blocked, overtaken)
			})
		}
		s := newScenario(t)
		s.commit(carrier, client.Register(&client.Custody{}))
		readers := s.listRawReaders()
		for _, result := range rejected {
			knownbug.ExpectFailureIf(t, s.isBeforeVersion5(), func(t require.TestingT) {
				require.Equal(t, []string{port}, readers[result.Position], result.Reason)
			})
		}
	})
}
