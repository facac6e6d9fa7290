package node

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerova-freight/ledger/consensus/local"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/config"
	"github.com/nerova-freight/ledger/internal/contract/execution"
	"github.com/nerova-freight/ledger/internal/network/identity"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/archive"
	"github.com/nerova-freight/ledger/internal/storage/state"
	"github.com/nerova-freight/ledger/ledger"
)

// settings is a node's validated configuration, with the files that it names.
type settings struct {
	config      *config.Node
	extensions  Extensions
	genesis     *consortium.Config
	secret      *ledger.Secret
	contracts   execution.Registry
	localEngine local.Factory
	fs          vfs.FS
	logger      *slog.Logger
	// archives holds each chain's archive by storage.ChainID, or nils.
	archives [len(storage.ChainIDs)]*archive.Archive
	// hasContractReportedDamage keeps this process from taking back a discarded ledger, on which the same code would
	// fail again. The next process, which may have corrected code, takes it back if no other node has a ledger.
	hasContractReportedDamage bool
	rulesGuard                rulesGuard
}

func loadSettings(configFile string, extensions Extensions) (*settings, error) {
	nodeConfig, err := config.Load(configFile)
	if err != nil {
		return nil, err
	}
	s := &settings{config: nodeConfig, extensions: extensions, fs: vfs.Default}
	s.logger = slog.New(slog.NewJSONHandler(os.Stderr, &slog.HandlerOptions{Level: nodeConfig.LogLevel})).
		With("company", nodeConfig.Company, "node", nodeConfig.Name)
	if s.localEngine, err = extensions.FindLocalEngine(nodeConfig.LocalEngine); err != nil {
		return nil, fmt.Errorf("%s: %w", configFile, err)
	}
	if err := s.loadGenesis(); err != nil {
		return nil, fmt.Errorf("%s: genesis_file: %w", configFile, err)
	}
	secret, err := nodeConfig.LoadCompanySecret()
	if err != nil {
		return nil, err
	}
	s.secret = ledger.NewSecret(secret)
	if err := s.loadArchives(); err != nil {
		return nil, err
	}
	s.contracts, err = extensions.newRegistry()
	return s, err
}

func (s *settings) loadGenesis() (err error) {
	if s.genesis, err = config.ReadGenesis(s.config.GenesisFile); err != nil {
		return err
	}
	return s.extensions.CheckGlobalEngine(s.genesis)
}

func (s *settings) getLogDirectory() string { return config.GetLogDirectory(s.config.DataDirectory) }

func (s *settings) getStorageDirectory() string {
	return filepath.Join(s.config.DataDirectory, "ledger")
}

func (s *settings) getStorageOptions() storage.Options {
	options := storage.Options{
		Secret: s.secret, Identity: identity.New(s.genesis.ComputeID(), s.config.Company, s.secret),
		State: state.Options{
			CacheBytes: int64(s.config.CacheSize), IndexBytes: int64(s.config.Storage.IndexMemory),
			ReserveBytes: int64(s.config.Storage.GetDiskReserve()),
			OnRepair:     func(cause error) { s.logger.Warn("repaired a damaged state file from its parity", "damage", cause) },
		},
		SegmentBytes: int64(s.config.Storage.SegmentSize),
	}
	for id, chainArchive := range s.archives {
		if chainArchive != nil {
			options.Archives[id] = chainArchive
		}
	}
	return options
}
