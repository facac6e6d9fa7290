package custody

import (
	"bytes"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/custody/extension"
	"github.com/nerova-freight/ledger/contract/custody/operator"
)

// This file and operator.go hold every call of the rules that extend the contract from rule version 6 on. See
// journal/custody-extension.md.

// extensionRules is the one set of rules for execution, forecasts and queries. Only tests replace it.
var extensionRules extension.Rules = operator.Rules{}

// extensionReader and extensionState give the rules the keys under extensionPrefix.
type (
	extensionReader struct{ base contract.Reader }
	extensionState  struct {
		extensionReader
		base contract.State
	}
)

func encodeExtensionKey(key []byte) []byte { return append([]byte(extensionPrefix), key...) }

func (r extensionReader) Get(key []byte) ([]byte, bool) { return r.base.Get(encodeExtensionKey(key)) }
func (s extensionState) Put(key, value []byte)          { s.base.Put(encodeExtensionKey(key), value) }
func (s extensionState) Delete(key []byte)              { s.base.Delete(encodeExtensionKey(key)) }

// GetExtensionState returns the keys that the extensions have stored in state, for their queries.
func GetExtensionState(state contract.Reader) contract.Reader { return extensionReader{state} }

// GetName returns the name of the operation's kind or subtype, such as "handoff". It is "" for an unknown subtype.
func (o *Operation) GetName() string {
	if o.Kind != KindExtension {
		return o.Kind.String()
	}
	name, _ := extension.GetNames(o.Subtype)
	return name
}

// GetFirstRuleVersion returns the rule version that introduced the operation's kind, or the site of its hold.
func (o *Operation) GetFirstRuleVersion() int {
	if o.HoldSite != "" {
		return consortium.RuleVersion6
	}
	return o.Kind.GetFirstRuleVersion()
}

// GetActionName returns the name of Action or, for an operation of the extensions, of its own action.
func (o *Output) GetActionName() string {
	if o.Action != ActionExtended || o.ExtensionData == "" {
		return o.Action.String()
	}
	_, name := extension.GetNames(o.ExtensionData[0])
	return name
}

// runHook calls hook with a Context, and keeps its changes of that, and its output.
func (e *execution) runHook(hook func(*extension.Context) contract.Outcome) (*extension.Context, contract.Outcome) {
	container := &e.container
	ctx := &extension.Context{
		Context: *e.Context, Number: container.Number, Holder: container.Holder, HolderIndex: container.HolderIndex,
		Operator: container.FindAssignedOperator(e.State), HasRow: container.flags.has(flagExtensionRow),
	}
	ctx.State, ctx.Scratch = extensionState{extensionReader{e.State}, e.State}, nil
	if ctx.Number == "" {
		ctx.ChecksOrigin = e.isCheckedHolder(e.Config.GetMemberID(e.Origin))
	} else {
		ctx.PrefixOwner = e.findPrefixOwner()
	}
	outcome := hook(ctx)
	container.flags.set(flagExtensionRow, ctx.HasRow)
	container.setAssignedOperator(ctx.Operator)
	e.output.ExtensionData += string(outcome.Output)
	outcome.Output = nil
	return ctx, outcome
}

// applyExtension executes KindExtension, with or without a container.
func (e *execution) applyExtension() contract.Outcome {
	operation := extension.Operation{
		Subtype: e.operation.Subtype, Data: e.operation.ExtensionData, Company: e.operation.Company,
		Reference: e.operation.Reference, Proof: e.operation.Proof, Registrant: e.getRegistrant(),
		DepartureHold: e.checkHolds(true),
	}
	ctx, outcome := e.runHook(func(ctx *extension.Context) contract.Outcome {
		return extensionRules.ApplyOperation(ctx, operation)
	})
	e.output.Action, e.output.Counterparty, e.output.Reference = ActionExtended, ctx.Counterparty, ctx.ResolvedIndex
	switch {
	case !outcome.IsCommitted():
	case ctx.Number == "":
		e.storeCheckedHolder(ctx.ChecksOrigin)
	case ctx.UsesAllowance:
		return e.useProposalAllowance()
	}
	return outcome
}

// isMoveChecked reports whether a movement or a transfer in the present custody needs checkDeparture.
func (e *execution) isMoveChecked() bool {
	if !e.isVersion6 {
		return false
	}
	holderID := e.ids.holder
	if !e.container.isInTable {
		holderID = e.Config.GetMemberID(e.container.Holder)
	}
	return e.container.flags.has(flagExtensionRow) || e.operation.ExtensionData != "" || e.isCheckedHolder(holderID)
}

// checkTransfer is checkDeparture for a transfer with one event, or for its offer or request.
func (e *execution) checkTransfer(event publicEvent, isProposal bool) contract.Outcome {
	if !e.isMoveChecked() {
		return contract.Outcome{}
	}
	return e.checkDeparture(event, extension.Move{
		Cause: extension.CauseTransfer, IsProposal: isProposal, Site: e.container.Holder, IsDeparture: !event.isArrival(),
	})
}

// checkDeparture completes move with event, and passes it to the extensions.
func (e *execution) checkDeparture(event publicEvent, move extension.Move) contract.Outcome {
	if !e.isVersion6 {
		return contract.Outcome{}
	}
	move.EventType, move.EventTime, move.HasOutsideParty = event.eventType, event.time, event.hasOutsideParty
	move.IsArrival, move.Data = event.isArrival(), e.operation.ExtensionData
	_, outcome := e.runHook(func(ctx *extension.Context) contract.Outcome {
		return extensionRules.CheckDeparture(ctx, move)
	})
	return outcome
}

// endCustody runs before the holder changes. It returns the assigned operator for Container.setAssignedOperator.
func (e *execution) endCustody() (operatorName string) {
	container := &e.container
	if !e.isVersion6 || (container.flags&extensionFlags == 0 && e.operation.Kind != KindAnnul) {
		return ""
	}
	cause := extension.CauseTransfer
	switch e.operation.Kind {
	case KindAnnul:
		cause = extension.CauseAnnulment
	case KindConfirmCorrection:
		cause = extension.CauseReversal
	default:
	}
	if container.flags.has(flagExtensionRow) || cause == extension.CauseAnnulment {
		e.runHook(func(ctx *extension.Context) contract.Outcome {
			return contract.Outcome{Output: extensionRules.EndCustody(ctx, cause)}
		})
	}
	if cause == extension.CauseAnnulment {
		container.flags &^= extensionFlags
	}
	return container.FindAssignedOperator(e.State)
}

// isCheckedHolder returns extension.Context.ChecksOrigin of the member with id.
func (e *execution) isCheckedHolder(id consortium.MemberID) bool {
	bitmap := e.loadCheckedHolders()
	return int(id/8) < len(bitmap) && bitmap[id/8]&(1<<(id%8)) != 0
}

// loadCheckedHolders returns the bitmap under checkedHoldersKey, which must not be modified.
func (e *execution) loadCheckedHolders() []byte {
	if e.batch != nil && e.batch.checkedHolders != nil {
		return e.batch.checkedHolders
	}
	value, _ := e.State.Get(append(e.scratch, checkedHoldersKey...))
	bitmap := value[min(1, len(value)):]
	if e.batch != nil {
		e.batch.checkedHolders = append([]byte{}, bitmap...)
	}
	return bitmap
}

func (e *execution) storeCheckedHolder(isChecked bool) {
	id := e.Config.GetMemberID(e.Origin)
	if e.isCheckedHolder(id) == isChecked {
		return
	}
	bitmap := bytes.Clone(e.loadCheckedHolders())
	bitmap = append(bitmap, make([]byte, max(0, int(id/8)+1-len(bitmap)))...)
	bitmap[id/8] ^= 1 << (id % 8)
	if bitmap = bytes.TrimRight(bitmap, "\x00"); len(bitmap) == 0 {
		e.State.Delete([]byte(checkedHoldersKey))
	} else {
		e.State.Put([]byte(checkedHoldersKey), append([]byte{rowFormat2}, bitmap...))
	}
}
