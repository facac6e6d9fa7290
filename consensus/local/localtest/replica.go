package localtest

import (
	"slices"

	"github.com/nerova-freight/ledger/consensus/local"
)

// The limits are small, so that short logs need several messages.
const (
	maxMessageBytes  = 24
	maxInflightBytes = 96
)

// replica is one engine with its host. It implements local.Host.
type replica struct {
	cluster *cluster
	id      local.ReplicaID
	// engine is nil while the replica is down.
	engine      local.Engine
	commitIndex uint64

	current, durable disk
	// unsyncedCalls holds the effects of each engine call since the last sync.
	unsyncedCalls []unsyncedCall
	heldPackets   []packet

	// campaignPosition is the highest position at the start of the last campaign.
	campaignPosition position
	isLeader         bool
	// electionIndex is the leader's last index right after its election.
	electionIndex uint64
	// changeIndex is the index of the leader's last membership entry.
	changeIndex uint64
}

type unsyncedCall struct {
	disk        disk
	heldPackets []packet
}

func (r *replica) GetFirstIndex() uint64 { return r.current.trimPoint.index + 1 }

func (r *replica) GetLastIndex() uint64 { return r.current.getLastIndex() }

func (r *replica) GetTerm(index uint64) uint64 {
	require(index+1 >= r.GetFirstIndex() && index <= r.GetLastIndex(),
		"replica %d calls GetTerm(%d) on log [%d, %d]", r.id, index, r.GetFirstIndex(), r.GetLastIndex())
	return r.current.getTerm(index)
}

func (r *replica) ReadEntries(start, end uint64, maxBytes int) ([]local.Entry, error) {
	require(start >= r.GetFirstIndex() && start < end && end <= r.GetLastIndex()+1,
		"replica %d calls ReadEntries(%d, %d) on log [%d, %d]", r.id, start, end, r.GetFirstIndex(), r.GetLastIndex())
	var entries []local.Entry
	for index := start; index < end; index++ {
		entry := r.current.getEntry(index)
		if maxBytes -= len(entry.Data); maxBytes < 0 && index > start {
			break
		}
		entries = append(entries, entry)
	}
	return entries, nil
}

func (r *replica) Append(entries []local.Entry) {
	require(len(entries) > 0, "replica %d calls Append with no entries", r.id)
	firstIndex := entries[0].Index
	require(
		firstIndex > r.commitIndex && firstIndex <= r.GetLastIndex()+1,
		"replica %d appends at index %d with commit index %d and last index %d",
		r.id,
		firstIndex,
		r.commitIndex,
		r.GetLastIndex(),
	)
	checkConsecutive(r.id, entries)
	r.current.entries = slices.Concat(r.current.entries[:firstIndex-r.GetFirstIndex()], entries)
}

func checkConsecutive(id local.ReplicaID, entries []local.Entry) {
	for i, entry := range entries {
		require(
			entry.Index == entries[0].Index+uint64(i),
			"replica %d lists index %d as entry %d from index %d",
			id,
			entry.Index,
			i,
			entries[0].Index,
		)
	}
}

func (r *replica) SaveHardState(state local.HardState) {
	saved := r.current.hardState
	require(state.Term > saved.Term || state.Term == saved.Term && (saved.Vote == 0 || saved.Vote == state.Vote),
		"replica %d replaces hard state %+v with %+v", r.id, saved, state)
	r.current.hardState = state
}

func (r *replica) Send(message local.Message) {
	require(
		message.From == r.id && message.To != 0,
		"replica %d sends a message from %d to %d",
		r.id,
		message.From,
		message.To,
	)
	checkConsecutive(r.id, message.Entries)
	if message.Kind == local.MessageAppend && len(message.Entries) > 1 {
		require(
			countDataBytes(message.Entries) <= maxMessageBytes,
			"replica %d sends an append of %d bytes, MaxMessageBytes is %d",
			r.id,
			countDataBytes(message.Entries),
			maxMessageBytes,
		)
	}
	if message.Kind == local.MessageVote {
		require(
			r.current.hardState == local.HardState{Term: message.Term, Vote: message.To},
			"replica %d votes for %d in term %d with hard state %+v",
			r.id,
			message.To,
			message.Term,
			r.current.hardState,
		)
	}
	sent := packet{Message: message, position: r.campaignPosition, configuration: r.current.configuration}
	if message.Kind == local.MessageVote || message.Kind == local.MessageAppendReply {
		r.heldPackets = append(r.heldPackets, sent)
	} else {
		r.cluster.sendPacket(sent)
	}
}

func countDataBytes(entries []local.Entry) (byteCount int) {
	for _, entry := range entries {
		byteCount += len(entry.Data)
	}
	return byteCount
}

func (r *replica) SendSnapshot(to local.ReplicaID) {
	sent := r.createPacket(to, packetSnapshot)
	sent.position = r.current.trimPoint
	if !r.isLeader {
		sent.kind = packetVoterSnapshot
	}
	r.cluster.sendPacket(sent)
}

func (r *replica) IsElectionQuorum(hasVoted func(local.ReplicaID) bool) bool {
	return r.current.configuration.HasQuorumWithMargin(r.cluster.electionMargin, hasVoted)
}

func (r *replica) createPacket(to local.ReplicaID, kind packetKind) packet {
	return packet{
		Message: local.Message{From: r.id, To: to, Term: r.current.hardState.Term},
		kind:    kind, configuration: r.current.configuration,
	}
}

// restartEngine replaces the engine with a follower that starts from the current disk.
func (r *replica) restartEngine() {
	r.commitIndex, r.isLeader = max(r.commitIndex, r.current.commitIndex), false
	r.callEngine(func() {
		engine, err := r.cluster.factory.New(local.Config{
			ID:               r.id,
			Host:             r,
			HardState:        r.current.hardState,
			CommitIndex:      r.commitIndex,
			Membership:       r.current.configuration.Membership,
			MaxMessageBytes:  maxMessageBytes,
			MaxInflightBytes: maxInflightBytes,
		})
		require(err == nil, "create replica %d: %v", r.id, err)
		require(!engine.GetStatus().IsLeader, "replica %d starts as a leader", r.id)
		r.engine = engine
	})
}

// crash stops the replica and drops its unsynced writes.
func (r *replica) crash() {
	r.engine, r.isLeader = nil, false
	r.commitIndex = 0
	r.current, r.unsyncedCalls = r.durable, nil
}

// syncCalls makes the first callCount unsynced calls durable and releases their replies.
func (r *replica) syncCalls(callCount int) {
	for _, call := range r.unsyncedCalls[:callCount] {
		r.durable = call.disk
		for _, held := range call.heldPackets {
			r.cluster.sendPacket(held)
		}
	}
	r.unsyncedCalls = r.unsyncedCalls[callCount:]
}

// callEngine runs call, checks the engine's new status and applies what it has committed.
func (r *replica) callEngine(call func()) {
	call()
	for {
		status := r.engine.GetStatus()
		wasLeader := r.isLeader
		r.isLeader = status.IsLeader
		if r.isLeader && !wasLeader {
			r.electionIndex, r.changeIndex = r.GetLastIndex(), 0
			r.cluster.checkNewLeader(r)
		}
		require(
			status.CommitIndex >= r.commitIndex && status.CommitIndex <= r.GetLastIndex(),
			"replica %d moves its commit index from %d to %d with last index %d",
			r.id,
			r.commitIndex,
			status.CommitIndex,
			r.GetLastIndex(),
		)
		if status.CommitIndex == r.commitIndex {
			break
		}
		r.applyEntries(status.CommitIndex)
	}
	r.unsyncedCalls = append(r.unsyncedCalls, unsyncedCall{r.current, r.heldPackets})
	r.heldPackets = nil
}

func (r *replica) applyEntries(commitIndex uint64) {
	if r.isLeader {
		require(commitIndex >= r.electionIndex && r.GetTerm(commitIndex) == r.current.hardState.Term,
			"leader %d of term %d commits index %d of term %d, and held index %d at its election",
			r.id, r.current.hardState.Term, commitIndex, r.GetTerm(commitIndex), r.electionIndex)
	}
	entries := r.current.entries[r.commitIndex-r.current.trimPoint.index : commitIndex-r.current.trimPoint.index]
	r.commitIndex = commitIndex
	for _, entry := range entries {
		r.cluster.checkCommittedEntry(r, entry)
	}
	for _, entry := range entries {
		if entry.Kind != local.EntryMembership {
			continue
		}
		next := r.cluster.proposedConfigurations[string(entry.Data)]
		if next.version > r.current.configuration.version {
			r.current.configuration = next
			r.engine.SetMembership(next.Membership)
		}
	}
}

// adoptConfiguration switches a follower to a newer configuration that another replica has committed.
func (r *replica) adoptConfiguration(committed configuration) {
	if committed.version > r.current.configuration.version && !r.isLeader {
		r.current.configuration = committed
		r.restartEngine()
	}
}

func (r *replica) receivePacket(received packet) {
	if received.Term < r.current.hardState.Term {
		return
	}
	switch received.kind {
	case packetEngine:
		if received.Kind == local.MessageVoteRequest && !r.acceptsCandidate(received) {
			return
		}
		r.callEngine(func() {
			err := r.engine.Receive(received.Message)
			require(
				err == nil,
				"replica %d refuses a message of kind %d from replica %d: %v",
				r.id,
				received.Kind,
				received.From,
				err,
			)
		})
	case packetHeartbeat:
		r.checkMatchPosition(received)
		r.followLeader(received, min(received.position.index, received.commitIndex))
	case packetSnapshot:
		r.followLeader(received, 0)
		r.installSnapshot(received)
	case packetVoterSnapshot:
		if !r.isLeader && received.Term == r.current.hardState.Term {
			r.installSnapshot(received)
		}
	}
}

func (r *replica) acceptsCandidate(request packet) bool {
	return request.From == r.id || request.configuration.version >= r.current.configuration.version &&
		(r.cluster.allowsAnyCandidate || !request.position.isBefore(r.current.getHighestPosition()))
}

func (r *replica) checkMatchPosition(heartbeat packet) {
	match := heartbeat.position
	require(
		match.index <= r.commitIndex || r.current.hasPosition(match),
		"leader %d has match index %d with term %d for replica %d, whose log lacks it",
		heartbeat.From,
		match.index,
		match.term,
		r.id,
	)
}

func (r *replica) followLeader(received packet, commitIndex uint64) {
	r.callEngine(func() { r.engine.Follow(received.From, received.Term, commitIndex) })
	require(r.current.hardState.Term == received.Term && r.commitIndex >= commitIndex && !r.isLeader,
		"replica %d does not follow term %d to commit index %d", r.id, received.Term, commitIndex)
}

func (r *replica) installSnapshot(snapshot packet) {
	switch {
	case snapshot.position.index <= r.commitIndex:
	case snapshot.kind == packetSnapshot && r.current.hasPosition(snapshot.position):
		r.followLeader(snapshot, snapshot.position.index)
	default:
		if r.current.trimTo(snapshot.position); !r.cluster.factory.HasIndependentSlots {
			r.current.entries = nil
		}
		if snapshot.configuration.version > r.current.configuration.version {
			r.current.configuration = snapshot.configuration
		}
		r.restartEngine()
	}
	r.adoptConfiguration(snapshot.configuration)
}

// sendHeartbeats announces a leader's commit index, and asks the engine to probe each replica.
func (r *replica) sendHeartbeats() {
	for _, id := range r.current.configuration.ListReplicas() {
		if id == r.id || !r.isLeader {
			continue
		}
		heartbeat := r.createPacket(id, packetHeartbeat)
		if matchIndex := r.engine.GetMatchIndex(id); matchIndex >= r.GetFirstIndex() {
			heartbeat.position, heartbeat.commitIndex = position{r.GetTerm(matchIndex), matchIndex}, r.commitIndex
		}
		r.cluster.sendPacket(heartbeat)
		r.callEngine(func() { r.engine.Retransmit(id) })
	}
}

// trimLog trims the log through index, which must be committed.
func (r *replica) trimLog(index uint64) {
	if index > r.current.trimPoint.index {
		r.callEngine(func() { r.current.trimTo(position{r.GetTerm(index), index}) })
	}
}
