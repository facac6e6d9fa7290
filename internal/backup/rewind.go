package backup

import (
	"context"
	"errors"
	"fmt"

	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/snapshot/join"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/ledger"
)

// removeAbandonedEntries returns restored, the ledger in directory, without the shared entries that an offline recovery
// has abandoned. It closes restored unless it returns it.
func (s *settings) removeAbandonedEntries(
	ctx context.Context, restored *replica.Replica, directory string,
) (*replica.Replica, error) {
	progress, err := restored.GetProgress()
	var sources join.Sources
	if err == nil {
		sources, err = s.newMemberSources(progress.Keyring.Config)
	}
	if err != nil {
		return nil, errors.Join(err, restored.Close())
	}
	index := progress.AbandonedIndex
	if fork, found := sources.FetchFork(ctx, progress.Keyring.Config); found && fork.Slot <= progress.WovenSlot {
		index = fork.Index
	}
	if index == 0 {
		return restored, nil
	}
	s.Logger.Warn("removing the shared entries that an offline recovery has abandoned, and the pending shared requests",
		"first_position", ledger.GetSharedPosition(progress.Keyring.Config, index).String())
	if err := errors.Join(restored.BeginFlush()(), restored.Close()); err != nil {
		return nil, err
	}
	options := s.GetStorageOptions()
	options.State.DisableBackgroundWork = true
	options.SharedPrefix = join.NewHistory(join.HistoryOptions{Sources: sources})
	fetchFrontier := func(ctx context.Context, size uint64) ([]chain.Hash, error) {
		return sources.FetchForkFrontier(ctx, progress.Keyring.Config, size)
	}
	restored, err = replica.OpenRewound(ctx, s.GetReplicaOptions(directory, options), index, fetchFrontier)
	if err != nil {
		return nil, fmt.Errorf("remove the abandoned shared entries: %w", err)
	}
	return restored, nil
}
