package execution

import (
	"encoding/binary"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/ledger"
)

// quotaKeyTag follows RateLimitKeyPrefix in the key of a participant's quota row, and its ID in two big-endian bytes
// ends the key. The row holds the three fields of a consortium.QuotaDebt as zigzag varints, in rate limit time.
const quotaKeyTag = 1

func appendQuotaKey(buffer []byte, participant *consortium.Participant) []byte {
	return binary.BigEndian.AppendUint16(append(buffer, RateLimitKeyPrefix, quotaKeyTag), uint16(participant.ID))
}

// loadQuotaDebt returns the debt of participant at the time of the current slot.
func (e *Executor) loadQuotaDebt(participant *consortium.Participant) (debt consortium.QuotaDebt) {
	if row, found := e.buffer.store.Get(appendQuotaKey(e.scratch, participant)); found {
		reader := codec.NewReader(row)
		debt = consortium.QuotaDebt{Time: reader.ReadInt(), Batches: reader.ReadInt(), Cost: reader.ReadInt()}
	}
	debt.Repay(e.slot.Time+e.rateLimitOffset, e.keyring.Config.GetCostQuota(&participant.Member))
	return debt
}

// AllowsBatch reports whether the quotas of participant allow another batch in the current slot.
func (e *Executor) AllowsBatch(participant *consortium.Participant) bool {
	debt := e.loadQuotaDebt(participant)
	return debt.AllowsBatch(e.keyring.Config.GetCostQuota(&participant.Member))
}

// TakeBatch must be called once for each batch that the current slot takes and that the header of BeginSlot lacked.
func (e *Executor) TakeBatch(batch *ledger.Batch) {
	e.storeAnchorPrefix(&batch.BatchHeader)
	// A batch that only carries attachments is no request for a point.
	e.slot.HasEmptyBatch = e.slot.HasEmptyBatch || batch.TransactionCount == 0 && !batch.HasAttachmentDigest()
	if participant := e.keyring.Config.GetParticipant(batch.Origin); participant != nil {
		e.chargeQuota(participant, 1, batch.Body)
	}
}

// ChargeTransaction must be called for the entry of each transaction whose batch was in the header of BeginSlot.
func (e *Executor) ChargeTransaction(entry *ledger.Entry) {
	if participant := e.keyring.Config.GetParticipant(entry.Origin); participant != nil {
		e.chargeQuota(participant, 0, ledger.AppendTransaction(nil, entry.Transaction))
	}
}

func (e *Executor) chargeQuota(participant *consortium.Participant, batchCount int64, transactionList []byte) {
	debt, cost := e.loadQuotaDebt(participant), e.participantCosts.ComputeCost(transactionList)
	debt.Charge(batchCount, cost.Ordinary+cost.Control)
	key := appendQuotaKey(e.scratch, participant)
	row := codec.AppendInt(codec.AppendInt(codec.AppendInt(key[len(key):], debt.Time), debt.Batches), debt.Cost)
	e.buffer.store.Put(key, row)
}
