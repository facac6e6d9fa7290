package custody

import (
	"slices"
	"strings"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/custody/extension"
	"github.com/nerova-freight/ledger/contract/custody/lookup"
)

// This file says which view members receive an entry, and what an outsider learns: a view member that is no stakeholder
// of the container. record.go has the rows that they receive. See journal/custody-audience.md.

// MaxReaderIDCount limits Operation.ReaderIDs.
const MaxReaderIDCount = 100

// ListPublicPrefixes implements contract.PublicRowLister.
func (Contract) ListPublicPrefixes() []string {
	return []string{checkedHoldersKey, extensionPrefix + extension.PublicPrefix, groupAgreementPrefix}
}

// appendViewStakeholders appends the view members among the container's holder, its operator, the issuers of its holds,
// and the receivers of its open offer and of its open assignment. Names can repeat. A requester is no stakeholder,
// since anybody could then track any container.
func (c *Container) appendViewStakeholders(
	names []string, state contract.Reader, clock Clock, prefixOwner string,
) []string {
	add := func(name string) {
		if name != "" && clock.Config.Participants.Find(name).IsViewMember() {
			names = append(names, name)
		}
	}
	add(c.Holder)
	if c.flags&operatorFlags == 0 {
		add(prefixOwner)
	} else if c.flags&operatorFlags != flagOperatorIsHolder {
		add(c.FindAssignedOperator(state))
	}
	if c.Offer.IsOpen(clock) {
		add(c.Offer.Receiver)
	}
	for index := range c.Holds {
		add(c.Holds[index].Issuer)
	}
	if c.flags.has(flagExtensionRow) {
		// A stake must never resume without an entry, so it does not depend on whether the assigner is still the operator.
		row, _, err := c.LoadOperator(state, clock)
		contract.FailOnCorruptState(err)
		if !row.Assignment.HasExpired(clock.Config, clock.Time) {
			add(row.Assignment.Assignee)
		}
	}
	return names
}

// audienceBasis is what the audience and the record need of the container as it was before the operation.
type audienceBasis struct {
	// stakeholders has only view members.
	stakeholders        []string
	holder, prefixOwner string
	lastIndex           uint64
	flags               rowFlags
	isInTable           bool
}

// executeForAudience is executeOnContainer in a consortium with view members.
func (e *execution) executeForAudience() contract.Outcome {
	container, isFromViewMember := &e.container, !e.Audience.IsEmpty()
	contract.FailOnCorruptState(e.loadOffer())
	contract.FailOnCorruptState(e.loadHolds())
	before := audienceBasis{
		holder: container.Holder, prefixOwner: e.findPrefixOwner(), lastIndex: container.LastIndex, flags: container.flags,
		isInTable: container.isInTable,
	}
	before.stakeholders = container.appendViewStakeholders(nil, e.State, e.getClock(), before.prefixOwner)
	var outcome contract.Outcome
	if isFromViewMember && !slices.Contains(before.stakeholders, e.Origin) {
		outcome = e.executeAsOutsider()
	} else {
		outcome = e.executeOnContainer()
	}
	if !outcome.IsCommitted() {
		return outcome
	}
	outcome.Output = e.reserve(outcome.Output)
	after := container.appendViewStakeholders(nil, e.State, e.getClock(), before.prefixOwner)
	if container.Holder != before.holder && slices.Contains(after, container.Holder) {
		lookup.NewCounter(e.Context, e.ids.holder).Remove(container.Number)
	}
	hasOutsider := e.addAudience(&before, after)
	if !e.Audience.IsEmpty() {
		e.addContainerRecord(&before, after, hasOutsider)
	}
	return outcome
}

// addAudience adds the members that the committed operation concerns, and reports whether one is an outsider. after has
// the view members among the present stakeholders.
func (e *execution) addAudience(before *audienceBasis, after []string) (hasOutsider bool) {
	add := func(name string) {
		if name != "" && e.Audience.AddMember(name) {
			hasOutsider = hasOutsider || (!slices.Contains(after, name) && !slices.Contains(before.stakeholders, name))
		}
	}
	if !e.Audience.IsEmpty() {
		add(e.Origin)
	}
	if e.operation.Kind == KindInspect && before.isInTable { // The audience is public, so it must name no hold's issuer.
		add(before.holder)
		add(GetOperator(e.State, e.Config, &e.container))
		return hasOutsider
	}
	for _, name := range slices.Concat(before.stakeholders, after) {
		add(name)
	}
	for _, name := range [...]string{e.operation.Company, e.output.Counterparty, e.disclosedParty} {
		if name != before.holder && name != e.container.Holder {
			add(name)
		}
	}
	for _, id := range slices.Concat(e.operation.ReaderIDs, e.proposalReaderIDs) {
		add(e.Config.GetMemberName(id))
	}
	if before.flags.has(flagRequests) && e.container.Holder != before.holder {
		for _, request := range e.listPreviousRequests(before.holder) {
			if request.IsOpen(e.getClock()) {
				add(request.Receiver)
			}
		}
	}
	return hasOutsider
}

// previousState is the state before the transaction.
type previousState struct{ audience contract.Audience }

func (s previousState) Get(key []byte) ([]byte, bool) { return s.audience.GetPreviousRow(key) }

func (e *execution) listPreviousRequests(holder string) []Offer {
	previous := loader{state: previousState{e.Audience}}
	previous.container = Container{Number: e.container.Number, Holder: holder, flags: flagRequests}
	contract.FailOnCorruptState(previous.loadRequests())
	return previous.container.Requests
}

// executeAsOutsider is executeOnContainer, but reveals no hold, and counts what reveals the container.
func (e *execution) executeAsOutsider() contract.Outcome {
	operation, number, quota := &e.operation, e.container.Number, e.Config.GetInspectQuota(e.Origin)
	counter := lookup.NewCounter(e.Context, e.Config.GetMemberID(e.Origin))
	isAllowed := counter.IsAllowed(number, quota)
	// An aborted request would show, at no cost, which of its operations could have committed.
	if isAllowed || !operation.Atomic.IsValid() {
		// A request moves nothing, and the holder's acceptance checks the holds.
		e.ignoresHolds = operation.Kind == KindReceive && !HasReportAgreement(e.State, e.container.Holder, e.Origin)
		outcome := e.executeOnContainer()
		if outcome.IsCommitted() && !e.isLookup() {
			return outcome
		}
		if isAllowed {
			counter.Add(number)
			return e.hideReason(outcome)
		}
	}
	return contract.Reject(CodeInspectQuota,
		"%s has looked up %d containers outside its view today (UTC), which is its inspect_quota", e.Origin, quota)
}

// isLookup reports whether any member could have committed the operation, without becoming a stakeholder.
func (e *execution) isLookup() bool {
	switch e.output.Action {
	case ActionInspected, ActionRemarked, ActionRequested, ActionCarriedOver:
		return true
	default:
		return e.output.Action == ActionDisclosed && e.operation.ReaderRole == 0
	}
}

// hideReason removes what the rejection outcome says about holds, proposals and the rows of the extensions.
func (e *execution) hideReason(outcome contract.Outcome) contract.Outcome {
	kind, code := e.operation.Kind, outcome.Code
	if code == CodeNotAuthorized && kind == KindRelease {
		code = CodeNoHold
	} else if code == CodeNotAuthorized && (kind == KindConfirmCorrection || kind == KindDeclineCorrection) {
		code = CodeNoCorrection
	}
	if code == CodeOnHold || code == CodeNoHold || code == CodeNoCorrection || (kind == KindExtension && code != "") {
		return contract.Reject(code, "%s is outside the view of %s, so the reason is withheld", e.container.Number, e.Origin)
	}
	return outcome
}

// addMemberRecord names the audience and the rows of a committed operation without a container.
func (e *execution) addMemberRecord() {
	audience := e.Audience
	isPublic := e.operation.Kind == KindExtension || isGroupSyntax(e.operation.Company)
	if isPublic {
		audience.Publish()
	} else {
		audience.AddMember(e.operation.Company)
	}
	for key := range audience.VisitWrittenKeys {
		if !strings.HasPrefix(string(key), disclosureBitmapPrefix) {
			audience.AddRow(key)
		}
	}
}
