// Package extension is the interface between the custody contract and the rules that extend it from rule version 6 on.
// Those rules import this package and never custody, which calls them within its own transactions. Their checks are
// therefore atomic with a move, and their entries are part of a container's history.
//
// The rules of a contract apply: a hook is deterministic, retains no argument, and returns quickly for any input. The
// host discards its writes if the transaction is rejected, also by a later check of the custody contract.
package extension

import (
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
)

// MaxDataBytes limits Operation.Data and Move.Data.
const MaxDataBytes = 2048

// PublicPrefix starts the keys that operations without a container write, and no others. Every view member has those
// rows. An operation with a container writes only rows that Rules.ListContainerKeys names before or after it.
const PublicPrefix = "r"

// Rules is the set of hooks. The Output of a committed Outcome becomes part of the entry's output.
type Rules interface {
	// ApplyOperation executes an operation of the rules' own. It leaves the container's holder and version unchanged.
	// Its Output starts with the subtype.
	ApplyOperation(ctx *Context, operation Operation) contract.Outcome
	// CheckDeparture can reject a move that the custody contract and every hold allow. It also gets arrivals. So that
	// other moves cost nothing, it gets a movement or a transfer only if that has Data, Context.HasRow is set, or the
	// holder has set Context.ChecksOrigin. It gets every move with another Cause.
	CheckDeparture(ctx *Context, move Move) contract.Outcome
	// EndCustody runs before the holder changes, if Context.HasRow is set or cause is CauseAnnulment. After an
	// annulment the container has no HasRow and no Operator. The result becomes part of the entry's output.
	EndCustody(ctx *Context, cause Cause) (output []byte)
	// GetOperator returns the latest change of the operator of the container with the given number. An ordinary move
	// calls it only if the operator is neither the default, nor the holder, nor the previous holder, or with HasRow.
	GetOperator(state contract.Reader, number string) Operator
	// ListContainerKeys returns the keys that state can have for the container with the given number.
	ListContainerKeys(state contract.Reader, number string) [][]byte
}

// Operator is the company that takes the place of the prefix owner as a reader.
type Operator struct {
	// Name is empty for the default, which is the prefix owner.
	Name string
	// StartIndex is the entry that last changed the operator, or 0. StartTime is its commit time in Unix milliseconds.
	StartIndex uint64
	StartTime  int64
	// OpenIndex is the entry since which an assignment has been unanswered, or 0.
	OpenIndex uint64
}

// StartsAfter reports whether the operator has changed since the entry at index, or since lateEventTime unless that is
// 0. It then gets no correction of that entry, and no late movement with that ending transfer and event time.
func (o Operator) StartsAfter(config *consortium.Config, index uint64, lateEventTime int64) bool {
	return index < o.StartIndex ||
		(lateEventTime != 0 && lateEventTime < config.GetCorrectedTime(o.StartIndex, o.StartTime))
}

// IsUncertain reports whether an offline recovery can have lost the acceptance of the unanswered assignment. No company
// then reads as the operator, until the assignment is accepted or cancelled.
func (o Operator) IsUncertain(config *consortium.Config) bool {
	recoveries := config.Recoveries
	return o.OpenIndex != 0 && len(recoveries) > 0 && o.OpenIndex < recoveries[len(recoveries)-1].Index
}

// Context is the environment of a hook. Its State holds only the rules' own keys.
type Context struct {
	contract.Context
	// Number is empty for an operation without a container. Of the other fields, only ChecksOrigin then applies.
	Number, Holder string
	// HolderIndex is the entry that began the custody of Holder.
	HolderIndex uint64
	// PrefixOwner is empty if the prefix of Number is not reserved.
	PrefixOwner string

	// A hook can change the remaining fields. The container's table row stores the first two, at no cost to a move.

	// Operator must equal the Name that Rules.GetOperator returns after the hook.
	Operator string
	// HasRow means that the rules have state for the container on which its moves depend.
	HasRow bool
	// ChecksOrigin means that the moves of all containers that Origin holds go to Rules.CheckDeparture. It is valid only
	// without a container.
	ChecksOrigin bool
	// UsesAllowance counts an operation against its sender's limit of entries for a container that it does not hold.
	UsesAllowance bool
	// Counterparty is an operation's other party, and ResolvedIndex the entry that it answers. Its output has both.
	Counterparty  string
	ResolvedIndex uint64
}

// Operation is an operation of the rules' own.
type Operation struct {
	// Subtype selects the operation. It is not 0.
	Subtype uint8
	// Data holds the public arguments. Confidential ones belong in the details of the custody operation's event.
	Data string
	// Company and Reference are optional, and unchecked.
	Company   string
	Reference uint64
	// Proof is for signatures. An operation that has one costs as much as 64 handoffs.
	Proof []byte
	// Registrant is the company that registered the container, or "" if the state lacks it.
	Registrant string
	// DepartureHold is the rejection that a departure of the container would get because of a hold, or else zero.
	DepartureHold contract.Outcome
}

// Cause is the kind of a Move.
type Cause uint8

const (
	// CauseMovement is a movement in the present custody.
	CauseMovement Cause = iota + 1
	// CauseTransfer is a handoff, a receiver's report, or the acceptance of either.
	CauseTransfer
	// CauseLateMovement is a movement in the custody that the transfer at Move.Reference has ended.
	CauseLateMovement
	// CauseCorrection replaces fields of the registration, movement or transfer at Move.Reference.
	CauseCorrection
	// CauseRetraction withdraws the movement at Move.Reference.
	CauseRetraction
	// CauseReversal withdraws the transfer at Move.Reference.
	CauseReversal
	// CauseAnnulment is only for Rules.EndCustody.
	CauseAnnulment
)

// Move holds the public fields of a move, or of a change of one.
type Move struct {
	Cause Cause
	// IsProposal marks an offer, a request, or a correction or reversal that awaits the other party. Once that party
	// agrees, a second Move follows, whose ProposalIndex is the entry of this one.
	IsProposal    bool
	ProposalIndex uint64
	Reference     uint64
	// Site is the company that the container leaves or is at: the giver of a transfer, and the sender of a movement. It
	// is empty at the confirmation of a correction of any transfer but the latest, whose proposal had it.
	Site string
	// EventType and EventTime, in Unix milliseconds, can be zero. If the parties of a transfer have reported separate
	// events, they are the giver's. A correction has only the fields that it sets.
	EventType       string
	EventTime       int64
	HasOutsideParty bool
	// IsDeparture means that a hold would block the move, and IsArrival that its event states an arrival.
	IsDeparture, IsArrival bool
	// Data holds the public arguments that the sender has added for the rules.
	Data string
}

// None is the Rules without any operation. With it, every other operation has the outcome of rule version 5.
type None struct{}

// ApplyOperation rejects every operation.
func (None) ApplyOperation(_ *Context, operation Operation) contract.Outcome {
	return contract.Reject(contract.CodeMalformed, "custody operation has unknown subtype %d", operation.Subtype)
}

// CheckDeparture rejects only a move with Data.
func (None) CheckDeparture(_ *Context, move Move) contract.Outcome {
	if move.Data != "" {
		return contract.Reject(contract.CodeMalformed, "custody operation has unknown extension data")
	}
	return contract.Outcome{}
}

// EndCustody does nothing.
func (None) EndCustody(*Context, Cause) []byte { return nil }

// GetOperator returns the default.
func (None) GetOperator(contract.Reader, string) Operator { return Operator{} }

// ListContainerKeys returns no key.
func (None) ListContainerKeys(contract.Reader, string) [][]byte { return nil }
