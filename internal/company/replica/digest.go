package replica

import (
	"encoding/binary"

	"github.com/nerova-freight/ledger/internal/contract/execution"
	"github.com/nerova-freight/ledger/ledger"
)

// GetStateDigest returns a running digest of all that the log lane has written. Nodes that have applied the
// same log entries have the same digest, and two digests that differ once stay different. It is 0 under
// rule version 1.
func (r *Replica) GetStateDigest() uint64 { return r.digest }

func (r *Replica) mixHash(hash ledger.Hash) { r.mixNumbers(binary.LittleEndian.Uint64(hash[:])) }

func (r *Replica) mixNumbers(numbers ...uint64) {
	if r.rules.Version < ruleVersion2 {
		return
	}
	for _, number := range numbers {
		r.digest = execution.MixDigest(r.digest, number)
	}
}

// advanceDigest covers the log entry that was just applied. The company log has a digest of its own for
// the entry's bytes.
func (r *Replica) advanceDigest() {
	r.mixNumbers(
		r.writer.Executor.TakeDigest(), r.writer.Chain.GetSize(), r.outbox.getLastNumbers().CountBatches(),
		uint64(r.outbox.byteCount), r.blocks.lastSlot, r.marked.Checkpoint.Slot, r.certificate.Slot,
	)
}
