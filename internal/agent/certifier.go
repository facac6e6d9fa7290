package agent

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/nerova-freight/ledger/consensus/global"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/agent/wire"
	"github.com/nerova-freight/ledger/ledger"
)

// windowStep is how far the others may certify ahead of this company's weaving
// before its engine's window follows them. Moving it sooner would discard slots
// that the engine is about to decide.
const windowStep = Window / 4

// certificateDelay is how long a certificate waits to share a record with a
// vote. Only the followers' clients wait for it: see takeCertifiedSize.
const certificateDelay = 10 * time.Millisecond

// certifier signs the company's checkpoints, and turns the members' signatures into certificates.
type certifier struct {
	shareTable
	peers *peerGroup
	// signer is nil if the company does not vote.
	signer *consortium.Signer
	// unreported holds the last Window applied checkpoints that have no certificate.
	unreported []ledger.Checkpoint
	// applied is the last argument of signCheckpoint.
	applied ledger.Checkpoint
}

func (c *certifier) addApplied(checkpoint ledger.Checkpoint) {
	c.unreported = append(c.unreported[max(0, len(c.unreported)+1-Window):], checkpoint)
	c.signCheckpoint(checkpoint)
}

// signCheckpoint signs an applied slot, unless the company is catching up. It
// signs even if it has a certificate already: faulty signers may have withheld
// theirs from another company. The checkpoint follows from committed records,
// so it needs none of its own.
func (c *certifier) signCheckpoint(checkpoint ledger.Checkpoint) {
	c.applied = checkpoint
	certifiedSlot := c.getHighest().Slot
	if c.signer == nil || checkpoint.Slot+Window <= certifiedSlot {
		return
	}
	share := wire.Share{Checkpoint: checkpoint, Signature: c.signer.SignText(checkpoint.FormatText(c.keyring.ID))}
	if checkpoint.Slot > certifiedSlot {
		c.own = append(c.own, share)
		c.addShare(c.peers.self, share, true)
	}
	c.peers.broadcast(wire.KindShare, share.Encode())
}

func (c *certifier) receiveShare(sender *peer, body []byte) error {
	share, err := wire.DecodeShare(body)
	if err != nil {
		return err
	}
	if share.Checkpoint.Epoch != c.peers.config.Epoch {
		return fmt.Errorf("share has epoch %d, expected %d", share.Checkpoint.Epoch, c.peers.config.Epoch)
	}
	c.addShare(sender.index, share, false)
	return nil
}

func (c *certifier) receiveCertificate(body []byte) error {
	certificate, err := ledger.DecodeCertificate(body)
	if err != nil || c.hasRecovery() || !certificate.IsRecovery && certificate.Slot <= c.getHighest().Slot {
		return err
	}
	if err := certificate.Verify(c.keyring); err != nil {
		return err
	}
	c.addCertificate(certificate)
	return nil
}

// addEngineCertificate keeps a certificate that engineHost has verified.
func (c *certifier) addEngineCertificate(verified global.Certificate) error {
	certificate, err := ledger.DecodeCertificate(verified.Proof)
	if err != nil {
		return fmt.Errorf("global engine's certificate of slot %d: %w", verified.Slot, err)
	}
	c.addCertificate(certificate)
	return nil
}

func (c *certifier) rejectShare(member int) {
	c.peers.suspend(c.peers.members[member], errors.New("checkpoint share has an invalid signature"))
}

// sendCertificate sends recipient the highest certificate, unless it has that or was sent it.
func (c *certifier) sendCertificate(recipient *peer) {
	highest := c.getHighest()
	if highest.Epoch == c.peers.config.Epoch &&
		highest.Slot > max(recipient.report.CertifiedSlot, recipient.resend.certificateSlot) {
		recipient.resend.certificateSlot = highest.Slot
		c.peers.send(recipient, wire.KindCertificate, ledger.AppendCertificate(nil, highest))
	}
}

// commitCertificate records the highest certificate of a slot up to wovenSlot, and
// keeps the engine's window near the highest certificate of all.
func (c *certifier) commitCertificate(log *recordLog, engine global.Engine, wovenSlot uint64) {
	quorum, best := c.peers.config.GetQuorum(), c.committed
	for _, pending := range c.pending {
		// The company may have woven another block in the slot of a recovery.
		if pending.Slot <= wovenSlot && (!pending.IsRecovery || pending.Checkpoint == c.applied) {
			best = pending
		}
	}
	if built, found := c.buildCertificate(best.Slot, wovenSlot, quorum, c.rejectShare); found {
		best = built
	}
	if best.Slot > c.committed.Slot {
		c.commit(best)
		log.storeCertificate(c.peers.now, best)
		engine.Certify(convertCertificate(best))
	}
	limit := max(engine.GetStatus().CertifiedSlot, wovenSlot) + windowStep
	if ahead, found := c.buildCertificate(
		max(limit, c.getHighest().Slot),
		math.MaxUint64,
		quorum,
		c.rejectShare,
	); found {
		c.addCertificate(ahead)
	}
	if highest := c.getHighest(); highest.Slot > limit {
		window := convertCertificate(highest)
		log.storeWindow(window)
		engine.Certify(window)
	}
}

// takeCertifiedSize returns Output.CertifiedSize. It lets the leader acknowledge
// shared writes before their certificate is committed: n - f companies have
// committed the entries, and this node has applied them. The last slot of an
// epoch waits, so that its acknowledgements follow the new configuration.
func (c *certifier) takeCertifiedSize(isEnding bool) uint64 {
	certified := c.committed.Checkpoint
	isNew := !isEnding && slices.Contains(c.unreported, certified)
	c.unreported = slices.DeleteFunc(c.unreported, func(applied ledger.Checkpoint) bool {
		return applied.Slot <= certified.Slot
	})
	if !isNew {
		return 0
	}
	return certified.Size
}
