package paxos

import (
	"slices"

	"github.com/nerova-freight/ledger/consensus/local"
)

// election is a candidate's phase 1.
type election struct {
	reports map[local.ReplicaID]*report
	// recovered holds the reported value with the highest ballot for each slot above the commit index.
	recovered []local.Entry
}

// report tracks the pages of one acceptor's promise.
type report struct {
	// receivedIndex is the last slot that the pages so far cover.
	receivedIndex uint64
	isComplete    bool
}

func (e *engine) Campaign() {
	if e.leadership != nil || !e.config.Membership.IsVoter(e.config.ID) {
		return
	}
	e.saveHardState(local.HardState{Term: e.getBallot() + 1, Vote: e.config.ID})
	e.election = &election{reports: map[local.ReplicaID]*report{}}
	e.sendFirstPrepares()
}

// sendFirstPrepares starts phase 1 with each voter that has not been asked.
func (e *engine) sendFirstPrepares() {
	for _, id := range e.config.Membership.ListReplicas() {
		if e.config.Membership.IsVoter(id) && e.election.reports[id] == nil {
			e.election.reports[id] = &report{}
			e.sendMessage(id, local.MessageVoteRequest, header{index: e.config.CommitIndex}, nil)
		}
	}
}

func (e *engine) handlePromise(message local.Message, promise header) error {
	acceptorReport := e.election.reports[message.From]
	if acceptorReport == nil {
		return nil
	}
	if message.From == e.config.ID {
		acceptorReport.isComplete = true
		return e.finishElection()
	}
	previousCommitIndex := e.config.CommitIndex
	if promise.index <= promise.commitIndex && e.hasSlot(promise.index, promise.ballot) {
		e.advanceCommitIndex(promise.index)
	}
	if promise.index > max(acceptorReport.receivedIndex, e.config.CommitIndex) {
		// The acceptor has trimmed chosen values that this log may lack.
		e.sendMessage(message.From, local.MessageVoteRequest, header{isGap: true}, nil)
		return nil
	}
	if err := e.recoverValues(message.Entries, promise.commitIndex); err != nil {
		return err
	}
	lastIndex := promise.index + uint64(len(message.Entries))
	isNewPage := lastIndex > acceptorReport.receivedIndex
	acceptorReport.receivedIndex = max(acceptorReport.receivedIndex, lastIndex)
	if nextPage := max(acceptorReport.receivedIndex, e.config.CommitIndex); nextPage >= promise.endIndex {
		acceptorReport.isComplete = true
	} else if isNewPage {
		e.sendMessage(message.From, local.MessageVoteRequest, header{index: nextPage}, nil)
	}
	if e.config.CommitIndex > previousCommitIndex {
		// The learned slots can change the membership, which the host reports only after this call.
		// The promises are counted when this replica's own arrives again.
		e.sendMessage(e.config.ID, local.MessageVoteRequest, header{index: e.config.CommitIndex}, nil)
		return nil
	}
	return e.finishElection()
}

// recoverValues learns the entries through chosenIndex and merges the others into recovered.
func (e *engine) recoverValues(entries []local.Entry, chosenIndex uint64) error {
	_, entries = splitEntries(entries, e.config.CommitIndex)
	chosen, accepted := splitEntries(entries, chosenIndex)
	if len(chosen) > 0 && chosen[0].Index == e.config.CommitIndex+1 {
		if err := e.storeEntries(chosen, true); err != nil {
			return err
		}
		e.advanceCommitIndex(chosen[len(chosen)-1].Index)
	} else {
		accepted = entries
	}
	_, recovered := splitEntries(e.election.recovered, e.config.CommitIndex)
	for _, entry := range accepted {
		if slot := entry.Index - e.config.CommitIndex - 1; slot == uint64(len(recovered)) {
			recovered = append(recovered, entry)
		} else if entry.Term > recovered[slot].Term {
			recovered[slot] = entry
		}
	}
	e.election.recovered = recovered
	return nil
}

// finishElection starts leading once a quorum, this replica included, has reported all its values.
func (e *engine) finishElection() error {
	hasPromised := func(id local.ReplicaID) bool {
		acceptorReport := e.election.reports[id]
		return acceptorReport != nil && acceptorReport.isComplete
	}
	if !hasPromised(e.config.ID) || !e.config.Membership.HasQuorum(hasPromised) ||
		!e.host.IsElectionQuorum(hasPromised) {
		return nil
	}
	ownEntries, err := e.readLog(e.config.CommitIndex + 1)
	if err != nil {
		return err
	}
	if err := e.recoverValues(ownEntries, 0); err != nil {
		return err
	}
	openingIndex := e.config.CommitIndex + uint64(len(e.election.recovered)) + 1
	proposals := append(slices.Clip(e.election.recovered), local.Entry{Index: openingIndex, Kind: local.EntryNoop})
	for i := range proposals {
		proposals[i].Term = e.getBallot()
	}
	e.election, e.leadership = nil, &leadership{openingIndex: openingIndex}
	e.updateAcceptors(e.config.CommitIndex + 1)
	return e.proposeEntries(proposals)
}
