package replica

import "github.com/nerova-freight/ledger/internal/company/sharedlane"

// certificateStallTickCount calls of RepeatLostMarkers take far longer than a certificate usually does.
const certificateStallTickCount = 8

// certificateStall measures for how long the next marker has waited for a certificate.
//
// A private request that reads a row of such a slot first waits too, since another company may have acknowledged that
// write. In an outage no certificate comes. The request then runs before the slot, on the earlier rows, as it would in
// a company that the block has not reached. No node of this company has shown the later rows.
type certificateStall struct {
	// markedSlot is the last slot before the waiting ones.
	markedSlot uint64
	tickCount  int
}

func (r *Replica) countCertificateStall() {
	s, markedSlot := &r.shared, r.marked.Checkpoint.Slot
	if s.stall.markedSlot != markedSlot || len(s.unmarked) == 0 || s.canMarkSlot(markedSlot+1) {
		s.stall = certificateStall{markedSlot: markedSlot}
		return
	}
	if s.stall.tickCount++; r.listStalledUndoLogs() != nil {
		// The receipts of the dropped requests make their nodes send them again, and those copies precede the slots.
		for index := range s.unmarked {
			s.unmarked[index].followingRecords, s.unmarked[index].followingMessageIDs = nil, nil
		}
	}
}

// listStalledUndoLogs returns the logs of the unmarked slots if requests are to precede those, and nil otherwise.
func (r *Replica) listStalledUndoLogs() (logs []sharedlane.UndoLog) {
	s, markedSlot := &r.shared, r.marked.Checkpoint.Slot
	if s.stall.tickCount < certificateStallTickCount || s.stall.markedSlot != markedSlot || s.canMarkSlot(markedSlot+1) {
		return nil
	}
	for _, slot := range s.unmarked {
		if slot.hasUnknownWrites {
			return nil
		}
		logs = append(logs, slot.undoLog)
	}
	return logs
}
