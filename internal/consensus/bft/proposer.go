package bft

import (
	"fmt"
	"iter"
	"slices"

	"github.com/nerova-freight/ledger/consensus/global"
)

// This file holds the new proposer's part of a view change. It counts a report
// only once the report is verified and it holds every block that the report
// claims, so that it can propose whatever the selection chooses.

func (e *Engine) receiveViewChange(from int, viewChange ViewChange) error {
	report, member := viewChange.Report, &e.members[from]
	switch {
	case report.Member != from || e.GetProposer(report.View) != e.self:
		return fmt.Errorf("report of member %d for view %d has the wrong sender or receiver", report.Member, report.View)
	case uint64(len(report.Claims)) > e.window || len(report.Claims) != len(viewChange.ClaimProofs):
		return fmt.Errorf("report has %d claims and %d proofs in a window of %d", len(report.Claims), len(viewChange.ClaimProofs), e.window)
	case report.View < e.view || (report.View == e.view && e.selection != nil):
		return nil
	}
	if member.viewChange == nil || member.viewChange.Report.View < report.View {
		member.viewChange, member.isReportVerified = &viewChange, false
	}
	if report.View != e.view {
		return nil
	}
	// A repeated report follows a lost message, which may have been a block.
	member.hasRequestedBlocks = false
	err := e.verifyViewChange(from)
	e.advanceViewChange()
	return err
}

func (e *Engine) isCollectingReports() bool { return e.isProposer() && e.selection == nil }

// verifyViewChange verifies, once, the report of from for the current view.
func (e *Engine) verifyViewChange(from int) error {
	member := &e.members[from]
	if member.viewChange == nil || member.viewChange.Report.View != e.view || member.isReportVerified || member.isRejected {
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
	if err := e.learnCertificate(global.Certificate{Slot: report.CertifiedSlot, Proof: viewChange.CertificateProof}); err != nil {
		return err
	}
	for index, claim := range report.Claims {
		if claim.Slot <= e.certified.Slot {
			continue
		}
		if err := e.checkClaim(claim, viewChange.ClaimProofs[index]); err != nil {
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
		if member := &e.members[from]; member.isReportVerified && !member.isRejected && e.requestMissingBlocks(from) == 0 {
			reports = append(reports, member.viewChange.Report)
		}
	}
	for {
		selection := e.computeSelection(e.certified.Slot, reports)
		if selection == nil {
			return
		}
		block := e.findFutureBlock(selection)
		if block == nil {
			e.sendNewView(reports, selection)
			return
		}
		// Voters would refuse the block, so the reports that name it do not count.
		reports = slices.DeleteFunc(reports, func(report Report) bool {
			claim, _ := report.findClaim(block.Slot)
			return claim.Digest == block.Digest
		})
	}
}

// requestMissingBlocks returns the number of blocks that the report of from
// claims and this engine lacks, and requests them once.
func (e *Engine) requestMissingBlocks(from int) int {
	member, missingCount := &e.members[from], 0
	for _, claim := range member.viewChange.Report.Claims {
		if claim.Slot > e.certified.Slot && e.getSlot(claim.Slot).findBlock(claim.Digest) == nil {
			missingCount++
			if !member.hasRequestedBlocks {
				e.sendMessage(from, BlockRequest{View: e.view, Slot: claim.Slot})
			}
		}
	}
	member.hasRequestedBlocks = true
	return missingCount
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

// findFutureBlock returns a selected block whose time is unproved and TooNew.
func (e *Engine) findFutureBlock(selection *Selection) *heldBlock {
	for slot, choice := range e.iterateChoices(selection) {
		if choice.IsTimeProved || choice.Digest == gapDigest {
			continue
		}
		if block := slot.findBlock(choice.Digest); e.host.CompareTime(block.Data) == global.TooNew {
			return block
		}
	}
	return nil
}

func (e *Engine) sendNewView(reports []Report, selection *Selection) {
	newView := NewView{View: e.view, Certificate: e.certified, Reports: reports}
	for _, claim := range listDistinctClaims(e.certified.Slot, reports) {
		newView.ClaimProofs = append(newView.ClaimProofs, e.claimProofs[claim])
	}
	e.newView = newView.Encode()
	e.writeViewValue(keyNewView, e.newView)
	// A restart before the view is active must find the blocks and their window.
	e.writeCertificate()
	for slot, choice := range e.iterateChoices(selection) {
		e.storeBlock(slot.findBlock(choice.Digest))
	}
	e.sendData(global.Broadcast, e.newView)
	e.acceptSelection(selection)
}

func (e *Engine) receiveBlockRequest(from int, request BlockRequest) {
	member := &e.members[from]
	claim, hasClaim := e.viewChange.Report.findClaim(request.Slot)
	if request.View != e.view || from != e.GetProposer(e.view) || !hasClaim || member.servedSlots[request.Slot] {
		return
	}
	if member.servedSlots == nil {
		member.servedSlots = map[uint64]bool{}
	}
	member.servedSlots[request.Slot] = true
	if request.Slot <= e.certified.Slot {
		e.sendMessage(from, CertificateResponse{Certificate: e.certified})
	} else {
		e.sendMessage(from, BlockResponse{Block: e.getSlot(request.Slot).findBlock(claim.Digest).Block})
	}
}

func (e *Engine) receiveBlockResponse(from int, response BlockResponse) error {
	member, block := &e.members[from], response.Block
	if !e.isCollectingReports() || !member.isReportVerified || member.isRejected || block.Slot <= e.certified.Slot {
		return nil
	}
	if claim, hasClaim := member.viewChange.Report.findClaim(block.Slot); !hasClaim || claim.Digest != block.Digest {
		return nil
	}
	if _, err := e.holdBlock(e.getSlot(block.Slot), block); err != nil {
		member.isRejected = true
		return err
	}
	e.advanceViewChange()
	return nil
}

func (e *Engine) receiveCertificateResponse(from int, response CertificateResponse) error {
	if !e.isCollectingReports() || e.members[from].isRejected {
		return nil
	}
	if err := e.learnCertificate(response.Certificate); err != nil {
		e.members[from].isRejected = true
		return err
	}
	e.advanceViewChange()
	return nil
}
