package custody

import (
	"bytes"
	"fmt"

	"github.com/nerova-freight/ledger/codec"
)

// Action is what a committed operation did.
type Action uint8

// The actions. An encoded Output starts with one, so only append to them.
const (
	ActionRegistered Action = iota + 1
	// ActionTransferred is a handoff that completed under a standing agreement.
	ActionTransferred
	ActionOffered
	ActionAccepted
	ActionDeclined
	ActionCancelled
	ActionAgreed
	ActionRevoked
	ActionHeld
	ActionReleased
	ActionRemarked
	ActionMoved
	ActionCorrectionProposed
	// ActionCorrected is a confirmed correction that left the holder unchanged, or one of the sender's own entry.
	ActionCorrected
	// ActionReversed is a confirmed correction that returned custody to the giver.
	ActionReversed
	ActionCorrectionDeclined
	// ActionAnnulmentApproved is an approval that did not yet reach the quorum.
	ActionAnnulmentApproved
	ActionAnnulled
	// ActionReceived is a receiver's report that completed under the holder's standing agreement.
	ActionReceived
	// ActionRequested is a receiver's report that awaits the holder.
	ActionRequested
	ActionRetracted
	ActionCarriedOver
	// ActionDisclosed has no PreviousIndex if it is not in the container's history.
	ActionDisclosed
	// ActionExtended is that of every KindExtension.
	ActionExtended
	ActionPruned
	ActionInspected
)

// Flags in the action byte of an encoded Output, for IsExcessRemark, HasExplicitExpiry and IsHolderRemoved.
const (
	outputExcessRemark   = 0x80
	outputExplicitExpiry = 0x40
	outputHolderRemoved  = 0x20
)

var actionNames = []string{
	"registered", "transferred", "offered", "accepted", "declined", "cancelled", "agreed", "revoked", "held",
	"released", "remarked", "moved", "correction_proposed", "corrected", "reversed", "correction_declined",
	"annulment_approved", "annulled", "received", "requested", "retracted", "carried_over", "disclosed", "extended",
	"pruned", "inspected",
}

func (a Action) isValid() bool { return a >= 1 && int(a) <= len(actionNames) }

// String returns the action's lower-case name, such as "transferred".
func (a Action) String() string {
	if !a.isValid() {
		return fmt.Sprintf("action %d", uint8(a))
	}
	return actionNames[a-1]
}

// IsTransfer reports whether the action moved custody between two companies.
func (a Action) IsTransfer() bool {
	return a == ActionTransferred || a == ActionAccepted || a == ActionReversed || a == ActionReceived
}

// IsHolderChange reports whether the action is a registration, a transfer or an annulment.
func (a Action) IsHolderChange() bool {
	return a.IsTransfer() || a == ActionRegistered || a == ActionAnnulled
}

// SkipDistance is the number of versions between two entries with an Output.SkipIndex.
const SkipDistance = 8

// Output is the Outcome.Output of a committed custody transaction.
type Output struct {
	Action Action
	// Version and Holder describe the container after the operation. They are
	// zero for an agreement, and Holder is empty after an annulment.
	Version uint64
	Holder  string
	// PreviousIndex is the container's previous entry in the same list, the history or the excess remarks; 0 for the
	// first.
	PreviousIndex uint64
	// PreviousHolderIndex is the container's previous holder change, if Action
	// is a holder change too; otherwise it is 0.
	PreviousHolderIndex uint64
	// SkipIndex is Container.SkipIndex before an operation that replaces it; otherwise it is 0. These links let a
	// reader fetch the parts of a history in parallel.
	SkipIndex uint64
	// Counterparty is the other party, where the payload does not name it.
	Counterparty string
	// Reference is the entry that the operation resolved: the offer or request that was accepted, declined or
	// cancelled, the released hold, or the corrected or retracted entry. For a late movement whose payload names no
	// transfer, it is that transfer.
	Reference uint64
	// IsExcessRemark marks a remark beyond its sender's RemarkAllowance, which is not in the container's history. From
	// rule version 6 on, it also marks the disclosure of one.
	IsExcessRemark bool
	// HasExplicitExpiry marks, from rule version 4 on, an offer or a request with an OfferExpiry. A correction of the
	// shared time does not shorten it.
	HasExplicitExpiry bool
	// IsHolderRemoved marks, from rule version 4 on, an annulment whose Counterparty was no member. The epoch's
	// configuration does not show that of a participant.
	IsHolderRemoved bool
	// ExtensionData is, from rule version 6 on, the output of the extensions.
	ExtensionData string
}

// appendOutput appends the action byte, Version, PreviousIndex and Holder,
// then Counterparty and Reference, then PreviousIndex - PreviousHolderIndex of a
// holder change, then PreviousIndex - SkipIndex, then ExtensionData. Each of the last four parts
// is left out if all from it on is zero.
func appendOutput(buffer []byte, output *Output) []byte {
	actionByte := byte(output.Action)
	if output.IsExcessRemark {
		actionByte |= outputExcessRemark
	}
	if output.HasExplicitExpiry {
		actionByte |= outputExplicitExpiry
	}
	if output.IsHolderRemoved {
		actionByte |= outputHolderRemoved
	}
	buffer = codec.AppendUint(append(buffer, actionByte), output.Version)
	buffer = codec.AppendString(codec.AppendUint(buffer, output.PreviousIndex), output.Holder)
	hasSkipLink := output.SkipIndex != 0 || output.ExtensionData != ""
	hasHolderLink := output.Action.IsHolderChange() &&
		(hasSkipLink || output.PreviousHolderIndex != output.PreviousIndex)
	if hasSkipLink || hasHolderLink || output.Counterparty != "" || output.Reference != 0 {
		buffer = codec.AppendUint(codec.AppendString(buffer, output.Counterparty), output.Reference)
	}
	if hasHolderLink {
		buffer = codec.AppendUint(buffer, output.PreviousIndex-output.PreviousHolderIndex)
	}
	if hasSkipLink {
		buffer = codec.AppendUint(buffer, output.PreviousIndex-output.SkipIndex)
	}
	if output.ExtensionData != "" {
		buffer = codec.AppendString(buffer, output.ExtensionData)
	}
	return buffer
}

// DecodeOutput reads the Outcome.Output of a committed custody transaction.
func DecodeOutput(data []byte) (Output, error) {
	reader := codec.NewReader(bytes.Clone(data))
	actionByte := reader.ReadUint8()
	output := Output{
		Action:         Action(actionByte &^ (outputExcessRemark | outputExplicitExpiry | outputHolderRemoved)),
		IsExcessRemark: actionByte&outputExcessRemark != 0, HasExplicitExpiry: actionByte&outputExplicitExpiry != 0,
		IsHolderRemoved: actionByte&outputHolderRemoved != 0,
		Version:         reader.ReadUint(), PreviousIndex: reader.ReadUint(), Holder: readText(reader),
	}
	if reader.Len() > 0 {
		output.Counterparty, output.Reference = readText(reader), reader.ReadUint()
	}
	if output.Action.IsHolderChange() {
		output.PreviousHolderIndex = output.PreviousIndex
		if reader.Len() > 0 {
			output.PreviousHolderIndex -= reader.ReadUint()
		}
	}
	if reader.Len() > 0 {
		output.SkipIndex = output.PreviousIndex - reader.ReadUint()
	}
	if reader.Len() > 0 {
		output.ExtensionData = readText(reader)
	}
	if !output.Action.isValid() {
		reader.Fail("custody output has unknown action %d", uint8(output.Action))
	}
	return output, reader.Finish()
}
