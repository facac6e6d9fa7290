package custody

import (
	"cmp"
	"math"
	"slices"
)

// Custody is who had a container at some time.
type Custody struct {
	// Holder is empty after an annulment.
	Holder       string
	OutsideParty OutsideParty
	// HolderChange is the registration, transfer or annulment with which that custody began.
	HolderChange *Record
	// LatestMove is the holder's latest movement by that time, or else HolderChange.
	LatestMove *Record
}

// OutsideParty is the trucker or depot that has a container.
type OutsideParty struct {
	IsPresent bool
	// Name is empty unless Access is readable.
	Name   string
	Access Access
}

// tenure is one company's uninterrupted custody of a container.
type tenure struct {
	holderChange *Record
	movements    []*Record
	// start is the event time at which it began, in Unix milliseconds. It never decreases from one tenure to the next.
	start int64
}

// GetEffectiveTime returns when the event counts as having happened, in Unix milliseconds.
func (r *Record) GetEffectiveTime() int64 { return r.limitTime(r.Event.Time.UnixMilli) }

// limitTime returns the effective time for claimedTime, which may be 0. It agrees with execution.forgetFutureTimes.
func (r *Record) limitTime(claimedTime int64) int64 {
	effectiveTime := getEffectiveTime(claimedTime, r.Time)
	// A time within the clock skew of a false commit time is false too.
	if effectiveTime > r.latestTime || effectiveTime >= r.Time-MaxClockSkew.Milliseconds() {
		return min(effectiveTime, r.correctedTime)
	}
	return effectiveTime
}

func (p *Projection) startTenure(holderChange *Record) {
	p.expireUnanswered(holderChange)
	p.tenures = append(p.tenures, tenure{holderChange: holderChange})
}

func (p *Projection) addMovement(movement *Record) {
	nextIndex, found := len(p.tenures), true
	if movement.Operation.IsLateMovement() {
		compareIndex := func(next tenure, index uint64) int { return cmp.Compare(next.holderChange.Index, index) }
		nextIndex, found = slices.BinarySearchFunc(p.tenures, movement.Operation.Reference, compareIndex)
	}
	if found && nextIndex > 0 {
		current := &p.tenures[nextIndex-1]
		current.movements = append(current.movements, movement)
	}
}

// reverseTenure removes the last tenure, so that the one before continues as if it had never ended.
func (p *Projection) reverseTenure(reversal *Record) {
	lastIndex := len(p.tenures) - 1
	// Under rule version 1 a reversal could be reversed in turn, and then acts as a transfer.
	if lastIndex < 0 || p.tenures[lastIndex].holderChange.Index != reversal.Output.Reference {
		p.startTenure(reversal)
		return
	}
	p.expireUnanswered(reversal)
	p.tenures = p.tenures[:lastIndex]
}

// getClaimedTime returns the event time of a holder change, or 0.
func (p *Projection) getClaimedTime(holderChange *Record) int64 {
	if offer := p.findSeparateOffer(holderChange); offer != nil && holderChange.Event.Time.IsZero() {
		return offer.Event.Time.UnixMilli
	}
	return holderChange.Event.Time.UnixMilli
}

// setTenureStarts dates the tenures, whose order is that of the chain whatever times were claimed.
func (p *Projection) setTenureStarts() {
	isDated := make([]bool, len(p.tenures))
	// A correction cannot shift a transfer of other companies, so it stops at the next uncorrected time.
	nextUncorrected := int64(math.MaxInt64)
	for index := range slices.Backward(p.tenures) {
		current := &p.tenures[index]
		holderChange := current.holderChange
		claimedTime := p.getClaimedTime(holderChange)
		if claimedTime == 0 {
			claimedTime = current.findFirstMovementTime()
		}
		isDated[index] = claimedTime != 0
		current.start = holderChange.limitTime(claimedTime)
		if len(holderChange.CorrectedBy) > 0 {
			current.start = min(current.start, nextUncorrected)
		} else if isDated[index] {
			nextUncorrected = current.start
		}
	}
	// Within the allowed clock skew, a transfer can claim a time before the previous one.
	var previousStart int64
	for index := range p.tenures {
		if isDated[index] {
			previousStart = max(previousStart, p.tenures[index].start)
			p.tenures[index].start = previousStart
		}
	}
	// An undated holder change happened by its commit time, and before the next one.
	for index := len(p.tenures) - 2; index >= 0; index-- {
		p.tenures[index].start = min(p.tenures[index].start, p.tenures[index+1].start)
	}
}

// findFirstMovementTime returns the earliest event time of the tenure's movements, or 0. It ignores late movements,
// with which a former holder could otherwise shift a transfer alone.
func (t *tenure) findFirstMovementTime() (first int64) {
	for _, movement := range t.movements {
		eventTime := movement.Event.Time.UnixMilli
		if movement.IsEffective && !movement.Operation.IsLateMovement() &&
			eventTime != 0 && (first == 0 || eventTime < first) {
			first = eventTime
		}
	}
	return first
}

// findLatestMove returns the latest move at unixMilli. As in the container table, movements are compared by the
// second, and then by their order in the chain.
func (t *tenure) findLatestMove(unixMilli int64) *Record {
	latest, latestSecond := t.holderChange, uint32(0)
	for _, movement := range t.movements {
		eventTime := movement.GetEffectiveTime()
		if movement.IsEffective && eventTime <= unixMilli && convertToSecond(eventTime) >= latestSecond {
			latest, latestSecond = movement, convertToSecond(eventTime)
		}
	}
	return latest
}

// FindCustody returns who had the container at the event time unixMilli. found is false before the first tenure.
func (p *Projection) FindCustody(unixMilli int64) (custody Custody, found bool) {
	for _, current := range slices.Backward(p.tenures) {
		if current.start <= unixMilli {
			holderChange, move := current.holderChange, current.findLatestMove(unixMilli)
			return Custody{holderChange.Output.Holder, move.OutsideParty, holderChange, move}, true
		}
	}
	return Custody{}, false
}

// getEarliestTime returns the earliest event time of the moves in the last of the first tenureCount tenures.
func (p *Projection) getEarliestTime(tenureCount int) (earliestTime int64) {
	var previousTime int64
	for index := range tenureCount {
		holderChange := p.tenures[index].holderChange
		if holderChange.Output.Action == ActionAnnulled {
			previousTime = 0
			continue
		}
		isReturn := index >= 2 && holderChange.Output.Action.IsTransfer() &&
			p.tenures[index-2].holderChange.Output.Holder == holderChange.Output.Holder
		claimedTime := p.getClaimedTime(holderChange)
		earliestTime = computeEarliestTime(claimedTime, holderChange.limitTime(claimedTime), previousTime, isReturn)
		if claimedTime != 0 {
			previousTime = holderChange.limitTime(claimedTime)
		}
	}
	return max(earliestTime, 0)
}
