package ledger

import (
	"crypto/sha256"

	"github.com/nerova-freight/ledger/codec"
)

// Limits of attachments: the signed batches of participants that a voter relays inside a batch of its own.
const (
	// MaxAttachmentCount limits Batch.Attachments.
	MaxAttachmentCount = 1024
	// MaxParticipantBatchBytes limits Batch.GetAttachedBytes of a batch that a participant forms. Relays enforce it, and
	// execution does not, because a demoted voter can have a larger batch in its outbox.
	MaxParticipantBatchBytes = 128 << 10
	// MaxBatchHeaderBytes is at least the size of an encoded batch without its GetContentBytes.
	MaxBatchHeaderBytes = 160
	// attachmentListBytes is at least the size of the encoded AttachmentDigest and attachment count.
	attachmentListBytes = sha256.Size + 2
)

// HasAttachmentDigest reports whether the origin signed attachments with the batch.
func (h *BatchHeader) HasAttachmentDigest() bool { return h.AttachmentDigest != Hash{} }

// LacksAttachments reports whether the batch has an AttachmentDigest without the Attachments, as in a block that was
// rebuilt from the shared chain. No voter may acknowledge such a batch.
func (b *Batch) LacksAttachments() bool { return b.HasAttachmentDigest() && len(b.Attachments) == 0 }

// GetAttachedBytes returns at least the size of the encoded batch.
func (b *Batch) GetAttachedBytes() int { return MaxBatchHeaderBytes + b.GetContentBytes() }

// SetAttachments sets Attachments and AttachmentDigest.
func (b *Batch) SetAttachments(attachments []Batch) {
	b.Attachments, b.AttachmentDigest = attachments, computeAttachmentDigest(attachments)
}

// computeAttachmentDigest hashes the digest and the signature of each attachment. It returns zero if there is none.
func computeAttachmentDigest(attachments []Batch) (digest Hash) {
	if len(attachments) == 0 {
		return Hash{}
	}
	hasher := sha256.New()
	for index := range attachments {
		signedDigest := attachments[index].ComputeDigest()
		hasher.Write(signedDigest[:])
		hasher.Write(attachments[index].Signature[:])
	}
	hasher.Sum(digest[:0])
	return digest
}

func (b *Batch) countAttachmentBytes() int {
	if !b.HasAttachmentDigest() {
		return 0
	}
	byteCount := attachmentListBytes
	for index := range b.Attachments {
		byteCount += b.Attachments[index].GetAttachedBytes()
	}
	return byteCount
}

// ReadAttachment is ReadBatch for a batch that may not have attachments of its own.
func ReadAttachment(reader *codec.Reader) Batch {
	if flags := peekBatchFlags(reader); flags&attachmentFlag != 0 {
		reader.Fail("attachment has version %d, which has attachments of its own", batchVersion+flags)
		return Batch{}
	}
	return ReadBatch(reader)
}

// readAttachments reads a list that is empty or has expectedDigest.
func readAttachments(reader *codec.Reader, expectedDigest Hash) []Batch {
	attachments := readListFromCopy(reader, MaxAttachmentCount, ReadAttachment)
	if len(attachments) == 0 {
		return nil
	}
	if digest := computeAttachmentDigest(attachments); digest != expectedDigest {
		reader.Fail("attachments have digest %x, expected %x", digest, expectedDigest)
	}
	return attachments
}
