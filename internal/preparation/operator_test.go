package preparation_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// owner has reserved the prefix in these tests.
const (
	owner  = carrier
	lessee = rival
)

func (s *scenario) startLease() {
	s.t.Helper()
	s.commit(owner, client.AssignOperator(&client.Custody{To: lessee}))
	s.commit(lessee, client.AcceptOperator(&client.Custody{}))
}

func (s *scenario) endLease() {
	s.t.Helper()
	s.commit(lessee, client.EndOperator(&client.Custody{}))
}

// startAtCustoms lets customs hold the container from day 2 on, with port as its giver.
func (s *scenario) startAtCustoms() {
	s.startAtPort()
	s.commit(port, newHandoff(customs, 2))
}

func newRemark() *nerovav1.Transaction { return client.Remark(&client.Custody{Remark: "dent"}) }

// The readers that a case expects are also checked on the raw entries with every company's keys.
var operatorCases = map[string]func(s *scenario, expect expectFunc){
	"operator replaces the owner from its acceptance to its end": func(s *scenario, expect expectFunc) {
		s.startAtCustoms()
		s.commit(owner, client.AssignOperator(&client.Custody{To: lessee}))
		expect(s.commit(customs, newMovement("INSP", 0)), customs, port, owner)
		s.commit(lessee, client.AcceptOperator(&client.Custody{}))
		expect(s.commit(customs, newMovement("INSP", 0)), customs, port, lessee)
		expect(s.commit(port, newRemark()), port, customs, lessee)
		expect(s.commit(customs, client.Hold(&client.Custody{Remark: "x", HoldSite: owner})), customs, lessee)
		expect(s.commit(customs, newSealedHandoff(port)), customs, port, lessee)
		s.endLease()
		expect(s.commit(port, newMovement("GTIN", 0)), port, customs, owner)
	},
	"owner does not read as the giver": func(s *scenario, expect expectFunc) {
		s.startAtPort()
		s.startLease()
		movement, remark := s.commit(port, newMovement("STUF", 3)), s.commit(port, newRemark())
		bare := s.commit(port, client.Movement(&client.Custody{EventType: "INSP", EventTime: formatDay(4)}))
		expect(movement, port, lessee)
		expect(remark, port, lessee)
		for _, corrected := range []*nerovav1.Result{movement, remark, bare} {
			expect(s.commit(port, newSealCorrection(corrected.Position)), port, lessee)
		}
		s.commit(port, newHandoff(customs, 0))
		s.reverse(port, customs, "")
		expect(s.commit(port, newMovement("INSP", 0)), port, lessee)
		expect(s.commit(port, newRemark()), port, lessee)
		unreported := s.commit(port, client.Movement(&client.Custody{EventType: "INSP"}))
		s.endLease()
		expect(s.commit(port, newSealCorrection(remark.Position)), port, lessee)
		expect(s.commit(port, newSealCorrection(unreported.Position)), port)
		expect(s.commit(port, newMovement("INSP", 0)), port, owner)
	},
	"corrections stay with the operator of their event": func(s *scenario, expect expectFunc) {
		s.startAtCustoms()
		beforeLease := s.commit(customs, newMovement("INSP", 3))
		s.startLease()
		duringLease, transfer := s.commit(customs, newMovement("INSP", 4)), s.commit(customs, newSealedHandoff(port))
		expect(s.commit(customs, newSealCorrection(beforeLease.Position)), customs, port, owner)
		s.endLease()
		expect(s.commit(customs, newSealCorrection(duringLease.Position)), customs, port, lessee)
		proposal := s.commit(port, newSealCorrection(transfer.Position))
		expect(proposal, customs, port, lessee)
		declined := client.DeclineCorrection(&client.Custody{Reference: proposal.Position, Remark: "x"})
		require.NotContains(s.t, s.listReaders(s.commit(customs, declined)), owner)
		expect(s.commit(customs, client.Retract(&client.Custody{Reference: duringLease.Position, Remark: "x"})),
			customs, port, lessee)
	},
	"correction of the lessee's offer does not reach the owner": func(s *scenario, expect expectFunc) {
		s.startAtPort()
		s.startLease()
		s.commit(customs, client.Receive(&client.Custody{EventType: "GTIN", Seals: []string{"S1"}}))
		s.endLease()
		acceptance := s.commit(port, client.Accept(&client.Custody{Company: customs}))
		expect(s.commit(port, newSealCorrection(acceptance.Position)), port, customs, lessee)
	},
	"late movement of the lessee's time does not reach the owner": func(s *scenario, expect expectFunc) {
		s.startAtPort()
		s.startLease()
		eventTime := time.Now().Add(-20 * time.Minute).Format(time.RFC3339)
		s.endLease()
		s.commit(port, client.Handoff(&client.Custody{To: customs, EventTime: time.Now().Format(time.RFC3339)}))
		late := s.commit(port, client.Movement(&client.Custody{EventTime: eventTime, Seals: []string{"S1"}}))
		require.Equal(s.t, customs, late.Holder)
		expect(late, port)
		expect(s.commit(port, newSealCorrection(late.Position)), port)
	},
	"write that was prepared before the assignment reaches the operator": func(s *scenario, expect expectFunc) {
		s.startAtCustoms()
		prepared := s.reject(custody.CodeNotHolder, port, newSealedHandoff(customs))
		s.startLease()
		s.commit(customs, newHandoff(port, 0))
		committed := s.resubmit(port, prepared)
		require.Empty(s.t, committed.Code, committed.Reason)
		expect(committed, port, customs, lessee)
	},
	"annulment gives the owner nothing of the lease": func(s *scenario, expect expectFunc) {
		s.startAtCustoms()
		s.startLease()
		movement := s.commit(customs, newMovement("INSP", 3))
		s.commit(port, client.Annul(&client.Custody{}))
		s.commit(customs, client.Annul(&client.Custody{}))
		expect(s.commit(lessee, client.Annul(&client.Custody{Remark: "x"})), lessee, customs)
		s.commit(owner, client.Register(&client.Custody{}))
		expect(s.commit(customs, newSealCorrection(movement.Position)), customs, port, lessee)
		expect(s.commit(port, newRemark()), port, owner)
	},
	"operator that reads a movement as its giver gets no disclosure": func(s *scenario, expect expectFunc) {
		s.commit(owner, client.Register(&client.Custody{}), newHandoff(lessee, 1))
		s.startLease()
		s.commit(lessee, newHandoff(port, 2))
		movement := s.commit(port, newMovement("GTIN", 3))
		expect(movement, port, lessee)
		container, err := s.clients[port].GetContainer(s.t.Context(), &nerovav1.GetContainerRequest{
			Container: s.number, MinimumPosition: clustertest.WaitForDisclosures(s.t, s.clients[port], movement.Position),
		})
		require.NoError(s.t, err)
		require.Equal(s.t, movement.Position, container.Position)
	},
}

type expectFunc = func(result *nerovav1.Result, readers ...string)

func TestOperatorReadsInThePlaceOfTheOwner(t *testing.T) {
	t.Parallel()
	newScenario := startConsortium(t, consortium.RuleVersion6)
	newScenario(t).setPrefix(owner, true)
	expected := map[string][]string{}
	for name, runCase := range operatorCases {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t)
			runCase(s, func(result *nerovav1.Result, readers ...string) {
				t.Helper()
				s.requireReaders(result, readers...)
				expected[result.Position] = readers
			})
		})
	}
	rawReaders := newScenario(t).listRawReaders()
	for position, readers := range expected {
		require.ElementsMatch(t, readers, rawReaders[position], position)
	}
}

func TestOperatorsAndHoldSitesNameTheUpgradeUnderVersion5(t *testing.T) {
	t.Parallel()
	s := startConsortium(t, consortium.RuleVersion5)(t)
	s.startAtPort()
	for _, transaction := range []*nerovav1.Transaction{
		client.AssignOperator(&client.Custody{Container: s.number, To: lessee}),
		client.EndOperator(&client.Custody{Container: s.number}),
		client.Hold(&client.Custody{Container: s.number, HoldSite: port, Remark: "x"}),
	} {
		_, err := s.clients[customs].Submit(t.Context(), client.Remark(&client.Custody{Container: s.number, Remark: "x"}),
			transaction)
		require.Equal(t, codes.FailedPrecondition, status.Code(err), err)
		require.ErrorContains(t, err, `need rule version 6, but the consortium runs rule version 5; `+
			`its voters must run "nerova governance upgrade-rules"`)
	}
}

func TestRefusalUnderVersion5FailsNoOtherTransactionOfABatch(t *testing.T) {
	t.Parallel()
	s := startConsortium(t, consortium.RuleVersion5)(t)
	s.startAtPort()
	transactions := []*nerovav1.Transaction{
		client.Movement(&client.Custody{Container: s.number}), client.EndOperator(&client.Custody{Container: s.number}),
		client.Movement(&client.Custody{Container: s.number}),
		client.Hold(&client.Custody{Container: s.number, HoldSite: port}),
	}
	var futures []*client.Future
	for _, transaction := range slices.Repeat(transactions, 4) {
		futures = append(futures, s.clients[port].Start(t.Context(), transaction))
	}
	for index, future := range futures {
		_, err := future.Wait()
		require.Equal(t, []codes.Code{codes.OK, codes.FailedPrecondition}[index%2], status.Code(err), index)
	}
}
