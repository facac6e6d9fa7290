package contract_test

import (
	"cmp"
	"fmt"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/contract/governance"
	"github.com/nerova-freight/ledger/ledger"
)

// participantName is a participant that no random change concerns.
const participantName = "forwarder"

func (g *generator) isVersion4() bool { return g.config.HasRuleVersion(consortium.RuleVersion4) }

// setVersion4Fields sets fields that rule version 4 has added or reads differently.
func (g *generator) setVersion4Fields(operation *custody.Operation) {
	if operation.Reference != 0 && g.IntN(30) > 0 {
		operation.RecoveryID = g.config.GetRecoveryID(operation.Reference)
	}
	switch kind := operation.Kind; {
	case kind == custody.KindDisclose:
		operation.DisclosedKeys = []custody.DisclosedKey{{Index: operation.Reference}}[:min(g.IntN(10), 1)]
	case g.IntN(3) > 0:
	case kind == custody.KindAgree || kind == custody.KindRevoke:
		operation.Company = drawFrom(g, consortium.AllMembers, "role:customs", "role:", participantName)
	case kind.IsDisclosedAfterCommit():
		operation.DisclosesToInvolved = true
	case kind == custody.KindConfirmCorrection:
		operation.IsDepartureChecked = true
	case g.IntN(2) == 0:
		operation.PrefixOwnerID = g.config.GetMemberID(g.drawCompany())
	case operation.Company != "":
		operation.Company = participantName
	}
}

func (g *generator) drawVersion4Change() governance.Change {
	last, _ := consortiumtest.NewMember("company4")
	last.ID = drawFrom(g, 0, g.config.GetMemberID(last.Name), g.config.GetMemberID(last.Name))
	return drawFrom(g,
		governance.Change{AddParticipants: []consortium.Member{last}},
		governance.Change{AddNonVoting: []consortium.Member{last}},
		governance.Change{Demote: []string{last.Name}},
		governance.Change{GlobalEngine: drawFrom(g, "pbft", consortium.EngineFastBFT, "absent")},
		newUpdate(governance.Update{Name: last.Name, Prefixes: drawFrom(g, &[]string{}, &[]string{"CSQU"})}),
	)
}

// executeVersion4Cases executes the differences of rule version 4 that random transactions reach rarely or never.
func (g *generator) executeVersion4Cases() {
	participant, _ := consortiumtest.NewMember(participantName)
	participant.AcceptsFrom = []string{consortium.AllMembers}
	for _, member := range g.config.Members[:g.config.GetQuorum()] {
		g.requireGovernanceCode("", member.Name,
			newProposal(governance.Change{AddParticipants: []consortium.Member{participant}}))
	}
	g.startSlot(g.time, 0)
	for index := range custody.MaxGroupAgreementCount + 1 {
		g.execute(g.newCustodyEntry(participantName,
			custody.Operation{Kind: custody.KindAgree, Company: fmt.Sprint("role:role", index)}))
	}
	g.executeExplicitExpiryCase()
	restored, key := consortiumtest.NewMember("restored")
	g.enactChange(newUpdate(governance.Update{
		Name: "company3", SigningKey: restored.SigningKey, RestoreID: consortium.NewRestoreID(2, 1),
	}))
	g.members.Signers[3] = consortium.NewSigner(g.id, key)
	g.executeLoggedReports()
}

func (g *generator) executeExplicitExpiryCase() {
	trueTime, day := g.time, (24 * time.Hour).Milliseconds()
	g.time += 3 * day
	g.startSlot(g.time, 0)
	g.requireCustodyCode("", participantName,
		custody.Operation{Kind: custody.KindRegister, Container: "EXPIRY1", AsMarked: true})
	g.requireCustodyCode("", "company0",
		custody.Operation{Kind: custody.KindReceive, Container: "EXPIRY1", OfferExpiry: trueTime + 9*day})
	g.enactChange(governance.Change{SharedTime: trueTime})
	g.time += 8 * day
	g.startSlot(g.time, 0)
	g.requireCustodyCode("", participantName,
		custody.Operation{Kind: custody.KindAccept, Container: "EXPIRY1", Company: "company0"})
}

// executeLoggedReports hands one container on many times a second, with event times that are mostly in order.
func (g *generator) executeLoggedReports() {
	const number = "LOGGED1"
	g.requireCustodyCode("", participantName,
		custody.Operation{Kind: custody.KindRegister, Container: number, AsMarked: true})
	for range 1500 {
		if g.IntN(15) == 0 {
			g.time += drawFrom[int64](g, 1, 999, 1000, 1000, 900_000)
			g.startSlot(g.time, 0)
		}
		container, _, err := custody.GetContainer(g.custodyState, number)
		require.NoError(g.t, err)
		origin, operation := container.Holder, custody.Operation{Kind: custody.KindHandoff, Container: number}
		if container.Offer.Index != 0 {
			origin, operation.Kind = container.Offer.Receiver, custody.KindAccept
		} else {
			operation.Company = drawFrom(g, "company0", "company1", "company3", participantName)
		}
		operation.Event.Type, operation.Event.Time.UnixMilli = drawFrom(g, "", "DISC", "GTIN"), g.time/1000*1000
		if g.IntN(12) == 0 {
			operation.Event.Time.UnixMilli = drawFrom(g, 0, g.time, g.time-2000, g.time+1000, g.time-700_000)
		}
		g.execute(g.newCustodyEntry(origin, operation))
	}
}

func (g *generator) newCustodyEntry(origin string, operation custody.Operation) ledger.Entry {
	payload, err := operation.Encode()
	require.NoError(g.t, err)
	transaction := ledger.Transaction{Contract: custody.Name, Payload: payload}
	return ledger.Entry{Kind: ledger.KindShared, Origin: origin, Time: g.time, Transaction: transaction}
}

// executeVersion4Slot sometimes fills the slot that has just started with what no single random transaction can do.
func (g *generator) executeVersion4Slot() {
	switch choice := g.IntN(500); {
	case choice < 60:
		g.executeAtomicRequest()
	case choice < 120:
		g.sendPendingDisclosures(g.drawCompany())
	case choice == 120:
		g.executeRecovery()
	default:
		return
	}
	g.startSlot(g.time, 0)
}

func (g *generator) executeRecovery() {
	id := g.config.ComputeRecoveryID(time.UnixMilli(g.time), g.Uint64())
	size := uint64(len(g.entries))
	g.startRecoveredEpoch(consortium.Recovery{Epoch: g.config.Epoch + 1, Slot: size, Index: size, ID: id})
}

// executeAtomicRequest executes a batch with an atomic request, which may lack its last transaction.
func (g *generator) executeAtomicRequest() {
	number, count := g.drawContainer(), 2+g.Uint64N(3)
	container, _, err := custody.GetContainer(g.custodyState, number)
	require.NoError(g.t, err)
	if !g.config.IsActiveMember(container.Holder) {
		return
	}
	var entries []ledger.Entry
	for index := range count - uint64(g.IntN(10)/9) {
		operation := drawFrom(g, custody.Operation{Kind: custody.KindMovement}, custody.Operation{Kind: custody.KindMovement},
			custody.Operation{Kind: custody.KindHandoff, Company: g.drawCompany()})
		operation.Container, operation.Atomic = number, contract.AtomicPosition{Index: index, Count: count}
		operation.Event.Time.UnixMilli = g.time
		entries = append(entries, g.newCustodyEntry(container.Holder, operation))
	}
	g.executeBatch(entries)
}

func (g *generator) sendPendingDisclosures(sender string) {
	list, _, err := custody.ListPendingDisclosures(g.rows.getScanFunc(custody.Name), sender, "", 3)
	require.NoError(g.t, err)
	for _, pending := range list {
		for range 1 + g.IntN(2) {
			g.execute(g.newCustodyEntry(sender, custody.Operation{
				Kind: custody.KindDisclose, Container: pending.Container, ReaderRole: pending.Role,
				Company:   drawFrom(g, cmp.Or(pending.Recipient, "absent"), g.drawCompany()),
				Reference: pending.Index, RecoveryID: g.config.GetRecoveryID(pending.Index),
				DisclosedKeys: []custody.DisclosedKey{{Index: pending.Index}}[:min(g.IntN(5), 1)],
			}))
		}
	}
}
