package globaltest

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"

	"github.com/nerova-freight/ledger/consensus/global"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/consortium/consortiumtest"
)

const (
	// ClockTolerance is the largest difference between the time of a Timely
	// block and a node's clock.
	ClockTolerance = 100
	blockBytes     = 16
	defaultWindow  = 4
)

// Options describes a Cluster.
type Options struct {
	MemberCount int
	FaultCount  int
	// Window is global.Config.Window; 0 means 4.
	Window uint64
	// FaultyMembers are exempt from the checks, and their hosts accept any block.
	FaultyMembers []int
	// HasTwins adds a second node under the key of each faulty member.
	HasTwins bool
	// FirstSlot is the certified slot at which the epoch starts.
	FirstSlot uint64
}

// Packet is a message in flight.
type Packet struct {
	From, To *Node
	Data     []byte
}

// Cluster runs engines on a simulated network, with a simulated host for each.
// Nothing happens unless the caller asks for it. Each call checks safety, and
// fails the test on a violation.
type Cluster struct {
	*consortiumtest.Consortium
	// Nodes holds member i at index i, followed by the twins.
	Nodes []*Node
	// Packets holds the messages in flight, oldest first.
	Packets []Packet
	// Now is the true time.
	Now int64
	// Decided holds the block of each slot that an honest node has decided.
	Decided map[uint64]global.Block
	// Accused holds the names of the members that honest nodes have evidence against.
	Accused map[string]bool
	// DelaysBlocks makes a requested block arrive only with Node.FetchBlocks.
	DelaysBlocks bool
	// OnSend, unless nil, observes each message that a node releases.
	OnSend func(from *Node, data []byte)

	t       testing.TB
	factory global.Factory
	options Options
	// proposed holds the data of every proposed block by digest.
	proposed   map[consortium.Hash][]byte
	blockCount uint64
	// transcript hashes every released message, for the determinism check.
	transcript consortium.Hash
}

// Node is one engine with its host.
type Node struct {
	// Engine is nil while the node is down. After a direct call, call Persist.
	Engine   global.Engine
	Member   int
	IsFaulty bool
	// IsFollower makes the next Restart create an engine without a signer.
	IsFollower  bool
	ClockOffset int64
	// WithholdsBlocks keeps other nodes from fetching this node's blocks.
	WithholdsBlocks bool
	// DefersBlocks makes AdmitBlock return false, until FetchBlocks.
	DefersBlocks bool
	// AppliedSlot is the end of the node's gapless prefix of decided slots.
	AppliedSlot uint64

	cluster   *Cluster
	certified global.Certificate
	writes    map[global.WriteID][]byte
	// unpersisted holds the outputs that SendEarly has taken, without the messages that it has released.
	unpersisted []global.Output
	// blocks holds the host's blocks, with true for the durable ones.
	blocks map[global.BlockID]bool
	// awaited lists the blocks for which the engine expects RecheckSlot.
	awaited []global.BlockID
	decided map[uint64]bool
}

// consortiums caches consortiumtest.New by its arguments.
var consortiums sync.Map

// NewCluster starts an engine for each member and twin.
func NewCluster(t testing.TB, factory global.Factory, options Options) *Cluster {
	options.Window = cmp.Or(options.Window, defaultWindow)
	key := fmt.Sprint(factory.Name, options.MemberCount, options.FaultCount)
	members, isCached := consortiums.Load(key)
	if !isCached {
		members = consortiumtest.New(factory.Name, options.MemberCount, options.FaultCount)
		consortiums.Store(key, members)
	}
	c := &Cluster{
		Consortium: members.(*consortiumtest.Consortium),
		Decided:    map[uint64]global.Block{},
		Accused:    map[string]bool{},
		t:          t, factory: factory, options: options,
		proposed: map[consortium.Hash][]byte{global.GapDigest: nil},
	}
	for member := range options.MemberCount {
		c.addNode(member)
	}
	if options.HasTwins {
		for _, member := range options.FaultyMembers {
			c.addNode(member)
		}
	}
	for _, node := range c.Nodes {
		node.startEngine()
	}
	return c
}

func (c *Cluster) addNode(member int) {
	c.Nodes = append(c.Nodes, &Node{
		Member: member, IsFaulty: slices.Contains(c.options.FaultyMembers, member), AppliedSlot: c.options.FirstSlot,
		cluster: c, certified: global.Certificate{Slot: c.options.FirstSlot},
		writes: map[global.WriteID][]byte{}, blocks: map[global.BlockID]bool{}, decided: map[uint64]bool{},
	})
}

// NewBlockData returns a new valid block with the given time.
func (c *Cluster) NewBlockData(time int64) []byte {
	c.blockCount++
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(time)), c.blockCount)
}

// GetCertifiableSlot returns the highest slot that n - f members have applied
// or, being faulty, would sign.
func (c *Cluster) GetCertifiableSlot() uint64 {
	return c.findAppliedSlot(c.Config.GetQuorum() - len(c.options.FaultyMembers))
}

// findAppliedSlot returns the highest slot that nodeCount honest nodes have applied.
func (c *Cluster) findAppliedSlot(nodeCount int) uint64 {
	var slots []uint64
	for _, node := range c.Nodes {
		if !node.IsFaulty {
			slots = append(slots, node.AppliedSlot)
		}
	}
	slices.Sort(slots)
	return slots[len(slots)-nodeCount]
}

// Crash stops the node and discards the output that it has not persisted.
func (n *Node) Crash() { n.Engine = nil }

// Restart crashes the node, restores its engine and reconnects it.
func (n *Node) Restart() {
	n.startEngine()
	for _, peer := range n.cluster.Nodes {
		n.cluster.Reconnect(n, peer)
	}
}

func (n *Node) startEngine() {
	c := n.cluster
	config := global.Config{
		Keyring:   c.Keyring,
		Self:      n.Member,
		Window:    c.options.Window,
		Certified: n.certified,
		Host:      n,
	}
	if !n.IsFollower {
		config.Signer = c.Signers[n.Member]
	}
	// Map order is intended: the result must not depend on the order.
	for key, value := range n.writes {
		config.Writes = append(config.Writes, global.Write{Slot: key.Slot, Key: key.Key, Value: value})
	}
	maps.DeleteFunc(n.blocks, func(_ global.BlockID, isDurable bool) bool { return !isDurable })
	n.awaited, n.unpersisted = nil, nil
	engine, err := c.factory.New(config)
	if err != nil {
		c.t.Fatalf("start member %d: %v", n.Member, err)
	}
	n.Engine = engine
}

// Reconnect makes two nodes resend to each other, unless one is down.
func (c *Cluster) Reconnect(a, b *Node) {
	if a.Engine != nil && b.Engine != nil && a.Member != b.Member {
		a.Engine.Resend(b.Member)
		b.Engine.Resend(a.Member)
		a.Persist()
		b.Persist()
	}
}

// Propose proposes a new block with the node's time, persists it and returns it.
func (n *Node) Propose() []byte {
	data := n.cluster.NewBlockData(n.cluster.Now + n.ClockOffset)
	n.ProposeData(data)
	n.Persist()
	return data
}

// ProposeData proposes the block that holds data, without persisting the result.
func (n *Node) ProposeData(data []byte) {
	block := global.NewBlock(n.Engine.GetStatus().HighestSlot+1, data)
	n.HoldBlock(block)
	if err := n.Engine.Propose(block.Digest); err != nil {
		n.cluster.t.Fatalf("member %d proposes: %v", n.Member, err)
	}
}

// Complain makes the node complain, unless it is down, and persists that.
func (n *Node) Complain() {
	if n.Engine != nil {
		n.Engine.Complain()
		n.Persist()
	}
}

// Certify passes the engine a certificate of slot, unless the node is down.
// If isDurable, the host stores the certificate and prunes its state.
func (n *Node) Certify(slot uint64, isDurable bool) {
	if n.Engine == nil || slot <= n.certified.Slot {
		return
	}
	certificate := global.Certificate{Slot: slot, Proof: binary.BigEndian.AppendUint64(nil, slot)}
	n.Engine.Certify(certificate)
	if isDurable {
		n.Persist()
		n.certified = certificate
		maps.DeleteFunc(n.writes, func(key global.WriteID, _ []byte) bool { return key.Slot > 0 && key.Slot <= slot })
		maps.DeleteFunc(n.blocks, func(block global.BlockID, isDurable bool) bool {
			return isDurable && block.Slot <= slot
		})
	}
}

// CatchUp applies the slots that n - 2f honest nodes have applied.
func (n *Node) CatchUp() {
	n.AppliedSlot = max(
		n.AppliedSlot,
		n.cluster.findAppliedSlot(n.cluster.Config.GetQuorum()-n.cluster.Config.FaultCount),
	)
	n.applyDecisions()
}

func (n *Node) applyDecisions() {
	for n.decided[n.AppliedSlot+1] {
		n.AppliedSlot++
	}
}

// CountStoredValues returns the number of durable writes and blocks.
func (n *Node) CountStoredValues() int { return len(n.writes) + len(n.blocks) }

// SendEarly takes the engine's output, and releases only the messages whose prerequisites are durable.
func (n *Node) SendEarly() {
	if n.Engine == nil {
		return
	}
	n.unpersisted = append(n.unpersisted, n.Engine.TakeOutput())
	last := &n.unpersisted[len(n.unpersisted)-1]
	last.Messages = slices.DeleteFunc(last.Messages, func(message global.Message) bool {
		isPrerequisite := func(write global.Write) bool { return write.GetID() == *message.Prerequisite }
		if message.Prerequisite == nil || slices.ContainsFunc(n.unpersisted, func(output global.Output) bool {
			return slices.ContainsFunc(output.Writes, isPrerequisite)
		}) {
			return false
		}
		n.releaseMessage(message)
		return true
	})
}

// Persist takes the engine's output, stores it and releases its messages.
func (n *Node) Persist() {
	if n.Engine == nil {
		return
	}
	for _, output := range append(n.unpersisted, n.Engine.TakeOutput()) {
		n.persistOutput(output)
	}
	n.unpersisted = nil
}

func (n *Node) persistOutput(output global.Output) {
	for _, write := range output.Writes {
		n.writes[write.GetID()] = write.Value
	}
	for _, block := range output.Blocks {
		n.requireHeld(block)
		n.blocks[block] = true
	}
	for _, message := range output.Messages {
		n.releaseMessage(message)
	}
	if !n.IsFaulty {
		n.checkOutput(output)
	}
	n.applyDecisions()
}

func (n *Node) releaseMessage(message global.Message) {
	c := n.cluster
	if message.To == n.Member || message.To < global.Broadcast || message.To >= c.options.MemberCount {
		c.t.Fatalf("member %d sends to index %d", n.Member, message.To)
	}
	c.transcript = sha256.Sum256(slices.Concat(c.transcript[:], []byte{byte(message.To)}, message.Data))
	if c.OnSend != nil {
		c.OnSend(n, message.Data)
	}
	for _, to := range c.Nodes {
		if to.Member != n.Member && (message.To == global.Broadcast || message.To == to.Member) {
			c.Packets = append(c.Packets, Packet{From: n, To: to, Data: message.Data})
		}
	}
}

func (n *Node) checkOutput(output global.Output) {
	c := n.cluster
	for _, decision := range output.Decisions {
		n.requireHeld(decision)
		block := global.Block{Slot: decision.Slot, Digest: decision.Digest, Data: c.proposed[decision.Digest]}
		if err := n.checkDecision(block); err != nil {
			c.t.Fatalf("member %d decides slot %d: %v", n.Member, block.Slot, err)
		}
		c.Decided[block.Slot], n.decided[block.Slot] = block, true
	}
	for _, evidence := range output.Evidence {
		if err := evidence.Verify(c.Keyring); err != nil {
			c.t.Fatalf("member %d outputs invalid evidence: %v", n.Member, err)
		}
		if !c.Nodes[c.Config.FindMember(evidence.Company)].IsFaulty {
			c.t.Fatalf("honest %s signed conflicting statements: %+v", evidence.Company, evidence.Statement)
		}
		c.Accused[evidence.Company] = true
	}
	if certificate := output.Certificate; certificate != nil {
		if slot, err := n.CheckCertificate(certificate.Proof); err != nil || slot != certificate.Slot {
			c.t.Fatalf("member %d outputs an invalid certificate of slot %d", n.Member, certificate.Slot)
		}
	}
}

func (n *Node) checkDecision(block global.Block) error {
	c := n.cluster
	earlier, isDecided := c.Decided[block.Slot]
	switch {
	case isDecided && earlier.Digest != block.Digest:
		return fmt.Errorf("block %x conflicts with the decided block %x", block.Data, earlier.Data)
	case block.Slot <= c.options.FirstSlot:
		return errors.New("the slot belongs to the previous epoch")
	case len(block.Data) > 0 && compareTime(block.Data, c.Now) == global.TooNew:
		return fmt.Errorf("block %x is dated after time %d", block.Data, c.Now)
	}
	return nil
}

// Deliver passes a packet to its receiver, without persisting the result. An
// error for an honest sender's message fails the test.
func (c *Cluster) Deliver(packet Packet) {
	if packet.To.Engine == nil {
		return
	}
	if err := packet.To.Engine.Receive(
		packet.From.Member,
		packet.Data,
	); err != nil && !packet.From.IsFaulty &&
		!packet.To.IsFaulty {
		c.t.Fatalf("member %d refuses a message of honest member %d: %v", packet.To.Member, packet.From.Member, err)
	}
}

// DeliverAll delivers and persists, in order, until no packet is in flight. It
// drops those that isDelivered refuses; nil accepts all. It returns the number
// of packets delivered.
func (c *Cluster) DeliverAll(isDelivered func(Packet) bool) int {
	packetCount := 0
	for len(c.Packets) > 0 {
		packet := c.Packets[0]
		c.Packets = c.Packets[1:]
		if isDelivered == nil || isDelivered(packet) {
			c.Deliver(packet)
			packet.To.Persist()
			packetCount++
		}
	}
	return packetCount
}

// FindProposer returns the first running node that can propose, or nil.
func (c *Cluster) FindProposer() *Node {
	for _, node := range c.Nodes {
		if node.Engine != nil && node.Engine.CanPropose() {
			return node
		}
	}
	return nil
}

// AwaitProposer certifies, and replaces proposers, until a running node can propose. It returns that node.
func (c *Cluster) AwaitProposer() *Node {
	c.t.Helper()
	for range c.options.MemberCount {
		c.settle(c.Nodes)
		if proposer := c.FindProposer(); proposer != nil {
			return proposer
		}
		c.ComplainAll()
	}
	c.t.Fatal("no running node becomes the proposer")
	return nil
}

// ListOthers returns all nodes but excluded.
func (c *Cluster) ListOthers(excluded *Node) []*Node {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(node *Node) bool { return node == excluded })
}

// ComplainAll makes every running node complain.
func (c *Cluster) ComplainAll() {
	for _, node := range c.Nodes {
		node.Complain()
	}
}

// CertifyAll gives every running node the highest certificate, durably.
func (c *Cluster) CertifyAll() {
	for _, node := range c.Nodes {
		node.Certify(c.GetCertifiableSlot(), true)
	}
}

// RequireProgress stops the faulty nodes, starts and reconnects the honest ones,
// and fails the test unless they all apply a new block. Up to f + 2 timeouts
// may occur for each slot: one for each stopped proposer, and two for the views in progress.
func (c *Cluster) RequireProgress() {
	c.t.Helper()
	var honestNodes []*Node
	for _, node := range c.Nodes {
		if node.IsFaulty {
			node.Crash()
			continue
		}
		if node.Engine == nil {
			node.startEngine()
		}
		for _, peer := range honestNodes {
			c.Reconnect(node, peer)
		}
		honestNodes = append(honestNodes, node)
	}
	lastOpenSlot := c.GetCertifiableSlot() + c.options.Window
	for timeoutCount := 0; timeoutCount < c.Config.FaultCount+3; timeoutCount++ {
		previousSlot := c.GetCertifiableSlot()
		c.settle(honestNodes)
		if c.GetCertifiableSlot() > previousSlot && previousSlot < lastOpenSlot {
			timeoutCount = 0
		}
		for _, node := range honestNodes {
			if node.Engine.CanPropose() && c.commitBlock(node, honestNodes) {
				return
			}
		}
		c.ComplainAll()
	}
	for _, node := range honestNodes {
		c.t.Logf("member %d: applied slot %d, %+v", node.Member, node.AppliedSlot, node.Engine.GetStatus())
	}
	c.t.Fatal("no progress after healing")
}

// settle delivers, catches up and certifies until nothing changes.
func (c *Cluster) settle(nodes []*Node) {
	for {
		previousSlot := c.GetCertifiableSlot()
		packetCount := c.DeliverAll(nil)
		for _, node := range nodes {
			node.FetchBlocks()
			node.Persist()
			node.CatchUp()
		}
		c.CertifyAll()
		if packetCount == 0 && len(c.Packets) == 0 && previousSlot == c.GetCertifiableSlot() {
			return
		}
	}
}

// commitBlock reports whether all nodes apply the proposer's next block.
func (c *Cluster) commitBlock(proposer *Node, nodes []*Node) bool {
	slot := proposer.Engine.GetStatus().HighestSlot + 1
	digest := sha256.Sum256(proposer.Propose())
	c.settle(nodes)
	return c.Decided[slot].Digest == digest && c.findAppliedSlot(len(nodes)) >= slot
}
