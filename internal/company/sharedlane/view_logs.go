package sharedlane

import (
	"bytes"
	"fmt"

	"github.com/nerova-freight/ledger/internal/contract/execution"
	"github.com/nerova-freight/ledger/internal/storage/viewlog"
)

// EndViewSlot is viewlog.Logs.EndSlot for the slot whose last transaction executor has run. size is that of the chain.
func EndViewSlot(
	logs *viewlog.Logs, executor *execution.Executor, slot uint64, time int64, size uint64,
) ([][]byte, error) {
	return logs.EndSlot(viewlog.SlotEnd{
		Slot: slot, Time: time, Size: size, Config: executor.GetKeyring().Config,
		NextTable: executor.GetNextParticipants(), NextConfig: executor.GetNextConfig(),
	})
}

// GetViewPublisher returns the heads of the view logs. It needs no lock.
func (l *Lane) GetViewPublisher() *viewlog.Publisher { return l.options.ViewPublisher }

// loadViewsAfterSnapshot must follow the load of a snapshot's rows. previous is the position before it.
func (l *Lane) loadViewsAfterSnapshot(previous Position) error {
	end := l.position.Checkpoint
	return l.views.LoadAfterGap(
		viewlog.Gap{Start: previous.Checkpoint.Size, End: end.Size, EndSlot: end.Slot, Table: previous.Config.Participants})
}

// endViewSlot makes closingEntries those that must follow the slot's transactions, unless it has done so.
func (r *Replayer) endViewSlot() (err error) {
	if r.isInSlot && !r.hasEndedViewSlot {
		r.hasEndedViewSlot = true
		r.closingEntries, err = EndViewSlot(r.views, r.writer.Executor, r.slot, r.position.Time, r.size)
	}
	return err
}

func (r *Replayer) replayClosingEntry(data []byte) error {
	if len(r.closingEntries) == 0 || !bytes.Equal(r.closingEntries[0], data) {
		return fmt.Errorf("executing slot %d again gives other view logs than entry %d", r.slot, r.size)
	}
	r.closingEntries, r.size = r.closingEntries[1:], r.size+1
	return nil
}
