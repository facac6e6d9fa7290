package agent

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/nerova-freight/ledger/consensus/global"
	"github.com/nerova-freight/ledger/internal/agent/wire"
	"github.com/nerova-freight/ledger/ledger"
)

// windowStep is how far the others may certify ahead of this company's weaving
// before its engine's window follows them. Moving it sooner would discard slots
// that the engine is about to decide.
const windowStep = Window / 4

// certificateDelay is how long a certificate waits to share a record with a
// vote. Only the followers' clients wait for it: see reportCertifiedSize.
const certificateDelay = 10 * time.Millisecond

// signCheckpoint signs an applied slot, unless the company is catching up. It
// signs even if it has a certificate already: faulty signers may have withheld
// theirs from another company. The checkpoint follows from committed records,
// so it needs none of its own.
func (e *epoch) signCheckpoint(checkpoint ledger.Checkpoint) {
	certifiedSlot := e.shares.getHighest().Slot
	if e.signer == nil || checkpoint.Slot+Window <= certifiedSlot {
		return
	}
	share := wire.Share{Checkpoint: checkpoint, Signature: e.signer.SignText(checkpoint.FormatText(e.options.ID))}
	if checkpoint.Slot > certifiedSlot {
		e.shares.own = append(e.shares.own, share)
		e.shares.addShare(e.self, share, true)
	}
	e.broadcast(wire.KindShare, share.Encode())
}

func (e *epoch) receiveShare(sender *peer, body []byte) error {
	share, err := wire.DecodeShare(body)
	if err != nil {
		return err
	}
	if share.Checkpoint.Epoch != e.config.Epoch {
		return fmt.Errorf("share has epoch %d, expected %d", share.Checkpoint.Epoch, e.config.Epoch)
	}
	e.shares.addShare(sender.index, share, false)
	return nil
}

func (e *epoch) receiveCertificate(body []byte) error {
	certificate, err := ledger.DecodeCertificate(body)
	if err != nil || certificate.Slot <= e.shares.getHighest().Slot {
		return err
	}
	if err := certificate.Verify(e.keyring); err != nil {
		return err
	}
	e.shares.addCertificate(certificate)
	return nil
}

// addEngineCertificate keeps a certificate that engineHost has verified.
func (e *epoch) addEngineCertificate(verified global.Certificate) {
	certificate, err := ledger.DecodeCertificate(verified.Proof)
	if err != nil {
		e.err = fmt.Errorf("global engine's certificate of slot %d: %w", verified.Slot, err)
		return
	}
	e.shares.addCertificate(certificate)
}

func (e *epoch) rejectShare(member int) {
	e.suspend(e.members[member], errors.New("checkpoint share has an invalid signature"))
}

// commitCertificate records the highest certificate of a woven slot, and keeps
// the engine's window near the highest certificate of all.
func (e *epoch) commitCertificate() {
	quorum, best := e.config.GetQuorum(), e.shares.committed
	for _, pending := range e.shares.pending {
		if pending.Slot <= e.weaver.wovenSlot {
			best = pending
		}
	}
	if assembled, found := e.shares.assemble(best.Slot, e.weaver.wovenSlot, quorum, e.rejectShare); found {
		best = assembled
	}
	if best.Slot > e.shares.committed.Slot {
		e.shares.commit(best)
		e.log.storeCertificate(e.now, best)
		e.engine.Certify(convertCertificate(best))
	}
	limit := max(e.view.CertifiedSlot, e.weaver.wovenSlot) + windowStep
	if ahead, found := e.shares.assemble(max(limit, e.shares.getHighest().Slot), math.MaxUint64, quorum, e.rejectShare); found {
		e.shares.addCertificate(ahead)
	}
	if highest := e.shares.getHighest(); highest.Slot > limit {
		window := convertCertificate(highest)
		e.log.storeWindow(window)
		e.engine.Certify(window)
	}
}

// reportCertifiedSize lets the leader acknowledge shared writes before their
// certificate is committed: n - f companies have committed the entries, and this
// node has applied them. The last slot of an epoch waits, so that its
// acknowledgements follow the new configuration.
func (e *epoch) reportCertifiedSize() {
	certified := e.shares.committed.Checkpoint
	if !e.isEnding && slices.Contains(e.unreported, certified) {
		e.output.CertifiedSize = certified.Size
	}
	e.unreported = slices.DeleteFunc(e.unreported, func(applied ledger.Checkpoint) bool { return applied.Slot <= certified.Slot })
}

// shouldDeferRecord reports whether the next record holds only certificates, and
// a vote or weave that can carry them is expected within certificateDelay.
func (e *epoch) shouldDeferRecord() bool {
	return e.log.hasOnlyCertificates() && !e.log.isNextAwaited() && !e.isEnding &&
		(e.view.HighestSlot > e.weaver.decidedSlot || e.hasUndecidedBatch()) && !e.isDue(e.log.certificateAt+certificateDelay)
}
