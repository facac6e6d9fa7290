// Package agentlog is the boundary between a company's agent and its replica:
// the records that the agent commits in the company log, the durable state
// that they build, and the events that applying them reports back. It holds no
// private data.
package agentlog

import (
	"bytes"
	"math"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consensus/global"
	"github.com/nerova-freight/ledger/ledger"
)

const recordVersion = 1

// Record is one step of an agent. Apply accepts it only if it is a barrier, or
// the next record of the newest barrier. Its parts are applied in field order.
type Record struct {
	// Nonce is random for each agent, and identifies it in events.
	Nonce uint64
	// Barrier is the log index of the agent's barrier. It is 0 in the barrier
	// itself, which has no other contents.
	Barrier uint64
	// Sequence counts from 1 after the barrier.
	Sequence uint64
	// Epoch scopes Writes, Blocks and Weaves; those of another epoch are ignored.
	Epoch  uint64
	Writes []global.Write
	Blocks []global.Block
	// Weaves are decided blocks. One that is not for the next slot, or that
	// follows the slot that ends the epoch, is ignored.
	Weaves []Weave
	// Certificates are verified. One for a slot that is not applied is ignored.
	Certificates []ledger.Certificate
	// Attachments join one new batch of the company, from consortium.RuleVersion4 on. Epoch scopes them too.
	Attachments []ledger.Batch
}

// Weave orders the replica to apply one slot.
type Weave struct {
	global.Block
	// IsStored omits Data from the record: this record or an earlier one holds
	// the same slot and digest in Blocks.
	IsStored bool
}

// certifiedRootTag starts the Digest of a Weave that was rebuilt from certified entries. The rest is the start of the
// shared chain's root after the slot's last transaction. Apply otherwise reads Digest only if IsStored is set.
const certifiedRootTag = "fetched\x00"

// SetCertifiedRoot lets the replica verify the slot of w without a certificate of that slot.
func (w *Weave) SetCertifiedRoot(root ledger.Hash) {
	copy(w.Digest[copy(w.Digest[:], certifiedRootTag):], root[:])
}

// HasCertifiedRoot reports whether SetCertifiedRoot was called.
func (w *Weave) HasCertifiedRoot() bool {
	return !w.IsStored && bytes.HasPrefix(w.Digest[:], []byte(certifiedRootTag))
}

// MatchesCertifiedRoot reports whether root was the argument of SetCertifiedRoot.
func (w *Weave) MatchesCertifiedRoot(root ledger.Hash) bool {
	return bytes.HasPrefix(root[:], w.Digest[len(certifiedRootTag):])
}

// Encode returns the version byte followed by the fields in order. It omits empty Attachments.
func (r *Record) Encode() []byte {
	buffer := append(make([]byte, 0, 1024), recordVersion)
	for _, number := range []uint64{r.Nonce, r.Barrier, r.Sequence, r.Epoch} {
		buffer = codec.AppendUint(buffer, number)
	}
	buffer = codec.AppendList(buffer, r.Writes, appendWrite)
	buffer = codec.AppendList(buffer, r.Blocks, global.AppendBlock)
	buffer = codec.AppendList(buffer, r.Weaves, appendWeave)
	buffer = codec.AppendList(buffer, r.Certificates, ledger.AppendCertificate)
	if len(r.Attachments) == 0 {
		return buffer
	}
	return codec.AppendList(buffer, r.Attachments, ledger.AppendBatch)
}

// DecodeRecord reads what Record.Encode wrote. The result aliases data.
func DecodeRecord(data []byte) (*Record, error) {
	reader := codec.NewReader(data)
	reader.ReadVersion("agent record", recordVersion)
	record := &Record{
		Nonce: reader.ReadUint(), Barrier: reader.ReadUint(), Sequence: reader.ReadUint(), Epoch: reader.ReadUint(),
		Writes:       codec.ReadList(reader, math.MaxInt, readWrite),
		Blocks:       codec.ReadList(reader, math.MaxInt, global.ReadBlock),
		Weaves:       codec.ReadList(reader, math.MaxInt, readWeave),
		Certificates: codec.ReadList(reader, math.MaxInt, ledger.ReadCertificate),
	}
	if reader.Len() > 0 {
		record.Attachments = codec.ReadList(reader, ledger.MaxAttachmentCount, ledger.ReadAttachment)
		if len(record.Attachments) == 0 {
			reader.Fail("agent record has trailing bytes")
		}
	}
	return record, reader.Finish()
}

func appendWrite(buffer []byte, write global.Write) []byte {
	return codec.AppendBytes(codec.AppendUint(codec.AppendUint(buffer, write.Slot), write.Key), write.Value)
}

func readWrite(reader *codec.Reader) global.Write {
	return global.Write{Slot: reader.ReadUint(), Key: reader.ReadUint(), Value: reader.ReadBytes()}
}

func appendWeave(buffer []byte, weave Weave) []byte {
	if weave.IsStored {
		weave.Data = nil
	}
	return codec.AppendBool(global.AppendBlock(buffer, weave.Block), weave.IsStored)
}

func readWeave(reader *codec.Reader) Weave {
	return Weave{Block: global.ReadBlock(reader), IsStored: reader.ReadBool()}
}
