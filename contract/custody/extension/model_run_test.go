package extension_test

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math/bits"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/contracttest"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/contract/custody/extension"
	"github.com/nerova-freight/ledger/ledger"
)

var (
	seedCount = flag.Uint64("seeds", 40, "the number of seeds of TestExtensionsFollowTheModel")
	stepCount = flag.Int("steps", 1000, "the number of steps for each seed")

	companies = []string{customs, "company1", "company2", removable}
	numbers   = []string{"BOX1", "BOX2"}
)

const (
	customs = "company0"
	// removable is the last member, so that its removal keeps the indexes of the others' signatures.
	removable = "company3"
	siteRole  = "beanr"
)

// modelRun sends the same random steps to the contract and the model.
type modelRun struct {
	*contracttest.Ledger
	t      *testing.T
	random *rand.Rand
	model  *model
	// nextIndex is that of the next entry.
	nextIndex uint64
	// number and container are those of the present step.
	number    string
	container *modelContainer
	// savepoint is a copy of an earlier state, to which a recovery returns.
	savepoint *modelRun
	// staleOperator was the operator at an earlier step, as the node that prepares a write may still believe.
	staleOperator string
	// outcomeCounts counts the operations by name and rejection code.
	outcomeCounts map[string]int
}

// steps holds each kind of step with its weight.
var steps = []struct {
	weight int
	run    func(*modelRun)
}{
	{10, (*modelRun).assignOperator}, {8, (*modelRun).acceptOperator}, {2, (*modelRun).cancelOperator},
	{5, (*modelRun).endOperator}, {1, (*modelRun).sendMalformedOperation},
	{10, (*modelRun).sendHandoff}, {6, (*modelRun).sendMovement}, {5, (*modelRun).sendRemark},
	{8, (*modelRun).sendCorrection}, {5, (*modelRun).answerProposal}, {5, (*modelRun).sendLateMovement},
	{3, (*modelRun).changeHolds}, {1, (*modelRun).annulContainer},
	{6, (*modelRun).advanceTime}, {1, (*modelRun).correctTime}, {4, (*modelRun).changeMembers},
	{3, (*modelRun).restoreSnapshot}, {2, (*modelRun).recoverOffline},
}

func drawItem[Item any](random *rand.Rand, items ...Item) Item { return items[random.IntN(len(items))] }

// drawSender returns a member, which often is one of preferred.
func (r *modelRun) drawSender(preferred ...string) string {
	for {
		if company := drawItem(r.random, slices.Concat(preferred, preferred, companies)...); r.model.isMember(company) {
			return company
		}
	}
}

// sentEntry is the result of one operation.
type sentEntry struct {
	custody.HistoryEntry
	code string
}

// submitOperation sends operation on the container, with encrypted details if its kind has any here.
func (r *modelRun) submitOperation(sender string, operation custody.Operation) sentEntry {
	operation.Container = r.number
	payload, err := operation.Encode()
	if operation.Kind.TakesEvent() && operation.Kind != custody.KindExtension {
		operation.DisclosesToInvolved, operation.Event.Remark = true, "consignee"
		payload, err = operation.AppendSealed(nil, custody.Sender{}, &custody.GroupKey{}, custody.KeyReference{KeyIndex: 1})
	}
	require.NoError(r.t, err)
	index, outcome := r.Execute(sender, custody.Name, payload)
	stored, err := r.GetEntryFunc(contract.Shared)(index)
	require.NoError(r.t, err)
	entry, err := custody.DecodeEntry(index, &stored)
	require.NoError(r.t, err)
	require.NotEqual(r.t, contract.CodePanic, outcome.Code, outcome.Reason)
	r.nextIndex = index + 1
	r.outcomeCounts[strings.TrimSpace(cmp.Or(operation.GetName(), "unknown")+" "+outcome.Code)]++
	return sentEntry{entry, outcome.Code}
}

// requireRecipient requires that only operator gets the key of entry as the operator, unless it is one of readers.
func (r *modelRun) requireRecipient(entry sentEntry, operator string, readers ...string) {
	if slices.Contains(readers, operator) || operator == entry.Origin || entry.code != "" {
		operator = ""
	}
	recipient, _ := r.findRecipient(entry, custody.RolePrefixOwner)
	require.Equal(r.t, operator, recipient, "%s at %d", entry.Operation.GetName(), entry.Index)
}

func (r *modelRun) findRecipient(entry sentEntry, role custody.ReaderRole) (recipient string, found bool) {
	queued, err := custody.LoadPendingDisclosures(r.GetReader(custody.Name), &entry.HistoryEntry)
	require.NoError(r.t, err)
	for _, pending := range queued {
		if pending.Role == role {
			return pending.Recipient, true
		}
	}
	return "", false
}

func (r *modelRun) getPresentReader() string {
	return r.model.findReadingOperator(r.container, len(r.container.periods))
}

func (r *modelRun) addEntry(entry sentEntry, subjectPeriodNumber int) {
	r.container.entries = append(r.container.entries, modelEntry{
		entry.Index, entry.Time, entry.Output.Action.String(), entry.Origin, entry.GetOtherParty(),
		len(r.container.periods), subjectPeriodNumber,
	})
}

// drawEntry returns one of the latest entries with one of actions, whose sender is a member.
func (r *modelRun) drawEntry(actions ...string) (_ modelEntry, found bool) {
	entries := slices.DeleteFunc(slices.Clone(r.container.entries), func(entry modelEntry) bool {
		return !slices.Contains(actions, entry.action) || !r.model.isMember(entry.sender)
	})
	if len(entries) == 0 {
		return modelEntry{}, false
	}
	return drawItem(r.random, entries[max(0, len(entries)-drawItem(r.random, 1, 3, 8)):]...), true
}

// setReference attaches a proof of the entry at index, as the last leaf of a tree whose other hashes are zero.
func (r *modelRun) setReference(operation *custody.Operation, index uint64) {
	operation.SetDefaultReference(r.Config, index)
	stored, err := r.GetEntryFunc(contract.Shared)(index)
	require.NoError(r.t, err)
	leaf, hashes := ledger.AppendEntry(nil, &stored), make([]tlog.Hash, bits.OnesCount64(index))
	certificate := ledger.Certificate{
		Checkpoint: ledger.Checkpoint{Epoch: r.Config.Epoch, Size: index + 1, Root: tlog.RecordHash(leaf)},
	}
	for _, hash := range hashes {
		certificate.Root = tlog.NodeHash(hash, certificate.Root)
	}
	for memberIndex, signer := range r.Consortium.Signers[:r.Config.FaultCount+1] {
		signature := signer.SignText(certificate.FormatText(r.Consortium.ID))
		certificate.Shares = append(certificate.Shares, ledger.Share{MemberIndex: memberIndex, Signature: signature})
	}
	operation.Proof = custody.EncodeProof(r.Config, certificate, leaf, hashes)
}

// submitExtension sends the operation with subtype, and requires the code that the model has predicted.
func (r *modelRun) submitExtension(expectedCode, sender string, subtype uint8, company string) sentEntry {
	entry := r.submitOperation(sender, custody.Operation{Kind: custody.KindExtension, Subtype: subtype, Company: company})
	require.Equal(r.t, expectedCode, entry.code, "%s by %s at %d", entry.Operation.GetName(), sender, entry.Index)
	isChange := subtype == extension.SubtypeAcceptOperator || subtype == extension.SubtypeEndOperator
	require.Equal(r.t, isChange && expectedCode == "", entry.ChangesOperator())
	return entry
}

func (r *modelRun) requireAnswer(entry sentEntry, firstParty, secondParty string, resolvedIndex uint64) {
	if entry.code == "" {
		require.ElementsMatch(r.t, []string{firstParty, secondParty}, []string{entry.Origin, entry.Output.Counterparty})
		require.Equal(r.t, resolvedIndex, entry.Output.Reference)
	}
}

func (r *modelRun) assignOperator() {
	sender := r.drawSender(r.model.getOperator(r.container), r.container.registrant)
	for range drawItem(r.random, append(slices.Repeat([]int{1}, 40), assignmentLimit+1)...) {
		assignee := drawItem(r.random, slices.Concat(companies, companies, []string{"stranger"})...)
		code := r.model.assignOperator(r.container, sender, assignee, r.nextIndex)
		r.submitExtension(code, sender, extension.SubtypeAssignOperator, assignee)
	}
}

func (r *modelRun) acceptOperator() {
	assignment := r.container.assignment
	sender := r.drawSender(assignment.assignee, assignment.assignee)
	assigner := drawItem(r.random, "", "", assignment.assigner, r.drawSender())
	code := r.model.acceptOperator(r.container, sender, assigner, r.nextIndex)
	entry := r.submitExtension(code, sender, extension.SubtypeAcceptOperator, assigner)
	r.requireAnswer(entry, assignment.assigner, assignment.assignee, assignment.index)
}

func (r *modelRun) cancelOperator() {
	assignment, sender := r.container.assignment, r.drawSender()
	code := r.model.cancelOperator(r.container, sender, r.nextIndex)
	entry := r.submitExtension(code, sender, extension.SubtypeCancelOperator, "")
	r.requireAnswer(entry, assignment.assigner, assignment.assignee, assignment.index)
}

func (r *modelRun) endOperator() {
	owner, previous := r.model.getOwner(r.container), r.container.getPeriod().operator
	sender := r.drawSender(owner)
	code := r.model.endOperator(r.container, sender, r.nextIndex)
	r.requireAnswer(r.submitExtension(code, sender, extension.SubtypeEndOperator, ""), owner, previous, 0)
}

func (r *modelRun) sendMalformedOperation() {
	const assign = extension.SubtypeAssignOperator
	operation := drawItem(r.random, []custody.Operation{
		{Subtype: 200}, {Subtype: assign, ExtensionData: "x"}, {Subtype: assign, Proof: []byte{1}},
		{Subtype: assign, Reference: 1}, {Subtype: extension.SubtypeEndOperator, Company: customs},
		{Subtype: extension.SubtypeCancelOperator, Company: customs},
	}...)
	operation.Kind, operation.RecoveryID = custody.KindExtension, r.Config.GetRecoveryID(operation.Reference)
	require.Equal(r.t, contract.CodeMalformed, r.submitOperation(r.drawSender(), operation).code)

	payload, err := custody.Operation{Kind: custody.KindExtension, Subtype: assign, Company: customs}.Encode()
	require.NoError(r.t, err)
	_, outcome := r.Execute(r.drawSender(), custody.Name, payload)
	require.Equal(r.t, contract.CodeMalformed, outcome.Code)
	r.nextIndex++
}

// sendMove sends a move of the holder to receiver. Its node has encrypted it for staleOperator, if that is the giver.
func (r *modelRun) sendMove(operation custody.Operation, receiver string, isDeparture bool) (isCommitted bool) {
	container, readers, expectedCode := r.container, []string{receiver}, ""
	if !r.model.isMember(container.holder) || !r.model.isMember(receiver) {
		return false
	}
	if r.model.isBlocked(container, receiver, isDeparture) {
		expectedCode = custody.CodeOnHold
	}
	if operation.Kind == custody.KindMovement && r.staleOperator == container.giver {
		operation.PrefixOwnerID, readers = r.Config.GetMemberID(r.staleOperator), append(readers, r.staleOperator)
	}
	entry := r.submitOperation(container.holder, operation)
	require.Equal(r.t, expectedCode, entry.code)
	if r.requireRecipient(entry, r.getPresentReader(), readers...); entry.code == "" {
		container.recordMove()
		r.addEntry(entry, 0)
	}
	return entry.code == ""
}

func (r *modelRun) sendHandoff() {
	giver, receiver := r.container.holder, r.drawSender(r.model.getOwner(r.container))
	event := custody.Event{Type: drawItem(r.random, "DISC", "DISC", "LOAD")}
	handoff := custody.Operation{Kind: custody.KindHandoff, Company: receiver, Event: event}
	if receiver != giver && r.sendMove(handoff, receiver, event.Type == "LOAD") {
		r.container.changeHolder(receiver, giver, false)
	}
}

func (r *modelRun) sendMovement() {
	event := custody.Event{Type: drawItem(r.random, "GTIN", "GTOT")}
	r.sendMove(custody.Operation{Kind: custody.KindMovement, Event: event}, r.container.holder, event.Type == "GTOT")
}

func (r *modelRun) sendRemark() {
	container := r.container
	entry := r.submitOperation(r.drawSender(container.holder), custody.Operation{Kind: custody.KindRemark})
	party, hasParty := container.holder, true
	if entry.Origin == container.holder {
		party = container.giver
		if hasParty = (party != "" || container.isAfterReversal) && !r.model.excludesGiver(container, party); !hasParty {
			party = ""
		}
	}
	recipient, found := r.findRecipient(entry, custody.RoleParty)
	require.Equal(r.t, []any{party, hasParty}, []any{recipient, found}, entry.Index)
	r.requireRecipient(entry, r.getPresentReader(), party)
	r.addEntry(entry, 0)
}

// The model takes the outcomes of the next steps from the contract, and predicts only their readers and effects.

func (r *modelRun) sendCorrection() {
	target, found := r.drawEntry("moved", "remarked", "transferred")
	if !found {
		return
	}
	correction := custody.Operation{Kind: custody.KindCorrect}
	if target.action == "transferred" {
		correction.Reverse = r.random.IntN(2) == 0
	} else if r.random.IntN(4) == 0 {
		correction.Kind = custody.KindRetract
	}
	r.setReference(&correction, target.index)
	entry := r.submitOperation(target.sender, correction)
	r.requireRecipient(entry, r.model.findReadingOperator(r.container, target.periodNumber))
	if entry.code == "" && target.action != "remarked" {
		r.container.recordMove()
		r.addEntry(entry, target.periodNumber)
	}
}

func (r *modelRun) answerProposal() {
	proposal, found := r.drawEntry("correction_proposed")
	if !found || !r.model.isMember(proposal.otherParty) {
		return
	}
	answer := custody.Operation{Kind: drawItem(r.random, custody.KindConfirmCorrection, custody.KindDeclineCorrection)}
	answer.SetDefaultReference(r.Config, proposal.index)
	entry := r.submitOperation(proposal.otherParty, answer)
	if answer.Kind == custody.KindDeclineCorrection {
		r.requireRecipient(entry, r.model.findReadingOperator(r.container, proposal.subjectPeriodNumber))
	} else if entry.code == "" {
		r.container.recordMove()
	}
	if entry.Output.Action == custody.ActionReversed {
		r.container.changeHolder(proposal.sender, "", true)
		r.outcomeCounts["reversal"]++
	}
}

func (r *modelRun) sendLateMovement() {
	transfer, found := r.drawEntry("transferred")
	if !found {
		return
	}
	eventTime := custody.EventTime{UnixMilli: transfer.time - r.random.Int64N(3*day)*r.random.Int64N(2)}
	movement := custody.Operation{Kind: custody.KindMovement, Event: custody.Event{Type: "GTIN", Time: eventTime}}
	r.setReference(&movement, transfer.index)
	entry, reader := r.submitOperation(transfer.sender, movement), ""
	if eventTime.UnixMilli >= r.container.getPeriod().startTime {
		reader = r.model.findReadingOperator(r.container, transfer.periodNumber)
	}
	if r.requireRecipient(entry, reader); entry.code == "" {
		r.container.recordMove()
		precedesOperator := transfer.periodNumber < len(r.container.periods) ||
			eventTime.UnixMilli < r.container.getPeriod().startTime
		require.Equal(r.t, precedesOperator, r.startForecast().PrecedesOperator(&entry.HistoryEntry))
	}
}

func (r *modelRun) changeHolds() {
	holdSites := r.container.holdSites
	hold := custody.Operation{Kind: custody.KindHold}
	if len(holdSites) > r.random.IntN(2) {
		hold.Kind = custody.KindRelease
		hold.SetDefaultReference(r.Config, slices.Min(slices.Collect(maps.Keys(holdSites))))
	} else {
		hold.HoldSite = drawItem(r.random, "", "role:"+siteRole, "role:"+siteRole, r.drawSender(), r.drawSender())
	}
	entry := r.submitOperation(customs, hold)
	if r.requireRecipient(entry, r.getPresentReader(), r.container.holder); entry.Output.Action == custody.ActionHeld {
		holdSites[entry.Index] = hold.HoldSite
	} else if entry.code == "" {
		delete(holdSites, hold.Reference)
	}
}

func (r *modelRun) annulContainer() {
	for _, voter := range companies[:3] {
		periodNumber, holder := len(r.container.periods), r.container.holder
		entry := r.submitOperation(voter, custody.Operation{Kind: custody.KindAnnul})
		if entry.Output.Action == custody.ActionAnnulled {
			r.model.annulContainer(r.container, entry.Index)
			r.outcomeCounts["annulment"]++
		}
		r.requireRecipient(entry, r.model.findReadingOperator(r.container, periodNumber), holder)
	}
}

func (r *modelRun) registerContainer() {
	sender := r.drawSender(r.model.prefixOwner)
	if r.submitOperation(sender, custody.Operation{Kind: custody.KindRegister, AsMarked: true}).code == "" {
		r.container.registrant = sender
		r.container.changeHolder(sender, "", false)
	}
}

// updateModel calls update, which can change any container.
func (r *modelRun) updateModel(update func()) {
	r.model.containers[r.number] = *r.container
	update()
	*r.container = r.model.containers[r.number]
}

func (r *modelRun) setTime(unixMilli int64) {
	r.Time = unixMilli
	r.updateModel(func() { r.model.setTime(unixMilli) })
}

func (r *modelRun) advanceTime() {
	expiry := r.container.assignment.expiry
	r.setTime(max(r.Time, drawItem(r.random, r.Time+1, r.Time+day, r.Time+r.random.Int64N(4*day), expiry, expiry+1)))
}

func (r *modelRun) correctTime() {
	correction := consortium.TimeCorrection{Index: r.nextIndex - 1, From: r.Time, To: r.Time - 1 - r.random.Int64N(3*day)}
	r.Config.TimeCorrections = append(r.Config.TimeCorrections, correction)
	r.setTime(correction.To)
}

// changeMembers changes the owner of the prefix or a role, or removes or adds a company.
func (r *modelRun) changeMembers() {
	switch company := drawItem(r.random, companies...); r.random.IntN(4) {
	case 0:
		r.model.prefixOwner = drawItem(r.random, company, company, "")
	case 1:
		r.model.hasSiteRole[company] = !r.model.hasSiteRole[company]
	default:
		r.model.isRemoved[removable] = !r.model.isRemoved[removable]
	}
	r.applyMembers()
}

func (r *modelRun) applyMembers() {
	r.Config.Members, r.Config.FormerMembers = nil, nil
	for _, member := range r.Consortium.Config.Members {
		if r.model.isRemoved[member.Name] {
			r.Config.FormerMembers = []consortium.FormerMember{{ID: member.ID, Name: member.Name}}
			continue
		}
		if member.Name == r.model.prefixOwner {
			member.Prefixes = []string{"BOX"}
		}
		if member.Name == customs {
			member.Roles = []string{consortium.RoleCustoms}
		}
		if r.model.hasSiteRole[member.Name] {
			member.Roles = append(member.Roles, siteRole)
		}
		r.Config.Members = append(r.Config.Members, member)
	}
}

// restoreSnapshot continues on a copy of the rows, and keeps the original for a recovery.
func (r *modelRun) restoreSnapshot() {
	r.updateModel(func() { r.savepoint = &modelRun{Ledger: r.Ledger, model: r.model.clone(), nextIndex: r.nextIndex} })
	r.Ledger = r.Clone()
}

// recoverOffline loses the entries since the last snapshot.
func (r *modelRun) recoverOffline() {
	if r.savepoint == nil {
		return
	}
	r.updateModel(func() {
		r.Ledger, r.model, r.nextIndex, r.savepoint = r.savepoint.Ledger, r.savepoint.model, r.savepoint.nextIndex, nil
		r.model.recordRecovery()
	})
	recovery := consortium.Recovery{Index: r.nextIndex, ID: consortium.MaxNumberedRecovery + 1 + r.random.Uint64N(1<<30)}
	r.Config.Recoveries = append(r.Config.Recoveries, recovery)
}

func (r *modelRun) runStep(weightedSteps []func(*modelRun)) {
	r.number = drawItem(r.random, numbers...)
	r.container = new(r.model.containers[r.number])
	if r.random.IntN(8) == 0 {
		r.staleOperator = r.model.getOperator(r.container)
	}
	if r.container.holder == "" && r.random.IntN(2) == 0 {
		r.changeMembers() // Every company can be barred from registering the container.
	} else if r.container.holder == "" {
		r.registerContainer()
	} else {
		drawItem(r.random, weightedSteps...)(r)
	}
	r.model.containers[r.number] = *r.container
	r.checkQueries()
}

func TestExtensionsFollowTheModel(t *testing.T) {
	var weightedSteps []func(*modelRun)
	for _, step := range steps {
		weightedSteps = append(weightedSteps, slices.Repeat([]func(*modelRun){step.run}, step.weight)...)
	}
	outcomeCounts := map[string]int{}
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			r := &modelRun{
				Ledger: contracttest.NewWithVersion(t, consortium.RuleVersion6, custody.Contract{}).Clone(), t: t,
				random: rand.New(rand.NewPCG(seed, 0)), nextIndex: 1, outcomeCounts: outcomeCounts,
			}
			r.model = &model{r.Time, map[string]modelContainer{}, "", map[string]bool{}, map[string]bool{}}
			for _, number := range numbers {
				r.model.containers[number] = modelContainer{holdSites: map[uint64]string{}, periods: []operatorPeriod{{}}}
			}
			r.applyMembers()
			for stepIndex := range *stepCount {
				if r.runStep(weightedSteps); stepIndex%100 == 99 {
					r.checkRows()
				}
			}
		})
	}
	for _, outcome := range []string{
		"assign_operator", "assign_operator not_authorized", "assign_operator too_many_entries", "accept_operator",
		"accept_operator no_offer", "cancel_operator", "end_operator", "end_operator not_authorized", "handoff on_hold",
		"movement", "correct", "retract", "decline_correction", "reversal", "annulment",
	} {
		require.Positive(t, outcomeCounts[outcome], "no seed has the outcome %q among %v", outcome, outcomeCounts)
	}
}
