package agent

import (
	"cmp"
	"maps"
	"slices"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/agent/wire"
	"github.com/nerova-freight/ledger/ledger"
)

const (
	// maxSharesPerMember bounds the shares kept for each company; the oldest is
	// evicted. A correct company has at most Window uncertified slots.
	maxSharesPerMember = 2 * Window
	// maxPendingCertificateCount bounds the certificates that wait for apply.
	maxPendingCertificateCount = 64
)

type receivedShare struct {
	ledger.Share
	isVerified bool
}

// shareTable collects checkpoint signatures. It verifies a signature only once
// enough others match it.
type shareTable struct {
	keyring *consortium.Keyring
	tallies map[ledger.Checkpoint][]receivedShare
	// order holds, by member index, the checkpoints that it signed, oldest first.
	order [][]ledger.Checkpoint
	// own holds the company's shares above the highest certificate.
	own []wire.Share
	// committed is the last certificate in a record. pending holds higher ones,
	// verified and in slot order, whose slots are not woven yet.
	committed ledger.Certificate
	pending   []ledger.Certificate
	// isFrozen refuses all signatures but those of a recovery. See Core.SetFrozen.
	isFrozen bool
}

func newShareTable(keyring *consortium.Keyring, committed ledger.Certificate) shareTable {
	return shareTable{
		keyring: keyring, tallies: map[ledger.Checkpoint][]receivedShare{},
		order: make([][]ledger.Checkpoint, len(keyring.Config.Members)), committed: committed,
	}
}

func (t *shareTable) getHighest() ledger.Certificate {
	if len(t.pending) > 0 {
		return t.pending[len(t.pending)-1]
	}
	return t.committed
}

// hasRecovery reports whether the certificate of an offline recovery ends the epoch.
func (t *shareTable) hasRecovery() bool {
	highest := t.getHighest()
	return highest.IsRecovery && highest.Epoch == t.keyring.Config.Epoch
}

// isClosed reports whether the epoch can only end as an offline recovery prescribes.
func (t *shareTable) isClosed() bool { return t.isFrozen || t.hasRecovery() }

func (t *shareTable) setFrozen(isFrozen bool) {
	t.isFrozen = isFrozen
	if isFrozen && !t.hasRecovery() {
		t.pending = nil
		clear(t.tallies)
	}
}

func (t *shareTable) addShare(member int, share wire.Share, isVerified bool) {
	tally := t.tallies[share.Checkpoint]
	position, found := slices.BinarySearchFunc(
		tally,
		member,
		func(share receivedShare, member int) int { return cmp.Compare(share.MemberIndex, member) },
	)
	if found || share.Checkpoint.Slot <= t.committed.Slot || t.isClosed() {
		return
	}
	t.tallies[share.Checkpoint] = slices.Insert(
		tally,
		position,
		receivedShare{ledger.Share{MemberIndex: member, Signature: share.Signature}, isVerified},
	)
	t.order[member] = append(t.order[member], share.Checkpoint)
	if len(t.order[member]) > maxSharesPerMember {
		t.removeShare(member, t.order[member][0])
		t.order[member] = t.order[member][1:]
	}
}

func (t *shareTable) removeShare(member int, checkpoint ledger.Checkpoint) {
	tally := slices.DeleteFunc(
		t.tallies[checkpoint],
		func(share receivedShare) bool { return share.MemberIndex == member },
	)
	t.tallies[checkpoint] = tally
	if len(tally) == 0 {
		delete(t.tallies, checkpoint)
	}
}

// findCandidate returns the highest checkpoint above lowSlot and up to highSlot
// that has threshold shares, which may be unverified.
func (t *shareTable) findCandidate(lowSlot, highSlot uint64, threshold int) (best ledger.Checkpoint, found bool) {
	for checkpoint, tally := range t.tallies {
		if len(tally) < threshold || checkpoint.Slot <= lowSlot || checkpoint.Slot > highSlot {
			continue
		}
		// Conflicting checkpoints need more than f faults; the order keeps the choice deterministic.
		if !found ||
			cmp.Or(
				cmp.Compare(checkpoint.Slot, best.Slot),
				cmp.Compare(checkpoint.Size, best.Size),
				slices.Compare(checkpoint.Root[:], best.Root[:]),
			) > 0 {
			best, found = checkpoint, true
		}
	}
	return best, found
}

// buildCertificate returns threshold valid shares of the highest checkpoint above
// lowSlot and up to highSlot that has them. It removes each invalid share that
// it finds, and calls reject with its member index.
func (t *shareTable) buildCertificate(
	lowSlot, highSlot uint64,
	threshold int,
	reject func(member int),
) (ledger.Certificate, bool) {
	for {
		checkpoint, found := t.findCandidate(lowSlot, highSlot, threshold)
		if !found {
			return ledger.Certificate{}, false
		}
		tally, text := t.tallies[checkpoint], checkpoint.FormatText(t.keyring.ID)
		certificate := ledger.Certificate{Checkpoint: checkpoint}
		for _, share := range tally {
			if share.isVerified && len(certificate.Shares) < threshold {
				certificate.Shares = append(certificate.Shares, share.Share)
			}
		}
		for position := 0; position < len(tally) && len(certificate.Shares) < threshold; position++ {
			share := &tally[position]
			if share.isVerified {
				continue
			}
			share.isVerified = t.keyring.VerifyText(share.MemberIndex, text, share.Signature)
			if !share.isVerified {
				reject(share.MemberIndex)
				t.removeShare(share.MemberIndex, checkpoint)
				break
			}
			certificate.Shares = append(certificate.Shares, share.Share)
		}
		if len(certificate.Shares) == threshold {
			slices.SortFunc(
				certificate.Shares,
				func(a, b ledger.Share) int { return cmp.Compare(a.MemberIndex, b.MemberIndex) },
			)
			return certificate, true
		}
	}
}

// addCertificate keeps a verified certificate if it is the highest.
func (t *shareTable) addCertificate(certificate ledger.Certificate) {
	switch highest := t.getHighest(); {
	case t.hasRecovery():
	case certificate.IsRecovery && certificate.Epoch == t.keyring.Config.Epoch:
		// The slots that it replaces may have signatures, but no recovering voter has their entries.
		t.pending, t.own = []ledger.Certificate{certificate}, nil
		clear(t.tallies)
	case certificate.Slot > highest.Slot && !t.isFrozen:
		t.pending = append(t.pending[:min(len(t.pending), maxPendingCertificateCount-1)], certificate)
		t.dropOwnShares(certificate.Slot)
	}
}

// commit makes certificate the committed one and drops all that it covers.
func (t *shareTable) commit(certificate ledger.Certificate) {
	t.committed = certificate
	t.pending = slices.DeleteFunc(
		t.pending,
		func(pending ledger.Certificate) bool { return pending.Slot <= certificate.Slot },
	)
	maps.DeleteFunc(
		t.tallies,
		func(checkpoint ledger.Checkpoint, _ []receivedShare) bool { return checkpoint.Slot <= certificate.Slot },
	)
	t.dropOwnShares(certificate.Slot)
}

func (t *shareTable) dropOwnShares(certifiedSlot uint64) {
	t.own = slices.DeleteFunc(t.own, func(share wire.Share) bool { return share.Checkpoint.Slot <= certifiedSlot })
}
