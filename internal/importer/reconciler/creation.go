package reconciler

import (
	"cmp"
	"slices"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/importer/importfile"
	"github.com/nerova-freight/ledger/internal/importer/resolver"
)

// waitingCodes are the rejections of a message that a missing move explains.
var waitingCodes = []string{custody.CodeUnknownContainer, custody.CodeNotHolder, custody.CodeOfferOpen}

// planCreation sends a move of which the company has no standing entry.
func (t *task) planCreation() {
	if t.Hold != nil {
		t.setHold(t.Hold)
	} else {
		t.createEntry()
	}
	if t.result == nil || t.result.Status != StatusWaiting || isStanding(t.record) || t.Creator.IsAmendment() {
		return
	}
	// A departure whose arrival is missing delays nothing, because that arrival may never be reported.
	isHolder := t.DryRun.Container.Holder == t.Company
	if t.isReportOf("DISC") || (t.isReportOf("LOAD") && isHolder) || (t.isReportOf("GTIN") && !isHolder) {
		t.waitingTransfer = cmp.Or(t.waitingTransfer, t)
	}
}

// runChecks calls checks until one sets the result, and reports whether none has.
func (t *task) runChecks(checks ...func(*task)) bool {
	for _, check := range checks {
		if check(t); t.result != nil {
			return false
		}
	}
	return true
}

func (t *task) createEntry() {
	if !t.isForced() && !t.runChecks((*task).checkWithdrawnEntry, (*task).checkIdentity, (*task).checkStaleRow) {
		return
	}
	t.keepManualCorrections()
	arguments := NewArguments(t.DryRun.Container.Number, &t.Values)
	if transfer := t.findLaterTransfer(); transfer != nil {
		arguments.Reference = t.formatPosition(transfer.Index)
		t.planOperation(t.anchor, purposeCreate, custody.KindMovement, arguments)
		return
	}
	if !t.runChecks((*task).checkEarliestTime, (*task).checkEarlierMoves) {
		return
	}
	kind := t.chooseOperation(arguments)
	if kind == custody.KindHandoff {
		t.checkLaterMovements()
	}
	if t.result != nil {
		return
	}
	version := t.DryRun.Container.Version
	if kind != custody.KindRegister && version != 0 {
		arguments.ExpectedVersion = &version
	}
	if latest := t.getEntry(t.Latest); t.Time.IsZero() && kind != custody.KindRegister {
		latest.AttemptVersion = version + 1
	}
	t.planOperation(t.anchor, purposeCreate, kind, arguments)
	switch result := t.result; {
	case result == nil:
	case (t.Creator.IsMessage() || t.Latest.IsMessage()) && slices.Contains(waitingCodes, result.Code):
		result.Status = StatusWaiting
	case t.Creator.Mode == importfile.ModeMovement && result.Code == custody.CodeUnknownContainer:
		result.Reason += "; its owner registers it, as with --mode register"
	}
	// Only the order of its file dates such a row, so it must not run after the rows that follow it.
	if t.result != nil && t.Time.IsZero() {
		t.AbandonMove(t.Latest.ID, t.result)
	}
}

// isAnnulled reports whether the claim under which the move's entry happened has been annulled.
func (t *task) isAnnulled() bool {
	return t.DryRun.Container.HolderIndex > t.record.Index && t.FindNewest(func(record *custody.Record) bool {
		return record.Index > t.record.Index && record.Output.Action == custody.ActionAnnulled
	}) != nil
}

// checkWithdrawnEntry keeps a move out of the ledger that an operator or another company has withdrawn.
func (t *task) checkWithdrawnEntry() {
	switch record := t.record; {
	case record == nil || t.anchor.Binding.IsWithdrawn:
	case t.isAnnulled():
		t.rejectWithdrawnMove(record, string(custody.StateAnnulled))
	case isStanding(record) || t.hasOtherReceiver() || (record.State == custody.StateExpired && t.Creator.IsMessage()):
	case t.isReversedMovement():
		t.holdUntilApplied(string(record.State), "the reversal %s has withdrawn its entry %s",
			t.formatPosition(record.ChangedBy), t.formatPosition(record.Index))
	default:
		t.rejectWithdrawnMove(record, string(record.State))
	}
}

func (t *task) rejectWithdrawnMove(record *custody.Record, state string) {
	t.holdUntilApplied(state, "its entry %s is %s", t.formatPosition(record.Index), state)
	t.result.Status, t.isFinal = StatusRejected, record.State != custody.StateDeclined
}

// checkIdentity holds a move that may be one that the ledger has, or had.
func (t *task) checkIdentity() {
	isOriginal := func(other *task) bool { return t.sharesFileWith(other) && other.Latest == t.CreationHold.Original }
	switch {
	case t.record != nil && t.anchor.Binding.IsWithdrawn && t.holdForDetachedAmendment((*resolver.Fact).IsCancellation):
	case t.record != nil && (t.CreationHold == nil || t.CreationHold.Original != nil || isStanding(t.record)):
		if !isStanding(t.record) && !t.IsNewMove { // The row can be the copy of a reissue with an entry of its own.
			t.checkSimilarEntries()
		}
	case t.CreationHold != nil && !slices.ContainsFunc(t.tasks, isOriginal):
		if t.setHold(t.CreationHold); t.Latest.Legacy == resolver.LegacyRejected {
			t.result.Status, t.isFinal = StatusRejected, true
		}
	case t.IsNewMove:
	default:
		t.runChecks((*task).checkLostFact, (*task).checkSimilarEntries, (*task).checkRepeatedEvent,
			(*task).checkRecordedInstants)
	}
}

// holdForDetachedAmendment holds a move without a new fact, and reports true, if isCause is true of a held amendment of
// its sender and type. Under an earlier identity rule, that amendment can have had the effect that the move would undo.
func (t *task) holdForDetachedAmendment(isCause func(amendment *resolver.Fact) bool) bool {
	if !t.Latest.IsMessage() || t.isForced() || t.getEntry(t.Latest).Progress == "" {
		return false
	}
	for _, other := range t.tasks {
		for _, fact := range other.Facts {
			if other.Hold != nil && fact.IsAmendment() && !fact.Decision.IsDiscarded && fact.Source == t.Latest.Source &&
				fact.Values.EventType == t.event.Type && isCause(fact) && !t.isAboutOtherMove(fact, other.Hold) {
				t.holdUntilApplied(other.Hold.Code, "the row would undo the held %s %s; restore the source's identity, or run %s",
					fact.Function, fact.ID, resolver.FormatCommand(fact, "--same-as "+t.Latest.ID))
				return true
			}
		}
	}
	return false
}

// isAboutOtherMove reports whether amendment, which has hold, only lacks its own original: the identity rule gives the
// move other amendments, and no fact of the move has the number or the time of this one.
func (t *task) isAboutOtherMove(amendment *resolver.Fact, hold *resolver.Hold) bool {
	return hold.Code == resolver.CodeMissingOriginal && slices.ContainsFunc(t.Facts, (*resolver.Fact).IsAmendment) &&
		!slices.ContainsFunc(t.Facts, func(fact *resolver.Fact) bool {
			return fact.Document == cmp.Or(amendment.PreviousDocument, amendment.Document) ||
				fact.Values.EventTime == amendment.Values.EventTime
		})
}

// checkStaleRow holds an undated row of an earlier import, for which no event time shows that it is outdated.
func (t *task) checkStaleRow() {
	version, attemptVersion := t.DryRun.Container.Version, t.getEntry(t.Latest).AttemptVersion
	if t.record == nil && t.Time.IsZero() && t.Creator.Mode != importfile.ModeRegister &&
		t.DryRun.Container.HasMoved(t.Config) && t.canRunNow() &&
		attemptVersion != version+1 && (attemptVersion != 0 || !t.isRequested) {
		t.holdUntilApplied(CodeStaleRow, "an earlier import did not commit this row, or a recovery has lost its entry, "+
			"and the container may have moved since")
	}
}

func (t *task) isReportOf(eventType string) bool {
	return t.Creator.IsMessage() && t.event.Type == eventType
}

// isOwnLoad reports whether the move is a message about a load for which the company is the operator.
func (t *task) isOwnLoad() bool { return t.isReportOf("LOAD") && t.findOperator() == t.Company }

// canRunNow reports whether the present holder allows the move to be a new one.
func (t *task) canRunNow() bool {
	return t.DryRun.Container.Holder == t.Company || (t.Creator.Mode == importfile.ModeMovement && t.event.IsArrival())
}

// isAnswerTo reports whether the move's transfer accepts open, another company's offer or request.
func (t *task) isAnswerTo(open *custody.Record) bool {
	giver, receiver := open.GetParties()
	if receiver == t.Company {
		return open.Origin != t.Company && (t.event.IsArrival() || t.isReportOf("LOAD"))
	}
	return open.Origin != t.Company && giver == t.Company &&
		(t.Creator.Mode == importfile.ModeHandoff || t.isReportOf("LOAD"))
}

// findLaterTransfer returns the transfer that ended the company's custody after the move, if that is a movement.
func (t *task) findLaterTransfer() *custody.Record {
	if t.Creator.Mode != importfile.ModeMovement || (t.isReportOf("LOAD") && t.findOperator() != t.Company) ||
		(!t.Creator.IsMessage() && !resolver.HasTimeOfDay(t.Time)) {
		return nil
	}
	projection := t.DryRun.Projection
	transfer := projection.FindRecord(projection.FindEndedCustody(t.Company, &t.event).TransferIndex)
	if transfer == nil || t.Time.UnixMilli < t.DryRun.GetEarliestTime() {
		return transfer
	}
	// An arrival may follow an undated transfer, and then is a new transfer.
	if t.DryRun.Container.Holder == t.Company || (t.event.IsArrival() && transfer.Event.Time.IsZero()) {
		return nil
	}
	return transfer
}

// chooseOperation returns the operation that records the move, and adds its other party to arguments. It sets the
// result if there is none.
func (t *task) chooseOperation(arguments *nerovav1.CustodyOperation) custody.Kind {
	isHolder, operator := t.DryRun.Container.Holder == t.Company, t.findOperator()
	switch {
	case t.Creator.Mode == importfile.ModeRegister:
		arguments.AsMarked = t.Latest.Options.AsMarked
		return custody.KindRegister
	case t.Creator.Mode == importfile.ModeHandoff:
		arguments.To = t.Receiver
		return custody.KindHandoff
	case t.isReportOf("LOAD") && isHolder && operator != t.Company:
		return t.chooseLoadOperation(arguments)
	case !isHolder && (t.event.IsArrival() || t.isOwnLoad()):
		if t.isReportOf("DISC") && !t.isForced() {
			arguments.Company = operator
		}
		return custody.KindReceive
	}
	return custody.KindMovement
}

// chooseLoadOperation hands a loaded container to its operator. Without a name for that, it returns the container only
// to the ledger's operator, if that brought it.
func (t *task) chooseLoadOperation(arguments *nerovav1.CustodyOperation) custody.Kind {
	receiver := t.findReceiver()
	giver, _ := t.getCustody().HolderChange.GetParties()
	if operator := t.DryRun.GetOperator(); operator == giver || operator == t.Company {
		receiver = cmp.Or(receiver, operator)
	}
	if receiver == "" {
		t.rejectUnknownOperator()
	}
	if receiver == "" || receiver == t.Company {
		return custody.KindMovement
	}
	arguments.To = receiver
	return custody.KindHandoff
}
