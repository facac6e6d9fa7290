package agent

import (
	"slices"
	"time"

	"github.com/nerova-freight/ledger/internal/agent/wire"
)

const (
	// idleQueryInterval is the least time between two queries of a participant.
	idleQueryInterval = 200 * time.Millisecond
	// idleAnswerTimeout is how long f + 1 voters have to answer before a repeated query also goes to f others.
	idleAnswerTimeout = 800 * time.Millisecond
)

// idleAnswer is a voter's wire.IdleSlot for the query that was sent at askedAt.
type idleAnswer struct {
	wire.IdleSlot
	askedAt time.Duration
}

// idleQuery gives a participant, which sees no proposals, its Status.IdleAt. The ID of a query is its time, offset by
// the Core's incarnation.
type idleQuery struct {
	isRequested bool
	// askedAt is the time of the last query, and unconfirmedAt that of the first one after the last confirmed one.
	askedAt, unconfirmedAt time.Duration
	// sent holds the time of the last query that each member was sent.
	sent []time.Duration
	// These hold each member's first answer whose slot is not applied, and its last one whose slot is. In a busy
	// consortium, a later answer need not be applied before the next arrives.
	awaited, applied []idleAnswer
}

// RequestIdleTime asks the voters for a Status.IdleAt, or a Status.ClockCheckedAt, that follows now. The request may be
// lost.
func (c *Core) RequestIdleTime(now time.Duration) {
	switch e := c.epoch; {
	case e == nil:
	case e.participant != nil:
		e.participant.idleQuery.isRequested = true
	default:
		e.floors.readUntil, e.floors.polledUntil = now+pollDuration, now+pollDuration
	}
}

// RequestIdleTime calls Core.RequestIdleTime.
func (r *Runner) RequestIdleTime() { r.enqueueCall(r.core.RequestIdleTime) }

// advanceIdleQuery takes the answers whose slots are applied, and sends a requested query. A voter that is dialed
// for the query gets it after the handshake.
func (p *participant) advanceIdleQuery() {
	for index, answer := range p.idleQuery.awaited {
		if answer.askedAt != 0 && answer.Slot <= p.weaver.applied.Slot {
			p.idleQuery.applied[index], p.idleQuery.awaited[index] = answer, idleAnswer{}
		}
	}
	query := &p.idleQuery
	if query.isRequested && p.pollDeadline(query.askedAt+idleQueryInterval) {
		// A caller that still waits repeats its request within a second.
		if p.getConfirmedIdleTime() >= query.unconfirmedAt || p.now > query.askedAt+2*idleAnswerTimeout {
			query.unconfirmedAt = p.now
		}
		query.isRequested, query.askedAt = false, p.now
		p.connections.dialWitnesses()
		if p.now >= query.unconfirmedAt+idleAnswerTimeout {
			p.connections.dialFirst(2*p.config.FaultCount+1, witnessLingerTime)
		}
	}
	for _, voter := range p.group.others {
		if voter.isConnected && query.sent[voter.index] != query.askedAt && p.now < query.askedAt+idleAnswerTimeout {
			query.sent[voter.index] = query.askedAt
			p.group.send(voter, wire.KindIdleQuery, wire.IdleSlot{QueryID: p.incarnation + uint64(query.askedAt)}.Encode())
		}
	}
}

func (p *participant) receiveIdleSlot(sender *peer, body []byte) error {
	idle, err := wire.DecodeIdleSlot(body)
	askedAt, awaited := idle.QueryID-p.incarnation, &p.idleQuery.awaited[sender.index]
	if err == nil && askedAt <= uint64(p.now) && (awaited.askedAt == 0 || idle.Slot <= awaited.Slot) {
		*awaited = idleAnswer{idle, time.Duration(askedAt)}
	}
	return err
}

// getConfirmedIdleTime returns the latest time for which more than f voters have named a slot that is applied, or 0.
func (p *participant) getConfirmedIdleTime() time.Duration {
	wallTime, times := p.options.GetWallTime(), make([]time.Duration, p.config.FaultCount+1)
	for _, answer := range p.idleQuery.applied {
		times = append(times, min(answer.askedAt, p.convertWallTime(wallTime, answer.Time)))
	}
	slices.Sort(times)
	return times[len(times)-1-p.config.FaultCount]
}
