package importer

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/reflect/protoreflect"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/frontend/importfile"
)

// eventField is a field of CustodyOperation, with its value in an event as comparable text.
type eventField struct {
	name    protoreflect.Name
	getText func(*custody.Event) string
}

var eventFields = []eventField{
	{"event_type", func(event *custody.Event) string { return event.Type }},
	{"event_time", func(event *custody.Event) string {
		if event.Time.IsZero() {
			return ""
		}
		return event.Time.ToTime().UTC().Format(time.RFC3339Nano)
	}},
	{"location", func(event *custody.Event) string { return event.Location }},
	{"load", func(event *custody.Event) string { return [...]string{"", "laden", "empty"}[event.Load] }},
	{"seals", func(event *custody.Event) string { return FormatSeals(event.Seals) }},
	{"remark", func(event *custody.Event) string { return event.Remark }},
	{"outside_party", func(event *custody.Event) string { return event.OutsideParty }},
	{"vessel", func(event *custody.Event) string { return event.Vessel }},
	{"voyage", func(event *custody.Event) string { return event.Voyage }},
	{"facility", func(event *custody.Event) string { return event.Facility }},
}

// FormatSeals returns the same text for the same seals in any order.
func FormatSeals(seals []string) string {
	return strings.Join(slices.Sorted(slices.Values(seals)), ", ")
}

// listDifferences returns the fields in which actual is not what stated says. An empty field says nothing, unless
// isComplete is set.
func listDifferences(stated, actual *custody.Event, isComplete bool) (fields []eventField) {
	for _, field := range eventFields {
		if text := field.getText(stated); (text != "" || isComplete) && text != field.getText(actual) {
			fields = append(fields, field)
		}
	}
	return fields
}

// listStatedDifferences returns the fields in which actual is not what the statement says. A time that has lost its
// seconds says nothing about them.
func (p *planner) listStatedDifferences(actual *custody.Event) []eventField {
	return slices.DeleteFunc(listDifferences(&p.event, actual, true), func(field eventField) bool {
		if field.name == "event_time" && isTruncation(p.event.Time.ToTime(), actual.Time.ToTime()) {
			return true
		}
		return field.getText(&p.event) == "" && p.Report.GetFunction() != importfile.FunctionReplacement &&
			!slices.Contains(p.Shared.ClearFields, string(field.name))
	})
}

// planCorrection compares the statement with move, which has happened.
func (p *planner) planCorrection(move *custody.Record) (*step, error) {
	if p.Report != nil && p.isOwn(move) {
		// A report that has run before must not undo a later correction of the move.
		report, sum := p.sumReports(p.pendingReports)
		sum.ClearFields = append(sum.ClearFields, p.listFieldsToClear(&move.Event)...)
		p.setFields(report, sum)
	}
	position, fields := p.formatPosition(move.Index), p.listStatedDifferences(&move.Event)
	switch reversal, proposal := p.findObsoleteReversal(move), p.findContradictedProposal(move); {
	case reversal != nil:
		return p.withdrawProposal(reversal)
	case proposal != nil && p.mayWithdrawProposal(move, proposal):
		return p.withdrawProposal(proposal)
	case proposal != nil:
		return refuse(codeSuperseded, "the open correction %s replaces the row's value"+retryAdvice,
			p.formatPosition(proposal.Index)), nil
	case len(fields) == 0:
		return p.planAgreedMove(move), nil
	case p.Mode == importfile.ModeMovement && !p.isOwn(move) && p.dryRun.Container.Holder == p.company:
		// The holder's own findings, such as damage at a discharge, need no other company's consent.
		return p.planNewMove()
	case !move.EventAccess.IsReadable():
		return refuse(codeDiffers, "this company cannot read the details of %s to compare them", position), nil
	case hasLostZeros(p.event.Seals, move.Event.Seals) && p.Report == nil && !p.isRetry():
		return refuse(codeDiffers, "%s, so a spreadsheet may have dropped leading zeros"+retryAdvice,
			p.describeDifferences(move, fields)), nil
	}
	target := p.findCorrectionTarget(move)
	if planned := p.checkEarlierCorrections(move, target, fields); planned != nil {
		return planned, nil
	}
	arguments := p.newCorrection(target)
	stated, corrected := p.Shared.ProtoReflect(), arguments.ProtoReflect()
	for _, field := range fields {
		if descriptor := stated.Descriptor().Fields().ByName(field.name); stated.Has(descriptor) {
			corrected.Set(descriptor, stated.Get(descriptor))
		} else {
			arguments.ClearFields = append(arguments.ClearFields, string(field.name))
		}
	}
	if target != move {
		arguments.EventType = move.Event.Type // It selects the offer's event instead of the acceptance's.
	}
	return p.predictAmendment(move, custody.KindCorrect, arguments)
}

func hasLostZeros(statedSeals, actualSeals []string) bool {
	return slices.ContainsFunc(actualSeals, func(seal string) bool {
		return !slices.Contains(statedSeals, seal) && slices.Contains(statedSeals, strings.TrimLeft(seal, "0"))
	})
}

func (p *planner) describeDifferences(move *custody.Record, fields []eventField) string {
	var parts []string
	for _, field := range fields {
		parts = append(parts, fmt.Sprintf("%s %.80q", field.name, field.getText(&move.Event)))
	}
	return p.formatPosition(move.Index) + " has " + strings.Join(parts, " and ")
}

// planAgreedMove handles a move whose shared fields are those of the statement.
func (p *planner) planAgreedMove(move *custody.Record) *step {
	position := p.formatPosition(move.Index)
	result := &nerovav1.ImportResult{Status: StatusSkipped, Action: move.Output.Action.String(), Position: position}
	if _, isChanged := p.record.mergeCells(p.listCells()); isChanged && p.record.exists() {
		result.Status, result.Action = StatusCommitted, actionUpdated
	}
	return &step{result: result, position: position}
}

// findObsoleteReversal returns the open reversal of a report that the statement has replaced, or nil.
func (p *planner) findObsoleteReversal(move *custody.Record) *custody.Record {
	reversal := p.findReversalProposal(move)
	if reversal == nil || reversal.State != custody.StateOpen || reversal.Origin != p.company ||
		(!p.followsCancellation() && !p.hasOtherReceiver(move, p.record.Shared, p.record.Report)) {
		return nil
	}
	return reversal
}

// listContradictedFields returns the fields to which correction gives another value than the statement does.
func (p *planner) listContradictedFields(correction *custody.Record) []eventField {
	operation := &correction.Operation
	return slices.DeleteFunc(p.listStatedDifferences(&operation.Event), func(field eventField) bool {
		return field.getText(&operation.Event) == "" &&
			!slices.Contains(operation.ClearedFields.ListNames(), string(field.name))
	})
}

// isCorrectionOf reports whether entry makes or proposes a correction of target, other than a reversal.
func isCorrectionOf(entry, target *custody.Record) bool {
	return entry.Operation.Kind == custody.KindCorrect && entry.Output.Reference == target.Index &&
		!entry.Operation.Reverse
}

// findContradictedProposal returns an open correction of move by the company that the statement contradicts, or nil.
func (p *planner) findContradictedProposal(move *custody.Record) *custody.Record {
	target := p.findCorrectionTarget(move)
	return p.findNewest(func(entry *custody.Record) bool {
		return isCorrectionOf(entry, target) && entry.State == custody.StateOpen && entry.Origin == p.company &&
			len(p.listContradictedFields(entry)) > 0
	})
}

// mayWithdrawProposal reports whether the statement is newer than proposal. A CSV row is only if it has a value that
// move never had, since it can otherwise be an old file.
func (p *planner) mayWithdrawProposal(move, proposal *custody.Record) bool {
	if p.isRetry() || (p.Report != nil && p.record.Report != nil &&
		(p.isNewReport || p.hasNewValues(p.listContradictedFields(proposal)))) {
		return true
	}
	target := p.findCorrectionTarget(move)
	return slices.ContainsFunc(p.listContradictedFields(proposal), func(field eventField) bool {
		text := field.getText(&p.event)
		return text != field.getText(&move.Event) && p.findNewest(func(entry *custody.Record) bool {
			return (entry == move || isCorrectionOf(entry, target)) && text == field.getText(&entry.Operation.Event)
		}) == nil
	})
}

func (p *planner) withdrawProposal(proposal *custody.Record) (*step, error) {
	arguments := &nerovav1.CustodyOperation{Container: p.container, Reference: p.formatPosition(proposal.Index)}
	planned, err := p.predictStep(custody.KindDeclineCorrection, arguments)
	if err == nil {
		planned.isPreliminary, planned.keepsRecord = planned.transaction != nil, true
	}
	return planned, err
}

// findCorrectionTarget returns the entry that a correction of move must name, which for an offer is its acceptance.
func (p *planner) findCorrectionTarget(move *custody.Record) *custody.Record {
	acceptance := p.findNewest(func(entry *custody.Record) bool {
		return entry.Output.Action == custody.ActionAccepted && entry.Output.Reference == move.Index
	})
	if acceptance != nil {
		return acceptance
	}
	return move
}

func (p *planner) newCorrection(target *custody.Record) *nerovav1.CustodyOperation {
	arguments := &nerovav1.CustodyOperation{Container: p.container, Reference: p.formatPosition(target.Index)}
	switch giver, receiver := target.GetParties(); p.company {
	case giver:
		arguments.Company = receiver
	case receiver:
		arguments.Company = giver
	}
	return arguments
}

// checkEarlierCorrections returns a step if the statement's values of fields have been proposed before, or were the
// move's before. An old file must not undo a correction.
func (p *planner) checkEarlierCorrections(move, target *custody.Record, fields []eventField) *step {
	countStatedValues := func(entry *custody.Record) (count int) {
		operation := &entry.Operation
		for _, field := range fields {
			text := field.getText(&p.event)
			isCleared := slices.Contains(operation.ClearedFields.ListNames(), string(field.name))
			// A report that has run before writes no entry for a field that was empty from the start.
			isInitialValue := operation.Kind != custody.KindCorrect && p.hasStatementRun(field)
			if text == field.getText(&operation.Event) && (text != "" || isCleared || isInitialValue) {
				count++
			}
		}
		return count
	}
	if open := p.findNewest(func(entry *custody.Record) bool {
		return isCorrectionOf(entry, target) && entry.State == custody.StateOpen &&
			countStatedValues(entry) == len(fields)
	}); open != nil {
		return p.awaitProposal(move, open)
	}
	former := p.findNewest(func(entry *custody.Record) bool {
		isOffer := target.Output.Action == custody.ActionAccepted && entry.Index == target.Output.Reference
		isDecided := entry.State == "" || entry.State == custody.StateConfirmed || entry.State == custody.StateDeclined
		return (entry == move || isOffer || (isCorrectionOf(entry, target) && isDecided)) &&
			countStatedValues(entry) > 0
	})
	switch differences := p.describeDifferences(move, fields); {
	case former == nil || p.hasNewValues(fields) || p.isRetry():
		return nil
	case former.State == custody.StateDeclined:
		return refuse(string(former.State), "%s, and the correction %s was declined"+retryAdvice,
			differences, p.formatPosition(former.Index))
	default:
		return refuse(codeSuperseded, "%s, which has replaced the row's value"+retryAdvice, differences)
	}
}

func (p *planner) awaitProposal(move, proposal *custody.Record) *step {
	result := describeCommit(proposal.Output.Action.String(), p.formatPosition(proposal.Index))
	return &step{result: result, position: p.formatPosition(move.Index)}
}

// predictAmendment is predictStep for an operation that changes or withdraws move.
func (p *planner) predictAmendment(
	move *custody.Record, kind custody.Kind, arguments *nerovav1.CustodyOperation,
) (*step, error) {
	planned, err := p.predictStep(kind, arguments)
	if err != nil {
		return nil, err
	}
	planned.position, planned.keepsRecord = p.formatPosition(move.Index), planned.transaction == nil
	if planned.rejectedStep != nil && p.hasPendingAmendment(move) {
		return p.settlePendingAmendment(planned), nil
	}
	return planned, nil
}

func (p *planner) findReversalProposal(move *custody.Record) *custody.Record {
	target := p.findCorrectionTarget(move)
	return p.findNewest(func(entry *custody.Record) bool {
		return entry.Operation.Reverse && entry.Output.Reference == target.Index
	})
}

// planCancellation withdraws move, which may be nil.
func (p *planner) planCancellation(move *custody.Record) (*step, error) {
	if move != nil && !p.isParty(move) && p.mayBeOtherEvent(move) {
		move = nil
	}
	if !isStanding(move) {
		planned := &step{result: newResult(StatusSkipped, "", "the ledger does not have the cancelled move")}
		if move != nil {
			planned.position = p.formatPosition(move.Index)
			planned.result.Reason = fmt.Sprintf("its entry %s is %s", planned.position, move.State)
		}
		return planned, nil
	}
	if refusal, err := p.checkRepeatedCancellation(move); refusal != nil || err != nil {
		return refusal, err
	}
	arguments := p.newCorrection(p.findCorrectionTarget(move))
	switch proposal := p.findReversalProposal(move); {
	case !p.isOwn(move):
		return refuse(custody.CodeNotAuthorized, "%s reported the move %s", move.Origin, arguments.Reference), nil
	case move.State == custody.StateOpen:
		return p.predictAmendment(move, custody.KindCancel,
			&nerovav1.CustodyOperation{Container: p.container, ExpectedVersion: new(p.dryRun.Container.Version)})
	case move.Output.Action == custody.ActionMoved:
		return p.predictAmendment(move, custody.KindRetract, arguments)
	case proposal != nil && proposal.State == custody.StateOpen:
		return p.awaitProposal(move, proposal), nil
	case proposal != nil && proposal.State == custody.StateDeclined && !p.isRetry():
		return refuse(string(proposal.State), "the reversal %s was declined"+retryAdvice,
			p.formatPosition(proposal.Index)), nil
	}
	if refusal := p.checkReversedMovements(move); refusal != nil {
		return refusal, nil
	}
	arguments.Reverse = true
	return p.predictAmendment(move, custody.KindCorrect, arguments)
}
