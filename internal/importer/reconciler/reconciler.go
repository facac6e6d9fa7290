// Package reconciler finds the next custody operation that brings one container's history to its desired moves.
//
// It merges three ways: the desired values, those that the import last applied, and those in the ledger. It does no
// I/O. Custody's own contract predicts each operation on a custody.DryRun, so a rejection reaches no shared chain.
package reconciler

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/importer/importfile"
	"github.com/nerova-freight/ledger/internal/importer/resolver"
	"github.com/nerova-freight/ledger/ledger"
)

// The values of ImportResult.Status, which the API documents.
const (
	StatusCommitted = "COMMITTED"
	StatusValid     = "VALID"
	StatusSkipped   = "SKIPPED"
	StatusWaiting   = "WAITING"
	StatusInvalid   = "INVALID"
	StatusRejected  = "REJECTED"
	StatusFailed    = "FAILED"
	StatusPending   = "PENDING"
)

// The codes that the reconciler adds to those of custody and of the resolver. The custody.State of a withdrawn entry
// is a code too.
const (
	CodeAmbiguousRow  = "ambiguous_row"
	CodeDiffers       = "differs"
	CodeLedgerChanged = "ledger_changed"
	CodeMissingMove   = "missing_move"
	CodeStaleRow      = "stale_row"
	CodeSuperseded    = "superseded"
	CodeTransferOrder = "transfer_order"
)

// The values of Entry.Progress. It is empty until an import has finished with the fact.
const (
	// ProgressDone needs no operation until the desired move changes.
	ProgressDone = "done"
	// ProgressWaiting is listed, and planned again by every import of its container.
	ProgressWaiting = "waiting"
	// ProgressRejected is planned again only if a request has the row.
	ProgressRejected = "rejected"
)

// Entry is a fact with what the imports have made of it. It is comparable, and its JSON is a stored format.
type Entry struct {
	Fact resolver.Fact `json:"fact"`
	// File, Line and Segment locate the fact in its first import.
	File     string  `json:"file,omitempty"`
	Line     uint32  `json:"line,omitempty"`
	Segment  uint32  `json:"segment,omitempty"`
	Binding  Binding `json:"binding,omitzero"`
	Progress string  `json:"progress,omitempty"`
	// AttemptVersion, unless 0, is 1 more than the container's version at the first attempt to record the fact.
	AttemptVersion uint64 `json:"attempt_version,omitempty"`
	// WithdrawnPositions lists the move's earlier entries whose withdrawal the facts called for, separated by spaces.
	WithdrawnPositions string `json:"withdrawn_positions,omitempty"`
	// IsRestated means that a file or a decision has had the fact under a release after 0.4.0, or that its source has
	// got a key or a revision column since.
	IsRestated bool `json:"restated,omitempty"`
}

// Binding links the fact that created a move to the move's shared entry.
type Binding struct {
	Position string `json:"position,omitempty"`
	// Applied and Receiver are what the move should have been when it was last reconciled.
	Applied  resolver.Values `json:"applied,omitzero"`
	Receiver string          `json:"receiver,omitempty"`
	// Amendment is the position of the import's last correction, reversal or closing of a proposal. IsProposed means that
	// Applied does not include it yet.
	Amendment  string `json:"amendment,omitempty"`
	IsProposed bool   `json:"proposed,omitempty"`
	// Adopted is set if the import has not sent the entry. It has the values to which discarding the facts returns.
	Adopted *resolver.Values `json:"adopted,omitempty"`
	// IsWithdrawn means that the facts, and not an operator, called for the entry's withdrawal.
	IsWithdrawn bool `json:"withdrawn,omitempty"`
	// ApplySequence is that of the last --apply decision that has had its effect.
	ApplySequence int `json:"apply_sequence,omitempty"`
	// ApprovedReader is the new receiver to which a decision has shown the entry's manual corrections.
	ApprovedReader string `json:"approved_reader,omitempty"`
}

// Input is one container's desired moves and history. PlanNextOperation changes Entries, Pending and DryRun.
type Input struct {
	Company string
	Config  *consortium.Config
	DryRun  *custody.DryRun
	// Entries is in the order of arrival. Moves partitions their facts.
	Entries []*Entry
	Moves   []*resolver.Move
	// Pending, unless nil, is an operation that may have been sent.
	Pending *Operation
	// Requested lists the IDs of the request's facts, in the order of their file. IsFile is false for a decision.
	Requested []string
	IsFile    bool
	// IsSourceChange means that the request sets the options of a source.
	IsSourceChange bool
	// MayLackFact, unless nil, reports whether a restore can have lost the fact of the company's entry.
	MayLackFact func(*custody.Record) bool
	// IsAuthentic reports whether an import has admitted the fact, or a decision has confirmed it.
	IsAuthentic     func(*resolver.Fact) bool
	EncodeOperation func(custody.Kind, *nerovav1.CustodyOperation) ([]byte, error)
	AuthorizeWrite  func(*nerovav1.Transaction) error

	// onlyTask, unless nil, is the only active move, and Pending creates its entry.
	onlyTask *Outcome
	// failures has the arguments of AbandonMove.
	failures map[string]*nerovav1.ImportResult
}

// AbandonMove makes result the outcome of the move of the fact factID in all further plans.
func (input *Input) AbandonMove(factID string, result *nerovav1.ImportResult) {
	if input.failures == nil {
		input.failures = map[string]*nerovav1.ImportResult{}
	}
	input.failures[factID] = result
}

// Outcome is the state of a move that needs no operation at present.
type Outcome struct {
	Move *resolver.Move
	// Anchor has the move's Binding, if there is one.
	Anchor *Entry
	Result *nerovav1.ImportResult
	// IsFinal means that the result is only a note on the request's row, and leaves nothing to wait for.
	IsFinal bool
}

// task is the reconciliation of one move.
type task struct {
	*resolver.Move
	*planner
	// entries is in the order of arrival, and anchor is the one with the binding.
	entries []*Entry
	anchor  *Entry
	// record is the move's shared entry, or nil.
	record *custody.Record
	// senderValues, unless nil, is Values without the manual corrections of a withdrawn record.
	senderValues *resolver.Values
	// event has the move's type and time.
	event                 custody.Event
	isActive, isRequested bool
	result                *nerovav1.ImportResult
	isFinal               bool
}

type planner struct {
	*Input
	// tasks has the moves that the company records, and copies those that it only compares.
	tasks, copies []*task
	// owners maps the index of each bound shared entry to its move.
	owners map[uint64]*task
	// recordsByMinute indexes the history for findRecord.
	recordsByMinute map[int64][]*custody.Record
	// formerTimes caches the results of listTimes, by the index of the entry that a correction names.
	formerTimes map[uint64][]custody.EventTime
	// waitingTransfer, unless nil, is an earlier move for which later messages wait.
	waitingTransfer *task
	operation       *Operation
	err             error
}

func (input *Input) newPlanner() *planner {
	p := &planner{Input: input, owners: map[uint64]*task{}}
	tasks := make(map[string]*task, len(input.Entries))
	for _, move := range input.Moves {
		added := &task{Move: move, planner: p}
		for _, fact := range move.Facts {
			tasks[fact.ID] = added
		}
	}
	for _, id := range input.Requested {
		tasks[id].isRequested = true
	}
	for _, entry := range input.Entries {
		t := tasks[entry.Fact.ID]
		if t.entries = append(t.entries, entry); len(t.entries) == 1 && t.IsCopy {
			p.copies = append(p.copies, t)
		} else if len(t.entries) == 1 {
			p.tasks = append(p.tasks, t)
		}
		t.result = cmp.Or(t.result, input.failures[entry.Fact.ID])
	}
	for _, t := range p.tasks {
		t.anchor = t.chooseAnchor()
		t.omitUnrepeatedRows()
		t.keepAppliedCells()
		t.isActive = t.isRequested || t.needsPlan()
	}
	for _, t := range p.copies {
		t.anchor = t.chooseAnchor()
		t.setValues(t.Values)
		t.isActive = t.isRequested || slices.ContainsFunc(t.entries, (*Entry).isUnfinished)
	}
	return p
}

func (t *task) getEntry(fact *resolver.Fact) *Entry {
	return t.entries[slices.IndexFunc(t.entries, func(entry *Entry) bool { return entry.Fact.ID == fact.ID })]
}

// chooseAnchor returns the first entry with a standing binding, or else with any, or else that of the move's creator.
func (t *task) chooseAnchor() *Entry {
	index := slices.IndexFunc(t.entries, func(entry *Entry) bool { return entry.isBound() && !t.hasOwnMovement(entry) })
	if index < 0 {
		index = slices.IndexFunc(t.entries, func(entry *Entry) bool { return entry.Binding.Position != "" })
	}
	if index < 0 {
		return t.getEntry(t.Creator)
	}
	return t.entries[index]
}

// hasOwnMovement reports whether entry has recorded a load as a movement, and another row of the move as a handoff.
// Both were recorded before a message showed that they are one load, and both stay.
func (t *task) hasOwnMovement(entry *Entry) bool {
	return entry.isBound() && entry.Fact.Mode == importfile.ModeMovement && entry.Binding.Receiver == "" &&
		t.Creator.Mode == importfile.ModeHandoff && slices.ContainsFunc(t.entries, func(other *Entry) bool {
		return other.isBound() && other.Fact.Mode == importfile.ModeHandoff
	})
}

// omitUnrepeatedRows removes the values that only another report's CSV row states, if an import has finished with that
// row and the request does not repeat it. A value that was never sent can be a private one in the wrong column.
func (t *task) omitUnrepeatedRows() {
	values := t.Values
	for field, provider := range t.Providers.Fields {
		if provider == nil || provider.IsMessage() || provider == t.Latest || slices.Contains(t.Requested, provider.ID) ||
			t.Latest.Values.GetField(resolver.Field(field)) != "" {
			continue
		}
		if progress := t.getEntry(provider).Progress; progress == ProgressDone || progress == ProgressRejected {
			values.SetField(resolver.Field(field), "")
		}
	}
	t.setValues(values)
}

// keepAppliedCells adds the values that earlier CSV rows have sent to the desired ones, since an empty cell changes
// nothing. It does not add those of a discarded row.
func (t *task) keepAppliedCells() {
	applied, values := &t.anchor.Binding.Applied, t.Values
	for _, field := range values.ListDifferences(applied) {
		if field == resolver.FieldOutsideParty && t.endsAppliedOutsideParty() {
			continue
		}
		isKept := !t.Latest.IsMessage()
		for _, fact := range t.listProviders(field) {
			if fact.Values.GetField(field) != applied.GetField(field) {
				continue
			}
			if isKept = isKept && !fact.Decision.IsDiscarded; !fact.IsMessage() && !fact.Decision.IsDiscarded &&
				fact.Legacy != resolver.LegacyAlias {
				isKept = true
				break
			}
		}
		if isKept && values.GetField(field) == "" {
			values.SetField(field, applied.GetField(field))
		}
	}
	t.setValues(values)
}

// listProviders returns the move's facts. If none has the applied value of field, it returns those that can have left
// the move with that value instead: the discarded facts, and the handoff rows of its time.
func (t *task) listProviders(field resolver.Field) (facts []*resolver.Fact) {
	applied := t.anchor.Binding.Applied.GetField(field)
	if applied == "" ||
		slices.ContainsFunc(t.Facts, func(fact *resolver.Fact) bool { return fact.Values.GetField(field) == applied }) {
		return t.Facts
	}
	for _, entry := range t.Entries {
		if fact := &entry.Fact; fact.Decision.IsDiscarded || (fact.Mode == importfile.ModeHandoff &&
			!fact.Decision.IsNewMove && statesValue(fact, &t.Values, resolver.FieldEventTime)) {
			facts = append(facts, fact)
		}
	}
	return facts
}

// setValues replaces the desired values in this plan only.
func (t *task) setValues(values resolver.Values) {
	if values != t.Values {
		t.Move = new(*t.Move)
		t.Values, t.Time = values, resolver.ParseTime(values.EventTime)
	}
	t.event = custody.Event{Type: values.EventType, Time: t.Time, OutsideParty: values.OutsideParty}
}

func (e *Entry) isUnfinished() bool { return e.Progress == "" || e.Progress == ProgressWaiting }

func (e *Entry) isBound() bool { return e.Binding.Position != "" && !e.Binding.IsWithdrawn }

// replaceBinding keeps the position of a withdrawn entry, so that no other move takes it for an operator's retraction.
func (e *Entry) replaceBinding(binding Binding) {
	if e.Binding.IsWithdrawn {
		e.WithdrawnPositions = strings.TrimSpace(e.WithdrawnPositions + " " + e.Binding.Position)
	}
	e.Binding = binding
}

// needsPlan reports whether a move that the request does not state must be compared with the ledger.
func (t *task) needsPlan() bool {
	for _, entry := range t.entries {
		if entry.isUnfinished() || (entry != t.anchor && entry.isBound() && !t.hasOwnMovement(entry)) ||
			(t.Pending != nil && t.Pending.Fact == entry.Fact.ID) {
			return true
		}
	}
	switch binding := &t.anchor.Binding; {
	case t.getEntry(t.Latest).Progress == ProgressRejected || slices.ContainsFunc(t.entries, t.hasOwnMovement):
		return false
	case t.Hold != nil || t.IsCancelled:
		return t.Hold != nil || t.anchor.isBound()
	case t.isFromEarlierRelease() && t.Latest.Legacy == "" && !t.mayBeChangedByRequest() && !t.hasNewParty():
		return false
	default:
		return !t.anchor.isBound() || binding.Applied != t.Values || binding.Receiver != t.findReceiver()
	}
}

// isForced reports whether an --apply decision has not had its effect yet.
func (t *task) isForced() bool { return t.ApplySequence > t.anchor.Binding.ApplySequence }

// FindHistoryStart returns a function that reports whether the plan needs no entry before its argument.
func (input *Input) FindHistoryStart() func(*custody.HistoryEntry) bool {
	const maxOffsetMilliseconds = 27 * 60 * 60 * 1000
	minIndex, minTime := ^uint64(0), int64(1<<62)
	if input.Pending != nil {
		minIndex = input.Pending.LastIndex
	}
	var positions []string
	p := input.newPlanner()
	for _, t := range listActiveTasks(slices.Concat(p.tasks, p.copies)) {
		for _, entry := range t.entries {
			positions = append(append(positions, entry.Binding.Position), strings.Fields(entry.WithdrawnPositions)...)
		}
		for _, eventTime := range t.Times {
			minTime = min(minTime, eventTime.UnixMilli-maxOffsetMilliseconds)
		}
	}
	for _, position := range positions {
		if index := input.parseIndex(position); index != 0 {
			minIndex = min(minIndex, index)
		}
	}
	return func(entry *custody.HistoryEntry) bool { return entry.Index <= minIndex && entry.Time < minTime }
}

// PlanNextOperation returns the next operation, which it also applies to DryRun and stores in Pending. The caller must
// store Entries and Pending before it sends the operation. If none is possible, it returns the outcomes instead.
func (input *Input) PlanNextOperation() (*Operation, []Outcome, error) {
	input.onlyTask = nil
	if isRepeated, err := input.settlePendingOperation(); isRepeated || err != nil {
		return input.Pending, nil, err
	}
	p := input.newPlanner()
	p.bindRecords()
	active, activeCopies := listActiveTasks(p.tasks), listActiveTasks(p.copies)
	for _, t := range active {
		t.decideUntypedTrucker()
		t.checkReporter()
	}
	sortTasks(active)
	newestFirst := slices.SortedStableFunc(slices.Values(active), func(left, right *task) int {
		return cmp.Compare(getIndex(right.record), getIndex(left.record))
	})
	for _, phase := range []struct {
		tasks    []*task
		planTask func(*task)
	}{{newestFirst, (*task).planWithdrawal}, {active, (*task).planCorrection}, {active, (*task).planCreation}} {
		for _, t := range phase.tasks {
			if t.result == nil {
				phase.planTask(t)
			}
			if p.operation != nil || p.err != nil {
				if input.Pending = p.operation; p.err == nil && len(active)+len(activeCopies) == 1 &&
					p.operation.Purpose == purposeCreate {
					input.onlyTask = &Outcome{Move: t.Move, Anchor: t.anchor}
				}
				return p.operation, nil, p.err
			}
		}
	}
	if len(activeCopies) > 0 {
		p.compareCopies()
		active = append(active, activeCopies...)
	}
	outcomes := make([]Outcome, len(active))
	for index, t := range active {
		outcomes[index] = Outcome{Move: t.Move, Anchor: t.anchor, Result: t.result, IsFinal: t.isFinal}
	}
	return nil, outcomes, nil
}

func listActiveTasks(tasks []*task) []*task {
	return slices.DeleteFunc(slices.Clone(tasks), func(t *task) bool { return !t.isActive })
}

// DeriveOutcomes returns the outcomes after the last planned operation has had its effect with action, or nil if only
// another plan can tell. That saves a second read of the history for a container with one new move.
func (input *Input) DeriveOutcomes(action string) []Outcome {
	if input.onlyTask == nil {
		return nil
	}
	outcome := *input.onlyTask
	outcome.Result = &nerovav1.ImportResult{Status: StatusSkipped, Action: action,
		Position: outcome.Anchor.Binding.Position}
	return []Outcome{outcome}
}

func getIndex(record *custody.Record) uint64 {
	if record == nil {
		return 0
	}
	return record.Index
}

// sortTasks orders the dated moves by their times. Undated ones keep their index in the order of arrival.
func sortTasks(tasks []*task) {
	dated := slices.DeleteFunc(slices.Clone(tasks), func(t *task) bool { return t.Time.IsZero() })
	slices.SortStableFunc(dated, func(left, right *task) int {
		return cmp.Or(cmp.Compare(left.Time.UnixMilli, right.Time.UnixMilli),
			cmp.Compare(left.Creator.IssueTime, right.Creator.IssueTime))
	})
	for index, t := range tasks {
		if !t.Time.IsZero() {
			tasks[index], dated = dated[0], dated[1:]
		}
	}
}

// NewResult returns a result with a formatted reason.
func NewResult(status, code, format string, values ...any) *nerovav1.ImportResult {
	return &nerovav1.ImportResult{Status: status, Code: code, Reason: fmt.Sprintf(format, values...)}
}

// holdUntilApplied holds the move, and names the decision that overrides the cause.
func (t *task) holdUntilApplied(code, format string, values ...any) {
	t.result = NewResult(StatusWaiting, code, "%s; to send the row anyway, run %s", fmt.Sprintf(format, values...),
		resolver.FormatCommand(t.Latest, "--apply"))
}

func (t *task) setHold(hold *resolver.Hold) {
	t.result = &nerovav1.ImportResult{Status: StatusWaiting, Code: hold.Code, Reason: hold.Reason}
}

// awaitAnswer sets the result of a move whose offer, request or proposal is open.
func (t *task) awaitAnswer(open *custody.Record) {
	reason := "the correction is not confirmed yet"
	switch open.Output.Action {
	case custody.ActionOffered:
		reason = "the receiver has not accepted yet"
	case custody.ActionRequested:
		reason = "the holder has not accepted yet"
	}
	t.result = &nerovav1.ImportResult{
		Status: StatusWaiting, Action: open.Output.Action.String(), Position: t.formatPosition(open.Index), Reason: reason,
	}
}

// formatPosition returns the position of the shared entry at index.
func (input *Input) formatPosition(index uint64) string {
	return ledger.GetSharedPosition(input.Config, index).String()
}

// parseIndex returns the index of position, or 0 if position is empty or a recovery has lost its entry.
func (input *Input) parseIndex(position string) uint64 {
	if position == "" {
		return 0
	}
	parsed, err := ledger.ParsePosition(position)
	if err != nil || input.formatPosition(parsed.Index) != position {
		return 0
	}
	return parsed.Index
}

// FindPosition returns the container's entry at position, or nil.
func (input *Input) FindPosition(position string) *custody.Record {
	if index := input.parseIndex(position); index != 0 {
		return input.DryRun.Projection.FindRecord(index)
	}
	return nil
}

// FindNewest returns the container's newest entry for which isMatch is true, or nil.
func (input *Input) FindNewest(isMatch func(*custody.Record) bool) *custody.Record {
	records := input.DryRun.Projection.Records
	for index := len(records) - 1; index >= 0; index-- {
		if isMatch(&records[index]) {
			return &records[index]
		}
	}
	return nil
}
