package importer

import (
	"slices"

	"google.golang.org/protobuf/proto"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/frontend/importfile"
)

// The transaction of a PENDING record can commit at any time, and so invalidate a plan that ignores it. A new move
// expects its container's version, which any later move invalidates. A correction or a withdrawal does not, so a later
// statement first sends it again. It commits at most once.

// hasPendingMove reports whether the record's transaction is a new move, of which no entry is recorded yet.
func (m *moveRecord) hasPendingMove() bool { return m.Status == StatusPending && m.Position == "" }

// planPendingStep returns the step that must precede the statement's because of the record's transaction, or nil.
// move is the statement's, and may be nil.
func (p *planner) planPendingStep(move *custody.Record) (*step, error) {
	record := p.record
	if !isStanding(move) {
		if !p.isCancellation() || !record.hasPendingMove() || record.ContainerVersion != p.dryRun.Container.Version {
			return nil, nil
		}
		result := newResult(StatusWaiting, codeMissingMove, "the cancelled move in %s is pending, and may still commit",
			formatSource(record.File, record.Line, record.Segment))
		return &step{result: result, keepsRecord: true}, nil
	}
	if record.LastIndex == 0 || record.Position != p.formatPosition(move.Index) || p.isRecordedStatement() ||
		p.findLastCorrectionIndex(p.formatPosition(p.findCorrectionTarget(move).Index)) > record.LastIndex {
		return nil, nil
	}
	source := &row{
		ImportRow: &nerovav1.ImportRow{Mode: p.Mode, Shared: record.Shared, Report: record.Report},
		container: p.container, event: record.event, operations: record.Operations,
	}
	earlier := &planner{reader: p.reader, dryRun: p.dryRun, statement: &statement{row: source}, isResend: true}
	planned, err := earlier.planAmendment(move)
	if err != nil || planned == nil || (planned.transaction == nil && planned.result.Status != StatusFailed) {
		return nil, err
	}
	planned.isPreliminary, planned.keepsRecord = planned.transaction != nil, true
	return planned, nil
}

// isRecordedStatement reports whether the statement is the one that wrote its record.
func (p *planner) isRecordedStatement() bool {
	if p.Report == nil {
		return p.record.Report == nil && listDifferences(&p.event, &p.record.event, true) == nil
	}
	return proto.Equal(p.Report, p.record.Report) && !slices.ContainsFunc(p.allReports, func(sent sentReport) bool {
		return findReport(p.record.listReports(), sent) < 0
	})
}

// planAmendment returns the step that withdraws or corrects move, or nil if move agrees with the statement.
func (p *planner) planAmendment(move *custody.Record) (*step, error) {
	if p.isCancellation() || p.hasOtherReceiver(move, p.Shared, p.Report) {
		return p.planCancellation(move)
	}
	if fields := p.listStatedDifferences(&move.Event); len(fields) > 0 {
		return p.predictCorrection(move, fields)
	}
	return nil, nil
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
