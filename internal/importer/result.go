package importer

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/internal/importer/reconciler"
	"github.com/nerova-freight/ledger/internal/importer/resolver"
)

// Statuses lists the values of ImportResult.Status.
var Statuses = []string{
	reconciler.StatusCommitted, reconciler.StatusValid, reconciler.StatusSkipped, reconciler.StatusWaiting,
	reconciler.StatusInvalid, reconciler.StatusRejected, reconciler.StatusFailed, reconciler.StatusPending,
}

const (
	// actionUpdated is the action of a row of which only private cells were new.
	actionUpdated = "updated"
	codeDiscarded = "discarded"
	stopPrefix    = "not submitted, because the import stopped: "
)

// IsSuccess reports whether the move of a row with status is reconciled, or would be after a real run.
func IsSuccess(status string) bool {
	return status == reconciler.StatusCommitted || status == reconciler.StatusValid || status == reconciler.StatusSkipped
}

// describeCommit returns the result of a move whose last transaction has committed.
func describeCommit(committed *nerovav1.Result) *nerovav1.ImportResult {
	result := &nerovav1.ImportResult{
		Status: reconciler.StatusCommitted, Action: committed.Action, Position: committed.Position,
	}
	switch committed.Action {
	case custody.ActionOffered.String(), custody.ActionRequested.String(), custody.ActionCorrectionProposed.String():
		result.Status = reconciler.StatusWaiting
	}
	return result
}

// findSentResult returns the result of this import's last transaction for move, or nil.
func (c *containerImport) findSentResult(move *resolver.Move) (sent *nerovav1.ImportResult) {
	for _, fact := range move.Facts {
		sent = cmp.Or(sent, c.sentResults[fact.ID])
	}
	return sent
}

// failRows finishes the container with status, except for the rows whose operations have been sent or stored. Such a
// row is a success only if a plan has found its move reconciled, since a move can need several transactions.
func (c *containerImport) failRows(status, reason string) {
	cause := strings.TrimPrefix(reason, stopPrefix)
	if c.index != nil && c.operation != nil && c.operation == c.index.storedPending {
		c.setSentResult(c.operation, reconciler.NewResult(reconciler.StatusPending, "",
			"the next import of the container completes its stored operation; the import stopped: %s", cause))
	}
	isReconciled := map[string]bool{}
	for _, outcome := range c.outcomes {
		for _, fact := range outcome.Move.Facts {
			isReconciled[fact.ID] = IsSuccess(outcome.Result.Status)
		}
	}
	for _, move := range c.moves {
		for _, fact := range move.Facts {
			c.sentResults[fact.ID] = c.findSentResult(move)
		}
	}
	failure := &nerovav1.ImportResult{Container: c.number, Status: status, Reason: reason}
	for _, next := range c.rows {
		sent := c.sentResults[next.fact.ID]
		switch {
		case !IsSuccess(sent.GetStatus()) || isReconciled[next.fact.ID] || IsSuccess(next.plannedResult.GetStatus()):
		case c.request.DryRun:
			sent = nil
		default:
			sent = reconciler.NewResult(reconciler.StatusPending, "",
				"%s has committed, but the row can need a further operation; the import stopped: %s", sent.Position, cause)
		}
		next.plannedResult = proto.CloneOf(cmp.Or(sent, failure))
	}
	if c.resumedResults = nil; len(c.rows) == 0 {
		c.resumedResults = append(c.resumedResults, failure)
	}
	c.finishImport()
}

// storeOutcomes writes outcomes to the index and to the moves' records until the update is full, and plans their
// results.
func (c *containerImport) storeOutcomes(source reader) error {
	entries, rowIndexes := make(map[string]*reconciler.Entry, len(c.index.entries)), map[string][]int{}
	for _, entry := range c.index.entries {
		entries[entry.Fact.ID] = entry
	}
	for index, next := range c.rows {
		if next.result == nil {
			rowIndexes[next.fact.ID] = append(rowIndexes[next.fact.ID], index)
		}
	}
	for ; len(c.outcomes) > 0; c.outcomes = c.outcomes[1:] {
		if c.isUpdateFull() {
			return errUpdateFull
		}
		outcome := &c.outcomes[0]
		if err := c.updateMoveRecord(source, outcome, entries); err != nil {
			return err
		}
		move, result := outcome.Move, c.describeOutcome(outcome)
		wasWaiting, latest := updateProgress(outcome, entries, rowIndexes), entries[move.Latest.ID]
		if latest.Progress == reconciler.ProgressWaiting && result.Code != "" && move.Hold == nil &&
			!strings.Contains(result.Reason, "nerova import resolve") {
			result.Reason += "; if the row is wrong, run " + resolver.FormatCommand(move.Latest, "--discard")
		}
		if isRequested := c.setRowResults(move, result, rowIndexes); !isRequested &&
			(wasWaiting || result.Status != reconciler.StatusSkipped) {
			result.File, result.Line, result.Segment = latest.File, latest.Line, latest.Segment
			result.Container, result.Fact = c.number, latest.Fact.ID
			c.resumedResults = append(c.resumedResults, result)
		}
	}
	c.isLastUpdate = true
	return nil
}

// describeOutcome returns the result of outcome, which for a reconciled move is that of this import's transaction.
func (c *containerImport) describeOutcome(outcome *reconciler.Outcome) *nerovav1.ImportResult {
	result, sent := proto.CloneOf(outcome.Result), c.findSentResult(outcome.Move)
	if sent != nil && result.Status == reconciler.StatusSkipped {
		result = &nerovav1.ImportResult{Status: reconciler.StatusCommitted, Action: sent.Action, Position: sent.Position}
	}
	if sent != nil && c.request.DryRun {
		if result.Position = ""; result.Status == reconciler.StatusCommitted {
			result.Status = reconciler.StatusValid
		}
	}
	return result
}

// updateProgress stores whether the move of outcome must be planned again. A move stays listed until it is reconciled.
// A rejected CSV row is not listed, because its sender can correct it, and must not have it run unexpectedly.
// So it stays rejected whatever becomes of the other facts of its move, until a request has it.
func updateProgress(
	outcome *reconciler.Outcome, entries map[string]*reconciler.Entry, rowIndexes map[string][]int,
) (wasWaiting bool) {
	move, status := outcome.Move, outcome.Result.Status
	wasWaiting = slices.ContainsFunc(move.Facts, func(fact *resolver.Fact) bool {
		return entries[fact.ID].Progress == reconciler.ProgressWaiting
	})
	progress := reconciler.ProgressRejected
	switch {
	case IsSuccess(status):
		progress = reconciler.ProgressDone
	case outcome.IsFinal:
	case status == reconciler.StatusWaiting || wasWaiting || move.Latest.IsMessage():
		progress = reconciler.ProgressWaiting
	}
	for _, fact := range move.Facts {
		entry := entries[fact.ID]
		isUnrepeatedRow := !fact.IsMessage() && fact.Legacy == "" && rowIndexes[fact.ID] == nil
		switch {
		case isUnrepeatedRow && entry.Progress == reconciler.ProgressRejected && (fact != move.Latest || !IsSuccess(status)):
		case isUnrepeatedRow && entry.Progress == reconciler.ProgressDone && fact != move.Latest:
		default:
			entry.Progress = progress
		}
	}
	return wasWaiting
}

// setRowResults gives result to the request's rows about move, and reports whether there are any. A success goes only
// to the row of the latest fact, or else to the last row.
func (c *containerImport) setRowResults(
	move *resolver.Move, result *nerovav1.ImportResult, rowIndexes map[string][]int,
) (isRequested bool) {
	decidingIndex := -1
	for _, fact := range move.Facts {
		if indexes := rowIndexes[fact.ID]; indexes != nil {
			decidingIndex = max(decidingIndex, indexes[0])
		}
	}
	if indexes := rowIndexes[move.Latest.ID]; indexes != nil {
		decidingIndex = indexes[0]
	}
	for _, fact := range move.Facts {
		for _, index := range rowIndexes[fact.ID] {
			own := proto.CloneOf(result)
			c.rows[index].plannedResult = own
			if IsSuccess(own.Status) && index != decidingIndex {
				own.Status = reconciler.StatusSkipped
			}
			switch {
			case IsSuccess(own.Status) && fact.Decision.IsDiscarded && !move.IsCancelled:
				own.Reason = "the row is discarded, but " + move.Latest.ID + " still states the move"
				if own.Status == reconciler.StatusSkipped {
					own.Code = codeDiscarded
				}
			case own.Status != reconciler.StatusSkipped:
			case fact.Decision.IsDiscarded:
				own.Code = codeDiscarded
				own.Reason = "the row is discarded; to undo that, run " + resolver.FormatCommand(fact, "--apply")
			case slices.Contains(move.Superseded, fact):
				own.Code, own.Reason = reconciler.CodeSuperseded, "the row is superseded by "+move.Latest.ID
				if !fact.IsMessage() {
					own.Reason += "; to restore its values, run " + resolver.FormatCommand(fact, "--after "+move.Latest.ID)
				}
			}
		}
	}
	return decidingIndex >= 0
}

// updateMoveRecord adds the record of a move that has reached the ledger to the update, if it has changed.
func (c *containerImport) updateMoveRecord(
	source reader, outcome *reconciler.Outcome, entries map[string]*reconciler.Entry,
) error {
	move, result, anchor := outcome.Move, outcome.Result, outcome.Anchor
	newFacts := slices.DeleteFunc(slices.Clone(move.Facts), func(fact *resolver.Fact) bool {
		return entries[fact.ID].Progress == reconciler.ProgressDone || fact.Decision.IsDiscarded
	})
	position := anchor.Binding.Position
	if move.IsCopy {
		position = result.Position
	}
	if position == "" || move.Hold != nil || (len(newFacts) == 0 && c.request.Resolve == "") {
		return nil
	}
	stored, err := source.Query.GetRecord(KeyPrefix + anchor.Fact.ID)
	var previous moveRecord
	if err == nil && stored.Version != 0 && json.Unmarshal(stored.Value, &previous) != nil {
		err = newRecordError(stored.Key)
	}
	columns := map[string]string{}
	addCells := func(fact *resolver.Fact) {
		cells, readErr := c.readCells(source, fact.ID)
		for _, cell := range cells {
			columns[cell.GetName()] = cell.GetValue()
		}
		err = cmp.Or(err, readErr)
	}
	slices.SortFunc(newFacts, func(left, right *resolver.Fact) int {
		return cmp.Or(cmp.Compare(left.IssueTime, right.IssueTime), left.Sequence-right.Sequence)
	})
	for _, fact := range newFacts {
		addCells(fact)
	}
	maps.Copy(columns, previous.Columns)
	addCells(move.Latest)
	record := newMoveRecord(c.number, move, entries[move.Latest.ID], result)
	record.Position, record.Columns = position, columns
	value := encodeJSON(record)
	if len(value) > records.MaxValueBytes {
		return containerError{fmt.Errorf("record %s has %d bytes, limit %d", stored.Key, len(value), records.MaxValueBytes)}
	}
	if stored.Version != 0 && !maps.Equal(columns, previous.Columns) && c.findSentResult(move) == nil {
		c.sentResults[anchor.Fact.ID] = &nerovav1.ImportResult{
			Status: reconciler.StatusPending, Action: actionUpdated, Position: record.Position,
		}
	}
	if !c.request.DryRun && !bytes.Equal(value, stored.Value) {
		c.update.Puts = append(c.update.Puts, &nerovav1.Put{Key: stored.Key, Value: value})
	}
	return err
}

func newMoveRecord(
	container string, move *resolver.Move, latest *reconciler.Entry, result *nerovav1.ImportResult,
) *moveRecord {
	record := &moveRecord{
		Format: moveFormat, File: latest.File, Line: latest.Line, Segment: latest.Segment, Container: container,
		Status: reconciler.StatusCommitted, Action: result.Action, Shared: reconciler.NewArguments(container, &move.Values),
	}
	record.Shared.To, record.Shared.Company = move.Receiver, move.Operator
	if !IsSuccess(result.Status) {
		record.Status, record.Code, record.Reason = result.Status, result.Code, result.Reason
	}
	if fact := &latest.Fact; fact.IsMessage() {
		record.Report = &nerovav1.ImportReport{
			Function: fact.Function, IssueTime: fact.IssueTime, Document: fact.Document,
			PreviousDocument: fact.PreviousDocument, OperatorCode: fact.OperatorCode,
		}
	}
	return record
}

func (r *row) describeResult() *nerovav1.ImportResult {
	r.result.Line, r.result.Segment, r.result.Fact = r.GetLine(), r.GetSegment(), r.fact.ID
	r.result.Container = cmp.Or(r.container, r.GetShared().GetContainer())
	return r.result
}

// summarizeRows sets the status and the counts of response.
func summarizeRows(response *nerovav1.ImportResponse) {
	response.Status = nerovav1.Status_COMMITTED
	for _, result := range response.Rows {
		switch result.Status {
		case reconciler.StatusCommitted:
			response.CommittedCount++
		case reconciler.StatusWaiting, reconciler.StatusPending:
			response.Status = nerovav1.Status_PENDING
		case reconciler.StatusInvalid, reconciler.StatusRejected, reconciler.StatusFailed:
			response.RejectedCount++
		}
	}
	if response.RejectedCount > 0 {
		response.Status = nerovav1.Status_REJECTED
	}
}
