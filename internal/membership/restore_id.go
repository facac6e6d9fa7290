package membership

import (
	"fmt"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/config"
	"github.com/nerova-freight/ledger/internal/platform/durable"
)

// loadRestoreID refuses the log of another restore.
func (g *Generation) loadRestoreID() error {
	if g.FS.Remove(config.GetUnstartedRestoreFile(g.Config.DataDirectory)) == nil {
		if err := durable.SyncDirectory(g.FS, config.GetLogDirectory(g.Config.DataDirectory)); err != nil {
			return err
		}
	}
	stored, err := config.ReadRestoreID(g.Config.DataDirectory)
	if err != nil {
		g.Logger.Error("the log's restore id is unreadable; that of the ledger replaces it", "error", err)
	}
	if stored.GetGeneration() != g.Log.Status().Generation {
		return nil // The log has been deleted since.
	}
	if ledgerID := g.GetRestoreID(); !ledgerID.Matches(stored) {
		return fmt.Errorf("the log is of restore %s, but the ledger beside it is of restore %s", stored, ledgerID)
	}
	g.storedRestoreID.Store(uint64(stored))
	return nil
}

// GetRestoreID implements transport.Options.GetRestoreID.
func (g *Generation) GetRestoreID() consortium.RestoreID {
	if stored := g.storedRestoreID.Load(); stored != 0 {
		return consortium.RestoreID(stored)
	}
	switch generation, ledgerID := g.Log.Status().Generation, g.Service.GetProgress().Restore.ID; generation {
	case 0:
		return 0
	case ledgerID.GetGeneration():
		return ledgerID
	default:
		return consortium.NewWildcardRestoreID(uint16(generation))
	}
}

// storeRestoreID binds the log to the restore of its first ledger, so that it copies none of another restore later.
func (g *Generation) storeRestoreID() {
	if g.storedRestoreID.Load() != 0 {
		return
	}
	// A failed write, as on a full disk, is repeated.
	if id := g.GetRestoreID(); id != 0 && !id.IsWildcard() && g.WriteRestoreID(id) == nil {
		g.storedRestoreID.Store(uint64(id))
	}
}
