package bft

import (
	"fmt"
	"iter"
	"slices"

	"github.com/nerova-freight/ledger/consensus/global"
)

// This file holds the new proposer's part of a view change.

func (e *Engine) receiveViewChange(from int, viewChange ViewChange) error {
	report, member := viewChange.Report, &e.members[from]
	switch {
	case report.Member != from || e.GetProposer(report.View) != e.self:
		return fmt.Errorf(
			"report of member %d for view %d has the wrong sender or receiver",
			report.Member,
			report.View,
		)
	case uint64(len(report.Claims)) > e.window || len(report.Claims) != len(viewChange.ClaimProofs):
		return fmt.Errorf(
			"report has %d claims and %d proofs in a window of %d",
			len(report.Claims),
			len(viewChange.ClaimProofs),
			e.window,
		)
	case report.View < e.view || (report.View == e.view && e.selection != nil):
		return nil
	}
	if member.viewChange != nil && member.viewChange.Report.View >= report.View {
		return nil
	}
	member.viewChange, member.isReportVerified = &viewChange, false
	if report.View != e.view {
		return nil
	}
	err := e.verifyViewChange(from)
	e.advanceViewChange()
	return err
}

func (e *Engine) isCollectingReports() bool { return e.isProposer() && e.selection == nil }

// verifyViewChange verifies, once, the report of from for the current view.
func (e *Engine) verifyViewChange(from int) error {
	member := &e.members[from]
	if member.viewChange == nil || member.viewChange.Report.View != e.view || member.isReportVerified ||
		member.isRejected {
		return nil
	}
	err := e.checkViewChange(member.viewChange)
	member.isReportVerified, member.isRejected = err == nil, err != nil
	return err
}

func (e *Engine) checkViewChange(viewChange *ViewChange) error {
	report := viewChange.Report
	if err := e.checkReport(report); err != nil {
		return err
	}
	if err := e.learnCertificate(
		global.Certificate{Slot: report.CertifiedSlot, Proof: viewChange.CertificateProof},
	); err != nil {
		return err
	}
	for index, proof := range expandProofs(viewChange.ClaimProofs) {
		claim := report.Claims[index]
		if claim.Slot <= e.certified.Slot {
			continue
		}
		if err := e.checkClaim(claim, proof); err != nil {
			return err
		}
	}
	return nil
}

// advanceViewChange sends the NewView once the counted reports suffice.
func (e *Engine) advanceViewChange() {
	if !e.isCollectingReports() {
		return
	}
	for from := range e.members {
		// A report that arrived before its view has no caller to take the error.
		_ = e.verifyViewChange(from)
	}
	var reports []Report
	for from := range e.members {
		if member := &e.members[from]; member.isReportVerified && !member.isRejected {
			reports = append(reports, member.viewChange.Report)
		}
	}
	for {
		selection := e.computeSelection(e.certified.Slot, reports)
		if selection == nil {
			return
		}
		block, found := e.findUnacceptableBlock(selection, reports)
		if !found {
			e.sendNewView(reports, selection)
			return
		}
		// Voters would refuse the block, so the reports that name it do not count.
		reports = slices.DeleteFunc(reports, func(report Report) bool { return report.hasClaim(block) })
	}
}

// iterateChoices yields the selection's choices above the certified slot.
func (e *Engine) iterateChoices(selection *Selection) iter.Seq2[*Slot, Choice] {
	return func(yield func(*Slot, Choice) bool) {
		for index, choice := range selection.Choices {
			number := selection.CertifiedSlot + 1 + uint64(index)
			if number > e.certified.Slot && !yield(e.getSlot(number), choice) {
				return
			}
		}
	}
}

// findUnacceptableBlock returns a selected block that no honest member provably voted
// for, and that is missing or TooNew.
func (e *Engine) findUnacceptableBlock(selection *Selection, reports []Report) (global.BlockID, bool) {
	for slot, choice := range e.iterateChoices(selection) {
		if !choice.needsCheck() {
			continue
		}
		block := global.BlockID{Slot: slot.number, Digest: choice.Digest}
		claimant := reports[slices.IndexFunc(reports, func(report Report) bool { return report.hasClaim(block) })]
		if !e.host.RequestBlock(block, claimant.Member) || e.host.CompareTime(block) == global.TooNew {
			return block, true
		}
	}
	return global.BlockID{}, false
}

func (e *Engine) sendNewView(reports []Report, selection *Selection) {
	newView := NewView{View: e.view, Certificate: e.certified, Reports: reports}
	for _, claim := range listDistinctClaims(e.certified.Slot, reports) {
		newView.ClaimProofs = append(newView.ClaimProofs, e.claimProofs[claim])
	}
	newView.ClaimProofs = abbreviateProofs(newView.ClaimProofs)
	e.newView = newView.Encode()
	e.writeViewValue(keyNewView, e.newView)
	// A restart before the view is active must find the blocks and their window.
	e.writeCertificate()
	for slot, choice := range e.iterateChoices(selection) {
		if choice.needsCheck() {
			e.output.Blocks = append(e.output.Blocks, global.BlockID{Slot: slot.number, Digest: choice.Digest})
		}
	}
	e.sendData(global.Broadcast, e.newView)
	e.acceptSelection(selection)
}
