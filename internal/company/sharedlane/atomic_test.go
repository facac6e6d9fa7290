package sharedlane_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/company/sharedlane"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/ledger"
)

const abortedCode = contract.CodeAtomicAborted

func formatContainerNumber(serialNumber int) string {
	number := fmt.Sprintf("ATMU%06d", serialNumber)
	return number + string(custody.ComputeCheckDigit(number))
}

// makeAtomicRegistration returns the transaction at index of an atomic request of count.
func (l *testLanes) makeAtomicRegistration(serialNumber int, index, count uint64) ledger.Transaction {
	return l.makeTransaction(custody.Name, custody.Operation{
		Kind: custody.KindRegister, Container: formatContainerNumber(serialNumber),
		Atomic: contract.AtomicPosition{Index: index, Count: count},
	})
}

func (l *testLanes) makeRequest(operations []custody.Operation, isAtomic bool) (transactions []ledger.Transaction) {
	for index, operation := range operations {
		if isAtomic {
			operation.Atomic = contract.AtomicPosition{Index: uint64(index), Count: uint64(len(operations))}
		}
		transactions = append(transactions, l.makeTransaction(custody.Name, operation))
	}
	return transactions
}

// executeAndReadOutcomes returns the outcomes in the entries of a new slot.
func (l *testLanes) executeAndReadOutcomes(batches ...ledger.Batch) (outcomes []ledger.Outcome) {
	start := l.voterStorage.Chain.GetSize() + 1
	end := l.executeBlock(batches...).Checkpoint.Size
	for index := start; index < end; index++ {
		data, err := l.voterStorage.Chain.Get(l.Context(), index)
		require.NoError(l, err)
		entry, err := ledger.DecodeEntry(data)
		require.NoError(l, err)
		outcomes = append(outcomes, entry.Outcome)
	}
	return outcomes
}

func listCodes(outcomes []ledger.Outcome) (codes []string) {
	for _, outcome := range outcomes {
		codes = append(codes, outcome.Code)
	}
	return codes
}

// readRowsWithTable is readRows with the container table, in its order.
func (l *testLanes) readRowsWithTable(lane *sharedlane.Lane) map[string]string {
	view, rows := lane.NewView(), l.readRows(lane)
	defer view.Close()
	require.NoError(l, view.VisitResidentRows(func(_, value []byte) { rows["table"] += string(value) }))
	return rows
}

// requireEqualReplay replays the voter's entries one at a time, without the cache and the lookahead of a block.
func (l *testLanes) requireEqualReplay() {
	end := l.voter.GetPosition()
	target := &storage.Lane{Chain: l.voterStorage.Chain, State: openStorage(l).State}
	replayer, err := sharedlane.NewReplayer(l.options, target, &end)
	require.NoError(l, err)
	require.NoError(l, replayer.ReplayTo(l.Context(), end.Checkpoint.Size, l.Context().Err))
	require.Equal(l, l.readRowsWithTable(l.voter), l.readRowsWithTable(replayer.Lane))
}

func TestAtomicRequestNamesEachObstacle(t *testing.T) {
	l := newTestLanes(t, 1)
	register := l.makeAtomicRegistration
	result := l.executeBlock(l.makeRelayBatch(l.makeOwnBatch(1,
		register(1, 0, 0),
		register(0, 0, 4), register(1, 1, 4), register(2, 2, 4), register(2, 3, 4),
		register(0, 0, 2), register(2, 1, 2))))
	outcomes := result.OwnBatches[0].Outcomes
	const obstacleCode = custody.CodeAlreadyRegistered
	require.Equal(t, []string{"", abortedCode, obstacleCode, abortedCode, obstacleCode, "", ""}, listCodes(outcomes))
	require.Equal(t, []uint64{1, 2, 3, 4}, result.OwnBatches[0].RejectedOffsets)
	require.Equal(t, "transactions[1] of the atomic request was rejected", outcomes[3].Reason)
	require.Empty(t, outcomes[3].Output)
	l.requireEqualReplay()
}

func TestIncompleteAtomicRequestAffectsNoOtherTransaction(t *testing.T) {
	l := newTestLanes(t, 0)
	register := l.makeAtomicRegistration
	truncated := register(1, 1, 2)
	truncated.Payload = truncated.Payload[:len(truncated.Payload)-1]
	// The format, the kind and four bytes of presence bits precede the index.
	outOfRange := register(1, 1, 2)
	outOfRange.Payload[6] = 2
	type transactions = []ledger.Transaction
	for name, test := range map[string]struct {
		batches       []transactions
		expectedCodes []string
	}{
		"split across batches": {
			[]transactions{{register(0, 0, 2)}, {}, {register(1, 1, 2)}}, []string{abortedCode, abortedCode},
		},
		"interrupted by another contract": {
			[]transactions{{register(0, 0, 2), {Contract: "open"}, register(1, 1, 2)}}, []string{abortedCode, "", abortedCode},
		},
		"before a complete request": {
			[]transactions{{register(0, 0, 2), register(1, 0, 2), register(2, 1, 2)}}, []string{abortedCode, "", ""},
		},
		"after a complete request": {
			[]transactions{{register(0, 0, 2), register(1, 1, 2), register(2, 1, 2)}}, []string{"", "", abortedCode},
		},
		"reordered":        {[]transactions{{register(0, 1, 2), register(1, 0, 2)}}, []string{abortedCode, abortedCode}},
		"different counts": {[]transactions{{register(0, 0, 2), register(1, 1, 3)}}, []string{abortedCode, abortedCode}},
		"truncated payload": {
			[]transactions{{register(0, 0, 2), truncated}}, []string{abortedCode, contract.CodeMalformed},
		},
		"index out of range": {
			[]transactions{{register(0, 0, 2), register(2, 1, 2), outOfRange}}, []string{"", "", contract.CodeMalformed},
		},
	} {
		t.Run(name, func(t *testing.T) {
			l := newTestLanes(t, 0)
			var batches []ledger.Batch
			for index, body := range test.batches {
				batches = append(batches, l.makeBatch("company3", "company3", uint64(index+1), body...))
			}
			require.Equal(t, test.expectedCodes, listCodes(l.executeAndReadOutcomes(batches...)))
			l.requireEqualReplay()
		})
	}
	outcomes := l.executeAndReadOutcomes(l.makeVoterBatch("company0", register(0, 1, 3), register(1, 2, 3)))
	require.Equal(t, "the batch has only 2 of the 3 transactions of the atomic request", outcomes[0].Reason)
}

func TestAtomicRequestIsMalformedUnderRuleVersion3(t *testing.T) {
	l := newTestLanes(t, 0)
	options := l.options
	options.Company = "company0"
	options.Genesis = consortiumtest.NewWithVersion(consortium.RuleVersion3, "pbft", 4, 1).Config
	lane, err := sharedlane.Open(options, openStorage(t), nil)
	require.NoError(t, err)
	batch := l.makeBatch("company0", "company0", 1, l.makeAtomicRegistration(0, 0, 2), l.makeAtomicRegistration(1, 1, 2))
	result, err := lane.ExecuteBlock(ledger.Block{Time: l.time, Batches: []ledger.Batch{batch}}.Encode(), 1)
	require.NoError(t, err)
	require.Equal(t, []string{contract.CodeMalformed, contract.CodeMalformed}, listCodes(result.OwnBatches[0].Outcomes))
}

func drawOperation(random *rand.Rand) custody.Operation {
	company, container := fmt.Sprint("company", random.IntN(3)), formatContainerNumber(random.IntN(4))
	operations := []custody.Operation{
		{Kind: custody.KindRegister, Container: container},
		{Kind: custody.KindRegister, Container: formatContainerNumber(random.IntN(1000))},
		{Kind: custody.KindHandoff, Container: container, Company: company},
		{Kind: custody.KindHandoff, Container: container, Company: company, IsImmediate: true},
		{Kind: custody.KindAccept, Container: container},
		{Kind: custody.KindReceive, Container: container},
		{Kind: custody.KindCorrect, Container: container, Reverse: true},
		{Kind: custody.KindRemark, Container: container, Event: custody.Event{Remark: "dent"}},
		{Kind: custody.KindAgree, Company: "*"},
		{Kind: custody.KindAgree, Company: company},
		{Kind: custody.KindRevoke, Company: company},
	}
	return operations[random.IntN(len(operations))]
}

// The reference lane executes each committed request without its flag, and no-ops in place of each other one.
func TestRandomAtomicRequestsCommitWhollyOrChangeNothing(t *testing.T) {
	countByCommitted := map[bool]int{}
	for seed := range uint64(4) {
		l, reference, random := newTestLanes(t, 0), newTestLanes(t, 0), rand.New(rand.NewPCG(seed, 0))
		for range 60 {
			origin := fmt.Sprint("company", random.IntN(3))
			requests := make([][]custody.Operation, 8)
			var body, referenceBody []ledger.Transaction
			for index := range requests {
				for range 1 + random.IntN(3) {
					requests[index] = append(requests[index], drawOperation(random))
				}
				body = append(body, l.makeRequest(requests[index], true)...)
			}
			outcomes := l.executeAndReadOutcomes(l.makeVoterBatch(origin, body...))
			for _, request := range requests {
				isCommitted := outcomes[len(referenceBody)].IsCommitted()
				if countByCommitted[isCommitted]++; isCommitted {
					referenceBody = append(referenceBody, l.makeRequest(request, false)...)
					continue
				}
				codes := listCodes(outcomes[len(referenceBody):][:len(request)])
				require.NotEqual(t, []string{abortedCode}, slices.Compact(codes), "seed %d: no obstacle is named", seed)
				referenceBody = append(referenceBody, make([]ledger.Transaction, len(request))...)
			}
			for index, expected := range reference.executeAndReadOutcomes(reference.makeVoterBatch(origin, referenceBody...)) {
				require.Equal(t, expected.IsCommitted(), outcomes[index].IsCommitted(), "seed %d", seed)
				require.Equal(t, expected.Output, outcomes[index].Output, "seed %d", seed)
			}
			require.Equal(t, l.readRowsWithTable(reference.voter), l.readRowsWithTable(l.voter), "seed %d", seed)
		}
		l.requireEqualReplay()
	}
	require.Greater(t, min(countByCommitted[true], countByCommitted[false]), 200)
}

// The first handoff of a pair writes rows, and the second caches that they exist.
func TestAbortedHandoffsLeaveNoCachedAgreement(t *testing.T) {
	l := newTestLanes(t, 0)
	l.executeBlock(l.makeVoterBatch("company0", l.makeAtomicRegistration(0, 0, 2), l.makeAtomicRegistration(1, 1, 2)))
	handoffs := make([]custody.Operation, 3)
	for index := range handoffs {
		number := formatContainerNumber(index)
		handoffs[index] = custody.Operation{Kind: custody.KindHandoff, Container: number, Company: "company1"}
	}
	body := append(l.makeRequest(handoffs, true), l.makeRequest(handoffs[:1], false)...)
	require.Equal(t, []string{abortedCode, abortedCode, custody.CodeUnknownContainer, ""},
		listCodes(l.executeAndReadOutcomes(l.makeVoterBatch("company0", body...))))
	l.requireEqualReplay()
}

func BenchmarkVesselHandoffs(b *testing.B) {
	const containerCount = 5000
	for _, isAtomic := range []bool{false, true} {
		b.Run(fmt.Sprint("atomic=", isAtomic), func(b *testing.B) {
			l, companies := newTestLanes(b, 0), []string{"company0", "company1"}
			makeBody := func(kind custody.Kind, receiver string) []ledger.Transaction {
				operations := make([]custody.Operation, containerCount)
				for index := range operations {
					operations[index] = custody.Operation{Kind: kind, Container: formatContainerNumber(index), Company: receiver}
				}
				return l.makeRequest(operations, isAtomic)
			}
			l.executeBlock(l.makeVoterBatch(companies[0], makeBody(custody.KindRegister, "")...))
			var batches []ledger.Batch
			for index, company := range companies {
				agreement := custody.Operation{Kind: custody.KindAgree, Company: companies[1-index]}
				l.executeBlock(l.makeVoterBatch(company, l.makeTransaction(custody.Name, agreement)))
				batches = append(batches, l.makeVoterBatch(company, makeBody(custody.KindHandoff, companies[1-index])...))
			}
			for b.Loop() {
				result, err := l.voter.ExecuteBlock(ledger.Block{Time: l.time, Batches: batches}.Encode(), 0)
				require.NoError(b, err)
				require.Len(b, result.Batches, len(batches))
				batches[0].Number++
				batches[1].Number++
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(batches)*containerCount), "ns/handoff")
		})
	}
}
