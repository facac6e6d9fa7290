package consortium

import (
	"cmp"
	"fmt"
	"math"
	"time"
)

// A Recovery.ID follows the clock, because clients keep the position with the highest generation, which may be that of
// a lost recovery. Its random bits keep it unique if that clock is wrong. See journal/recovery-ids.md.
const (
	// MaxNumberedRecovery bounds the generations of the recoveries without an ID.
	MaxNumberedRecovery = 10_000
	// recoveryIDEpoch is 2026-01-01T00:00:00Z in Unix seconds.
	recoveryIDEpoch      = 1_767_225_600
	recoveryIDsPerSecond = 1 << 30
	// maxRecoverySeconds leaves half of the 63-bit range to later recoveries, whatever a plan's author chooses.
	maxRecoverySeconds = 1 << 32
)

// Recovery records an offline recovery, by which the operators of n - f companies started an epoch without a quorum.
type Recovery struct {
	// Epoch is the epoch that it started.
	Epoch uint64 `json:"epoch"`
	// Slot has one entry, at Index: the configuration of Epoch. Lost entries may have had that index and later ones.
	Slot  uint64 `json:"slot"`
	Index uint64 `json:"index"`
	// ID is the generation of the shared positions from Index on. It is 0 before RuleVersion4.
	ID uint64 `json:"id,omitempty,string"`
}

// ComputeRecoveryID returns the ID of a recovery that is planned at now to end the epoch. random must be uniform.
func (c *Config) ComputeRecoveryID(now time.Time, random uint64) uint64 {
	if !c.HasRuleVersion(RuleVersion4) {
		return 0
	}
	seconds := uint64(min(max(now.Unix()-recoveryIDEpoch, 0), maxRecoverySeconds))
	previousID := c.GetRecoveryID(math.MaxUint64)
	return max(seconds*recoveryIDsPerSecond, previousID, MaxNumberedRecovery) + 1 + random%recoveryIDsPerSecond
}

// GetRecoveryID returns the ID of the last recovery up to the shared entry at index, or 0 if there is none.
func (c *Config) GetRecoveryID(index uint64) (id uint64) {
	for _, recovery := range c.Recoveries {
		if recovery.Index <= index {
			id = recovery.ID
		}
	}
	return id
}

// CompareEpochs is positive if the epoch of c is later than that of other, and 0 if they are the same. The recoveries
// take precedence, because a recovery reuses the numbers of the epochs that it abandons.
func (c *Config) CompareEpochs(other *Config) int {
	return cmp.Or(
		cmp.Compare(c.GetRecoveryID(math.MaxUint64), other.GetRecoveryID(math.MaxUint64)),
		cmp.Compare(len(c.Recoveries), len(other.Recoveries)), cmp.Compare(c.Epoch, other.Epoch))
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
		minID := max(previous.ID, MaxNumberedRecovery) + 1
		maxID := max(previous.ID, maxRecoverySeconds*recoveryIDsPerSecond) + recoveryIDsPerSecond
		if !c.HasRuleVersion(RuleVersion4) {
			minID, maxID = 0, 0
		}
		precedesUpgrade := recovery.ID == 0 && previous.ID == 0 && recovery.Epoch < c.Epoch
		if !precedesUpgrade && (recovery.ID < minID || recovery.ID > maxID) {
			return fmt.Errorf("recoveries[%d] has id %d, expected %d to %d", index, recovery.ID, minID, maxID)
		}
		previous = recovery
	}
	return nil
}
