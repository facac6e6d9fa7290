package node

import (
	"path/filepath"

	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/archive"
)

// prepareArchives gives the archives the budget, and a cache that lets a read of an archived entry take one request.
// Only the running node uses its directory.
func (n *node) prepareArchives() {
	chainBytes := int64(n.Config.Archive.GetCacheSize()) / int64(len(n.Archives))
	for id, chainArchive := range n.Archives {
		if chainArchive != nil {
			directory := filepath.Join(n.Config.DataDirectory, "archive-cache", storage.ChainID(id).String())
			chainArchive.Cache = archive.NewEdgeCache(n.FS, directory, chainBytes)
			chainArchive.Budget = n.Budget
		}
	}
}
