package chain

import (
	"context"
	"math/rand/v2"
	"slices"
)

const (
	// RecentSegmentCount is how many of a chain's newest segments every check of the archive covers. A listing of S3
	// takes a request for each 1,000.
	RecentSegmentCount = 16_000
	// cursorStepCount is how many of the older segments one check covers.
	cursorStepCount = 64_000
)

// ArchiveCursor divides the older segments among the passes of a recurring check, so that the cost of a pass does not
// depend on the chain's length. The zero value starts at a random step, so that restarts do not repeat the first ones.
type ArchiveCursor struct{ stepNumber uint64 }

// SelectNumbers returns the ascending numbers that the next pass covers, among sealedCount segments.
func (c *ArchiveCursor) SelectNumbers(sealedCount uint64) (numbers []uint64) {
	if c.stepNumber == 0 {
		c.stepNumber = uint64(rand.Uint32())
	}
	c.stepNumber++
	olderCount := sealedCount - min(sealedCount, RecentSegmentCount)
	start := c.stepNumber % max((olderCount+cursorStepCount-1)/cursorStepCount, 1) * cursorStepCount
	return appendNumbers(appendNumbers(nil, start, min(start+cursorStepCount, olderCount)), olderCount, sealedCount)
}

func appendNumbers(numbers []uint64, start, end uint64) []uint64 {
	for number := start; number < end; number++ {
		numbers = append(numbers, number)
	}
	return numbers
}

// ListSealedNumbers returns the number of each sealed, flushed segment.
func (c *Chain) ListSealedNumbers() []uint64 {
	return appendNumbers(nil, 0, c.GetDurableSegmentCount())
}

// ListUnconfirmedSegments returns those of the ascending numbers of sealed segments that a listing of the archive does
// not confirm, for whatever reason. The caller looks each up, which gives that reason. Local segments are included.
func (c *Chain) ListUnconfirmedSegments(ctx context.Context, numbers []uint64) (unconfirmed []uint64) {
	if c.options.Archive == nil {
		return numbers
	}
	for step := range slices.Chunk(numbers, cursorStepCount) {
		var segments []Segment
		for _, number := range step {
			if segment, err := c.GetSegment(number); err == nil {
				segments = append(segments, segment)
			} else {
				unconfirmed = append(unconfirmed, number)
			}
		}
		missing, err := c.options.Archive.ListMissingSegments(ctx, segments)
		if err != nil {
			missing = segments
		}
		for _, segment := range missing {
			unconfirmed = append(unconfirmed, segment.Number)
		}
	}
	slices.Sort(unconfirmed)
	return unconfirmed
}
