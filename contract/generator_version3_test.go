package contract_test

import (
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/contract/governance"
	"github.com/nerova-freight/ledger/ledger"
)

// offeredContainer is the container of createVersion1Offer.
const offeredContainer = "OFFERED"

// storingContract is a custom shared contract with a rate limit, which rule version 3 includes in its entries.
type storingContract struct{}

func (storingContract) Name() string          { return "storing" }
func (storingContract) Scope() contract.Scope { return contract.Shared }

func (storingContract) GetRateLimit() contract.RateLimit {
	return contract.RateLimit{Interval: time.Second, BurstCount: 1}
}

func (storingContract) Apply(ctx *contract.Context, payload []byte) contract.Outcome {
	ctx.State.Put(payload, payload)
	return contract.Outcome{}
}

func (g *generator) isVersion3() bool { return g.config.HasRuleVersion(consortium.RuleVersion3) }

// setVersion3Field sets one field that rule version 3 has added or reads differently. references holds the indexes of
// the container's entries.
func (g *generator) setVersion3Field(operation *custody.Operation, references []uint64) {
	recent := drawFrom(g, references[max(0, len(references)-6):]...)
	switch choice := g.IntN(10); {
	case choice == 0:
		operation.IsRejectionExpected = true
	case choice == 1:
		operation.OmitsPrefixOwner = true
	case choice < 6:
		operation.Event.Time.UnixMilli = g.time - g.Int64N(2)*time.Second.Milliseconds()
	case operation.Kind == custody.KindMovement:
		operation.Reference, operation.TransferDistance = 0, uint64(len(g.entries))-recent
		operation.Event.Time.UnixMilli = 1_800_000_000_000
	case operation.Kind == custody.KindCorrect || operation.Kind == custody.KindRetract:
		operation.Reference, operation.Proof = recent, drawFrom(g, nil, g.proveEntry(recent), g.proveEntry(recent))
	}
}

// requireCode executes a shared transaction, requires its outcome to have expectedCode, and returns its index.
func (g *generator) requireCode(expectedCode, origin, contractName string, payload []byte) uint64 {
	g.t.Helper()
	transaction := ledger.Transaction{Contract: contractName, Payload: payload}
	outcome := g.execute(ledger.Entry{Kind: ledger.KindShared, Origin: origin, Time: g.time, Transaction: transaction})
	require.Equal(g.t, expectedCode, outcome.Code, outcome.Reason)
	return uint64(len(g.entries) - 1)
}

func (g *generator) requireCustodyCode(expectedCode, origin string, operation custody.Operation) uint64 {
	g.t.Helper()
	payload, err := operation.Encode()
	require.NoError(g.t, err)
	return g.requireCode(expectedCode, origin, custody.Name, payload)
}

// requireGovernanceCode executes operation in a new slot, in which the rate limit admits it.
func (g *generator) requireGovernanceCode(expectedCode, origin string, operation governance.Operation) {
	g.t.Helper()
	g.time += time.Minute.Milliseconds()
	g.startSlot(g.time, 0)
	operation.Epoch = g.config.Epoch
	payload, err := operation.Encode()
	require.NoError(g.t, err)
	g.requireCode(expectedCode, origin, governance.Name, payload)
}

func newProposal(change governance.Change) governance.Operation {
	return governance.Operation{Kind: governance.KindPropose, Change: change}
}

func newUpdate(update governance.Update) governance.Change {
	return governance.Change{Update: []governance.Update{update}}
}

// enactChange has a quorum approve change and declare itself ready, and starts the next epoch.
func (g *generator) enactChange(change governance.Change) {
	g.t.Helper()
	for _, member := range g.config.Members[:g.config.GetQuorum()] {
		g.requireGovernanceCode("", member.Name, newProposal(change))
	}
	proposals, err := governance.ListProposals(g.rows.getScanFunc(governance.Name), g.config.Epoch)
	require.NoError(g.t, err)
	id := governance.ComputeProposalID(g.config.Epoch, &change)
	index := slices.IndexFunc(proposals, func(proposal governance.Proposal) bool { return proposal.ID == id })
	for _, member := range g.config.Members {
		if g.executor.GetNextConfig() == nil {
			g.requireGovernanceCode("", member.Name, proposals[index].SignReadiness(member.Name, g.getSigner(member.Name)))
		}
	}
	require.NotNil(g.t, g.executor.GetNextConfig())
	g.startEnactedEpoch()
	g.startSlot(g.time, 0)
}

// createVersion1Offer returns the index of an offer to company3 that is an arrival and outlasts both upgrades.
func (g *generator) createVersion1Offer() uint64 {
	g.requireCustodyCode("", "company3", custody.Operation{Kind: custody.KindRevoke, Company: "company0"})
	g.requireCustodyCode("", "company0",
		custody.Operation{Kind: custody.KindRegister, Container: offeredContainer, AsMarked: true})
	return g.requireCustodyCode("", "company0", custody.Operation{
		Kind: custody.KindHandoff, Container: offeredContainer, Company: "company3",
		OfferExpiry: 2 * g.time, Event: custody.Event{Type: "DISC"},
	})
}

// executeVersion3Cases executes the differences of rule version 3 that random transactions reach rarely or never.
func (g *generator) executeVersion3Cases(offerIndex uint64) {
	g.executeHoldCases(offerIndex)
	g.executeTransferCases()
	g.executeLiveReportCases()
	g.executeRateLimitCases(offerIndex)
	g.executeProposerWithdrawals()
	g.executeKeyReinstatements()
}

func (g *generator) executeHoldCases(offerIndex uint64) {
	customs := &[]string{consortium.RoleCustoms}
	g.enactChange(newUpdate(governance.Update{Name: "company2", Roles: customs}))
	holdIndex := g.requireCustodyCode("", "company2",
		custody.Operation{Kind: custody.KindHold, Container: offeredContainer})
	acceptance := custody.Operation{Kind: custody.KindAccept, Container: offeredContainer}
	g.requireCustodyCode(custody.CodeOnHold, "company3", acceptance)
	acceptance.Proof = g.proveEntry(offerIndex)
	g.requireCustodyCode("", "company3", acceptance)
	g.enactChange(governance.Change{Update: []governance.Update{
		{Name: "company2", Roles: &[]string{}}, {Name: "company3", Roles: customs},
	}})
	g.requireCustodyCode("", "company3",
		custody.Operation{Kind: custody.KindRelease, Container: offeredContainer, Reference: holdIndex})

	// A retraction that would restore a departure under a hold.
	movement := custody.Operation{Kind: custody.KindMovement, Container: offeredContainer}
	movement.Event.Type = "GTOT"
	departureIndex := g.requireCustodyCode("", "company3", movement)
	movement.Event.Type = "GTIN"
	arrivalIndex := g.requireCustodyCode("", "company3", movement)
	holdIndex = g.requireCustodyCode("", "company3",
		custody.Operation{Kind: custody.KindHold, Container: offeredContainer})
	g.requireCustodyCode(custody.CodeOnHold, "company3", custody.Operation{
		Kind: custody.KindRetract, Container: offeredContainer, Reference: arrivalIndex, Proof: g.proveEntry(arrivalIndex),
	})
	g.requireCustodyCode("", "company3",
		custody.Operation{Kind: custody.KindRelease, Container: offeredContainer, Reference: holdIndex})
	g.requireCustodyCode("", "company3", custody.Operation{
		Kind: custody.KindCorrect, Container: offeredContainer, Reference: departureIndex,
		Proof: g.proveEntry(departureIndex), Event: movement.Event,
	})
	g.executeRestorableDepartureCases()
}

// executeRestorableDepartureCases covers the edits for which only the sender's node knows of a departure.
func (g *generator) executeRestorableDepartureCases() {
	execute := func(expectedCode, origin string, operation custody.Operation) uint64 {
		operation.Container = "HELD1"
		return g.requireCustodyCode(expectedCode, origin, operation)
	}
	event := custody.Event{Type: "GTIN", Time: custody.EventTime{UnixMilli: g.time}}
	execute("", "company0", custody.Operation{Kind: custody.KindRegister, AsMarked: true})
	g.requireCustodyCode("", "company1", custody.Operation{Kind: custody.KindAgree, Company: "company0"})
	execute("", "company0", custody.Operation{Kind: custody.KindHandoff, Company: "company1"})
	index := execute("", "company1", custody.Operation{Kind: custody.KindMovement, Event: event})
	execute("", "company3", custody.Operation{Kind: custody.KindHold})
	correctTransfer := func(expectedCode string, isProposalMarked, isConfirmationMarked bool) {
		proposalIndex := execute("", "company1",
			custody.Operation{Kind: custody.KindCorrect, Event: event, MayRestoreDeparture: isProposalMarked})
		execute(expectedCode, "company0", custody.Operation{
			Kind: custody.KindConfirmCorrection, Reference: proposalIndex, MayRestoreDeparture: isConfirmationMarked,
		})
	}
	for _, expectedCode := range []string{custody.CodeOnHold, ""} {
		mayRestore := expectedCode != ""
		correctTransfer(expectedCode, true, mayRestore)
		execute(expectedCode, "company1", custody.Operation{
			Kind: custody.KindRetract, Reference: index, Proof: g.proveEntry(index), MayRestoreDeparture: mayRestore,
		})
	}
	execute("", "company3", custody.Operation{Kind: custody.KindRelease})
	execute("", "company1", custody.Operation{Kind: custody.KindMovement, Event: custody.Event{Type: "GTOT"}})
	execute("", "company3", custody.Operation{Kind: custody.KindHold})
	correctTransfer(custody.CodeOnHold, true, false)
	correctTransfer("", false, false)
}

// executeLiveReportCases covers reports with details, and the corrections of a recent transfer.
func (g *generator) executeLiveReportCases() {
	execute := func(expectedCode, origin string, operation custody.Operation) uint64 {
		operation.Container = "LIVE1"
		return g.requireCustodyCode(expectedCode, origin, operation)
	}
	handOff := func(expectedCode, giver, receiver string, event custody.Event) uint64 {
		g.requireCustodyCode("", receiver, custody.Operation{Kind: custody.KindAgree, Company: giver})
		return execute(expectedCode, giver, custody.Operation{Kind: custody.KindHandoff, Company: receiver, Event: event})
	}
	passRound := func(event custody.Event) uint64 {
		index := handOff("", "company0", "company1", event)
		handOff("", "company1", "company3", event)
		handOff("", "company3", "company0", event)
		return index
	}
	execute("", "company0", custody.Operation{Kind: custody.KindRegister, AsMarked: true})
	event := custody.Event{Time: custody.EventTime{UnixMilli: g.time - g.time%time.Second.Milliseconds()}}
	passRound(event)
	handOff(custody.CodeStaleEvent, "company0", "company1", event)
	passRound(custody.Event{Type: "DISC", Time: event.Time})
	event.Seals = []string{"S1"}
	passRound(event)
	event.Time.UnixMilli++
	index := passRound(event)
	handOff(custody.CodeStaleEvent, "company0", "company1", event)

	correction := custody.Operation{Kind: custody.KindCorrect, Reference: index, Proof: g.proveEntry(index)}
	correction.Event.Time.UnixMilli = event.Time.UnixMilli - 1
	execute("", "company1",
		custody.Operation{Kind: custody.KindConfirmCorrection, Reference: execute("", "company0", correction)})
	handOff("", "company0", "company1", event)
	correction = custody.Operation{Kind: custody.KindCorrect, TransferDistance: 1, Event: event}
	execute("", "company0", correction)
	execute(custody.CodeReadersChanged, "company0", correction)

	// The correction of an acceptance leaves its offer, which has a whole second, to be compared.
	offered := custody.Event{Type: "GTOT", Time: custody.EventTime{UnixMilli: event.Time.UnixMilli - 1}}
	accepted := custody.Event{Type: "GTIN", Time: event.Time}
	g.requireCustodyCode("", "company0", custody.Operation{Kind: custody.KindRevoke, Company: "company1"})
	execute("", "company1", custody.Operation{Kind: custody.KindHandoff, Company: "company0", Event: offered})
	execute("", "company0", custody.Operation{Kind: custody.KindAccept, Event: accepted})
	accepted.Time.UnixMilli++
	index = execute("", "company0", custody.Operation{Kind: custody.KindCorrect, Event: accepted})
	execute("", "company1", custody.Operation{Kind: custody.KindConfirmCorrection, Reference: index})
	handOff("", "company0", "company3", custody.Event{})
	handOff("", "company3", "company1", custody.Event{})
	handOff(custody.CodeStaleEvent, "company1", "company0", offered)
	handOff(custody.CodeStaleEvent, "company1", "company0", accepted)
}

// executeTransferCases starts with offeredContainer at company3.
func (g *generator) executeTransferCases() {
	execute := func(expectedCode, origin string, operation custody.Operation) uint64 {
		operation.Container = offeredContainer
		return g.requireCustodyCode(expectedCode, origin, operation)
	}
	liveEvent := custody.Event{Time: custody.EventTime{UnixMilli: g.time}}
	handOff := func(expectedCode, giver, receiver string, event custody.Event) uint64 {
		g.requireCustodyCode("", receiver, custody.Operation{Kind: custody.KindAgree, Company: giver})
		return execute(expectedCode, giver, custody.Operation{Kind: custody.KindHandoff, Company: receiver, Event: event})
	}
	handOff("", "company3", "company0", liveEvent)
	firstIndex := handOff("", "company0", "company1", liveEvent)
	secondIndex := handOff("", "company1", "company3", liveEvent)
	handOff(custody.CodeStaleEvent, "company3", "company0", liveEvent)
	execute(custody.CodeStaleEvent, "company0", custody.Operation{Kind: custody.KindReceive, Event: liveEvent})
	g.requireCustodyCode("", "company0", custody.Operation{Kind: custody.KindRevoke, Company: "company3"})
	execute("", "company3", custody.Operation{Kind: custody.KindHandoff, Company: "company0"})
	execute(custody.CodeStaleEvent, "company0", custody.Operation{Kind: custody.KindAccept, Event: liveEvent})
	execute("", "company3", custody.Operation{Kind: custody.KindCancel})
	execute("", "company1", custody.Operation{
		Kind: custody.KindMovement, TransferDistance: uint64(len(g.entries)) - secondIndex, Event: liveEvent,
	})

	reverse := func(index uint64, giver, receiver string) {
		proposalIndex := execute("", giver,
			custody.Operation{Kind: custody.KindCorrect, Reference: index, Reverse: true, Proof: g.proveEntry(index)})
		execute("", receiver, custody.Operation{Kind: custody.KindConfirmCorrection, Reference: proposalIndex})
	}
	reverse(secondIndex, "company1", "company3")
	reverse(firstIndex, "company0", "company1")

	g.requireCustodyCode("", "company0",
		custody.Operation{Kind: custody.KindRevoke, Company: "company1", ReceiverReports: true})
	g.requireCustodyCode("", "company2", custody.Operation{Kind: custody.KindRevoke, Company: "company0"})
	execute("", "company1", custody.Operation{Kind: custody.KindReceive, Event: custody.Event{Type: "PICK"}})
	execute("", "company0", custody.Operation{Kind: custody.KindHandoff, Company: "company2"})
	acceptance := custody.Operation{Kind: custody.KindAccept, Company: "company1", Event: custody.Event{Type: "DISC"}}
	execute(custody.CodeOfferOpen, "company0", acceptance)
	execute("", "company2", custody.Operation{Kind: custody.KindDecline, Company: "company0", AnswersOffer: true})
	execute(custody.CodeNoOffer, "company0",
		custody.Operation{Kind: custody.KindAccept, Company: "company1", AnswersOffer: true})
	execute("", "company0", acceptance)
}

func (g *generator) executeRateLimitCases(provedIndex uint64) {
	name := storingContract{}.Name()
	g.enactChange(governance.Change{Contracts: map[string]int{name: 1}})
	g.requireCode("", "company0", name, []byte("first"))
	// A block time that alternates refills nothing.
	for _, clockLag := range []int64{5000, 0, 5000, 0} {
		g.startSlot(g.time, clockLag)
		g.requireCode(contract.CodeRateLimited, "company0", name, []byte("second"))
	}

	reader := codec.NewReader(g.proveEntry(provedIndex))
	certificate := ledger.ReadCertificate(reader)
	for _, expectedCode := range append(slices.Repeat([]string{custody.CodeNotCorrectable}, 128),
		contract.CodeRateLimited) {
		certificate.Slot++
		g.requireCustodyCode(expectedCode, "company1", custody.Operation{
			Kind: custody.KindCorrect, Container: offeredContainer, Reference: provedIndex,
			Proof: append(ledger.AppendCertificate(nil, certificate), reader.GetUnread()...),
		})
	}
}

// executeProposerWithdrawals moves proposals to an approver until it is at its limit, after which one closes.
func (g *generator) executeProposerWithdrawals() {
	var id governance.ProposalID
	for quota := range governance.MaxProposalCount + 1 {
		change := newUpdate(governance.Update{Name: "company0", Quota: &quota})
		id = governance.ComputeProposalID(g.config.Epoch, &change)
		g.requireGovernanceCode("", "company0", newProposal(change))
		g.requireGovernanceCode("", "company1", governance.Operation{Kind: governance.KindApprove, ID: id})
		g.requireGovernanceCode("", "company0", governance.Operation{Kind: governance.KindWithdraw, ID: id})
	}
	g.requireGovernanceCode(governance.CodeUnknownProposal, "company2",
		governance.Operation{Kind: governance.KindApprove, ID: id})
}

func (g *generator) executeKeyReinstatements() {
	former := g.config.GetMember("company3").CACertificates
	rotated, _ := consortiumtest.NewMember("replacement")
	both := former + rotated.CACertificates
	for _, bundle := range []string{both, former, both, rotated.CACertificates} {
		g.enactChange(newUpdate(governance.Update{Name: "company3", CACertificates: bundle}))
	}
	g.requireGovernanceCode(governance.CodeInvalidChange, "company0",
		newProposal(newUpdate(governance.Update{Name: "company3", CACertificates: both})))

	member, _ := consortiumtest.NewMember("returning")
	removal := governance.Change{Remove: []string{member.Name}}
	g.enactChange(governance.Change{AddNonVoting: []consortium.Member{member}})
	returning := *g.config.GetAnyMember(member.Name)
	returning.EncryptionKey = rotated.EncryptionKey
	g.enactChange(removal)
	g.enactChange(governance.Change{AddNonVoting: []consortium.Member{returning}})
	g.requireGovernanceCode(governance.CodeInvalidChange, "company0",
		newProposal(newUpdate(governance.Update{Name: member.Name, EncryptionKey: member.EncryptionKey})))
	g.enactChange(removal)
}
