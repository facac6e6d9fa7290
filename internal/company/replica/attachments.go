package replica

import (
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/ledger"
)

// MaxParticipantRequestBytes limits the transaction list of a participant's shared request, so that its batch has room
// for a header and a request list.
const MaxParticipantRequestBytes = ledger.MaxParticipantBatchBytes - 1<<10

// NeedsRelay reports whether the batches that company forms under config must fit in an attachment.
func NeedsRelay(config *consortium.Config, company string) bool {
	return config.HasRuleVersion(consortium.RuleVersion4) && !config.IsVoter(company)
}

// exceedsAttachmentLimit reports whether the forming batch would be too large for a relay with addedBytes more.
func (r *Replica) exceedsAttachmentLimit(addedBytes int) bool {
	forming := &r.outbox.forming
	return len(forming.Body)+forming.listBytes+addedBytes > MaxParticipantRequestBytes &&
		NeedsRelay(r.marked.Config, r.options.Company)
}

// attachBatches adds the attachments of this log entry's agent records to the outbox. Those of the first record join
// the forming batch if it has room. A batch without transactions stays apart, because it requests a state commitment.
func (r *Replica) attachBatches() {
	for _, attachments := range r.outbox.attachments {
		carrier := r.outbox.forming
		carrier.SetAttachments(attachments)
		if carrier.TransactionCount == 0 || carrier.isControl || carrier.GetContentBytes() > ledger.MaxBatchBytes {
			r.finishFormingBatch()
			carrier = outboxBatch{}
			carrier.SetAttachments(attachments)
		}
		r.outbox.forming = outboxBatch{}
		r.addToOutbox(carrier)
	}
	r.outbox.attachments = nil
}
