package preparation_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/test/clustertest"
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
		expected := []string{port, carrier, rival}
		return client.Correct(&client.Custody{Reference: movement.Position, EventType: "GTOT", Remark: "dent"}), expected
	},
	"readers of a corrected public event": func(s *scenario) (*nerovav1.Transaction, []string) {
		s.startAtPort()
		movement := s.commit(port, client.Movement(&client.Custody{EventType: "GTIN", Remark: "hole", Visibility: "public"}))
		return client.Correct(&client.Custody{Reference: movement.Position, EventType: "GTOT", Remark: "dent"}), companies
	},
}

func TestBlockedOperationReachesNoUnnamedCompany(t *testing.T) {
	clustertest.RunWritableRuleVersions(t, func(t *testing.T, ruleVersion int) {
		newScenario := startConsortium(t, ruleVersion)
		for name, prepare := range unnamedReaderCases {
			t.Run(name, func(t *testing.T) {
				s := newScenario(t)
				transaction, committedReaders := prepare(s)
				s.commit(customs, client.Hold(&client.Custody{HoldScope: "all"}))
				blocked := s.reject(custody.CodeOnHold, port, transaction)
				readers := s.listReaders(blocked)
				require.Equal(t, []string{port}, readers)
				s.commit(customs, client.Release(&client.Custody{}))
				require.Equal(t, custody.CodeReadersChanged, s.resubmitPayload(port, blocked))
				s.requireReaders(s.commit(port, transaction), committedReaders...)
			})
		}
	})
}

func TestOvertakenOperationReachesNoUnnamedCompany(t *testing.T) {
	newScenario := startConsortium(t, consortium.LatestRuleVersion)
	newScenario(t).allowHolds(port)
	for name, prepare := range unnamedReaderCases {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t)
			transaction, committedReaders := prepare(s)
			readers := s.listReaders(s.prepareOvertaken(port, transaction))
			require.Subset(t, committedReaders, readers)
			knownbug.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, []string{port}, readers) })
		})
	}
}
