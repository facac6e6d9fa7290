package timing

import "time"

const (
	// maxTrustedStep is the largest forward step of the wall clock that a StepFilter follows at once.
	maxTrustedStep = 2 * time.Second
	// StepDistrustDuration is how long a larger step must persist before a StepFilter follows it.
	StepDistrustDuration = 15 * time.Minute
	// confirmationTolerance is how far a stepped clock may be ahead of a time that others have agreed on.
	confirmationTolerance = 10 * time.Second
)

// StepFilter hides sudden forward steps of a wall clock, by continuing from the monotonic clock. It follows backward
// steps, which cannot advance a time that never decreases. The zero value trusts its first reading.
type StepFilter struct {
	// origin is the trusted wall time at monotonic time 0, and previousOrigin its value before the last backward step.
	origin, previousOrigin time.Time
	// step is the distrusted step, which was first seen at the monotonic time stepSeenAt.
	step, stepSeenAt time.Duration
}

// FilterTime returns the trusted time for simultaneous readings of both clocks. agreedTime is a time that is known
// to have passed, which confirms a step that merely corrects a slow clock.
func (f *StepFilter) FilterTime(monotonic time.Duration, wall, agreedTime time.Time) time.Time {
	wall = wall.Round(0)
	origin := wall.Add(-monotonic)
	step := origin.Sub(f.origin)
	if (step - f.step).Abs() > maxTrustedStep {
		f.stepSeenAt = monotonic
	}
	isTrusted := f.origin.IsZero() || step <= maxTrustedStep || origin.Sub(f.previousOrigin).Abs() <= maxTrustedStep ||
		wall.Sub(agreedTime) <= confirmationTolerance || monotonic-f.stepSeenAt >= StepDistrustDuration
	if !isTrusted {
		f.step = step
		return f.origin.Add(monotonic)
	}
	if step < -maxTrustedStep {
		f.previousOrigin = f.origin
	}
	if wall.Sub(agreedTime).Abs() <= confirmationTolerance {
		f.previousOrigin = time.Time{} // The backward step was a correction, so its reversal would be none.
	}
	f.origin, f.step = origin, 0
	return wall
}

// GetDistrustedStep returns the step that the last FilterTime hid, or 0.
func (f *StepFilter) GetDistrustedStep() time.Duration { return f.step }
