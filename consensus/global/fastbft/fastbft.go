// Package fastbft is the two-step global engine (Kuznetsov, Tonkikh and Zhang,
// PODC 2021): proposal, vote. It needs n >= 5f - 1 and n >= 3f + 1.
//
// It saves one network delay and one company-log commit in every slot, also
// while f members are down. Choose it when the members are far apart and f is a
// trustworthy bound: with f + 1 Byzantine members it can decide two blocks in
// one slot, where package pbft at the same n and f still cannot.
//
// n - f votes decide. In a view change a member claims its latest vote. Every
// member repeats the selection and endorses it; f + 1 endorsements are the
// view's proof, and a member votes only once it holds that proof. A claim
// counts only with the proposer's signature and the proof of its view, so
// proofs do not nest.
//
// At n = 4 and f = 1, and at no other size, one claim can be the only trace of a
// decision. A future-dated block with one claim can then be neither dropped nor
// trusted, so the view change waits for the fourth report or for the block's
// time. A member that voted with a clock far ahead thus counts as the one fault.
// Rule version 4 therefore forbids that size.
package fastbft

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consensus/global"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/consensus/bft"
)

// Factory creates fastbft engines.
var Factory = global.Factory{
	Name: consortium.EngineFastBFT, CheckBound: checkBound, New: newEngine, DescribeVote: bft.DescribeVote,
}

func checkBound(memberCount, faultCount int) error {
	if faultCount < 0 || memberCount < max(5*faultCount-1, 3*faultCount+1) {
		return fmt.Errorf(
			"fastbft needs n >= 5f - 1, n >= 3f + 1 and f >= 0, but n is %d and f is %d",
			memberCount,
			faultCount,
		)
	}
	return nil
}

func newEngine(config global.Config) (global.Engine, error) {
	return bft.New(config, checkBound, func(engine *bft.Engine) bft.Protocol {
		members := config.Keyring.Config
		return &protocol{engine: engine, selectionRule: newSelectionRule(len(members.Members), members.FaultCount)}
	})
}

// protocol implements bft.Protocol.
//
// The proof of a view is the encoded bft.Selection, then f + 1 endorsements of
// it; view 0 has none. The proof of a claim is the proposer's signature, then
// the proof of the claim's view.
type protocol struct {
	selectionRule
	engine *bft.Engine
	// checkedProof is the last verified proof, of checkedView. The claims of a
	// report mostly share one.
	checkedProof []byte
	checkedView  uint64
}

func (p *protocol) AdvanceSlot(slot *bft.Slot) {
	if slot.Votes.CountVotes(slot.GetDigest()) >= p.quorum {
		p.engine.Decide(slot)
	}
}

func (p *protocol) AdvanceView(selection *bft.Selection) {
	digest := selection.ComputeDigest()
	if signatures := p.engine.CollectSignatures(p.engine.Endorse(digest), digest, p.faultCount+1); signatures != nil {
		p.engine.ActivateView(append(bft.AppendSelection(nil, selection), signatures...))
	}
}

func (p *protocol) NeedsProposerSignature() bool { return true }

func (p *protocol) ProveClaim(slot *bft.Slot) []byte {
	signature := slot.GetProposerSignature()
	return append(signature[:], p.engine.GetViewProof()...)
}

func (p *protocol) CheckClaim(claim bft.Claim, proof []byte) error {
	var signature consortium.Signature
	reader := codec.NewReader(proof)
	reader.ReadInto(signature[:])
	keyring := p.engine.GetKeyring()
	vote := bft.Vote{Kind: bft.KindVote, View: claim.View, Slot: claim.Slot, Digest: claim.Digest}
	if !keyring.Verify(p.engine.GetProposer(claim.View), vote.GetStatement(keyring.Config.Epoch), signature) {
		return errors.New("the proposer's signature is invalid")
	}
	if claim.View == 0 {
		return reader.Finish()
	}
	selection, err := p.checkViewProof(claim.View, reader.ReadRest())
	if err != nil {
		return err
	}
	choice, isSelected := selection.GetChoice(claim.Slot)
	if claim.Slot <= selection.CertifiedSlot || (isSelected && choice.Digest != claim.Digest) {
		return errors.New("the selection of the claim's view does not permit the block")
	}
	return nil
}

func (p *protocol) checkViewProof(view uint64, proof []byte) (*bft.Selection, error) {
	reader := codec.NewReader(proof)
	selection := bft.ReadSelection(reader)
	if err := reader.Err(); err != nil {
		return nil, err
	}
	if view == p.checkedView && bytes.Equal(proof, p.checkedProof) {
		return selection, nil
	}
	endorsed := bft.Claim{View: view, Digest: selection.ComputeDigest()}
	if err := p.engine.CheckSignatures(reader.ReadRest(), bft.KindEndorsement, endorsed, p.faultCount+1); err != nil {
		return nil, err
	}
	p.checkedView, p.checkedProof = view, proof
	return selection, nil
}
