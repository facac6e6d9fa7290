package importer

import (
	"cmp"
	"slices"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/frontend/importfile"
)

// An original can state a new move, reissue a cancelled one, or repeat an earlier message.

// isNewMoveAtFormerTime reports whether the statement has an original that follows all reports of record, whose move no
// longer has that time, and another document number or a move between the two shows that it is another move.
func (p *planner) isNewMoveAtFormerTime(record *moveRecord) bool {
	original := p.row
	if p.isAmendment() {
		original = p.findOriginal()
	}
	if original == nil || original.Report == nil || record.Report == nil || record.event.Time.IsZero() ||
		compareIssueTimes(original.Report, record.Report, &p.event) < 0 {
		return false
	}
	ownTime, recordTime := original.event.Time.UnixMilli, record.event.Time.UnixMilli
	document, reports := original.Report.Document, record.listReports()
	isTransmittedAgain := func(sent sentReport) bool {
		return sent.isOriginal() && sent.Report.Document == document && sent.Shared.EventTime == original.Shared.EventTime
	}
	if isSameReading(original.event.Time, record.event.Time) || slices.ContainsFunc(reports, isTransmittedAgain) {
		return false
	}
	isBetween := func(entry *custody.Record) bool {
		entryTime := entry.GetEffectiveTime()
		return isStanding(entry) && entry.Event.Type != p.event.Type &&
			min(ownTime, recordTime) < entryTime && entryTime < max(ownTime, recordTime)
	}
	return (document != "" && !record.hasDocument(document)) || p.findNewest(isBetween) != nil
}

// hasDocument reports whether one of the record's reports has or names document.
func (m *moveRecord) hasDocument(document string) bool {
	return document != "" && slices.ContainsFunc(m.listReports(), func(sent sentReport) bool {
		return sent.Report.Document == document || sent.Report.PreviousDocument == document
	})
}

// mayBeReissuedBy reports whether the deciding row cancels a recorded move, and next is an original with the same issue
// time that follows it in their file.
func (s *statement) mayBeReissuedBy(next *row) bool {
	return s.isCancellation() && !next.isAmendment() && s.waitingKey == "" && next.waitingKey == "" &&
		s.record != nil && s.record.Report != nil && s.isAmendmentOf(next) &&
		compareIssueTimes(s.Report, next.Report, &next.event) == 0
}

// orderReissue reports whether original, for which mayBeReissuedBy is true, is the reissue, not the cancelled report.
// It rejects the cancellation if the record cannot tell.
func (s *statement) orderReissue(original *row) bool {
	stored := s.record.listReports()
	cancellationIndex, originalIndex := findReport(stored, s.reports[0]), findReport(stored, original.reports[0])
	switch {
	case originalIndex < 0:
		// A move that another message has cancelled needs a reissue before it can be cancelled again.
		return cancellationIndex >= 0 || !stored[len(stored)-1].isCancellation()
	case cancellationIndex >= 0:
		return cancellationIndex < originalIndex
	case !stored[len(stored)-1].isCancellation():
		// A reissue can equal the cancelled original. An earlier release also kept only the reissue.
		s.result = newResult(StatusRejected, codeAmbiguousRow, "the original in %s has the cancellation's issue time, and "+
			"can be its reissue; if the move is cancelled, import the cancellation alone",
			formatSource(original.file, original.Line, original.Segment))
	}
	return false
}

// rejectUnmatchedReissues rejects cancellation, which concerns none of reported by its time, and its reissues, if a
// move has its document number. A change of that move's time may be missing, so the reissue need not be a new move.
func rejectUnmatchedReissues(cancellation *row, reissues []*row, reported []reportedMove) {
	if !cancellation.isCancellation() || cancellation.Report.Document == "" || len(reissues) == 0 ||
		compareIssueTimes(cancellation.Report, reissues[0].Report, &cancellation.event) == 0 {
		return
	}
	index := slices.IndexFunc(reported, func(move reportedMove) bool {
		return move.event.Type == cancellation.event.Type && move.report.Document == cancellation.Report.Document &&
			getShift(move.event, &cancellation.event) <= maxReferencedShift &&
			compareIssueTimes(move.report, cancellation.Report, move.event) <= 0
	})
	for _, next := range append(reissues, cancellation) {
		if index >= 0 && next.waitingKey == "" && !reissues[0].hasRecord {
			next.result = newAmbiguousReissueResult(reported[index].report)
		}
	}
}

// rejectChangeBeforeOriginal rejects change and the other rows with key, if the originals with that key are new and
// were issued after change, which can also concern an earlier one of reported. It reports whether it has done so.
func rejectChangeBeforeOriginal(change *row, key string, rows []*row, reported []reportedMove) bool {
	isNewOriginal := func(next *row) bool { return next.key == key && !next.isAmendment() && !next.hasRecord }
	if change.isCancellation() || change.waitingKey != "" || change.batch != "" ||
		!slices.ContainsFunc(rows, isNewOriginal) {
		return false
	}
	earlier := slices.DeleteFunc(slices.Clone(reported), func(move reportedMove) bool {
		return move.key == key && compareIssueTimes(move.report, change.Report, move.event) > 0
	})
	if slices.ContainsFunc(earlier, func(move reportedMove) bool { return move.key == key }) {
		return false
	}
	earlierKey := findAmendedKey(reportedMove{event: &change.event, report: change.Report}, earlier)
	document := cmp.Or(change.Report.PreviousDocument, change.Report.Document)
	isReferenced := func(move reportedMove) bool { return move.key == earlierKey && move.report.Document == document }
	// A cancellation ends the earlier move, whichever move change concerns.
	endsEarlierMove := func(next *row) bool {
		return next.key == earlierKey && next.isCancellation() &&
			compareIssueTimes(next.Report, change.Report, &change.event) > 0
	}
	if document == "" || !slices.ContainsFunc(earlier, isReferenced) || slices.ContainsFunc(rows, endsEarlierMove) {
		return false
	}
	for _, next := range rows {
		if (next.key == key || next.key == change.key) && next.waitingKey == "" {
			next.result = newResult(StatusRejected, codeAmbiguousRow, "the %s in %s is nearest to an original that was "+
				"issued after it, but has the document number %.80q of a move with another time; import the file without that "+
				"original first, or add --retry-rejected if the original is another move",
				change.Report.Function, formatSource(change.file, change.Line, change.Segment), document)
		}
	}
	return true
}

// removeReissuedMoves returns reported without each cancelled move that an original with another key has reissued for
// the cancelled time before change. The two are one move, whose time an earlier change has shifted.
func removeReissuedMoves(reported []reportedMove, change *row) []reportedMove {
	cancelled, isReissued := map[int64]reportedMove{}, map[string]bool{}
	for _, move := range reported {
		if move.event.Type == change.event.Type && move.report.Function == importfile.FunctionCancellation {
			cancelled[move.event.Time.UnixMilli] = move
		}
	}
	for _, move := range reported {
		former, isCancelled := cancelled[move.event.Time.UnixMilli]
		if isCancelled && move.key != former.key && move.event.Type == change.event.Type &&
			move.report.Function == importfile.FunctionOriginal &&
			compareIssueTimes(former.report, move.report, move.event) < 0 &&
			compareIssueTimes(move.report, change.Report, move.event) <= 0 {
			isReissued[former.key] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(reported), func(move reportedMove) bool { return isReissued[move.key] })
}

func newAmbiguousReissueResult(earlier *nerovav1.ImportReport) *nerovav1.ImportResult {
	return newResult(StatusRejected, codeAmbiguousRow, "no move has the cancelled time, but one with another time has "+
		"the document number %.80q; import the missing change or original first, or add --retry-rejected if the "+
		"reissue is another move", earlier.Document)
}

// checkChangeOfReissue refuses a change that has the time of move, which is cancelled, and the document number of a
// later entry that stands. Running it would restore move beside its reissue.
func (p *planner) checkChangeOfReissue(move *custody.Record) (*step, error) {
	if p.isRetry() || !p.followsCancellation() || !p.isAmendment() {
		return nil, nil
	}
	original := p.findOriginal()
	if original != nil && compareIssueTimes(original.Report, p.record.Report, &p.event) >= 0 {
		return nil, nil
	}
	for index := range p.dryRun.Projection.Records {
		entry := &p.dryRun.Projection.Records[index]
		if entry.Index <= move.Index || !isStanding(entry) || !p.isOwn(entry) || entry.Event.Type != p.event.Type ||
			getShift(&entry.Event, &p.event) > maxReferencedShift {
			continue
		}
		record, err := p.readEntryRecord(entry)
		if err != nil {
			return nil, err
		}
		if record.hasDocument(cmp.Or(p.Report.PreviousDocument, p.Report.Document)) {
			return refuse(codeAmbiguousRow, "the %s has the time of a cancelled move and the document number of %s; "+
				"correct that move with \"nerova container correct\", or add --retry-rejected to restore the cancelled one",
				p.Report.Function, p.formatPosition(entry.Index)), nil
		}
	}
	return nil, nil
}
