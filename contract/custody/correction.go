package custody

import (
	"bytes"
	"cmp"
	"time"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/custody/extension"
	"github.com/nerova-freight/ledger/ledger"
)

// CorrectionLifetime is how long a proposed correction can be confirmed.
const CorrectionLifetime = 30 * 24 * time.Hour

// Correction is a proposed correction that awaits Counterparty.
type Correction struct {
	// Index is the proposal's entry, and HandoffIndex the entry that it corrects.
	Index        uint64
	HandoffIndex uint64
	Container    string
	Proposer     string
	Counterparty string
	Reverse      bool
	// Expiry is the last commit time that can confirm it, in Unix milliseconds; see GetExpiry.
	Expiry int64

	event publicEvent
	// earliestTime is Operation.EarliestTime of a reversal.
	earliestTime int64
	// mayRestoreDeparture is Operation.MayRestoreDeparture of the proposal.
	mayRestoreDeparture bool
	// readerIDs is Operation.ReaderIDs of the proposal. They receive its answer too.
	readerIDs []consortium.MemberID
}

// GetExpiry returns Expiry, or the earlier expiry that a correction of the shared time has set.
func (c *Correction) GetExpiry(clock Clock) int64 {
	expiry, _ := clock.correctExpiry(c.Index, c.Expiry, CorrectionLifetime)
	return expiry
}

// IsSuperseded reports whether the correction is a reversal, and the container has changed its holder since.
func (c *Correction) IsSuperseded(container *Container) bool {
	return c.Reverse && container.HolderIndex > c.Index
}

// CanBeConfirmed reports whether the transfer that the correction concerns is still open to it.
func (c *Correction) CanBeConfirmed(state contract.Reader, container *Container) bool {
	_, isWithdrawn := state.Get(encodeIndexKey(withdrawnPrefix, c.HandoffIndex))
	return !isWithdrawn && !c.IsSuperseded(container)
}

// target is the entry that a correction or a retraction concerns.
type target struct {
	index  uint64
	action Action
	// giver and receiver are the parties of a transfer. For any other action, both are the sender.
	giver, receiver string
	isDeparture     bool
	isLateMovement  bool
}

// correct executes KindCorrect and KindRetract.
func (e *execution) correct() contract.Outcome {
	operation, container := &e.operation, &e.container
	if distance := operation.TransferDistance; distance != 0 && container.TransferIndex+distance != e.Index {
		return contract.Reject(CodeReadersChanged,
			"the transfer of %s in this request, whose readers the correction has, did not take place", container.Number)
	}
	corrected, outcome := e.findTarget(cmp.Or(operation.Reference, container.TransferIndex))
	if outcome.IsCommitted() {
		outcome = e.checkEditable(corrected.index)
	}
	if !outcome.IsCommitted() {
		return outcome
	}
	e.output.Reference = corrected.index
	if corrected.action.IsTransfer() && operation.Kind == KindCorrect {
		outcome = e.proposeCorrection(corrected)
	} else {
		outcome = e.correctOwnEntry(corrected)
	}
	if !outcome.IsCommitted() {
		return outcome
	}
	return e.useProposalAllowance()
}

func (e *execution) findTarget(index uint64) (target, contract.Outcome) {
	container := &e.container
	switch {
	case index == 0 || (!e.isVersion2 && container.TransferIndex == 0):
		return target{}, contract.Reject(CodeNotCorrectable, "%s has no handoff to correct", container.Number)
	case index == container.TransferIndex:
		found := target{index: index, action: ActionTransferred}
		found.giver, found.receiver = container.PreviousHolder, container.Holder
		return found, contract.Outcome{}
	case !e.isVersion2:
		return e.assumeTarget(index)
	case !container.NeedsProof(index):
		found := target{index: index, action: ActionMoved, giver: container.Holder, receiver: container.Holder}
		return found, contract.Outcome{}
	case e.isVersion3 && e.operation.Reverse && len(e.operation.Proof) == 0 && !e.predictsReversalProof(index):
		return target{}, e.rejectSupersededReversal()
	}
	entry, outcome := e.readProvedEntry(index)
	return newTarget(&entry), outcome
}

// readProvedEntry returns the entry at index of the container's history, from Operation.Proof.
func (e *execution) readProvedEntry(index uint64) (HistoryEntry, contract.Outcome) {
	if host, isDryRun := e.Host.(dryRunHost); isDryRun {
		return host.readEntry(index), contract.Outcome{}
	}
	data, outcome := e.verifyProof(index)
	if !outcome.IsCommitted() {
		return HistoryEntry{}, outcome
	}
	entry, _ := ledger.DecodeEntry(data) // The next call refuses an incomplete entry.
	proved, err := DecodeHistoryEntry(index, &entry)
	if err != nil || proved.Operation.Container != e.container.Number || proved.Output.IsExcessRemark {
		return HistoryEntry{}, contract.Reject(CodeNotCorrectable, "%s is not in the history of %s",
			e.getPosition(index), e.container.Number)
	}
	return proved, contract.Outcome{}
}

func newTarget(entry *HistoryEntry) target {
	found := target{
		index: entry.Index, action: entry.Output.Action, giver: entry.Origin, receiver: entry.Origin,
		isDeparture: entry.Operation.getPublicEvent().isDeparture(), isLateMovement: entry.GetEndingTransferIndex() != 0,
	}
	if found.action.IsTransfer() {
		found.giver, found.receiver = entry.GetParties()
	}
	return found
}

// assumeTarget is findTarget for an older handoff under rule version 1, which takes the sender's word for its parties.
// The projection ignores a correction for which that was false.
func (e *execution) assumeTarget(index uint64) (target, contract.Outcome) {
	operation, container := &e.operation, &e.container
	switch {
	case index > container.TransferIndex:
		return target{}, contract.Reject(CodeNotCorrectable,
			"%s is not a handoff of %s, whose latest is %s",
			e.getPosition(index), container.Number, e.getPosition(container.TransferIndex))
	case !operation.Reverse && operation.Company == "":
		return target{}, contract.Reject(CodeNotCorrectable,
			"a correction of a handoff before the latest, %s, must name the other company",
			e.getPosition(container.TransferIndex))
	}
	assumed := target{index: index, action: ActionTransferred, giver: e.Origin, receiver: operation.Company}
	return assumed, contract.Outcome{}
}

func (e *execution) checkNotWithdrawn(index uint64) contract.Outcome {
	if _, found := e.State.Get(encodeIndexKey(withdrawnPrefix, index)); found {
		return contract.Reject(CodeNotCorrectable, "%s was retracted or reversed", e.getPosition(index))
	}
	return contract.Outcome{}
}

func (e *execution) proposeCorrection(corrected target) contract.Outcome {
	operation := &e.operation
	counterparty := corrected.receiver
	if e.Origin == corrected.receiver {
		counterparty = corrected.giver
	}
	isParty := e.Origin == corrected.giver || e.Origin == corrected.receiver
	switch {
	case !isParty || cmp.Or(operation.Company, counterparty) != counterparty:
		return contract.Reject(CodeNotAuthorized, "the parties of the handoff %s are %s and %s",
			e.getPosition(corrected.index), corrected.giver, corrected.receiver)
	case corrected.action == ActionReversed:
		return contract.Reject(CodeNotCorrectable, "%s is a reversal; send a new handoff",
			e.getPosition(corrected.index))
	case operation.Reverse && !e.isReversible(corrected):
		return e.rejectSupersededReversal()
	}
	if outcome := e.checkCounterparty(counterparty); !outcome.IsCommitted() {
		return outcome
	}
	correction := Correction{
		Index: e.Index, HandoffIndex: corrected.index, Container: e.container.Number, Proposer: e.Origin,
		Counterparty: counterparty, Reverse: operation.Reverse, Expiry: e.Time + CorrectionLifetime.Milliseconds(),
		event: operation.getPublicEvent(), earliestTime: operation.EarliestTime,
		mayRestoreDeparture: operation.MayRestoreDeparture, readerIDs: operation.ReaderIDs,
	}
	correction.event.isUnknown = !e.isVersion2
	e.storeCorrection(&correction)
	e.queueForExpiry()
	e.output.Counterparty, e.output.Action = counterparty, ActionCorrectionProposed
	move := extension.Move{
		Cause: extension.CauseCorrection, IsProposal: true, Reference: corrected.index, Site: corrected.giver,
		IsDeparture: correction.event.isDeparture() || operation.MayRestoreDeparture,
	}
	if operation.Reverse {
		move.Cause, move.Site, move.IsDeparture = extension.CauseReversal, corrected.receiver, true
	}
	return e.checkDeparture(correction.event, move)
}

// isReversible reports whether the transfer is the latest that stands. After a reversal the row does not name that
// one, and the sender's node attaches a proof only of it. The two parties could move the container by a handoff anyway.
func (e *execution) isReversible(transfer target) bool {
	container := &e.container
	return transfer.index == container.TransferIndex ||
		(e.isVersion3 && container.IsAfterReversal() && transfer.receiver == container.Holder)
}

func (e *execution) rejectSupersededReversal() contract.Outcome {
	container := &e.container
	if e.isVersion3 && container.IsAfterReversal() {
		return contract.Reject(CodeNotCorrectable,
			"only the handoff that began the custody of %s can be reversed, by a proposal after the last reversal, %s",
			container.Holder, e.getPosition(container.HolderIndex))
	}
	if e.isVersion2 && container.TransferIndex == 0 {
		return contract.Reject(CodeNotCorrectable, "%s has no handoff to reverse", container.Number)
	}
	return contract.Reject(CodeNotCorrectable, "only the latest handoff of %s, %s, can be reversed",
		container.Number, e.getPosition(container.TransferIndex))
}

// correctOwnEntry corrects or retracts an entry that its sender made alone.
func (e *execution) correctOwnEntry(corrected target) contract.Outcome {
	operation, container := &e.operation, &e.container
	isRetraction, isMovement := operation.Kind == KindRetract, corrected.action == ActionMoved
	switch {
	case corrected.action.IsTransfer():
		return contract.Reject(CodeNotCorrectable,
			"%s is a transfer, which only a correction with reverse undoes", e.getPosition(corrected.index))
	case !isMovement && corrected.action != ActionRemarked && (corrected.action != ActionRegistered || isRetraction):
		return contract.Reject(CodeNotCorrectable, "%s does not apply to %s, whose action is %s",
			operation.Kind, e.getPosition(corrected.index), corrected.action)
	case e.Origin != corrected.giver:
		return contract.Reject(CodeNotAuthorized, "only %s can %s %s",
			corrected.giver, operation.Kind, e.getPosition(corrected.index))
	case operation.Reverse || operation.Company != "":
		return contract.Reject(CodeNotCorrectable,
			"%s is no transfer, so it has no other company and no reversal; retract withdraws it",
			e.getPosition(corrected.index))
	}
	event := operation.getPublicEvent()
	// A new time, or the retraction of a return, can make an earlier departure the current movement again.
	canRestoreDeparture := event.time != 0
	action, cause := ActionCorrected, extension.CauseCorrection
	if isRetraction {
		event, action, cause = publicEvent{}, ActionRetracted, extension.CauseRetraction
		canRestoreDeparture = !corrected.isDeparture || e.wasDepartureCorrected(corrected.index)
		e.putEntryRow(corrected.index, encodeIndexKey(withdrawnPrefix, corrected.index), markerRow)
	} else if isMovement {
		e.markCorrectedDeparture(corrected.index)
	}
	moveIndex := corrected.index
	if corrected.isLateMovement {
		moveIndex = 0 // It belongs to a custody before HolderIndex.
	}
	if isMovement && moveIndex > container.HolderIndex {
		if outcome := e.checkNotStale(event.time); !outcome.IsCommitted() {
			return outcome
		}
	}
	if corrected.action != ActionRemarked {
		if !corrected.isLateMovement && (isRetraction || event.time != 0) {
			e.forgetAmendedTimes(corrected.index, event)
		}
		isDeparture := event.isDeparture() || operation.MayRestoreDeparture ||
			(isMovement && canRestoreDeparture && container.flags.has(flagWasOutside))
		if outcome := e.amendCustody(moveIndex, event, isDeparture); !outcome.IsCommitted() {
			return outcome
		}
		move := extension.Move{Cause: cause, Reference: corrected.index, Site: e.Origin, IsDeparture: isDeparture}
		if outcome := e.checkDeparture(event, move); !outcome.IsCommitted() {
			return outcome
		}
	} else if operation.ExtensionData != "" {
		return contract.Reject(contract.CodeMalformed, "%s is a remark, so its %s takes no extension data",
			e.getPosition(corrected.index), operation.Kind)
	}
	if !isRetraction {
		e.addEdits(corrected.index, entryEdits{correctionCount: 1})
	}
	return e.commit(action)
}

// amendCustody updates the row for a correction, with event, of the move at index.
func (e *execution) amendCustody(index uint64, event publicEvent, isDeparture bool) contract.Outcome {
	container := &e.container
	if !e.isVersion2 || (index < container.HolderIndex && !container.IsAfterReversal()) {
		return contract.Outcome{}
	}
	if isDeparture {
		if outcome := e.checkHolds(true); !outcome.IsCommitted() {
			return outcome
		}
	}
	container.flags |= flagAmended
	if e.mayLeaveOutside(event) {
		container.flags |= flagWasOutside
	}
	if e.isVersion3 && e.mayConcernOffer(index, event) {
		return contract.Outcome{}
	}
	if index == container.HolderIndex && event.time != 0 {
		container.earliestSecond = convertToSecond(computeEarliestTime(event.time, e.Time, 0, false))
	}
	if index == max(container.HolderIndex, container.movementIndex) && event.time != 0 {
		container.latestSecond = convertToSecond(getEffectiveTime(event.time, e.Time))
	}
	return contract.Outcome{}
}

func (e *execution) resolveCorrection() contract.Outcome {
	container := &e.container
	correction := e.loadCorrection(e.operation.Reference)
	if correction.Container != container.Number {
		return contract.Reject(CodeNoCorrection, "%s is not an open correction of %s",
			e.getPosition(e.operation.Reference), container.Number)
	}
	isDecline := e.operation.Kind == KindDeclineCorrection
	e.output.Reference, e.output.Counterparty = correction.HandoffIndex, correction.Proposer
	if isDecline && e.Origin == correction.Proposer {
		e.output.Counterparty = correction.Counterparty
		if !e.countClosingEntry() {
			return e.rejectExcessProposal()
		}
	} else if e.Origin != correction.Counterparty {
		return contract.Reject(CodeNotAuthorized, "the correction %s awaits %s",
			e.getPosition(correction.Index), correction.Counterparty)
	}
	e.deleteCorrection(&correction)
	e.proposalReaderIDs = correction.readerIDs
	switch {
	case isDecline:
		return e.commit(ActionCorrectionDeclined)
	case e.getClock().hasPassed(correction.Index, correction.Expiry, CorrectionLifetime):
		return contract.Reject(CodeExpired, "the correction %s expired at %s",
			e.getPosition(correction.Index), formatTime(correction.GetExpiry(e.getClock())))
	case correction.Reverse:
		return e.reverseTransfer(&correction)
	}
	return e.confirmCorrection(&correction)
}

func (e *execution) confirmCorrection(correction *Correction) contract.Outcome {
	index, event := correction.HandoffIndex, correction.event
	if e.isVersion2 && event.isUnknown && index != e.container.TransferIndex {
		return contract.Reject(CodeNotCorrectable,
			"the correction %s was proposed with no proof of its parties; propose it again",
			e.getPosition(correction.Index))
	}
	if outcome := e.checkNotWithdrawn(index); !outcome.IsCommitted() {
		return outcome
	}
	if event.time != 0 {
		e.forgetAmendedTimes(index, event)
		e.correctLiveReports(index, event)
	}
	isDeparture := event.isDeparture() || e.operation.MayRestoreDeparture ||
		(correction.mayRestoreDeparture && e.container.flags.has(flagWasOutside)) || e.isUncheckedConfirmation(correction)
	if outcome := e.amendCustody(index, event, isDeparture); !outcome.IsCommitted() {
		return outcome
	}
	move := extension.Move{
		Cause: extension.CauseCorrection, ProposalIndex: correction.Index, Reference: index, IsDeparture: isDeparture,
	}
	if index == e.container.TransferIndex {
		move.Site = e.container.PreviousHolder
	}
	if outcome := e.checkDeparture(event, move); !outcome.IsCommitted() {
		return outcome
	}
	if e.isVersion2 && (e.Origin == e.container.Holder || correction.Proposer == e.container.Holder) {
		e.renewAllowance(correction.Proposer)
	}
	e.addEdits(index, entryEdits{correctionCount: 1, latestTime: min(event.time, e.Time)})
	return e.commit(ActionCorrected)
}

// isUncheckedConfirmation reports, from rule version 4 on, whether the operation confirms a new time, and neither it
// nor the proposal was prepared with MayRestoreDeparture, which rule version 2 lacks.
func (e *execution) isUncheckedConfirmation(correction *Correction) bool {
	return e.isVersion4 && correction.event.time != 0 && !e.operation.IsDepartureChecked &&
		!e.isQueuedForExpiry(correction.Index)
}

func (e *execution) reverseTransfer(correction *Correction) contract.Outcome {
	container := &e.container
	giver := correction.Proposer
	if giver == container.Holder {
		giver = correction.Counterparty
	}
	switch {
	case correction.IsSuperseded(container):
		return e.rejectSupersededReversal()
	case !e.Config.IsActiveMember(giver):
		return rejectNonMember(giver)
	}
	// The container returns to an outside party that only the history shows.
	event := publicEvent{isUnknown: true}
	if outcome := e.checkTransferable(giver, event); !outcome.IsCommitted() {
		return outcome
	}
	move := extension.Move{
		Cause: extension.CauseReversal, ProposalIndex: correction.Index, Reference: correction.HandoffIndex,
		Site: container.Holder, IsDeparture: true,
	}
	if outcome := e.checkDeparture(event, move); !outcome.IsCommitted() {
		return outcome
	}
	// The proposer's node states the earliest time, but cannot make it later than that of the reversed custody.
	earliestSecond := convertToSecond(min(correction.earliestTime, e.Time-MaxClockSkew.Milliseconds()))
	if container.HasEarliestTime(e.getClock()) {
		earliestSecond = min(earliestSecond, container.earliestSecond)
	}
	e.changeHolder(giver, event)
	if e.isVersion2 {
		container.TransferIndex = 0
		container.earliestSecond, container.latestSecond = earliestSecond, earliestSecond
		e.putEntryRow(correction.HandoffIndex, encodeIndexKey(withdrawnPrefix, correction.HandoffIndex), markerRow)
	}
	return e.commit(ActionReversed)
}

// encodeCorrection returns rowFormat1 and the fields in order. The last four are left out if the event is unknown,
// and each of the last two if it and all after it are zero.
func encodeCorrection(correction *Correction) []byte {
	buffer := codec.AppendUint(codec.AppendUint([]byte{rowFormat1}, correction.Index), correction.HandoffIndex)
	buffer = codec.AppendString(codec.AppendString(buffer, correction.Container), correction.Proposer)
	buffer = codec.AppendBool(codec.AppendString(buffer, correction.Counterparty), correction.Reverse)
	buffer = codec.AppendInt(buffer, correction.Expiry)
	if correction.event.isUnknown {
		return buffer
	}
	buffer = codec.AppendInt(appendPublicEvent(buffer, correction.event), correction.earliestTime)
	if correction.mayRestoreDeparture || len(correction.readerIDs) > 0 {
		buffer = codec.AppendBool(buffer, correction.mayRestoreDeparture)
	}
	if len(correction.readerIDs) > 0 {
		buffer = appendReaderIDs(buffer, correction.readerIDs)
	}
	return buffer
}

func decodeCorrection(value []byte) (Correction, error) {
	reader := codec.NewReader(bytes.Clone(value))
	reader.ReadVersion("correction row", rowFormat1)
	correction := Correction{
		Index: reader.ReadUint(), HandoffIndex: reader.ReadUint(), Container: readText(reader),
		Proposer: readText(reader), Counterparty: readText(reader), Reverse: reader.ReadBool(),
		Expiry: reader.ReadInt(), event: publicEvent{isUnknown: true},
	}
	if reader.Len() > 0 {
		correction.event = readPublicEvent(reader)
		correction.earliestTime = reader.ReadInt()
		correction.mayRestoreDeparture = reader.Len() > 0 && reader.ReadBool()
	}
	if reader.Len() > 0 {
		correction.readerIDs = readReaderIDs(reader)
	}
	return correction, reader.Finish()
}
