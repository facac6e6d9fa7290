package custody

import "time"

const (
	// maxLeadSeconds is the largest claimedTimes.leadSeconds. It stands for any greater lead too.
	maxLeadSeconds = 0x7f
	outOfOrderTag  = 0x80
)

// claimedTimes is the byte of a row that shows, for nearly all reports, that no earlier move has their event time.
// It is zero before rule version 3.
type claimedTimes struct {
	// leadSeconds is how far the greatest event time of any move lies after Container.latestSecond.
	leadSeconds uint8
	// isOutOfOrder means that a move with an earlier event time has followed one with the greatest.
	isOutOfOrder bool
}

func (t claimedTimes) encode() byte {
	if t.isOutOfOrder {
		return t.leadSeconds | outOfOrderTag
	}
	return t.leadSeconds
}

func decodeClaimedTimes(encoded byte) claimedTimes {
	return claimedTimes{encoded &^ outOfOrderTag, encoded&outOfOrderTag != 0}
}

// getMaxClaimedSecond returns an upper bound of the event times of the container's moves, in Unix seconds.
func (c *Container) getMaxClaimedSecond() uint32 {
	lead := time.Duration(c.claimedTimes.leadSeconds) * time.Second
	if c.claimedTimes.leadSeconds == maxLeadSeconds {
		// One sender's clock can be ahead, and the next one's behind.
		lead = 2 * MaxClockSkew
	}
	return convertToSecond(convertToMilli(c.latestSecond) + lead.Milliseconds())
}

// updateClaimedTimes completes the row after an operation. previousMax is getMaxClaimedSecond before it.
func (e *execution) updateClaimedTimes(previousMax uint32) {
	if !e.hasVersion3() {
		return
	}
	container, second := &e.container, convertToSecond(e.moveTime)
	if e.moveTime != 0 && second != previousMax {
		container.claimedTimes.isOutOfOrder = second < previousMax
	}
	lead := max(previousMax, second, container.latestSecond) - container.latestSecond
	container.claimedTimes.leadSeconds = uint8(min(lead, maxLeadSeconds))
}
