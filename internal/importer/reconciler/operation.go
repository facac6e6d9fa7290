package reconciler

import (
	"cmp"
	"fmt"
	"slices"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/importer/resolver"
)

// The values of Operation.Purpose.
const (
	purposeCreate   = "create"
	purposeCorrect  = "correct"
	purposeWithdraw = "withdraw"
	// purposeClose withdraws an obsolete proposal.
	purposeClose = "close"
)

// Operation is a custody transaction that is stored before it is sent. Its JSON is a stored format.
//
// Any import of the container sends it again until the history shows its outcome, so it must commit at most once. A
// new move expects the container's version, and a withdrawal cannot be repeated. A correction and a request to the
// holder change no version, and so have a RequestID.
type Operation struct {
	// Fact is the ID of the entry with the move's binding.
	Fact      string                     `json:"fact"`
	Purpose   string                     `json:"purpose"`
	Kind      custody.Kind               `json:"kind"`
	Arguments *nerovav1.CustodyOperation `json:"arguments"`
	// LastIndex is that of the container's last entry before the operation.
	LastIndex uint64 `json:"last_index"`
	// Receiver and ApplySequence are those of the binding after the operation.
	Receiver      string `json:"receiver,omitempty"`
	ApplySequence int    `json:"apply_sequence,omitempty"`
	// SenderValues is set if Arguments include manual corrections, which must not count as applied.
	SenderValues *resolver.Values `json:"sender_values,omitempty"`
	// RequestID is set by the caller if NeedsRequestID is.
	RequestID      string `json:"request_id,omitempty"`
	NeedsRequestID bool   `json:"-"`
}

// IsPreliminary reports whether the operation changes no move.
func (o *Operation) IsPreliminary() bool { return o.Purpose == purposeClose }

// NewArguments returns an operation on container with values as its event.
func NewArguments(container string, values *resolver.Values) *nerovav1.CustodyOperation {
	return &nerovav1.CustodyOperation{
		Container: container, EventType: values.EventType, EventTime: values.EventTime, Location: values.Location,
		Load: values.Load, Seals: values.ListSeals(), Remark: values.Remark, OutsideParty: values.OutsideParty,
		Vessel: values.Vessel, Voyage: values.Voyage, Facility: values.Facility,
	}
}

// wouldRunRejectedRow reports whether an operation would come from a rejected CSV row that the request neither repeats
// nor orders. Discarding another row does not do so.
func (t *task) wouldRunRejectedRow(purpose string) bool {
	latest := t.Latest
	if latest.IsMessage() || latest.Legacy != "" || latest.Decision.IsDiscarded ||
		t.getEntry(latest).Progress != ProgressRejected || slices.Contains(t.Requested, latest.ID) {
		return false
	}
	return t.IsFile || (purpose != purposeClose && slices.ContainsFunc(t.Facts, func(fact *resolver.Fact) bool {
		return fact.Decision.IsDiscarded && slices.Contains(t.Requested, fact.ID)
	}))
}

// listCauses returns the facts whose credentials must allow an operation with arguments. Some are nil.
func (t *task) listCauses(purpose string, arguments *nerovav1.CustodyOperation) []*resolver.Fact {
	causes, values := []*resolver.Fact{t.Latest}, convertArguments(arguments)
	if purpose == purposeCreate {
		causes = append(causes, t.Creator)
	}
	if arguments.To != "" || (purpose == purposeCreate && arguments.Company != "") ||
		(purpose == purposeWithdraw && !t.IsCancelled) {
		causes = append(causes, t.Providers.Receiver)
	}
	for field := range resolver.FieldCount {
		isSent := values.GetField(field) != "" || slices.Contains(arguments.ClearFields, field.String())
		if isSent || purpose == purposeCreate {
			causes = append(causes, t.Providers.Fields[field])
		}
	}
	return causes
}

// planOperation predicts an operation for the binding of entry. It sets the planner's operation, or else the result.
func (t *task) planOperation(entry *Entry, purpose string, kind custody.Kind, arguments *nerovav1.CustodyOperation) {
	if t.wouldRunRejectedRow(purpose) {
		t.result = NewResult(StatusRejected, CodeSuperseded, "the row is superseded by the rejected row %s; import that "+
			"again, or run %s", t.Latest.ID, resolver.FormatCommand(t.Latest, "--discard"))
		return
	}
	if !t.runChecks((*task).checkAuthenticity) {
		return
	}
	if t.isOnlyInLegacyRecord(purpose, kind, arguments) {
		t.result = NewResult(StatusRejected, resolver.CodeLegacyConflict, "the row is superseded by %s, which an earlier "+
			"release has not completed; import that row again, or run %s", t.Latest.ID,
			resolver.FormatCommand(t.Latest, "--apply"))
		t.isFinal = true
		return
	}
	if purpose != purposeCreate && !t.runChecks((*task).checkLoadJoinedByUpgrade) {
		return
	}
	if (purpose == purposeCorrect || purpose == purposeWithdraw) && t.isBoundOnlyByLegacyRecord(entry) {
		t.holdUntilApplied(resolver.CodeLegacyConflict, "a record of an earlier release, which may be forged, binds the row "+
			"to %s, which has never had its event type and time; if the row is another move, run %s", entry.Binding.Position,
			resolver.FormatCommand(t.Latest, "--new-move"))
		return
	}
	if t.checkReplay(purpose, kind); t.result != nil {
		return
	}
	payload, err := t.EncodeOperation(kind, arguments)
	if err != nil {
		t.result = NewResult(StatusInvalid, "", "%v", err)
		return
	}
	if err := t.AuthorizeWrite(nerovav1.NewCustodyTransaction(kind.String(), arguments)); err != nil {
		t.result = NewResult(StatusFailed, "", "%v", err)
		return
	}
	for _, cause := range t.listCauses(purpose, arguments) {
		if cause != nil && !cause.AllowsOperation(kind) {
			t.result = NewResult(StatusFailed, "", "permission denied: the credential that imported %s lacks the "+
				"operation %s; run %s", cause.ID, kind, resolver.FormatCommand(cause, "--apply"))
			return
		}
	}
	operation := &Operation{
		Fact: entry.Fact.ID, Purpose: purpose, Kind: kind, Arguments: arguments, LastIndex: t.DryRun.Container.LastIndex,
		Receiver: t.findReceiver(), ApplySequence: t.ApplySequence, SenderValues: t.senderValues,
	}
	action, outcome, err := t.DryRun.Apply(t.Company, payload)
	if t.err = err; outcome.IsCommitted() {
		operation.NeedsRequestID = kind == custody.KindCorrect || action == custody.ActionRequested
		t.operation = operation
	} else {
		t.result = NewResult(StatusRejected, outcome.Code, "%s", outcome.Reason)
	}
}

// settlePendingOperation binds the entry of Pending, or discards an operation that cannot commit any more. isRepeated
// means that it must be sent again instead.
func (input *Input) settlePendingOperation() (isRepeated bool, err error) {
	pending := input.Pending
	if pending == nil {
		return false, nil
	}
	payload, err := input.EncodeOperation(pending.Kind, pending.Arguments)
	if err != nil {
		return false, err
	}
	sent, err := custody.DecodeOperation(payload)
	if err != nil {
		return false, err
	}
	values := resolver.NewValues(&sent.Event)
	record := input.FindNewest(func(record *custody.Record) bool {
		return record.Index > pending.LastIndex && record.Origin == input.Company && isEntryOf(record, &sent, &values)
	})
	if record != nil {
		input.CompleteOperation(record.Output.Action == custody.ActionCorrectionProposed, input.formatPosition(record.Index))
		return false, nil
	}
	_, outcome, err := input.DryRun.Apply(input.Company, payload)
	// The cause of a rejection can end before a delayed correction runs, so only the ledger's rejection settles one.
	if err != nil || (!outcome.IsCommitted() && pending.RequestID == "") {
		input.Pending = nil
		return false, err
	}
	if err := input.AuthorizeWrite(nerovav1.NewCustodyTransaction(pending.Kind.String(), pending.Arguments)); err != nil {
		return false, fmt.Errorf("an interrupted import of %s must be completed first: %w", pending.Fact, err)
	}
	return true, nil
}

// isEntryOf reports whether record has the operation sent, whose event is values.
func isEntryOf(record *custody.Record, sent *custody.Operation, values *resolver.Values) bool {
	actual := &record.Operation
	actualValues := resolver.NewValues(&actual.Event)
	return actual.Kind == sent.Kind && actual.ExpectedVersion == sent.ExpectedVersion && actual.Reverse == sent.Reverse &&
		(sent.Reference == 0 || actual.Reference == sent.Reference) && actual.Event.Time == sent.Event.Time &&
		(!record.Access.IsReadable() ||
			(actual.ClearedFields == sent.ClearedFields && values.ListDifferences(&actualValues) == nil))
}

// CompleteOperation records that Pending has committed at position. isProposed means that it needs a confirmation.
func (input *Input) CompleteOperation(isProposed bool, position string) {
	pending := input.Pending
	input.Pending = nil
	index := slices.IndexFunc(input.Entries, func(entry *Entry) bool { return entry.Fact.ID == pending.Fact })
	entry := input.Entries[index]
	binding, values := &entry.Binding, convertArguments(pending.Arguments)
	switch {
	case pending.Purpose == purposeClose:
		binding.Amendment, binding.IsProposed = position, false
	case pending.Purpose == purposeCreate:
		entry.replaceBinding(Binding{
			Position: position, Applied: *cmp.Or(pending.SenderValues, &values), Receiver: pending.Receiver,
		})
	case isProposed:
		binding.Amendment, binding.IsProposed = position, true
	case pending.Purpose == purposeWithdraw:
		binding.IsWithdrawn = true
	default:
		binding.Amendment, binding.IsProposed = position, false
		binding.Applied.MergeFields(&values, pending.Arguments.ClearFields)
	}
	if !pending.IsPreliminary() {
		binding.ApplySequence = pending.ApplySequence
	}
	// The facts of another report can have caused the operation, which then has not run a rejected row.
	if entry.Progress != ProgressWaiting &&
		(entry.Progress != ProgressRejected || entry.Fact.IsMessage() || entry.Fact.Legacy != "" ||
			slices.Contains(input.Requested, entry.Fact.ID)) {
		entry.Progress = ""
	}
}

// convertArguments returns the event fields of arguments.
func convertArguments(arguments *nerovav1.CustodyOperation) resolver.Values {
	values := resolver.NewValues(&custody.Event{
		Type: arguments.EventType, Location: arguments.Location, Seals: arguments.Seals, Remark: arguments.Remark,
		OutsideParty: arguments.OutsideParty, Vessel: arguments.Vessel, Voyage: arguments.Voyage,
		Facility: arguments.Facility,
	})
	values.EventTime, values.Load = arguments.EventTime, arguments.Load
	return values
}
