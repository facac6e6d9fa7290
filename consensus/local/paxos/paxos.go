// Package paxos is a local engine that implements Multi-Paxos with a stable leader.
//
// Each log index is a slot with its own instance of Paxos, and a term is a ballot. One phase 1
// (election.go) covers every slot above the candidate's commit index: promises report the accepted
// values, and the winner proposes again, under its own ballot, the value with the highest ballot in
// each slot. It then proposes an opening no-op, and pipelines phase 2 (leader.go, acceptor.go).
//
// Acceptors accept in slot order, so no log has a gap. Unlike in Raft, a value's ballot differs
// between replicas and changes over time, an acceptor keeps its older values above the slots that a
// new leader has overwritten, and safety does not depend on which candidate wins. A deposed leader's
// value can therefore be chosen after its successor's.
//
// One invariant shortens catch-up. If a replica has committed slot i and stores it with ballot b,
// then all slots through i were chosen in ballots up to b. Any replica that also stores slot i with
// ballot b got that prefix from the leader of b or a later one, so it holds only chosen values there.
package paxos

import (
	"fmt"
	"math"
	"slices"

	"github.com/nerova-freight/ledger/consensus/local"
)

// Factory creates Multi-Paxos engines.
var Factory = local.Factory{Name: "paxos", New: newEngine, HasIndependentSlots: true}

type engine struct {
	// config holds the current hard state, commit index and membership.
	config local.Config
	host   local.Host
	// acceptedIndex is the end of the prefix whose slots are committed or accepted in the current ballot.
	acceptedIndex uint64
	// At most one of election and leadership is set.
	election   *election
	leadership *leadership
}

func newEngine(config local.Config) (local.Engine, error) {
	e := &engine{config: config, host: config.Host, acceptedIndex: config.CommitIndex}
	lastIndex := e.host.GetLastIndex()
	if config.ID == 0 || config.CommitIndex+1 < e.host.GetFirstIndex() || config.CommitIndex > lastIndex {
		return nil, fmt.Errorf("create paxos replica %d: expected a non-zero ID and CommitIndex %d within [%d, %d]",
			config.ID, config.CommitIndex, e.host.GetFirstIndex()-1, lastIndex)
	}
	for index := config.CommitIndex + 1; index <= lastIndex; index++ {
		if e.host.GetTerm(index) == e.getBallot() {
			e.acceptedIndex = index
		}
	}
	return e, nil
}

func (e *engine) Receive(message local.Message) error {
	fields, err := decodeHeader(message)
	if err != nil || message.Term < e.getBallot() {
		return err
	}
	switch message.Kind {
	case local.MessageVoteRequest:
		return e.handlePrepare(message.From, message.Term, fields)
	case local.MessageAppend:
		return e.handleAccept(message, fields)
	}
	// A reply repeats the ballot of its request, so one with another ballot is not for this engine.
	if message.Term == e.getBallot() && message.Kind == local.MessageVote && e.election != nil {
		return e.handlePromise(message, fields)
	}
	if message.Term == e.getBallot() && message.Kind == local.MessageAppendReply && e.leadership != nil {
		return e.handleAccepted(message.From, fields)
	}
	return nil
}

func (e *engine) Follow(_ local.ReplicaID, term, commitIndex uint64) {
	if term > e.getBallot() {
		e.saveHardState(local.HardState{Term: term})
	}
	e.election = nil
	e.advanceCommitIndex(commitIndex)
}

func (e *engine) SetMembership(membership local.Membership) {
	e.config.Membership = membership
	switch {
	case !membership.IsVoter(e.config.ID):
		e.election, e.leadership = nil, nil
	case e.election != nil:
		e.sendFirstPrepares()
	case e.leadership != nil:
		for _, added := range e.updateAcceptors(e.host.GetLastIndex() + 1) {
			e.Retransmit(added)
		}
		e.commitChosenSlots()
	}
}

func (e *engine) GetStatus() local.Status {
	return local.Status{IsLeader: e.leadership != nil, CommitIndex: e.config.CommitIndex}
}

func (e *engine) getBallot() uint64 { return e.config.HardState.Term }

// saveHardState records a promise. A higher ballot ends any election or leadership.
func (e *engine) saveHardState(state local.HardState) {
	if state == e.config.HardState {
		return
	}
	if state.Term > e.getBallot() {
		e.election, e.leadership = nil, nil
		e.acceptedIndex = e.config.CommitIndex
	}
	e.config.HardState = state
	e.host.SaveHardState(state)
}

func (e *engine) advanceCommitIndex(index uint64) {
	e.config.CommitIndex = max(e.config.CommitIndex, index)
	e.acceptedIndex = max(e.acceptedIndex, index)
}

// getSlotBallot returns the ballot stored at index, or 0 if the log does not cover index.
func (e *engine) getSlotBallot(index uint64) uint64 {
	if index+1 < e.host.GetFirstIndex() || index > e.host.GetLastIndex() {
		return 0
	}
	return e.host.GetTerm(index)
}

// hasSlot reports whether the log stores index with ballot.
func (e *engine) hasSlot(index, ballot uint64) bool {
	return ballot != 0 && e.getSlotBallot(index) == ballot
}

// readLog returns all entries from start on.
func (e *engine) readLog(start uint64) ([]local.Entry, error) {
	var entries []local.Entry
	for end := e.host.GetLastIndex() + 1; start < end; {
		page, err := e.host.ReadEntries(start, end, math.MaxInt32)
		if err != nil {
			return nil, err
		}
		entries, start = append(entries, page...), start+uint64(len(page))
	}
	return entries, nil
}

// storeEntries overwrites the slots of entries. With keepsSuffix it retains the later slots, whose
// values may be chosen.
func (e *engine) storeEntries(entries []local.Entry, keepsSuffix bool) error {
	for len(entries) > 0 && e.hasSlot(entries[0].Index, entries[0].Term) {
		entries = entries[1:]
	}
	if len(entries) == 0 {
		return nil
	}
	if keepsSuffix {
		suffix, err := e.readLog(entries[len(entries)-1].Index + 1)
		if err != nil {
			return err
		}
		entries = append(slices.Clip(entries), suffix...)
	}
	e.host.Append(entries)
	return nil
}

// splitEntries returns the entries up to and including index, and those after it.
func splitEntries(entries []local.Entry, index uint64) (prefix, suffix []local.Entry) {
	if len(entries) == 0 || index < entries[0].Index {
		return nil, entries
	}
	count := min(index-entries[0].Index+1, uint64(len(entries)))
	return entries[:count], entries[count:]
}

func (e *engine) sendMessage(to local.ReplicaID, kind local.MessageKind, fields header, entries []local.Entry) {
	e.host.Send(local.Message{
		From: e.config.ID, To: to, Kind: kind, Term: e.getBallot(), Header: fields.encode(), Entries: entries,
	})
}
