// Package backup creates, verifies and restores the backups of a company's ledger.
package backup

import (
	"github.com/nerova-freight/ledger/internal/assembly"
)

// settings is the configuration of the node whose credentials and directories a command uses.
type settings struct{ *assembly.Settings }

func loadSettings(configFile string, extensions assembly.Extensions) (*settings, error) {
	loaded, err := assembly.LoadSettings(configFile, extensions)
	return &settings{loaded}, err
}
