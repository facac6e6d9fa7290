package custody

import (
	"time"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
)

// Name is the contract's name in a transaction.
const Name = "custody"

// Contract implements contract.Contract.
type Contract struct{}

// Name returns Name.
func (Contract) Name() string { return Name }

// Scope returns contract.Shared.
func (Contract) Scope() contract.Scope { return contract.Shared }

// execution is the working state of one Apply. It stays on the stack.
type execution struct {
	*contract.Context
	loader
	operation Operation
	output    Output
	// batch is nil unless a BatchContract has decoded operation.
	batch *BatchContract
	// agreedReceiverID is 0 unless batch knows that the receiver of a handoff is an active member, and that loadAgreement
	// finds their agreement stored.
	agreedReceiverID consortium.MemberID
	// ids are those of the container's holders, once it is in the table.
	ids holderIDs
	// isVersion2 to isVersion6 report that the rules have at least that version.
	isVersion2, isVersion3, isVersion4, isVersion5, isVersion6 bool
	// isOutsideHistory keeps the entry out of the container's lists.
	isOutsideHistory bool
	// isReceiverNameStored saves a handoff the lookup of storeMemberName.
	isReceiverNameStored bool
	// liveReportsRow is the current value of that row, or nil if it is absent. It is valid if hasLiveReportsRow is set.
	liveReportsRow    []byte
	hasLiveReportsRow bool
	// mayHaveLiveReportsRow is false if that row is known to be absent.
	mayHaveLiveReportsRow bool
	logHead               reportLogHead
	// logsReport means that the operation's liveReport goes to the report log.
	logsReport bool
	// ignoresHolds is set for the request of an outsider, whose rejection would show a hold.
	ignoresHolds bool
	// disclosedParty is the recipient of the operation's PendingDisclosure with RoleParty.
	disclosedParty string
	// proposalReaderIDs are those of the proposed correction that the operation answers.
	proposalReaderIDs []consortium.MemberID
}

// Apply executes an encoded Operation.
func (Contract) Apply(ctx *contract.Context, payload []byte) contract.Outcome {
	var e execution
	e.setContext(ctx)
	numberBuffer := e.reserve(append(e.scratch, make([]byte, NumberLength)...))
	if err := e.operation.decodeUnderConfig(payload, numberBuffer[:0], ctx.Config); err != nil {
		return contract.Reject(contract.CodeMalformed, "%v", err)
	}
	return e.executeOperation(packNumber(e.operation.Container))
}

func (e *execution) setContext(ctx *contract.Context) {
	e.Context = ctx
	e.state, e.scratch = ctx.State, ctx.Scratch
	e.isVersion2 = ctx.Config.HasRuleVersion(consortium.RuleVersion2)
	e.isVersion3 = ctx.Config.HasRuleVersion(consortium.RuleVersion3)
	e.isVersion4 = ctx.Config.HasRuleVersion(consortium.RuleVersion4)
	e.isVersion5 = ctx.Config.HasRuleVersion(consortium.RuleVersion5)
	e.isVersion6 = ctx.Config.HasRuleVersion(consortium.RuleVersion6)
}

// executeOperation executes e.operation. Its arguments are the results of packNumber for the container.
func (e *execution) executeOperation(packedNumber uint64, isStandard bool) contract.Outcome {
	if e.operation.Container == "" {
		return e.executeMemberOperation()
	}
	e.loadContainer(packedNumber, isStandard)
	if e.Audience != nil {
		return e.executeForAudience()
	}
	return e.executeOnContainer()
}

// executeOnContainer executes e.operation on the loaded container.
func (e *execution) executeOnContainer() contract.Outcome {
	previousVersion, previousHolder := e.container.Version, e.container.Holder
	if outcome := e.checkConditions(); !outcome.IsCommitted() {
		return outcome
	}
	if outcome := e.dispatch(); !outcome.IsCommitted() {
		return outcome
	}
	readersOutcome := e.checkReaders()
	// From rule version 5 on, a rejection by storeContainer keeps its code.
	if !readersOutcome.IsCommitted() && (!e.isVersion5 || e.container.isInTable) {
		return readersOutcome
	}
	if e.operation.Kind != KindInspect || !e.container.isInTable {
		e.queueDisclosures(previousHolder)
		e.updateReportLog()
		e.linkEntry(previousVersion)
		if outcome := e.storeContainer(); !outcome.IsCommitted() {
			return outcome
		}
	}
	if !readersOutcome.IsCommitted() {
		return readersOutcome
	}
	e.output.Version, e.output.Holder = e.container.Version, e.container.Holder
	return contract.Outcome{Output: appendOutput(e.scratch, &e.output)}
}

// executeMemberOperation executes an operation without a container.
func (e *execution) executeMemberOperation() (outcome contract.Outcome) {
	switch e.operation.Kind {
	case KindExtension:
		outcome = e.applyExtension()
	case KindPrune:
		outcome = e.pruneKeys()
	default:
		outcome = e.setAgreement()
	}
	if !outcome.IsCommitted() {
		return outcome
	}
	if e.operation.IsRejectionExpected {
		return e.rejectChangedReaders()
	}
	if e.Audience != nil {
		e.addMemberRecord()
	}
	return contract.Outcome{Output: appendOutput(e.scratch, &e.output)}
}

// decodeUnderConfig is decode under the rule version of config.
func (o *Operation) decodeUnderConfig(payload, numberBuffer []byte, config *consortium.Config) error {
	if !config.HasRuleVersion(consortium.RuleVersion2) {
		return o.decodeFormat1(payload, false)
	}
	return o.decode(payload, numberBuffer, config.Version)
}

func (e *execution) loadContainer(packedNumber uint64, isStandard bool) {
	container := &e.container
	ids, err := e.loadPackedRow(e.operation.Container, packedNumber, isStandard)
	contract.FailOnCorruptState(err)
	if container.isInTable {
		e.ids = ids
		container.Holder = e.Config.GetMemberName(ids.holder)
		container.PreviousHolder = e.Config.GetMemberName(ids.previous)
		if container.flags.has(flagLoggedReport) {
			e.logHead = reportLogHead{container.HolderIndex, container.latestSecond}
		}
		e.forgetFutureTimes()
	}
	// An annulment deletes the row, so there is none from a registration to its first transfer.
	e.mayHaveLiveReportsRow = !e.isVersion4 || container.PreviousHolder != ""
	if e.operation.Kind.concernsOffer() {
		contract.FailOnCorruptState(e.loadOffer())
	}
}

// checkConditions rejects the operation for what does not depend on its kind's rules.
func (e *execution) checkConditions() contract.Outcome {
	operation, container := &e.operation, &e.container
	needsHolder := operation.Kind == KindHandoff || (operation.Kind == KindMovement && !operation.IsLateMovement()) ||
		(operation.Kind == KindCancel && e.findRequest(e.Origin) < 0)
	switch {
	case operation.Kind == KindRegister:
	case operation.HasLostReference(e.Config):
		return e.rejectLostReference()
	case (operation.Kind.IsInternal() || operation.Kind == KindDisclose) && container.LastIndex != 0:
	case container.Holder == "":
		return contract.Reject(CodeUnknownContainer, "%s", DescribeUnknown(container.Number))
	case operation.Deadline != 0 && e.Time > operation.Deadline:
		return contract.Reject(CodeDeadlinePassed, "the deadline %s passed before the commit time %s",
			formatTime(operation.Deadline), formatTime(e.Time))
	case needsHolder && e.Origin != container.Holder:
		return e.rejectNonHolder(e.Origin)
	case operation.ExpectedVersion != 0 && operation.ExpectedVersion != container.Version:
		return contract.Reject(CodeVersionMismatch, "%s has version %d, expected %d",
			container.Number, container.Version, operation.ExpectedVersion)
	}
	return e.checkNotFuture()
}

func (e *execution) dispatch() contract.Outcome {
	switch e.operation.Kind {
	case KindRegister:
		return e.register()
	case KindHandoff:
		return e.handOff()
	case KindReceive:
		return e.receive()
	case KindAccept, KindDecline, KindCancel:
		return e.answer()
	case KindHold:
		return e.placeHold()
	case KindRelease:
		return e.releaseHold()
	case KindMovement:
		if e.operation.IsLateMovement() {
			return e.recordLateMovement()
		}
		return e.recordMovement()
	case KindCorrect, KindRetract:
		return e.correct()
	case KindConfirmCorrection, KindDeclineCorrection:
		return e.resolveCorrection()
	case KindAnnul:
		return e.approveAnnulment()
	case KindCarryOver:
		e.isOutsideHistory = true
		return e.commit(ActionCarriedOver)
	case KindInspect:
		e.isOutsideHistory = true
		return e.commit(ActionInspected)
	case KindDisclose:
		return e.disclose()
	case KindExtension:
		return e.applyExtension()
	default:
		e.output.IsExcessRemark = !e.useRemarkAllowance()
		return e.commit(ActionRemarked)
	}
}

func (e *execution) commit(action Action) contract.Outcome {
	e.output.Action = action
	return contract.Outcome{}
}

// linkEntry makes the entry the head of its lists. previousVersion is the container's version before the operation.
func (e *execution) linkEntry(previousVersion uint64) {
	container := &e.container
	switch {
	case e.output.IsExcessRemark:
		contract.FailOnCorruptState(e.loadExcessRemarkIndex())
		e.output.PreviousIndex = container.ExcessRemarkIndex
		container.HasExcessRemarks = true
		key := e.reserve(appendKey(e.scratch, excessRemarkPrefix, container.Number))
		e.State.Put(key, codec.AppendUint(append(e.scratch, rowFormat2), e.Index))
	case !e.isOutsideHistory:
		e.output.PreviousIndex = container.LastIndex
		container.LastIndex = e.Index
	}
	if e.isVersion2 && container.Version != previousVersion && container.Version%SkipDistance == 0 {
		e.output.SkipIndex = container.SkipIndex
		container.SkipIndex = e.Index
	}
}

func (e *execution) storeContainer() contract.Outcome {
	container := &e.container
	if !e.isVersion2 {
		key := e.reserve(appendKey(e.scratch, containerPrefix, container.Number))
		e.State.Put(key, appendVersion1Row(e.scratch, container))
		return contract.Outcome{}
	}
	if !container.isInTable {
		if outcome := e.addToTable(); !outcome.IsCommitted() {
			return outcome
		}
	}
	key := e.reserve(appendTableKey(e.scratch, container.tableKey))
	e.State.Put(key, appendRow(e.scratch, container, e.ids))
	return contract.Outcome{}
}

// checkCounterparty rejects a company that is the sender or not a member.
func (e *execution) checkCounterparty(company string) contract.Outcome {
	if company == e.Origin {
		return contract.Reject(CodeSameCompany, "%s cannot be its own counterparty", company)
	}
	if e.agreedReceiverID == 0 && !e.Config.IsActiveMember(company) {
		return rejectNonMember(company)
	}
	return contract.Outcome{}
}

func rejectNonMember(company string) contract.Outcome {
	return contract.Reject(CodeUnknownCompany, "%+q is not a member of the consortium", company)
}

func (e *execution) rejectNonHolder(company string) contract.Outcome {
	container := &e.container
	return contract.Reject(CodeNotHolder, "%s is held by %s, not by %s", container.Number, container.Holder, company)
}

func (e *execution) getClock() Clock { return Clock{Config: e.Config, Time: e.Time} }

func formatTime(unixMilli int64) string {
	return time.UnixMilli(unixMilli).UTC().Format("2006-01-02T15:04:05.000Z")
}
