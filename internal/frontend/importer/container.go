package importer

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/internal/frontend/importfile"
)

// The limits on the plans for one statement whose container, or whose records, others keep changing.
const (
	maxAttemptCount  = 4
	maxConflictCount = 16
)

// containerError fails the rows of one container, and lets the import go on.
type containerError struct{ error }

// errOutdatedPlan means that the container or the record of a statement has changed since it was read.
var errOutdatedPlan = errors.New("the plan is outdated")

// containerImport runs the statements of one container in order.
type containerImport struct {
	number         string
	rows           []*row
	hasWaitingRows bool
	isStarted      bool
	// statements are the unfinished ones. step, unless nil, is planned for the first.
	statements   []*statement
	step         *step
	attemptCount int
	// conflictCount counts the calls of handleConflict for the first statement.
	conflictCount int
	// rejectedRequestID is the last id of a rejected step. The company would repeat that rejection for good.
	rejectedRequestID string
	// version and lastIndex are the container's before step.
	version, lastIndex uint64
	// waitingPredecessor, unless nil, is a finished report whose transfer waits, and for which later reports wait too.
	waitingPredecessor *row
	// failure is the reason given to failRemainingRows.
	failure string
}

func (c *containerImport) isFinished() bool { return c.isStarted && len(c.statements) == 0 }

// planNextStep finishes statements until one needs a write, and sets step for that one. A dry run finishes all.
func (c *containerImport) planNextStep(ledger reader) error {
	err := c.planStatements(ledger)
	_, isContainerError := errors.AsType[containerError](err)
	switch {
	case errors.Is(err, errOutdatedPlan):
		c.handleConflict()
	case errors.Is(err, custody.ErrInconsistentRead) && c.isStarted:
		c.repeatStatement(newResult(StatusFailed, "", "%v", err))
	case isContainerError || errors.Is(err, custody.ErrHistoryTooLong):
		c.failRemainingRows(err.Error())
	default:
		return err
	}
	return nil
}

func (c *containerImport) readStatements(ledger reader) (err error) {
	if c.hasWaitingRows {
		waiting, err := ledger.readWaitingRows(c.number)
		c.rows = append(c.rows, waiting...)
		if err != nil {
			return err
		}
	}
	c.statements, err = ledger.listStatements(
		slices.DeleteFunc(slices.Clone(c.rows), func(next *row) bool { return next.result != nil }))
	c.isStarted = err == nil
	return err
}

func (c *containerImport) planStatements(ledger reader) error {
	if !c.isStarted {
		if err := c.readStatements(ledger); err != nil {
			return err
		}
	}
	for len(c.statements) > 0 && c.step == nil {
		// Only a dry run carries its predictions from one statement to the next.
		count := 1
		if ledger.request.DryRun {
			count = len(c.statements)
		}
		dryRun, err := ledger.newDryRun(c.statements[:count])
		for err == nil {
			next := &planner{
				reader: ledger, statement: c.statements[0], dryRun: dryRun, waitingPredecessor: c.waitingPredecessor,
			}
			if err = next.readRecords(); err == nil {
				err = c.planStatement(next)
			}
			if !ledger.request.DryRun || len(c.statements) == 0 {
				break
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// newDryRun returns a dry run with the history that statements, which have one container, need.
func (r reader) newDryRun(statements []*statement) (*custody.DryRun, error) {
	planners := make([]planner, len(statements))
	for index, stated := range statements {
		planners[index] = planner{reader: r, statement: stated}
		if err := planners[index].readRecords(); err != nil {
			return nil, err
		}
	}
	return r.source.NewDryRun(statements[0].container, func(entry *custody.HistoryEntry) bool {
		return !slices.ContainsFunc(planners, func(next planner) bool { return !next.isOldestNeeded(entry) })
	})
}

func (c *containerImport) planStatement(p *planner) error {
	c.version, c.lastIndex = p.dryRun.Container.Version, p.dryRun.Container.LastIndex
	planned, err := p.planStep()
	if err == nil && !p.request.DryRun && planned.transaction == nil && !IsSuccess(planned.result.Status) {
		err = p.checkUnchanged(c.lastIndex)
	}
	if err != nil {
		return err
	}
	if planned.delaysLaterReports {
		c.waitingPredecessor = cmp.Or(c.waitingPredecessor, p.row)
	}
	switch {
	case p.request.DryRun && planned.isPreliminary:
		if c.attemptCount++; c.attemptCount < maxAttemptCount {
			return c.planStatement(p)
		}
		c.finishStatement(newResult(StatusFailed, "", "the row needs more than %d transactions", maxAttemptCount))
		return nil
	case p.request.DryRun:
		if planned.result.Status == StatusCommitted {
			planned.result.Status = StatusValid
		}
		c.finishStatement(planned.result)
		return nil
	}
	c.step = planned
	if planned.requestID == c.rejectedRequestID {
		planned.requestID = ""
	}
	firstResult := planned.result
	if planned.transaction != nil {
		firstResult = &nerovav1.ImportResult{Status: StatusPending}
	}
	planned.update = c.buildUpdate(firstResult)
	switch byteCount := planned.update.SizeVT(); {
	case byteCount > records.MaxValueBytes:
		c.finishStatement(newResult(StatusInvalid, "", "the row's private records have %d bytes, limit %d",
			byteCount, records.MaxValueBytes))
	case byteCount > importfile.RowMemoryBytes/2:
		return p.reservePlanMemory(2 * byteCount)
	case planned.update == nil && planned.transaction == nil:
		c.finishStatement(planned.result)
	}
	return nil
}

// checkUnchanged returns errOutdatedPlan if the record has changed, or the container has an entry after lastIndex. The
// reads of a query are no snapshot, so a concurrent import can make a row seem to be ruled out.
func (p *planner) checkUnchanged(lastIndex uint64) error {
	container, _, containerErr := p.source.GetContainer(p.container)
	version, err := p.source.Query.GetRecordVersion(p.record.key)
	if err == nil && (containerErr != nil || container.LastIndex != lastIndex || version != p.record.version) {
		return errOutdatedPlan
	}
	return err
}

// buildUpdate returns the private writes that store result for the present step, or nil if they would change nothing.
func (c *containerImport) buildUpdate(result *nerovav1.ImportResult) *nerovav1.Update {
	stated, update := c.statements[0], &nerovav1.Update{}
	header := newRecordHeader(stated.row, result)
	addPut := func(key string, value []byte) {
		update.Puts = append(update.Puts, &nerovav1.Put{Key: key, Value: value})
	}
	record := c.buildRecord(header)
	needsAlias := !stated.hasAlias && stated.Fingerprint != "" && stated.Report == nil
	if needsAlias && !c.step.keepsRecord && (record != nil || stated.record.exists()) {
		addPut(aliasPrefix+stated.Fingerprint, []byte(stated.key))
	}
	if record != nil {
		addPut(stated.key, encodeJSON(record))
		update.Puts[len(update.Puts)-1].ExpectedVersion = new(stated.record.version)
		routeKey := stated.computeRouteKey()
		if routeKey != "" && c.step.startsRoute && header.Status == StatusPending {
			addPut(routeKey, []byte(stated.key))
		}
	}
	// A waiting report leaves the list only when the ledger agrees with it, or with the report that replaces it.
	for _, next := range stated.listRows() {
		if next.waitingKey != "" && IsSuccess(result.Status) {
			update.Deletes = append(update.Deletes,
				&nerovav1.Delete{Key: next.waitingKey, ExpectedVersion: new(next.waitingVersion)})
		}
	}
	if stated.Report != nil && stated.hasRequestRow() && result.Status == StatusWaiting {
		key := cmp.Or(stated.waitingKey, stated.computeKey(WaitingPrefix, stated.Mode))
		waiting := stated.newWaitingRecord(header)
		if c.step.keepsRecord && stated.record.Status == StatusPending {
			waiting.MoveKey = stated.key
		}
		addPut(key, encodeJSON(waiting))
		update.Puts[len(update.Puts)-1].ExpectedVersion = new(c.getWaitingVersion(key))
	}
	if len(update.Puts)+len(update.Deletes) == 0 {
		return nil
	}
	return update
}

// buildRollback returns the private write that restores the record as it was before the present step's first update.
func (c *containerImport) buildRollback() *nerovav1.Update {
	stated := c.statements[0]
	previous := *stated.record
	previous.Status = c.step.previousStatus
	if !previous.exists() {
		return &nerovav1.Update{Deletes: []*nerovav1.Delete{{Key: stated.key, ExpectedVersion: &previous.version}}}
	}
	return &nerovav1.Update{
		Puts: []*nerovav1.Put{{Key: stated.key, Value: encodeJSON(&previous), ExpectedVersion: &previous.version}},
	}
}

// getWaitingVersion returns the version at which the waiting record under key was read, or 0 if it does not exist.
func (c *containerImport) getWaitingVersion(key string) uint64 {
	for _, next := range c.rows {
		if next.waitingKey == key && !IsSuccess(next.result.GetStatus()) {
			return next.waitingVersion
		}
	}
	return 0
}

// newWaitingRecord returns the record that keeps the statement's deciding report, with those that the ledger may lack.
func (s *statement) newWaitingRecord(header recordHeader) *waitingRecord {
	latest := s.allReports[len(s.allReports)-1]
	reports := slices.DeleteFunc(slices.Clone(s.allReports), func(sent sentReport) bool {
		return sent != latest && findReport(s.pendingReports, sent) < 0
	})
	source := &nerovav1.ImportRow{
		Line: s.Line, Segment: s.Segment, Mode: s.Mode, PrivateCells: s.listCells(),
		Report: latest.Report, Shared: latest.Shared,
	}
	return &waitingRecord{
		recordHeader: header, Batch: s.batch, Row: source, Reports: listStoredReports(reports), Operations: s.operations,
	}
}

// buildRecord returns the move's record after the present step, or nil if that stays as it is.
func (c *containerImport) buildRecord(header recordHeader) *moveRecord {
	stated := c.statements[0]
	if c.step.updatedRecord != nil {
		return c.step.updatedRecord
	}
	stored := stated.record
	columns, hasNewCells := stored.mergeCells(stated.listCells())
	isChanged := hasNewCells || header.Status != stored.Status || header.Status == StatusPending ||
		c.step.position != stored.Position || !proto.Equal(stated.Report, stored.Report) ||
		min(len(stated.allReports), maxStoredReportCount) != len(stored.listReports()) ||
		(c.step.position == "" && c.version != stored.ContainerVersion)
	if c.step.keepsRecord || !isChanged {
		return nil
	}
	shared := stated.Shared
	if stated.isCancellation() && stored.exists() {
		shared = stored.Shared // A cancellation may omit the values by which a repeated original is recognised.
	}
	record := &moveRecord{
		recordHeader: header, Position: c.step.position, ContainerVersion: c.version,
		Shared: shared, Columns: columns, Report: stated.Report, Reports: listStoredReports(stated.allReports),
		HasAllReports: stated.isAmendment() && (stored.Report == nil || stored.HasAllReports),
	}
	if header.Status == StatusPending && !c.step.isNewMove {
		record.LastIndex = c.lastIndex
	}
	return record
}

func encodeJSON(record any) []byte {
	encoded, err := json.Marshal(record)
	if err != nil {
		panic(fmt.Sprintf("an import record has only strings and numbers, but does not encode: %v", err))
	}
	return encoded
}

func (c *containerImport) finishStatement(result *nerovav1.ImportResult) {
	c.statements[0].setResult(result)
	c.statements[0] = nil
	c.statements = c.statements[1:]
	c.step, c.attemptCount, c.conflictCount = nil, 0, 0
}

// repeatStatement plans the first statement anew in the next round, or finishes it with lastResult.
func (c *containerImport) repeatStatement(lastResult *nerovav1.ImportResult) {
	c.step, c.statements[0].record, c.statements[0].routeRecord = nil, nil, nil
	c.attemptCount++
	if c.attemptCount == maxAttemptCount {
		c.finishStatement(lastResult)
	}
}

// handleConflict plans the unfinished rows anew in the next round, because another import has changed what the
// first statement has read. That import may also have added, run or replaced waiting reports.
func (c *containerImport) handleConflict() {
	stated := c.statements[0]
	c.step, stated.record, stated.routeRecord = nil, nil, nil
	c.conflictCount++
	switch {
	case c.conflictCount == maxConflictCount:
		c.finishStatement(
			newResult(StatusPending, "", "another import is running this row; import the file again afterwards"))
	case stated.Report != nil:
		c.rows = slices.DeleteFunc(c.rows, func(next *row) bool {
			return next.waitingKey != "" && !IsSuccess(next.result.GetStatus())
		})
		for _, next := range c.rows {
			if next.result == nil {
				next.resetFields()
			}
		}
		c.statements, c.waitingPredecessor, c.isStarted, c.hasWaitingRows = nil, nil, false, true
	}
}

// discardUnconfirmedResults removes the results of a failed query, since a read that fails looks like a missing row.
func (c *containerImport) discardUnconfirmedResults() {
	for _, next := range c.rows {
		if !next.isResultConfirmed {
			next.result = nil
		}
	}
	c.isStarted = false
}

// confirmResults keeps the rows' present results, whether or not a later query fails.
func (c *containerImport) confirmResults() {
	for _, next := range c.rows {
		next.isResultConfirmed = next.result != nil
	}
}

func (c *containerImport) failRemainingRows(reason string) {
	for _, next := range c.rows {
		if next.result == nil {
			next.result = newResult(StatusFailed, "", "%s", reason)
		}
	}
	c.failure = reason
	c.statements, c.step = nil, nil
	c.isStarted = true
}
