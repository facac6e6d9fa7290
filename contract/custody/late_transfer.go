package custody

import (
	"bytes"
	"slices"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/contract"
)

// MaxLateTransferCount limits the late transfers between two holder changes.
const MaxLateTransferCount = 32

// IsLateTransfer reports whether the operation reports a transfer that happened before the one at Reference.
func (o *Operation) IsLateTransfer() bool {
	return (o.Kind == KindHandoff || o.Kind == KindReceive) && o.Reference != 0
}

// recordedCustody is the period between two holder changes, which late transfers divide.
type recordedCustody struct {
	holder string
	// endIndex is the transfer by which holder gave the container away.
	endIndex uint64
}

// lateTransferList is the value under lateTransfersPrefix. It is stored as rowFormat2, holder and transfers.
type lateTransferList struct {
	recordedCustody
	// transfers are in the order in which they happened.
	transfers []lateTransfer
}

type lateTransfer struct {
	index           uint64
	giver, receiver string
	event           publicEvent
}

// readLateTransfers returns the list of the custody divided, whose holder may be unknown if the list is not empty.
func readLateTransfers(state contract.Reader, divided recordedCustody) (lateTransferList, error) {
	list := lateTransferList{recordedCustody: divided}
	value, found := state.Get(encodeIndexKey(lateTransfersPrefix, divided.endIndex))
	if !found {
		return list, nil
	}
	reader := codec.NewReader(bytes.Clone(value))
	reader.ReadVersion("late transfers row", rowFormat2)
	list.holder = readText(reader)
	list.transfers = codec.ReadList(reader, MaxLateTransferCount, func(reader *codec.Reader) lateTransfer {
		return lateTransfer{reader.ReadUint(), readText(reader), readText(reader), readPublicEvent(reader)}
	})
	return list, reader.Finish()
}

func (e *execution) loadLateTransfers(divided recordedCustody) lateTransferList {
	list, err := readLateTransfers(e.State, divided)
	contract.FailOnCorruptState(err)
	return list
}

func (e *execution) storeLateTransfers(list *lateTransferList) {
	value := codec.AppendString([]byte{rowFormat2}, list.holder)
	value = codec.AppendList(value, list.transfers, func(buffer []byte, transfer lateTransfer) []byte {
		buffer = codec.AppendString(codec.AppendUint(buffer, transfer.index), transfer.giver)
		return appendPublicEvent(codec.AppendString(buffer, transfer.receiver), transfer.event)
	})
	e.State.Put(encodeIndexKey(lateTransfersPrefix, list.endIndex), value)
	if list.endIndex == e.container.TransferIndex {
		e.container.flags |= flagAmended
	}
}

// findPosition returns the position in transfers of the entry at index, or their count if it is not among them.
func (l *lateTransferList) findPosition(index uint64) int {
	for position := range l.transfers {
		if l.transfers[position].index == index {
			return position
		}
	}
	return len(l.transfers)
}

// listHolders returns the company that had the container before each of transfers, and then the last one.
func (l *lateTransferList) listHolders() []string {
	holders := []string{l.holder}
	for _, transfer := range l.transfers {
		holders = append(holders, transfer.receiver)
	}
	return holders
}

// findDividedCustody returns the recorded custody that entry ends or, as a late transfer, divides. Its holder is
// unknown in the latter case. It is zero for any other entry.
func findDividedCustody(entry *HistoryEntry) recordedCustody {
	switch action := entry.Output.Action; {
	case action.IsLateTransfer():
		return recordedCustody{endIndex: entry.Output.Reference}
	case action.IsTransfer() && action != ActionReversed:
		giver, _ := entry.GetParties()
		return recordedCustody{holder: giver, endIndex: entry.Index}
	}
	return recordedCustody{}
}

// readNextTransfer returns the entry at Operation.Reference, before which a late report happened.
func (e *execution) readNextTransfer() (HistoryEntry, contract.Outcome) {
	next, outcome := e.readProvedEntry(e.operation.Reference)
	if outcome.IsCommitted() {
		outcome = e.checkNotWithdrawn(e.operation.Reference)
	}
	return next, outcome
}

// reportLateTransfer inserts a transfer into the history under the other party's standing agreement, and proposes
// that as a correction otherwise. The row's custody and version stay unchanged.
func (e *execution) reportLateTransfer() contract.Outcome {
	next, outcome := e.readNextTransfer()
	if outcome.IsCommitted() {
		outcome = e.checkCounterparty(e.operation.Company)
	}
	if !outcome.IsCommitted() {
		return outcome
	}
	report := e.newCorrection(next.Index, e.operation.Company)
	report.divided = findDividedCustody(&next)
	report.Giver, report.Receiver = e.operation.getReportedParties(e.Origin)
	if report.divided.endIndex == 0 || report.event.time == 0 || report.event.time > next.Time {
		return contract.Reject(CodeStaleEvent, "%s is not a transfer after the event time", e.getPosition(next.Index))
	}
	isAgreed := HasReportAgreement(e.State, report.Giver, report.Receiver)
	if e.Origin == report.Giver {
		isAgreed = HasAgreement(e.State, e.Config, report.Receiver, report.Giver)
	}
	if isAgreed {
		outcome = e.insertLateTransfer(&report)
	} else {
		outcome = e.proposeLateTransfer(&report)
	}
	if !outcome.IsCommitted() {
		return outcome
	}
	return e.useProposalAllowance()
}

func (e *execution) proposeLateTransfer(report *Correction) contract.Outcome {
	if _, outcome := e.extendLateTransfers(report); !outcome.IsCommitted() {
		return outcome
	}
	e.storeCorrection(report)
	e.output.Reference = report.HandoffIndex
	return e.commit(ActionCorrectionProposed)
}

// insertLateTransfer adds the transfer of report to the history. The caller has checked the consent of both parties.
func (e *execution) insertLateTransfer(report *Correction) contract.Outcome {
	list, outcome := e.extendLateTransfers(report)
	if !outcome.IsCommitted() {
		return outcome
	}
	e.storeLateTransfers(&list)
	e.output.Reference = list.endIndex
	if e.Origin == report.Giver {
		return e.commit(ActionTransferredLate)
	}
	return e.commit(ActionReceivedLate)
}

// extendLateTransfers returns the list of the divided custody with the transfer of report.
func (e *execution) extendLateTransfers(report *Correction) (lateTransferList, contract.Outcome) {
	list := e.loadLateTransfers(report.divided)
	if outcome := e.checkNotWithdrawn(report.HandoffIndex); !outcome.IsCommitted() {
		return list, outcome
	}
	position := list.findPosition(report.HandoffIndex)
	isRepeated := slices.ContainsFunc(list.transfers, func(transfer lateTransfer) bool {
		return transfer.event.time == report.event.time && transfer.receiver == report.Receiver
	})
	switch holder := list.listHolders()[position]; {
	case isRepeated:
		return list, rejectRepeatedReport(report.event.time)
	case holder != report.Giver:
		return list, contract.Reject(CodeNotHolder, "before %s, %s was held by %s, not by %s",
			e.getPosition(report.HandoffIndex), e.container.Number, holder, report.Giver)
	case position > 0 && report.event.time < list.transfers[position-1].event.time-MaxClockSkew.Milliseconds():
		return list, contract.Reject(CodeStaleEvent, "the event time is before that of the late transfer %s",
			e.getPosition(list.transfers[position-1].index))
	case len(list.transfers) == MaxLateTransferCount:
		return list, contract.Reject(CodeTooManyEntries, "%s follows %d late transfers, which is the limit",
			e.getPosition(list.endIndex), MaxLateTransferCount)
	}
	inserted := lateTransfer{index: e.Index, giver: report.Giver, receiver: report.Receiver, event: report.event}
	list.transfers = slices.Insert(list.transfers, position, inserted)
	return list, e.checkHolds(!report.event.isArrival())
}

// correctLateTransfer stores the event time that a confirmed correction gives a late transfer.
func (e *execution) correctLateTransfer(correction *Correction) {
	if correction.divided.endIndex == 0 || correction.event.time == 0 {
		return
	}
	list := e.loadLateTransfers(correction.divided)
	list.transfers[list.findPosition(correction.HandoffIndex)].event.time = correction.event.time
	e.storeLateTransfers(&list)
}

// reverseLateTransfer removes a late transfer, unless its receiver has passed the container on or still has it.
func (e *execution) reverseLateTransfer(correction *Correction) contract.Outcome {
	index := correction.HandoffIndex
	if outcome := e.checkNotWithdrawn(index); !outcome.IsCommitted() {
		return outcome
	}
	list := e.loadLateTransfers(correction.divided)
	position := list.findPosition(index)
	holders := list.listHolders()
	switch receiver, later := holders[position+1], list.transfers[position+1:]; {
	case len(later) == 0 && !e.checkNotWithdrawn(list.endIndex).IsCommitted():
		return contract.Reject(CodeNotCorrectable, "the transfer after %s was reversed; send a new handoff",
			e.getPosition(index))
	case len(later) > 0 && later[0].giver == receiver && holders[position] != receiver:
		return contract.Reject(CodeNotCorrectable, "%s depends on %s, and must be reversed first",
			e.getPosition(later[0].index), e.getPosition(index))
	}
	list.transfers = slices.Delete(list.transfers, position, position+1)
	e.storeLateTransfers(&list)
	e.State.Put(encodeIndexKey(withdrawnPrefix, index), markerRow)
	return e.commitChange(ActionRetracted)
}
