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
	Origin int
	Number uint64
	// BodyBytes includes the request list.
	BodyBytes int
	// Digest holds the first getDigestBytes of the SHA-256 of the signed digest and the signature, and then zeros. The
	// chain stores the signature, so a batch under two signatures is two batches.
	Digest [24]byte
}

// getDigestBytes must put collisions out of reach: members that hold different batches under one reference cannot
// rebuild each other's blocks. A collision costs its origin 2^96 signatures, and 2^64 before rule version 3.
func getDigestBytes(config *consortium.Config) int {
	if config.HasRuleVersion(consortium.RuleVersion3) {
		return len(BatchReference{}.Digest)
	}
	return 16
}

func getMaxBodyBytes(config *consortium.Config) int {
	if config.HasRuleVersion(consortium.RuleVersion3) {
		return ledger.MaxBatchContentBytes + ledger.GetEncryptionAllowance(config)
	}
	return ledger.MaxBatchBytes
}

// NewBatchReference returns the reference of batch, whose statement has signedDigest.
func NewBatchReference(
	config *consortium.Config, origin int, batch *ledger.Batch, signedDigest consortium.Hash,
) BatchReference {
	digest := sha256.Sum256(append(append(make([]byte, 0, 96), signedDigest[:]...), batch.Signature[:]...))
	reference := BatchReference{Origin: origin, Number: batch.Number, BodyBytes: batch.GetContentBytes()}
	copy(reference.Digest[:], digest[:getDigestBytes(config)])
	return reference
}

// EncodeReferences returns the list of at most ledger.MaxBlockBatchCount references, each with its fields in order.
func EncodeReferences(config *consortium.Config, references []BatchReference) []byte {
	return appendReferences(make([]byte, 0, 2+32*len(references)), config, references)
}

func appendReferences(buffer []byte, config *consortium.Config, references []BatchReference) []byte {
	return codec.AppendList(buffer, references, func(buffer []byte, reference BatchReference) []byte {
		buffer = codec.AppendUint(codec.AppendCount(buffer, reference.Origin), reference.Number)
		return append(codec.AppendCount(buffer, reference.BodyBytes), reference.Digest[:getDigestBytes(config)]...)
	})
}

// DecodeReferences reads what EncodeReferences wrote.
func DecodeReferences(config *consortium.Config, body []byte) ([]BatchReference, error) {
	reader := codec.NewReader(body)
	references := readReferences(reader, config)
	return references, reader.Finish()
}

func readReferences(reader *codec.Reader, config *consortium.Config) []BatchReference {
	return codec.ReadList(reader, ledger.MaxBlockBatchCount, func(reader *codec.Reader) BatchReference {
		reference := BatchReference{
			Origin:    reader.ReadSize(len(config.Members) - 1),
			Number:    reader.ReadUint(),
			BodyBytes: reader.ReadSize(getMaxBodyBytes(config)),
		}
		reader.ReadInto(reference.Digest[:getDigestBytes(config)])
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
		reference := NewBatchReference(config, config.FindMember(batch.Origin), &batch, batch.ComputeDigest())
		outline.Batches = append(outline.Batches, reference)
	}
	return outline
}

// Encode returns the fields in order.
func (o Outline) Encode(config *consortium.Config) []byte {
	return appendReferences(codec.AppendInt(EncodeBlockID(o.Block), o.Time), config, o.Batches)
}

// DecodeOutline reads what Outline.Encode wrote.
func DecodeOutline(config *consortium.Config, body []byte) (Outline, error) {
	reader := codec.NewReader(body)
	outline := Outline{Block: readBlockID(reader), Time: reader.ReadInt(), Batches: readReferences(reader, config)}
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
