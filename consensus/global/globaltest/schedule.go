package globaltest

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/nerova-freight/ledger/consensus/global"
)

// schedule drives a Cluster through random phases. Each phase has its own
// partition, loss rate and length, so that a view often ends with a slot
// decided by only a few members.
type schedule struct {
	*Cluster
	random *rand.Rand
	// sides maps each node to its side of the partition.
	sides       map[*Node]int
	lossPercent int
}

// RunSeed runs the random schedule of seed, with lost, reordered and duplicated
// messages, late blocks, crashes, clock jumps and twins that also corrupt their
// messages. It then requires progress. prepare, unless nil, sees the cluster first.
func RunSeed(t testing.TB, factory global.Factory, seed uint64, prepare func(*Cluster)) *Cluster {
	random := rand.New(rand.NewPCG(seed, 0))
	options := chooseOptions(factory, random)
	s := &schedule{Cluster: NewCluster(t, factory, options), random: random, sides: map[*Node]int{}}
	if prepare != nil {
		prepare(s.Cluster)
	}
	for range 4 + random.IntN(12) {
		s.runPhase()
	}
	s.RequireProgress()
	return s.Cluster
}

func chooseOptions(factory global.Factory, random *rand.Rand) Options {
	options := Options{FaultCount: 1, Window: 1 + random.Uint64N(4), HasTwins: true, FirstSlot: 7 * random.Uint64N(2)}
	if random.IntN(6) == 0 {
		options.FaultCount = 2
	}
	options.MemberCount = findMemberCount(factory, options.FaultCount)
	if random.IntN(4) == 0 {
		options.MemberCount++
	}
	// Low indexes propose first, so most faulty members get to propose.
	options.FaultyMembers = random.Perm(options.FaultCount + 2)[:options.FaultCount-random.IntN(5)/4]
	return options
}

func (s *schedule) chooseNode() *Node { return s.Nodes[s.random.IntN(len(s.Nodes))] }

func (s *schedule) runPhase() {
	s.partitionNodes()
	s.DelaysBlocks = s.random.IntN(4) == 0
	if s.random.IntN(8) == 0 {
		s.Now += 2 * ClockTolerance
	}
	if s.random.IntN(2) == 0 {
		for _, node := range s.Nodes {
			if s.random.IntN(8) > 0 {
				node.Complain()
			}
		}
	}
	stepCount := len(s.Nodes) * len(s.Nodes) * (1 + s.random.IntN(8))
	certifyPercent := []int{0, 0, 2, 10}[s.random.IntN(4)]
	for range stepCount {
		s.runStep(certifyPercent)
	}
	if s.random.IntN(3) == 0 {
		s.Packets = nil
	}
}

func (s *schedule) partitionNodes() {
	s.lossPercent = []int{0, 0, 5, 25}[s.random.IntN(4)]
	minorityPercent := []int{0, 20, 20, 50}[s.random.IntN(4)]
	previousSides := s.sides
	s.sides = map[*Node]int{}
	for index, node := range s.Nodes {
		if index >= s.options.MemberCount && s.random.IntN(4) > 0 {
			s.sides[node] = 1 - s.sides[s.Nodes[node.Member]]
		} else if s.random.IntN(100) < minorityPercent {
			s.sides[node] = 1
		}
		if node.Engine == nil {
			node.Restart()
		}
		for _, peer := range s.Nodes[:index] {
			if s.sides[node] == s.sides[peer] && (previousSides[node] != previousSides[peer] || s.random.IntN(4) == 0) {
				s.Reconnect(node, peer)
			}
		}
	}
}

func (s *schedule) runStep(certifyPercent int) {
	node := s.chooseNode()
	switch {
	case node.Engine == nil:
	case s.random.IntN(150) == 0:
		node.Crash()
		if s.random.IntN(4) > 0 {
			node.Restart()
		}
	case node.Engine.CanPropose() && s.random.IntN(3) == 0:
		s.proposeBlock(node)
	case s.random.IntN(100) < certifyPercent:
		node.CatchUp()
		node.Certify(s.GetCertifiableSlot(), s.random.IntN(2) == 0)
	default:
		node.FetchBlocks()
		node.DefersBlocks = s.DelaysBlocks && s.random.IntN(4) == 0
		node.Persist()
	}
	s.deliverPacket()
}

func (s *schedule) proposeBlock(node *Node) {
	data := s.NewBlockData(s.Now)
	if node.IsFaulty {
		switch s.random.IntN(10) {
		case 0:
			data = s.NewBlockData(1 << 40)
		case 1:
			data = append(data, 0)
		}
	}
	node.ProposeData(data)
	node.SendEarly()
	if s.random.IntN(8) == 0 {
		node.Restart()
	}
}

// deliverPacket delivers one packet, usually one of the oldest.
func (s *schedule) deliverPacket() {
	for len(s.Packets) > 0 {
		index := s.random.IntN(min(len(s.Packets), []int{1, 8, 8, 1 << 20}[s.random.IntN(4)]))
		packet := s.Packets[index]
		if s.random.IntN(30) > 0 {
			s.Packets[index] = s.Packets[0]
			s.Packets = s.Packets[1:]
		}
		if s.sides[packet.From] != s.sides[packet.To] || s.random.IntN(100) < s.lossPercent {
			continue
		}
		if packet.From.IsFaulty && len(packet.Data) > 0 && s.random.IntN(30) == 0 {
			packet.Data = slices.Clone(packet.Data)
			packet.Data[s.random.IntN(len(packet.Data))] ^= 1 << s.random.IntN(8)
		}
		s.Deliver(packet)
		if s.random.IntN(4) > 0 {
			packet.To.Persist()
		} else {
			packet.To.SendEarly()
		}
		return
	}
}
