package continuous

import "time"

// steadyClock is the wall clock without its recent steps ahead, which the monotonic clock shows. A store on the same
// machine, or with the same time source, makes those steps too.
type steadyClock struct {
	// wallTime is the last reading that followed no such step, and monotonicTime when it was taken.
	wallTime, monotonicTime time.Time
}

// readTime follows a step ahead once it has lasted for confirmationDelay.
func (k *steadyClock) readTime(confirmationDelay time.Duration) time.Time {
	now := time.Now()
	elapsed := now.Sub(k.monotonicTime)
	if expected := k.wallTime.Add(elapsed); elapsed < confirmationDelay && now.Sub(expected) > maxClockSkew {
		return expected
	}
	k.wallTime, k.monotonicTime = now.Round(0), now
	return k.wallTime
}

// readSteadyTime must be called on every node and at every tick, so that a later leader has seen each step. After the
// retention, the objects from before a step have expired whichever reading was right.
func (u *Uploader) readSteadyTime() (steadyTime time.Time) {
	u.updateState(func(s *uploaderState) { steadyTime = s.steadyClock.readTime(u.Retention) })
	return steadyTime
}
