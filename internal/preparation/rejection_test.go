package preparation_test

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/contract/groupkey"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func newSealedHandoff(receiver string) *nerovav1.Transaction {
	return client.Handoff(&client.Custody{To: receiver, Seals: []string{"S1"}})
}

// trySubmitAtomic sends an atomic request. A transaction without a container gets that of the scenario.
func (s *scenario) trySubmitAtomic(sender string, transactions ...*nerovav1.Transaction) ([]*nerovav1.Result, error) {
	for _, transaction := range transactions {
		if _, arguments := transaction.GetCustody(); arguments.Container == "" {
			arguments.Container = s.number
		}
	}
	response, err := s.clients[sender].SubmitAtomic(s.t.Context(), transactions...)
	return response.GetResults(), err
}

// In these cases rival owns the container's prefix.
var rejectionCases = map[string]func(s *scenario){
	"mistyped number reaches no prefix owner": func(s *scenario) {
		reject := func(code string) {
			s.requireReaders(s.reject(code, port, newMovement("GTOT", 0)), port)
			s.requireReaders(s.reject(code, port, newSealedHandoff(customs)), port, customs)
		}
		reject(custody.CodeUnknownContainer)
		s.requireReaders(s.reject(custody.CodeReservedPrefix, port, newLeasingRegistration()), port)
		s.commit(rival, client.Register(&client.Custody{}), newHandoff(carrier, 1))
		reject(custody.CodeNotHolder)
		receive := client.Receive(&client.Custody{Company: customs, Seals: []string{"S1"}})
		s.requireReaders(s.reject(custody.CodeNotHolder, port, receive), port, customs)
		s.requireReaders(s.commit(carrier, newSealedHandoff(port)), carrier, port, rival)
	},
	"second handoff behind one in flight reaches no prefix owner": func(s *scenario) {
		s.commit(rival, client.Register(&client.Custody{}), newHandoff(carrier, 1))
		result := s.sendPipelined(carrier, newHandoff(port, 0), newSealedHandoff(customs))[1]
		require.Equal(s.t, custody.CodeNotHolder, result.Code)
		s.requireReaders(result, carrier, customs)
	},
	"repeated movement of an earlier custody reaches no giver": func(s *scenario) {
		s.commit(rival, client.Register(&client.Custody{}), newHandoff(port, 1))
		s.commit(port, newMovement("GTOT", 2), newHandoff(carrier, 3))
		s.commit(carrier, newHandoff(port, 4))
		s.requireReaders(s.reject(custody.CodeStaleEvent, port, newMovement("GTOT", 2)), port)
	},
	"correction of a declined offer or a retracted movement reaches no other party": func(s *scenario) {
		s.commit(rival, client.Register(&client.Custody{}), newHandoff(port, 1))
		offer := s.commit(port, newHandoff(rival, 0))
		s.commit(rival, client.Decline(&client.Custody{}))
		movement := s.commit(port, newMovement("GTIN", 2))
		s.commit(port, client.Retract(&client.Custody{Reference: movement.Position}))
		for _, target := range []*nerovav1.Result{offer, movement} {
			s.requireReaders(s.reject(custody.CodeNotCorrectable, port, newSealCorrection(target.Position)), port)
		}
	},
	"rejected correction of a public event is not public": func(s *scenario) {
		movement := s.commit(rival, client.Register(&client.Custody{}),
			client.Movement(&client.Custody{Location: "NLRTM", Visibility: "public"}))
		s.commit(rival, client.Retract(&client.Custody{Reference: movement.Position}))
		s.requireReaders(s.reject(custody.CodeNotCorrectable, rival, newSealCorrection(movement.Position)), rival)
	},
	"rejected decline of a correction reaches no other party": func(s *scenario) {
		handoff := s.commit(rival, client.Register(&client.Custody{}), newHandoff(carrier, 1))
		decline := client.DeclineCorrection(&client.Custody{Reference: handoff.Position, Remark: "dent"})
		s.requireReaders(s.reject(custody.CodeNoCorrection, carrier, decline), carrier)
	},
	"stale correction of a public event is not public": func(s *scenario) {
		s.commit(rival, client.Register(&client.Custody{}), newHandoff(port, 3))
		movement := s.commit(port, client.Movement(&client.Custody{Location: "NLRTM", Visibility: "public"}))
		correction := client.Correct(&client.Custody{Reference: movement.Position, Remark: "x", EventTime: formatDay(1)})
		s.requireReaders(s.reject(custody.CodeStaleEvent, port, correction), port)
	},
	"handoff to no member cannot commit after its admission": func(s *scenario) {
		s.commit(rival, client.Register(&client.Custody{}))
		result := s.reject(custody.CodeUnknownCompany, rival, newSealedHandoff("newcomer"))
		require.True(s.t, s.readOperation(result).IsRejectionExpected)
	},
	"aborted request reaches only the companies that it names": func(s *scenario) {
		s.commit(rival, client.Register(&client.Custody{}), newHandoff(carrier, 1))
		s.commit(carrier, newHandoff(port, 2))
		s.commit(customs, client.Hold(&client.Custody{}))
		for code, obstacle := range map[string]*nerovav1.Transaction{
			custody.CodeOnHold:           newHandoff(customs, 0),
			custody.CodeUnknownContainer: client.Movement(&client.Custody{Container: "MISTYPED"}),
		} {
			results, err := s.trySubmitAtomic(port, newMovement("INSP", 0), obstacle, newMovement("INSP", 0))
			require.NoError(s.t, err)
			require.Equal(s.t, []string{contract.CodeAtomicAborted, code, contract.CodeAtomicAborted},
				[]string{results[0].Code, results[1].Code, results[2].Code})
			s.requireReaders(results[0], port)
			s.requireReaders(results[2], port)
			require.True(s.t, s.readOperation(results[1]).IsRejectionExpected)
		}
	},
	"aborted correction of a public event is not public": func(s *scenario) {
		movement := s.commit(rival, client.Register(&client.Custody{}),
			client.Movement(&client.Custody{Location: "NLRTM", Visibility: "public"}))
		results, err := s.trySubmitAtomic(rival, newSealCorrection(movement.Position), client.Cancel(&client.Custody{}))
		require.NoError(s.t, err)
		s.requireReaders(results[0], rival)
	},
	"aborted operation does not reach the party that the node has added": func(s *scenario) {
		s.commit(rival, client.Register(&client.Custody{}), newHandoff(port, 1))
		s.commit(port, newHandoff(rival, 0))
		for _, transactions := range [][]*nerovav1.Transaction{
			{client.Receive(&client.Custody{Remark: "dent"})},
			{client.Accept(&client.Custody{Remark: "dent"})},
			{client.Decline(&client.Custody{Remark: "dent"})},
			{client.Accept(&client.Custody{}), newSealCorrection("")},
			{client.Accept(&client.Custody{}), newMovement("INSP", 0)},
		} {
			results, err := s.trySubmitAtomic(rival, append(transactions, client.Cancel(&client.Custody{}))...)
			require.NoError(s.t, err)
			require.Equal(s.t, contract.CodeAtomicAborted, results[len(transactions)-1].Code)
			s.requireReaders(results[len(transactions)-1], rival)
		}
	},
	"obstacle without an event blames no valid operation": func(s *scenario) {
		handoff := s.commit(rival, client.Register(&client.Custody{}), newHandoff(port, 1))
		reversal := s.commit(rival, client.Correct(&client.Custody{Reverse: true}))
		s.commit(customs, client.Hold(&client.Custody{}))
		for code, reference := range map[string]string{
			custody.CodeNoCorrection: handoff.Position, custody.CodeOnHold: reversal.Position,
		} {
			confirmation := client.ConfirmCorrection(&client.Custody{Reference: reference})
			results, err := s.trySubmitAtomic(port, newMovement("INSP", 0), confirmation)
			require.NoError(s.t, err)
			require.Equal(s.t, []string{contract.CodeAtomicAborted, code}, []string{results[0].Code, results[1].Code})
			require.EqualValues(s.t, 2, s.readOperation(results[0]).Atomic.Count)
			require.Equal(s.t, []string{port}, s.listReaders(results[0]))
		}
	},
	"atomic request takes no disclosure": func(s *scenario) {
		movement := s.commit(rival, client.Register(&client.Custody{}), newMovement("GTIN", 0))
		_, err := s.trySubmitAtomic(rival, newHandoff(port, 0), newDisclosure(movement, port))
		require.ErrorContains(s.t, err, "an atomic request cannot include disclose")
	},
	"disclosure beyond the allowance has no key and never commits": func(s *scenario) {
		s.commit(rival, client.Register(&client.Custody{}))
		var transactions []*nerovav1.Transaction
		for range custody.DisclosureAllowance + 1 {
			transactions = append(transactions, newMovement("INSP", 0))
		}
		movements := s.submit(rival, transactions...)
		s.commit(rival, newHandoff(carrier, 0))
		for index, movement := range movements {
			transactions[index] = newDisclosure(movement, customs)
		}
		rejected := s.submit(rival, transactions...)[custody.DisclosureAllowance]
		require.Equal(s.t, custody.CodeTooManyEntries, rejected.Code)
		require.Zero(s.t, s.readOperation(rejected).DisclosedKeys[0].Wrapped)
		s.commit(carrier, newHandoff(rival, 0))
		require.Equal(s.t, custody.CodeReadersChanged, s.resubmitPayload(rival, rejected))
	},
}

func TestRejectedOperationReachesOnlyTheCompaniesThatItNames(t *testing.T) {
	clustertest.RunWritableRuleVersions(t, func(t *testing.T, ruleVersion int) {
		newScenario := startConsortium(t, ruleVersion)
		newScenario(t).setPrefix(rival, true)
		for name, run := range rejectionCases {
			t.Run(name, func(t *testing.T) { run(newScenario(t)) })
		}
	})
}

func TestReadersOfOneEventStayWithinTheLimitOfAGrant(t *testing.T) {
	runUnderEachRuleVersion(t, testReadersOfOneEventStayWithinTheLimitOfAGrant)
}

func testReadersOfOneEventStayWithinTheLimitOfAGrant(t *testing.T, ruleVersion int) {
	s := startConsortium(t, ruleVersion)(t)
	names := s.admitParticipants(groupkey.MaxReaderCount)
	s.startAtPort()
	s.requireRefusal("limit is 100", port, client.Handoff(&client.Custody{To: carrier, Remark: "x", Readers: names[1:]}))

	movement := s.commit(port, newMovement("GTIN", 2))
	var disclosures []*nerovav1.Transaction
	for _, name := range names {
		disclosures = append(disclosures, newDisclosure(movement, name))
	}
	for index, result := range s.submit(port, disclosures...) {
		require.Equal(t, index < groupkey.MaxReaderCount-2, result.Code == "", result)
	}
	s.requireRefusal("100 readers, which is the limit", port, newDisclosure(movement, customs))
	s.requireReaders(s.commit(port, newSealCorrection(movement.Position)), port, carrier)

	movement = s.commit(port, newMovement("GTOT", 3))
	for index := range disclosures {
		disclosures[index] = newDisclosure(movement, names[index])
	}
	first := s.submit(port, disclosures...)[0]
	code := s.resubmitDisclosure(port, first, customs)
	require.Equal(t, custody.CodeReadersChanged, code)

	// The grants of these readers exceed the request's limit long before the last transaction.
	remarks := make([]*nerovav1.Transaction, 1000)
	for index := range remarks {
		readers := slices.Delete(slices.Clone(names), index%100, index%100+1)
		remarks[index] = client.Remark(&client.Custody{Remark: "x", Readers: slices.Delete(readers, index/100, index/100+1)})
	}
	s.requireRefusal("with its encryption, the request exceeds", port, remarks...)

	// The sender, its giver and the prefix's owner count too.
	s.setPrefix(rival, true)
	s.requireRefusal("limit is 100", port, client.Movement(&client.Custody{Remark: "x", Readers: names[2:]}))
	movement = s.commit(port, client.Movement(&client.Custody{Remark: "x", Readers: names[3:]}))
	s.requireReaders(s.commit(port, newSealCorrection(movement.Position)), port, carrier, rival)
}

// admitParticipants admits count participants, whose nodes never start, and returns their names.
func (s *scenario) admitParticipants(count int) (names []string) {
	arguments := []string{"governance", "add-company", "--participant"}
	for index := range count {
		name, directory := fmt.Sprint("trucker", index), filepath.Join(s.t.TempDir(), "company")
		clustertest.RunCommand(s.t, s.Cluster, "company", "init", name, "--dir", directory, "--node", "node1=127.0.0.1")
		names, arguments = append(names, name), append(arguments, filepath.Join(directory, "member.json"))
	}
	for _, voter := range s.Companies[:3] {
		clustertest.RunCommand(s.t, s.Cluster, append(arguments, "--profile", voter.ProfileFile)...)
	}
	return names
}
