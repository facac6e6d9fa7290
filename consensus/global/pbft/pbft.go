// Package pbft is the three-step global engine (Castro and Liskov, OSDI 1999):
// proposal, prepare, commit. It needs n >= 3f + 1.
//
// It is the default because of its slack. Every quorum is n - f, so two quorums
// share n - 2f members, and the order stays safe with n - 2f - 1 Byzantine
// members: 4 when n is 9 and f is 2. Package fastbft is one step faster and
// has no such slack.
//
// A member that holds n - f signed prepare votes for a block stores them as its
// lock and commits. n - f commits decide. In a view change a member claims its
// latest lock, and the lock of the highest view is selected.
package pbft

import (
	"fmt"

	"github.com/nerova-freight/ledger/consensus/global"
	"github.com/nerova-freight/ledger/internal/consensus/bft"
)

// Factory creates pbft engines.
var Factory = global.Factory{Name: "pbft", CheckBound: checkBound, New: newEngine, DescribeVote: bft.DescribeVote}

func checkBound(memberCount, faultCount int) error {
	if faultCount < 0 || memberCount < 3*faultCount+1 {
		return fmt.Errorf("pbft needs n >= 3f + 1 and f >= 0, but n is %d and f is %d", memberCount, faultCount)
	}
	return nil
}

func newEngine(config global.Config) (global.Engine, error) {
	return bft.New(config, checkBound, func(engine *bft.Engine) bft.Protocol {
		return &protocol{engine: engine, quorum: config.Keyring.Config.GetQuorum()}
	})
}

// protocol implements bft.Protocol. A prepare vote is a bft.KindVote.
type protocol struct {
	engine *bft.Engine
	quorum int
}

func (p *protocol) AdvanceSlot(slot *bft.Slot) {
	if slot.Lock == nil && slot.HasVoted() && p.engine.CanVote(slot) {
		if lock := p.engine.CollectSignatures(&slot.Votes, slot.GetDigest(), p.quorum); lock != nil {
			p.engine.Commit(slot, lock)
		}
	}
	if slot.Commits.CountVotes(slot.GetDigest()) >= p.quorum {
		p.engine.Decide(slot)
	}
}

// AdvanceView needs no proof of the view: a lock shows that honest members
// verified the selection.
func (p *protocol) AdvanceView(*bft.Selection) { p.engine.ActivateView(nil) }

// NeedsProposerSignature is false, because a claim is proved by its lock alone.
func (p *protocol) NeedsProposerSignature() bool { return false }

func (p *protocol) ProveClaim(slot *bft.Slot) []byte { return slot.Lock }

func (p *protocol) CheckClaim(claim bft.Claim, proof []byte) error {
	return p.engine.CheckSignatures(proof, bft.KindVote, claim, p.quorum)
}

// Select chooses the lock of the highest view. Locks of one view agree.
func (p *protocol) Select(claims []bft.MemberClaim, _ []int) (bft.Choice, bool) {
	highest := claims[0]
	for _, claim := range claims[1:] {
		if claim.View > highest.View {
			highest = claim
		}
	}
	return bft.Choice{Digest: highest.Digest, IsTimeProved: true}, true
}
