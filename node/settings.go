package node

import (
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerova-freight/ledger/consensus/local"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/assembly"
	"github.com/nerova-freight/ledger/internal/config"
	"github.com/nerova-freight/ledger/internal/contract/execution"
	"github.com/nerova-freight/ledger/ledger"
)

// Extensions are engines and contracts beyond the built-in ones, in the fields LocalEngines, GlobalEngines and
// Contracts. Every node of the consortium must have the same shared contracts, and every node of a company the same
// private ones.
type Extensions = assembly.Extensions

// settings is a node's configuration, and the state that outlasts a restart of the node within its process.
type settings struct {
	*assembly.Settings
	// These fields repeat those of Settings.
	config      *config.Node
	extensions  Extensions
	genesis     *consortium.Config
	secret      *ledger.Secret
	contracts   execution.Registry
	localEngine local.Factory
	fs          vfs.FS
	logger      *slog.Logger

	// hasContractReportedDamage keeps this process from taking back a discarded ledger, on which the same code would
	// fail again. The next process, which may have corrected code, takes it back if no other node has a ledger.
	hasContractReportedDamage bool
	rulesGuard                rulesGuard
}

func newSettings(s *assembly.Settings) *settings {
	return &settings{
		Settings: s, config: s.Config, extensions: s.Extensions, genesis: s.Genesis, secret: s.Secret,
		contracts: s.Contracts, localEngine: s.LocalEngine, fs: s.FS, logger: s.Logger,
	}
}

func loadSettings(configFile string, extensions Extensions) (*settings, error) {
	loaded, err := assembly.LoadSettings(configFile, extensions)
	if err != nil {
		return nil, err
	}
	return newSettings(loaded), nil
}
