package founding

import (
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/config"
)

// ReadLocalRestoreID returns the restore ID in the data directory of the first node that has a readable one on this
// machine, or 0.
func (c *Company) ReadLocalRestoreID() consortium.RestoreID {
	for _, node := range c.Nodes {
		if nodeConfig, err := config.Load(c.GetConfigFile(node.Name)); err == nil {
			if id, _ := config.ReadRestoreID(nodeConfig.DataDirectory); id != 0 {
				return id
			}
		}
	}
	return 0
}

// selectRestoreID returns the restore ID of a signing key that succeeds one with previous. The keys of a company that
// was never restored have none.
func (c *Company) selectRestoreID(previous consortium.RestoreID) consortium.RestoreID {
	findRestoreID := c.FindRestoreID
	if findRestoreID == nil {
		findRestoreID = c.ReadLocalRestoreID
	}
	if id := findRestoreID(); id != 0 && (id != consortium.FoundingRestoreID || previous != 0) {
		return id
	}
	return previous
}
