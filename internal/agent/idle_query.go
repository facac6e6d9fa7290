package agent

import (
	"slices"
	"time"

	"github.com/nerova-freight/ledger/internal/agent/wire"
)

// idleQueryInterval is the least time between two queries of a participant.
const idleQueryInterval = 200 * time.Millisecond

// idleAnswer is a voter's wire.IdleSlot for the query that was sent at askedAt.
type idleAnswer struct {
	wire.IdleSlot
	askedAt time.Duration
}

// idleQuery gives a participant, which sees no proposals, its Status.IdleAt. The ID of a query is its time, offset by
// the Core's incarnation.
type idleQuery struct {
	isRequested bool
	nextAt      time.Duration
	// answers holds the last one of each member.
	answers []idleAnswer
}

// RequestIdleTime makes a participant ask the voters for a Status.IdleAt that follows the call. The query may be lost.
func (c *Core) RequestIdleTime() {
	if c.epoch != nil && c.epoch.participant != nil {
		c.epoch.participant.idleQuery.isRequested = true
	}
}

// RequestIdleTime calls Core.RequestIdleTime.
func (r *Runner) RequestIdleTime() { r.enqueueCall(func(time.Duration) { r.core.RequestIdleTime() }) }

func (p *participant) sendIdleQuery() {
	if query := &p.idleQuery; query.isRequested && p.pollDeadline(query.nextAt) {
		query.isRequested, query.nextAt = false, p.now+idleQueryInterval
		p.group.broadcast(wire.KindIdleQuery, wire.IdleSlot{QueryID: p.incarnation + uint64(p.now)}.Encode())
	}
}

func (p *participant) receiveIdleSlot(sender *peer, body []byte) error {
	idle, err := wire.DecodeIdleSlot(body)
	if askedAt := idle.QueryID - p.incarnation; err == nil && askedAt <= uint64(p.now) {
		p.idleQuery.answers[sender.index] = idleAnswer{idle, time.Duration(askedAt)}
	}
	return err
}

// getConfirmedIdleTime returns the latest time for which more than f voters have named a slot that is applied, or 0.
func (p *participant) getConfirmedIdleTime() time.Duration {
	wallTime, times := p.options.GetWallTime(), make([]time.Duration, p.config.FaultCount+1)
	for _, answer := range p.idleQuery.answers {
		if answer.Slot <= p.weaver.applied.Slot {
			times = append(times, p.getEarliestBlockTime(wallTime, answer.askedAt, answer.Time))
		}
	}
	slices.Sort(times)
	return times[len(times)-1-p.config.FaultCount]
}
