package assembly

import (
	"fmt"

	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/archive"
)

// loadArchives sets archives if the configuration names a store. It sends no
// request, so a node starts while its store is down.
func (s *Settings) loadArchives() (err error) {
	settings := &s.Config.Archive
	if settings.URL == "" {
		return nil
	}
	store := archive.NewInterruptibleStore(archive.DirectoryStore{FS: s.FS, Root: settings.URL})
	if bucket, prefix, isS3 := settings.GetBucket(); isS3 {
		store, err = archive.NewS3Store(archive.S3Options{
			Endpoint: settings.Endpoint, Region: settings.Region, Bucket: bucket, Prefix: prefix,
			CredentialsFile: settings.CredentialsFile,
		})
		if err != nil {
			return fmt.Errorf("%s: archive: %w", s.Config.File, err)
		}
	}
	for _, id := range storage.ChainIDs {
		s.Archives[id] = archive.New(store, s.Genesis.ComputeID(), s.Config.Company, id, s.Secret)
	}
	return nil
}

// HistoryDirectoryName is a subdirectory of the data directory.
const HistoryDirectoryName = "history"

// GetHistoryArchive returns nil if the node has no archive.
func (s *Settings) GetHistoryArchive() *archive.Archive {
	if shared := s.Archives[storage.SharedChain]; shared != nil {
		return shared.NewSibling("history")
	}
	return nil
}
