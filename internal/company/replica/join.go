package replica

import (
	"encoding/binary"
	"errors"

	"github.com/nerova-freight/ledger/internal/company/sharedlane"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/ledger"
)

// JoinSnapshot is the verified shared state from which a new company starts.
type JoinSnapshot struct {
	State *sharedlane.SnapshotReader
	// Frontier is the argument of chain.Chain.SkipTo.
	Frontier []chain.Hash
	// EpochCertificates holds the last certificate of each epoch before that of State.
	EpochCertificates []ledger.Certificate
	// RemovedCompanies names each company that governance has ever removed, including those that have returned.
	RemovedCompanies []string
}

// LoadJoinSnapshot turns a new replica that has no driver into the start of a company log at appliedIndex, with the
// shared chain at the snapshot. After an error or a crash, its storage must be discarded.
func (r *Replica) LoadJoinSnapshot(snapshot *JoinSnapshot, appliedIndex uint64) error {
	s, position := &r.shared, snapshot.State.Position
	slot := position.Checkpoint.Slot
	s.position, r.marked = position.Clone(), position.Clone()
	r.blocks = blockQueue{lastSlot: slot, spoolStart: slot + 1, spoolEnd: slot + 1}
	r.appliedIndex, r.epochCertificates = appliedIndex, snapshot.EpochCertificates
	r.outbox = newOutbox(position.LastBatchNumbers.GetNumbers(r.options.Company))
	if count := len(r.epochCertificates); count > 0 {
		r.certificate = r.epochCertificates[count-1]
	}
	if r.certificate.Slot < slot {
		r.uncertified = []ledger.Checkpoint{position.Checkpoint}
	}
	if err := r.raiseRuleVersion(ruleVersion5); err != nil {
		return err
	}
	// A bootstrap from another snapshot has another weave entry.
	r.openLineage(stampID{nonce: binary.BigEndian.Uint64(position.Checkpoint.Root[:])}, 0, false)
	r.appendWeaveEntry()
	flush := func() error { return r.BeginFlush()() }
	if err := errors.Join(r.startEpoch(), s.lane.LoadSnapshot(snapshot.State, snapshot.Frontier, flush)); err != nil {
		return err
	}
	return flush()
}
