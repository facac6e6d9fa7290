package replica

import (
	"cmp"
	"fmt"
	"sort"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/agent/agentlog"
	"github.com/nerova-freight/ledger/ledger"
)

// Progress describes a replica between two log entries. It is immutable.
type Progress struct {
	Company      string
	AppliedIndex uint64
	PrivateSize  uint64
	// GenerationStarts holds 0, and then the private index of the opening entry of each restore.
	GenerationStarts []uint64
	Lineages         ledger.Lineages
	Rewinds          ledger.Rewinds
	// AbandonedIndex, unless 0, is the first shared entry that the company knows an offline recovery to have replaced.
	AbandonedIndex uint64
	// RemovalProof is nil unless the company was removed as a participant. A later Certificate supersedes it.
	RemovalProof *agentlog.RemovalProof
	// Keyring holds the consortium ID and the current configuration.
	Keyring *consortium.Keyring
	Rules   Rules
	// Applied is the last marked slot. It holds the size of the shared chain that queries show.
	Applied ledger.Checkpoint
	// AppliedConfig is the configuration after that slot. Keyring gets a new one only with the slot's certificate.
	AppliedConfig *consortium.Config
	// SharedTime is the time of that slot, in Unix milliseconds.
	SharedTime int64
	// Executed is the last slot that this node's shared lane has executed. It can be before or after Applied.
	Executed ledger.Checkpoint
	// Verified is Executed, or the slot before the first one in which a custom contract ran and that no certified
	// checkpoint has confirmed yet. Later entries may differ from the consortium's.
	Verified ledger.Checkpoint
	// WovenSlot is the last slot whose block is queued for the shared lane.
	WovenSlot uint64
	// SharedPause wraps ErrSharedLanePaused, and names the cause, while the shared lane is paused.
	SharedPause error
	// Certificate is the highest committed one; at genesis it has no shares.
	Certificate ledger.Certificate
	// EpochCertificates holds the last certificate of each ended epoch. The
	// last entry that one covers is the next epoch's configuration.
	EpochCertificates []ledger.Certificate
	OutboxBatchCount  int
	OutboxBytes       int
	// DeferralCount is the number of requests that the log has ever deferred.
	DeferralCount uint64
	// LastBatchNumbers holds the highest batch numbers that the company has used.
	LastBatchNumbers ledger.BatchNumbers
	// OpenExpiryBucket is the lowest bucket in which the id of a request that
	// takes effect from now on can be remembered.
	OpenExpiryBucket uint64
	// ForgottenIDTime, in Unix milliseconds, is at least the date of every forgotten UUIDv7 id. An unknown id
	// with a later date has never taken effect, and any other is refused.
	ForgottenIDTime int64
	UnknownBatches  []UnknownBatch
	Restore         Restore
	// MarkedBatchNumbers holds the company's last batches up to Applied.
	MarkedBatchNumbers ledger.BatchNumbers
	// Skip is the company's last one, or nil.
	Skip *Skip
}

// GetSize returns the number of entries in the chain of scope.
func (p *Progress) GetSize(scope contract.Scope) uint64 {
	if scope == contract.Private {
		return p.PrivateSize
	}
	return p.Applied.Size
}

// getPositionConfig returns a configuration that lists the offline recovery of each applied entry.
func (p *Progress) getPositionConfig() *consortium.Config {
	return cmp.Or(p.AppliedConfig, p.Keyring.Config)
}

// GetPosition returns the position of the entry at index in the chain of scope. index must be below GetSize, since a
// later entry can have another generation: read the entry before the progress, or end the read at that size.
func (p *Progress) GetPosition(scope contract.Scope, index uint64) ledger.Position {
	if scope == contract.Shared {
		return ledger.GetSharedPosition(p.getPositionConfig(), index)
	}
	return p.Lineages.GetPosition(p.Company, index)
}

// GetEpoch returns the epoch of the shared entry at index.
func (p *Progress) GetEpoch(index uint64) uint64 {
	ended := p.EpochCertificates
	return uint64(sort.Search(len(ended), func(epoch int) bool { return index < ended[epoch].Size }))
}

// HasPosition reports whether the entry at position is applied. The index does not suffice: a company that has missed
// an offline recovery can hold an abandoned entry there.
func (p *Progress) HasPosition(position ledger.Position) bool {
	scope, err := p.ResolvePosition(position)
	return err == nil && position.Index < p.GetSize(scope) &&
		(scope == contract.Private || position == p.GetPosition(scope, position.Index))
}

// IsPositionDecided reports whether the entry at position is applied, or ResolvePosition rules it out.
func (p *Progress) IsPositionDecided(position ledger.Position) bool {
	_, err := p.ResolvePosition(position)
	return err != nil || p.HasPosition(position)
}

// ResolvePosition returns the scope of position. It fails for a position of
// another company or one that this ledger's generations rule out, but not for
// one that is still to come. If IsLineageAhead holds, the failure is final only after a linearizable catch-up.
func (p *Progress) ResolvePosition(position ledger.Position) (contract.Scope, error) {
	switch {
	case position.IsShared():
		return contract.Shared, ledger.CheckSharedPosition(p.getPositionConfig(), p.Applied.Size, position)
	case position.Company != p.Company:
		return 0, fmt.Errorf("position %s is not in the ledger of %s", position, p.Company)
	case !p.Lineages.ContainsPosition(position):
		return 0, p.Lineages.NewLossError("position "+position.String(), p.Company, min(p.PrivateSize, position.Index),
			position.Generation)
	}
	return contract.Private, nil
}

// NewLossError returns the refusal of name, a cursor with a private generation.
func (p *Progress) NewLossError(name string, generation uint64) error {
	return p.Lineages.NewLossError(name, p.Company, p.PrivateSize, generation)
}

// IsLineageAhead reports whether position is in a lineage of the company that this node may have yet to apply.
func (p *Progress) IsLineageAhead(position ledger.Position) bool {
	return position.Company == p.Company && position.Generation != ledger.AnyGeneration &&
		position.Generation > p.Lineages.GetLast().Generation
}
