package replica

import (
	"github.com/nerova-freight/ledger/ledger"
)

// selectSequence returns the sequence of a new batch. That needs no activation record, because a node without the
// control sequence stops at the start of consortium.RuleVersion6.
func (r *Replica) selectSequence(isControl bool) ledger.Sequence {
	if isControl && ledger.ControlSequence.IsOpenTo(r.keyring.Config, r.options.Company) {
		return ledger.ControlSequence
	}
	return ledger.DataSequence
}

// closeControlSequence follows the start of an epoch. If the company no longer votes, its pending control batches move
// to the data sequence, so that their requests get an outcome. None runs twice: the markers of the earlier epochs are
// applied, and the signature of a control batch holds only in its epoch.
func (r *Replica) closeControlSequence() {
	control := &r.outbox.sequences[ledger.ControlSequence]
	if r.selectSequence(true) == ledger.ControlSequence || len(control.batches) == 0 {
		return
	}
	moved := control.batches
	*control = outboxSequence{lastNumber: moved[0].Number - 1}
	for _, batch := range moved {
		r.outbox.byteCount -= len(batch.Body)
		r.addToOutbox(batch)
	}
}
