package node

import (
	"path/filepath"

	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/archive"
)

// enableArchiveCaches lets a read of an archived entry take one request. Only the running node uses the directory.
func (n *node) enableArchiveCaches() {
	for id, chainArchive := range n.Archives {
		if chainArchive != nil {
			directory := filepath.Join(n.Config.DataDirectory, "archive-cache", storage.ChainID(id).String())
			chainArchive.Cache = &archive.EdgeCache{FS: n.FS, Directory: directory}
		}
	}
}
