package bft

import (
	"fmt"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consensus/global"
)

const stateVersion = 1

// The keys of the engine's writes. Each value starts with the stateVersion
// byte. A value that names another view than the stored report is obsolete.
const (
	// In slot 0:
	keyComplaint   = iota + 1 // an encoded Complaint
	keyViewChange             // an encoded ViewChange, which also sets the view
	keyCertificate            // a certificate's slot and proof
	keyNewView                // the view, then an encoded NewView
	keySelection              // the view, then a Selection
	keyViewProof              // the view, then the argument of ActivateView
	// In the slot of the vote:
	keyVote   // a KindVote; a reserved one has no ProposerSignature
	keyCommit // a KindCommit, then its lock
)

func (e *Engine) writeValue(slot, key uint64, value []byte) {
	if e.isVoter() {
		value = append(append(make([]byte, 0, 1+len(value)), stateVersion), value...)
		e.output.Writes = append(e.output.Writes, global.Write{Slot: slot, Key: key, Value: value})
	}
}

func (e *Engine) writeViewValue(key uint64, value []byte) {
	e.writeValue(0, key, append(codec.AppendUint(nil, e.view), value...))
}

func (e *Engine) writeVote(key uint64, vote Vote, lock []byte) {
	e.writeValue(vote.Slot, key, append(appendVote(make([]byte, 0, 192+len(lock)), vote), lock...))
}

// writeCertificate makes the window durable, whenever the host stores its own
// copy of the certificate. A report may claim only slots inside its window.
func (e *Engine) writeCertificate() {
	if e.certified.Slot > e.durableSlot {
		e.durableSlot = e.certified.Slot
		e.writeValue(0, keyCertificate, appendCertificate(nil, e.certified))
	}
}

// restoreState rebuilds the state from the durable outputs. An engine that does
// not vote restores nothing, and learns the view from the other members.
func (e *Engine) restoreState(writes []global.Write) error {
	if !e.isVoter() {
		writes = nil
	}
	e.resetView(ViewChange{})
	if err := e.restoreWrites(writes, keyComplaint, keyCertificate); err != nil {
		return err
	}
	e.durableSlot = e.certified.Slot
	if e.view == 0 {
		e.selection, e.isActive = &Selection{}, true
	}
	// Each key is restored after those that it depends on.
	for key := uint64(keyNewView); key <= keyCommit; key++ {
		if err := e.restoreWrites(writes, key, key); err != nil {
			return err
		}
	}
	if e.view > 0 && e.selection != nil {
		e.protocol.AdvanceView(e.selection)
	}
	for _, slot := range e.listSlots() {
		e.advanceSlot(slot)
	}
	if e.isVoter() && e.members[e.self].nextView > 0 {
		// A complaint that was stored without a schedule can name an omitted view, which the others would round down.
		e.raiseComplaint(e.schedule.GetNextView(e.members[e.self].nextView - 1))
	}
	e.synchronizeView()
	e.advanceViewChange()
	return nil
}

func (e *Engine) restoreWrites(writes []global.Write, firstKey, lastKey uint64) error {
	for _, write := range writes {
		if write.Key == 0 || write.Key > keyCommit {
			return fmt.Errorf("write of slot %d has unknown key %d", write.Slot, write.Key)
		}
		if write.Key < firstKey || write.Key > lastKey {
			continue
		}
		reader := codec.NewReader(write.Value)
		reader.ReadVersion("engine state", stateVersion)
		switch write.Key {
		case keyComplaint, keyViewChange:
			e.restoreMessage(reader)
		case keyCertificate:
			e.restoreCertificate(readCertificate(reader))
		case keyNewView, keySelection, keyViewProof:
			e.restoreViewValue(write.Key, reader)
		default:
			e.restoreVote(reader)
		}
		if err := reader.Finish(); err != nil {
			return fmt.Errorf("write of slot %d, key %d: %w", write.Slot, write.Key, err)
		}
	}
	return nil
}

func (e *Engine) restoreCertificate(certificate global.Certificate) {
	if certificate.Slot > e.certified.Slot {
		e.certified, e.output.Certificate = certificate, &certificate
	}
}

func (e *Engine) restoreMessage(reader *codec.Reader) {
	message, err := DecodeMessage(reader.ReadRest())
	switch message := message.(type) {
	case Complaint:
		e.members[e.self].nextView = message.NextView
	case ViewChange:
		report := message.Report
		e.view = report.View
		if err := e.checkReport(
			report,
		); err != nil || report.Member != e.self ||
			len(report.Claims) != len(message.ClaimProofs) {
			reader.Fail("stored report of member %d is not this member's valid report: %v", report.Member, err)
			return
		}
		e.resetView(message)
		e.restoreCertificate(global.Certificate{Slot: report.CertifiedSlot, Proof: message.CertificateProof})
	default:
		reader.Fail("stored message has type %T: %v", message, err)
	}
}

func (e *Engine) restoreViewValue(key uint64, reader *codec.Reader) {
	switch view := reader.ReadUint(); {
	case view != e.view:
		reader.ReadRest()
	case key == keyNewView:
		e.newView = reader.ReadRest()
	case key == keySelection:
		e.selection = ReadSelection(reader)
		e.highestSlot = e.selection.getLastSlot()
	case e.selection == nil:
		reader.Fail("view %d is active without a selection", view)
	default:
		e.isActive, e.viewProof = true, reader.ReadRest()
	}
}

func (e *Engine) restoreVote(reader *codec.Reader) {
	vote, lock := readVote(reader), reader.ReadRest()
	if reader.Err() != nil || vote.View != e.view || vote.Slot <= e.certified.Slot {
		return
	}
	slot := e.getSlot(vote.Slot)
	switch {
	case !e.isActive:
		reader.Fail("vote in view %d is stored, but that view is not active", vote.View)
	case vote.Kind == KindVote && !slot.hasVoted:
		slot.Round = Round{
			hasProposal: true, digest: vote.Digest, proposerSignature: vote.ProposerSignature,
			holder: e.GetProposer(e.view), hasVoted: true,
		}
		e.highestSlot = max(e.highestSlot, vote.Slot)
		e.addVerifiedVote(&slot.Votes, e.self, vote)
		if vote.relaysProposal() {
			vote.Signature = vote.ProposerSignature
			e.addVerifiedVote(&slot.Votes, e.GetProposer(e.view), vote)
		}
	case vote.Kind == KindCommit && slot.hasVoted && slot.digest == vote.Digest && len(lock) > 0:
		slot.Lock = lock
		e.addVerifiedVote(&slot.Commits, e.self, vote)
	default:
		reader.Fail("vote of kind %d in view %d does not match the slot's other vote", vote.Kind, vote.View)
	}
}
