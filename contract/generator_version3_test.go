package contract_test

import (
	"fmt"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/contract/governance"
	"github.com/nerova-freight/ledger/ledger"
)

func (g *generator) isVersion3() bool { return g.config.HasRuleVersion(consortium.RuleVersion3) }

func (g *generator) executeGovernanceOperation(origin string, operation governance.Operation) {
	payload, err := operation.Encode()
	require.NoError(g.t, err)
	transaction := ledger.Transaction{Contract: governance.Name, Payload: payload}
	g.execute(ledger.Entry{Kind: ledger.KindShared, Origin: origin, Time: g.time, Transaction: transaction})
}

// upgradeToVersion3 has the members approve rule version 3, and state their readiness for it.
func (g *generator) upgradeToVersion3() {
	change := governance.Change{RuleVersion: consortium.RuleVersion3}
	for _, member := range g.config.Members {
		g.executeGovernanceOperation(member.Name,
			governance.Operation{Kind: governance.KindPropose, Epoch: g.config.Epoch, Change: change})
	}
	proposals, err := governance.ListProposals(g.rows.getScanFunc(governance.Name), g.config.Epoch)
	require.NoError(g.t, err)
	for _, proposal := range proposals {
		if proposal.ID != governance.ComputeProposalID(g.config.Epoch, &change) {
			continue
		}
		for _, member := range g.config.Members {
			g.executeGovernanceOperation(member.Name, proposal.SignReadiness(member.Name, g.getSigner(member.Name)))
		}
	}
}

// drawDatedReport returns a move with an event time, and sometimes with a history check or a later entry's proof.
func (g *generator) drawDatedReport() custody.Operation {
	operation := custody.Operation{
		Kind: drawFrom(g, custody.KindHandoff, custody.KindReceive, custody.KindMovement), Container: g.drawContainer(),
		Event: custody.Event{Type: drawFrom(g, "GTIN", "DISC", "LOAD")},
	}
	operation.Event.Time.UnixMilli = g.time - g.Int64N(200)*(2*time.Hour).Milliseconds()*g.Int64N(2)
	if operation.Kind != custody.KindMovement {
		operation.Company = g.drawCompany()
	}
	references := g.references[operation.Container]
	switch choice := g.IntN(4); {
	case choice < 2 && len(references) > 0:
		operation.Reference = drawFrom(g, references...)
		operation.Proof = g.proveEntry(operation.Reference)
	case choice == 2:
		container, _, err := custody.GetContainer(g.custodyState, operation.Container)
		require.NoError(g.t, err)
		operation.HistoryCheck.Version = container.Version - g.Uint64N(min(container.Version, 12)+1)
		operation.HistoryCheck.Finding = drawFrom(g,
			0, 0, 0, custody.FindingRepeated, custody.FindingBeforeArrival, custody.FindingOtherHolder)
	}
	return operation
}

// executeLateTrip registers a container, and reports the middle of its trip after the end. Random operations rarely do.
func (g *generator) executeLateTrip(counts map[string]int) {
	number, order := fmt.Sprint("TRIP", len(g.entries)), g.Perm(len(g.config.Members))
	first, second := g.config.Members[order[0]].Name, g.config.Members[order[1]].Name
	sendReport := func(sender string, ageHours int64, operation custody.Operation) uint64 {
		operation.Container = number
		if ageHours > 0 {
			operation.Event.Time.UnixMilli = g.time - ageHours*time.Hour.Milliseconds()
		}
		if operation.Kind == custody.KindAgree {
			operation.Container = ""
		}
		if operation.Reference != 0 {
			operation.Proof = g.proveEntry(operation.Reference)
		}
		payload, err := operation.Encode()
		require.NoError(g.t, err)
		transaction := ledger.Transaction{Contract: custody.Name, Payload: payload}
		outcome := g.execute(ledger.Entry{Kind: ledger.KindShared, Origin: sender, Time: g.time, Transaction: transaction})
		if output, err := custody.DecodeOutput(outcome.Output); err == nil && outcome.IsCommitted() {
			counts[output.Action.String()]++
		}
		return uint64(len(g.entries) - 1)
	}
	sendReport(first, 0, custody.Operation{Kind: custody.KindAgree, Company: second, ReceiverReports: g.IntN(4) > 0})
	sendReport(second, 0, custody.Operation{Kind: custody.KindAgree, Company: first, ReceiverReports: g.IntN(4) > 0})
	sendReport(first, 0, custody.Operation{Kind: custody.KindRegister, AsMarked: true})
	lastIndex := sendReport(first, 1, custody.Operation{Kind: custody.KindHandoff, Company: second})
	for range 6 {
		kind := drawFrom(g, custody.KindHandoff, custody.KindReceive)
		sender, company := first, second
		if g.IntN(2) == 0 {
			sender, company = second, first
		}
		sendReport(sender, 2+g.Int64N(6), custody.Operation{Kind: kind, Company: company, Reference: lastIndex})
	}
}
