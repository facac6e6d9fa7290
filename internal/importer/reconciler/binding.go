package reconciler

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/importer/importfile"
	"github.com/nerova-freight/ledger/internal/importer/resolver"
)

// bindRecords gives each shared entry to at most one move. Stored positions come before adoptions, and in each of the
// two, desired moves before cancelled ones.
func (p *planner) bindRecords() {
	for _, bindMove := range []func(*task){(*task).bindStoredPositions, (*task).adoptRecord} {
		for _, isCancelled := range []bool{false, true} {
			for _, t := range p.tasks {
				if t.IsCancelled == isCancelled {
					bindMove(t)
				}
			}
		}
	}
}

func (t *task) bindStoredPositions() {
	for _, entry := range t.entries {
		for position := range strings.FieldsSeq(entry.WithdrawnPositions) {
			if record := t.FindMove(position); record != nil {
				t.owners[record.Index] = t
			}
		}
		t.rebindRestoredEntry(entry)
		record := t.FindMove(entry.Binding.Position)
		if replacement := t.findRepeatedRequest(record); replacement != nil {
			record, entry.Binding.Position = t.FollowAcceptance(replacement), t.formatPosition(replacement.Index)
		}
		switch {
		case record == nil && (!t.isActive || entry.Binding.Position == ""):
		case record == nil, // A recovery has lost the entry.
			t.IsCancelled && isStanding(record) && t.owners[record.Index] != nil && !t.owners[record.Index].IsCancelled:
			entry.Binding = Binding{ApplySequence: entry.Binding.ApplySequence}
		default:
			t.owners[record.Index] = t
			t.updateBinding(&entry.Binding, record)
			if !t.hasOwnMovement(entry) && (t.record == nil || (!isStanding(t.record) && isStanding(record))) {
				t.anchor, t.record = entry, record
			}
		}
	}
	if t.isActive && t.MayLackFact != nil && isStanding(t.record) {
		t.adoptProposal(&t.anchor.Binding, t.record)
	}
	// The reversal of a transfer also withdraws the receiver's movements, which their sender has not cancelled.
	t.isActive = t.isActive || (t.isReversedMovement() && !t.IsCancelled)
}

// findRepeatedRequest returns the equal request that has replaced record, or nil. Concurrent imports of release 0.4.0
// could both send a stored request.
func (input *Input) findRepeatedRequest(record *custody.Record) (repeated *custody.Record) {
	for record != nil && record.Output.Action == custody.ActionRequested && record.State == custody.StateExpired {
		next := input.DryRun.Projection.FindRecord(record.ChangedBy)
		if next == nil || next.Origin != record.Origin ||
			!isEntryOf(next, &record.Operation, new(resolver.NewValues(&record.Operation.Event))) {
			break
		}
		record, repeated = next, next
	}
	return repeated
}

func (t *task) isReversedMovement() bool {
	return t.record != nil && t.record.State == custody.StateReversed && t.record.Output.Action == custody.ActionMoved
}

// updateBinding includes the answer to the import's proposal, and forgets a correction that a recovery has lost.
func (t *task) updateBinding(binding *Binding, record *custody.Record) {
	switch proposal := t.FindPosition(binding.Amendment); {
	case t.hasLostAmendment(binding):
		t.revertBinding(binding, record)
	case !binding.IsProposed || proposal == nil || proposal.State != custody.StateConfirmed:
	case proposal.Operation.Reverse:
		binding.IsProposed, binding.IsWithdrawn = false, true
	default:
		values := resolver.NewValues(&proposal.Operation.Event)
		binding.Applied.MergeFields(&values, proposal.Operation.ClearedFields.ListNames())
		binding.IsProposed = false
	}
}

// findAdoptableRecord returns an entry with the move's type, instant and parties, or nil.
func (t *task) findAdoptableRecord() *custody.Record {
	if lost := t.findLostRecord(); lost != nil {
		if t.mayAdoptLostRecord(lost) {
			return lost
		}
		return nil
	}
	record := t.findRecord(func(record *custody.Record) bool {
		return isStanding(record) && t.isSameMove(record) && (t.isOwn(record) || !t.IsCancelled) &&
			!t.hasUnknownOperatorOtherThan(t.owners[record.Index]) && !t.hasOnlyAmbiguousTime(record)
	})
	if record == nil && t.record == nil {
		record = cmp.Or(t.findRecordWithoutFact(), t.findRecord(func(record *custody.Record) bool {
			return t.owners[record.Index] == nil && t.isOwn(record) && t.isSameMove(record) &&
				!t.hasOnlyAmbiguousTime(record)
		}))
	}
	return record
}

// hasOnlyAmbiguousTime reports whether record stands, and the move's time can have been a mistake in it and belong to
// another trip. That is so unless it is the present time, or the first one with no other move between those two.
func (t *task) hasOnlyAmbiguousTime(record *custody.Record) bool {
	isOwnTime := func(stated custody.EventTime) bool {
		return slices.ContainsFunc(t.Times, func(own custody.EventTime) bool { return resolver.IsSameReading(own, stated) })
	}
	present := record.Event.Time
	if !isStanding(record) || isOwnTime(present) {
		return false
	}
	first := resolver.ParseTime(t.ListVersions(record)[0].EventTime)
	isBetween := func(other custody.EventTime) bool {
		return min(present.UnixMilli, first.UnixMilli) < other.UnixMilli &&
			other.UnixMilli < max(present.UnixMilli, first.UnixMilli)
	}
	// Only its index shows on which side of record an undated move lies, and it precedes its commit.
	isFirstLater, target := first.UnixMilli > present.UnixMilli, t.findCorrectionTarget(record)
	mayBeUndatedBetween := func(next *custody.Record) bool {
		return next.Event.Time.IsZero() && ((isFirstLater && next.Index > target.Index) ||
			(!isFirstLater && next.Index < record.Index && next.Time > first.UnixMilli))
	}
	return !isOwnTime(first) ||
		slices.ContainsFunc(t.tasks, func(other *task) bool {
			isNewUndated := other.Time.IsZero() && other.isRequested && other.anchor.Binding.Position == ""
			return other != t && !other.IsCancelled && (isBetween(other.Time) || (isFirstLater && isNewUndated))
		}) ||
		t.FindNewest(func(next *custody.Record) bool {
			return next.IsEffective && isMove(next) && (isBetween(next.Event.Time) || mayBeUndatedBetween(next))
		}) != nil
}

// hasUnknownOperatorOtherThan reports whether the move is a load whose operator is no known member, and differs from
// that of other, which may be nil.
func (t *task) hasUnknownOperatorOtherThan(other *task) bool {
	return other != nil && t.isReportOf("LOAD") && t.findReceiver() == "" && t.OperatorCode != "" &&
		other.OperatorCode != "" && other.OperatorCode != t.OperatorCode
}

// adoptRecord binds a move without a standing entry to one that its stored facts have not caused.
func (t *task) adoptRecord() {
	// A cancellation that has had its effect does not concern an entry that an operator has sent since.
	if !t.isActive || t.Hold != nil || t.result != nil || isStanding(t.record) ||
		(t.IsCancelled && (t.record != nil || t.getEntry(t.Latest).Progress == ProgressDone)) {
		return
	}
	record := t.findAdoptableRecord()
	if record == nil {
		return
	}
	binding := Binding{
		Position: t.formatPosition(record.Index), Applied: t.findBase(&t.Values, record),
		Adopted: new(resolver.NewValues(&record.Event)),
	}
	if owner := t.owners[record.Index]; owner != nil && owner.record == record {
		binding, owner.anchor.Binding, owner.record = owner.anchor.Binding, Binding{}, nil
	} else {
		t.adoptProposal(&binding, record)
	}
	binding.ApplySequence = t.anchor.Binding.ApplySequence
	t.anchor.replaceBinding(binding)
	t.record, t.owners[record.Index] = record, t
}

// adoptProposal adds the company's last proposal about record to binding, if it is open and the move calls for it, or
// is a declined one of the lost period. A proposal of that period replaces any that the backup's binding has.
func (t *task) adoptProposal(binding *Binding, record *custody.Record) {
	proposal := t.findProposal(record)
	if proposal == nil {
		return
	}
	position, isLost := t.formatPosition(proposal.Index), t.mayLackFact(proposal)
	if isLost && binding.Amendment != position {
		binding.IsProposed = false
	}
	isCalledFor := isOpenEntry(proposal) && proposal.Operation.Reverse == t.IsCancelled && t.includesCorrection(proposal)
	if !binding.IsProposed && (isCalledFor || (isLost && proposal.State == custody.StateDeclined)) {
		binding.Amendment, binding.IsProposed = position, true
	}
}

// listMinutes returns the minutes of the instant and of the clock time of eventTime.
func listMinutes(eventTime custody.EventTime) [2]int64 {
	minute := eventTime.UnixMilli / 60_000
	return [2]int64{minute, minute + int64(eventTime.OffsetMinutes)}
}

// listTimes returns the times that record has, has had, or would have by a proposal.
func (p *planner) listTimes(record *custody.Record) []custody.EventTime {
	projection := p.DryRun.Projection
	if p.formerTimes == nil {
		p.formerTimes = map[uint64][]custody.EventTime{}
		for index := range projection.Records {
			next := &projection.Records[index]
			subject := p.FollowAcceptance(next)
			if next.Operation.Kind == custody.KindCorrect {
				subject = projection.FindRecord(next.Output.Reference)
			}
			if subject != nil && !next.Operation.Event.Time.IsZero() {
				p.formerTimes[subject.Index] = append(p.formerTimes[subject.Index], next.Operation.Event.Time)
			}
		}
	}
	times := append([]custody.EventTime{record.Event.Time}, p.formerTimes[record.Index]...)
	if record.State == custody.StateAccepted { // An offer with an event of its own is corrected through its acceptance.
		times = append(times, p.formerTimes[record.ChangedBy]...)
	}
	return slices.Compact(times)
}

// listRecords returns the entries within the minute of one of the move's times that can be the move, oldest first.
func (t *task) listRecords() (records []*custody.Record) {
	if t.recordsByMinute == nil {
		t.recordsByMinute = map[int64][]*custody.Record{}
		for index := range t.DryRun.Projection.Records {
			record := &t.DryRun.Projection.Records[index]
			if record.Event.Time.IsZero() || t.FollowAcceptance(record) != record {
				continue
			}
			for _, eventTime := range t.listTimes(record) {
				minutes := listMinutes(eventTime)
				for _, minute := range slices.Compact(minutes[:]) {
					t.recordsByMinute[minute] = append(t.recordsByMinute[minute], record)
				}
			}
		}
	}
	for _, eventTime := range t.Times {
		for _, minute := range listMinutes(eventTime) {
			records = append(records, t.recordsByMinute[minute]...)
		}
	}
	slices.SortFunc(records, func(left, right *custody.Record) int { return cmp.Compare(left.Index, right.Index) })
	return slices.DeleteFunc(slices.Compact(records), func(record *custody.Record) bool { return !t.canBeMove(record) })
}

// findRecord returns an element of listRecords for which isMatch is true, or nil. It prefers the company's own and then
// the newest, and skips those of other desired moves.
func (t *task) findRecord(isMatch func(*custody.Record) bool) (found *custody.Record) {
	for _, record := range t.listRecords() {
		owner := t.owners[record.Index]
		if (owner == nil || (owner.IsCancelled && owner != t)) && isMatch(record) &&
			(found == nil || t.isOwn(record) || !t.isOwn(found)) {
			found = record
		}
	}
	return found
}

// canBeMove reports whether record is of the kind, and between the parties, that the move's mode calls for.
func (t *task) canBeMove(record *custody.Record) bool {
	switch mode := t.Creator.Mode; record.Output.Action {
	case custody.ActionRegistered:
		return mode != importfile.ModeHandoff && (record.Origin == t.Company || t.IsCopy)
	case custody.ActionMoved:
		return mode == importfile.ModeMovement
	case custody.ActionTransferred, custody.ActionReceived, custody.ActionAccepted, custody.ActionOffered,
		custody.ActionRequested:
		giver, receiver := record.GetParties()
		return mode == importfile.ModeMovement || ((giver == t.Company || t.IsCopy) && receiver == t.Receiver)
	default:
		return false
	}
}

// hasTime reports whether listTimes has one of the move's times.
func (t *task) hasTime(record *custody.Record, isEqual func(left, right custody.EventTime) bool) bool {
	return slices.ContainsFunc(t.listTimes(record), func(stated custody.EventTime) bool {
		return slices.ContainsFunc(t.Times, func(eventTime custody.EventTime) bool { return isEqual(eventTime, stated) })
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

// ListVersions returns the values that record has had, or would have had by a closed proposal, oldest first.
func (input *Input) ListVersions(record *custody.Record) []resolver.Values {
	return input.listVersionsWith(record, func(correction *custody.Record) bool { return !isOpenEntry(correction) })
}

// listVersionsWith returns the values of record, and those after each correction for which isIncluded is true.
func (input *Input) listVersionsWith(record *custody.Record, isIncluded func(*custody.Record) bool) []resolver.Values {
	var values resolver.Values
	var versions []resolver.Values
	target := input.findCorrectionTarget(record)
	for index := range input.DryRun.Projection.Records {
		next := &input.DryRun.Projection.Records[index]
		if input.FollowAcceptance(next) == record ||
			(isProposalFor(next, target) && !next.Operation.Reverse && isIncluded(next)) {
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
		if base.GetField(field) != "" && !slices.ContainsFunc(versions, hasValue) {
			base.SetField(field, first.GetField(field))
		}
	}
	return base
}

// BindLegacyEntry binds entry, the state in a record of format 1 or 2, to record. isUnsettled means that the ledger may
// lack the state's last correction or withdrawal. A cancellation whose entry stands is always unsettled.
func (input *Input) BindLegacyEntry(entry *Entry, record *custody.Record, isUnsettled bool) {
	fact, present := &entry.Fact, resolver.NewValues(&record.Event)
	isCancelled := fact.IsCancellation()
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
	if !isUnsettled && (!isCancelled || !isStanding(record)) {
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
