package viewlog_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/storage/viewlog"
	"github.com/nerova-freight/ledger/internal/view"
	"github.com/nerova-freight/ledger/internal/view/viewtest"
	"github.com/nerova-freight/ledger/ledger"
)

const slotWriteCount = 384

// slotLoad makes slots of writes with the size of a handoff, each in the audience of three members. Half of them have
// a member's own batch, which is a fourth record.
type slotLoad struct {
	*viewtest.Consortium
	random *rand.Rand
	names  []string
}

func (l *slotLoad) newWrite(memberCount int) ledger.Transaction {
	members := make([]string, memberCount)
	for index := range members {
		members[index] = pick(l.random, l.names)
	}
	write := viewtest.NewWrite(fmt.Sprintf("box%05d", l.random.IntN(100_000)), members...)
	write.Payload = fmt.Appendf(nil, "%-150s", write.Payload)
	return write
}

func (l *slotLoad) newBlock() []byte {
	l.Time += 50
	numbers, writes := l.Voter.GetPosition().LastBatchNumbers, make([]ledger.Transaction, slotWriteCount/2)
	for index := range writes {
		writes[index] = l.newWrite(3)
	}
	block := ledger.Block{Time: l.Time, Batches: []ledger.Batch{l.NewBatch("company0", writes...)}}
	for _, index := range l.random.Perm(len(l.names))[:slotWriteCount/2] {
		header := ledger.BatchHeader{Origin: l.names[index], Number: numbers[l.names[index]] + 1, TransactionCount: 1}
		block.Batches = append(block.Batches,
			ledger.Batch{BatchHeader: header, Body: ledger.AppendTransaction(nil, l.newWrite(2))})
	}
	return block.Encode()
}

// deliverLastRecord makes the node bring its copy of the tree of roots up to checkpoint.
func (l *slotLoad) deliverLastRecord(b *testing.B, checkpoint ledger.Checkpoint) {
	reader := l.Voter.NewReader(ledger.Certificate{Checkpoint: checkpoint}, l.Voter.Storage.Chain)
	data, err := reader.Chain.Get(b.Context(), checkpoint.Size-1)
	require.NoError(b, err)
	trailer, err := ledger.DecodeEntry(data)
	require.NoError(b, err)
	id, request := l.GetConfig().GetMemberID(pick(l.random, l.names)), view.Request{PublicSize: trailer.Trailer.PublicSize}
	backlog, err := reader.GetBacklog(id, request)
	require.NoError(b, err)
	request.OwnSize = max(backlog.RecordCount, 1) - 1
	_, err = reader.BuildDelivery(id, request, viewlog.Limits{EndIndex: math.MaxUint64, ChunkBytes: 1})
	require.NoError(b, err)
}

// BenchmarkSlot measures a slotLoad, with one delivery for each slot. The difference between the scopes is the cost of
// the views.
func BenchmarkSlot(b *testing.B) {
	const warmUpSlotCount = 1000
	for _, memberCount := range []int{3000, 5000} {
		for _, scope := range []consortium.Scope{consortium.ScopeFull, consortium.ScopeView} {
			b.Run(fmt.Sprintf("%d/%s", memberCount, scope), func(b *testing.B) {
				load := &slotLoad{Consortium: viewtest.New(b, nil), random: rand.New(rand.NewPCG(1, 2))}
				for index := range memberCount {
					load.names = append(load.names, fmt.Sprint("forwarder", index))
				}
				load.Admit(scope, load.names...)
				executeSlot := func() time.Duration {
					block, startTime := load.newBlock(), time.Now()
					result, err := load.Voter.ExecuteBlock(block, 0)
					if require.NoError(b, err); scope == consortium.ScopeView {
						load.deliverLastRecord(b, result.Checkpoint)
					}
					return time.Since(startTime)
				}
				for range warmUpSlotCount {
					executeSlot()
				}
				var elapsed time.Duration
				for b.Loop() {
					elapsed += executeSlot()
				}
				b.ReportMetric(float64(elapsed.Nanoseconds())/1000/float64(b.N*slotWriteCount), "µs/write")
			})
		}
	}
}
