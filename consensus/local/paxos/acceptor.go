package paxos

import (
	"fmt"

	"github.com/nerova-freight/ledger/consensus/local"
)

// handlePrepare promises ballot to the first candidate that asks for it, which makes ballots unique,
// and reports one page of accepted values.
func (e *engine) handlePrepare(candidate local.ReplicaID, ballot uint64, prepare header) error {
	if vote := e.config.HardState.Vote; ballot == e.getBallot() && vote != 0 && vote != candidate {
		return nil
	}
	e.saveHardState(local.HardState{Term: ballot, Vote: candidate})
	if prepare.isGap {
		e.host.SendSnapshot(candidate)
		return nil
	}
	lastIndex := e.host.GetLastIndex()
	promise := header{
		index:       max(prepare.index, e.host.GetFirstIndex()-1),
		commitIndex: e.config.CommitIndex,
		endIndex:    lastIndex,
	}
	promise.ballot = e.getSlotBallot(promise.index)
	var entries []local.Entry
	// A candidate reads its own values from its log.
	if candidate != e.config.ID && promise.index < lastIndex {
		var err error
		if entries, err = e.host.ReadEntries(promise.index+1, lastIndex+1, e.config.MaxMessageBytes); err != nil {
			return err
		}
	}
	e.sendMessage(candidate, local.MessageVote, promise, entries)
	return nil
}

// handleAccept stores the leader's entries if they continue the accepted prefix. Those with an older
// ballot are chosen values that this replica has yet to learn.
func (e *engine) handleAccept(message local.Message, accept header) error {
	if e.leadership != nil && message.Term == e.getBallot() {
		return fmt.Errorf(
			"replica %d sent an accept for ballot %d, which replica %d leads",
			message.From,
			message.Term,
			e.config.ID,
		)
	}
	e.Follow(message.From, message.Term, 0)
	isGap := accept.index > e.acceptedIndex && !e.hasSlot(accept.index, accept.ballot)
	if !isGap {
		lastIndex := accept.index + uint64(len(message.Entries))
		_, entries := splitEntries(message.Entries, e.acceptedIndex)
		// The leader's phase 1 proved that no older value at or after its opening no-op is chosen.
		if err := e.storeEntries(entries, lastIndex < accept.endIndex); err != nil {
			return err
		}
		e.acceptedIndex = max(e.acceptedIndex, lastIndex)
	}
	e.advanceCommitIndex(min(accept.commitIndex, e.acceptedIndex))
	accepted := header{
		index:       e.acceptedIndex,
		ballot:      e.getSlotBallot(e.acceptedIndex),
		rewindCount: accept.rewindCount,
		isGap:       isGap,
	}
	e.sendMessage(message.From, local.MessageAppendReply, accepted, nil)
	return nil
}
