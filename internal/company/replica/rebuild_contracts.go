package replica

import (
	"context"
	"fmt"
	"slices"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/internal/company/disclosureindex"
	"github.com/nerova-freight/ledger/internal/company/lane"
	"github.com/nerova-freight/ledger/internal/company/sharedlane"
	"github.com/nerova-freight/ledger/internal/contract/execution"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/lsm"
	"github.com/nerova-freight/ledger/internal/storage/viewlog"
	"github.com/nerova-freight/ledger/ledger"
)

// sharedKeyspaces are cleared before a replay of the shared chain, which leaves no gap in the index of the view logs.
var sharedKeyspaces = []byte{
	execution.RateLimitKeyPrefix, execution.SharedKeyPrefix, disclosureindex.Keyspace,
	viewlog.PageKeyspace, viewlog.FilledKeyspace,
}

// chainReplay executes the chains of a rebuild again, in the order of the company ledger.
type chainReplay struct {
	*rebuilder
	shared *sharedlane.Replayer
	// flushedSharedSize is the size of the shared chain in the flush.
	flushedSharedSize uint64
	// sharedFiles lists the participant table of that flush.
	sharedFiles sharedlane.ParticipantFiles
	private     *lane.Writer
	abandoned   execution.AbandonedStates
	// config, versions and lineages are those of the next private transaction.
	config   *consortium.Config
	versions map[string]int
	lineages ledger.Lineages
}

// startReplay clears the shared state.
func (b *rebuilder) startReplay() (*chainReplay, error) {
	options, target := &b.decoder.options, b.GetLane(storage.SharedChain)
	replay := &chainReplay{rebuilder: b, flushedSharedSize: b.Shared.GetSize(), versions: map[string]int{}}
	position, err := b.decoder.decodeSharedPosition(target.GetMetadata(), &replay.sharedFiles)
	if err != nil {
		return nil, err
	}
	sharedParts := lsm.Parts{Keyspaces: sharedKeyspaces}
	sharedParts.Attachments[storage.SharedChain] = true
	if err := b.ClearParts(sharedParts); err != nil {
		return nil, err
	}
	replay.shared, err = sharedlane.NewReplayer(sharedlane.Options{
		Company: options.Company, Genesis: options.Genesis, Contracts: options.Contracts, CheckEngine: options.CheckEngine,
		ObserveParticipants: func(table *consortium.Participants) {
			replay.sharedFiles.Supply(table)
			b.flushed.participantFiles.Supply(table)
		},
	}, target, position)
	return replay, err
}

// replayChains rebuilds the shared state even if only the private one is lost, because private transactions read it.
// With a cold tier, only those of custom contracts are executed.
func (b *rebuilder) replayChains(ctx context.Context) error {
	mustExecutePrivate := b.isLost(execution.PrivateKeyPrefix)
	if mustExecutePrivate && b.flushed.cold.head.IsEnabled() {
		mustExecutePrivate = len(b.flushed.rules.Contracts) > 0
		err := b.rewriteRecentRecords(ctx)
		if err != nil || !mustExecutePrivate && !slices.ContainsFunc(sharedKeyspaces, b.isLost) {
			return err
		}
	}
	replay, err := b.startReplay()
	if err == nil && mustExecutePrivate {
		err = replay.replayPrivateChain(ctx)
	}
	if err != nil {
		return err
	}
	if err := replay.advanceSharedState(ctx, replay.flushedSharedSize); err != nil {
		return err
	}
	if err := replay.sharedFiles.CheckIsComplete(); err != nil || !b.Lost.Attachments[storage.PrivateChain] {
		return err
	}
	return replay.commitParticipantTables(ctx)
}

// commitParticipantTables writes the tables of the log lane, whose marker can be ahead of the shared lane's flush.
func (r *chainReplay) commitParticipantTables(ctx context.Context) error {
	files := &r.flushed.participantFiles
	if files.CheckIsComplete() != nil {
		if err := r.CommitRows(storage.PrivateChain); err != nil { // readSpooledBlock reads only committed rows.
			return err
		}
		if err := r.advanceSharedState(ctx, r.flushed.marked.Checkpoint.Size); err != nil {
			return err
		}
	}
	if err := files.CheckIsComplete(); err != nil {
		return err
	}
	return r.CommitRows(storage.PrivateChain, files.ListAttachments(r.State)...)
}

// advanceSharedState executes the shared entries up to size, and commits the shared rows at flushedSharedSize. The
// entries after that come from the spooled blocks, and stay uncommitted.
func (r *chainReplay) advanceSharedState(ctx context.Context, size uint64) error {
	if end := min(size, r.flushedSharedSize); r.shared.GetSize() < end {
		err := r.shared.ReplayTo(ctx, end, func() error { return r.commitIfDue(storage.SharedChain) })
		if err == nil && end == r.flushedSharedSize {
			err = r.CommitRows(storage.SharedChain, r.sharedFiles.ListAttachments(r.GetLane(storage.SharedChain).State)...)
		}
		if err != nil {
			return fmt.Errorf("shared chain: %w", err)
		}
	}
	if err := r.replayUnflushedSkip(ctx, size); err != nil {
		return err
	}
	for r.Shared.GetSize() < size {
		block, err := readSpooledBlock(r.State, r.shared.GetPosition().Checkpoint.Slot+1)
		if err == nil {
			_, err = r.shared.ExecuteBlock(block, 0)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// replayUnflushedSkip executes the entries up to size of a skip that the shared lane's flush precedes.
func (r *chainReplay) replayUnflushedSkip(ctx context.Context, size uint64) error {
	if r.flushed.skip == nil || size <= r.flushedSharedSize {
		return nil
	}
	target := &r.flushed.skip.Target
	if r.Shared.GetSize() < target.Checkpoint.Size {
		if err := r.shared.ExtendBySkip(ctx, target); err != nil {
			return err
		}
	}
	return r.shared.ReplayTo(ctx, min(size, target.Checkpoint.Size), ctx.Err)
}

func (r *chainReplay) replayPrivateChain(ctx context.Context) error {
	if err := r.CommitRows(storage.PrivateChain); err != nil { // readSpooledBlock reads only committed rows.
		return err
	}
	options := &r.decoder.options
	executor := execution.NewExecutor(options.Contracts, r.State, options.CheckEngine)
	r.abandoned.Rewinds = r.flushed.rewinds
	r.abandoned.ReadEntry = func(index uint64) ([]byte, error) { return r.Private.Get(ctx, index) }
	executor.SetPrivateEntries(r.abandoned.ReadEntry)
	executor.SetSharedStore(r.shared)
	r.private = lane.NewWriter(contract.Private, r.GetLane(storage.PrivateChain), executor)
	return r.Private.Read(ctx, 0, r.Private.GetSize(), func(index uint64, data []byte) error {
		if err := r.replayPrivateEntry(ctx, index, data); err != nil {
			return err
		}
		return r.commitIfDue(storage.PrivateChain)
	})
}

func (r *chainReplay) replayPrivateEntry(ctx context.Context, index uint64, data []byte) error {
	entry, err := ledger.DecodeEntry(data)
	switch {
	case err != nil:
		return err
	case entry.Kind == ledger.KindOpening || entry.Kind == ledger.KindLineage:
		r.lineages = r.lineages.AppendOpening(index, &entry)
		r.private.Executor.SetLineages(r.lineages)
	case entry.Kind == ledger.KindWeave:
		return r.replayWeave(ctx, r.flushed.rewinds.GetKeptSize(index, entry.SharedSize))
	case r.flushed.cold.head.IsEnabled() && records.IsWrite(&entry):
	case r.flushed.cold.head.IsEnabled() && entry.Kind == ledger.KindAbandonedState:
		return r.abandoned.LoadCheckpointRows(stateWithoutRecords{r.State}, index, &entry)
	case entry.Kind == ledger.KindAbandonedState:
		return r.abandoned.LoadCheckpointRows(r.State, index, &entry)
	case entry.Kind == ledger.KindActivation:
		r.versions[entry.Transaction.Contract] = entry.ContractVersion
		r.private.Executor.SetPrivateVersions(r.versions, 1)
		return r.decoder.options.Contracts.CheckPrivateSupport(r.versions)
	case entry.Kind == ledger.KindPrivate && entry.Outcome.IsCommitted():
		if entry.RuleVersion != 0 {
			entry.Generation = r.lineages.GetLast().Generation // It is not stored in the entry.
		}
		execute := func() error { return r.private.ReplayTransaction(index, entry, data) }
		return r.abandoned.RunTransaction(r.private.Executor, index, &entry, execute)
	}
	return nil
}

func (r *chainReplay) replayWeave(ctx context.Context, sharedSize uint64) error {
	if err := r.advanceSharedState(ctx, sharedSize); err != nil || r.config == r.shared.GetConfig() {
		return err
	}
	r.config = r.shared.GetConfig()
	keyring, err := consortium.NewKeyring(r.decoder.id, r.config)
	if err == nil {
		r.private.Executor.StartEpoch(keyring)
	}
	return err
}
