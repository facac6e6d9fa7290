package agent

import (
	"bytes"
	"slices"
	"sort"

	"github.com/nerova-freight/ledger/ledger"
)

// ownBatches holds the company's unapplied batches of one sequence, in order.
type ownBatches struct {
	// signed precede unsigned, and signedBytes is their size.
	signed      []*pooledBatch
	signedBytes int
	unsigned    []ledger.Batch
	// sentNumbers holds, by member index, the last batch that was considered for sending.
	sentNumbers []uint64
}

func (o *ownBatches) isWindowFull() bool {
	return len(o.signed) >= sendWindowBatchCount || o.signedBytes >= sendWindowBytes
}

func (o *ownBatches) addSigned(batch *pooledBatch) {
	o.signed = append(o.signed, batch)
	o.signedBytes += batch.GetContentBytes()
}

// takeApplied removes and returns the first signed batch if it is not above number.
func (o *ownBatches) takeApplied(number uint64) *pooledBatch {
	if len(o.signed) == 0 || o.signed[0].Number > number {
		return nil
	}
	batch := o.signed[0]
	o.signed[0] = nil
	o.signed, o.signedBytes = o.signed[1:], o.signedBytes-batch.GetContentBytes()
	return batch
}

// listSignedAfter returns the signed batches above number.
func (o *ownBatches) listSignedAfter(number uint64) []*pooledBatch {
	return o.signed[sort.Search(len(o.signed), func(index int) bool { return o.signed[index].Number > number }):]
}

func (o *ownBatches) containsBatch(batch *ledger.Batch) bool {
	isEqual := func(own ledger.Batch) bool {
		return own.Number == batch.Number && own.Anchor == batch.Anchor && bytes.Equal(own.Body, batch.Body) &&
			own.AttachmentDigest == batch.AttachmentDigest
	}
	return slices.ContainsFunc(o.unsigned, isEqual) ||
		slices.ContainsFunc(o.signed, func(own *pooledBatch) bool { return isEqual(own.Batch) })
}

// markUnsent lets each batch be sent to member again.
func (o *ownBatches) markUnsent(member int) {
	o.sentNumbers[member] = 0
	for _, batch := range o.signed {
		batch.sentTo.remove(member)
	}
}
