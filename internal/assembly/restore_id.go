package assembly

import (
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/config"
	"github.com/nerova-freight/ledger/internal/platform/durable"
)

// WriteRestoreID stores id for config.ReadRestoreID. The log directory must exist.
func (s *Settings) WriteRestoreID(id consortium.RestoreID) error {
	return durable.WriteBytes(s.FS, config.GetRestoreIDFile(s.Config.DataDirectory), config.FormatRestoreIDLine(id))
}
