package custody

import (
	"cmp"
	"math"
	"slices"
)

// The order of the tenures is that of the chain, whatever times were claimed. A time that would contradict that order
// is limited to the neighbouring tenure's start, so that it never shifts a transfer of other companies.

// findDatingRecord returns the record whose event time is that of holderChange.
func (p *Projection) findDatingRecord(holderChange *Record) *Record {
	if offer := p.findSeparateOffer(holderChange); offer != nil && holderChange.Event.Time.IsZero() {
		return offer
	}
	return holderChange
}

// getClaimedTime returns the event time of a holder change, or 0.
func (p *Projection) getClaimedTime(holderChange *Record) int64 {
	return p.findDatingRecord(holderChange).Event.Time.UnixMilli
}

// getClaimedStart returns the effective time for getClaimedTime.
func (p *Projection) getClaimedStart(holderChange *Record) int64 {
	dating := p.findDatingRecord(holderChange)
	return cmp.Or(dating.timeCorrection, holderChange).limitTime(dating.Event.Time.UnixMilli)
}

// isCorrectedAfter reports whether the time of current was corrected, and later than any time of movement.
func (p *Projection) isCorrectedAfter(current *tenure, movement *Record) bool {
	correction := p.findDatingRecord(current.holderChange).timeCorrection
	return correction != nil && (movement.timeCorrection == nil || movement.timeCorrection.Index < correction.Index)
}

// findDatedTenure returns the index of the nearest dated tenure before (step -1) or after (step 1) index, or -1. The
// times on one side of an annulment do not limit those on the other.
func (p *Projection) findDatedTenure(index, step int) int {
	for index += step; index >= 0 && index < len(p.tenures) && !p.tenures[index].isAnnulment(); index += step {
		if p.tenures[index].isDated {
			return index
		}
	}
	return -1
}

// moveTenureStart sets the start of the tenure at index as near to its claimed time as its dated neighbours allow. It
// reports whether that changed the start.
func (p *Projection) moveTenureStart(index int) bool {
	current := &p.tenures[index]
	if p.getClaimedTime(current.holderChange) == 0 || current.isAnnulment() {
		return false
	}
	start := p.getClaimedStart(current.holderChange)
	if previous := p.findDatedTenure(index, -1); previous >= 0 {
		start = max(start, p.tenures[previous].start)
	}
	if next := p.findDatedTenure(index, 1); next >= 0 {
		start = min(start, p.tenures[next].start)
	}
	if index+1 < len(p.tenures) && !p.tenures[index+1].isDated { // That tenure had begun by its commit time.
		start = min(start, p.tenures[index+1].holderChange.limitTime(0))
	}
	isChanged := start != current.start
	current.start, current.isDated = start, true
	return isChanged
}

// dateTenure applies the new or corrected event time of the tenure at index.
func (p *Projection) dateTenure(index int) {
	if p.moveTenureStart(index) {
		p.relaxTenures(index, -1)
		p.relaxTenures(index, 1)
	}
}

// relaxTenures lets the tenures on one side of index, which it may have limited, move towards their own claimed times.
func (p *Projection) relaxTenures(index, step int) {
	for index = p.findDatedTenure(index, step); index >= 0 && p.moveTenureStart(index); {
		index = p.findDatedTenure(index, step)
	}
}

// setTenureStarts dates the tenures whose holder changes have no event time. Each began by its first movement, by its
// commit time, and before the next one.
func (p *Projection) setTenureStarts() {
	p.dateByMovements(false)
	p.dateByMovements(true)
	for index := range p.tenures { // The tenures that movements have dated now limit their neighbours.
		p.moveTenureStart(index)
	}
	nextStart := int64(math.MaxInt64)
	for index := range slices.Backward(p.tenures) {
		current := &p.tenures[index]
		if !current.isDated && !current.isAnnulment() {
			current.start = current.holderChange.limitTime(0)
		}
		current.start = min(current.start, nextStart)
		nextStart = current.start
	}
}

// dateByMovements dates the undated tenures whose first movement has a corrected time, or else those where it has not.
// A neighbour whose time was corrected later limits such a date only as far as its reported time did.
func (p *Projection) dateByMovements(isCorrected bool) {
	// firmStart is the latest start so far that owes nothing to a correction, and movementStart the last that this call
	// has set.
	var firmStart, movementStart int64
	previous, next := -1, p.findDatedTenure(-1, 1)
	for index := range p.tenures {
		current := &p.tenures[index]
		if current.isAnnulment() {
			firmStart, movementStart, previous, next = 0, 0, -1, p.findDatedTenure(index, 1)
		}
		if index == next {
			current.start = max(current.start, movementStart)
			if p.findDatingRecord(current.holderChange).timeCorrection == nil {
				firmStart = current.start
			}
			firmStart = max(firmStart, min(current.start, current.reportedStart))
			previous, next = index, p.findDatedTenure(index, 1)
			continue
		}
		first := current.findFirstMovement()
		if first == nil || (first.timeCorrection != nil) != isCorrected {
			continue
		}
		start := max(current.holderChange.limitTime(first.Event.Time.UnixMilli), firmStart)
		if previous >= 0 && !p.isCorrectedAfter(&p.tenures[previous], first) {
			start = max(start, p.tenures[previous].start)
		}
		if next >= 0 {
			neighbour := &p.tenures[next]
			maxStart := neighbour.start
			if p.isCorrectedAfter(neighbour, first) {
				maxStart = max(maxStart, cmp.Or(neighbour.reportedStart, math.MaxInt64))
			}
			start = min(start, maxStart)
		}
		current.start, current.isDated, firmStart, movementStart = start, true, start, start
	}
}

// findFirstMovement returns the tenure's movement with the earliest event time, or nil. It ignores late movements,
// with which a former holder could otherwise shift a transfer alone.
func (t *tenure) findFirstMovement() (first *Record) {
	for _, movement := range t.movements {
		eventTime := movement.Event.Time.UnixMilli
		if movement.IsEffective && movement.GetEndingTransferIndex() == 0 &&
			eventTime != 0 && (first == nil || eventTime < first.Event.Time.UnixMilli) {
			first = movement
		}
	}
	return first
}
