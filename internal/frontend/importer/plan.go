package importer

import (
	"cmp"
	"slices"
	"strings"
	"time"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/frontend/importfile"
)

const batchAdvice = "if it is a new move, give it an event_time with a time of day, or import it with --batch NAME"

const secondReportAdvice = "if it is another move, import its message alone with --batch NAME"

// waitingCodes are the rejections of a report that a later entry can remove.
var waitingCodes = []string{custody.CodeUnknownContainer, custody.CodeNotHolder, custody.CodeOfferOpen}

// step is what one statement needs next.
type step struct {
	// result is a prediction if there is a transaction.
	result      *nerovav1.ImportResult
	transaction *nerovav1.Transaction
	// requestID, unless empty, is the id under which transaction is a request of its own.
	requestID string
	// update, unless nil, is the next private write: one precedes transaction, and one follows it.
	update *nerovav1.Update
	// isNewMove means that the entry of transaction becomes the statement's move. position is that of any other.
	isNewMove bool
	position  string
	// keepsRecord leaves the move's record as it is, because the statement may concern another move or be outdated.
	keepsRecord bool
	// updatedRecord, unless nil, replaces the move's record although keepsRecord is set. It has other reports.
	updatedRecord *moveRecord
	// rejectedStep, unless nil, would send the transaction whose rejection result predicts.
	rejectedStep *step
	// hasIntent means that the first update has made the move's record PENDING. previousStatus is its status before.
	hasIntent      bool
	previousStatus string
	// isPreliminary means that the statement needs another step after transaction.
	isPreliminary bool
	// startsRoute means that no other move on the statement's route has committed.
	startsRoute bool
	// delaysLaterReports means that the statement is a transfer that waits. A departure whose arrival is missing delays
	// nothing, because that arrival may never be reported.
	delaysLaterReports bool
}

// refuse returns a step that rejects the statement and writes nothing.
func refuse(code, format string, values ...any) *step {
	return &step{result: newResult(StatusRejected, code, format, values...), keepsRecord: true}
}

// planStep returns the step that brings the ledger to what the statement says.
func (p *planner) planStep() (*step, error) {
	if refusal := p.checkReport(); refusal != nil {
		return refusal, nil
	}
	move, isRecorded := p.findMove()
	if move == nil {
		switch lost, err := p.findEntryWithLostRecord(); {
		case err != nil:
			return nil, err
		case p.batch == "":
			move = lost
		case lost != nil && !p.isRetry():
			return refuse(codeAmbiguousRow, "the row equals the move %s, whose record a restore may have lost"+retryAdvice,
				p.formatPosition(lost.Index)), nil
		}
	}
	if doubt, err := p.describeRereadDoubt(move, isRecorded); err != nil {
		return nil, err
	} else if doubt != "" {
		switch record, err := p.readEntryRecord(move); {
		case err != nil:
			return nil, err
		case p.batch != "" && !record.exists():
			move = nil
		case !p.isRetry():
			return refuse(codeAmbiguousRow, "the row may be the move %s, but %s; add --retry-rejected to correct that "+
				"move, or --batch with a new name to record a new one", p.formatPosition(move.Index), doubt), nil
		}
	}
	if !p.record.exists() && p.isDated() {
		if record, err := p.findRecordWithOtherKey(move); err != nil {
			return nil, err
		} else if !isStanding(move) && p.isNewMoveAtFormerTime(record) {
			move = nil
		} else if record.exists() {
			p.key, p.record = record.key, record
			return p.planStep()
		}
	}
	if planned, err := p.planPendingStep(move); planned != nil || err != nil {
		return planned, err
	}
	if move == nil && p.Mode == importfile.ModeRegister {
		if planned, err := p.planRegistration(); planned != nil || err != nil {
			return planned, err
		}
	}
	if refusal, err := p.checkLateOriginal(); refusal != nil || err != nil {
		return refusal, err
	}
	misplacement := p.findMisplacement(move)
	switch {
	case p.isAmendment() && move == nil && !p.hasOriginal():
		return &step{result: p.describeUnassignedAmendment(), keepsRecord: true}, nil
	case p.isCancellation():
		return p.planCancellation(move)
	case move == nil:
		if refusal, err := p.checkLateReissue(); refusal != nil || err != nil {
			return refusal, err
		}
		return p.planUnmatchedRow()
	case misplacement != nil:
		return refuse(custody.CodeStaleEvent, "the move %s is in a custody that the earlier load %s has ended; "+
			"retract it, and import the row again with --retry-rejected",
			p.formatPosition(move.Index), p.formatPosition(misplacement.Index)), nil
	case !isStanding(move) && p.hasOtherReceiver(move, p.Shared, p.Report):
		p.completeChange(move)
		return p.planNewMove()
	case !isStanding(move) || p.findAnnulment(move) != nil:
		return p.planWithdrawnMove(move)
	case p.mayBeOtherEvent(move):
		return p.planOtherEvent(move, isRecorded)
	case p.hasUnknownNewOperator():
		return &step{result: p.rejectUnknownOperator(), keepsRecord: true}, nil
	case p.hasOtherReceiver(move, p.Shared, p.Report):
		return p.planOtherReceiver(move, isRecorded)
	case p.canFollow(move) && p.batch != "" && !isRecorded:
		return p.planNewMove()
	case p.canFollow(move) && p.Report != nil:
		return refuse(codeAmbiguousRow, "the report equals the move %s, but the container has moved since; "+
			secondReportAdvice, p.formatPosition(move.Index)), nil
	case p.canFollow(move):
		return refuse(codeAmbiguousRow, "the row equals the move %s, but the container has moved since; "+batchAdvice,
			p.formatPosition(move.Index)), nil
	case move.State == custody.StateOpen && p.isAnswerTo(move):
		return p.planNewMove()
	case move.State == custody.StateOpen:
		position := p.formatPosition(move.Index)
		return &step{result: describeCommit(move.Output.Action.String(), position), position: position}, nil
	}
	return p.planCorrection(move)
}

// checkReport refuses an EDIFACT report that must not run, and combines any other with the earlier ones.
func (p *planner) checkReport() *step {
	switch record := p.record; {
	case p.Report == nil:
	case !p.source.Clock.Config.HasRuleVersion(consortium.RuleVersion2):
		return refuse(codeRuleVersion,
			"EDIFACT needs rule version 2, which has receivers' reports and encrypts details")
	case record.Report != nil && p.mayBeOtherMove(record.Report) && !p.isRetry():
		return refuse(codeAmbiguousRow, "no time of day tells the report from %s; "+secondReportAdvice,
			formatSource(record.File, record.Line, record.Segment))
	case !p.isRetry() && p.isOriginalOfMisappliedChange():
		return refuse(codeAmbiguousRow, "a change with the report's document number arrived first, and was applied to "+
			"another move; restore that move with \"nerova container correct\", and import both messages with --batch NAME")
	case !p.isRetry() && p.hasUnorderedReports():
		return refuse(codeAmbiguousRow, "only one of two reports about the move has an issue time with a UTC offset, "+
			"so either can be the later; add --retry-rejected to run them in the order of their arrival")
	case !p.combineReports():
		later := formatSource(record.File, record.Line, record.Segment)
		if !p.hasRequestRow() && record.Status == StatusCommitted {
			// A concurrent import has run the later report without this one, which now leaves the waiting list.
			return &step{result: newResult(StatusSkipped, "", "is replaced by %s", later), keepsRecord: true}
		}
		relation := "is later"
		if compareIssueTimes(p.Report, record.Report, &p.event) == 0 {
			relation = "has the same issue time, and can be the later report"
		}
		refusal := refuse(codeSuperseded, "the %s in %s %s"+retryAdvice, record.Report.Function, later, relation)
		// A late cancellation and a late original can each add nothing, but together they are a reissue.
		if record.Status != StatusPending && len(p.newReports) > 0 {
			refusal.updatedRecord = new(*record)
			refusal.updatedRecord.Reports = listStoredReports(p.allReports)
		}
		return refusal
	}
	return nil
}

// describeUnassignedAmendment returns the result of an amendment that matches no move, or several.
func (p *planner) describeUnassignedAmendment() *nerovav1.ImportResult {
	function := p.Report.Function
	switch {
	case p.candidateCount < 2:
		return newResult(StatusWaiting, codeMissingMove, "the report that this %s concerns has not arrived", function)
	case p.isCancellation():
		return newResult(StatusWaiting, codeAmbiguousRow, "the cancellation matches %d moves; unless its original is "+
			"still missing, retract or reverse the right move, and delete the record under %s%s/",
			p.candidateCount, WaitingPrefix, p.container)
	}
	return newResult(StatusWaiting, codeAmbiguousRow, "the %s matches %d moves; unless its original is still missing, "+
		"give the right move the event time %s with \"nerova container correct\", and run \"nerova import --waiting\"",
		function, p.candidateCount, p.Shared.EventTime)
}

// hasOriginal reports whether an amendment need not wait for the report that it amends.
func (p *planner) hasOriginal() bool {
	return p.record.exists() || p.findOriginal() != nil || p.isRetry()
}

// findAnnulment returns the annulment of the claim under which move happened, or nil.
func (p *planner) findAnnulment(move *custody.Record) *custody.Record {
	return p.findNewest(func(entry *custody.Record) bool {
		return entry.Index > move.Index && entry.Output.Action == custody.ActionAnnulled
	})
}

// followsCancellation reports whether the statement is a report that was cancelled and then sent again.
func (p *planner) followsCancellation() bool {
	return p.Report != nil && p.record.Report.GetFunction() == importfile.FunctionCancellation
}

func (p *planner) planWithdrawnMove(move *custody.Record) (*step, error) {
	if refusal, err := p.checkChangeOfReissue(move); refusal != nil || err != nil {
		return refusal, err
	}
	if p.isRetry() || p.followsCancellation() || (p.Report != nil && move.State == custody.StateExpired) {
		return p.planNewMove()
	}
	state := string(move.State)
	if isStanding(move) {
		state = custody.ActionAnnulled.String()
	}
	return refuse(state, "its entry %s is %s"+retryAdvice, p.formatPosition(move.Index), state), nil
}

// canRunNow reports whether the present holder allows the statement to be a new move.
func (p *planner) canRunNow() bool {
	return p.dryRun.Container.Holder == p.company || (p.Mode == importfile.ModeMovement && p.event.IsArrival())
}

// canFollow reports whether the statement can be a second move like move, such as the next voyage, as well as a copy.
// Only a container's last row says where it is now.
func (p *planner) canFollow(move *custody.Record) bool {
	isRepeatedReport := p.Report != nil && (!p.isDateOnlyOriginal() || !p.isNewReport || p.followsCancellation())
	if p.Mode == importfile.ModeRegister || isRepeatedReport || p.hasTimeOfDay() || !p.isLastInFile || !p.canRunNow() {
		return false
	}
	latest := p.getCustody().LatestMove
	if p.Mode == importfile.ModeHandoff {
		latest = p.getCustody().HolderChange
	}
	return latest.Index > move.Index && latest.GetEffectiveTime() < p.getEndTime()
}

// planNewMove sends a statement of which the ledger has no entry, unless that could repeat an old move.
func (p *planner) planNewMove() (*step, error) {
	if transfer := p.findLaterTransfer(); transfer != nil {
		return p.planLateMovement(transfer)
	}
	isRouteUsed := p.routeRecord.key != p.key &&
		(p.routeRecord.hasCommittedEntry() || p.findRecordedEntry(p.routeRecord) != nil)
	if refusal := p.checkRepetition(isRouteUsed); refusal != nil {
		return refusal, nil
	}
	container := &p.dryRun.Container
	earliestTime := p.dryRun.GetEarliestTime()
	if p.Mode != importfile.ModeRegister && p.isDated() && p.event.Time.UnixMilli < earliestTime {
		if proposal := p.findTransferProposal(); proposal != nil && p.Report != nil {
			return p.awaitEntry(proposal), nil
		}
		return &step{result: newResult(StatusRejected, custody.CodeStaleEvent,
			"the event time is before %s received the container in %s",
			container.Holder, p.formatPosition(container.HolderIndex))}, nil
	}
	if planned := p.checkOrder(); planned != nil {
		return planned, nil
	}
	arguments := copyEventFields(p.Shared)
	kind, obstacle := p.chooseOperation(arguments)
	if obstacle != nil {
		return &step{result: obstacle, delaysLaterReports: obstacle.Status == StatusWaiting}, nil
	}
	if kind == custody.KindHandoff {
		if refusal := p.checkLaterMovements(); refusal != nil {
			return refusal, nil
		}
	}
	if kind != custody.KindRegister && container.Version != 0 {
		arguments.ExpectedVersion = new(container.Version)
	}
	planned, err := p.predictStep(kind, arguments)
	if err != nil {
		return nil, err
	}
	planned.isNewMove, planned.startsRoute = true, !isRouteUsed
	switch result := planned.result; {
	case p.Report != nil && slices.Contains(waitingCodes, result.Code):
		result.Status = StatusWaiting
		planned.delaysLaterReports = p.event.IsArrival() || result.Code == custody.CodeOfferOpen
	case p.Mode == importfile.ModeMovement && result.Code == custody.CodeUnknownContainer:
		result.Reason += "; its owner registers it, as with --mode register"
	}
	return planned, nil
}

// checkRepetition refuses a CSV row that the custody rules cannot tell from an old move.
func (p *planner) checkRepetition(isRouteUsed bool) *step {
	record, version := p.record, p.dryRun.Container.Version
	earlier := formatSource(p.routeRecord.File, p.routeRecord.Line, 0)
	switch receipt := p.getCustody().HolderChange; {
	// A container at version 1 has never moved.
	case p.computeRouteKey() == "" || !p.canRunNow() || version <= 1:
	case record.exists() && record.ContainerVersion != version && !p.isRetry():
		return refuse(codeStaleRow,
			"an earlier import did not commit this row (%s), and the container has changed since"+retryAdvice,
			cmp.Or(record.Reason, "it was interrupted"))
	case !isRouteUsed || (p.Mode == importfile.ModeHandoff && receipt.Output.Action == custody.ActionRegistered):
	case !p.isDated():
		return refuse(codeAmbiguousRow, "the row may be a changed copy of %s; "+batchAdvice, earlier)
	case p.event.Time.UnixMilli <= receipt.GetEffectiveTime():
		return refuse(codeAmbiguousRow, "the event_time is not after %s, when the container was last received (%s), "+
			"so the row may correct an imported move such as %s; correct that handoff instead, or if this is a new "+
			"move, import the row alone with --batch NAME",
			time.UnixMilli(receipt.GetEffectiveTime()).UTC().Format(time.RFC3339),
			p.formatPosition(receipt.Index), earlier)
	}
	return nil
}

// chooseOperation returns the operation that records the statement's move, and adds its other party to arguments.
func (p *planner) chooseOperation(arguments *nerovav1.CustodyOperation) (custody.Kind, *nerovav1.ImportResult) {
	isHolder, operator := p.dryRun.Container.Holder == p.company, p.findOperator(p.Shared, p.Report)
	isReportOf := func(eventType string) bool { return p.Report != nil && p.event.Type == eventType }
	switch {
	case p.Mode == importfile.ModeRegister:
		arguments.AsMarked = p.Shared.AsMarked
		return custody.KindRegister, nil
	case p.Mode == importfile.ModeHandoff:
		arguments.To = p.Shared.To
		return custody.KindHandoff, nil
	case isReportOf("DISC") && !p.isRetry() && p.findUnendedArrival() != nil:
		return 0, newResult(StatusWaiting, codeMissingMove,
			"the ledger has no departure since the arrival %s"+retryAdvice,
			p.formatPosition(p.findUnendedArrival().Index))
	case isReportOf("LOAD") && isHolder && operator != p.company:
		return p.chooseLoadOperation(arguments, operator)
	case !isHolder && (p.event.IsArrival() || (isReportOf("LOAD") && operator == p.company)):
		if isReportOf("DISC") && !p.isRetry() {
			arguments.Company = operator
		}
		return custody.KindReceive, nil
	}
	return custody.KindMovement, nil
}

// chooseLoadOperation hands a loaded container to its operator. Without a name for that, it returns the container only
// to an owner that brought it.
func (p *planner) chooseLoadOperation(
	arguments *nerovav1.CustodyOperation, operator string,
) (custody.Kind, *nerovav1.ImportResult) {
	receiver := cmp.Or(operator, strings.ToLower(p.Shared.To))
	giver, _ := p.getCustody().HolderChange.GetParties()
	if owner := custody.FindPrefixOwner(p.source.Clock.Config, p.container); owner == giver || owner == p.company {
		receiver = cmp.Or(receiver, owner)
	}
	switch receiver {
	case "":
		return 0, p.rejectUnknownOperator()
	case p.company:
		return custody.KindMovement, nil
	}
	arguments.To = receiver
	return custody.KindHandoff, nil
}

// predictStep runs an operation on the dry run. One that the contract rejects is not submitted, so that a wrong file
// does not put its mistakes on the shared chain.
func (p *planner) predictStep(kind custody.Kind, arguments *nerovav1.CustodyOperation) (*step, error) {
	payload, err := p.node.EncodeOperation(kind, arguments)
	if err != nil {
		return &step{result: newResult(StatusInvalid, "", "%v", err), keepsRecord: true}, nil
	}
	if custody.NeedsRuleVersion2(payload) && !p.source.Clock.Config.HasRuleVersion(consortium.RuleVersion2) {
		return refuse(codeRuleVersion, "the row needs a %s that rule version 1 cannot express", kind), nil
	}
	transaction := nerovav1.NewCustodyTransaction(kind.String(), arguments)
	err = cmp.Or(p.node.AuthorizeWrite(transaction), p.checkScope(kind))
	if p.isAmendment() {
		err = cmp.Or(err, p.findOriginal().checkScope(kind))
	}
	if err != nil {
		return &step{result: newResult(StatusFailed, "", "%v", err), keepsRecord: true}, nil
	}
	var requestID string
	if kind == custody.KindCorrect {
		requestID = p.computeCorrectionID(arguments.Reference, payload)
	}
	action, outcome, err := p.dryRun.Apply(p.company, payload)
	if !outcome.IsCommitted() {
		result := newResult(StatusRejected, outcome.Code, "%s", outcome.Reason)
		return &step{result: result, rejectedStep: &step{result: result, transaction: transaction, requestID: requestID}}, err
	}
	return &step{result: describeCommit(action.String(), ""), transaction: transaction, requestID: requestID}, err
}
