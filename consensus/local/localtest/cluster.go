package localtest

import (
	"encoding/binary"
	"fmt"
	"hash"
	"hash/fnv"
	"slices"

	"github.com/nerova-freight/ledger/consensus/local"
)

// maxDeliveryCount bounds the messages of one exchange that should end by itself.
const maxDeliveryCount = 100_000

type packetKind uint8

const (
	packetEngine packetKind = iota
	packetHeartbeat
	packetSnapshot
	packetVoterSnapshot
)

// packet is an engine message, or a host message that uses only From, To and Term.
type packet struct {
	local.Message
	kind packetKind
	// position is the sender's campaign position, its match position for To, or its trim point.
	position      position
	commitIndex   uint64
	configuration configuration
}

// cluster holds the replicas, the network, and the history that the checks need.
type cluster struct {
	factory local.Factory
	// replicas[i] has id i+1.
	replicas []*replica
	packets  []packet
	// isBlocked drops the packets between two replicas for which it returns true.
	isBlocked func(packet) bool
	// electionMargin is the number of votes beyond a majority that IsElectionQuorum demands.
	electionMargin int
	// allowsAnyCandidate delivers vote requests from candidates with older logs too.
	allowsAnyCandidate bool
	trace              hash.Hash64

	leaders   map[uint64]local.ReplicaID
	committed []committedEntry
	// isCommitted has a key for the data of each proposal.
	isCommitted            map[string]bool
	proposedConfigurations map[string]configuration
}

type committedEntry struct {
	local.Entry
	// commitTerm is the term of the replica that committed the entry first.
	commitTerm uint64
}

// newCluster starts replicas 1 to replicaCount. Like a bootstrapped log, each starts after index 1.
func newCluster(factory local.Factory, replicaCount int, membership local.Membership) *cluster {
	c := &cluster{
		factory: factory, trace: fnv.New64a(), leaders: map[uint64]local.ReplicaID{},
		committed:   []committedEntry{{Entry: local.Entry{Index: 1}}},
		isCommitted: map[string]bool{}, proposedConfigurations: map[string]configuration{},
	}
	initial := disk{
		hardState: local.HardState{Term: 1}, commitIndex: 1, trimPoint: position{1, 1},
		configuration: configuration{1, membership},
	}
	for _, id := range listIDs(replicaCount) {
		added := &replica{cluster: c, id: id, current: initial, durable: initial}
		c.replicas = append(c.replicas, added)
		added.restartEngine()
	}
	return c
}

// listIDs returns the ids 1 to count.
func listIDs(count int) []local.ReplicaID {
	ids := make([]local.ReplicaID, count)
	for i := range ids {
		ids[i] = local.ReplicaID(i + 1)
	}
	return ids
}

func (c *cluster) getReplica(id local.ReplicaID) *replica { return c.replicas[id-1] }

func (c *cluster) sendPacket(sent packet) {
	traced := slices.Clone(sent.Header)
	fields := []uint64{uint64(sent.From), uint64(sent.To), uint64(sent.Kind), sent.Term, uint64(len(sent.Entries))}
	for _, field := range fields {
		traced = binary.AppendUvarint(traced, field)
	}
	_, _ = c.trace.Write(traced) // A hash never fails.
	c.packets = append(c.packets, sent)
}

func (c *cluster) isDropped(sent packet) bool {
	return c.getReplica(sent.To).engine == nil || sent.From != sent.To && c.isBlocked != nil && c.isBlocked(sent)
}

// deliverPacket removes the packet at index from the network and delivers it, unless it is dropped.
func (c *cluster) deliverPacket(index int) {
	delivered := c.packets[index]
	c.packets = slices.Delete(c.packets, index, index+1)
	if !c.isDropped(delivered) {
		c.getReplica(delivered.To).receivePacket(delivered)
	}
}

// isolateReplicas lets only the replicas in group reach each other.
func (c *cluster) isolateReplicas(group ...local.ReplicaID) {
	c.isBlocked = func(sent packet) bool {
		return !slices.Contains(group, sent.From) || !slices.Contains(group, sent.To)
	}
}

// deliverAll syncs every disk and delivers every packet in order, until nothing is left to do.
func (c *cluster) deliverAll() {
	for deliveryCount := 0; ; deliveryCount++ {
		for _, r := range c.replicas {
			r.syncCalls(len(r.unsyncedCalls))
		}
		if len(c.packets) == 0 {
			return
		}
		require(
			deliveryCount < maxDeliveryCount,
			"the replicas are still exchanging messages after %d deliveries",
			deliveryCount,
		)
		c.deliverPacket(0)
	}
}

// startCampaign does what a pre-vote does, which spreads terms and configurations, then campaigns.
func (c *cluster) startCampaign(candidate *replica) {
	for _, other := range c.replicas {
		if other == candidate || candidate.isLeader || c.isDropped(candidate.createPacket(other.id, packetHeartbeat)) {
			continue
		}
		other.adoptConfiguration(candidate.current.configuration)
		candidate.adoptConfiguration(other.current.configuration)
		if term := other.current.hardState.Term; term > candidate.current.hardState.Term {
			candidate.current.hardState = local.HardState{Term: term}
			candidate.restartEngine()
		}
	}
	if !candidate.isLeader && candidate.current.configuration.IsVoter(candidate.id) {
		candidate.campaignPosition = candidate.current.getHighestPosition()
		candidate.callEngine(candidate.engine.Campaign)
	}
}

// proposeEntry proposes unique data of varying size on leader, and returns the data.
func (c *cluster) proposeEntry(leader *replica, kind local.EntryKind) string {
	data := fmt.Sprintf("%0*d", 5+len(c.isCommitted)%3*len(c.isCommitted)%29, len(c.isCommitted))
	c.isCommitted[data] = false
	leader.callEngine(func() {
		expected := local.Entry{Index: leader.GetLastIndex() + 1, Kind: kind, Data: []byte(data)}
		err := leader.engine.Propose(kind, []byte(data))
		require(
			err == nil && leader.current.hasValue(expected),
			"leader %d does not append a proposal at index %d: %v",
			leader.id,
			expected.Index,
			err,
		)
	})
	return data
}

// canChangeMembership reports whether leader has committed in its term and has no change pending.
func (c *cluster) canChangeMembership(leader *replica) bool {
	return leader.isLeader && leader.commitIndex >= max(leader.electionIndex, leader.changeIndex)
}

func (c *cluster) proposeMembership(leader *replica, membership local.Membership) {
	next := configuration{leader.current.configuration.version + 1, membership}
	c.proposedConfigurations[c.proposeEntry(leader, local.EntryMembership)] = next
	leader.changeIndex = leader.GetLastIndex()
}

func (c *cluster) checkNewLeader(leader *replica) {
	term := leader.current.hardState.Term
	require(c.leaders[term] == 0, "replicas %d and %d both win term %d", c.leaders[term], leader.id, term)
	c.leaders[term] = leader.id
	require(leader.GetTerm(leader.GetLastIndex()) == term, "leader %d appends no entry in its term %d", leader.id, term)
	for _, entry := range c.committed {
		require(entry.commitTerm >= term || leader.current.hasValue(entry.Entry),
			"leader %d of term %d lacks index %d, committed in term %d", leader.id, term, entry.Index, entry.commitTerm)
	}
}

func (c *cluster) checkCommittedEntry(committer *replica, entry local.Entry) {
	if entry.Index <= uint64(len(c.committed)) {
		expected := c.committed[entry.Index-1].Entry
		require(
			isSameValue(entry, expected),
			"replica %d commits %q at index %d, expected %q",
			committer.id,
			entry.Data,
			entry.Index,
			expected.Data,
		)
		return
	}
	c.committed = append(c.committed, committedEntry{entry, committer.current.hardState.Term})
	if entry.Kind != local.EntryNoop {
		isCommitted, isProposed := c.isCommitted[string(entry.Data)]
		require(
			isProposed && !isCommitted,
			"replica %d commits %q, which was not proposed or is a duplicate",
			committer.id,
			entry.Data,
		)
		c.isCommitted[string(entry.Data)] = true
	}
	isDurable := func(id local.ReplicaID) bool { return c.getReplica(id).durable.hasValue(entry) }
	require(committer.current.configuration.HasQuorum(isDurable),
		"replica %d commits index %d before it is durable on a quorum", committer.id, entry.Index)
}

// findLeader returns the running leader with the highest term, or nil.
func (c *cluster) findLeader() (leader *replica) {
	for _, r := range c.replicas {
		if r.isLeader && (leader == nil || r.current.hardState.Term > leader.current.hardState.Term) {
			leader = r
		}
	}
	return leader
}

// electLeader requires that the replica wins an election and commits in its term.
func (c *cluster) electLeader(id local.ReplicaID) *replica {
	candidate := c.getReplica(id)
	c.startCampaign(candidate)
	c.deliverAll()
	require(c.canChangeMembership(candidate), "replica %d does not win an uncontested election and commit", id)
	return candidate
}

// requireReplication requires that the given replicas reach the leader's last index.
func (c *cluster) requireReplication(leader *replica, ids ...local.ReplicaID) {
	const maxHeartbeatCount = 10
	isLagging := func(id local.ReplicaID) bool { return c.getReplica(id).commitIndex != leader.GetLastIndex() }
	for heartbeatCount := 0; slices.ContainsFunc(ids, isLagging); heartbeatCount++ {
		require(
			heartbeatCount < maxHeartbeatCount,
			"replica %d has not committed index %d of leader %d after %d heartbeats",
			ids[slices.IndexFunc(ids, isLagging)],
			leader.GetLastIndex(),
			leader.id,
			heartbeatCount,
		)
		leader.sendHeartbeats()
		c.deliverAll()
	}
}
