package importer

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/frontend/importfile"
)

// planUnmatchedRow handles a statement whose event type and time no entry has.
func (p *planner) planUnmatchedRow() (*step, error) {
	switch move := p.findRetimedMove(); {
	case move == nil:
		return p.planNewMove()
	case p.request.RetryRejected:
		return p.planCorrection(move)
	default:
		return newRefusalStep(codeAmbiguousRow, "the row may be the move %s of %s with an edited time; add --retry-rejected "+
			"to correct that move, or --batch NAME to record a new one",
			p.formatPosition(move.Index), move.Event.Time.ToTime().Format(time.RFC3339)), nil
	}
}

// mayHaveEditedTime reports whether the statement is a CSV row that only its time tells from other moves.
func (p *planner) mayHaveEditedTime() bool {
	return p.Report == nil && p.isDated() && p.batch == "" && p.Mode != importfile.ModeRegister
}

// findRetimedMove returns the nearest move of which a CSV row may be a copy with another time, or nil.
func (p *planner) findRetimedMove() (nearest *custody.Record) {
	if !p.mayHaveEditedTime() {
		return nil
	}
	neighbours := p.findNeighbours()
	for index := range p.dryRun.Projection.Records {
		move := &p.dryRun.Projection.Records[index]
		if !p.isMissingFromFile(move) || (nearest != nil && p.getShift(move) >= p.getShift(nearest)) {
			continue
		}
		if p.isRetimedCopy(move) || (slices.Contains(neighbours[:], move) && p.isRetimedNeighbour(move)) {
			nearest = move
		}
	}
	return nearest
}

// isMissingFromFile reports whether the company reported move like the statement, and no row has its time.
func (p *planner) isMissingFromFile(move *custody.Record) bool {
	hasItsTime := func(other *row) bool { return other.event.Time.UnixMilli == move.Event.Time.UnixMilli }
	return move.IsEffective && !move.Event.Time.IsZero() && move.Event.Type == p.event.Type && p.canBeMove(move) &&
		p.isOwn(move) && !slices.ContainsFunc(p.containerRows, hasItsTime)
}

func (p *planner) differsOnlyInTime(move *custody.Record) bool {
	return len(listDifferences(&p.event, &move.Event, move.Event.Type == "")) == 1
}

// isRetimedCopy reports whether the statement stands for move although other moves may lie between them. A seal is used
// once, and a file that covers the time of a move should have it.
func (p *planner) isRetimedCopy(move *custody.Record) bool {
	moveTime := move.Event.Time.UnixMilli
	isCovered := p.period.start < moveTime && moveTime < p.period.end
	// A new move between the two shows that the container has been there again.
	isNewSeparator := func(other *row) bool {
		if !p.isBetween(other, move) {
			return false
		}
		if other.result != nil {
			return other.result.Status != StatusSkipped
		}
		return p.findNewest(func(entry *custody.Record) bool {
			return entry.Event.Time.UnixMilli == other.event.Time.UnixMilli
		}) == nil
	}
	// Some senders write only whether there is a seal.
	hasSealNumber := strings.ContainsAny(FormatSeals(p.event.Seals), "123456789")
	return (isCovered || hasSealNumber) && p.differsOnlyInTime(move) &&
		!slices.ContainsFunc(p.containerRows, isNewSeparator)
}

// isBetween reports whether the time of other lies between that of move and the statement's.
func (p *planner) isBetween(other *row, move *custody.Record) bool {
	moveTime, statedTime := move.Event.Time.UnixMilli, p.event.Time.UnixMilli
	otherTime := other.event.Time.UnixMilli
	return min(moveTime, statedTime) < otherTime && otherTime < max(moveTime, statedTime)
}

// filePeriod has the first and the last event time of a request's rows, in Unix milliseconds.
type filePeriod struct{ start, end int64 }

func (f *filePeriod) addTime(eventTime custody.EventTime) {
	if !eventTime.IsZero() {
		f.start = min(cmp.Or(f.start, eventTime.UnixMilli), eventTime.UnixMilli)
		f.end = max(f.end, eventTime.UnixMilli)
	}
}

func (p *planner) getShift(move *custody.Record) time.Duration {
	return move.Event.Time.ToTime().Sub(p.event.Time.ToTime()).Abs()
}

// findNeighbours returns the dated moves just before and just after the statement's time. Each may be nil.
func (p *planner) findNeighbours() (neighbours [2]*custody.Record) {
	for index := range p.dryRun.Projection.Records {
		move, side := &p.dryRun.Projection.Records[index], 0
		if !move.IsEffective || move.Event.Time.IsZero() || move.Output.Action == custody.ActionRemarked {
			continue
		}
		if move.Event.Time.UnixMilli > p.event.Time.UnixMilli {
			side = 1
		}
		if neighbours[side] == nil || p.getShift(move) <= p.getShift(neighbours[side]) {
			neighbours[side] = move
		}
	}
	return neighbours
}

func (p *planner) isRetimedNeighbour(move *custody.Record) bool {
	separatesBoth := func(other *row) bool { return p.isBetween(other, move) }
	// checkRepetition covers a handoff that would move the container.
	if (p.Mode == importfile.ModeHandoff && p.canRunNow()) || slices.ContainsFunc(p.containerRows, separatesBoth) {
		return false
	}
	differsOnlyInTime := p.differsOnlyInTime(move)
	isNear := p.getShift(move) <= custody.MaxSameMoveShift
	// A container cannot arrive or leave twice in a row, but it can be inspected twice.
	if p.event.IsArrival() || p.event.IsDeparture() || p.Mode == importfile.ModeHandoff {
		return differsOnlyInTime || (isNear && p.event.Type != "")
	}
	return differsOnlyInTime && isNear
}
