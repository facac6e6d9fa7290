package node

import (
	"fmt"
	"path/filepath"

	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/archive"
)

// loadArchives sets archives if the configuration names a store. It sends no
// request, so a node starts while its store is down.
func (s *settings) loadArchives() (err error) {
	settings := &s.config.Archive
	if settings.URL == "" {
		return nil
	}
	store := archive.NewInterruptibleStore(archive.DirectoryStore{FS: s.fs, Root: settings.URL})
	if bucket, prefix, isS3 := settings.GetBucket(); isS3 {
		store, err = archive.NewS3Store(archive.S3Options{
			Endpoint: settings.Endpoint, Region: settings.Region, Bucket: bucket, Prefix: prefix,
			CredentialsFile: settings.CredentialsFile,
		})
		if err != nil {
			return fmt.Errorf("%s: archive: %w", s.config.File, err)
		}
	}
	for _, id := range storage.ChainIDs {
		s.archives[id] = archive.New(store, s.genesis.ComputeID(), s.config.Company, id, s.secret)
	}
	return nil
}

// enableArchiveCaches lets a read of an archived entry take one request. Only the running node uses the directory.
func (n *node) enableArchiveCaches() {
	for id, chainArchive := range n.archives {
		if chainArchive != nil {
			directory := filepath.Join(n.config.DataDirectory, "archive-cache", storage.ChainID(id).String())
			chainArchive.Cache = &archive.EdgeCache{FS: n.fs, Directory: directory}
		}
	}
}
