package custody

import (
	"cmp"
	"slices"
)

// Custody is who had a container at some time.
type Custody struct {
	// Holder is empty after an annulment.
	Holder       string
	OutsideParty OutsideParty
	// HolderChange is the registration, transfer or annulment with which that custody began.
	HolderChange *Record
	// LatestMove is the holder's latest movement by that time, or else HolderChange or the request that it accepted.
	LatestMove *Record

	projection *Projection
	// unixMilli is the requested event time.
	unixMilli int64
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
	// isDated means that start is set. Until setTenureStarts, that is so if holderChange has an event time.
	isDated bool
	// reportedStart is start before any correction, or 0 if holderChange had no event time.
	reportedStart int64
}

// GetEffectiveTime returns when the event counts as having happened, in Unix milliseconds. That is never after the
// commit of the entry that stated its time.
func (r *Record) GetEffectiveTime() int64 {
	return cmp.Or(r.timeCorrection, r).limitTime(r.Event.Time.UnixMilli)
}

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
	p.claimMoves = append(p.claimMoves, holderChange)
	p.dateTenure(len(p.tenures) - 1)
	p.tenures[len(p.tenures)-1].reportedStart = p.tenures[len(p.tenures)-1].start
}

// findTenure returns the index of the tenure that began with the entry at holderIndex.
func (p *Projection) findTenure(holderIndex uint64) (index int, found bool) {
	compareIndex := func(next tenure, index uint64) int { return cmp.Compare(next.holderChange.Index, index) }
	return slices.BinarySearchFunc(p.tenures, holderIndex, compareIndex)
}

func (p *Projection) addMovement(movement *Record) {
	nextIndex, found := len(p.tenures), true
	transferIndex := movement.GetEndingTransferIndex()
	if transferIndex != 0 {
		nextIndex, found = p.findTenure(transferIndex)
		// The custody was withdrawn before the movement committed.
		if transfer := p.getRecord(transferIndex); transfer.IsWithdrawn() {
			p.withdraw(movement, transfer.State, movement)
		}
	}
	// A late movement can belong to a claim before the last annulment.
	if transferIndex == 0 || (len(p.claimMoves) > 0 && p.claimMoves[0].Index <= transferIndex) {
		p.claimMoves = append(p.claimMoves, movement)
	}
	if found && nextIndex > 0 {
		current := &p.tenures[nextIndex-1]
		current.movements = append(current.movements, movement)
	}
}

// reverseTenure removes the last tenure, so that the one before continues as if it had never ended.
func (p *Projection) reverseTenure(reversal *Record) {
	index, isLast := p.findTenure(reversal.Output.Reference)
	if isLast && index < len(p.tenures)-1 {
		// Only the last tenure can be reversed, so entries that the projection lacks have reversed the later ones.
		isLast = p.lacksEntriesBetween(p.tenures[len(p.tenures)-1].holderChange, reversal)
	}
	// Under rule version 1 a reversal could be reversed in turn, and then acts as a transfer.
	if !isLast {
		p.startTenure(reversal)
		return
	}
	p.expireUnanswered(reversal)
	for _, reversed := range p.tenures[index:] {
		for _, movement := range reversed.movements {
			p.withdraw(movement, StateReversed, reversal)
		}
	}
	p.tenures = p.tenures[:index]
	p.relaxTenures(index, -1)
}

// annulTenures starts a tenure without a holder. It replaces those of the annulled claim, unless the annulment only
// frees the container of a removed company.
func (p *Projection) annulTenures(annulment *Record) {
	p.expireUnanswered(annulment)
	annulled := tenure{holderChange: annulment, start: annulment.limitTime(0)}
	if !annulment.IsHolderRemoved {
		keptCount := len(p.tenures)
		for keptCount > 0 && !p.tenures[keptCount-1].isAnnulment() {
			keptCount--
		}
		if keptCount == 0 && len(p.tenures) > 0 {
			p.setTenureStarts()
			annulled.start = min(annulled.start, p.tenures[0].start)
		}
		p.tenures = p.tenures[:keptCount]
		for _, move := range p.claimMoves {
			p.withdraw(move, StateAnnulled, annulment)
		}
	}
	p.tenures, p.claimMoves = append(p.tenures, annulled), nil
}

func (t *tenure) isAnnulment() bool { return t.holderChange.Output.Action == ActionAnnulled }

// findSeparateRequest is findSeparateOffer for a request only.
func (p *Projection) findSeparateRequest(transfer *Record) *Record {
	if request := p.findSeparateOffer(transfer); request != nil && request.Origin == transfer.Output.Holder {
		return request
	}
	return nil
}

// findLatestMove returns the latest move at unixMilli. As in the container table, movements are compared by the
// second, and then by their order in the chain. A further movement would replace it from latestSecond on.
func (p *Projection) findLatestMove(t *tenure, unixMilli int64) (latest *Record, latestSecond uint32) {
	latest = t.holderChange
	// The receiver's own event follows the giver's, in whichever order they were reported, unless their times differ.
	if request := p.findSeparateRequest(latest); request != nil {
		switch requestTime := request.GetEffectiveTime(); {
		case request.Event.Time.IsZero() || latest.Event.Time.IsZero():
			latest = request
		case requestTime >= latest.GetEffectiveTime() && requestTime <= unixMilli:
			latest, latestSecond = request, convertToSecond(requestTime)
		}
	}
	for _, movement := range t.movements {
		eventTime := movement.GetEffectiveTime()
		if movement.IsEffective && eventTime <= unixMilli && convertToSecond(eventTime) >= latestSecond {
			latest, latestSecond = movement, convertToSecond(eventTime)
		}
	}
	return latest, latestSecond
}

// FindCustody returns who had the container at the event time unixMilli. found is false before the first tenure.
func (p *Projection) FindCustody(unixMilli int64) (custody Custody, found bool) {
	for _, current := range slices.Backward(p.tenures) {
		if current.start <= unixMilli {
			holderChange := current.holderChange
			move, _ := p.findLatestMove(&current, unixMilli)
			return Custody{holderChange.Output.Holder, move.OutsideParty, holderChange, move, p, unixMilli}, true
		}
	}
	return Custody{}, false
}

// getEarliestTime returns the earliest event time of the moves in the last of the first tenureCount tenures. Unless
// boundaryIndex is 0, it assumes that the move before that holder change has the latest possible time.
func (p *Projection) getEarliestTime(tenureCount int, boundaryIndex uint64) (earliestTime int64) {
	var previousTime int64
	for index := range tenureCount {
		holderChange := p.tenures[index].holderChange
		if holderChange.Index == boundaryIndex {
			previousTime = holderChange.Time
		}
		if holderChange.Output.Action == ActionAnnulled {
			previousTime = 0
			continue
		}
		isReturn := index >= 2 && holderChange.Output.Action.IsTransfer() &&
			p.tenures[index-2].holderChange.Output.Holder == holderChange.Output.Holder
		claimedTime := p.getClaimedTime(holderChange)
		earliestTime = computeEarliestTime(claimedTime, holderChange.limitTime(claimedTime), previousTime, isReturn)
		previousTime = cmp.Or(p.findLastMoveTime(&p.tenures[index]), previousTime)
	}
	return max(earliestTime, 0)
}

// findLastMoveTime returns the time of the tenure's last move whose time is known, or 0. It ignores late movements and
// corrections to a later time, with which a former holder could otherwise block the moves of a later one.
func (p *Projection) findLastMoveTime(current *tenure) (last int64) {
	holderChange := current.holderChange
	sentTime := holderChange.Operation.Event.Time.UnixMilli
	if holderChange.Output.Action == ActionAccepted {
		sentTime = cmp.Or(sentTime, p.getRecord(holderChange.Output.Reference).Operation.Event.Time.UnixMilli)
	}
	if sentTime != 0 {
		last = holderChange.limitTime(min(sentTime, p.getClaimedTime(holderChange)))
	}
	for _, movement := range current.movements {
		if movement.IsEffective && movement.GetEndingTransferIndex() == 0 {
			last = max(last, min(movement.GetEffectiveTime(), movement.limitTime(movement.Operation.Event.Time.UnixMilli)))
		}
	}
	return last
}
