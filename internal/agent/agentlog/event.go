package agentlog

import (
	"crypto/ed25519"

	"github.com/nerova-freight/ledger/consensus/global"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/ledger"
)

// Event is an effect of applying the company log. Events come in apply order,
// and their contents are never modified. An agent ignores those before its own
// BarrierApplied, whose snapshot covers them.
type Event interface{ isEvent() }

// Snapshot is everything that an agent starts from.
type Snapshot struct {
	Config *consortium.Config
	// NextConfig is set if the last applied slot ends the epoch, and that
	// slot's certificate is not yet committed.
	NextConfig *consortium.Config
	// Certificate is the highest committed one. It can be the previous epoch's
	// last, and at genesis it is slot 0 with no shares.
	Certificate ledger.Certificate
	// Applied is the checkpoint of the last applied slot.
	Applied ledger.Checkpoint
	// Uncertified holds the checkpoints above Certificate in slot order, at
	// most the last MaxUncertifiedCount.
	Uncertified []ledger.Checkpoint
	// LastBatchNumbers holds the last applied batches.
	LastBatchNumbers ledger.LastBatchNumbers
	// Outbox holds the company's own unapplied batches, unsigned, in the order of their numbers.
	Outbox []ledger.Batch
	// HasUnmarkedBatch reports that one of the company's applied batches has no marker yet.
	HasUnmarkedBatch bool
	// UnknownBatchKeys have signed a batch in the shared chain that the company's log lacks. They sign no other one.
	UnknownBatchKeys []ed25519.PublicKey
	// Participants holds the rows after the last applied slot.
	Participants *consortium.Participants
	Writes       []global.Write
	Blocks       []global.Block
}

// MaxUncertifiedCount limits Snapshot.Uncertified during a long catch-up. A
// certificate for an older slot is ignored.
const MaxUncertifiedCount = 4 * global.MaxWindow

// BarrierApplied reports a barrier. Every earlier agent is fenced.
type BarrierApplied struct {
	Nonce   uint64
	Barrier uint64
	Snapshot
}

// RecordApplied reports a record other than a barrier, after the events that
// the record caused. A record that is not accepted had no effect.
type RecordApplied struct {
	Nonce      uint64
	Sequence   uint64
	IsAccepted bool
}

// BatchCreated reports a new, unsigned batch at the end of the outbox.
type BatchCreated struct{ Batch ledger.Batch }

// SlotApplied reports a woven slot. The company's own batches among Batches
// have left the outbox.
type SlotApplied struct {
	Checkpoint ledger.Checkpoint
	// Batches are those that apply took.
	Batches []ledger.BatchHeader
	// Participants holds the rows after this slot.
	Participants *consortium.Participants
	// NextConfig is set if this slot ends the epoch.
	NextConfig *consortium.Config
}

// EpochStarted reports that the certificate of an epoch's last slot is
// committed. The engine's writes and blocks are deleted; the barrier stays.
type EpochStarted struct{ Snapshot }

// SlotsSkipped reports that the company has moved to a certified snapshot. The agent starts again from a new barrier.
type SlotsSkipped struct{}

// UnknownBatchFound reports an addition to Snapshot.UnknownBatchKeys, before the outbox is rearranged for that batch.
type UnknownBatchFound struct{ SigningKey ed25519.PublicKey }

func (UnknownBatchFound) isEvent() {}
func (SlotsSkipped) isEvent()      {}
func (BarrierApplied) isEvent()    {}
func (RecordApplied) isEvent()     {}
func (BatchCreated) isEvent()      {}
func (SlotApplied) isEvent()       {}
func (EpochStarted) isEvent()      {}
