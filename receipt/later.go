package receipt

import (
	"errors"
	"fmt"
	"time"
)

// CheckTimes returns an error if later, any newer receipt of the same consortium, shows that the shared time was ahead
// when v was certified as complete. v alone cannot show that. Its entries are genuine in either case.
func (v *Verified) CheckTimes(later *Verified) error {
	if later.Consortium != v.Consortium || later.Checkpoint.Epoch < v.Checkpoint.Epoch {
		return errors.New("the later receipt is from another consortium or an earlier epoch")
	}
	for _, correction := range later.Config.TimeCorrections {
		if v.Completeness != nil && correction.Epoch > v.Checkpoint.Epoch && correction.To < v.Completeness.Time {
			return fmt.Errorf("it claims completeness up to %s, but epoch %d has since set the shared time back to %s",
				formatTime(v.Completeness.Time), correction.Epoch, formatTime(correction.To))
		}
	}
	return nil
}

func formatTime(unixMilli int64) string { return time.UnixMilli(unixMilli).UTC().Format(time.RFC3339) }
