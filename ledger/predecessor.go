package ledger

import "slices"

// AnchorPrefix is the start of an anchor. It tells the histories of one origin apart, and need not resist a collision
// attack, because only that origin chooses its anchors.
type AnchorPrefix [8]byte

// GetAnchorPrefix returns the Predecessor of the origin's next batch.
func (h *BatchHeader) GetAnchorPrefix() AnchorPrefix { return AnchorPrefix(h.Anchor[:]) }

// HasPredecessor reports whether the batch names the one that it must follow.
func (h *BatchHeader) HasPredecessor() bool { return h.Predecessor != AnchorPrefix{} }

func (b *Batch) usesPredecessors() bool {
	return b.HasPredecessor() ||
		slices.ContainsFunc(b.Attachments, func(attachment Batch) bool { return attachment.HasPredecessor() })
}

// NewDiscardedBatch returns what the shared chain has in place of a batch with a wrong Predecessor. It is unsigned.
func NewDiscardedBatch(origin string, number uint64) Batch {
	return Batch{BatchHeader: BatchHeader{Origin: origin, Number: number}}
}

// IsDiscarded reports whether h is that of a result of NewDiscardedBatch.
func (h *BatchHeader) IsDiscarded() bool {
	return *h == BatchHeader{Origin: h.Origin, Number: h.Number}
}
