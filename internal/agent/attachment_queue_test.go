package agent

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/agent/agentlog"
	"github.com/nerova-freight/ledger/internal/agent/wire"
	"github.com/nerova-freight/ledger/ledger"
)

const testParticipantCount = 200

func newTestAttachmentQueue() *attachmentQueue {
	return newAttachmentQueueWithConfig(consortiumtest.NewWithVersion(consortium.RuleVersion4, "pbft", 4, 1).Config)
}

func newAttachmentQueueWithConfig(config *consortium.Config) *attachmentQueue {
	return newAttachmentQueue(&epoch{Core: &Core{}, config: config, group: &peerGroup{}},
		agentlog.Snapshot{Participants: consortiumtest.NewParticipants(config, testParticipantCount)})
}

func newTestAttachment(participant int, number uint64, payloadBytes int) wire.Attachment {
	return wire.Attachment{RowVersion: 1, Batch: ledger.Batch{
		BatchHeader: ledger.BatchHeader{Origin: fmt.Sprint("participant", participant), Number: number, TransactionCount: 1},
		Body:        ledger.AppendTransaction(nil, ledger.Transaction{Payload: make([]byte, payloadBytes)}),
	}}
}

// applyAttachments applies a slot that takes a carrier of attachments, and all of them.
func (q *attachmentQueue) applyAttachments(attachments []ledger.Batch) {
	carrier := ledger.Batch{BatchHeader: ledger.BatchHeader{Origin: q.config.Members[0].Name}}
	carrier.SetAttachments(attachments)
	q.addCarrier(carrier)
	headers := []ledger.BatchHeader{carrier.BatchHeader}
	for _, attachment := range attachments {
		headers = append(headers, attachment.BatchHeader)
	}
	q.markApplied(agentlog.SlotApplied{Batches: headers, Participants: q.config.Participants})
}

func TestRelayAttachesEachBatchOnceAndInOrder(t *testing.T) {
	q := newTestAttachmentQueue()
	first, second := newTestAttachment(1, 1, 10), newTestAttachment(1, 2, 10)
	q.addAttachment(second)
	q.addAttachment(wire.Attachment{RowVersion: 2, Batch: first.Batch})
	require.Empty(t, q.takeAttachments())
	q.addAttachment(first)
	require.Equal(t, []ledger.Batch{first.Batch, second.Batch}, q.takeAttachments())
	q.addAttachment(second)
	require.Empty(t, q.takeAttachments())
}

func TestFloodersGetHalfOfTheRelaysQuotasAndDelayNoSmallBatch(t *testing.T) {
	const duration, payloadBytes = 10 * time.Second, 2000
	for _, byteQuota := range []int{0, 195_000} { // The cost is the limit, and then the bytes.
		q := newTestAttachmentQueue()
		q.config.Members[0].ByteQuota = byteQuota
		var usedTime time.Duration
		for ; q.now < duration; q.now += 50 * time.Millisecond {
			for flooder := 2; flooder <= testParticipantCount; flooder++ {
				number := q.appliedNumbers[fmt.Sprint("participant", flooder)] + 1
				q.addAttachment(newTestAttachment(flooder, number, payloadBytes))
			}
			if q.now == duration/2 {
				q.addAttachment(newTestAttachment(1, 1, 10))
			}
			taken := q.takeAttachments()
			require.LessOrEqual(t, q.unappliedBytes, maxUnappliedAttachmentBytes)
			require.Equal(t, q.now == duration/2, taken[0].Origin == "participant1")
			var carrier ledger.Batch
			carrier.SetAttachments(taken)
			usedTime += computeBatchCost(q.config, q.costModel, 0, &carrier).ordinaryTime
			carrier.SetAttachments(nil)
			usedTime -= computeBatchCost(q.config, q.costModel, 0, &carrier).byteTime
			q.applyAttachments(taken)
		}
		require.InDelta(t, duration/2, usedTime, float64(relayQuotaBurst))
	}
}

func TestTwentyOneOfThirtyOneRelaysAttachSixThousandBatchesASecondWithTheDefaults(t *testing.T) {
	const duration, attachedBytes = 10 * time.Second, 480
	q := newAttachmentQueueWithConfig(consortiumtest.New("pbft", 31, 10).Config)
	attachedCount := 0
	for ; q.now < duration; q.now += 50 * time.Millisecond {
		for participant := 1; participant <= testParticipantCount; participant++ {
			number := q.appliedNumbers[fmt.Sprint("participant", participant)] + 1
			q.addAttachment(newTestAttachment(participant, number, attachedBytes-ledger.MaxBatchHeaderBytes))
		}
		taken := q.takeAttachments()
		attachedCount += len(taken)
		q.applyAttachments(taken)
	}
	require.Greater(t, 21*float64(attachedCount)/duration.Seconds(), 6000.0)
}

func TestVotersChargeAttachmentsToTheRelayAndRefuseAStrippedCarrier(t *testing.T) {
	config := newTestAttachmentQueue().config
	var carrier ledger.Batch
	carrier.SetAttachments(make([]ledger.Batch, 100))
	require.GreaterOrEqual(t, computeBatchCost(config, contract.CostModel{}, 0, &carrier).ordinaryTime,
		100*attachmentQuotaTime)
	carrier.Attachments = nil
	_, err := wire.DecodeBatch(ledger.AppendBatch(nil, carrier))
	require.ErrorContains(t, err, "no attachments")
}

func TestRelayAttachesACostlyBatchOnlyForADemotedVoter(t *testing.T) {
	q := newTestAttachmentQueue()
	costly := newTestAttachment(1, 1, 10)
	costly.Batch.Body = bytes.Repeat(ledger.AppendTransaction(nil, ledger.Transaction{Contract: "governance"}), 8000)
	q.addAttachment(costly)
	require.Empty(t, q.takeAttachments())
	q.config.FormerMembers = []consortium.FormerMember{{Name: costly.Batch.Origin}}
	q.addAttachment(costly)
	require.Len(t, q.takeAttachments(), 1)
}

func TestDiscardedAttachmentRaisesTheUsageOfNoOtherParticipant(t *testing.T) {
	q := newTestAttachmentQueue()
	q.addAttachment(newTestAttachment(1, 1, 10))
	q.addAttachment(newTestAttachment(2, 1, 10))
	carrier := ledger.Batch{BatchHeader: ledger.BatchHeader{Origin: q.config.Members[0].Name}}
	carrier.SetAttachments(q.takeAttachments())
	q.addCarrier(carrier)
	discarded, taken := carrier.Attachments[0], carrier.Attachments[1]
	usage := q.origins[taken.Origin].usage
	q.markApplied(agentlog.SlotApplied{Participants: q.config.Participants, Batches: []ledger.BatchHeader{
		carrier.BatchHeader, ledger.NewDiscardedBatch(discarded.Origin, discarded.Number).BatchHeader, taken.BatchHeader,
	}})
	require.InEpsilon(t, usage, q.origins[taken.Origin].usage, 0.01)
	require.InEpsilon(t, skippedUsageFactor*usage, q.origins[discarded.Origin].usage, 0.01)
}
