package viewlog_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/view/viewtest"
	"github.com/nerova-freight/ledger/ledger"
)

// handoffLoad makes slots of handoffs among companies that accept from all.
type handoffLoad struct {
	*viewtest.Consortium
	b         *testing.B
	source    *rand.ChaCha8
	random    *rand.Rand
	companies []string
	// held has the containers of each of companies, and numbers the number of its last batch.
	held    [][]string
	numbers []uint64
}

func newHandoffLoad(b *testing.B, voters *viewtest.Consortium, companies []string) *handoffLoad {
	const containerCount = 100_000
	l := &handoffLoad{Consortium: voters, b: b, source: rand.NewChaCha8([32]byte{}), companies: companies}
	l.random, l.held = rand.New(l.source), make([][]string, len(companies))
	lastNumbers := voters.Voter.GetPosition().LastBatchNumbers
	for _, name := range companies {
		l.numbers = append(l.numbers, lastNumbers[name])
	}
	var batches []ledger.Batch
	for index := range companies {
		operations := []custody.Operation{{Kind: custody.KindAgree, Company: consortium.AllMembers}}
		for serialNumber := index; serialNumber < containerCount; serialNumber += len(companies) {
			number := fmt.Sprintf("VEWU%06d", serialNumber)
			number += string(custody.ComputeCheckDigit(number))
			l.held[index] = append(l.held[index], number)
			operations = append(operations, custody.Operation{Kind: custody.KindRegister, Container: number})
		}
		for part := range slices.Chunk(operations, ledger.MaxBatchTransactionCount) {
			batches = append(batches, l.newBatch(index, part))
		}
	}
	for part := range slices.Chunk(batches, 1000) {
		l.ExecuteBlock(part...)
	}
	return l
}

// newBatch gives the batch a random anchor and signature, which do not compress either.
func (l *handoffLoad) newBatch(sender int, operations []custody.Operation) (batch ledger.Batch) {
	l.numbers[sender]++
	batch.Origin, batch.Number, batch.TransactionCount = l.companies[sender], l.numbers[sender], len(operations)
	_, _ = l.source.Read(batch.Anchor[:])
	_, _ = l.source.Read(batch.Signature[:])
	for _, operation := range operations {
		payload, err := operation.Encode()
		require.NoError(l.b, err)
		batch.Body = ledger.AppendTransaction(batch.Body, ledger.Transaction{Contract: custody.Name, Payload: payload})
	}
	return batch
}

// executeSlot returns the time that the lane takes for handoffCount handoffs, in a batch for each of their senders.
func (l *handoffLoad) executeSlot(handoffCount int) time.Duration {
	l.Time += 50
	block, senders := ledger.Block{Time: l.Time}, l.random.Perm(len(l.companies))
	senders = slices.DeleteFunc(senders, func(sender int) bool { return len(l.held[sender]) == 0 })
	senders = senders[:min(len(senders), handoffCount)]
	for _, sender := range senders {
		operations := make([]custody.Operation, handoffCount/len(senders))
		for index := range operations {
			held, receiver := l.held[sender], (sender+1+l.random.IntN(len(l.companies)-1))%len(l.companies)
			offset := l.random.IntN(len(held))
			operations[index] = custody.Operation{
				Kind: custody.KindHandoff, Container: held[offset], Company: l.companies[receiver], IsImmediate: true,
			}
			l.held[receiver] = append(l.held[receiver], held[offset])
			held[offset], l.held[sender] = held[len(held)-1], held[:len(held)-1]
		}
		block.Batches = append(block.Batches, l.newBatch(sender, operations))
	}
	data, startTime := block.Encode(), time.Now()
	result, err := l.Voter.ExecuteBlock(data, 0)
	elapsed := time.Since(startTime)
	require.NoError(l.b, err)
	require.Len(l.b, result.Batches, len(block.Batches))
	return elapsed
}

// BenchmarkHandoffs is meant for -benchtime 1000x. The difference between the scopes is the cost of the views. The
// handoffs have no details, and their signatures are not checked.
func BenchmarkHandoffs(b *testing.B) {
	for _, test := range []struct {
		parties                   string
		memberCount, handoffCount int
	}{{"voters", 3000, 1}, {"voters", 3000, 384}, {"members", 3000, 384}, {"members", 5000, 384}} {
		for _, scope := range []consortium.Scope{consortium.ScopeFull, consortium.ScopeView} {
			b.Run(fmt.Sprintf("%s/%d/slot=%d/%s", test.parties, test.memberCount, test.handoffCount, scope), func(b *testing.B) {
				voters, names := viewtest.New(b, custody.Contract{}), make([]string, test.memberCount)
				for index := range names {
					names[index] = fmt.Sprint("forwarder", index)
				}
				if voters.Admit(scope, names...); test.parties == "voters" {
					names = []string{"company0", "company1", "company2", "company3"}
				}
				load := newHandoffLoad(b, voters, names)
				for range 500 { // The edges grow to their usual length.
					load.executeSlot(test.handoffCount)
				}
				elapsed, startBytes := time.Duration(0), voters.Voter.CountStoredBytes()
				for b.Loop() {
					elapsed += load.executeSlot(test.handoffCount)
				}
				handoffCount := float64(b.N * test.handoffCount)
				b.ReportMetric(float64(elapsed.Nanoseconds())/1000/handoffCount, "µs/handoff")
				b.ReportMetric(float64(voters.Voter.CountStoredBytes()-startBytes)/handoffCount, "B/handoff")
			})
		}
	}
}
