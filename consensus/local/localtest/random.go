package localtest

import (
	"math/rand/v2"
	"slices"

	"github.com/nerova-freight/ledger/consensus/local"
)

const (
	randomStepCount = 2500
	// maxPacketCount bounds the packets in flight. More are lost.
	maxPacketCount = 200
)

// weightedAction is one kind of step. Each seed scales the weights differently, which covers far
// more executions than one fixed mix.
type weightedAction struct {
	weight int
	run    func(r *replica)
}

type randomExecution struct {
	*cluster
	random *rand.Rand
}

func newRandomExecution(factory local.Factory, seed uint64) randomExecution {
	random := rand.New(rand.NewPCG(seed, 0))
	voterCount := []int{1, 2, 3, 3, 3, 3, 4, 5, 5}[random.IntN(9)]
	return randomExecution{
		newCluster(factory, voterCount+random.IntN(3), local.Membership{Voters: listIDs(voterCount)}),
		random,
	}
}

// runSteps runs the execution and returns a hash of its messages.
func (e randomExecution) runSteps() uint64 {
	actions, totalWeight := e.listActions(), 0
	for _, action := range actions {
		totalWeight += action.weight
	}
	for range randomStepCount {
		choice := e.random.IntN(totalWeight)
		action := actions[slices.IndexFunc(actions, func(action weightedAction) bool {
			choice -= action.weight
			return choice < 0
		})]
		if r := e.replicas[e.random.IntN(len(e.replicas))]; r.engine != nil {
			action.run(r)
		} else if e.random.IntN(20) == 0 {
			r.restartEngine()
		}
		for len(e.packets) > maxPacketCount {
			e.dropRandomPacket(nil)
		}
	}
	e.requireProgressAfterHealing()
	return e.trace.Sum64()
}

func (e randomExecution) listActions() []weightedAction {
	scale := func(weight int) int { return weight * []int{0, 1, 1, 2, 4}[e.random.IntN(5)] }
	return []weightedAction{
		{300, func(*replica) { e.deliverRandomPacket(min(len(e.packets), 3)) }},
		{scale(40), func(*replica) { e.deliverRandomPacket(len(e.packets)) }},
		{scale(10), e.dropRandomPacket},
		{scale(10), e.duplicateRandomPacket},
		{100 + scale(50), func(r *replica) { r.syncCalls(len(r.unsyncedCalls)) }},
		{scale(30), func(r *replica) { r.syncCalls(e.random.IntN(len(r.unsyncedCalls) + 1)) }},
		{20 + scale(30), e.proposeRecord},
		{10 + scale(10), (*replica).sendHeartbeats},
		{2 + scale(3), e.startCampaign},
		{10, e.campaignIfLeaderless},
		{scale(2), (*replica).crash},
		{scale(1), (*replica).restartEngine},
		{scale(2), e.partitionNetwork},
		{scale(20), e.crashNewLeader},
		{scale(10), e.changeMembership},
		{scale(5), func(r *replica) { r.trimLog(r.commitIndex - min(e.random.Uint64N(4), r.commitIndex)) }},
		{scale(20), func(r *replica) { r.current.commitIndex = r.commitIndex }},
	}
}

func (e randomExecution) deliverRandomPacket(candidateCount int) {
	if candidateCount > 0 {
		e.deliverPacket(e.random.IntN(candidateCount))
	}
}

func (e randomExecution) dropRandomPacket(*replica) {
	if len(e.packets) > 0 {
		index := e.random.IntN(len(e.packets))
		e.packets = slices.Delete(e.packets, index, index+1)
	}
}

func (e randomExecution) duplicateRandomPacket(*replica) {
	if len(e.packets) > 0 {
		e.packets = append(e.packets, e.packets[e.random.IntN(len(e.packets))])
	}
}

func (e randomExecution) proposeRecord(r *replica) {
	if r.isLeader {
		e.proposeEntry(r, local.EntryRecord)
	}
}

func (e randomExecution) campaignIfLeaderless(r *replica) {
	if e.findLeader() == nil {
		e.startCampaign(r)
	}
}

// crashNewLeader interrupts a leader while it is still replicating what it inherited, which is when
// logs diverge most.
func (e randomExecution) crashNewLeader(r *replica) {
	if r.isLeader && r.commitIndex < r.electionIndex {
		r.crash()
		e.packets = slices.DeleteFunc(
			e.packets,
			func(sent packet) bool { return sent.From == r.id && e.random.IntN(2) == 0 },
		)
	}
}

// partitionNetwork heals the network, splits it in two, or cuts random one-way links.
func (e randomExecution) partitionNetwork(*replica) {
	mask := e.random.Uint64()
	isSet := func(bit local.ReplicaID) bool { return mask>>bit&1 == 1 }
	e.isBlocked = []func(packet) bool{
		nil,
		func(sent packet) bool { return isSet(sent.From) != isSet(sent.To) },
		func(sent packet) bool { return isSet(sent.From*7+sent.To) && isSet(sent.From+sent.To) },
	}[e.random.IntN(3)]
}

// changeMembership proposes the next step: leaving a joint membership, changing the learners, or
// entering a joint membership whose voters are any of the current members.
func (e randomExecution) changeMembership(leader *replica) {
	if !e.canChangeMembership(leader) {
		return
	}
	current := leader.current.configuration.Membership
	next := local.Membership{Voters: current.Voters, Learners: current.Learners}
	isDeleted := func(local.ReplicaID) bool { return e.random.IntN(4) == 0 }
	switch {
	case current.IsJoint():
	case e.random.IntN(2) == 0:
		next.Learners = slices.DeleteFunc(
			listIDs(len(e.replicas)),
			func(id local.ReplicaID) bool { return current.IsVoter(id) || isDeleted(id) },
		)
	default:
		next.Voters, next.OutgoingVoters = slices.DeleteFunc(current.ListReplicas(), isDeleted), current.Voters
		next.Learners = slices.DeleteFunc(slices.Clone(current.Learners), next.IsVoter)
	}
	if len(next.Voters) > 0 {
		e.proposeMembership(leader, next)
	}
}

// requireProgressAfterHealing restarts every engine, heals the network, and lets the replicas
// campaign in turn. Some voters stay down until a record has been committed without them.
func (e randomExecution) requireProgressAfterHealing() {
	const maxRoundCount = 4
	e.isBlocked = nil
	for _, r := range e.replicas {
		r.restartEngine()
	}
	e.deliverAll()
	e.crashMinority()
	var leader *replica
	for attempt := 0; leader == nil; attempt++ {
		require(attempt < maxRoundCount*len(e.replicas), "no leader commits after healing and %d campaigns", attempt)
		if candidate := e.replicas[attempt%len(e.replicas)]; candidate.engine != nil {
			e.startCampaign(candidate)
			for range maxRoundCount {
				e.deliverAll()
				candidate.sendHeartbeats()
			}
			if e.deliverAll(); e.canChangeMembership(candidate) {
				leader = candidate
			}
		}
	}
	e.proposeEntry(leader, local.EntryRecord)
	e.requireReplication(leader, leader.id)
	for _, r := range e.replicas {
		if r.engine == nil {
			r.restartEngine()
		}
		// A replica that was down with a higher term would depose the leader through its host.
		if r.current.hardState.Term <= leader.current.hardState.Term &&
			slices.Contains(leader.current.configuration.ListReplicas(), r.id) {
			e.requireReplication(leader, r.id)
		}
	}
}

// crashMinority crashes replicas as long as every membership that may be in effect keeps a quorum.
func (e randomExecution) crashMinority() {
	var memberships []local.Membership
	for _, r := range e.replicas {
		memberships = append(memberships, r.current.configuration.Membership)
		for _, entry := range r.current.entries {
			if entry.Kind == local.EntryMembership && entry.Index > r.commitIndex {
				memberships = append(memberships, e.proposedConfigurations[string(entry.Data)].Membership)
			}
		}
	}
	for _, index := range e.random.Perm(len(e.replicas)) {
		crashed := e.replicas[index]
		isUp := func(id local.ReplicaID) bool { return id != crashed.id && e.getReplica(id).engine != nil }
		if !slices.ContainsFunc(
			memberships,
			func(membership local.Membership) bool { return !membership.HasQuorum(isUp) },
		) {
			crashed.crash()
		}
	}
}
