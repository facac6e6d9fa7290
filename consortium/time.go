package consortium

import (
	"cmp"
	"fmt"
	"time"
)

// TimeCorrection records that governance set the shared time back. Times are Unix milliseconds.
type TimeCorrection struct {
	// Epoch is the first epoch with the corrected time.
	Epoch uint64 `json:"epoch"`
	// Index is the last shared transaction of the previous epoch. If that epoch ran rule version 2, Index is the entry
	// that enacted the correction, and the later entries of its slot have the time From too.
	Index uint64 `json:"index"`
	// From is the shared time at the end of the previous epoch, and To the earlier time at which Epoch starts.
	From int64 `json:"from"`
	To   int64 `json:"to"`
}

// GetEpochStartTime returns the shared time at the start of the epoch, given the time at the end of the previous one.
func (c *Config) GetEpochStartTime(previousTime int64) int64 {
	if count := len(c.TimeCorrections); count > 0 && c.TimeCorrections[count-1].Epoch == c.Epoch {
		return c.TimeCorrections[count-1].To
	}
	return previousTime
}

// DefaultEditHorizon leaves half a year to settle a dispute that begins a year after its event.
const DefaultEditHorizon = 548 * 24 * time.Hour

// GetEditHorizon returns for how long, from RuleVersion6 on, a custody entry can at least be edited.
func (c *Config) GetEditHorizon() time.Duration {
	return cmp.Or(time.Duration(c.EditHorizonSeconds)*time.Second, DefaultEditHorizon)
}

// GetCorrectedTime returns unixMilli, a time of the shared entry at index, or the earlier time that a later
// TimeCorrection has set.
func (c *Config) GetCorrectedTime(index uint64, unixMilli int64) int64 {
	for _, correction := range c.TimeCorrections {
		if index <= correction.Index {
			unixMilli = min(unixMilli, correction.To)
		}
	}
	return unixMilli
}

// HasExpired reports whether the shared time, now at sharedTime, has reached expiryTime at any entry since
// createdIndex. What expired before a TimeCorrection therefore stays expired.
func (c *Config) HasExpired(createdIndex uint64, expiryTime, sharedTime int64) bool {
	for _, correction := range c.TimeCorrections {
		if createdIndex <= correction.Index {
			sharedTime = max(sharedTime, correction.From)
		}
	}
	return sharedTime >= expiryTime
}

// CorrectExpiry applies the later time corrections to expiry, the last valid time of what the entry at createdIndex has
// created. An expiry that can be a false commit time plus lifetimeMs becomes the corrected time plus lifetimeMs, unless
// that is 0. isExpired is true if the shared time, now at sharedTime, has exceeded the expiry at any entry since.
func (c *Config) CorrectExpiry(createdIndex uint64, expiry, lifetimeMs, sharedTime int64) (_ int64, isExpired bool) {
	for _, correction := range c.TimeCorrections {
		switch {
		case createdIndex > correction.Index:
		case expiry < correction.From:
			return expiry, true
		case lifetimeMs != 0 && expiry <= correction.From+lifetimeMs:
			expiry = min(expiry, correction.To+lifetimeMs)
		}
	}
	return expiry, expiry < sharedTime
}

func (c *Config) checkTimeCorrections() error {
	var previousEpoch uint64
	for index, correction := range c.TimeCorrections {
		if correction.Epoch <= previousEpoch || correction.Epoch > c.Epoch {
			return fmt.Errorf("time_corrections[%d] has epoch %d, expected %d to %d",
				index, correction.Epoch, previousEpoch+1, c.Epoch)
		}
		if correction.To < 0 || correction.To >= correction.From {
			return fmt.Errorf("time_corrections[%d] sets the shared time to %d, expected 0 to %d",
				index, correction.To, correction.From-1)
		}
		previousEpoch = correction.Epoch
	}
	return nil
}
