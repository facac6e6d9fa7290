package companylog

import (
	"encoding/binary"
	"hash/crc32"

	"github.com/nerova-freight/ledger/consensus/local"
	"github.com/nerova-freight/ledger/internal/codec"
)

// formatVersion starts every message, hard state and configuration.
const formatVersion = 1

// maxMessageEntries limits the entries of one append message.
const maxMessageEntries = 1 << 20

// The network carries bundles: version byte, CRC-32 of the engine's name (4 bytes,
// little endian), then one or more messages up to the end. A message is a type
// byte, then the fields of its type in the order of visitFields.
// Integers are varints, and strings and lists have a length prefix.
type message interface {
	getType() messageType
	visitFields(coder *fieldCoder)
}

type messageType uint8

const (
	typeEngine messageType = iota + 1
	typeHeartbeat
	typeHeartbeatReply
	typePreVoteRequest
	typePreVoteReply
	typeSnapshot
	typeResignation
	typeReadRequest
	typeReadReply
	typeChangeRequest
	typeChangeRefusal
)

// position orders logs by their most recent entry.
type position struct{ term, index uint64 }

func (p position) isBefore(other position) bool {
	return p.term < other.term || p.term == other.term && p.index < other.index
}

// engineMessage wraps a message of the engine.
type engineMessage struct {
	local.Message
	// campaignID binds a vote request and its vote to one campaign.
	campaignID uint64
	// challenge, in a vote request, echoes the elector's preVoteReply.
	challenge uint64
	// isVerified, in a vote, is the state of the elector's disk.
	isVerified bool
}

// heartbeat goes from the leader to each member, whatever the state of its disk.
type heartbeat struct {
	term     uint64
	leaderID local.ReplicaID
	// round is echoed by the reply. Zero announces commit and needs no reply.
	round  uint64
	commit position
	// isEstablished reports that the leader accepts proposals.
	isEstablished bool
	// trimIndex is the index that every member has stored.
	trimIndex    uint64
	appliedIndex uint64

	// The other fields apply only to the receiver with this replica id.
	replicaID local.ReplicaID
	// match is the last entry that the replica acknowledged; term 0 if trimmed.
	match position
	// isExcluded reports that the committed configuration lacks replicaID.
	isExcluded bool
	// rejoinIndex, if not zero, admits the process with this incarnation.
	incarnation, rejoinIndex uint64
}

type heartbeatReply struct {
	term, round  uint64
	replicaID    local.ReplicaID
	incarnation  uint64
	diskState    diskState
	appliedIndex uint64
	isServing    bool
}

type preVoteRequest struct {
	// term is the candidate's current term.
	term, campaignID uint64
	position         position
	configuration    configuration
}

type preVoteReply struct {
	term, campaignID uint64
	replicaID        local.ReplicaID
	// challenge is zero in a refusal.
	challenge     uint64
	isVerified    bool
	configuration configuration
}

// snapshot restarts a follower's log after the leader's trim point. It carries
// no state: the follower's state machine restores that by itself.
// leaderID is zero if a voter sends it to a candidate.
type snapshot struct {
	term                uint64
	leaderID, replicaID local.ReplicaID
	trimPoint           position
	configuration       configuration
}

// resignation tells the members that the leader of term has stepped down.
type resignation struct {
	term      uint64
	successor string
}

type readRequest struct{ incarnation, sequence uint64 }

type readReply struct {
	readRequest
	index uint64
}

// changeRequest forwards a Change to the leader, which ignores it unless
// configurationVersion is current. A delayed copy therefore has no effect.
type changeRequest struct {
	Change
	configurationVersion uint64
}

type changeRefusal struct {
	Change
	reason string
}

func (*engineMessage) getType() messageType  { return typeEngine }
func (*heartbeat) getType() messageType      { return typeHeartbeat }
func (*heartbeatReply) getType() messageType { return typeHeartbeatReply }
func (*preVoteRequest) getType() messageType { return typePreVoteRequest }
func (*preVoteReply) getType() messageType   { return typePreVoteReply }
func (*snapshot) getType() messageType       { return typeSnapshot }
func (*resignation) getType() messageType    { return typeResignation }
func (*readRequest) getType() messageType    { return typeReadRequest }
func (*readReply) getType() messageType      { return typeReadReply }
func (*changeRequest) getType() messageType  { return typeChangeRequest }
func (*changeRefusal) getType() messageType  { return typeChangeRefusal }

var messageConstructors = map[messageType]func() message{
	typeEngine:         func() message { return new(engineMessage) },
	typeHeartbeat:      func() message { return new(heartbeat) },
	typeHeartbeatReply: func() message { return new(heartbeatReply) },
	typePreVoteRequest: func() message { return new(preVoteRequest) },
	typePreVoteReply:   func() message { return new(preVoteReply) },
	typeSnapshot:       func() message { return new(snapshot) },
	typeResignation:    func() message { return new(resignation) },
	typeReadRequest:    func() message { return new(readRequest) },
	typeReadReply:      func() message { return new(readReply) },
	typeChangeRequest:  func() message { return new(changeRequest) },
	typeChangeRefusal:  func() message { return new(changeRefusal) },
}

func (m *engineMessage) visitFields(c *fieldCoder) {
	c.visitIDs(&m.From, &m.To)
	c.visitEnum((*uint8)(&m.Kind), uint8(local.MessageAppendReply))
	c.visitUints(&m.Term, &m.campaignID, &m.challenge)
	c.visitBools(&m.isVerified)
	c.visitBytes(&m.Header)
	c.visitEntries(&m.Entries)
}

func (m *heartbeat) visitFields(c *fieldCoder) {
	c.visitIDs(&m.leaderID, &m.replicaID)
	c.visitUints(&m.term, &m.round, &m.commit.term, &m.commit.index, &m.trimIndex, &m.appliedIndex,
		&m.match.term, &m.match.index, &m.incarnation, &m.rejoinIndex)
	c.visitBools(&m.isEstablished, &m.isExcluded)
}

func (m *heartbeatReply) visitFields(c *fieldCoder) {
	c.visitIDs(&m.replicaID)
	c.visitUints(&m.term, &m.round, &m.incarnation, &m.appliedIndex)
	c.visitEnum((*uint8)(&m.diskState), uint8(diskVerified))
	c.visitBools(&m.isServing)
}

func (m *preVoteRequest) visitFields(c *fieldCoder) {
	c.visitUints(&m.term, &m.campaignID, &m.position.term, &m.position.index)
	c.visitConfiguration(&m.configuration)
}

func (m *preVoteReply) visitFields(c *fieldCoder) {
	c.visitIDs(&m.replicaID)
	c.visitUints(&m.term, &m.campaignID, &m.challenge)
	c.visitBools(&m.isVerified)
	c.visitConfiguration(&m.configuration)
}

func (m *snapshot) visitFields(c *fieldCoder) {
	c.visitIDs(&m.leaderID, &m.replicaID)
	c.visitUints(&m.term, &m.trimPoint.term, &m.trimPoint.index)
	c.visitConfiguration(&m.configuration)
}

func (m *resignation) visitFields(c *fieldCoder) {
	c.visitUints(&m.term)
	c.visitStrings(&m.successor)
}

func (m *readRequest) visitFields(c *fieldCoder) { c.visitUints(&m.incarnation, &m.sequence) }

func (m *readReply) visitFields(c *fieldCoder) { c.visitUints(&m.incarnation, &m.sequence, &m.index) }

func (m *changeRequest) visitFields(c *fieldCoder) {
	c.visitChange(&m.Change)
	c.visitUints(&m.configurationVersion)
}

func (m *changeRefusal) visitFields(c *fieldCoder) {
	c.visitChange(&m.Change)
	c.visitStrings(&m.reason)
}

func getEngineChecksum(engine local.Factory) uint32 { return crc32.ChecksumIEEE([]byte(engine.Name)) }

func encodeBundle(engineChecksum uint32, bundle []message) []byte {
	const fixedFieldBytes, entryFieldBytes = 96, 16
	capacity := fixedFieldBytes * len(bundle)
	for _, m := range bundle {
		if wrapped, ok := m.(*engineMessage); ok {
			for _, entry := range wrapped.Entries {
				capacity += entryFieldBytes + len(entry.Data)
			}
		}
	}
	coder := fieldCoder{buffer: binary.LittleEndian.AppendUint32(append(make([]byte, 0, capacity), formatVersion), engineChecksum)}
	for _, m := range bundle {
		coder.buffer = append(coder.buffer, byte(m.getType()))
		m.visitFields(&coder)
	}
	return coder.buffer
}

// decodeBundle returns messages that alias data.
func decodeBundle(engineChecksum uint32, data []byte) ([]message, error) {
	reader := codec.NewReader(data)
	reader.ReadVersion("company log message", formatVersion)
	if checksum := reader.ReadFixed(4); checksum != nil && binary.LittleEndian.Uint32(checksum) != engineChecksum {
		reader.Fail("the sender is configured with a different local engine")
	}
	coder := &fieldCoder{reader: reader}
	var bundle []message
	for len(bundle) == 0 || reader.Len() > 0 {
		decodedType := messageType(reader.ReadUint8())
		construct := messageConstructors[decodedType]
		if construct == nil {
			reader.Fail("unknown message type %d", decodedType)
			break
		}
		decoded := construct()
		decoded.visitFields(coder)
		bundle = append(bundle, decoded)
	}
	return bundle, reader.Finish()
}
