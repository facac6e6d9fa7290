package replica

import (
	"fmt"
	"slices"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/agent/agentlog"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/ledger"
)

// acceptCertificate takes the certificate of a woven slot. It takes effect once that slot is marked.
func (r *Replica) acceptCertificate(certificate ledger.Certificate) error {
	highest := r.certificate
	if count := len(r.unmarkedCertificates); count > 0 {
		highest = r.unmarkedCertificates[count-1]
	}
	isWoven := certificate.Epoch == r.keyring.Config.Epoch && certificate.Slot <= r.blocks.lastSlot
	if !isWoven || certificate.Slot <= highest.Slot {
		return nil
	}
	r.unmarkedCertificates = appendBounded(r.unmarkedCertificates, certificate)
	r.pauseSharedLane(r.shared.verifier.addCertified(certificate.Checkpoint))
	return r.applyMarkedCertificates()
}

func (r *Replica) applyMarkedCertificates() error {
	for len(r.unmarkedCertificates) > 0 && r.unmarkedCertificates[0].Slot <= r.marked.Checkpoint.Slot {
		certificate := r.unmarkedCertificates[0]
		r.unmarkedCertificates = r.unmarkedCertificates[1:]
		if err := r.applyCertificate(certificate); err != nil {
			return err
		}
	}
	return nil
}

// applyCertificate records the certificate of a marked slot, and starts the next epoch if that slot ended one.
func (r *Replica) applyCertificate(certificate ledger.Certificate) error {
	index := findSlot(r.uncertified, certificate.Slot)
	if index < 0 {
		return nil
	}
	marker, verifier := r.uncertified[index], &r.shared.verifier
	if marker.Size != certificate.Size {
		r.pauseSharedLane(describeDivergence(marker, certificate.Checkpoint))
		return nil
	}
	if marker == certificate.Checkpoint && verifier.hasDiverged && len(verifier.customContracts) == 0 {
		// The leader agrees with the consortium and runs the same code, so this node's state is corrupt.
		return fmt.Errorf("%w: %w", storage.ErrDiverged, r.shared.pause)
	}
	r.certificate, r.uncertified = certificate, r.uncertified[index+1:]
	r.agent.Prune(certificate.Slot)
	if !r.endsEpoch(&r.marked) || len(r.uncertified) > 0 {
		return nil
	}
	r.epochCertificates = append(r.epochCertificates, certificate)
	r.agent.EndEpoch()
	previous := r.keyring.Config
	if err := r.startEpoch(); err != nil {
		return err
	}
	r.adaptOutbox(previous)
	r.emit(agentlog.EpochStarted{Snapshot: r.takeSnapshot()})
	return nil
}

// startEpoch makes the marked configuration that of the agent.
func (r *Replica) startEpoch() (err error) {
	r.keyring, err = consortium.NewKeyring(r.id, r.marked.Config)
	return err
}

// adaptOutbox follows the start of an epoch whose rules or voters may differ from those of previous.
func (r *Replica) adaptOutbox(previous *consortium.Config) {
	r.addMissingRequestLists(previous)
	r.addMissingPredecessors(previous)
	r.closeControlSequence()
}

func findSlot(checkpoints []ledger.Checkpoint, slot uint64) int {
	return slices.IndexFunc(checkpoints, func(checkpoint ledger.Checkpoint) bool { return checkpoint.Slot == slot })
}
