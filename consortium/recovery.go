package consortium

import "fmt"

// Recovery records an offline recovery, by which the operators of n - f companies started an epoch without a quorum.
type Recovery struct {
	// Epoch is the epoch that it started.
	Epoch uint64 `json:"epoch"`
	// Slot has one entry, at Index: the configuration of Epoch. Lost entries may have had that index and later ones.
	Slot  uint64 `json:"slot"`
	Index uint64 `json:"index"`
}

// GetStartingRecovery returns the recovery that started the epoch, if one did.
func (c *Config) GetStartingRecovery() (recovery Recovery, found bool) {
	if count := len(c.Recoveries); count > 0 && c.Recoveries[count-1].Epoch == c.Epoch {
		return c.Recoveries[count-1], true
	}
	return Recovery{}, false
}

// GetRecoverySigners returns the epoch's configuration with each member's RecoveryKey as its SigningKey, for
// verifying the certificate of a recovery that ends the epoch.
func (c *Config) GetRecoverySigners() *Config {
	signers := c.Clone()
	for index := range signers.Members {
		signers.Members[index].SigningKey = signers.Members[index].RecoveryKey
	}
	return signers
}

func (c *Config) checkRecoveries() error {
	var previous Recovery
	for index, recovery := range c.Recoveries {
		if recovery.Epoch <= previous.Epoch || recovery.Epoch > c.Epoch || recovery.Index <= previous.Index {
			return fmt.Errorf("recoveries[%d] has epoch %d and index %d, which are out of order",
				index, recovery.Epoch, recovery.Index)
		}
		previous = recovery
	}
	return nil
}
