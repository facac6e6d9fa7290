package node

import (
	"context"
	"errors"
	"time"

	"github.com/nerova-freight/ledger/internal/company/replica"
)

// RestoreRecords is RestoreBackup, or with isOffline RestoreBackupOffline, for a backup whose shared chain an offline
// recovery has abandoned. The new ledger has only the backup's current records, with new versions. It lacks their
// histories, the state of custom private contracts, request ids and queued shared requests.
func RestoreRecords(ctx context.Context, configFile string, extensions Extensions, backupDirectory string,
	generation uint64, isOffline bool) error {
	mode := restoreMode{isOffline: isOffline, isRecordsOnly: true}
	return restoreBackup(ctx, configFile, extensions, backupDirectory, generation, mode)
}

// copyRecords creates a storage in directory with the records of source.
func (s *settings) copyRecords(ctx context.Context, source *replica.Replica, directory string) error {
	created, err := replica.Open(s.getReplicaOptions(directory, s.getStorageOptions()))
	if err != nil {
		return err
	}
	return errors.Join(created.CopyRecords(ctx, source, time.Now()), created.Close())
}
