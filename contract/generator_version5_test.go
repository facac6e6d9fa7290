package contract_test

import (
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/contract/governance"
)

func (g *generator) isVersion5() bool { return g.config.HasRuleVersion(consortium.RuleVersion5) }

// setVersion5Fields sets fields that rule version 5 has added, or allows for further kinds.
func (g *generator) setVersion5Fields(operation *custody.Operation) {
	container, _, err := custody.GetContainer(g.custodyState, operation.Container)
	require.NoError(g.t, err)
	operation.IsRejectionExpected = operation.IsRejectionExpected || g.IntN(40) == 0
	operation.DisclosesToInvolved = operation.DisclosesToInvolved || (operation.Kind.TakesEvent() && g.IntN(2) == 0)
	switch operation.Kind {
	case custody.KindMovement:
		operation.GiverID = g.config.GetMemberID(drawFrom(g, "", container.PreviousHolder, g.drawCompany()))
		fallthrough
	case custody.KindHandoff, custody.KindReceive, custody.KindAccept:
		operation.HolderIndex = drawFrom(g, 0, 1, container.HolderIndex)
	case custody.KindCorrect, custody.KindDisclose:
		limit := custody.EditLimit{
			Index: operation.Reference, MaxCorrectionCount: g.Uint64N(3), MaxDisclosureCount: g.Uint64N(3),
		}
		operation.EditLimits = []custody.EditLimit{limit}[:g.IntN(2)]
	default:
	}
}

// executeVersion5Cases executes the differences of rule version 5 that random transactions reach rarely or never.
func (g *generator) executeVersion5Cases() {
	g.enactChange(newUpdate(governance.Update{
		Name: "company2", Prefixes: &[]string{"OWNU"}, Roles: &[]string{consortium.RoleCustoms},
	}))
	g.executeClosingEntries()
	g.executeCustodyConditions()
	g.executeEditLimits()
	g.executeRemovedSenderCase()
	g.appendStateDigest()
	g.executeRecovery()
	g.startSlot(g.time, 0)
	g.startSlot(g.time, 0)
	g.appendStateDigest()
	g.startSlot(g.time, 0)
}

// startAtParticipant lets company0 register number and hand it to participantName. It returns that transfer.
func (g *generator) startAtParticipant(number string, event custody.Event) uint64 {
	g.requireCustodyCode("", "company0", custody.Operation{Kind: custody.KindRegister, Container: number, AsMarked: true})
	return g.requireCustodyCode("", "company0",
		custody.Operation{Kind: custody.KindHandoff, Container: number, Company: participantName, Event: event})
}

func (g *generator) executeClosingEntries() {
	const number = "CLOSING1"
	g.startAtParticipant(number, custody.Event{})
	requireCode := func(expectedCode, origin string, kind custody.Kind, reference uint64) uint64 {
		return g.requireCustodyCode(expectedCode, origin, custody.Operation{
			Kind: kind, Container: number, Reference: reference, RecoveryID: g.config.GetRecoveryID(reference),
		})
	}
	for range custody.ProposalAllowance {
		requireCode("", "company2", custody.KindHold, 0)
		requireCode("", "company2", custody.KindRelease, 0)
	}
	requireCode(custody.CodeTooManyEntries, "company2", custody.KindHold, 0)
	proposalIndex := requireCode("", "company0", custody.KindCorrect, 0)
	for range custody.ProposalAllowance / 2 {
		requireCode("", "company0", custody.KindReceive, 0)
		requireCode("", "company0", custody.KindCancel, 0)
	}
	requireCode(custody.CodeTooManyEntries, "company0", custody.KindDeclineCorrection, proposalIndex)
}

// confirmCorrection lets company0 propose correction, and participantName confirm it.
func (g *generator) confirmCorrection(correction custody.Operation) (confirmationIndex uint64) {
	correction.Kind = custody.KindCorrect
	index := g.requireCustodyCode("", "company0", correction)
	return g.requireCustodyCode("", participantName, custody.Operation{
		Kind: custody.KindConfirmCorrection, Container: correction.Container, Reference: index,
		RecoveryID: g.config.GetRecoveryID(index),
	})
}

// executeCustodyConditions sends movements in a custody that a correction has extended, and after a reversal.
func (g *generator) executeCustodyConditions() {
	const number = "CONDITION1"
	newEvent := func(unixMilli int64) custody.Event {
		return custody.Event{Type: "GTIN", Time: custody.EventTime{UnixMilli: unixMilli}}
	}
	transferTime := g.time
	transferIndex := g.startAtParticipant(number, newEvent(transferTime))
	g.time += 60_000
	g.startSlot(g.time, 0)
	lateMovement := custody.Operation{
		Kind: custody.KindMovement, Container: number, Event: newEvent(transferTime + 30_000), Reference: transferIndex,
		RecoveryID: g.config.GetRecoveryID(transferIndex), Proof: g.proveEntry(transferIndex),
	}
	g.requireCustodyCode(custody.CodeNotHolder, "company0", lateMovement)
	g.confirmCorrection(custody.Operation{Container: number, Event: newEvent(g.time)})
	g.requireCustodyCode("", "company0", lateMovement)

	reversalIndex := g.confirmCorrection(custody.Operation{Container: number, Reverse: true})
	movement := custody.Operation{
		Kind: custody.KindMovement, Container: number, GiverID: g.config.GetMemberID("company0"), HolderIndex: transferIndex,
	}
	g.requireCustodyCode(custody.CodeReadersChanged, "company0", movement)
	movement.HolderIndex = reversalIndex
	g.requireCustodyCode("", "company0", movement)
}

// executeEditLimits lets a disclosure with two keys overtake the corrections of both entries.
func (g *generator) executeEditLimits() {
	const number = "LIMIT1"
	transferIndex := g.startAtParticipant(number, custody.Event{})
	index := g.requireCustodyCode("", participantName, custody.Operation{Kind: custody.KindMovement, Container: number})
	disclosure := custody.Operation{
		Kind: custody.KindDisclose, Container: number, Company: "company1", Reference: index,
		RecoveryID: g.config.GetRecoveryID(index), IsRejectionExpected: true,
		DisclosedKeys: []custody.DisclosedKey{{Index: index}, {Index: transferIndex}},
	}
	g.requireCustodyCode(custody.CodeReadersChanged, participantName, disclosure)
	disclosure.IsRejectionExpected = false
	g.requireCustodyCode("", participantName, disclosure)
	for _, reference := range []uint64{index, transferIndex} {
		for maxCount, expectedCode := range []string{custody.CodeReadersChanged, ""} {
			g.requireCustodyCode(expectedCode, participantName, custody.Operation{
				Kind: custody.KindCorrect, Container: number, Reference: reference, RecoveryID: disclosure.RecoveryID,
				EditLimits: []custody.EditLimit{{Index: reference, MaxCorrectionCount: 1, MaxDisclosureCount: uint64(maxCount)}},
			})
		}
	}
}

// executeRemovedSenderCase lets two companies disclose a removed participant's correction to the prefix's owner.
func (g *generator) executeRemovedSenderCase() {
	const number, senderName = "OWNU1", "departing"
	changeParticipants := func(change governance.Change) {
		change.RowVersions = change.GetRowVersions(g.config)
		for _, member := range g.config.Members[:g.config.GetQuorum()] {
			g.requireGovernanceCode("", member.Name, newProposal(change))
		}
		g.startSlot(g.time, 0)
	}
	sender, _ := consortiumtest.NewMember(senderName)
	sender.AcceptsFrom = []string{consortium.AllMembers}
	changeParticipants(governance.Change{AddParticipants: []consortium.Member{sender}})
	g.requireCustodyCode("", "company2", custody.Operation{Kind: custody.KindRegister, Container: number, AsMarked: true})
	g.requireCustodyCode("", "company2",
		custody.Operation{Kind: custody.KindHandoff, Container: number, Company: senderName})
	var index uint64
	for _, kind := range []custody.Kind{custody.KindMovement, custody.KindCorrect} {
		payload, err := custody.Operation{
			Kind: kind, Container: number, Event: custody.Event{Remark: "dent"}, DisclosesToInvolved: true,
			Reference: index, RecoveryID: g.config.GetRecoveryID(index),
		}.AppendSealed(nil, custody.Sender{}, &custody.GroupKey{}, custody.KeyReference{KeyIndex: 1})
		require.NoError(g.t, err)
		index = g.requireCode("", senderName, custody.Name, payload)
	}
	disclosure := custody.Operation{
		Kind: custody.KindDisclose, Container: number, Company: "company2", Reference: index,
		RecoveryID: g.config.GetRecoveryID(index), DisclosedKeys: []custody.DisclosedKey{{Index: index}},
		ReaderRole: custody.RolePrefixOwner, RemovedSenderID: g.config.GetMemberID(senderName),
	}
	g.requireCustodyCode(custody.CodeNotDisclosable, "company0", disclosure)
	changeParticipants(governance.Change{Remove: []string{senderName}})
	g.requireCustodyCode("", "company0", disclosure)
	g.requireCustodyCode(custody.CodeAlreadyDisclosed, "company0", disclosure)
	g.requireCustodyCode("", "company1", disclosure)
}
