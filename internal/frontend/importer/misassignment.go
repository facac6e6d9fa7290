package importer

import (
	"cmp"
	"maps"
	"slices"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
)

// An amendment is assigned to a move by its event time, among the reports that have arrived. The issue times can
// contradict that assignment, at once or when an earlier report arrives. The import rejects the rows that show it.

// isUnmatchedAmendment reports whether reports[index] is an amendment that was issued while its move did not stand.
func isUnmatchedAmendment(reports []knownReport, index int) bool {
	isConcurrentOriginal := func(other knownReport) bool {
		return other.isOriginal() && compareKnownReports(other, reports[index]) == 0 &&
			other.event.Time.UnixMilli == reports[index].event.Time.UnixMilli
	}
	if slices.ContainsFunc(reports[index:], isConcurrentOriginal) {
		return false
	}
	if index > 0 {
		return reports[index-1].isCancellation()
	}
	// Without any original, the amendment waits, or is the only report that an earlier release has stored.
	return slices.ContainsFunc(reports, knownReport.isOriginal)
}

// followsConcurrentOriginal reports whether an original with the issue time and the event of k precedes it in rows.
// resolveKeys can have given that original another key, and rejecting k would then let its cancellation run alone.
func (k knownReport) followsConcurrentOriginal(rows []*row) bool {
	return slices.ContainsFunc(rows[:max(0, slices.Index(rows, k.source))], func(earlier *row) bool {
		return earlier.Report != nil && !earlier.isAmendment() && earlier.event.Type == k.event.Type &&
			earlier.event.Time.UnixMilli == k.event.Time.UnixMilli && compareIssueTimes(earlier.Report, k.Report, k.event) == 0
	})
}

// listEarlierReports returns those of reports, which are sorted, that were not issued after limit.
func listEarlierReports(reports []knownReport, limit knownReport) []knownReport {
	for len(reports) > 0 && compareKnownReports(reports[len(reports)-1], limit) > 0 {
		reports = reports[:len(reports)-1]
	}
	return reports
}

// hasStandingMove reports whether reports, which are sorted, end without a cancellation.
func hasStandingMove(reports []knownReport) bool {
	return len(reports) > 0 && !reports[len(reports)-1].isCancellation()
}

// mayConcernOtherMove reports whether the amendment reports[index] can concern the move of others instead, with
// another effect on the ledger.
func mayConcernOtherMove(reports []knownReport, index int, others []knownReport) bool {
	amendment := reports[index]
	earlier := listEarlierReports(others, amendment)
	isReplaced := slices.ContainsFunc(reports[index:], func(next knownReport) bool {
		return next.isOriginal() || next.isCancellation()
	})
	switch {
	case !hasStandingMove(earlier) || (isReplaced && !hasStandingMove(others)):
		return false
	case amendment.isCancellation():
		latest := earlier[len(earlier)-1].event
		return latest.Type == amendment.event.Type && latest.Time.UnixMilli == amendment.event.Time.UnixMilli &&
			!slices.ContainsFunc(others[len(earlier):], knownReport.isCancellation)
	}
	document := cmp.Or(amendment.Report.PreviousDocument, amendment.Report.Document)
	hasDocument := func(next knownReport) bool { return document != "" && next.Report.Document == document }
	isOwnOriginal := func(next knownReport) bool {
		return next.isOriginal() && hasDocument(next) && next.event.Time.UnixMilli == amendment.event.Time.UnixMilli
	}
	if slices.ContainsFunc(reports[:index], isOwnOriginal) && !slices.ContainsFunc(earlier, hasDocument) {
		return false
	}
	return slices.ContainsFunc(earlier, amendment.mayChangeReport)
}

// rejectMisassignedAmendments sets the result of the rows that add an unmatched amendment to a move, or make a stored
// one unmatched, if that amendment can concern another move.
func (r reader) rejectMisassignedAmendments(rows []*row) error {
	var moves map[string]knownMove
	return r.visitAmendedMoves(rows, func(move knownMove) (err error) {
		for index, amendment := range move.reports {
			firstIndex := index
			if amendment.isStored {
				firstIndex = max(0, index-1)
			}
			first := move.reports[firstIndex]
			if first.isStored || first.source.result != nil || !isUnmatchedAmendment(move.reports, index) ||
				amendment.followsConcurrentOriginal(rows) {
				continue
			}
			if moves == nil {
				if moves, err = r.readKnownMoves(rows); err != nil {
					return err
				}
			}
			for _, key := range slices.Sorted(maps.Keys(moves)) {
				other := moves[key]
				if key == move.record.key || !mayConcernOtherMove(move.reports, index, other.reports) ||
					other.reports[0].sharesRecord(move.reports[:index]) {
					continue
				}
				if amendment.isStored && !other.record.exists() {
					r.rejectReports(other.reports, newMisassignmentResult(amendment, other.reports))
					continue
				}
				entry, err := r.readRecordedEntry(first.source, other.record)
				if err != nil {
					return err
				}
				// An operator who has withdrawn the other move, or has given it the change's time, has chosen.
				isWithdrawn := entry != nil && !isStanding(entry) && other.reports[len(other.reports)-1].isStored &&
					hasStandingMove(other.reports)
				isCorrected := isStanding(entry) && !amendment.isCancellation() &&
					entry.Event.Time.UnixMilli == amendment.event.Time.UnixMilli &&
					entry.Event.Time.UnixMilli != other.record.event.Time.UnixMilli
				if !isWithdrawn && !isCorrected {
					r.rejectReports(move.reports[firstIndex:], newMisassignmentResult(amendment, other.reports))
					return nil
				}
			}
		}
		return nil
	})
}

// checkLateOriginal refuses a new original if a stored amendment of another move can concern it instead.
func (p *planner) checkLateOriginal() (*step, error) {
	if p.Report == nil || p.isRetry() || p.batch != "" {
		return nil, nil
	}
	reports := p.listKnownReports(p.record, p.listRows())
	var originals []knownReport
	for index, next := range reports {
		if next.isOriginal() && !next.isStored && !hasStandingMove(reports[:index]) {
			originals = append(originals, next)
		}
	}
	if originals == nil || (!p.record.exists() && p.findNewest(p.isNearOwnMove) == nil) {
		return nil, nil
	}
	moves, err := p.readKnownMoves(p.listRows())
	if err != nil {
		return nil, err
	}
	for _, key := range slices.Sorted(maps.Keys(moves)) {
		others := moves[key].reports
		for index, amendment := range others {
			if key == p.key || amendment.isOriginal() || compareKnownReports(originals[0], amendment) >= 0 ||
				!mayConcernOtherMove(others, index, reports) {
				continue
			}
			if isUnmatchedAmendment(others, index) || isAmbiguousShift(moves, key, index) {
				return &step{result: newMisassignmentResult(amendment, reports), keepsRecord: true}, nil
			}
		}
	}
	return nil, nil
}

// isAmbiguousShift reports whether the report with index has changed the time of moves[key], but would not have been
// assigned to that move if all earlier reports of moves had arrived before it.
func isAmbiguousShift(moves map[string]knownMove, key string, index int) bool {
	reports := moves[key].reports
	change := reports[index]
	if index == 0 || change.isCancellation() || reports[index-1].event.Time.UnixMilli == change.event.Time.UnixMilli {
		return false
	}
	var reported []reportedMove
	for moveKey, move := range moves {
		earlier := listEarlierReports(move.reports, change)
		if moveKey == key {
			earlier = reports[:index]
		}
		for _, next := range earlier {
			reported = append(reported, reportedMove{moveKey, next.event, next.Report})
		}
	}
	return findAmendedKey(reportedMove{event: change.event, report: change.Report}, reported) != key
}

func newMisassignmentResult(amendment knownReport, others []knownReport) *nerovav1.ImportResult {
	earlier := listEarlierReports(others, amendment)
	return newResult(StatusRejected, codeAmbiguousRow, "the %s with the event time %s matches one move, but by its issue "+
		"time can concern the move at %s; correct or retract the move that it concerns with \"nerova container\", and "+
		"import any missing original alone with --retry-rejected",
		amendment.Report.Function, amendment.Shared.EventTime, earlier[len(earlier)-1].Shared.EventTime)
}
