package node

import (
	"github.com/nerova-freight/ledger/internal/assembly"
)

// Extensions are engines and contracts beyond the built-in ones, in the fields LocalEngines, GlobalEngines and
// Contracts. Every node of the consortium must have the same shared contracts, and every node of a company the same
// private ones.
type Extensions = assembly.Extensions

// settings is a node's configuration, and the state that outlasts a restart of the node within its process.
type settings struct {
	*assembly.Settings
	// hasContractReportedDamage keeps this process from taking back a discarded ledger, on which the same code would
	// fail again. The next process, which may have corrected code, takes it back if no other node has a ledger.
	hasContractReportedDamage bool
	entryWait                 entryWait
	rulesGuard                rulesGuard
}

func loadSettings(configFile string, extensions Extensions) (*settings, error) {
	loaded, err := assembly.LoadSettings(configFile, extensions)
	if err != nil {
		return nil, err
	}
	return &settings{Settings: loaded}, nil
}
