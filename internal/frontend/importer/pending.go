package importer

import (
	"slices"

	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/frontend/importfile"
)

// The transaction of a PENDING record can commit at any time, or may never have been sent. A new move expects its
// container's version, so at most one of several attempts commits. A correction or a withdrawal does not, so other
// statements about its move wait. An import sends only what its own rows state.

// hasPendingMove reports whether the record's transaction is a new move, of which no entry is recorded yet.
func (m *moveRecord) hasPendingMove() bool { return m.Status == StatusPending && m.Position == "" }

// hasPendingAmendment reports whether the record's transaction corrects or withdraws move, and has not committed.
func (p *planner) hasPendingAmendment(move *custody.Record) bool {
	return p.record.LastIndex != 0 && isStanding(move) && p.record.Position == p.formatPosition(move.Index) &&
		p.findLastCorrectionIndex(p.formatPosition(p.findCorrectionTarget(move).Index)) <= p.record.LastIndex
}

// planPendingStep returns the step that must precede the statement's because of the record's transaction, or nil.
// move is the statement's, and may be nil.
func (p *planner) planPendingStep(move *custody.Record) (*step, error) {
	record := p.record
	newWaitingStep := func(code, format string) *step {
		source := formatSource(record.File, record.Line, record.Segment)
		return &step{result: newResult(StatusWaiting, code, format, source), keepsRecord: true}
	}
	if !isStanding(move) && p.isCancellation() && record.hasPendingMove() &&
		record.ContainerVersion == p.dryRun.Container.Version {
		return newWaitingStep(codeMissingMove, "the cancelled move in %s is pending, and may still commit"), nil
	}
	if !p.hasPendingAmendment(move) || p.isRecordedStatement() {
		return nil, nil
	}
	repeated := p.newRepeatedStatement()
	switch {
	case repeated == nil && p.isRetry():
		return nil, nil
	case repeated == nil:
		return newWaitingStep("", "the move's amendment in %s is pending, and may still commit; "+
			"import that file again first"+retryAdvice), nil
	}
	planned, err := (&planner{reader: p.reader, dryRun: p.dryRun, statement: repeated}).planStep()
	if err != nil || planned.transaction == nil {
		return nil, err
	}
	planned.isPreliminary, planned.keepsRecord = true, true
	return planned, nil
}

// settlePendingAmendment returns the step for an amendment whose rejection planned predicts, while the record's is
// PENDING. The history has no rejections, and the cause may end before a delayed transaction runs. The statement of the
// record therefore sends it again, and restores the record once the ledger has rejected it.
func (p *planner) settlePendingAmendment(planned *step) *step {
	switch {
	case p.hasRejectedAmendment:
		planned.updatedRecord = p.buildRecordWithoutAmendment()
	case p.isRecordedStatement() && !p.request.DryRun:
		planned = planned.rejectedStep
		planned.isPreliminary, planned.keepsRecord = true, true
	}
	return planned
}

// buildRecordWithoutAmendment returns the record without the reports of its PENDING transaction, which can then run
// again like those of any rejected row.
func (p *planner) buildRecordWithoutAmendment() *moveRecord {
	restored, stored := *p.record, p.record.listReports()
	restored.Status, restored.LastIndex = StatusCommitted, 0
	if len(stored) == 0 {
		return &restored
	}
	unapplied := p.listUnappliedReports(stored)
	if last := stored[len(stored)-1]; last.isCancellation() {
		unapplied = append(unapplied, last)
	}
	applied := slices.DeleteFunc(slices.Clone(stored), func(sent sentReport) bool {
		return findReport(unapplied, sent) >= 0
	})
	restored.Report, restored.Reports = nil, listStoredReports(applied)
	if len(applied) > 0 {
		restored.Report, restored.Shared = applied[len(applied)-1].Report, applied[len(applied)-1].Shared
	}
	return &restored
}

// newRepeatedStatement returns a statement with copies of the rows whose reports the record has. It returns nil unless
// one of those rows has the record's latest report, or a report that the ledger lacks.
func (p *planner) newRepeatedStatement() *statement {
	stored := p.record.listReports()
	rows := slices.DeleteFunc(p.listRows(), func(next *row) bool {
		return next.Report == nil ||
			slices.ContainsFunc(next.reports, func(sent sentReport) bool { return findReport(stored, sent) < 0 })
	})
	if len(rows) == 0 || !hasAnyReport(rows, append(p.listUnappliedReports(stored), stored[len(stored)-1])) {
		return nil
	}
	getIndex := func(source *row) int { return findReport(stored, source.reports[len(source.reports)-1]) }
	slices.SortStableFunc(rows, func(left, right *row) int { return getIndex(left) - getIndex(right) })
	latest := *rows[len(rows)-1]
	repeated := *p.statement
	repeated.row, repeated.others = &latest, rows[:len(rows)-1]
	return &repeated
}

func hasAnyReport(rows []*row, reports []sentReport) bool {
	return slices.ContainsFunc(rows, func(next *row) bool {
		return slices.ContainsFunc(next.reports, func(sent sentReport) bool { return findReport(reports, sent) >= 0 })
	})
}

// listUnappliedReports returns those of stored, which are the record's reports, whose values the record's transaction
// has and the ledger lacks.
func (p *planner) listUnappliedReports(stored []sentReport) (unapplied []sentReport) {
	var applied *custody.Event
	switch entry := p.findRecordedEntry(p.record); {
	case len(stored) == 0:
		return nil
	case p.record.hasPendingMove() && entry == nil:
		return slices.DeleteFunc(slices.Clone(stored[1:]), sentReport.isOriginal)
	case p.record.hasPendingMove():
		// The entry can be that of an earlier attempt, which had fewer reports.
		applied = &entry.Operation.Event
	case p.record.Report.GetFunction() != importfile.FunctionCancellation &&
		p.hasPendingAmendment(p.followAcceptance(entry)):
		applied = &p.followAcceptance(entry).Event
	default:
		return nil
	}
	for _, field := range listDifferences(&p.record.event, applied, true) {
		if !p.record.hasPendingMove() && !(sentReport{p.record.Report, p.record.Shared}).statesField(field) {
			continue
		}
		for _, sent := range slices.Backward(stored) {
			// An original clears a field only as a reissue, which the record's ClearFields show.
			isCleared := sent.isOriginal() && slices.Contains(p.record.Shared.ClearFields, string(field.name))
			if sent.statesField(field) || isCleared {
				unapplied = append(unapplied, sent)
				break
			}
		}
	}
	return unapplied
}

// statesField reports whether the report sets or clears field.
func (s sentReport) statesField(field eventField) bool {
	shared := s.Shared.ProtoReflect()
	return !s.isCancellation() && (shared.Has(shared.Descriptor().Fields().ByName(field.name)) ||
		s.Report.Function == importfile.FunctionReplacement || slices.Contains(s.Shared.ClearFields, string(field.name)))
}

// isRecordedStatement reports whether the statement adds nothing to its record.
func (p *planner) isRecordedStatement() bool {
	if p.Report == nil {
		return p.record.Report == nil && listDifferences(&p.event, &p.record.event, true) == nil
	}
	return !slices.ContainsFunc(p.allReports, func(sent sentReport) bool {
		return findReport(p.record.listReports(), sent) < 0
	})
}

// findLastCorrectionIndex returns the index of the company's last correction or reversal of reference, or 0.
func (p *planner) findLastCorrectionIndex(reference string) uint64 {
	last := p.findNewest(func(entry *custody.Record) bool {
		return entry.Operation.Kind == custody.KindCorrect && entry.Origin == p.company &&
			p.formatPosition(entry.Output.Reference) == reference
	})
	if last == nil {
		return 0
	}
	return last.Index
}

// computeCorrectionID returns the request id under which all concurrent attempts send a correction of reference,
// since that cannot expect a version of its container. A recovery changes the id, because it can lose the entry.
func (p *planner) computeCorrectionID(reference string, payload []byte) string {
	recoveryCount := len(p.source.Clock.Config.Recoveries)
	return CommonPrefix + "-" + importfile.ComputeDigest(recoveryCount, p.findLastCorrectionIndex(reference), payload)
}
