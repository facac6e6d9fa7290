package wire

import (
	"crypto/sha256"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consensus/global"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/ledger"
)

// BatchReference names one signed batch.
type BatchReference struct {
	// Origin is a member index.
	Origin    int
	Number    uint64
	BodyBytes int
	// Digest starts the SHA-256 of the signed digest and the signature. The chain stores the signature, so a batch
	// under two signatures is two batches. A collision could only delay a block, whose own digest covers its batches.
	Digest [16]byte
}

// NewBatchReference returns the reference of batch, whose statement has signedDigest.
func NewBatchReference(origin int, batch *ledger.Batch, signedDigest consortium.Hash) BatchReference {
	digest := sha256.Sum256(append(append(make([]byte, 0, 96), signedDigest[:]...), batch.Signature[:]...))
	return BatchReference{Origin: origin, Number: batch.Number, BodyBytes: len(batch.Body), Digest: [16]byte(digest[:])}
}

// EncodeReferences returns the list of at most ledger.MaxBlockBatchCount references, each with its fields in order.
func EncodeReferences(references []BatchReference) []byte {
	return codec.AppendList(make([]byte, 0, 2+24*len(references)), references, appendReference)
}

func appendReference(buffer []byte, reference BatchReference) []byte {
	buffer = codec.AppendUint(codec.AppendCount(buffer, reference.Origin), reference.Number)
	return append(codec.AppendCount(buffer, reference.BodyBytes), reference.Digest[:]...)
}

// DecodeReferences reads what EncodeReferences wrote in a consortium of memberCount members.
func DecodeReferences(body []byte, memberCount int) ([]BatchReference, error) {
	reader := codec.NewReader(body)
	references := readReferences(reader, memberCount)
	return references, reader.Finish()
}

func readReferences(reader *codec.Reader, memberCount int) []BatchReference {
	return codec.ReadList(reader, ledger.MaxBlockBatchCount, func(reader *codec.Reader) BatchReference {
		reference := BatchReference{
			Origin:    reader.ReadSize(memberCount - 1),
			Number:    reader.ReadUint(),
			BodyBytes: reader.ReadSize(ledger.MaxBatchBytes),
		}
		reader.ReadInto(reference.Digest[:])
		return reference
	})
}

// Outline is a block with references in place of its batches. It is not signed: the recipient rebuilds the block,
// and compares its digest.
type Outline struct {
	Block   global.BlockID
	Time    int64
	Batches []BatchReference
}

// NewOutline returns the outline of block in slot. Each batch's origin is a member of config.
func NewOutline(config *consortium.Config, slot uint64, block ledger.Block) Outline {
	outline := Outline{Block: global.NewBlock(slot, block.Encode()).GetID(), Time: block.Time}
	for _, batch := range block.Batches {
		reference := NewBatchReference(config.FindMember(batch.Origin), &batch, batch.ComputeStatement().Digest)
		outline.Batches = append(outline.Batches, reference)
	}
	return outline
}

// Encode returns the fields in order.
func (o Outline) Encode() []byte {
	return codec.AppendList(codec.AppendInt(EncodeBlockID(o.Block), o.Time), o.Batches, appendReference)
}

// DecodeOutline reads what Outline.Encode wrote in a consortium of memberCount members.
func DecodeOutline(body []byte, memberCount int) (Outline, error) {
	reader := codec.NewReader(body)
	outline := Outline{Block: readBlockID(reader), Time: reader.ReadInt(), Batches: readReferences(reader, memberCount)}
	return outline, reader.Finish()
}

// EncodeBlockID returns the slot followed by the digest.
func EncodeBlockID(block global.BlockID) []byte {
	return append(codec.AppendUint(make([]byte, 0, 512), block.Slot), block.Digest[:]...)
}

// DecodeBlockID reads what EncodeBlockID wrote.
func DecodeBlockID(body []byte) (global.BlockID, error) {
	reader := codec.NewReader(body)
	block := readBlockID(reader)
	return block, reader.Finish()
}

func readBlockID(reader *codec.Reader) global.BlockID {
	block := global.BlockID{Slot: reader.ReadUint()}
	reader.ReadInto(block.Digest[:])
	return block
}
