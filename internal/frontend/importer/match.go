package importer

import (
	"math"
	"slices"

	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/frontend/importfile"
	"github.com/nerova-freight/ledger/ledger"
)

// planner compares one statement with the projection of its container's history.
type planner struct {
	reader
	*statement
	dryRun *custody.DryRun
	// routeRecord is that of another move on the statement's route. It may not exist.
	routeRecord *moveRecord
}

// newPlanner reads the records that concern stated. It leaves dryRun to the caller.
func (r reader) newPlanner(stated *statement) (p *planner, err error) {
	p = &planner{reader: r, statement: stated, routeRecord: &moveRecord{}}
	if stated.record == nil {
		stated.record, err = r.readMoveRecord(stated.key)
	}
	if routeKey := stated.computeRouteKey(); routeKey != "" && err == nil {
		p.routeRecord, err = r.readAliasedRecord(routeKey, stated.container)
	}
	return p, err
}

// isOldestNeeded reports whether no entry before entry can be the statement's move. An entry with a corrected time is
// found through its correction.
func (p *planner) isOldestNeeded(entry *custody.HistoryEntry) bool {
	if position, err := ledger.ParsePosition(p.record.Position); err == nil && entry.Index > position.Index {
		return false
	}
	for _, record := range []*moveRecord{p.record, p.routeRecord} {
		if record.exists() && !record.hasCommittedEntry() && entry.Output.Version > record.ContainerVersion {
			return false
		}
	}
	return !p.isDated() || entry.Time < p.event.Time.UnixMilli-custody.MaxClockSkew.Milliseconds()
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
			p.canBeMove(entry) && sent.Type == record.event.Type && sent.Time.UnixMilli == record.event.Time.UnixMilli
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
		statedTime := p.event.Time.UnixMilli
		return entry.Event.Time.UnixMilli == statedTime || entry.Operation.Event.Time.UnixMilli == statedTime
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

// findMove returns the entry of the statement's move, or nil. It prefers one that stands to a withdrawn one.
// isRecorded means that an earlier import of the statement names that entry.
func (p *planner) findMove() (move *custody.Record, isRecorded bool) {
	recorded := p.followAcceptance(p.findRecordedEntry(p.record))
	if isStanding(recorded) {
		return recorded, true
	}
	for _, needsOwn := range []bool{true, false} {
		move = p.findNewest(func(entry *custody.Record) bool {
			return isStanding(entry) && p.isOwn(entry) == needsOwn && p.isSameMove(entry)
		})
		if move != nil {
			return move, false
		}
	}
	if p.record.exists() {
		return recorded, recorded != nil
	}
	return p.followAcceptance(p.findNewest(func(entry *custody.Record) bool {
		return entry.Origin == p.company && p.isSameMove(entry)
	})), false
}
