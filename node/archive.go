package node

import (
	"path/filepath"

	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/archive"
)

// enableArchiveCaches lets a read of an archived entry take one request. Only the running node uses the directory.
func (n *node) enableArchiveCaches() {
	chainBytes := int64(n.Config.Archive.GetCacheSize()) / int64(len(n.Archives))
	for id, chainArchive := range n.Archives {
		if chainArchive != nil {
			directory := filepath.Join(n.Config.DataDirectory, "archive-cache", storage.ChainID(id).String())
			chainArchive.Cache = archive.NewEdgeCache(n.FS, directory, chainBytes)
		}
	}
}
