package stage

import "time"

// slotCount is the number of recent slots whose times a leader keeps. A vote that is later than that is not measured.
const slotCount = 1024

// Vote describes a message of the global engine.
type Vote struct {
	Slot uint64
	// IsProposal marks the proposer's vote of the first round.
	IsProposal, IsSecondRound bool
}

// slotTimes holds the times at which this company passed the steps of one slot. A step that it has not passed is zero.
type slotTimes struct {
	slot                  uint64
	first, second         voteTimes
	decideTime, wovenTime time.Time
	isProposer            bool
}

type voteTimes struct{ castTime, sendTime time.Time }

func (s *slotTimes) getRound(vote Vote) *voteTimes {
	if vote.IsSecondRound {
		return &s.second
	}
	return &s.first
}

// slotTable is a ring of the recent slots. Only this company's own steps add a slot, so no peer can evict one.
type slotTable struct {
	ring                 []slotTimes
	votedSlot, wovenSlot uint64
	// peerSlots holds the slot of each voter's last measured vote, so that a repeated vote does not count.
	peerSlots map[string]uint64
}

func (t *slotTable) findSlot(slot uint64) *slotTimes {
	if t.ring == nil || t.ring[slot%slotCount].slot != slot {
		return nil
	}
	return &t.ring[slot%slotCount]
}

func (t *slotTable) addSlot(slot uint64) *slotTimes {
	if t.ring == nil {
		t.ring, t.peerSlots = make([]slotTimes, slotCount), map[string]uint64{}
	}
	if t.findSlot(slot) == nil {
		t.ring[slot%slotCount] = slotTimes{slot: slot}
	}
	return t.findSlot(slot)
}

func (t *slotTable) markWoven(now time.Time, wovenSlot uint64) {
	for slot := wovenSlot; slot > t.wovenSlot && slot+slotCount > wovenSlot; slot-- {
		t.addSlot(slot).wovenTime = now
	}
	t.wovenSlot = max(t.wovenSlot, wovenSlot)
}

// appendPoints appends the ends of the stages between Apply and Execution.
func (t *slotTable) appendPoints(points []point, slot uint64) []point {
	times := t.findSlot(slot)
	switch {
	case times == nil:
		return append(points, point{stage: Ordering})
	case times.decideTime.IsZero():
		return append(points, point{Ordering, times.wovenTime})
	case times.first.castTime.IsZero():
		points = append(points, point{Ordering, times.decideTime})
	default:
		points = times.appendRounds(points)
	}
	return append(points, point{WeaveCommit, times.wovenTime})
}

func (s *slotTimes) appendRounds(points []point) []point {
	hasSecondRound, exchangeEnd := !s.second.castTime.IsZero(), s.decideTime
	if hasSecondRound {
		exchangeEnd = s.second.castTime
	}
	if s.isProposer {
		points = append(points, point{OwnProposal, s.first.sendTime}, point{ProposalExchange, exchangeEnd})
	} else {
		points = append(points, point{Proposal, s.first.castTime}, point{VoteCommit, s.first.sendTime},
			point{VoteExchange, exchangeEnd})
	}
	if hasSecondRound {
		points = append(points, point{SecondVoteCommit, s.second.sendTime}, point{SecondVoteExchange, s.decideTime})
	}
	return points
}

// HandleVoteCast reports that the engine has produced vote. A vote in a later view replaces the earlier ones.
func (t *Tracker) HandleVoteCast(vote Vote) {
	t.updateLeader(func(leader *leaderState, now time.Time) {
		times := leader.slots.addSlot(vote.Slot)
		if !vote.IsSecondRound {
			times.second, times.isProposer = voteTimes{}, vote.IsProposal
			leader.slots.votedSlot = max(leader.slots.votedSlot, vote.Slot)
		}
		*times.getRound(vote) = voteTimes{castTime: now}
	})
}

// HandleVoteSent reports that vote leaves for the other companies.
func (t *Tracker) HandleVoteSent(vote Vote) {
	t.updateLeader(func(leader *leaderState, now time.Time) {
		if times := leader.slots.findSlot(vote.Slot); times != nil && !times.getRound(vote).castTime.IsZero() {
			times.getRound(vote).sendTime = now
			if vote.IsProposal {
				t.observer.ObserveStep(ProposalCommit, now.Sub(times.first.castTime))
			}
		}
	})
}

// HandleDecision reports that the engine has decided slot.
func (t *Tracker) HandleDecision(slot uint64) {
	t.updateLeader(func(leader *leaderState, now time.Time) { leader.slots.addSlot(slot).decideTime = now })
}

// HandlePeerVote reports that vote has arrived from the voter called peer. One that precedes its proposal has no delay.
func (t *Tracker) HandlePeerVote(peer string, vote Vote) {
	if vote.IsProposal || vote.IsSecondRound {
		return
	}
	t.updateLeader(func(leader *leaderState, now time.Time) {
		slots, delay := &leader.slots, time.Duration(0)
		if slots.votedSlot == 0 || vote.Slot <= slots.peerSlots[peer] || vote.Slot > slots.votedSlot+slotCount {
			return
		}
		if vote.Slot <= slots.votedSlot {
			times := slots.findSlot(vote.Slot)
			if times == nil || times.first.castTime.IsZero() {
				return
			}
			if delay = now.Sub(times.first.castTime); times.isProposer && !times.first.sendTime.IsZero() {
				delay = now.Sub(times.first.sendTime)
			}
		}
		slots.peerSlots[peer] = vote.Slot
		t.observer.ObserveVoteDelay(peer, delay)
	})
}
