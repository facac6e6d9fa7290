package paxos

import (
	"slices"

	"github.com/nerova-freight/ledger/consensus/local"
)

// maxInflightMessages bounds the unacknowledged accepts for one acceptor.
const maxInflightMessages = 1024

// leadership is a leader's phase 2.
type leadership struct {
	// openingIndex is the slot of the no-op that follows the values recovered in phase 1.
	openingIndex uint64
	// acceptors lists every replica, learners and the leader included, sorted by id.
	acceptors []*progress
}

// progress is what the leader knows of one acceptor.
type progress struct {
	id                    local.ReplicaID
	matchIndex, nextIndex uint64
	// rewindCount is the number of times that nextIndex was moved back. One gap causes a refusal of
	// every accept in flight, and only the first has the current count.
	rewindCount     uint64
	inflight        []inflightAccept
	inflightBytes   int
	hasSentSnapshot bool
}

type inflightAccept struct {
	lastIndex uint64
	byteCount int
}

func (l *leadership) findAcceptor(id local.ReplicaID) *progress {
	if index := slices.IndexFunc(l.acceptors, func(acceptor *progress) bool { return acceptor.id == id }); index >= 0 {
		return l.acceptors[index]
	}
	return nil
}

// updateAcceptors makes the acceptors match the membership, and returns those that it added.
func (e *engine) updateAcceptors(nextIndex uint64) (added []local.ReplicaID) {
	var acceptors []*progress
	for _, id := range e.config.Membership.ListReplicas() {
		acceptor := e.leadership.findAcceptor(id)
		if acceptor == nil {
			acceptor, added = &progress{id: id, nextIndex: nextIndex}, append(added, id)
		}
		acceptors = append(acceptors, acceptor)
	}
	e.leadership.acceptors = acceptors
	return added
}

func (e *engine) Propose(kind local.EntryKind, data []byte) error {
	if e.leadership == nil {
		return local.ErrNotLeader
	}
	return e.proposeEntries(
		[]local.Entry{{Index: e.host.GetLastIndex() + 1, Term: e.getBallot(), Kind: kind, Data: data}},
	)
}

// proposeEntries accepts entries locally and sends them without waiting for the local sync.
func (e *engine) proposeEntries(entries []local.Entry) error {
	e.host.Append(entries)
	e.acceptedIndex = entries[len(entries)-1].Index
	for _, acceptor := range e.leadership.acceptors {
		switch {
		case acceptor.id == e.config.ID:
			e.sendMessage(
				acceptor.id,
				local.MessageAppendReply,
				header{index: e.acceptedIndex, ballot: e.getBallot()},
				nil,
			)
		case acceptor.nextIndex == e.acceptedIndex && e.hasWindow(acceptor) && len(entries) == 1:
			e.sendAccept(acceptor, entries)
		default:
			if err := e.sendPendingEntries(acceptor); err != nil {
				return err
			}
		}
	}
	return nil
}

func (e *engine) hasWindow(acceptor *progress) bool {
	return len(acceptor.inflight) == 0 ||
		len(acceptor.inflight) < maxInflightMessages && acceptor.inflightBytes < e.config.MaxInflightBytes
}

// sendPendingEntries sends the entries from acceptor.nextIndex on, as far as its window allows.
func (e *engine) sendPendingEntries(acceptor *progress) error {
	for acceptor.nextIndex <= e.acceptedIndex && e.hasWindow(acceptor) {
		if acceptor.nextIndex < e.host.GetFirstIndex() {
			if !acceptor.hasSentSnapshot {
				acceptor.hasSentSnapshot = true
				e.host.SendSnapshot(acceptor.id)
			}
			return nil
		}
		entries, err := e.host.ReadEntries(acceptor.nextIndex, e.acceptedIndex+1, e.config.MaxMessageBytes)
		if err != nil {
			return err
		}
		e.sendAccept(acceptor, entries)
	}
	return nil
}

// sendAccept sends entries, which start at acceptor.nextIndex. With none it is a probe.
func (e *engine) sendAccept(acceptor *progress, entries []local.Entry) {
	e.sendMessage(acceptor.id, local.MessageAppend, header{
		index: acceptor.nextIndex - 1, ballot: e.getSlotBallot(acceptor.nextIndex - 1),
		commitIndex: e.config.CommitIndex, endIndex: e.leadership.openingIndex, rewindCount: acceptor.rewindCount,
	}, entries)
	if len(entries) == 0 {
		return
	}
	acceptor.nextIndex += uint64(len(entries))
	sent := inflightAccept{lastIndex: acceptor.nextIndex - 1}
	for _, entry := range entries {
		sent.byteCount += len(entry.Data)
	}
	acceptor.inflight = append(acceptor.inflight, sent)
	acceptor.inflightBytes += sent.byteCount
}

// Retransmit sends only a probe, because the acceptor may merely be slow. Its reply either opens the
// window or names the slot from which to send again.
func (e *engine) Retransmit(to local.ReplicaID) {
	if e.leadership == nil || to == e.config.ID {
		return
	}
	if acceptor := e.leadership.findAcceptor(to); acceptor != nil && acceptor.matchIndex < e.acceptedIndex {
		acceptor.hasSentSnapshot = false
		e.sendAccept(acceptor, nil)
	}
}

func (e *engine) handleAccepted(from local.ReplicaID, accepted header) error {
	acceptor := e.leadership.findAcceptor(from)
	if acceptor == nil || accepted.index > e.acceptedIndex {
		return nil
	}
	if accepted.isGap && accepted.rewindCount == acceptor.rewindCount {
		acceptor.rewindCount++
		acceptor.nextIndex = accepted.index + 1
		acceptor.inflight, acceptor.inflightBytes = nil, 0
	}
	acceptor.nextIndex = max(acceptor.nextIndex, accepted.index+1)
	for len(acceptor.inflight) > 0 && acceptor.inflight[0].lastIndex <= accepted.index {
		acceptor.inflightBytes -= acceptor.inflight[0].byteCount
		acceptor.inflight = acceptor.inflight[1:]
	}
	// An acceptor keeps the ballot of a slot that it has committed. The host compares ballots at
	// the match index to detect a stale disk, so such a slot must not become the match index.
	if accepted.index > acceptor.matchIndex && e.hasSlot(accepted.index, accepted.ballot) {
		acceptor.matchIndex = accepted.index
		if accepted.index > e.config.CommitIndex {
			e.commitChosenSlots()
		}
	}
	if from == e.config.ID {
		return nil
	}
	return e.sendPendingEntries(acceptor)
}

// commitChosenSlots commits the slots that a quorum has accepted. It waits for the opening no-op, so
// that a commit index in this ballot covers every value that was chosen earlier.
func (e *engine) commitChosenSlots() {
	if index := e.config.Membership.GetQuorumIndex(e.GetMatchIndex); index >= e.leadership.openingIndex {
		e.advanceCommitIndex(index)
	}
}

func (e *engine) GetMatchIndex(id local.ReplicaID) uint64 {
	if e.leadership != nil {
		if acceptor := e.leadership.findAcceptor(id); acceptor != nil {
			return acceptor.matchIndex
		}
	}
	return 0
}
