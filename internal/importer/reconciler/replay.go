package reconciler

import (
	"cmp"
	"slices"
	"time"

	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/importer/importfile"
	"github.com/nerova-freight/ledger/internal/importer/resolver"
)

// The lost files of a restore are repeated in order, and have caused all their entries already. While the company has
// an entry of the lost period that no earlier fact accounts for, the repetition has not ended, so a row may be old.

// checkReplay holds an operation that a later lost file can have made obsolete.
func (t *task) checkReplay(purpose string, kind custody.Kind) {
	if t.MayLackFact == nil || t.isForced() || t.followsDecision() {
		return
	}
	unexplained := t.findUnexplainedStatement(purpose)
	if unexplained == nil && purpose == purposeCreate && kind != custody.KindRegister {
		unexplained = t.findUnexplainedMove()
	}
	if unexplained != nil {
		t.holdUntilApplied(resolver.CodeUnordered, "the row can precede %s, whose fact a restore has lost; import the "+
			"files that followed the backup again", t.formatPosition(unexplained.Index))
	} else if purpose == purposeCreate && kind != custody.KindMovement && t.Latest.IsMessage() {
		t.checkLostWait()
	}
}

// followsDecision reports whether an operator has decided on the move since its last fact arrived.
func (t *task) followsDecision() bool {
	lastSequence := t.entries[len(t.entries)-1].Fact.Sequence
	return slices.ContainsFunc(t.Facts, func(fact *resolver.Fact) bool { return fact.Decision.Sequence > lastSequence })
}

// checkLostWait holds a transfer that can have waited for another company's entry of the lost period. A cancellation
// during that wait has left no entry, and undoing the transfer would need the other party's consent.
func (t *task) checkLostWait() {
	newest := t.FindNewest(func(record *custody.Record) bool {
		action := record.Output.Action
		return action.IsHolderChange() || action == custody.ActionReleased || (record.Origin == t.Company && isMove(record))
	})
	if newest != nil && newest.Origin != t.Company && t.MayLackFact(newest) && t.mayPrecede(newest) {
		t.holdUntilApplied(resolver.CodeUnordered, "the row can have waited for %s, and a restore can have lost its "+
			"cancellation; import the files that followed the backup again", t.formatPosition(newest.Index))
	}
}

func isWithdrawal(sent *custody.Record) bool {
	kind := sent.Operation.Kind
	return sent.Operation.Reverse || kind == custody.KindRetract || kind == custody.KindCancel
}

// listSentEntries returns the company's entries that have created, corrected or withdrawn the move, oldest first. They
// include those of its cancelled and declined versions.
func (t *task) listSentEntries() (sent []*custody.Record) {
	isSubject := map[uint64]bool{}
	for _, record := range append(t.listRecords(), t.record) {
		if record == nil {
			continue
		}
		owner := t.owners[record.Index]
		if owner == t || (t.isSameMove(record) && isWithdrawnOrRefused(record) && (owner == nil || owner.IsCancelled)) {
			isSubject[record.Index], isSubject[t.findCorrectionTarget(record).Index] = true, true
		}
	}
	for index := range t.DryRun.Projection.Records {
		next := &t.DryRun.Projection.Records[index]
		isAmendment := next.Operation.Kind == custody.KindCorrect || isWithdrawal(next)
		if next.Origin == t.Company &&
			(isSubject[t.FollowAcceptance(next).Index] || (isAmendment && isSubject[next.Output.Reference])) {
			sent = append(sent, next)
		}
	}
	return sent
}

// listEarlierFacts returns the facts that precede the move's latest, in their order. A reissue under another key
// continues the cancelled moves of its type.
func (t *task) listEarlierFacts() (facts []*resolver.Fact) {
	for _, other := range t.tasks {
		if other == t || (other.IsCancelled && other.event.Type == t.event.Type &&
			slices.ContainsFunc(other.Times, func(eventTime custody.EventTime) bool {
				return slices.Contains(t.Times, eventTime)
			})) {
			facts = append(facts, other.Facts...)
		}
	}
	// If the move's last fact to arrive is late, it can have released the latest.
	facts = slices.DeleteFunc(facts, func(fact *resolver.Fact) bool {
		return fact == t.Latest || fact.ID == t.entries[len(t.entries)-1].Fact.ID
	})
	location := t.Time.ToTime().Location()
	parseIssueTime := func(fact *resolver.Fact) time.Time {
		return importfile.ParseIssueTime(fact.IssueTime, location).Time
	}
	slices.SortStableFunc(facts, func(left, right *resolver.Fact) int {
		return cmp.Or(parseIssueTime(left).Compare(parseIssueTime(right)),
			cmp.Compare(left.Labels.Revision, right.Labels.Revision), left.Sequence-right.Sequence)
	})
	return facts
}

// findUnexplainedStatement returns the first of the move's sent entries that its earlier facts, in their order, do not
// state. It returns nil unless the last sent entry is of the lost period, and can follow the row.
func (t *task) findUnexplainedStatement(purpose string) *custody.Record {
	sent := t.listSentEntries()
	if len(sent) == 0 || !t.MayLackFact(sent[len(sent)-1]) || !t.mayPrecede(sent[len(sent)-1]) {
		return nil
	}
	facts := t.listEarlierFacts()
	for sentIndex, next := range sent {
		// A second entry for the move needs a reissue, which its amendments can have joined while it waited.
		needsOriginal := sentIndex > 0 && isMove(next)
		index := slices.IndexFunc(facts, func(fact *resolver.Fact) bool {
			needsOriginal = needsOriginal && fact.IsAmendment()
			return !needsOriginal && canStateEntry(fact, next)
		})
		if index >= 0 {
			facts = facts[index+1:]
		}
		// The fact for which the company has closed a proposal can also have caused the next entry.
		if index >= 0 && t.isClosedWithoutReplacement(next, sent[sentIndex+1:]) {
			index = slices.IndexFunc(facts, func(fact *resolver.Fact) bool { return !canStateEntry(fact, next) })
			facts = facts[max(index, 0):]
		}
		if index < 0 && t.MayLackFact(next) {
			return next
		}
	}
	last := sent[len(sent)-1]
	if purpose == purposeCreate && isMove(last) && last.State == custody.StateDeclined &&
		!slices.ContainsFunc(facts, (*resolver.Fact).IsCancellation) {
		return last
	}
	return nil
}

// isClosedWithoutReplacement reports whether the company has cancelled proposal in the lost period, and the first of
// later states nothing else.
func (t *task) isClosedWithoutReplacement(proposal *custody.Record, later []*custody.Record) bool {
	closing := t.DryRun.Projection.FindRecord(proposal.ChangedBy)
	return proposal.Operation.Kind == custody.KindCorrect && proposal.State == custody.StateCancelled &&
		closing != nil && t.MayLackFact(closing) &&
		(len(later) == 0 || (later[0].Operation.Reverse == proposal.Operation.Reverse &&
			resolver.NewValues(&later[0].Operation.Event) == resolver.NewValues(&proposal.Operation.Event)))
}

// canStateEntry reports whether fact can be the latest one for which an import has sent the entry.
func canStateEntry(fact *resolver.Fact, sent *custody.Record) bool {
	if fact.IsCancellation() || isWithdrawal(sent) {
		return fact.IsCancellation() == isWithdrawal(sent)
	}
	values := resolver.NewValues(&sent.Operation.Event)
	for field := range resolver.FieldCount {
		if values.GetField(field) != "" && fact.Values.GetField(field) != "" && !statesValue(fact, &values, field) {
			return false
		}
	}
	return true
}

// findUnexplainedMove returns a move that an import can have sent in the lost period after the row, and that no fact
// states, or nil. The search ends at a move that an import has sent outside that period.
func (t *task) findUnexplainedMove() (unexplained *custody.Record) {
	t.FindNewest(func(record *custody.Record) bool {
		switch isBound := t.owners[record.Index] != nil; {
		case !t.isOwn(record) || t.FollowAcceptance(record) != record || !isMove(record):
		case !t.mayLackFact(record):
			return isBound
		case !isBound && t.mayBeSentByLostImport(record) && t.mayPrecede(record) && !t.isStatedByAFact(record):
			unexplained = record
		}
		return unexplained != nil
	})
	return unexplained
}

func isMove(record *custody.Record) bool {
	return slices.Contains([]custody.Action{
		custody.ActionMoved, custody.ActionTransferred, custody.ActionReceived, custody.ActionAccepted,
		custody.ActionOffered, custody.ActionRequested,
	}, record.Output.Action)
}

// mayPrecede reports whether the row can have been imported before record committed, as far as its times show.
func (t *task) mayPrecede(record *custody.Record) bool {
	// The ledger refuses an event time in the future, but an issue time can be in any zone.
	const maxOffsetDifference = 26 * time.Hour
	earliestImportTime := max(t.Time.UnixMilli, t.GetIssueTime().Add(-maxOffsetDifference).UnixMilli())
	return earliestImportTime <= record.Time+custody.MaxClockSkew.Milliseconds()
}

// isStatedByAFact reports whether a move has the type and a time of record, and lacks an entry if record stands. A
// discarded move counts too, since the holds of a repeated row suggest --discard. Only its facts have its times.
func (t *task) isStatedByAFact(record *custody.Record) bool {
	hasEntryTime := func(fact *resolver.Fact) bool { return statesTimeOf(fact, t.ListVersions(record)) }
	return slices.ContainsFunc(t.tasks, func(other *task) bool {
		isEligible := !isStanding(record) || (other.record == nil && !other.IsCancelled)
		return other.event.Type == record.Event.Type && ((isEligible && other.hasTime(record, resolver.IsSameInstant)) ||
			(other.Latest.Decision.IsDiscarded && slices.ContainsFunc(other.Facts, hasEntryTime)))
	})
}

// statesTimeOf reports whether fact has the time of one of versions, or like one of them has none.
func statesTimeOf(fact *resolver.Fact, versions []resolver.Values) bool {
	return slices.ContainsFunc(versions, func(version resolver.Values) bool {
		return statesValue(fact, &version, resolver.FieldEventTime)
	})
}
