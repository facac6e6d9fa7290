// Package assembly loads a node's configuration, and builds from it the parts that a running node shares with the
// commands that bootstrap, back up or restore one.
package assembly

import (
	"fmt"
	"log/slog"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerova-freight/ledger/consensus/local"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/config"
	"github.com/nerova-freight/ledger/internal/contract/execution"
	"github.com/nerova-freight/ledger/internal/network/identity"
	"github.com/nerova-freight/ledger/internal/platform/background"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/archive"
	"github.com/nerova-freight/ledger/internal/storage/cold"
	"github.com/nerova-freight/ledger/internal/storage/state"
	"github.com/nerova-freight/ledger/ledger"
)

// Settings is a node's validated configuration, with the files that it names.
type Settings struct {
	Config      *config.Node
	Extensions  Extensions
	Genesis     *consortium.Config
	Secret      *ledger.Secret
	Contracts   execution.Registry
	LocalEngine local.Factory
	FS          vfs.FS
	Logger      *slog.Logger
	// Budget is that of a running node's background work. It is nil in a command, which has no commit to yield to.
	Budget *background.Budget
	// Archives holds each chain's archive by storage.ChainID, or nils.
	Archives [len(storage.ChainIDs)]*archive.Archive
}

// LoadSettings reads configFile and the files that it names.
func LoadSettings(configFile string, extensions Extensions) (*Settings, error) {
	nodeConfig, err := config.Load(configFile)
	if err != nil {
		return nil, err
	}
	s := &Settings{Config: nodeConfig, Extensions: extensions, FS: vfs.Default}
	s.Logger = nodeConfig.NewLogger()
	if s.LocalEngine, err = extensions.FindLocalEngine(nodeConfig.LocalEngine); err != nil {
		return nil, fmt.Errorf("%s: %w", configFile, err)
	}
	if err := s.loadGenesis(); err != nil {
		return nil, fmt.Errorf("%s: genesis_file: %w", configFile, err)
	}
	secret, err := nodeConfig.LoadCompanySecret()
	if err != nil {
		return nil, err
	}
	s.Secret = ledger.NewSecret(secret)
	if err := s.loadArchives(); err != nil {
		return nil, err
	}
	s.Contracts, err = extensions.newRegistry()
	return s, err
}

func (s *Settings) loadGenesis() (err error) {
	if s.Genesis, err = config.ReadGenesis(s.Config.GenesisFile); err != nil {
		return err
	}
	return s.Extensions.CheckGlobalEngine(s.Genesis)
}

// GetLogDirectory returns the directory of the company log.
func (s *Settings) GetLogDirectory() string { return config.GetLogDirectory(s.Config.DataDirectory) }

// GetStorageDirectory returns the directory of the ledger.
func (s *Settings) GetStorageDirectory() string {
	return filepath.Join(s.Config.DataDirectory, "ledger")
}

// GetStorageOptions returns the options for any copy of the company's ledger.
func (s *Settings) GetStorageOptions() storage.Options {
	options := storage.Options{
		Secret: s.Secret, Identity: identity.New(s.Genesis.ComputeID(), s.Config.Company, s.Secret),
		State: state.Options{
			CacheBytes: int64(s.Config.CacheSize), IndexBytes: int64(s.Config.Storage.IndexMemory),
			ResidentBytes: int64(s.Config.Storage.ContainerTableMemory),
			ReserveBytes:  int64(s.Config.Storage.GetDiskReserve()), Budget: s.Budget,
			OnRepair: func(cause error) { s.Logger.Warn("repaired a damaged state file from its parity", "damage", cause) },
		},
		SegmentBytes: int64(s.Config.Storage.SegmentSize),
	}
	if private := s.Archives[storage.PrivateChain]; private != nil {
		options.Cold = cold.Options{Objects: private.GetColdObjects(), Key: s.Secret.DeriveKey("cold tier v1")}
	}
	for id, chainArchive := range s.Archives {
		if chainArchive != nil {
			options.Archives[id] = chainArchive
		}
	}
	return options
}
