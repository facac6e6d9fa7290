package importer

import (
	"cmp"
	"math"
	"slices"

	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/internal/frontend/importfile"
	"github.com/nerova-freight/ledger/ledger"
)

// planner compares one statement with the projection of its container's history.
type planner struct {
	reader
	*statement
	dryRun *custody.DryRun
	// waitingPredecessor, unless nil, is an earlier report of the container whose transfer waits.
	waitingPredecessor *row
}

// isRetry reports whether RetryRejected applies to the statement. It does not to a waiting report that a file resumes.
func (p *planner) isRetry() bool {
	return p.request.RetryRejected && (p.request.Waiting || p.hasRequestRow())
}

// hasRequestRow reports whether one of the statement's rows is from the request, and not from the waiting list.
func (s *statement) hasRequestRow() bool {
	return slices.ContainsFunc(s.listRows(), func(next *row) bool { return next.waitingKey == "" })
}

// readRecords reads the records that concern the statement.
func (p *planner) readRecords() (err error) {
	if p.record == nil {
		p.record, err = p.readMoveRecord(p.key)
	}
	if routeKey := p.computeRouteKey(); p.routeRecord == nil && err == nil {
		p.routeRecord = &moveRecord{}
		if routeKey != "" {
			p.routeRecord, err = p.readAliasedRecord(routeKey, p.container)
		}
	}
	return err
}

// isOldestNeeded reports whether no entry before entry can be the statement's move. An entry with a corrected time is
// found through its correction.
func (p *planner) isOldestNeeded(entry *custody.HistoryEntry) bool {
	if position, err := ledger.ParsePosition(p.record.Position); err == nil && entry.Index > position.Index {
		return false
	}
	if p.mayNeedLostRecord(entry.Index) {
		return false
	}
	for _, record := range []*moveRecord{p.record, p.routeRecord} {
		if record.exists() && !record.hasCommittedEntry() && entry.Output.Version > record.ContainerVersion {
			return false
		}
	}
	maxShift := maxReferencedShift
	if p.Report == nil {
		maxShift = maxEditedShift
	}
	return !p.isDated() || entry.Time < p.event.Time.UnixMilli-(maxShift+custody.MaxClockSkew).Milliseconds()
}

// hasCommittedEntry reports whether Position is known to have committed. Format 1 also has those of rejections.
func (m *moveRecord) hasCommittedEntry() bool {
	return m.Position != "" && (m.Format > 1 || m.Status == StatusCommitted)
}

func (p *planner) formatPosition(index uint64) string {
	return ledger.GetSharedPosition(p.source.Clock.Config, index).String()
}

// findNewest returns the newest entry for which isMatch is true, or nil.
func (p *planner) findNewest(isMatch func(*custody.Record) bool) *custody.Record {
	entries := p.dryRun.Projection.Records
	for index := range slices.Backward(entries) {
		if isMatch(&entries[index]) {
			return &entries[index]
		}
	}
	return nil
}

// getCustody returns the present custody. Its entries are empty if the container is unknown.
func (p *planner) getCustody() custody.Custody {
	present, found := p.dryRun.Projection.FindCustody(math.MaxInt64)
	if !found {
		present.HolderChange, present.LatestMove = &custody.Record{}, &custody.Record{}
	}
	return present
}

// findRecordedEntry returns the entry that an earlier import made or found for record, or nil.
func (p *planner) findRecordedEntry(record *moveRecord) *custody.Record {
	if record.hasCommittedEntry() {
		position, err := ledger.ParsePosition(record.Position)
		// After a recovery, the index of a lost entry belongs to another generation.
		if err != nil || p.formatPosition(position.Index) != record.Position {
			return nil
		}
		return p.dryRun.Projection.FindRecord(position.Index)
	}
	// A rejected row can have committed too: an attempt of another import may have been in flight.
	return p.findNewest(func(entry *custody.Record) bool {
		sent := &entry.Operation.Event
		return record.exists() && entry.Output.Version == record.ContainerVersion+1 && entry.Origin == p.company &&
			p.canBeMove(entry) && sent.Type == record.event.Type && p.hasRecordedTime(record, sent.Time)
	})
}

// hasRecordedTime reports whether record or one of its reports has eventTime. A change can replace the record of an
// original that is still in flight.
func (p *planner) hasRecordedTime(record *moveRecord, eventTime custody.EventTime) bool {
	return eventTime.UnixMilli == record.event.Time.UnixMilli ||
		slices.ContainsFunc(record.Reports, func(sent sentReport) bool {
			operation, err := p.parseFields(sent.Shared)
			return err == nil && operation.Event.Time.UnixMilli == eventTime.UnixMilli
		})
}

// canBeMove reports whether entry is of the kind, and between the parties, that the statement's mode calls for.
func (p *planner) canBeMove(entry *custody.Record) bool {
	switch entry.Output.Action {
	case custody.ActionRegistered:
		return p.Mode != importfile.ModeHandoff && entry.Origin == p.company
	case custody.ActionMoved:
		return p.Mode == importfile.ModeMovement
	case custody.ActionTransferred, custody.ActionReceived, custody.ActionAccepted, custody.ActionOffered,
		custody.ActionRequested:
		giver, receiver := entry.GetParties()
		return p.Mode == importfile.ModeMovement || (giver == p.company && receiver == p.getReceiver())
	default:
		return false
	}
}

// isSameMove reports whether entry describes the statement's move, whichever interface or company sent it.
func (p *planner) isSameMove(entry *custody.Record) bool {
	if !p.canBeMove(entry) || entry.Event.Type != p.event.Type || p.Mode == importfile.ModeRegister {
		return false
	}
	if p.isDated() {
		return p.hasTime(entry, func(left, right custody.EventTime) bool { return left.UnixMilli == right.UnixMilli })
	}
	// Without a time, a row on an imported route concerns the container's last move.
	present := p.getCustody()
	if p.Mode == importfile.ModeHandoff {
		return p.routeRecord.exists() && (entry == present.HolderChange || entry.State == custody.StateOpen)
	}
	return p.routeRecord.exists() && (entry == present.LatestMove || entry.State == custody.StateOpen) &&
		entry.Origin == p.company && entry.Event.Location == p.event.Location &&
		entry.Event.OutsideParty == p.event.OutsideParty
}

// hasTime reports whether entry has or had the time of one of the statement's rows.
func (p *planner) hasTime(entry *custody.Record, isEqual func(left, right custody.EventTime) bool) bool {
	isItsTime := func(source *row) bool {
		return source.isDated() &&
			(isEqual(source.event.Time, entry.Event.Time) || isEqual(source.event.Time, entry.Operation.Event.Time))
	}
	return isItsTime(p.row) || slices.ContainsFunc(p.others, isItsTime)
}

// followAcceptance returns the entry that carries the event of entry, which may be nil or an accepted offer.
func (p *planner) followAcceptance(entry *custody.Record) *custody.Record {
	if entry != nil && entry.State == custody.StateAccepted && !entry.IsEffective {
		return p.dryRun.Projection.FindRecord(entry.ChangedBy)
	}
	return entry
}

// isStanding reports whether move has happened, or awaits its answer.
func isStanding(move *custody.Record) bool {
	return move != nil && (move.IsEffective || move.State == custody.StateOpen)
}

// isOwn reports whether the company sent move, or the offer or request that move accepted.
func (p *planner) isOwn(move *custody.Record) bool {
	return move.Origin == p.company || (move.Output.Action == custody.ActionAccepted &&
		move.GetOtherParty() == p.company)
}

// isParty reports whether the company sent move, or gives or receives the container in it.
func (p *planner) isParty(move *custody.Record) bool {
	giver, receiver := move.GetParties()
	return move.Origin == p.company || giver == p.company || receiver == p.company
}

// findMove returns the entry of the statement's move, or nil. It prefers one that stands to a withdrawn one, and the
// company's own to another's. isRecorded means that an earlier import of the statement names that entry.
func (p *planner) findMove() (move *custody.Record, isRecorded bool) {
	recorded := p.followAcceptance(p.findRecordedEntry(p.record))
	if isStanding(recorded) {
		return recorded, true
	}
	findStanding := func(isMatch ...func(*custody.Record) bool) *custody.Record {
		return p.findNewest(func(entry *custody.Record) bool {
			return isStanding(entry) &&
				!slices.ContainsFunc(isMatch, func(isTrue func(*custody.Record) bool) bool { return !isTrue(entry) })
		})
	}
	move = findStanding(p.isOwn, p.isSameMove)
	// A cancellation concerns only the company's own entry, even if another company has reported the same move.
	if move == nil && (!p.isCancellation() || recorded == nil) {
		move = cmp.Or(findStanding(p.isParty, p.isSameMove), findStanding(p.isRereadMove), findStanding(p.isSameMove),
			findStanding(p.isSameArrival))
	}
	if move != nil {
		return move, false
	}
	if p.record.exists() {
		return recorded, recorded != nil
	}
	return p.followAcceptance(p.findNewest(func(entry *custody.Record) bool {
		if entry.Origin != p.company {
			isSameMovement := entry.Output.Action == custody.ActionMoved && p.isSameArrival(entry)
			return (isSameMovement || p.isSameReversedTransfer(entry)) && p.mayBeCopy(entry)
		}
		return p.isSameMove(entry) || p.isRereadMove(entry)
	})), false
}

// findRecordWithOtherKey returns the record of the statement's move, which may be nil, or one that does not exist. The
// key has the time of the first row about the move. A later row can be read with other options, or have the time of an
// EDIFACT change, even of one that is PENDING or has been changed again.
func (p *planner) findRecordWithOtherKey(move *custody.Record) (found *moveRecord, err error) {
	found = &moveRecord{}
	if move != nil && p.isOwn(move) {
		found, err = p.readEntryRecord(move)
	}
	if err != nil || found.exists() || p.Report == nil || p.findNewest(p.isNearOwnMove) == nil {
		return found, err
	}
	err = p.visitRecords(KeyPrefix+p.container+"/", func(stored records.Record) error {
		record, err := p.decodeMoveRecord(stored)
		if err != nil {
			return err
		}
		// The keys include the event type and the batch.
		keys := p.listReportKeys(record)
		if slices.Contains(keys, record.key) && slices.Contains(keys, p.key) &&
			(!isStanding(move) || p.followAcceptance(p.findRecordedEntry(record)) == move) {
			found = record
		}
		return nil
	})
	return found, err
}

// isNearOwnMove reports whether an amendment can shift entry to the statement's time.
func (p *planner) isNearOwnMove(entry *custody.Record) bool {
	return p.isOwn(entry) && entry.Event.Type == p.event.Type && getShift(&entry.Event, &p.event) <= maxReferencedShift
}

// listReportKeys returns the key that each report of record would have as a row of the statement's batch.
func (p *planner) listReportKeys(record *moveRecord) (keys []string) {
	source := *p.row
	for _, sent := range record.listReports() {
		if operation, err := p.parseFields(sent.Shared); err == nil {
			source.event = operation.Event
			keys = append(keys, source.computeKey(KeyPrefix, p.Mode))
		}
	}
	return keys
}

// isSameArrival reports whether the statement would take the container from its holder, and entry has its type and its
// time, perhaps with another precision or --timezone.
func (p *planner) isSameArrival(entry *custody.Record) bool {
	return p.Mode == importfile.ModeMovement && p.event.IsArrival() && p.dryRun.Container.Holder != p.company &&
		p.canBeMove(entry) && entry.Event.Type == p.event.Type && !p.isStatedByOtherRow(entry) &&
		p.hasTime(entry, isSameReading)
}

// isSameReversedTransfer reports whether entry is a reversed transfer with the statement's type and time, and the
// company is its carrier. Another company's row can be the move that replaces entry.
func (p *planner) isSameReversedTransfer(entry *custody.Record) bool {
	return entry.Output.Action.IsTransfer() && entry.State == custody.StateReversed && p.isCarrierOf(entry) &&
		p.Mode == importfile.ModeMovement && p.isDated() && (p.isSameMove(entry) || p.isSameArrival(entry))
}

// mayBeOtherEvent reports whether move, which has the statement's type and time, need not be the event that the
// statement reports. The company's own arrival must leave it with the container, and a date alone identifies nothing.
func (p *planner) mayBeOtherEvent(move *custody.Record) bool {
	giver, receiver := move.GetParties()
	switch {
	case p.Mode != importfile.ModeMovement || !p.isDated() || receiver == p.company:
		return false
	case giver == p.company:
		return p.event.IsArrival() && !p.hasTimeOfDay()
	case move.Origin == p.company:
		return false
	case p.hasTimeOfDay() && p.isCarrierOf(move) && p.hasTime(move, isSameInstant):
		return false
	}
	return p.event.IsArrival() || !p.hasTimeOfDay()
}

// hasDelivered reports whether the sender of move received the container from the company, with an arrival.
// A discharge after another kind of arrival follows a voyage, and so can be at any terminal.
func (p *planner) hasDelivered(move *custody.Record) bool {
	transfer := p.findNewest(func(entry *custody.Record) bool {
		return entry.Index < move.Index && entry.Output.Action.IsTransfer() && entry.Output.Holder == move.Origin &&
			entry.Output.Action != custody.ActionReversed && !entry.IsWithdrawn()
	})
	return transfer != nil && p.isParty(transfer) && transfer.Event.IsArrival() &&
		(move.Event.Type != "DISC" || transfer.Event.Type == "DISC")
}

// isCarrierOf reports whether the company is known to get copies of the terminal's report of move. A delivery
// to the container's operator or prefix owner does not show that.
func (p *planner) isCarrierOf(move *custody.Record) bool {
	carriers := []string{p.findOperator(p.Shared, p.Report), custody.FindPrefixOwner(p.source.Clock.Config, p.container)}
	return slices.Contains(carriers, p.company) ||
		(move.Output.Action == custody.ActionMoved && !slices.Contains(carriers, move.Origin) && p.hasDelivered(move))
}

// mayBeCopy reports whether the statement can be a copy of a terminal's report of move, and so must not take the
// container from its holder. A move of the operator that the statement names is no such report.
func (p *planner) mayBeCopy(move *custody.Record) bool {
	return p.dryRun.Container.Holder != p.company && p.findOperator(p.Shared, p.Report) != move.Origin
}

// planOtherEvent handles a statement for which mayBeOtherEvent is true of move.
func (p *planner) planOtherEvent(move *custody.Record, isRecorded bool) (*step, error) {
	isDistinct := !p.isParty(move) && (move.Output.Action == custody.ActionMoved || !p.hasTimeOfDay())
	if p.isRetry() || (isDistinct && !isRecorded && !p.mayBeCopy(move) && !p.isCarrierOf(move)) {
		return p.planNewMove()
	}
	return refuse(codeAmbiguousRow, "%s has the row's event type and time, but is a move of %s; "+
		"add --retry-rejected if the row is this company's own", p.formatPosition(move.Index), move.Output.Holder), nil
}

// isAnswerTo reports whether the statement's transfer accepts open, another company's offer or request.
func (p *planner) isAnswerTo(open *custody.Record) bool {
	giver, receiver := open.GetParties()
	isLoad := p.Report != nil && p.event.Type == "LOAD"
	if receiver == p.company {
		return open.Origin != p.company && (p.event.IsArrival() || isLoad)
	}
	return open.Origin != p.company && giver == p.company && (p.Mode == importfile.ModeHandoff || isLoad)
}
