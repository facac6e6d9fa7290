package custody

import (
	"bytes"
	"cmp"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/contracttest"
	"github.com/nerova-freight/ledger/contract/custody/extension"
	"github.com/nerova-freight/ledger/contract/custody/horizon"
	"github.com/nerova-freight/ledger/ledger"
)

// The operations of releaseRules.
const (
	subtypeAssign = iota + 201
	subtypeRequire
	subtypeClear

	codeNotCleared = "not_cleared"
)

// releaseRules is a small import release: a holder can require a clearance for each departure, which a move with the
// data "occurred" can lack. It records the arguments of its hooks.
type releaseRules struct {
	extension.None
	operations        []extension.Operation
	moves             []extension.Move
	endCauses         []extension.Cause
	operatorReadCount int
	// rejectsAll makes CheckDeparture reject every move that it gets.
	rejectsAll bool
}

func (r *releaseRules) ApplyOperation(ctx *extension.Context, operation extension.Operation) contract.Outcome {
	r.operations = append(r.operations, operation)
	switch operation.Subtype {
	case subtypeAssign:
		ctx.Operator = operation.Company
		ctx.State.Put([]byte("o"+ctx.Number), codec.AppendUint(codec.AppendString(nil, ctx.Operator), ctx.Index))
	case subtypeRequire:
		if ctx.ChecksOrigin = operation.Data == "on"; ctx.ChecksOrigin {
			ctx.State.Put([]byte("r"+ctx.Origin), markerRow)
		} else {
			ctx.State.Delete([]byte("r" + ctx.Origin))
		}
	case subtypeClear:
		ctx.HasRow, ctx.UsesAllowance = true, true
		ctx.State.Put([]byte("c"+ctx.Number), markerRow)
		return selectRejection(operation.DepartureHold, contract.Outcome{Output: []byte("cleared")})
	default:
		return extension.None{}.ApplyOperation(ctx, operation)
	}
	return contract.Outcome{}
}

// selectRejection returns first if that is a rejection, and second otherwise.
func selectRejection(first, second contract.Outcome) contract.Outcome {
	if !first.IsCommitted() {
		return first
	}
	return second
}

func (r *releaseRules) CheckDeparture(ctx *extension.Context, move extension.Move) contract.Outcome {
	r.moves = append(r.moves, move)
	_, isRequired := ctx.State.Get([]byte("r" + move.Site))
	switch {
	case r.rejectsAll:
		return contract.Reject(codeNotCleared, "no move is cleared")
	case !isRequired || !move.IsDeparture || move.IsProposal || move.Cause > extension.CauseTransfer:
	case ctx.HasRow:
		r.deleteClearance(ctx)
	case move.Data == "occurred":
		return contract.Outcome{Output: []byte("violation")}
	default:
		return contract.Reject(codeNotCleared, "%s has no clearance", ctx.Number)
	}
	return contract.Outcome{}
}

func (r *releaseRules) deleteClearance(ctx *extension.Context) {
	ctx.State.Delete([]byte("c" + ctx.Number))
	ctx.HasRow = false
}

func (r *releaseRules) EndCustody(ctx *extension.Context, cause extension.Cause) []byte {
	r.endCauses = append(r.endCauses, cause)
	if r.deleteClearance(ctx); cause == extension.CauseAnnulment {
		ctx.State.Delete([]byte("o" + ctx.Number))
	}
	return nil
}

func (r *releaseRules) GetOperator(state contract.Reader, number string) extension.Operator {
	r.operatorReadCount++
	value, _ := state.Get([]byte("o" + number))
	reader := codec.NewReader(value)
	return extension.Operator{Name: reader.ReadString(), StartIndex: reader.ReadUint()}
}

// installReleaseRules skips the test before rule version 6.
func installReleaseRules(t *testing.T) *releaseRules {
	if scenarioRuleVersion < consortium.RuleVersion6 {
		t.Skip("earlier rule versions have no extensions")
	}
	rules, builtIn := &releaseRules{}, extensionRules
	extensionRules = rules
	t.Cleanup(func() { extensionRules = builtIn })
	return rules
}

func (s scenario) setRequirement(site, data string) {
	s.t.Helper()
	payload, err := Operation{Kind: KindExtension, Subtype: subtypeRequire, ExtensionData: data}.Encode()
	require.NoError(s.t, err)
	_, outcome := s.Execute(site, Name, payload)
	output, err := DecodeOutput(outcome.Output)
	require.NoError(s.t, err, outcome.Reason)
	require.Equal(s.t, Output{Action: ActionExtended}, output)
}

func newAssignment(operator string) Operation {
	return Operation{Kind: KindExtension, Subtype: subtypeAssign, Company: operator}
}

var clearance = Operation{Kind: KindExtension, Subtype: subtypeClear}

func (s scenario) listExtensionKeys() (keys []string) {
	for _, prefix := range []string{checkedHoldersKey, extensionPrefix} {
		require.NoError(s.t, s.GetScanFunc(Name).ScanPrefix(prefix, "", func(suffix, _ []byte) bool {
			keys = append(keys, prefix+string(suffix))
			return true
		}))
	}
	return keys
}

func TestExtensionFieldsAreMalformedWithoutAnExtension(t *testing.T) {
	s := newScenario(t)
	movement := newMovement(Event{Type: "GTOT"})
	movement.ExtensionData = "occurred"
	for _, operation := range []Operation{clearance, movement} {
		s.requireRejection(contract.CodeMalformed, carrier, operation)
	}
	for expected, operation := range map[string]Operation{
		`requires the field "subtype"`:        {Kind: KindExtension, Container: number},
		`hold does not take the field "exten`: {Kind: KindHold, Container: number, ExtensionData: "x"},
		"only with a container":               {Kind: KindExtension, Subtype: 1, Event: Event{Remark: "x"}},
		"limit is 2048":                       {Kind: KindExtension, Subtype: 1, ExtensionData: strings.Repeat("x", 2049)},
	} {
		_, err := operation.Encode()
		require.ErrorContains(t, err, expected)
	}
}

func TestExtensionOperationJoinsTheHistoryAndKeepsTheVersion(t *testing.T) {
	rules, s := installReleaseRules(t), newScenario(t)
	operation := clearance
	operation.Company, operation.Reference = port, 1
	operation.Proof, operation.ExtensionData = []byte("signed"), "\x00\xff"
	index, output := s.commit(customs, operation)
	require.Equal(t,
		Output{Action: ActionExtended, Version: 1, Holder: carrier, PreviousIndex: 1, ExtensionData: "cleared"}, output)
	require.Equal(t, subtypeClear, int(s.readProjection().FindRecord(index).Operation.Subtype))
	require.Equal(t, []extension.Operation{
		{Subtype: subtypeClear, Data: "\x00\xff", Company: port, Reference: 1, Proof: []byte("signed"), Registrant: carrier},
	}, rules.operations)
	require.Equal(t, []string{"Xc" + number}, s.listExtensionKeys())

	for range ProposalAllowance - 1 {
		s.commit(customs, clearance)
	}
	s.requireRejection(CodeTooManyEntries, customs, clearance)
	s.commit(carrier, newHandoff(port, Event{}))
	s.commit(customs, Operation{Kind: KindHold})
	s.requireRejection(CodeOnHold, port, clearance)
	require.Empty(t, s.listExtensionKeys())
	operation.Container = "MSKU0000008"
	s.requireRejection(CodeUnknownContainer, port, operation)
}

func TestRequirementAppliesFromTheNextTransactionOfABatch(t *testing.T) {
	installReleaseRules(t)
	s := newLookaheadScenario(t, &lookaheadContract{})
	departure := newMovement(Event{Type: "GTOT"})
	s.commit(carrier, departure)
	s.setRequirement(port, "on")
	s.commit(carrier, departure)
	s.setRequirement(carrier, "on")
	s.requireRejection(codeNotCleared, carrier, departure)
	s.commit(carrier, newMovement(Event{Type: "GTIN"}))
	s.commit(port, clearance)
	s.commit(carrier, departure)
	s.requireRejection(codeNotCleared, carrier, newHandoff(port, Event{}))

	// The output also has its data at a version that adds a skip link.
	for range SkipDistance {
		occurred := departure
		occurred.ExtensionData = "occurred"
		_, output := s.commit(carrier, occurred)
		require.Equal(t, "violation", output.ExtensionData)
	}
	handoff := newHandoff(port, Event{})
	handoff.ExtensionData = "occurred"
	_, output := s.commit(carrier, handoff)
	require.Equal(t, "violation", output.ExtensionData)
	require.EqualValues(t, 1, output.PreviousHolderIndex)

	s.setRequirement(carrier, "off")
	s.requireRejection(codeNotCleared, port, departure)
	s.setRequirement(port, "off")
	s.commit(port, departure)
	require.Empty(t, s.listExtensionKeys())
}

func TestMovesOfAContainerWithARowReachTheExtensionUnderAnyHolder(t *testing.T) {
	rules, s := installReleaseRules(t), newScenario(t)
	rules.rejectsAll = true
	s.commit(carrier, newMovement(Event{Type: "GTIN"}))
	s.commit(carrier, clearance)
	for _, operation := range []Operation{newMovement(Event{Type: "GTIN"}), newHandoff(port, Event{})} {
		s.requireRejection(codeNotCleared, carrier, operation)
	}
}

func TestEveryKindOfMoveReachesTheExtensionAndCanBeRejected(t *testing.T) {
	rules, s := installReleaseRules(t), newScenario(t)
	for _, company := range companies {
		s.setRequirement(company, "on")
	}
	check := func(origin string, operation Operation, expected extension.Move) uint64 {
		t.Helper()
		operation.ExtensionData, expected.Data = "occurred", "occurred"
		before := s.getContainer()
		rules.rejectsAll = true
		s.requireRejection(codeNotCleared, origin, operation)
		require.Equal(t, before, s.getContainer())
		rules.rejectsAll, rules.moves = false, nil
		index, _ := s.commit(origin, operation)
		require.Equal(t, []extension.Move{expected}, rules.moves)
		return index
	}
	type move = extension.Move
	eventTime := s.getTimeBefore(time.Hour)
	movement := check(carrier, newMovement(Event{OutsideParty: "Trucker"}),
		move{Cause: extension.CauseMovement, Site: carrier, HasOutsideParty: true, IsDeparture: true})
	check(carrier, s.newCorrection(movement, Event{Type: "GTOT"}),
		move{Cause: extension.CauseCorrection, Reference: movement, Site: carrier, EventType: "GTOT", IsDeparture: true})
	check(carrier, s.newRetraction(movement),
		move{Cause: extension.CauseRetraction, Reference: movement, Site: carrier, IsDeparture: true})
	first := check(carrier, newHandoff(port, Event{Type: "DISC"}),
		move{Cause: extension.CauseTransfer, Site: carrier, EventType: "DISC", IsArrival: true})
	check(carrier, s.newLateMovement(first, Event{Type: "PICK", Time: eventTime}), move{
		Cause: extension.CauseLateMovement, Reference: first, Site: carrier, EventType: "PICK",
		EventTime: eventTime.UnixMilli, IsDeparture: true,
	})
	correction := move{Cause: extension.CauseCorrection, Reference: first, Site: carrier, EventType: "LOAD"}
	correction.IsProposal, correction.IsDeparture = true, true
	proposal := check(port, s.newCorrection(first, Event{Type: "LOAD"}), correction)
	correction.IsProposal, correction.ProposalIndex = false, proposal
	check(carrier, Operation{Kind: KindConfirmCorrection, Reference: proposal}, correction)

	transfer := move{Cause: extension.CauseTransfer, IsProposal: true, Site: port, EventType: "GTOT", IsDeparture: true}
	offer := check(port, newHandoff(insurer, Event{Type: "GTOT"}), transfer)
	transfer.IsProposal, transfer.ProposalIndex = false, offer
	second := check(insurer, Operation{Kind: KindAccept, Event: Event{Type: "GTIN"}}, transfer)
	reversal := move{Cause: extension.CauseReversal, IsProposal: true, Reference: second, Site: insurer, IsDeparture: true}
	proposal = check(port, s.prepare(Operation{Kind: KindCorrect, Reverse: true}), reversal)
	reversal.IsProposal, reversal.ProposalIndex = false, proposal
	check(insurer, Operation{Kind: KindConfirmCorrection, Reference: proposal}, reversal)

	transfer.ProposalIndex = check(customs, Operation{Kind: KindReceive, Event: Event{Type: "GTIN"}},
		move{Cause: extension.CauseTransfer, IsProposal: true, Site: port, EventType: "GTIN", IsArrival: true})
	check(port, Operation{Kind: KindAccept, Company: customs, Event: Event{Type: "GTOT"}}, transfer)
	s.commit(customs, Operation{Kind: KindAgree, Company: port, ReceiverReports: true})
	check(port, Operation{Kind: KindReceive}, move{Cause: extension.CauseTransfer, Site: customs, IsDeparture: true})

	// A hold rejects first.
	s.commit(customs, Operation{Kind: KindHold})
	rules.rejectsAll = true
	s.requireRejection(CodeOnHold, port, newMovement(Event{Type: "GTOT"}))
}

// commitEncrypted returns the recipients of the disclosures that operation queues for the operator.
func (s scenario) commitEncrypted(origin string, operation Operation) (index uint64, recipient string) {
	s.t.Helper()
	operation.Container, operation.DisclosesToInvolved, operation.Event.Remark = number, true, "consignee"
	payload, err := operation.AppendSealed(nil, Sender{}, &GroupKey{}, KeyReference{KeyIndex: 1})
	require.NoError(s.t, err)
	index, outcome := s.Execute(origin, Name, payload)
	require.Empty(s.t, outcome.Code, outcome.Reason)
	queued, err := LoadPendingDisclosures(s.GetReader(Name), &HistoryEntry{Index: index, Origin: origin})
	require.NoError(s.t, err)
	for _, pending := range queued {
		if pending.Role == RolePrefixOwner {
			recipient = pending.Recipient
		}
	}
	return index, recipient
}

func TestOperatorReplacesThePrefixOwnerAsARecipient(t *testing.T) {
	installReleaseRules(t)
	s := newScenario(t)
	s.Config.GetMember(insurer).Prefixes = []string{number[:4]}
	requireRecipient := func(expected, origin string, operation Operation) uint64 {
		t.Helper()
		index, recipient := s.commitEncrypted(origin, operation)
		require.Equal(t, expected, recipient)
		return index
	}
	transfer := requireRecipient(insurer, carrier, newHandoff(port, Event{}))
	ownersMovement := requireRecipient(insurer, port, newMovement(Event{}))
	s.commit(insurer, newAssignment(customs))
	lesseesMovement := requireRecipient(customs, port, newMovement(Event{}))
	requireRecipient(customs, carrier, Operation{Kind: KindRemark})
	requireRecipient(customs, carrier, clearance)
	requireRecipient(customs, port, s.newCorrection(lesseesMovement, Event{}))
	requireRecipient("", port, s.newCorrection(ownersMovement, Event{}))
	requireRecipient("", carrier, s.newLateMovement(transfer, Event{Time: s.getTimeBefore(time.Hour)}))

	s.commit(customs, newAssignment(""))
	requireRecipient("", port, s.newCorrection(lesseesMovement, Event{}))
	requireRecipient("", port, s.newRetraction(lesseesMovement))
	requireRecipient(insurer, port, newMovement(Event{}))
}

func TestTableRowFollowsTheOperatorAndNoClearanceOutlivesItsCustody(t *testing.T) {
	rules := installReleaseRules(t)
	relationCounts := map[rowFlags]int{}
	for seed := range uint64(40) {
		s, random := newScenario(t), rand.New(rand.NewPCG(seed, 3))
		operator, clearedCustody := "", uint64(0)
		for range 60 {
			company, holderIndex := companies[random.IntN(len(companies))], s.getContainer().HolderIndex
			switch random.IntN(8) {
			case 0:
				if _, outcome := s.execute(carrier, newAssignment(company)); outcome.IsCommitted() {
					operator = company
				}
			case 1:
				if _, outcome := s.execute(company, clearance); outcome.IsCommitted() {
					clearedCustody = holderIndex
				}
			default:
				s.executeDatedStep(random)
			}
			container, state := s.getContainer(), s.GetReader(Name)
			if container.Holder == "" {
				operator = ""
				require.Empty(t, s.listExtensionKeys(), "seed %d", seed)
			}
			readCount := rules.operatorReadCount
			require.Equal(t, operator, GetOperator(state, s.Config, &container), "seed %d", seed)
			isInRow := operator == "" || operator == container.Holder || operator == container.PreviousHolder
			require.Equal(t, isInRow, rules.operatorReadCount == readCount, "seed %d", seed)
			_, hasClearance := GetExtensionState(state).Get([]byte("c" + number))
			require.Equal(t, clearedCustody == container.HolderIndex, hasClearance, "seed %d", seed)
			require.Equal(t, hasClearance, container.flags.has(flagExtensionRow), "seed %d", seed)
			relationCounts[container.flags&operatorFlags]++
		}
	}
	require.Len(t, relationCounts, 4)
	require.Subset(t, rules.endCauses,
		[]extension.Cause{extension.CauseTransfer, extension.CauseReversal, extension.CauseAnnulment})
}

func TestForecastRunsTheExtensionAndKeepsItsOwnIndexes(t *testing.T) {
	installReleaseRules(t)
	s := newScenario(t)
	s.setRequirement(carrier, "on")
	forecast := s.newHistoryReader().StartForecast(s.GetReader(Name))
	predict := func(operation Operation) string {
		operation.Container = number
		prediction, err := forecast.Predict(carrier, &operation)
		require.NoError(t, err)
		forecast.Apply(&prediction)
		return prediction.Code
	}
	departure := newMovement(Event{Type: "GTOT"})
	require.Equal(t, []string{codeNotCleared, "", "", "", codeNotCleared}, []string{
		predict(departure), predict(newAssignment(port)), predict(clearance), predict(departure), predict(departure),
	})
	container, err := forecast.GetContainer(number)
	require.NoError(t, err)
	require.Equal(t, uint64(firstForecastIndex+2), container.movementIndex)
	require.Equal(t, operatorFlags, container.flags&extensionFlags)
}

// accessRecorder is a BatchContract that lists each access to the state, with the written bytes.
type accessRecorder struct {
	BatchContract
	contract.State
	accesses []string
}

func (r *accessRecorder) Get(key []byte) ([]byte, bool) {
	r.accesses = append(r.accesses, fmt.Sprintf("get %q", key))
	return r.State.Get(key)
}

func (r *accessRecorder) Put(key, value []byte) {
	r.accesses = append(r.accesses, fmt.Sprintf("put %q %d", key, len(value)))
	r.State.Put(key, value)
}

func (r *accessRecorder) Delete(key []byte) {
	r.accesses = append(r.accesses, fmt.Sprintf("delete %q", key))
	r.State.Delete(key)
}

func (r *accessRecorder) Apply(ctx *contract.Context, payload []byte) contract.Outcome {
	r.StartBatch(ctx.Config)
	r.AddPayload(ctx.Origin, payload, func(key []byte) { r.accesses = append(r.accesses, fmt.Sprintf("load %q", key)) })
	recorded := *ctx
	r.State, recorded.State = ctx.State, r
	outcome := r.BatchContract.Apply(&recorded, payload)
	r.accesses = append(r.accesses, fmt.Sprintf("output %q %d", outcome.Code, len(outcome.Output)))
	return outcome
}

func TestOrdinaryMovesGainNoReadWriteOrByte(t *testing.T) {
	rules := installReleaseRules(t)
	listAccesses := func(ruleVersion int, operator string, viewMembers ...string) []string {
		recorder := &accessRecorder{}
		s := scenario{contracttest.NewWithVersion(t, ruleVersion, recorder), t}
		s.Config.Participants = consortiumtest.SetViewScope(consortiumtest.NewParticipants(s.Config, 1), viewMembers...)
		s.commit(carrier, Operation{Kind: KindRegister})
		if ruleVersion >= consortium.RuleVersion6 {
			s.setRequirement(insurer, "on")
			s.commit(carrier, newAssignment(operator))
		} else {
			s.commit(insurer, Operation{Kind: KindRevoke, Company: port})
			s.commit(carrier, Operation{Kind: KindRemark, Event: Event{Remark: "This keeps the indexes equal."}})
		}
		for step := range 20 {
			if s.Time += 60_000; step == 1 { // The first one fills the caches.
				recorder.accesses = nil
			}
			receiver := []string{port, carrier}[step%2]
			s.commitEncrypted(s.getContainer().Holder, newHandoff(receiver, Event{Type: "LOAD", Time: s.getTimeBefore(0)}))
			s.commitEncrypted(receiver, newMovement(Event{Type: "GTOT"}))
			transfer, err := s.GetEntryFunc(contract.Shared)(s.getContainer().TransferIndex)
			require.NoError(t, err)
			recorder.accesses = append(recorder.accesses, fmt.Sprint("entry ", len(ledger.AppendEntry(nil, &transfer))))
		}
		return recorder.accesses
	}
	expected := listAccesses(consortium.RuleVersion5, "")
	require.Greater(t, len(expected), 200)
	require.Equal(t, expected, listAccesses(consortium.RuleVersion6, ""))
	require.Equal(t, expected, listAccesses(consortium.RuleVersion6, "", "participant1"))

	// The holder's and the previous holder's names are in the row. Only the disclosures to the operator are new.
	isNew := func(access string) bool { return strings.Contains(access, ` "j`) || strings.Contains(access, ` "z`) }
	var operated []string
	for _, access := range listAccesses(consortium.RuleVersion6, carrier) {
		if !isNew(access) {
			operated = append(operated, access)
		}
	}
	require.Equal(t, expected, operated)
	require.Zero(t, cmp.Or(len(rules.moves), len(rules.endCauses), rules.operatorReadCount))
}

func TestRuleVersion6HasTheOutcomesAndRowsOfVersion5(t *testing.T) {
	if scenarioRuleVersion != consortium.RuleVersion6 {
		t.Skip("it runs both versions itself")
	}
	listEntriesAndRows := func(ruleVersion int, seed uint64) (encoded []string) {
		s, random := newScenarioWithVersion(t, ruleVersion), rand.New(rand.NewPCG(seed, 4))
		for range 60 {
			s.executeDatedStep(random)
			s.executeMovementStep(random)
		}
		for index := uint64(1); ; index++ {
			entry, err := s.GetEntryFunc(contract.Shared)(index)
			if err != nil {
				break
			}
			encoded = append(encoded, fmt.Sprintf("%x %v", entry.Transaction.Payload, entry.Outcome))
		}
		require.NoError(t, s.GetScanFunc(Name)(nil, nil, func(key, value []byte) bool {
			if string(key[:1]) != horizon.QueuePrefix {
				encoded = append(encoded, string(bytes.Join([][]byte{key, value}, []byte("="))))
			}
			return true
		}))
		return encoded
	}
	for seed := range uint64(20) {
		require.Equal(t, listEntriesAndRows(consortium.RuleVersion5, seed), listEntriesAndRows(consortium.RuleVersion6, seed))
	}
}

func TestBatchContractBoundsItsCacheOfAgreements(t *testing.T) {
	var batch BatchContract
	batch.StartBatch(newScenario(t).Config)
	for pairIndex := range maxCachedAgreementCount + 5 {
		batch.selectSender(fmt.Sprint("sender", pairIndex/1000))
		batch.cacheAgreement(fmt.Sprint("receiver", pairIndex%1000))
	}
	require.Len(t, batch.agreedReceivers, 1)
	require.Len(t, batch.senderReceivers, 5)
}
