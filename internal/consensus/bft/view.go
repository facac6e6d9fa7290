package bft

import (
	"errors"
	"fmt"
	"slices"

	"github.com/nerova-freight/ledger/consensus/global"
	"github.com/nerova-freight/ledger/consortium"
)

// This file holds what every member does in a view change; proposer.go holds
// the rest. A member joins a complaint once f + 1 have made it, and enters the
// next view once n - f have. At least f + 1 of those are honest, so all honest
// members follow. Only each member's highest complaint is kept.

// Complain implements global.Engine. It asks to omit up to f turns that the host's global.ProposerFilter rejects.
func (e *Engine) Complain() {
	nextView := e.schedule.GetNextView(e.view)
	if filter, hasFilter := e.host.(global.ProposerFilter); hasFilter {
		for count := 0; count < e.keyring.Config.FaultCount && filter.ShouldSkipProposer(e.GetProposer(nextView)); count++ {
			nextView = e.schedule.GetNextView(nextView)
		}
	}
	e.raiseComplaint(nextView)
	e.synchronizeView()
}

func (e *Engine) raiseComplaint(nextView uint64) {
	if !e.isVoter() || nextView <= e.members[e.self].nextView {
		return
	}
	e.members[e.self].nextView = nextView
	data := Complaint{NextView: nextView}.Encode()
	e.writeValue(0, keyComplaint, data)
	e.sendData(global.Broadcast, data)
}

func (e *Engine) receiveComplaint(from int, complaint Complaint) {
	// With a view between two scheduled ones, faulty members could select the next proposer.
	if nextView := e.schedule.roundDownView(complaint.NextView); nextView > e.members[from].nextView {
		e.members[from].nextView = nextView
		e.synchronizeView()
	}
}

func (e *Engine) synchronizeView() {
	e.raiseComplaint(e.findRequestedView(e.keyring.Config.FaultCount + 1))
	if view := e.findRequestedView(e.quorum); view > e.view {
		e.enterView(view)
	}
}

// findRequestedView returns the highest view that memberCount members ask for.
func (e *Engine) findRequestedView(memberCount int) uint64 {
	views := make([]uint64, len(e.members))
	for index := range e.members {
		views[index] = e.members[index].nextView
	}
	slices.Sort(views)
	return views[len(views)-memberCount]
}

func (e *Engine) enterView(view uint64) {
	viewChange := e.buildViewChange(view)
	e.resetRounds()
	e.resetView(viewChange)
	if e.isVoter() {
		data := viewChange.Encode()
		e.writeValue(0, keyViewChange, data)
		if !e.isProposer() {
			e.sendData(e.GetProposer(view), data)
		}
	}
	e.requestDroppedViews()
	e.advanceViewChange()
}

// buildViewChange reports, for each slot above the certified one, the claim of
// the current view, or else that of the previous report.
func (e *Engine) buildViewChange(view uint64) ViewChange {
	viewChange := ViewChange{
		Report:           Report{Member: e.self, View: view, CertifiedSlot: e.certified.Slot},
		CertificateProof: e.certified.Proof,
	}
	if !e.isVoter() {
		return viewChange
	}
	for number := e.certified.Slot + 1; number <= e.getWindowEnd(); number++ {
		var proof []byte
		claim, hasClaim := e.viewChange.Report.findClaim(number)
		if hasClaim {
			proof = e.claimProofs[claim]
		}
		if slot := e.slots[number]; slot != nil && slot.hasVoted {
			if newProof := e.protocol.ProveClaim(slot); newProof != nil {
				claim, proof = Claim{Slot: number, View: e.view, Digest: slot.digest}, newProof
			}
		}
		if proof != nil {
			viewChange.Report.Claims = append(viewChange.Report.Claims, claim)
			viewChange.ClaimProofs = append(viewChange.ClaimProofs, proof)
		}
	}
	viewChange.ClaimProofs = abbreviateProofs(viewChange.ClaimProofs)
	viewChange.Report.Signature = e.signer.Sign(viewChange.Report.GetStatement(e.getEpoch()))
	return viewChange
}

func (r Report) findClaim(slot uint64) (Claim, bool) {
	index := slices.IndexFunc(r.Claims, func(claim Claim) bool { return claim.Slot == slot })
	if index < 0 {
		return Claim{}, false
	}
	return r.Claims[index], true
}

func (r Report) hasClaim(block global.BlockID) bool {
	claim, found := r.findClaim(block.Slot)
	return found && claim.Digest == block.Digest
}

// resetRounds discards the votes of the view that ends.
func (e *Engine) resetRounds() {
	for number, slot := range e.slots {
		if number <= e.certified.Slot {
			delete(e.slots, number)
		}
		slot.Round = Round{}
	}
}

// resetView starts the view of this member's viewChange, still inactive.
func (e *Engine) resetView(viewChange ViewChange) {
	e.viewState = viewState{view: viewChange.Report.View, viewChange: viewChange, claimProofs: map[Claim][]byte{}}
	for index, proof := range expandProofs(viewChange.ClaimProofs) {
		e.claimProofs[viewChange.Report.Claims[index]] = proof
	}
	for index := range e.members {
		member := &e.members[index]
		member.memberViewState = memberViewState{}
		if member.viewChange != nil && member.viewChange.Report.View < e.view {
			member.viewChange = nil
		}
	}
	if e.isProposer() {
		e.members[e.self].viewChange, e.members[e.self].isReportVerified = &viewChange, true
	}
}

// checkReport verifies a report's form and signature, but not its claims' proofs.
func (e *Engine) checkReport(report Report) error {
	if report.View != e.view {
		return fmt.Errorf("report is for view %d, expected %d", report.View, e.view)
	}
	previousSlot := report.CertifiedSlot
	for _, claim := range report.Claims {
		if claim.Slot <= previousSlot || claim.Slot-report.CertifiedSlot > e.window || claim.View >= report.View {
			return fmt.Errorf("report for view %d above slot %d has a claim for view %d, slot %d",
				report.View, report.CertifiedSlot, claim.View, claim.Slot)
		}
		previousSlot = claim.Slot
	}
	if !e.keyring.Verify(report.Member, report.GetStatement(e.getEpoch()), report.Signature) {
		return fmt.Errorf("report of member %d has an invalid signature", report.Member)
	}
	return nil
}

func (e *Engine) checkClaim(claim Claim, proof []byte) error {
	if e.claimProofs[claim] != nil {
		return nil
	}
	if err := e.protocol.CheckClaim(claim, proof); err != nil {
		return fmt.Errorf("claim for view %d, slot %d: %w", claim.View, claim.Slot, err)
	}
	e.claimProofs[claim] = proof
	return nil
}

// listDistinctClaims returns the claims that NewView.ClaimProofs proves.
func listDistinctClaims(certifiedSlot uint64, reports []Report) []Claim {
	var claims []Claim
	isListed := map[Claim]bool{}
	for _, report := range reports {
		for _, claim := range report.Claims {
			if claim.Slot > certifiedSlot && !isListed[claim] {
				isListed[claim] = true
				claims = append(claims, claim)
			}
		}
	}
	return claims
}

func (e *Engine) receiveNewView(from int, newView NewView) error {
	if from != e.GetProposer(newView.View) {
		return fmt.Errorf("member %d is not the proposer of view %d", from, newView.View)
	}
	if !e.admitView(from, newView.View) || e.selection != nil || e.members[from].isRejected {
		return nil
	}
	selection, err := e.checkNewView(newView)
	if err != nil {
		e.members[from].isRejected = true
		return fmt.Errorf("new view %d: %w", newView.View, err)
	}
	e.acceptSelection(selection)
	return nil
}

// checkNewView repeats the proposer's selection.
func (e *Engine) checkNewView(newView NewView) (*Selection, error) {
	if err := e.learnCertificate(newView.Certificate); err != nil {
		return nil, err
	}
	certifiedSlot, previousMember := newView.Certificate.Slot, -1
	for _, report := range newView.Reports {
		if report.Member <= previousMember || report.CertifiedSlot > certifiedSlot {
			return nil, fmt.Errorf(
				"report of member %d is out of order or above certified slot %d",
				report.Member,
				certifiedSlot,
			)
		}
		if err := e.checkReport(report); err != nil {
			return nil, err
		}
		previousMember = report.Member
	}
	claims := listDistinctClaims(certifiedSlot, newView.Reports)
	if len(claims) != len(newView.ClaimProofs) {
		return nil, fmt.Errorf("%d proofs for %d distinct claims", len(newView.ClaimProofs), len(claims))
	}
	for index, proof := range expandProofs(newView.ClaimProofs) {
		if err := e.checkClaim(claims[index], proof); err != nil {
			return nil, err
		}
	}
	selection := e.computeSelection(certifiedSlot, newView.Reports)
	if selection == nil {
		return nil, errors.New("the reports do not suffice for a selection")
	}
	return selection, nil
}

func (e *Engine) acceptSelection(selection *Selection) {
	e.selection, e.highestSlot = selection, selection.getLastSlot()
	e.writeViewValue(keySelection, AppendSelection(nil, selection))
	e.protocol.AdvanceView(selection)
}

func (e *Engine) receiveEndorsement(from int, vote Vote) error {
	if !e.admitView(from, vote.View) {
		return nil
	}
	isFirst := e.endorsements.getEntry(from) == nil
	err := e.addVote(&e.endorsements, from, vote, signatureUnchecked)
	if isFirst && e.selection != nil && !e.isActive {
		e.protocol.AdvanceView(e.selection)
	}
	return err
}

// Endorse signs and broadcasts digest, which must be derived from the view's
// selection alone, unless this member has done so or does not vote. It returns
// the view's endorsements.
func (e *Engine) Endorse(digest consortium.Hash) *Tally {
	if e.isVoter() && e.endorsements.getEntry(e.self) == nil {
		e.sendMessage(global.Broadcast, e.castVote(&e.endorsements, Vote{Kind: KindEndorsement, Digest: digest}))
	}
	return &e.endorsements
}

// ActivateView stores proof and starts voting in the current view, unless the
// view is active already. The proposer proposes the selected blocks.
func (e *Engine) ActivateView(proof []byte) {
	if e.isActive {
		return
	}
	e.isActive, e.viewProof = true, proof
	e.writeViewValue(keyViewProof, proof)
	if e.isProposer() {
		for slot, choice := range e.iterateChoices(e.selection) {
			e.proposeBlock(slot, choice.Digest)
		}
		return
	}
	for _, slot := range e.listSlots() {
		e.advanceSlot(slot)
	}
}

// GetViewProof returns the argument of ActivateView; it is empty in view 0.
func (e *Engine) GetViewProof() []byte { return e.viewProof }
