package reconciler

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/frontend/importer/resolver"
	"github.com/nerova-freight/ledger/internal/frontend/importfile"
)

// bindRecords finds the shared entry of each move. Desired moves adopt entries before cancelled ones do.
func (p *planner) bindRecords() {
	for _, t := range p.tasks {
		for _, entry := range t.entries {
			for position := range strings.FieldsSeq(entry.WithdrawnPositions) {
				if record := p.FindMove(position); record != nil {
					p.owners[record.Index] = t
				}
			}
			record := p.FindMove(entry.Binding.Position)
			if record != nil {
				p.owners[record.Index] = t
				p.updateBinding(&entry.Binding, record)
			} else if t.isActive && entry.Binding.Position != "" {
				entry.Binding = Binding{ApplySequence: entry.Binding.ApplySequence} // A recovery has lost the entry.
			}
			if record != nil && (t.record == nil || (!isStanding(t.record) && isStanding(record))) {
				t.anchor, t.record = entry, record
			}
		}
		// The reversal of a transfer also withdraws the receiver's movements, which their sender has not cancelled.
		t.isActive = t.isActive || (t.isReversedMovement() && !t.IsCancelled)
	}
	for _, isCancelled := range []bool{false, true} {
		for _, t := range p.tasks {
			if t.isActive && t.Hold == nil && t.IsCancelled == isCancelled && !isStanding(t.record) {
				t.adoptRecord()
			}
		}
	}
}

func (t *task) isReversedMovement() bool {
	return t.record != nil && t.record.State == custody.StateReversed && t.record.Output.Action == custody.ActionMoved
}

// updateBinding includes the answer to the import's proposal, and forgets a correction that a recovery has lost.
func (p *planner) updateBinding(binding *Binding, record *custody.Record) {
	switch proposal := p.FindPosition(binding.Amendment); {
	case binding.Amendment != "" && p.parseIndex(binding.Amendment) == 0:
		if !binding.IsProposed {
			binding.Applied = resolver.NewValues(&record.Event)
		}
		binding.Amendment, binding.IsProposed = "", false
	case !binding.IsProposed || proposal == nil || proposal.State != custody.StateConfirmed:
	case proposal.Operation.Reverse:
		binding.IsProposed, binding.IsWithdrawn = false, true
	default:
		values := resolver.NewValues(&proposal.Operation.Event)
		binding.Applied.MergeFields(&values, proposal.Operation.ClearedFields.ListNames())
		binding.IsProposed = false
	}
}

// adoptRecord binds the move to an entry with its type, instant and parties, which its facts have not caused.
func (t *task) adoptRecord() {
	// A cancellation that has had its effect does not concern an entry that an operator has sent since.
	if t.IsCancelled && (t.record != nil || t.getEntry(t.Latest).Progress == ProgressDone) {
		return
	}
	record := cmp.Or(t.findRecordWithLostCancellation(), t.findRecord(func(record *custody.Record) bool {
		return isStanding(record) && t.isSameMove(record) && (t.isOwn(record) || !t.IsCancelled)
	}))
	if record == nil && !t.IsCancelled {
		record = t.findRecord(func(record *custody.Record) bool { return isStanding(record) && t.isCopyOf(record) })
	}
	if record == nil && t.record == nil {
		record = cmp.Or(t.findRecordWithoutFact(), t.findRecord(func(record *custody.Record) bool {
			return t.owners[record.Index] == nil && t.isOwn(record) && t.isSameMove(record)
		}))
	}
	if record == nil {
		return
	}
	binding := Binding{
		Position: t.formatPosition(record.Index), Applied: t.findBase(&t.Values, record),
		Adopted: new(resolver.NewValues(&record.Event)),
	}
	if owner := t.owners[record.Index]; owner != nil && owner.record == record {
		binding, owner.anchor.Binding, owner.record = owner.anchor.Binding, Binding{}, nil
	} else if proposal := t.findProposal(record); proposal != nil && proposal.State == custody.StateOpen &&
		proposal.Operation.Reverse == t.IsCancelled && t.includesCorrection(proposal) {
		binding.Amendment, binding.IsProposed = t.formatPosition(proposal.Index), true
	}
	binding.ApplySequence = t.anchor.Binding.ApplySequence
	t.anchor.replaceBinding(binding)
	t.record, t.owners[record.Index] = record, t
}

// listMinutes returns the minutes of the instant and of the clock time of eventTime.
func listMinutes(eventTime custody.EventTime) [2]int64 {
	minute := eventTime.UnixMilli / 60_000
	return [2]int64{minute, minute + int64(eventTime.OffsetMinutes)}
}

// findRecord returns an entry within the minute of one of the move's times for which isMatch is true, or nil. It
// prefers the company's own and then the newest, and skips those of other desired moves.
func (t *task) findRecord(isMatch func(*custody.Record) bool) (found *custody.Record) {
	if t.recordsByMinute == nil {
		t.recordsByMinute = map[int64][]*custody.Record{}
		for index := range t.DryRun.Projection.Records {
			record := &t.DryRun.Projection.Records[index]
			if record.Event.Time.IsZero() || t.FollowAcceptance(record) != record {
				continue
			}
			present, first := listMinutes(record.Event.Time), listMinutes(record.Operation.Event.Time)
			for _, minute := range slices.Compact([]int64{present[0], first[0], present[1], first[1]}) {
				t.recordsByMinute[minute] = append(t.recordsByMinute[minute], record)
			}
		}
	}
	for _, eventTime := range t.Times {
		for _, minute := range listMinutes(eventTime) {
			for _, record := range t.recordsByMinute[minute] {
				owner := t.owners[record.Index]
				if (owner == nil || (owner.IsCancelled && owner != t)) && t.canBeMove(record) && isMatch(record) &&
					(found == nil || t.isOwn(record) || !t.isOwn(found)) {
					found = record
				}
			}
		}
	}
	return found
}

// canBeMove reports whether record is of the kind, and between the parties, that the move's mode calls for.
func (t *task) canBeMove(record *custody.Record) bool {
	switch mode := t.Creator.Mode; record.Output.Action {
	case custody.ActionRegistered:
		return mode != importfile.ModeHandoff && record.Origin == t.Company
	case custody.ActionMoved:
		return mode == importfile.ModeMovement
	case custody.ActionTransferred, custody.ActionReceived, custody.ActionAccepted, custody.ActionOffered,
		custody.ActionRequested:
		giver, receiver := record.GetParties()
		return mode == importfile.ModeMovement || (giver == t.Company && receiver == t.Receiver)
	default:
		return false
	}
}

// hasTime reports whether record has or had one of the move's times.
func (t *task) hasTime(record *custody.Record, isEqual func(left, right custody.EventTime) bool) bool {
	return slices.ContainsFunc(t.Times, func(eventTime custody.EventTime) bool {
		return isEqual(eventTime, record.Event.Time) || isEqual(eventTime, record.Operation.Event.Time)
	})
}

// isSameMove reports whether record has the move's type and instant, and the company is its sender or a party.
func (t *task) isSameMove(record *custody.Record) bool {
	giver, receiver := record.GetParties()
	// A date does not tell the company's own arrival from the delivery that it made on that date.
	isParty := receiver == t.Company || (giver == "" && record.Origin == t.Company) || (giver == t.Company &&
		(t.Creator.Mode == importfile.ModeHandoff || !t.event.IsArrival() || resolver.HasTimeOfDay(t.Time)))
	return isParty && record.Event.Type == t.event.Type &&
		t.hasTime(record, func(left, right custody.EventTime) bool { return left.UnixMilli == right.UnixMilli })
}

// findRecordWithLostCancellation returns a withdrawn entry whose cancellation a restore can have lost, or nil.
// A standing entry with the same time is then that of a reissue, which the move must not correct.
func (t *task) findRecordWithLostCancellation() *custody.Record {
	if t.MayLackFact == nil || t.record != nil || slices.ContainsFunc(t.Entries, func(entry *Entry) bool {
		return entry.Fact.Function == importfile.FunctionCancellation && entry.Fact.Values.EventType == t.event.Type
	}) {
		return nil
	}
	return t.findRecord(func(record *custody.Record) bool {
		return record.IsWithdrawn() && t.owners[record.Index] == nil && t.isOwn(record) && t.isSameMove(record) &&
			t.MayLackFact(record)
	})
}

// findRecordWithoutFact returns the newest unbound entry that equals an undated move, and whose fact a restore can have
// lost, or nil. No entry shows a batch or a key, so a row with one adopts none.
func (t *task) findRecordWithoutFact() *custody.Record {
	if t.MayLackFact == nil || t.Latest.Options.Batch != "" || t.HasKey {
		return nil
	}
	return t.FollowAcceptance(t.FindNewest(func(sent *custody.Record) bool {
		return t.isEqualUndatedMove(sent) && t.owners[t.FollowAcceptance(sent).Index] == nil && t.MayLackFact(sent)
	}))
}

// checkLostFact holds a row with a batch or a key if a restore can have lost the fact of the newest equal entry.
func (t *task) checkLostFact() {
	if t.MayLackFact == nil || (t.Latest.Options.Batch == "" && !t.HasKey) {
		return
	}
	if sent := t.FindNewest(t.isEqualUndatedMove); sent != nil && t.MayLackFact(sent) {
		t.holdUntilApplied(CodeAmbiguousRow, "the row equals the move %s, whose fact a restore may have lost; "+
			"if it is that move, use --discard", t.formatPosition(sent.Index))
	}
}

// isEqualUndatedMove reports whether the company's entry sent has had the values of the move, and neither has a time.
func (t *task) isEqualUndatedMove(sent *custody.Record) bool {
	return t.Time.IsZero() && !t.IsCancelled && sent.Origin == t.Company && t.canBeMove(sent) &&
		(sent.Output.Action == custody.ActionRegistered) == (t.Creator.Mode == importfile.ModeRegister) &&
		slices.ContainsFunc(t.ListVersions(t.FollowAcceptance(sent)), func(values resolver.Values) bool {
			merged := values
			merged.MergeFields(&t.Values, nil)
			return values.EventTime == "" && values.EventType == t.event.Type && merged.ListDifferences(&values) == nil
		})
}

// ListVersions returns the values that record has had, or would have had by a closed proposal, oldest first.
func (input *Input) ListVersions(record *custody.Record) []resolver.Values {
	var values resolver.Values
	var versions []resolver.Values
	target := input.findCorrectionTarget(record)
	for index := range input.DryRun.Projection.Records {
		next := &input.DryRun.Projection.Records[index]
		if input.FollowAcceptance(next) == record ||
			(isProposalFor(next, target) && !next.Operation.Reverse && next.State != custody.StateOpen) {
			change := resolver.NewValues(&next.Operation.Event)
			values.MergeFields(&change, next.Operation.ClearedFields.ListNames())
			versions = append(versions, values)
		}
	}
	return versions
}

// findBase returns the last applied values of an adopted entry. A value that the entry has had counts as applied, so
// that no old file undoes a correction. Any other is merged against the entry as it was first sent.
func (input *Input) findBase(desired *resolver.Values, record *custody.Record) resolver.Values {
	base, present, versions := *desired, resolver.NewValues(&record.Event), input.ListVersions(record)
	first := versions[0]
	if len(record.CorrectedBy) == 0 {
		first, versions = present, nil
	}
	for _, field := range desired.ListDifferences(&present) {
		hasValue := func(values resolver.Values) bool { return values.HasEqualField(desired, field) }
		isCopiedTime := field == resolver.FieldEventTime && !input.isOwn(record) &&
			resolver.IsSameInstant(resolver.ParseTime(desired.EventTime), record.Event.Time)
		if base.GetField(field) != "" && !isCopiedTime && !slices.ContainsFunc(versions, hasValue) {
			base.SetField(field, first.GetField(field))
		}
	}
	return base
}

// BindLegacyEntry binds entry, the state in a record of format 1 or 2, to record. isUnsettled means that the ledger may
// lack the state's last correction or withdrawal.
func (input *Input) BindLegacyEntry(entry *Entry, record *custody.Record, isUnsettled bool) {
	fact, present := &entry.Fact, resolver.NewValues(&record.Event)
	isCancelled := fact.Function == importfile.FunctionCancellation
	if fact.Function == importfile.FunctionChange {
		values := present
		values.MergeFields(&fact.Values, strings.Fields(fact.ClearedFields))
		fact.Values = values
	}
	t := &task{planner: &planner{Input: input}, event: record.Event, Move: &resolver.Move{Creator: fact}}
	t.Receiver, t.OperatorCode = cmp.Or(fact.Receiver, fact.Options.DefaultReceiver), fact.OperatorCode
	t.Operator = strings.ToLower(fact.Options.Operator)
	entry.Progress, entry.Binding = ProgressDone, Binding{
		Position: input.formatPosition(record.Index), Applied: fact.Values, Receiver: t.findReceiver(),
		IsWithdrawn: isCancelled && !isStanding(record),
	}
	if !isUnsettled {
		return
	}
	binding, proposal := &entry.Binding, input.findProposal(record)
	entry.Progress, binding.Applied = ProgressRejected, input.findBase(&fact.Values, record)
	_, binding.Receiver = record.GetParties()
	if proposal != nil && proposal.State != custody.StateConfirmed {
		binding.Amendment, binding.IsProposed, binding.Applied = input.formatPosition(proposal.Index), true, fact.Values
		for field := range resolver.FieldCount {
			if countStatedFields(proposal, field) > 0 {
				binding.Applied.SetField(field, present.GetField(field))
			}
		}
	}
}

// FollowAcceptance returns the entry that carries the event of record, which may be nil or an accepted offer.
func (input *Input) FollowAcceptance(record *custody.Record) *custody.Record {
	if record != nil && record.State == custody.StateAccepted && !record.IsEffective {
		return input.DryRun.Projection.FindRecord(record.ChangedBy)
	}
	return record
}

// FindMove returns the entry that carries the event of the move at position, or nil.
func (input *Input) FindMove(position string) *custody.Record {
	return input.FollowAcceptance(input.FindPosition(position))
}

// isStanding reports whether record, which may be nil, has happened or awaits its answer.
func isStanding(record *custody.Record) bool {
	return record != nil && (record.IsEffective || record.State == custody.StateOpen)
}

// isOwn reports whether the company sent record, or the offer or request that record accepted.
func (input *Input) isOwn(record *custody.Record) bool {
	return record.Origin == input.Company ||
		(record.Output.Action == custody.ActionAccepted && record.GetOtherParty() == input.Company)
}

// getCustody returns the present custody. Its entries are empty if the container is unknown.
func (input *Input) getCustody() custody.Custody {
	present, found := input.DryRun.Projection.FindCustody(math.MaxInt64)
	if !found {
		present.HolderChange, present.LatestMove = &custody.Record{}, &custody.Record{}
	}
	return present
}
