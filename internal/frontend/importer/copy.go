package importer

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/frontend/importfile"
)

const (
	// maxEditedShift is how far before a CSV row's time the import looks for a move of which it is an edited copy.
	maxEditedShift = 35 * 24 * time.Hour
)

// convertToClock returns what the sender's clock showed at eventTime.
func convertToClock(eventTime custody.EventTime) time.Time {
	return time.UnixMilli(eventTime.UnixMilli).Add(time.Duration(eventTime.OffsetMinutes) * time.Minute)
}

// isTruncation reports whether coarse is precise, perhaps without its seconds or their fraction.
func isTruncation(coarse, precise time.Time) bool {
	return coarse.Equal(precise.Truncate(time.Minute)) || coarse.Equal(precise.Truncate(time.Second)) ||
		coarse.Equal(precise)
}

func isSameTime(left, right time.Time) bool {
	return isTruncation(left, right) || isTruncation(right, left)
}

func isSameInstant(left, right custody.EventTime) bool {
	return isSameTime(left.ToTime(), right.ToTime())
}

// isSameReading reports whether two times differ only by another --timezone, or by what a spreadsheet cuts off.
func isSameReading(left, right custody.EventTime) bool {
	return !left.IsZero() && !right.IsZero() &&
		(isSameInstant(left, right) || isSameTime(convertToClock(left), convertToClock(right)))
}

// isRereadMove reports whether the statement is the company's entry, read with other options or saved by a spreadsheet.
func (p *planner) isRereadMove(entry *custody.Record) bool {
	isTypeAdded := (entry.Event.Type == "" || p.event.Type == "") && p.Report == nil &&
		(p.Mode == importfile.ModeHandoff || entry.Output.Action == custody.ActionMoved)
	return p.Mode != importfile.ModeRegister && p.canBeMove(entry) && p.isParty(entry) &&
		(entry.Event.Type == p.event.Type || (isTypeAdded && p.isOwn(entry))) &&
		p.hasTime(entry, isSameReading) && !p.isStatedByOtherRow(entry)
}

// describeRereadDoubt returns why move, which may be nil, can be another move although isRereadMove is true, or "".
func (p *planner) describeRereadDoubt(move *custody.Record, isRecorded bool) (string, error) {
	if move == nil || isRecorded || p.isAmendment() || p.isSameMove(move) || !p.isRereadMove(move) {
		return "", nil
	}
	if move.Event.Type != p.event.Type && !p.hasTimeOfDay() && p.Mode == importfile.ModeMovement {
		record, err := p.readEntryRecord(move)
		if !p.isRemappedRow(move, record) {
			return "they have only a date, and only one has an event_type", err
		}
	}
	if p.hasTime(move, isSameInstant) {
		return "", nil
	}
	// The clock shows one hour twice when daylight saving time ends, so only the same row or message is the same move
	// under another --timezone. A CSV row is then recorded, through its fingerprint.
	record, err := p.readEntryRecord(move)
	isKnownReport := func(sent sentReport) bool { return findReport(record.listReports(), sent) >= 0 }
	if err != nil || slices.ContainsFunc(p.reports, isKnownReport) {
		return "", err
	}
	return "its UTC offset differs", nil
}

// isRemappedRow reports whether the statement is the row of record, which sent move, with an event type and otherwise
// only the values that it had then, shared or private.
func (p *planner) isRemappedRow(move *custody.Record, record *moveRecord) bool {
	_, hasNewCells := record.mergeCells(p.PrivateCells)
	storedValues := slices.Collect(maps.Values(record.Columns))
	isNewValue := func(field eventField) bool {
		return field.name != "event_type" && !slices.Contains(storedValues, field.getText(&p.event))
	}
	return record.File == p.file && record.Line == p.Line && p.event.Type != "" && !hasNewCells &&
		!slices.ContainsFunc(listDifferences(&p.event, &move.Event, true), isNewValue)
}

// isStatedByOtherRow reports whether a row about another move has the type and the time of entry. A CSV row and a
// waiting report can give one move different times.
func (p *planner) isStatedByOtherRow(entry *custody.Record) bool {
	return slices.ContainsFunc(p.containerRows, func(other *row) bool {
		return other.key != p.key && (other.Report == nil) == (p.Report == nil) &&
			other.event.Type == entry.Event.Type && other.isDated() &&
			(other.event.Time.UnixMilli == entry.Event.Time.UnixMilli || (!isSameReading(p.event.Time, entry.Event.Time) &&
				isSameReading(other.event.Time, entry.Event.Time)))
	})
}

// readEntryRecord returns the record of the row that sent move, which does not exist if no row of this batch did.
func (p *planner) readEntryRecord(move *custody.Record) (*moveRecord, error) {
	sent := move
	if offer := p.dryRun.Projection.FindRecord(move.Output.Reference); offer != nil && move.Origin != p.company {
		sent = offer
	}
	source := *p.row
	source.event = sent.Operation.Event
	record, err := p.readMoveRecord(source.computeKey(KeyPrefix, p.Mode))
	if err != nil || !record.exists() || p.followAcceptance(p.findRecordedEntry(record)) != move {
		return &moveRecord{}, err
	}
	return record, nil
}

// planUnmatchedRow handles a statement whose move the ledger does not seem to have. A CSV row has no identifier, so it
// can also be an imported row in which the user has edited what identifies the move.
func (p *planner) planUnmatchedRow() (*step, error) {
	if p.Report != nil || p.Mode == importfile.ModeRegister {
		return p.planNewMove()
	}
	neighbours := p.findNeighbours()
	for index := range slices.Backward(p.dryRun.Projection.Records) {
		move := &p.dryRun.Projection.Records[index]
		if !move.IsEffective || !p.isOwn(move) || !p.canBeMove(move) {
			continue
		}
		var isCopy bool
		var err error
		if move.Event.Time.IsZero() {
			isCopy, err = p.isUndatedCopy(move)
		} else {
			isCopy, err = p.isRetimedCopy(move, slices.Contains(neighbours[:], move))
		}
		if isCopy || err != nil {
			return refuse(codeAmbiguousRow, "the row may be an edited copy of the move %s; change that move with "+
				"\"nerova container correct\", or if this is a new one, import it with --batch and a new name",
				p.formatPosition(move.Index)), err
		}
	}
	return p.planNewMove()
}

// hasSameSealNumber reports whether move has the statement's seals, which are used once. Some senders write only
// whether there is a seal.
func (p *planner) hasSameSealNumber(move *custody.Record) bool {
	formatSeals := func(seals []string) string {
		trimmed := make([]string, len(seals))
		for index, seal := range seals {
			trimmed[index] = strings.TrimLeft(seal, "0")
		}
		return FormatSeals(trimmed)
	}
	seals := formatSeals(p.event.Seals)
	return strings.ContainsAny(seals, "123456789") && seals == formatSeals(move.Event.Seals)
}

// isUndatedCopy reports whether the statement can be the row of move, which has no time, with another location, outside
// party or event type.
func (p *planner) isUndatedCopy(move *custody.Record) (bool, error) {
	isTypeAdded := move.Event.Type == "" && move.Output.Action == custody.ActionMoved
	if p.Mode != importfile.ModeMovement || (!isTypeAdded && (move.Event.Type != p.event.Type || p.isDated())) {
		return false, nil
	}
	isImported := func(other *row) bool { return other.key != p.key && other.hasRecord }
	if move != p.getCustody().LatestMove && !p.hasSameSealNumber(move) &&
		!slices.ContainsFunc(p.containerRows, isImported) {
		return false, nil
	}
	record, err := p.readEntryRecord(move)
	isItsRow := func(other *row) bool { return other.key == record.key }
	return record.exists() && !slices.ContainsFunc(p.containerRows, isItsRow), err
}

// isRetimedCopy reports whether the statement can be the row of move with another time. isNeighbour means that the
// ledger has no move between the two times.
func (p *planner) isRetimedCopy(move *custody.Record, isNeighbour bool) (bool, error) {
	if !p.isDated() || p.batch != "" || move.Event.Type != p.event.Type {
		return false, nil
	}
	isBetween := func(other *row) bool {
		moveTime, statedTime := move.Event.Time.UnixMilli, p.event.Time.UnixMilli
		return min(moveTime, statedTime) < other.event.Time.UnixMilli &&
			other.event.Time.UnixMilli < max(moveTime, statedTime)
	}
	// A new move between the two shows that the container has been there again.
	if slices.ContainsFunc(p.containerRows, func(other *row) bool { return isBetween(other) && !other.hasRecord }) ||
		p.isStatedByOtherRow(move) {
		return false, nil
	}
	isOnSameDate := func(date, other custody.EventTime) bool {
		return convertToClock(date).Equal(convertToClock(other).Truncate(24 * time.Hour))
	}
	if isOnSameDate(p.event.Time, move.Event.Time) || isOnSameDate(move.Event.Time, p.event.Time) {
		return true, nil
	}
	differsOnlyInTime := len(listDifferences(&p.event, &move.Event, false)) == 1
	isNear := getShift(&p.event, &move.Event) <= maxUnreferencedShift
	switch {
	case p.hasSameSealNumber(move) && (p.Mode == importfile.ModeHandoff || p.event.IsArrival() || p.event.IsDeparture()):
		return true, nil
	case !isNeighbour || (p.Mode == importfile.ModeHandoff && p.canRunNow()):
	// A container cannot arrive or leave twice in a row, but it can be inspected twice.
	case p.Mode == importfile.ModeHandoff || p.event.IsArrival() || p.event.IsDeparture():
		return differsOnlyInTime || isNear, nil
	case differsOnlyInTime && isNear:
		return true, nil
	}
	if !differsOnlyInTime || p.file == "" {
		return false, nil
	}
	// The same line of the same file, with the same ticket or booking number.
	record, err := p.readEntryRecord(move)
	_, hasNewCells := record.mergeCells(p.PrivateCells)
	hasNumber := strings.ContainsAny(strings.Join(slices.Collect(maps.Values(record.Columns)), ""), "123456789")
	return record.File == p.file && record.Line == p.Line && hasNumber && !hasNewCells, err
}

func getShift(left, right *custody.Event) time.Duration {
	return left.Time.ToTime().Sub(right.Time.ToTime()).Abs()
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
		if nearest := neighbours[side]; nearest == nil ||
			getShift(&p.event, &move.Event) <= getShift(&p.event, &nearest.Event) {
			neighbours[side] = move
		}
	}
	return neighbours
}

// planRegistration handles an edited row of a container that the import has registered. It returns nil for any other.
func (p *planner) planRegistration() (*step, error) {
	move := p.findNewest(func(entry *custody.Record) bool { return entry.Output.Action == custody.ActionRegistered })
	if move == nil || move.Origin != p.company || p.findAnnulment(move) != nil {
		return nil, nil
	}
	record, err := p.readEntryRecord(move)
	isItsRow := func(other *row) bool { return other.key == record.key }
	if !record.exists() || slices.ContainsFunc(p.containerRows, isItsRow) {
		return nil, err
	}
	if fields := p.listStatedDifferences(&move.Event); len(fields) > 0 && p.dryRun.Container.Version > 1 &&
		!p.isRetry() {
		return refuse(codeAmbiguousRow, "the registration %s, and the container has moved since; "+
			"add --retry-rejected to correct the registration", p.describeDifferences(move, fields)), nil
	}
	return p.planCorrection(move)
}
