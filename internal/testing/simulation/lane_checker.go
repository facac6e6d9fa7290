package simulation

import (
	"bytes"
	"context"
	"fmt"

	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/internal/agent/agentlog"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/ledger"
)

// holderList holds the holder of each contended container.
type holderList [containerCount]string

// recordHolders notes the holders after the last shared entry.
func (w *world) recordHolders() {
	var holders holderList
	for index := range holders {
		holders[index] = w.custody.Containers[formatContainer(index)].Holder
	}
	w.holderHistory = append(w.holderHistory, holders)
}

// checkExecution compares the slots of a shared task with all other executions of them.
func (w *world) checkExecution(p *process, output replica.Output) {
	if p.company.isFaulty {
		return
	}
	if pause := output.Progress.SharedPause; pause != nil {
		w.fail("P4: %s: %v", p.name, pause)
	}
	for _, event := range output.Agent {
		if slot, isSlot := event.(agentlog.SlotApplied); isSlot {
			if expected, isKnown := w.checkpoints[slot.Checkpoint.Slot]; isKnown && expected != slot.Checkpoint {
				w.fail("P4: %s executes %+v, expected %+v", p.name, slot.Checkpoint, expected)
			} else if !isKnown && slot.Participants != nil && !bytes.Equal(slot.Participants.Encode(), w.participants.Encode()) {
				w.participants = slot.Participants
			}
			w.checkpoints[slot.Checkpoint.Slot] = slot.Checkpoint
		}
	}
	history := &p.company.history
	history.executedSize = max(history.executedSize, output.Progress.Executed.Size)
	w.requireSuccess(p.replica.Query(context.Background(), func(query *replica.Query) error {
		shared, size, err := query.GetAuditChain(true)
		start := uint64(len(w.shared.entries))
		if err != nil || start >= size {
			return err
		}
		return shared.Read(context.Background(), start, size, func(_ uint64, data []byte) error {
			entry, err := ledger.DecodeEntry(bytes.Clone(data))
			w.addSharedEntry(entry)
			return err
		})
	}), "read the shared chain of "+p.name)
}

// checkSharedReads requires that a read which needs no wait shows the shared state at the last marker,
// whether the shared lane is before or after it.
func (w *world) checkSharedReads(p *process) {
	if p.company.isFaulty || p.progress.Executed == p.progress.Applied {
		return
	}
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	for index, expected := range w.holderHistory[p.progress.Applied.Size-1] {
		var container custody.Container
		err := p.replica.Query(ctx, func(query *replica.Query) (err error) {
			container, _, err = custody.GetContainer(query.GetState(custody.Name), formatContainer(index))
			return err
		})
		if err == nil && container.Holder != expected {
			w.fail("P6: %s shows holder %q at shared size %d, expected %q",
				p.name, container.Holder, p.progress.Applied.Size, expected)
		}
	}
}

// newConditionalPut returns a private transaction that commits only while holder holds a contended container.
func (w *world) newConditionalPut(containerIndex int, holder string) ledger.Transaction {
	w.idCount++
	return w.newTransaction(records.Name, records.Operation{
		HolderConditions: []records.HolderCondition{{Container: formatContainer(containerIndex), Holder: holder}},
		Writes:           []records.Write{{Key: privateMarker, Value: fmt.Append(nil, uniqueMarker, w.idCount)}},
	})
}

// checkHolderCondition requires the outcome that an audit computes for a private entry.
func (w *world) checkHolderCondition(entry ledger.Entry) {
	operation, _ := records.DecodeOperation(entry.Transaction.Payload)
	for _, condition := range operation.HolderConditions {
		for index, holder := range w.holderHistory[entry.SharedSize-1] {
			isMet := holder == condition.Holder
			if formatContainer(index) == condition.Container && isMet != entry.Outcome.IsCommitted() {
				w.fail("P4: a condition on holder %s has outcome %q at shared size %d, where the holder is %q",
					condition.Holder, entry.Outcome.Code, entry.SharedSize, holder)
			}
		}
	}
}
