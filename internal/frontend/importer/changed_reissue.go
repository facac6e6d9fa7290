package importer

import (
	"cmp"
	"maps"
	"slices"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/contract/records"
)

// A reissue for another time has another key than the move that was cancelled. A later change with the cancelled key
// can restore that move or correct the reissue, so the import rejects it, or the reissue if the change has run.

// knownReport is a report of a record, of a row, or of both.
type knownReport struct {
	sentReport
	event *custody.Event
	// source is nil if no row has the report.
	source   *row
	isStored bool
}

// knownMove is a record, which may not exist, and the result of listKnownReports for it.
type knownMove struct {
	record  *moveRecord
	reports []knownReport
}

func compareKnownReports(left, right knownReport) int {
	return compareIssueTimes(left.Report, right.Report, left.event)
}

// mayChangeReport reports whether the event type, the document number and the time of other allow k to be its change.
func (k knownReport) mayChangeReport(other knownReport) bool {
	if other.event.Type != k.event.Type {
		return false
	}
	document := cmp.Or(k.Report.PreviousDocument, k.Report.Document)
	if document != "" && document == other.Report.Document {
		return getShift(other.event, k.event) <= maxReferencedShift
	}
	return k.Report.PreviousDocument == "" && getShift(other.event, k.event) <= maxUnreferencedShift
}

// listKnownReports returns the reports of record and of the rows with its key, in the order of their issue.
func (r reader) listKnownReports(record *moveRecord, rows []*row) (reports []knownReport) {
	stored := record.listReports()
	for _, sent := range stored {
		operation, _ := r.parseFields(sent.Shared) // An empty event matches no other.
		reports = append(reports, knownReport{sentReport: sent, event: &operation.Event, isStored: true})
	}
	for _, next := range rows {
		if next.key != record.key || next.result != nil {
			continue
		}
		for _, sent := range next.reports {
			// Earlier releases kept only the latest report, so only the file has the order within its minute.
			isStored := findReport(stored, sent) >= 0
			if !isStored || len(stored) == 1 {
				reports = append(reports, knownReport{sent, &next.event, next, isStored})
			}
		}
	}
	slices.SortStableFunc(reports, compareKnownReports)
	return reports
}

// listRestoringIndexes returns the indexes of the changes and replacements that directly follow a cancellation.
func listRestoringIndexes(reports []knownReport) (indexes []int) {
	for index, next := range reports {
		if index > 0 && reports[index-1].isCancellation() && !next.isCancellation() && !next.isOriginal() {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// visitAmendedMoves calls visit once for each move that one of rows amends.
func (r reader) visitAmendedMoves(rows []*row, visit func(knownMove) error) error {
	isVisited := map[string]bool{}
	for _, next := range rows {
		if !next.isAmendment() || isVisited[next.key] {
			continue
		}
		isVisited[next.key] = true
		record, err := r.readMoveRecord(next.key)
		if err == nil {
			err = visit(knownMove{record, r.listKnownReports(record, rows)})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// rejectChangedReissues sets the result of the rows that could leave a cancelled move standing beside its reissue.
func (r reader) rejectChangedReissues(rows []*row) error {
	var moves map[string]knownMove
	return r.visitAmendedMoves(rows, func(move knownMove) (err error) {
		reports := move.reports
		for _, index := range listRestoringIndexes(reports) {
			if reports[index].isStored || reports[index].source.result != nil {
				continue
			}
			if moves == nil {
				if moves, err = r.readKnownMoves(rows); err != nil {
					return err
				}
			}
			for _, key := range slices.Sorted(maps.Keys(moves)) {
				if key != move.record.key && mayBeChangedReissue(moves[key].reports, reports[:index+1]) {
					err = r.rejectChangeOrReissue(reports[index-1:], moves[key])
					break
				}
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// readKnownMoves returns by key the moves of rows, which have one container, and the recorded moves near their times.
func (r reader) readKnownMoves(rows []*row) (map[string]knownMove, error) {
	moves := map[string]knownMove{}
	addMove := func(record *moveRecord) { moves[record.key] = knownMove{record, r.listKnownReports(record, rows)} }
	err := r.visitRecords(KeyPrefix+rows[0].container+"/", func(stored records.Record) error {
		record, err := r.decodeMoveRecord(stored)
		isNear := func(next *row) bool {
			return next.key == record.key || getShift(&next.event, &record.event) <= maxReferencedShift
		}
		if err != nil || record.Report == nil || !slices.ContainsFunc(rows, isNear) {
			return err
		}
		record.Columns = nil
		addMove(record)
		return nil
	})
	for _, next := range rows {
		if moves[next.key].record == nil {
			addMove(&moveRecord{key: next.key})
		}
	}
	return moves, err
}

// checkLateReissue refuses a new original if a change that has restored a cancelled move can concern it instead.
func (p *planner) checkLateReissue() (*step, error) {
	if p.Report == nil || p.record.exists() || p.isRetry() || p.findNewest(p.isNearOwnMove) == nil {
		return nil, nil
	}
	moves, err := p.readKnownMoves(p.listRows())
	if err != nil {
		return nil, err
	}
	for _, key := range slices.Sorted(maps.Keys(moves)) {
		reports := moves[key].reports
		for _, index := range listRestoringIndexes(reports) {
			if key != p.key && mayBeChangedReissue(moves[p.key].reports, reports[:index+1]) {
				return &step{result: newLateReissueResult(reports[index]), keepsRecord: true}, nil
			}
		}
	}
	return nil, nil
}

func newLateReissueResult(change knownReport) *nerovav1.ImportResult {
	return newResult(StatusRejected, codeAmbiguousRow, "the report may be the reissue of the cancelled move at %s, which "+
		"a later %s restores; if it is, give that move any missing values with \"nerova container correct\", and if it "+
		"is another move, add --retry-rejected", change.Shared.EventTime, change.Report.Function)
}

// mayBeChangedReissue reports whether the last of cancelled, a change that follows a cancellation, can concern the
// move with the reports reissued instead.
func mayBeChangedReissue(reissued, cancelled []knownReport) bool {
	change, earlier := cancelled[len(cancelled)-1], cancelled[:len(cancelled)-1]
	mayBeChanged := func(other knownReport) bool {
		return compareKnownReports(other, earlier[0]) >= 0 && change.mayChangeReport(other)
	}
	reissued = listEarlierReports(reissued, change)
	return hasStandingMove(reissued) && !reissued[0].sharesRecord(earlier) && slices.ContainsFunc(reissued, mayBeChanged)
}

// sharesRecord reports whether k is new, and has the time and the document number of one of a move's reports.
// findRecordWithOtherKey then gives it the record of that move.
func (k knownReport) sharesRecord(reports []knownReport) bool {
	return !k.isStored && slices.ContainsFunc(reports, func(former knownReport) bool {
		return former.event.Time == k.event.Time && former.Report.Document == k.Report.Document
	})
}

// rejectChangeOrReissue rejects the rows that follow the cancellation reports[0], unless reissued has the time of the
// change reports[1] by now. If that change waits in one row with the cancellation, it rejects a new reissue instead.
func (r reader) rejectChangeOrReissue(reports []knownReport, reissued knownMove) error {
	change := reports[1]
	if change.source == reports[0].source && !reissued.record.exists() {
		r.rejectReports(reissued.reports, newLateReissueResult(change))
		return nil
	}
	move, err := r.readRecordedEntry(change.source, reissued.record)
	if err != nil {
		return err
	}
	if !isStanding(move) || move.Event.Time.UnixMilli != change.event.Time.UnixMilli {
		r.rejectReports(reports[1:], newResult(StatusRejected, codeAmbiguousRow, "the %s to %s can concern "+
			"a cancelled move or its reissue at %s; give the reissue that time with \"nerova container correct\" and "+
			"import the row again, or add --retry-rejected to restore the cancelled move",
			change.Report.Function, change.Shared.EventTime, reissued.reports[len(reissued.reports)-1].Shared.EventTime))
	}
	return nil
}

// readRecordedEntry returns the entry of record, which has the container of source, or nil.
func (r reader) readRecordedEntry(source *row, record *moveRecord) (*custody.Record, error) {
	stated := &statement{row: source, record: record}
	dryRun, err := r.newDryRun([]*statement{stated})
	if err != nil {
		return nil, err
	}
	p := &planner{reader: r, statement: stated, dryRun: dryRun}
	return p.followAcceptance(p.findRecordedEntry(record)), nil
}

// rejectReports gives rejection to the rows of reports that are new, and to which RetryRejected does not apply.
func (r reader) rejectReports(reports []knownReport, rejection *nerovav1.ImportResult) {
	for _, next := range reports {
		if !next.isStored && (!r.request.RetryRejected || (!r.request.Waiting && next.source.waitingKey != "")) {
			next.source.result = newResult(rejection.Status, rejection.Code, "%s", rejection.Reason)
		}
	}
}

// checkRepeatedCancellation refuses a cancellation that has run, if move, which stands, is not the entry of its record.
// A record without an entry matches the container's next one, which can be a reissue with a record of its own.
func (p *planner) checkRepeatedCancellation(move *custody.Record) (*step, error) {
	if p.isRetry() || !p.isOwn(move) || !p.followsCancellation() || p.record.Status != StatusCommitted ||
		compareIssueTimes(p.Report, p.record.Report, &p.event) != 0 {
		return nil, nil
	}
	record, err := p.readEntryRecord(move)
	if (record.exists() && record.key != p.key) ||
		(len(p.newReports) == 0 && move != p.followAcceptance(p.findRecordedEntry(p.record))) {
		return refuse(codeSuperseded, "the cancellation has run, and did not concern the entry %s"+retryAdvice,
			p.formatPosition(move.Index)), err
	}
	return nil, err
}
