package importer

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/internal/frontend/importfile"
)

// How far an amendment can shift the time of a report, if it names that report's document and if it does not.
const (
	maxReferencedShift   = 7 * 24 * time.Hour
	maxUnreferencedShift = 24 * time.Hour
)

// statement is all rows about one move. Only its deciding row runs.
type statement struct {
	*row
	// others are the rows that the deciding one repeats or replaces.
	others []*row
	// record is the move's record if that has just been read, or nil.
	record *moveRecord
	// isLastInFile means that only waiting reports follow it for its container.
	isLastInFile bool
}

// listStatements groups the rows of one container, and returns them in the order in which they must run.
func (r reader) listStatements(rows []*row) ([]*statement, error) {
	foundRecords, err := r.resolveKeys(rows)
	if err != nil {
		return nil, err
	}
	var statements []*statement
	for _, next := range rows {
		index := slices.IndexFunc(statements, func(earlier *statement) bool { return earlier.key == next.key })
		if index < 0 {
			statements = append(statements, &statement{row: next, record: foundRecords[next.key]})
		} else {
			statements[index].addRow(next, index == len(statements)-1)
		}
	}
	isInFileOrder := func(next *row) bool {
		return next.Mode != importfile.ModeMovement || (!next.isDated() && next.Report == nil)
	}
	// Waiting reports follow the rows of a file whose order counts.
	start := 0
	for index, next := range statements {
		if isInFileOrder(next.row) {
			start = index + 1
		}
	}
	slices.SortStableFunc(statements[start:], func(left, right *statement) int {
		return cmp.Compare(left.event.Time.UnixMilli, right.event.Time.UnixMilli)
	})
	for _, next := range slices.Backward(statements) {
		if next.waitingKey == "" {
			next.isLastInFile = true
			break
		}
	}
	return statements, nil
}

// addRow adds a later row of the file, or a waiting one. isAdjacent means that no other move lies between the two.
func (s *statement) addRow(next *row, isAdjacent bool) {
	var isNewer bool
	switch {
	case next.Report == nil && !s.isRepeatedBy(next, isAdjacent):
		next.result = newResult(StatusRejected, codeAmbiguousRow,
			"no event_time tells the row from %s; give each move its own time, or remove one row",
			FormatLocation(s.Line, s.Segment))
		return
	case next.Report == nil:
	case s.Report == nil:
		// A waiting report stays in its list until a later import compares it with this row's move.
		next.result = newResult(StatusWaiting, codeMissingMove, "a CSV row of this import states the same move")
		return
	case next.waitingKey != "":
		isNewer = s.precedes(next.Report, &next.event)
	default:
		isNewer = next.Report.IssueTime >= s.Report.IssueTime
	}
	if isNewer {
		s.row, next = next, s.row
	}
	s.others = append(s.others, next)
}

func (s *statement) isRepeatedBy(next *row, isAdjacent bool) bool {
	hasSameCells := slices.Equal(listSortedValues(s.PrivateCells), listSortedValues(next.PrivateCells))
	return hasSameCells && listDifferences(&next.event, &s.event, false) == nil && (isAdjacent || s.hasTimeOfDay())
}

// listCells returns the private cells of the deciding row, after those of the original report that it amends.
func (s *statement) listCells() []*nerovav1.ImportCell {
	if original := s.findOriginal(); original != nil && s.isAmendment() {
		return slices.Concat(original.PrivateCells, s.PrivateCells)
	}
	return s.PrivateCells
}

// findOriginal returns the last of others that is no amendment, or nil.
func (s *statement) findOriginal() *row {
	for _, other := range slices.Backward(s.others) {
		if !other.isAmendment() {
			return other
		}
	}
	return nil
}

// setResult finishes all rows of the statement.
func (s *statement) setResult(result *nerovav1.ImportResult) {
	s.result = result
	for _, other := range s.others {
		other.result = proto.CloneOf(result)
		if !IsSuccess(result.Status) {
			continue
		}
		relation := "repeats "
		if s.Report.GetFunction() != other.Report.GetFunction() || hasOtherOperatorCode(s.Report, other.Report) ||
			listDifferences(&other.event, &s.event, false) != nil {
			relation = "is replaced by "
		}
		other.result = newResult(StatusSkipped, "", "%s", relation+formatSource(s.file, s.Line, s.Segment))
	}
}

// resolveKeys gives each row the key under which its move is known, and returns the records that it has read.
func (r reader) resolveKeys(rows []*row) (map[string]*moveRecord, error) {
	foundRecords := map[string]*moveRecord{}
	var reported []reportedMove
	var unresolved []*row
	for _, next := range rows {
		record, err := r.findMoveRecord(next)
		if err != nil {
			return nil, err
		}
		next.key = record.key
		foundRecords[next.key] = record
		if next.isAmendment() && !record.exists() {
			unresolved = append(unresolved, next)
		} else if next.Report != nil {
			reported = append(reported, reportedMove{next.key, &next.event, next.Report})
		}
	}
	if len(unresolved) == 0 {
		return foundRecords, nil
	}
	err := r.visitRecords(KeyPrefix+rows[0].container+"/", func(stored records.Record) error {
		record, err := r.decodeMoveRecord(stored)
		if err == nil && record.Report != nil {
			reported = append(reported, reportedMove{record.key, new(record.event), record.Report})
		}
		return err
	})
	for _, amendment := range unresolved {
		if key := findAmendedKey(amendment, reported); key != "" {
			amendment.key = key
			reported = append(reported, reportedMove{key, &amendment.event, amendment.Report})
		}
	}
	return foundRecords, err
}

// findMoveRecord returns the record of the row's move, under the row's own key if there is none.
func (r reader) findMoveRecord(source *row) (*moveRecord, error) {
	own, err := r.readMoveRecord(source.key)
	if err != nil || own.exists() || source.Report != nil {
		return own, err
	}
	if source.Fingerprint != "" {
		aliased, err := r.readAliasedRecord(aliasPrefix+source.Fingerprint, source.container)
		if err != nil || aliased.exists() {
			return aliased, err
		}
	}
	event := &source.event
	if source.Mode != importfile.ModeMovement || (event.Type+event.OutsideParty == "" && !source.isDated()) {
		return own, nil
	}
	// Release 0.1.0 registered the containers of every file without receivers.
	registration, err := r.readMoveRecord(source.computeKey(KeyPrefix, importfile.ModeRegister))
	mayBeCommitted := err == nil && registration.exists() && registration.Status != StatusRejected
	if err != nil || (mayBeCommitted && registration.event.OutsideParty == event.OutsideParty) {
		return registration, err
	}
	return own, nil
}

// reportedMove is a move that an amendment can concern.
type reportedMove struct {
	key    string
	event  *custody.Event
	report *nerovav1.ImportReport
}

// findAmendedKey returns the key of the only move that amendment can concern, or "". Senders reuse their document
// numbers, so an equal time comes first, and a number counts only near that time.
func findAmendedKey(amendment *row, reported []reportedMove) string {
	report, amendedTime := amendment.Report, amendment.event.Time.UnixMilli
	getShift := func(move reportedMove) time.Duration {
		return move.event.Time.ToTime().Sub(amendment.event.Time.ToTime()).Abs()
	}
	hasSameTime := func(move reportedMove) bool { return getShift(move) == 0 }
	isReferenced := func(move reportedMove) bool {
		document := report.PreviousDocument
		if !amendment.isCancellation() || !amendment.isDated() {
			document = cmp.Or(document, report.Document)
		}
		return document != "" && (document == move.report.Document || document == move.report.PreviousDocument) &&
			(!amendment.isDated() || getShift(move) <= maxReferencedShift)
	}
	isAdjacent := func(move reportedMove) bool {
		isBetween := func(other reportedMove) bool {
			moveTime, otherTime := move.event.Time.UnixMilli, other.event.Time.UnixMilli
			return min(moveTime, amendedTime) < otherTime && otherTime < max(moveTime, amendedTime)
		}
		return !amendment.isCancellation() && report.PreviousDocument == "" &&
			getShift(move) <= maxUnreferencedShift && !slices.ContainsFunc(reported, isBetween)
	}
	for _, isCandidate := range []func(reportedMove) bool{hasSameTime, isReferenced, isAdjacent} {
		var keys []string
		for _, move := range reported {
			if move.event.Type == amendment.event.Type && isCandidate(move) && !slices.Contains(keys, move.key) {
				keys = append(keys, move.key)
			}
		}
		if len(keys) == 1 {
			return keys[0]
		}
	}
	return ""
}
