package replica

import (
	"cmp"
	"context"
	"errors"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/storage/cold"
)

// publication is what queries know of the replica without a lock. It is immutable.
type publication struct {
	Progress
	// err is set once the replica has failed or is closed.
	err error
	// executedTime is the time of the slot Executed, and executedConfig the configuration after it.
	executedTime        int64
	executedConfig      *consortium.Config
	hasVersion1Requests bool
	coldHead            *cold.Head
	canStartColdTier    bool
	// sharedLaneRun ends when the shared lane pauses or resumes, or the replica fails. sharedLaneChange also
	// ends when another slot is executed, verified or marked.
	sharedLaneRun, sharedLaneChange signal
}

// signal is a context that ends at an event.
type signal struct {
	context.Context
	raise context.CancelFunc
}

func newSignal() (created signal) {
	created.Context, created.raise = context.WithCancel(context.Background())
	return created
}

// GetProgress returns the replica's progress. It is safe for concurrent use.
func (r *Replica) GetProgress() (Progress, error) {
	published := r.published.Load()
	if published.err != nil {
		return Progress{}, published.err
	}
	return published.Progress, nil
}

func (r *Replica) publishProgress() Progress {
	s := &r.shared
	next := &publication{
		Progress: Progress{
			Company: r.options.Company, AppliedIndex: r.appliedIndex, Keyring: r.keyring, Rules: r.rules,
			PrivateSize: r.writer.Chain.GetSize(), GenerationStarts: r.generationStarts, Lineages: r.lineages,
			WovenSlot: r.getWovenSlot(), Executed: s.position.Checkpoint, Verified: s.getVerifiedCheckpoint(),
			Applied: r.marked.Checkpoint, SharedTime: r.marked.Time, SharedPause: cmp.Or(s.pause, s.hang, r.getSnapshotPause()),
			Certificate: r.certificate, EpochCertificates: r.epochCertificates,
			OutboxBatchCount: r.outbox.countBatches(), OutboxBytes: r.outbox.byteCount, UnknownBatches: r.unknownBatches,
			Restore:          r.getRestore(),
			OpenExpiryBucket: r.requests.clock.getOpenUndatedBucket(), ForgottenIDTime: r.requests.getForgottenTime(),
			Rewinds: r.rewinds, AbandonedIndex: r.abandonedIndex, AppliedConfig: r.marked.Config,
			LastBatchNumbers: r.outbox.getLastNumbers(), DeferralCount: r.deferred.lastNumber,
			MarkedBatchNumbers: r.marked.LastBatchNumbers.GetNumbers(r.options.Company), Skip: r.skip,
			RemovalProof: r.removalProof,
		},
		executedTime: s.position.Time, executedConfig: s.position.Config,
		hasVersion1Requests: r.requests.hasVersion1Rows(),
		coldHead:            r.storage.Cold.GetHead(), canStartColdTier: r.canStartColdTier(),
	}
	r.publish(next)
	return next.Progress
}

// fail makes the replica refuse all use with err, until Reload.
func (r *Replica) fail(err error) {
	r.err = err
	next := &publication{err: err, coldHead: &cold.Head{}}
	if previous := r.published.Load(); previous != nil {
		next.Progress = previous.Progress
	}
	r.publish(next)
}

// publish replaces the publication, and raises the signals of the previous one that are due.
func (r *Replica) publish(next *publication) {
	previous := r.published.Load()
	if previous == nil {
		previous = &publication{sharedLaneRun: newSignal(), sharedLaneChange: newSignal()}
	}
	next.sharedLaneRun, next.sharedLaneChange = previous.sharedLaneRun, previous.sharedLaneChange
	isRunEnded := next.err != nil || !errors.Is(next.SharedPause, previous.SharedPause)
	if isRunEnded {
		next.sharedLaneRun = newSignal()
		defer previous.sharedLaneRun.raise()
	}
	if isRunEnded || next.Executed != previous.Executed || next.Applied != previous.Applied ||
		next.Verified != previous.Verified {
		next.sharedLaneChange = newSignal()
		defer previous.sharedLaneChange.raise()
	}
	r.published.Store(next)
}
