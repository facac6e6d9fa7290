package agent

import (
	"fmt"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/ledger"
)

// blockRebuilder turns consecutive entries of the shared chain back into
// blocks. A rebuilt block lacks the batches that apply skipped, so its digest
// may differ from the decided one, but applying it appends the same entries.
type blockRebuilder struct {
	slot  uint64
	block *ledger.Block
	// batchIndex is the batch that the next transaction belongs to, and
	// transactionCount how many it has already.
	batchIndex       int
	transactionCount int
	// requestList holds the parts of that batch's request list so far.
	requestList []byte
}

// addEntry takes the next entry. It returns a block if that entry completes slot.
func (r *blockRebuilder) addEntry(data []byte) (*ledger.Block, error) {
	entry, err := ledger.DecodeEntry(data)
	switch {
	case err != nil:
		return nil, err
	case entry.Kind == ledger.KindConfiguration && r.block == nil:
		return r.rebuildRecovery(entry.Config)
	case entry.Kind.IsViewBookkeeping() && r.block == nil:
		return nil, nil // Apply derives it from the slot, which is complete.
	case entry.Kind == ledger.KindSlotHeader && r.block == nil:
		*r = blockRebuilder{
			slot:  entry.Slot,
			block: &ledger.Block{Time: entry.Time - entry.ClockLag, Batches: make([]ledger.Batch, len(entry.Batches))},
		}
		for index, header := range entry.Batches {
			r.block.Batches[index].BatchHeader = header
		}
	case entry.Kind == ledger.KindShared && r.block != nil:
		batch := &r.block.Batches[r.batchIndex]
		if batch.Body == nil {
			batch.Body = make(
				[]byte,
				0,
				min(batch.TransactionCount*(len(entry.Transaction.Payload)+16), ledger.MaxBatchBytes),
			)
		}
		batch.Body = ledger.AppendTransaction(batch.Body, entry.Transaction)
		r.requestList = append(r.requestList, entry.RequestListPart...)
		if r.transactionCount++; r.transactionCount == batch.TransactionCount {
			batch.RequestList, r.requestList = string(r.requestList), r.requestList[:0]
		}
	default:
		return nil, fmt.Errorf("unexpected entry of kind %d in or after slot %d", entry.Kind, r.slot)
	}
	for r.batchIndex < len(r.block.Batches) && r.transactionCount == r.block.Batches[r.batchIndex].TransactionCount {
		r.batchIndex, r.transactionCount = r.batchIndex+1, 0
	}
	if r.batchIndex < len(r.block.Batches) {
		return nil, nil
	}
	block := r.block
	r.block = nil
	return block, nil
}

// rebuildRecovery returns a block if the encoded configuration is the slot of an offline recovery. Apply derives any
// other configuration from the transactions before it.
func (r *blockRebuilder) rebuildRecovery(encoded []byte) (*ledger.Block, error) {
	config, err := consortium.ParseConfig(encoded)
	if err != nil {
		return nil, err
	}
	recovery, isRecovery := config.GetStartingRecovery()
	if !isRecovery {
		return nil, nil
	}
	r.slot = recovery.Slot
	return &ledger.Block{RecoveryConfig: encoded}, nil
}
