package importer

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/internal/importer/importfile"
	"github.com/nerova-freight/ledger/internal/importer/reconciler"
	"github.com/nerova-freight/ledger/internal/importer/resolver"
	"github.com/nerova-freight/ledger/ledger"
)

const (
	// maxAttemptCount limits how often a container's operations are rejected although their prediction committed.
	maxAttemptCount = 4
	// maxConflictCount limits the consecutive plans that another import outdates.
	maxConflictCount = 16
)

// errOutdatedPlan means that the container or its index has changed since it was read.
var errOutdatedPlan = errors.New("the plan is outdated")

// containerImport reconciles one container, with at most one private update and one shared transaction in each round.
type containerImport struct {
	*runner
	number string
	rows   []*row
	// hasMoveRecords and hasWaitingRecords mean that those may need a conversion.
	hasMoveRecords, hasWaitingRecords bool

	// index is nil if it must be read, and input is nil if the facts must be resolved.
	index *containerIndex
	input *reconciler.Input
	// moves is the result of the last resolution.
	moves []*resolver.Move
	// outcomes has those of the last plan that are not stored yet.
	outcomes []reconciler.Outcome
	// sequence is that of the request's new facts.
	sequence int
	// admittedRowCount rows are in index, and storedRowCount of them in its stored pages.
	admittedRowCount, storedRowCount int
	// columnKeys caches the values of the id column in facts whose labels lack it, by header and ID.
	columnKeys map[[2]string]string
	// authenticIDs caches the results of isAuthenticFact, and has the facts whose records this import writes.
	authenticIDs map[string]bool
	// update, unless nil, is the round's private write. After it, operation is sent, unless it is the last.
	update       *nerovav1.Update
	operation    *reconciler.Operation
	isLastUpdate bool

	// sentResults has the result of each move's last transaction in this import, by the ID of its bound fact.
	sentResults                                 map[string]*nerovav1.ImportResult
	operationCount, attemptCount, conflictCount int
	byteCount                                   int

	isFinished     bool
	resumedResults []*nerovav1.ImportResult
}

// planRound sets update, operation and isLastUpdate. An error stops the import.
func (c *containerImport) planRound(source reader) error {
	c.update, c.operation = &nerovav1.Update{}, nil
	err := c.planWrites(source)
	source.recordMemory.releaseBytes() // finishUpdate charges what the container keeps.
	if err == nil || errors.Is(err, errUpdateFull) {
		err = c.finishUpdate(source)
	}
	_, isContainerError := errors.AsType[containerError](err)
	switch {
	case errors.Is(err, errOutdatedPlan) || errors.Is(err, custody.ErrInconsistentRead):
		c.handleConflict()
	case isContainerError || errors.Is(err, custody.ErrHistoryTooLong):
		c.failRows(reconciler.StatusFailed, err.Error())
	default:
		return err
	}
	return nil
}

func (c *containerImport) planWrites(source reader) (err error) {
	if len(c.outcomes) > 0 {
		return c.storeOutcomes(source)
	}
	if c.index == nil {
		if c.index, err = source.readIndex(c.number); err != nil {
			return err
		}
		c.authenticIDs = map[string]bool{}
		if count := len(c.index.entries); count > maxFactCount && len(c.request.Rows) > 0 && c.storedRowCount == 0 {
			return containerError{fmt.Errorf("the container has %d imported rows, limit %d", count, maxFactCount)}
		}
		if c.request.SetSource && !slices.ContainsFunc(c.index.entries, func(entry *reconciler.Entry) bool {
			return strings.EqualFold(entry.Fact.Source, c.request.Source)
		}) {
			c.isLastUpdate = true
			return nil
		}
	}
	if c.input == nil {
		for _, prepareInput := range []func(reader) error{c.convertLegacyRecords, c.admitRequest, c.resolveFacts} {
			if err := prepareInput(source); err != nil {
				return err
			}
		}
	}
	return c.planOperation(source)
}

// finishUpdate adds the index to update, or sets that to nil if nothing must be written.
func (c *containerImport) finishUpdate(source reader) error {
	if c.request.DryRun {
		c.update = nil
	} else {
		c.update = c.index.completeUpdate(c.update)
	}
	// The reads of a query are no snapshot, and only a write would detect that.
	if c.update == nil {
		if version, err := source.Query.GetRecordVersion(getPageKey(c.number, 0)); err != nil {
			return err
		} else if version != c.index.version {
			return errOutdatedPlan
		}
	}
	updateBytes := c.update.SizeVT()
	if updateBytes > ledger.MaxPrivatePayloadBytes*15/16 ||
		len(c.update.GetPuts())+len(c.update.GetDeletes()) > records.MaxClauseCount {
		return containerError{fmt.Errorf("the container's changed records have %d bytes, which exceeds one transaction",
			updateBytes)}
	}
	byteCount := 2*updateBytes + c.index.memoryBytes
	if c.update == nil && c.isLastUpdate {
		c.index, c.input, byteCount = nil, nil, 0
	}
	addedBytes := byteCount - c.byteCount
	c.byteCount = byteCount
	return c.addMemory(addedBytes)
}

// readCells returns the private cells of the fact with id.
func (c *containerImport) readCells(source reader, id string) ([]*nerovav1.ImportCell, error) {
	stored, err := c.readRow(source, id)
	return stored.GetPrivateCells(), err
}

// readRow returns the row of the fact with id, or nil if no import has stored one, as for a record of format 1 or 2.
func (c *containerImport) readRow(source reader, id string) (*nerovav1.ImportRow, error) {
	index := slices.IndexFunc(c.rows, func(next *row) bool { return next.fact.ID == id && next.Shared != nil })
	if index >= 0 {
		return c.rows[index].ImportRow, nil
	}
	stored, err := source.Query.GetRecord(FactPrefix + id)
	for _, put := range c.update.Puts {
		if put.Key == stored.Key {
			stored.Value = put.Value
		}
	}
	var record factRecord
	if err == nil && stored.Value != nil {
		err = decodeRecord(stored.Key, stored.Value, &record, &record.Format, factFormat)
	}
	return record.Row, err
}

// resolveFacts sets input.
func (c *containerImport) resolveFacts(source reader) error {
	facts := make([]*resolver.Fact, len(c.index.entries))
	var rejectedIDs []string
	for index, entry := range c.index.entries {
		fact := &entry.Fact
		if fact.Mode == importfile.ModeHandoff && entry.Progress == reconciler.ProgressRejected &&
			entry.Binding.Position == "" && (!source.Clock.Config.IsActiveMember(fact.Receiver) ||
			!slices.ContainsFunc(c.rows, func(next *row) bool { return next.result == nil && next.fact.ID == fact.ID })) {
			rejectedIDs = append(rejectedIDs, fact.ID)
		}
		stored, err := source.readSource(fact.Source)
		if err != nil {
			return err
		}
		if fact.Labels.Rule != formatLabelRule(fact, stored) {
			if c.isUpdateFull() {
				return errUpdateFull
			}
			cells, err := c.readCells(source, fact.ID)
			if err != nil {
				return err
			}
			entry.IsRestated = entry.IsRestated || hasNewLabelColumn(fact, stored)
			setLabels(fact, stored, cells)
		}
		facts[index] = fact
	}
	container, _, err := source.GetContainer(c.number)
	if err != nil {
		return fmt.Errorf("%w: %w", custody.ErrInconsistentRead, err)
	}
	config := source.Clock.Config
	container.Number = c.number // It is empty before the registration.
	parties := resolver.Parties{
		Company: c.company, Operator: custody.GetOperator(source.GetState(), config, &container),
		IsMember: config.IsActiveMember,
	}
	moves, err := parties.ResolveKinds(source.ctx, facts, source.sources, rejectedIDs...)
	if err != nil {
		return err
	}
	c.moves = moves
	c.input = &reconciler.Input{
		Company: c.company, Entries: c.index.entries, Moves: c.moves, Pending: c.index.pending,
		IsFile: c.request.Resolve == "", EncodeOperation: c.node.EncodeOperation, AuthorizeWrite: c.node.AuthorizeWrite,
		IsSourceChange: c.request.SetSource,
	}
	for _, next := range c.rows {
		if next.result != nil {
			continue
		}
		if c.index.findEntry(next.fact.ID) == nil {
			return containerError{fmt.Errorf("record %s was replaced during the import", getPageKey(c.number, 0))}
		}
		c.input.Requested = append(c.input.Requested, next.fact.ID)
	}
	return nil
}

// planOperation sets operation, or else stores the outcomes. A dry run predicts all operations.
func (c *containerImport) planOperation(source reader) (err error) {
	input := c.input
	input.Config = source.Clock.Config
	isOldest := input.FindHistoryStart()
	if input.DryRun, err = source.NewDryRun(c.number, func(entry *custody.HistoryEntry) bool {
		return isOldest(entry) && (!c.followsBackup(entry.Index) || !c.hasUndatedRow())
	}); err != nil {
		return err
	}
	var readErr error
	input.MayLackFact = c.newRestoreCheck(source, &readErr)
	input.IsAuthentic = func(fact *resolver.Fact) bool {
		isAuthentic, err := c.isAuthenticFact(source, fact.ID)
		readErr = cmp.Or(readErr, err)
		return isAuthentic
	}
	defer func() {
		input.DryRun, input.MayLackFact, input.IsAuthentic, c.index.pending = nil, nil, nil, input.Pending
	}()
	for lastIndex, hadPending := input.DryRun.Container.LastIndex, input.Pending != nil; ; {
		if err := source.ctx.Err(); err != nil {
			return err
		}
		operation, outcomes, err := input.PlanNextOperation()
		mayBeOutdated := hadPending || err != nil || slices.ContainsFunc(outcomes, func(outcome reconciler.Outcome) bool {
			return !IsSuccess(outcome.Result.Status)
		})
		switch {
		case mayBeOutdated && c.hasNewEntries(source, lastIndex):
			return errOutdatedPlan
		case readErr != nil:
			return readErr
		case errors.Is(err, custody.ErrInconsistentRead):
			return err
		case err != nil:
			return containerError{err}
		case operation == nil:
			c.outcomes = outcomes
			return c.storeOutcomes(source)
		}
		if c.operationCount++; c.operationCount > maxConflictCount*(len(input.Entries)+1) {
			return containerError{errors.New("the container keeps changing")}
		}
		if !c.request.DryRun {
			c.operation = operation
			if operation.NeedsRequestID && operation.RequestID == "" {
				operation.RequestID = importfile.ComputeDigest(c.index.version, string(encodeJSON(operation)))
			}
			return nil
		}
		last := input.DryRun.Projection.FindRecord(input.DryRun.Container.LastIndex)
		c.setSentResult(operation, &nerovav1.ImportResult{Status: reconciler.StatusValid,
			Action: last.Output.Action.String()})
		operation.RequestID = "" // No ledger settles the operation if its prediction fails.
	}
}

// hasNewEntries reports whether the container has an entry after lastIndex. The reads of a query are no snapshot, so
// such an entry can make an operation seem to be ruled out.
func (c *containerImport) hasNewEntries(source reader, lastIndex uint64) bool {
	container, _, err := source.GetContainer(c.number)
	return err != nil || container.LastIndex != lastIndex
}

func (c *containerImport) setSentResult(operation *reconciler.Operation, result *nerovav1.ImportResult) {
	if !operation.IsPreliminary() || !IsSuccess(result.Status) {
		c.sentResults[operation.Fact] = result
	}
}

// getRequestID returns the id under which every import sends operation, or "" if it can share a request. A recovery
// changes the id, because it can lose the entry.
func (c *containerImport) getRequestID() string {
	if c.operation.RequestID == "" {
		return ""
	}
	config := c.input.Config
	return CommonPrefix + "-" +
		importfile.ComputeDigest(c.operation.RequestID, len(config.Recoveries), config.GetRecoveryID(math.MaxUint64))
}

// deferOperation lets update store the facts without a new operation, so that no later import sends that if this one
// stops first.
func (c *containerImport) deferOperation() {
	if c.update != nil && c.operation != c.index.storedPending {
		c.index.pending = nil
		c.update.Puts[len(c.update.Puts)-1] = c.index.newHeadPut()
	}
}

// resumeOperation sets update to the write that deferOperation has omitted, if there is any.
func (c *containerImport) resumeOperation() {
	c.index.pending = c.operation
	c.update = c.index.completeUpdate(&nerovav1.Update{})
}

// getNextWrite returns update, or once that is stored, operation.
func (c *containerImport) getNextWrite() *nerovav1.Transaction {
	if c.update != nil {
		return &nerovav1.Transaction{Operation: &nerovav1.Transaction_Update{Update: c.update}}
	}
	return nerovav1.NewCustodyTransaction(c.operation.Kind.String(), c.operation.Arguments)
}

// handleResult takes the result of the transaction that getNextWrite returns.
func (c *containerImport) handleResult(result *nerovav1.Result) {
	switch {
	case c.update == nil:
		c.handleOperationResult(result)
	case result.Status == nerovav1.Status_COMMITTED:
		c.index.markStored(result.Version)
		c.update, c.storedRowCount, c.conflictCount = nil, c.admittedRowCount, 0
	default:
		c.handleConflict()
	}
}

func (c *containerImport) handleOperationResult(result *nerovav1.Result) {
	operation := c.operation
	c.operation = nil
	if result.Status == nerovav1.Status_COMMITTED {
		sent := describeCommit(result)
		c.setSentResult(operation, sent)
		c.input.CompleteOperation(result.Action == custody.ActionCorrectionProposed.String(), result.Position)
		if c.attemptCount, c.index.pending = 0, nil; IsSuccess(sent.Status) {
			c.outcomes = c.input.DeriveOutcomes(result.Action)
		}
		return
	}
	// Another import may have sent the operation first, which the next plan finds in the history.
	if result.Code != custody.CodeVersionMismatch {
		c.attemptCount++
	}
	if operation.RequestID != "" || c.attemptCount == maxAttemptCount {
		c.input.Pending = nil
	}
	if c.attemptCount == maxAttemptCount {
		c.attemptCount = 0
		c.input.AbandonMove(operation.Fact, reconciler.NewResult(reconciler.StatusRejected, result.Code, "%s", result.Reason))
	}
}

// handleConflict makes the next round read the index again, because another import has changed it.
func (c *containerImport) handleConflict() {
	c.index, c.input, c.outcomes, c.update, c.operation, c.resumedResults = nil, nil, nil, nil, nil, nil
	c.admittedRowCount, c.isLastUpdate = c.storedRowCount, false
	for _, next := range c.rows {
		next.plannedResult = nil
	}
	if c.request.DryRun {
		clear(c.sentResults)
	}
	if c.conflictCount++; c.conflictCount == maxConflictCount {
		c.failRows(reconciler.StatusPending, "another import is changing this container; import the file again afterwards")
	}
}

// finishImport makes the planned results final, and releases the container's memory.
func (c *containerImport) finishImport() {
	for _, next := range c.rows {
		next.result = cmp.Or(next.result, next.plannedResult)
	}
	_ = c.addMemory(-c.byteCount) // A release cannot fail.
	*c = containerImport{isFinished: true, resumedResults: c.resumedResults}
}
