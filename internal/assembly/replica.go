package assembly

import (
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/chain"
)

// GetReplicaOptions returns the options for a replica of the ledger in directory.
func (s *Settings) GetReplicaOptions(directory string, storageOptions storage.Options) replica.Options {
	return replica.Options{
		Company: s.Config.Company, Genesis: s.Genesis, Secret: s.Secret, Contracts: s.Contracts,
		CheckEngine: s.Extensions.CheckGlobalEngine, AcceptsLostSegments: storageOptions.OnLostSegment != nil,
		OpenStorage: func() (*storage.Storage, error) { return storage.Open(s.FS, directory, storageOptions) },
	}
}

// OpenReplicaIn opens a replica that has no driver. isAwaited may be nil.
func (s *Settings) OpenReplicaIn(
	directory string, storageOptions storage.Options, isAwaited func(replica.RequestKey) bool,
) (*replica.Replica, error) {
	options := s.GetReplicaOptions(directory, storageOptions)
	options.IsAwaited = isAwaited
	return replica.Open(options)
}

// GetFirstSkippedIndex returns the first shared index that the files of source lack, unless it has all or is closed.
func GetFirstSkippedIndex(source *replica.Replica) (index uint64, found bool) {
	_ = source.UseStorage(func(opened *storage.Storage) error {
		size, _ := opened.Shared.GetSkipped()
		index, found = opened.Shared.GetFirstSkippedIndex(), size > 0
		return nil
	})
	return index, found
}

// GetSkippedTree returns the size and root of the snapshot that source started from. The size is 0 if there was
// none, or source is closed.
func GetSkippedTree(source *replica.Replica) (size uint64, root chain.Hash) {
	_ = source.UseStorage(func(opened *storage.Storage) error {
		size, root = opened.Shared.GetSkipped()
		return nil
	})
	return size, root
}
