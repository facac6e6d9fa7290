package custody

import (
	"cmp"
	"slices"

	"github.com/nerova-freight/ledger/contract"
)

// proposeCorrection checks the parties of the latest handoff against the state.
// The state does not hold the parties of older handoffs, so a correction of one
// is a statement by the two companies that it names, and moves nothing.
func (e *execution) proposeCorrection() contract.Outcome {
	operation, container := &e.operation, &e.container
	correction := Correction{
		Index: e.Index, HandoffIndex: cmp.Or(operation.Reference, container.TransferIndex), Container: container.Number,
		Proposer: e.Origin, Counterparty: operation.Company, Reverse: operation.Reverse, Expiry: e.Time + CorrectionLifetime.Milliseconds(),
	}
	switch {
	case container.TransferIndex == 0:
		return contract.Reject(CodeNotCorrectable, "%s has no handoff to correct", container.Number)
	case correction.HandoffIndex == container.TransferIndex:
		otherParty := container.Holder
		if e.Origin == container.Holder {
			otherParty = container.PreviousHolder
		}
		if (e.Origin != container.Holder && e.Origin != container.PreviousHolder) || cmp.Or(operation.Company, otherParty) != otherParty {
			return contract.Reject(CodeNotAuthorized, "the parties of the handoff shared:%d are %s and %s", container.TransferIndex, container.PreviousHolder, container.Holder)
		}
		correction.Counterparty = otherParty
	case correction.HandoffIndex > container.TransferIndex:
		return contract.Reject(CodeNotCorrectable, "shared:%d is not a handoff of %s, whose latest is shared:%d", correction.HandoffIndex, container.Number, container.TransferIndex)
	case operation.Reverse:
		return e.rejectSupersededReversal()
	case operation.Company == "":
		return contract.Reject(CodeNotCorrectable, "a correction of a handoff before the latest, shared:%d, must name the other company", container.TransferIndex)
	}
	if outcome := e.checkCounterparty(correction.Counterparty); !outcome.IsCommitted() {
		return outcome
	}
	e.State.Put(encodeCorrectionKey(e.Index), encodeCorrection(&correction))
	e.output.Reference, e.output.Counterparty = correction.HandoffIndex, correction.Counterparty
	return e.commit(ActionCorrectionProposed)
}

func (e *execution) rejectSupersededReversal() contract.Outcome {
	return contract.Reject(CodeNotCorrectable, "only the latest handoff of %s, shared:%d, can be reversed", e.container.Number, e.container.TransferIndex)
}

func (e *execution) resolveCorrection() contract.Outcome {
	key := encodeCorrectionKey(e.operation.Reference)
	var correction Correction
	if row, found := e.State.Get(key); found {
		var err error
		correction, err = decodeCorrection(row)
		assertDecoded(err)
	}
	if correction.Container != e.container.Number {
		return contract.Reject(CodeNoCorrection, "shared:%d is not an open correction of %s", e.operation.Reference, e.container.Number)
	}
	isDecline := e.operation.Kind == KindDeclineCorrection
	e.output.Reference, e.output.Counterparty = correction.HandoffIndex, correction.Proposer
	if isDecline && e.Origin == correction.Proposer {
		e.output.Counterparty = correction.Counterparty
	} else if e.Origin != correction.Counterparty {
		return contract.Reject(CodeNotAuthorized, "the correction shared:%d awaits %s", correction.Index, correction.Counterparty)
	}
	e.State.Delete(key)
	switch {
	case isDecline:
		return e.commit(ActionCorrectionDeclined)
	case e.Time > correction.Expiry:
		return contract.Reject(CodeExpired, "the correction shared:%d expired at %s", correction.Index, formatTime(correction.Expiry))
	case !correction.Reverse:
		return e.commit(ActionCorrected)
	case correction.HandoffIndex != e.container.TransferIndex:
		return e.rejectSupersededReversal()
	case e.Config.FindMember(e.container.PreviousHolder) < 0:
		return rejectNonMember(e.container.PreviousHolder)
	}
	if outcome := e.checkTransferable(); !outcome.IsCommitted() {
		return outcome
	}
	e.transfer(e.container.PreviousHolder, "")
	return e.commit(ActionReversed)
}

func (e *execution) approveAnnulment() contract.Outcome {
	container := &e.container
	if container.TransferIndex != 0 && e.Config.FindMember(container.Holder) >= 0 {
		return contract.Reject(CodeNotAnnullable, "%s accepted a handoff of %s in shared:%d", container.Holder, container.Number, container.TransferIndex)
	}
	key := []byte(annulmentPrefix + container.Number)
	approvals := annulment{epoch: e.Config.Epoch, holder: container.Holder, transferIndex: container.TransferIndex}
	if row, found := e.State.Get(key); found {
		stored, err := decodeAnnulment(row)
		assertDecoded(err)
		if stored.epoch == approvals.epoch && stored.holder == approvals.holder && stored.transferIndex == approvals.transferIndex {
			approvals.approvers = stored.approvers
		}
	}
	if slices.Contains(approvals.approvers, e.Origin) {
		return contract.Reject(CodeAlreadyApproved, "%s has approved the annulment of %s already", e.Origin, container.Number)
	}
	e.output.Counterparty = container.Holder
	if approvals.approvers = append(approvals.approvers, e.Origin); len(approvals.approvers) < e.Config.GetQuorum() {
		e.State.Put(key, encodeAnnulment(&approvals))
		return e.commit(ActionAnnulmentApproved)
	}
	e.State.Delete(key)
	e.transfer("", "")
	container.TransferIndex = 0
	return e.commit(ActionAnnulled)
}
