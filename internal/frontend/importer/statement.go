package importer

import (
	"cmp"
	"slices"
	"sync"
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
	// routeRecord, if that has just been read, is the record of another move on the statement's route. It may not exist.
	routeRecord *moveRecord
	// isLastInFile means that only waiting reports follow it for its container.
	isLastInFile bool
	// containerRows are all rows of its container.
	containerRows []*row
	// allReports are the reports of the rows and of the record, the latest last. pendingReports are those of them that
	// the ledger may lack.
	allReports, pendingReports []sentReport
	// newReports are those of pendingReports that no earlier import can have run.
	newReports []sentReport
	// isNewReport means that no earlier import has run the deciding report.
	isNewReport bool
	// hasRejectedAmendment means that the ledger has rejected a correction or a withdrawal of this statement.
	hasRejectedAmendment bool
}

// listStatements groups the rows of one container, and returns them in the order in which they must run.
func (r reader) listStatements(rows []*row) ([]*statement, error) {
	foundRecords, err := r.resolveKeys(rows)
	if err == nil {
		err = r.rejectChangedReissues(rows)
	}
	if err == nil {
		err = r.rejectMisassignedAmendments(rows)
	}
	if err != nil {
		return nil, err
	}
	var statements []*statement
	for _, next := range rows {
		if next.result != nil {
			continue
		}
		if err := next.checkAmendmentScope(rows); err != nil {
			next.result = newResult(StatusFailed, "", "%v", err)
			continue
		}
		index := slices.IndexFunc(statements, func(earlier *statement) bool { return earlier.key == next.key })
		if index < 0 {
			statements = append(statements, &statement{row: next, record: foundRecords[next.key], containerRows: rows})
		} else {
			statements[index].addRow(next, index == len(statements)-1)
		}
	}
	sortStatements(statements)
	for _, next := range slices.Backward(statements) {
		if next.waitingKey == "" {
			next.isLastInFile = true
			break
		}
	}
	return statements, nil
}

// sortStatements orders statements by their event times, where the order of the file does not count. Cancellations
// come first, the latest first, because a wrong move can stand in the way of an earlier one.
func sortStatements(statements []*statement) {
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
		order := cmp.Compare(left.event.Time.UnixMilli, right.event.Time.UnixMilli)
		switch {
		case left.isCancellation() && right.isCancellation():
			return -order
		case left.isCancellation():
			return -1
		case right.isCancellation():
			return 1
		}
		if order == 0 && left.Report != nil && right.Report != nil {
			return compareIssueTimes(left.Report, right.Report, &left.event)
		}
		return order
	})
}

// checkAmendmentScope returns an error if r amends one of rows that another credential sent, and its own may not amend.
// Two such reports run as one, and so without the transaction for which the scope is otherwise checked.
func (r *row) checkAmendmentScope(rows []*row) error {
	kind := custody.KindCorrect
	if r.isCancellation() && r.event.Type != "DISC" && r.event.Type != "LOAD" {
		kind = custody.KindRetract
	}
	err := r.checkScope(kind)
	isOtherSender := func(other *row) bool { return other.key == r.key && !slices.Equal(other.operations, r.operations) }
	if err == nil || !r.isAmendment() || !slices.ContainsFunc(rows, isOtherSender) {
		return nil
	}
	return err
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
	case !s.isAmendment() && (next.mayBeOtherMove(s.Report) ||
		(next.isDateOnlyOriginal() && next.waitingKey == "" && !isAdjacent)):
		next.result = newResult(StatusRejected, codeAmbiguousRow, "no time of day tells the report from %s; "+
			secondReportAdvice, formatSource(s.file, s.Line, s.Segment))
		return
	case s.mayBeReissuedBy(next):
		isNewer = s.orderReissue(next)
		if s.result != nil {
			s.row = next
			return
		}
	case next.waitingKey != "" || (!next.isAmendment() && s.isAmendmentOf(next)):
		isNewer = s.precedes(next.Report, &next.event)
	default:
		isNewer = compareIssueTimes(next.Report, s.Report, &next.event) >= 0
	}
	if isNewer {
		s.row, next = next, s.row
	}
	s.others = append(s.others, next)
}

// isAmendmentOf reports whether the deciding row has overtaken original in their file.
func (s *statement) isAmendmentOf(original *row) bool {
	document := original.Report.Document
	isReferenced := document != "" && (document == s.Report.Document || document == s.Report.PreviousDocument)
	return s.isAmendment() && s.findOriginal() == nil && (isReferenced || !s.isCancellation())
}

func (s *statement) isRepeatedBy(next *row, isAdjacent bool) bool {
	hasSameCells := slices.EqualFunc(s.PrivateCells, next.PrivateCells, func(left, right *nerovav1.ImportCell) bool {
		return proto.Equal(left, right)
	})
	return hasSameCells && listDifferences(&next.event, &s.event, false) == nil && (isAdjacent || s.hasTimeOfDay())
}

// listRows returns the statement's rows, the deciding one last.
func (s *statement) listRows() []*row { return append(slices.Clip(s.others), s.row) }

// listCells returns the private cells of the deciding row, after those of the reports that it amends. A report that is
// older than the record's replaces none of the record's cells.
func (s *statement) listCells() (cells []*nerovav1.ImportCell) {
	if !s.isAmendment() {
		return s.PrivateCells
	}
	rows := s.listRows()
	getReport := func(source *row) *nerovav1.ImportReport { return source.reports[len(source.reports)-1].Report }
	slices.SortStableFunc(rows, func(left, right *row) int {
		return compareIssueTimes(getReport(left), getReport(right), &s.event)
	})
	for _, next := range rows {
		isOlder := compareIssueTimes(getReport(next), s.record.Report, &s.event) < 0
		for _, cell := range next.PrivateCells {
			if _, isStored := s.record.Columns[cell.GetName()]; !isStored || !isOlder {
				cells = append(cells, cell)
			}
		}
	}
	return cells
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
	hasAmendment := slices.ContainsFunc(rows, (*row).isAmendment)
	readStoredReports := sync.OnceValues(func() ([]storedReport, error) { return r.readStoredReports(rows[0].container) })
	for _, next := range rows {
		record, err := r.findMoveRecord(next)
		if err == nil && hasAmendment && !r.request.RetryRejected && next.mayHaveOtherRecord(record) {
			var stored []storedReport
			stored, err = readStoredReports()
			if key := findStoredKey(next.reports[0], stored); key != "" && err == nil {
				record, err = r.readMoveRecord(key)
			}
		}
		if err == nil && !record.exists() && next.Report != nil {
			if key := findWaitingMoveKey(next, rows); key != "" {
				record, err = r.readMoveRecord(key)
			}
		}
		// A small row can have a large record.
		if err == nil && record.byteCount > importfile.RowMemoryBytes && foundRecords[record.key] == nil {
			err = r.node.ReserveMemory(record.byteCount)
		}
		if err != nil {
			return nil, err
		}
		next.key, next.hasRecord = record.key, record.hasCommittedEntry()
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
	stored, err := readStoredReports()
	for _, next := range stored {
		reported = append(reported, next.reportedMove)
	}
	sortAmendments(unresolved)
	for _, amendment := range unresolved {
		// A reissue is not the report that the amendments before it concern, but states the same move as they do.
		reissues := listLaterReissues(amendment, rows)
		candidates := slices.DeleteFunc(slices.Clone(reported), func(move reportedMove) bool {
			return slices.ContainsFunc(reissues, func(reissue *row) bool { return reissue.Report == move.report })
		})
		var key string
		for _, sent := range slices.Backward(amendment.reports) {
			key = cmp.Or(key, findAmendedKey(reportedMove{event: &amendment.event, report: sent.Report}, candidates))
		}
		if key == "" && !amendment.isCancellation() {
			key = findAmendedKey(reportedMove{event: &amendment.event, report: amendment.Report},
				removeReissuedMoves(candidates, amendment))
		}
		if key == "" {
			amendment.candidateCount = len(listAmendedKeys(
				reportedMove{event: &amendment.event, report: amendment.Report}, candidates))
			if !r.request.RetryRejected {
				rejectUnmatchedReissues(amendment, reissues, candidates)
			}
			continue
		}
		if !r.request.RetryRejected && rejectChangeBeforeOriginal(amendment, key, rows, candidates) {
			continue
		}
		if foundRecords[key] == nil && len(reissues) > 0 && err == nil {
			foundRecords[key], err = r.readMoveRecord(key)
		}
		reported = candidates
		for _, resolved := range append(reissues, amendment) {
			resolved.key = key
			reported = append(reported, reportedMove{key, &resolved.event, resolved.Report})
		}
	}
	return foundRecords, err
}

// sortAmendments orders amendments by their issue times and functions, because one can name the time or the document of
// an earlier one. The file's order replaces that of the functions if a change names a replacement with its issue time.
func sortAmendments(amendments []*row) {
	keepsFileOrder := false
	for index, change := range amendments {
		isNamedReplacement := func(earlier *row) bool {
			return earlier.Report.Function == importfile.FunctionReplacement &&
				earlier.Report.Document == change.Report.PreviousDocument &&
				compareIssueTimes(earlier.Report, change.Report, &change.event) == 0
		}
		keepsFileOrder = keepsFileOrder || (change.Report.Function == importfile.FunctionChange &&
			change.Report.PreviousDocument != "" && slices.ContainsFunc(amendments[:index], isNamedReplacement))
	}
	slices.SortStableFunc(amendments, func(left, right *row) int {
		if order := compareIssueTimes(left.Report, right.Report, &left.event); order != 0 || keepsFileOrder {
			return order
		}
		return compareFunctions(left.Report, right.Report)
	})
}

// storedReport is a report in the record of a move.
type storedReport struct {
	reportedMove
	sent sentReport
}

func (r reader) readStoredReports(container string) (reports []storedReport, err error) {
	err = r.visitRecords(KeyPrefix+container+"/", func(stored records.Record) error {
		record, err := r.decodeMoveRecord(stored)
		if err != nil {
			return err
		}
		for _, sent := range record.listReports() {
			if operation, err := r.parseFields(sent.Shared); err == nil {
				reports = append(reports, storedReport{reportedMove{record.key, &operation.Event, sent.Report}, sent})
			}
		}
		return nil
	})
	return reports, err
}

// mayHaveOtherRecord reports whether r can repeat a report that an earlier import has assigned to another move than
// that of own, the record with its key. A later reissue for the report's time has that key too.
func (r *row) mayHaveOtherRecord(own *moveRecord) bool {
	stored := own.listReports()
	return r.Report != nil && r.batch == "" && r.waitingKey == "" && findReport(stored, r.reports[0]) < 0 &&
		(!own.exists() || (len(stored) > 0 && compareIssueTimes(r.Report, stored[0].Report, &r.event) <= 0))
}

// findStoredKey returns the key of the only record that has sent among its reports, or "".
func findStoredKey(sent sentReport, stored []storedReport) (key string) {
	for _, next := range stored {
		if next.key == key || !sent.isSameReport(next.sent) {
			continue
		}
		if key != "" {
			return ""
		}
		key = next.key
	}
	return key
}

// findWaitingMoveKey returns the key of the record for which one of rows waits that has the time of source, or "".
func findWaitingMoveKey(source *row, rows []*row) string {
	for _, next := range rows {
		if next.moveKey != "" && next.computeKey(KeyPrefix, next.Mode) == source.key {
			return next.moveKey
		}
	}
	return ""
}

// listLaterReissues returns the originals among rows that have the key of amendment, if all follow both amendment and
// a cancellation with that key. The originals of a batch are new moves.
func listLaterReissues(amendment *row, rows []*row) []*row {
	sameMove := slices.DeleteFunc(slices.Clone(rows), func(next *row) bool {
		return next.Report == nil || next.key != amendment.key || next.batch != ""
	})
	slices.SortStableFunc(sameMove, func(left, right *row) int {
		return compareIssueTimes(left.Report, right.Report, &amendment.event)
	})
	earlier := sameMove[:max(0, slices.IndexFunc(sameMove, func(next *row) bool { return !next.isAmendment() }))]
	if !slices.Contains(earlier, amendment) || !slices.ContainsFunc(earlier, (*row).isCancellation) {
		return nil
	}
	return slices.DeleteFunc(sameMove, (*row).isAmendment)
}

// findMoveRecord returns the record of the row's move, under the row's own key if there is none.
func (r reader) findMoveRecord(source *row) (*moveRecord, error) {
	own, err := r.readMoveRecord(source.key)
	if err != nil || source.Report != nil {
		return own, err
	}
	if source.Fingerprint != "" && own.exists() {
		version, err := r.source.Query.GetRecordVersion(aliasPrefix + source.Fingerprint)
		source.hasAlias = version != 0
		return own, err
	}
	if own.exists() {
		return own, nil
	}
	if source.Fingerprint != "" {
		aliased, err := r.readAliasedRecord(aliasPrefix+source.Fingerprint, source.container)
		if err != nil || aliased.exists() {
			source.hasAlias = true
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

// findAmendedKey returns the key of the only move that amendment can concern, or "".
func findAmendedKey(amendment reportedMove, reported []reportedMove) string {
	if keys := listAmendedKeys(amendment, reported); len(keys) == 1 {
		return keys[0]
	}
	return ""
}

// listAmendedKeys returns the keys of the moves that amendment can concern. Senders reuse their document numbers, so
// an equal time comes first, and a number counts only near that time.
func listAmendedKeys(amendment reportedMove, reported []reportedMove) (ambiguousKeys []string) {
	report, amendedTime := amendment.report, amendment.event.Time.UnixMilli
	isCancellation, isDated := report.Function == importfile.FunctionCancellation, !amendment.event.Time.IsZero()
	hasSameTime := func(move reportedMove) bool { return isDated && move.event.Time.UnixMilli == amendedTime }
	isReferenced := func(move reportedMove) bool {
		document := report.PreviousDocument
		if !isCancellation || !isDated {
			document = cmp.Or(document, report.Document)
		}
		if document == "" || (document != move.report.Document && document != move.report.PreviousDocument) {
			return false
		}
		if !isDated {
			return isRecentReport(move, report, reported)
		}
		return getShift(move.event, amendment.event) <= maxReferencedShift
	}
	isAdjacent := func(move reportedMove) bool {
		isBetween := func(other reportedMove) bool {
			moveTime, otherTime := move.event.Time.UnixMilli, other.event.Time.UnixMilli
			return other.key != move.key && min(moveTime, amendedTime) < otherTime &&
				otherTime < max(moveTime, amendedTime)
		}
		return !isCancellation && report.PreviousDocument == "" &&
			getShift(move.event, amendment.event) <= maxUnreferencedShift && !slices.ContainsFunc(reported, isBetween)
	}
	for _, isCandidate := range []func(reportedMove) bool{hasSameTime, isReferenced, isAdjacent} {
		var keys []string
		for _, move := range reported {
			if move.event.Type == amendment.event.Type && isCandidate(move) && !slices.Contains(keys, move.key) {
				keys = append(keys, move.key)
			}
		}
		if len(keys) == 1 {
			return keys
		}
		if ambiguousKeys == nil {
			ambiguousKeys = keys
		}
	}
	return ambiguousKeys
}

// isRecentReport reports whether cancellation, which has no move time, was issued soon enough after the report of move
// to concern it. That is sooner if the container has moved since, because it may then have a second such move.
func isRecentReport(move reportedMove, cancellation *nerovav1.ImportReport, reported []reportedMove) bool {
	cancellationTime := parseIssueTime(cancellation, move.event).Time
	reportTime := cmp.Or(parseIssueTime(move.report, move.event).Time, move.event.Time.ToTime())
	isLater := func(other reportedMove) bool {
		isCancelled := func(next reportedMove) bool {
			return next.key == other.key && next.report.Function == importfile.FunctionCancellation
		}
		return other.key != move.key && other.event.Time.UnixMilli > move.event.Time.UnixMilli &&
			!slices.ContainsFunc(reported, isCancelled)
	}
	maxShift := maxReferencedShift
	if slices.ContainsFunc(reported, isLater) {
		if cancellationTime.IsZero() {
			return false
		}
		maxShift = maxUnreferencedShift
	}
	return cancellationTime.IsZero() || cancellationTime.Sub(reportTime).Abs() <= maxShift
}
