// Package backup creates, verifies and restores the backups of a company's ledger.
package backup

import (
	"sync"

	"github.com/nerova-freight/ledger/internal/assembly"
	"github.com/nerova-freight/ledger/internal/storage"
)

// settings is the configuration of the node whose credentials and directories a command uses.
type settings struct {
	*assembly.Settings
	// acceptsLostSegments lets a copy of a backup lack archived segments, which lostSegments then has as its keys.
	acceptsLostSegments bool
	// onUncertainEntries is VerifyOptions.OnUncertainEntries.
	onUncertainEntries func(firstIndex uint64)
	lostSegments       sync.Map
	// repairsChains lets a copy take a damaged block from the archive or from other companies.
	repairsChains bool
}

func loadSettings(configFile string, extensions assembly.Extensions) (*settings, error) {
	loaded, err := assembly.LoadSettings(configFile, extensions)
	return &settings{Settings: loaded}, err
}

// getCopyOptions returns the storage options with which a backup is copied and verified.
func (s *settings) getCopyOptions() storage.Options {
	options := s.GetStorageOptions()
	if s.acceptsLostSegments {
		options.OnLostSegment = func(id storage.ChainID, number uint64, cause error) {
			s.lostSegments.Store([2]uint64{uint64(id), number}, nil)
			s.Logger.Error("a segment is lost, and its entries stay unreadable",
				"chain", id.String(), "segment", number, "error", cause)
		}
	}
	return options
}
