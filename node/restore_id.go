package node

import (
	"fmt"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/config"
	"github.com/nerova-freight/ledger/internal/platform/durable"
)

// loadRestoreID must be called after the company log is opened. It refuses the log of another restore.
func (n *node) loadRestoreID() error {
	if n.FS.Remove(config.GetUnstartedRestoreFile(n.Config.DataDirectory)) == nil {
		if err := durable.SyncDirectory(n.FS, n.GetLogDirectory()); err != nil {
			return err
		}
	}
	stored, err := config.ReadRestoreID(n.Config.DataDirectory)
	if err != nil {
		n.Logger.Error("the log's restore id is unreadable; that of the ledger replaces it", "error", err)
	}
	if stored.GetGeneration() != n.log.Status().Generation {
		return nil // The log has been deleted since.
	}
	if ledgerID := n.getRestoreID(); !ledgerID.Matches(stored) {
		return fmt.Errorf("the log is of restore %s, but the ledger beside it is of restore %s", stored, ledgerID)
	}
	n.storedRestoreID.Store(uint64(stored))
	return nil
}

// getRestoreID implements transport.Options.GetRestoreID.
func (n *node) getRestoreID() consortium.RestoreID {
	if stored := n.storedRestoreID.Load(); stored != 0 {
		return consortium.RestoreID(stored)
	}
	switch generation, ledgerID := n.log.Status().Generation, n.service.GetProgress().Restore.ID; generation {
	case 0:
		return 0
	case ledgerID.GetGeneration():
		return ledgerID
	default:
		return consortium.NewWildcardRestoreID(uint16(generation))
	}
}

// storeRestoreID binds the log to the restore of its first ledger, so that it copies none of another restore later.
func (n *node) storeRestoreID() {
	if n.storedRestoreID.Load() != 0 {
		return
	}
	// A failed write, as on a full disk, is repeated.
	if id := n.getRestoreID(); id != 0 && !id.IsWildcard() && n.WriteRestoreID(id) == nil {
		n.storedRestoreID.Store(uint64(id))
	}
}
