package contract_test

import (
	"math/bits"
	"slices"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/contract/commitment"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/contract/governance"
	"github.com/nerova-freight/ledger/ledger"
)

func (g *generator) isVersion2() bool { return g.config.HasRuleVersion(consortium.RuleVersion2) }

// upgradeRules has the members approve rule version 2.
func (g *generator) upgradeRules() {
	change := governance.Change{RuleVersion: consortium.RuleVersion2, Limits: &consortium.Limits{RegistrationLimit: 20}}
	for _, founder := range g.members.Config.Members {
		member, _ := consortiumtest.NewMember(founder.Name)
		if g.config.FindMember(member.Name) < 0 {
			change.FormerMembers = append(change.FormerMembers, member.Name)
			continue
		}
		change.Update = append(change.Update, governance.Update{
			Name: member.Name, SigningKey: member.SigningKey, EncryptionKey: member.EncryptionKey,
			RecoveryKey: member.RecoveryKey,
		})
	}
	payload, err := governance.Operation{Kind: governance.KindPropose, Epoch: g.config.Epoch, Change: change}.Encode()
	require.NoError(g.t, err)
	transaction := ledger.Transaction{Contract: governance.Name, Payload: payload}
	for _, member := range g.config.Members {
		g.execute(ledger.Entry{Kind: ledger.KindShared, Origin: member.Name, Time: g.time, Transaction: transaction})
	}
}

// proveEntry returns the proof of an entry in a tree whose other subtrees have the zero hash.
func (g *generator) proveEntry(index uint64) []byte {
	hashes := make([]tlog.Hash, bits.OnesCount64(index))
	checkpoint := ledger.Checkpoint{Epoch: g.config.Epoch, Size: index + 1, Root: tlog.RecordHash(g.entries[index])}
	for _, hash := range hashes {
		checkpoint.Root = tlog.NodeHash(hash, checkpoint.Root)
	}
	certificate := ledger.Certificate{Checkpoint: checkpoint}
	for memberIndex, member := range g.config.Members {
		signature := g.getSigner(member.Name).SignText(checkpoint.FormatText(g.id))
		certificate.Shares = append(certificate.Shares, ledger.Share{MemberIndex: memberIndex, Signature: signature})
	}
	return custody.EncodeProof(g.config, certificate, g.entries[index], hashes)
}

func (g *generator) getSigner(company string) *consortium.Signer {
	return g.members.Signers[g.members.Config.FindMember(company)]
}

func (g *generator) drawVersion2Change() governance.Change {
	last, _ := consortiumtest.NewMember("company4")
	last.ID = drawFrom(g, 0, g.config.GetMemberID(last.Name), g.config.GetMemberID(last.Name))
	rotated, _ := consortiumtest.NewMember(drawFrom(g, "company1", "rotated"))
	return drawFrom(
		g,
		governance.Change{Add: []consortium.Member{last}},
		governance.Change{Remove: []string{last.Name}},
		governance.Change{
			Promote: []string{last.Name},
		},
		governance.Change{Contracts: map[string]int{"berth": g.IntN(2)}},
		governance.Change{SharedTime: g.time - g.time%(100*24*time.Hour).Milliseconds()},
		governance.Change{Update: []governance.Update{{Name: "company1", EncryptionKey: rotated.EncryptionKey}}},
	)
}

// drawProposalOperation returns an approval of an open proposal, or a readiness statement for it.
func (g *generator) drawProposalOperation() (operation governance.Operation, found bool) {
	proposals, err := governance.ListProposals(g.rows.getScanFunc(governance.Name), g.config.Epoch)
	require.NoError(g.t, err)
	if len(proposals) == 0 {
		return operation, false
	}
	proposal := slices.MaxFunc(proposals,
		func(a, b governance.Proposal) int { return len(a.Approvers) - len(b.Approvers) })
	if company := g.drawCompany(); proposal.ApprovalIndex != 0 || g.IntN(10) == 0 {
		return proposal.SignReadiness(company, g.getSigner(company)), true
	}
	return governance.Operation{Kind: governance.KindApprove, Epoch: g.config.Epoch, ID: proposal.ID}, true
}

func (g *generator) drawClaim() commitment.Claim {
	points := append([]commitment.Point{{Kind: commitment.KindTable}}, g.points...)
	return commitment.Claim{Point: drawFrom(g, points[max(0, len(points)-2):]...), Count: uint64(g.IntN(10) / 9)}
}
