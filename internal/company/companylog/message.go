package companylog

import (
	"time"

	"github.com/nerova-freight/ledger/consensus/local"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/company/companylog/placement"
)

// formatVersion starts every message and configuration.
const formatVersion = 2

// maxMessageEntries limits the entries of one append message.
const maxMessageEntries = 1 << 20

// A message is encoded as a type byte, then the fields of its type in the order of visitFields.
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
	typeStateReport
	typePlacementReport
	typeEntryRequest
	typeEntryReply
	typeRemovalNotice
	typeTransferProgress
	typeVoteProgress
	typeLinkProbe
	typeLinkProbeReply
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
	// points, in an append, are those before and at the end of its entries. In an append without entries and in a
	// reply, the first is at the sender's commit index.
	points [2]logPoint
}

func (m *engineMessage) countEntryBytes() (byteCount int) {
	for _, entry := range m.Entries {
		byteCount += len(entry.Data)
	}
	return byteCount
}

// heartbeat goes from the leader to each member, whatever the state of its disk.
type heartbeat struct {
	term     uint64
	leaderID local.ReplicaID
	// round is echoed by the reply. Zero announces commit and needs no reply.
	round  uint64
	commit logPoint
	// isEstablished reports that the leader accepts proposals.
	isEstablished bool
	// trimIndex is the index that every member has stored.
	trimIndex       uint64
	appliedIndex    uint64
	electionTimeout time.Duration
	// comparisonIndex, unless zero, asks for a stateReport.
	comparisonIndex uint64
	lastComparison  comparisonResult
	// divergedIncarnation, unless zero, is a process whose log conflicts with the leader's.
	divergedIncarnation uint64
	// isUnheard reports that the leader has received nothing from the receiver for an election timeout.
	isUnheard bool
	// isSyncAwaited reports that a leadership transfer waits for the receiver's acknowledgement.
	isSyncAwaited bool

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
	commit       logPoint
	// firstStateIndex is the lowest index for which the sender can send a stateReport.
	firstStateIndex             uint64
	isServing, hasOutdatedState bool
}

// stateReport is a node's part in a comparison of the states.
type stateReport struct {
	statePoint
	// isVouched reports that an operator has vouched for this state during a dispute.
	isVouched bool
	// isCopy reports a set copyMarker. It implies an index, and excludes isVouched.
	isCopy bool
}

type placementReport struct{ placement.Report }

// entryRequest asks for a committed entry that the sender cannot read.
type entryRequest struct{ index uint64 }

// entryReply has the entry at point. Without one, point is the sender's trim point, which configuration covers.
// Entries that the sender does not know to be committed follow point.
type entryReply struct {
	point         logPoint
	entries       []local.Entry
	configuration configuration
}

// removalNotice is the leader's last message to a node that configuration no longer lists.
type removalNotice struct{ configuration configuration }

type preVoteRequest struct {
	// term is the candidate's current term.
	term, campaignID uint64
	position         position
	commit           logPoint
	configuration    configuration
}

type preVoteReply struct {
	term, campaignID uint64
	replicaID        local.ReplicaID
	// challenge is zero in a refusal.
	challenge     uint64
	isVerified    bool
	commit        logPoint
	configuration configuration
	// uncertainTail is the result of getUncertainTail. The candidate clears it if it lacks no such entry.
	uncertainTail position
}

// snapshot restarts a follower's log after the leader's trim point. It carries
// no state: the follower's state machine restores that by itself.
// leaderID is zero if a voter sends it to a candidate.
type snapshot struct {
	term                uint64
	leaderID, replicaID local.ReplicaID
	trimPoint           logPoint
	configuration       configuration
}

// resignation tells the members that the leader of term has stepped down, or must.
type resignation struct {
	term uint64
	handover
	// deposedNode is that leader if successor has deposed it, and otherwise empty.
	deposedNode string
}

// handover describes a leadership transfer to its successor.
type handover struct {
	successor string
	// isNamed reports that an operator chose the successor.
	isNamed bool
	// futileCount is the successor's placement.Selector.FutileCount.
	futileCount uint64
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

func (*engineMessage) getType() messageType   { return typeEngine }
func (*heartbeat) getType() messageType       { return typeHeartbeat }
func (*heartbeatReply) getType() messageType  { return typeHeartbeatReply }
func (*preVoteRequest) getType() messageType  { return typePreVoteRequest }
func (*preVoteReply) getType() messageType    { return typePreVoteReply }
func (*snapshot) getType() messageType        { return typeSnapshot }
func (*resignation) getType() messageType     { return typeResignation }
func (*readRequest) getType() messageType     { return typeReadRequest }
func (*readReply) getType() messageType       { return typeReadReply }
func (*changeRequest) getType() messageType   { return typeChangeRequest }
func (*changeRefusal) getType() messageType   { return typeChangeRefusal }
func (*stateReport) getType() messageType     { return typeStateReport }
func (*placementReport) getType() messageType { return typePlacementReport }
func (*entryRequest) getType() messageType    { return typeEntryRequest }
func (*entryReply) getType() messageType      { return typeEntryReply }
func (*removalNotice) getType() messageType   { return typeRemovalNotice }

var messageConstructors = map[messageType]func() message{
	typeEngine:          func() message { return new(engineMessage) },
	typeHeartbeat:       func() message { return new(heartbeat) },
	typeHeartbeatReply:  func() message { return new(heartbeatReply) },
	typePreVoteRequest:  func() message { return new(preVoteRequest) },
	typePreVoteReply:    func() message { return new(preVoteReply) },
	typeSnapshot:        func() message { return new(snapshot) },
	typeResignation:     func() message { return new(resignation) },
	typeReadRequest:     func() message { return new(readRequest) },
	typeReadReply:       func() message { return new(readReply) },
	typeChangeRequest:   func() message { return new(changeRequest) },
	typeChangeRefusal:   func() message { return new(changeRefusal) },
	typeStateReport:     func() message { return new(stateReport) },
	typePlacementReport: func() message { return new(placementReport) },
	typeEntryRequest:    func() message { return new(entryRequest) },
	typeEntryReply:      func() message { return new(entryReply) },
	typeRemovalNotice:   func() message { return new(removalNotice) },

	typeTransferProgress: func() message { return new(transferProgress) },
	typeVoteProgress:     func() message { return new(voteProgress) },
	typeLinkProbe:        func() message { return new(linkProbe) },
	typeLinkProbeReply:   func() message { return new(linkProbeReply) },
}

func (m *engineMessage) visitFields(c *fieldCoder) {
	c.visitIDs(&m.From, &m.To)
	c.visitEnum((*uint8)(&m.Kind), uint8(local.MessageAppendReply))
	c.visitUints(&m.Term, &m.campaignID, &m.challenge)
	c.visitBools(&m.isVerified)
	c.visitLogPoints(&m.points[0], &m.points[1])
	c.visitBytes(&m.Header)
	c.visitEntries(&m.Entries)
}

func (m *heartbeat) visitFields(c *fieldCoder) {
	c.visitIDs(&m.leaderID, &m.replicaID)
	c.visitUints(&m.term, &m.round, &m.trimIndex, &m.appliedIndex,
		&m.match.term, &m.match.index, &m.incarnation, &m.rejoinIndex)
	c.visitLogPoints(&m.commit)
	c.visitDurations(&m.electionTimeout)
	c.visitUints(&m.comparisonIndex, &m.lastComparison.index, &m.lastComparison.digest, &m.divergedIncarnation)
	c.visitEnum((*uint8)(&m.lastComparison.verdict), uint8(verdictMajority))
	c.visitBools(&m.isEstablished, &m.isUnheard, &m.isSyncAwaited, &m.isExcluded)
}

func (m *heartbeatReply) visitFields(c *fieldCoder) {
	c.visitIDs(&m.replicaID)
	c.visitUints(&m.term, &m.round, &m.incarnation, &m.appliedIndex, &m.firstStateIndex)
	c.visitLogPoints(&m.commit)
	c.visitEnum((*uint8)(&m.diskState), uint8(diskVerified))
	c.visitBools(&m.isServing, &m.hasOutdatedState)
}

func (m *preVoteRequest) visitFields(c *fieldCoder) {
	c.visitUints(&m.term, &m.campaignID, &m.position.term, &m.position.index)
	c.visitLogPoints(&m.commit)
	c.visitConfiguration(&m.configuration)
}

func (m *preVoteReply) visitFields(c *fieldCoder) {
	c.visitIDs(&m.replicaID)
	c.visitUints(&m.term, &m.campaignID, &m.challenge)
	c.visitBools(&m.isVerified)
	c.visitLogPoints(&m.commit)
	c.visitConfiguration(&m.configuration)
	c.visitUints(&m.uncertainTail.term, &m.uncertainTail.index)
}

func (m *snapshot) visitFields(c *fieldCoder) {
	c.visitIDs(&m.leaderID, &m.replicaID)
	c.visitUints(&m.term)
	c.visitLogPoints(&m.trimPoint)
	c.visitConfiguration(&m.configuration)
}

func (m *resignation) visitFields(c *fieldCoder) {
	c.visitUints(&m.term, &m.futileCount)
	c.visitBools(&m.isNamed)
	c.visitStrings(&m.successor, &m.deposedNode)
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

func (m *stateReport) visitFields(c *fieldCoder) {
	c.visitUints(&m.index, &m.digest)
	c.visitBools(&m.isVouched, &m.isCopy)
}

func (m *placementReport) visitFields(c *fieldCoder) {
	c.visitDurations(&m.Timestamp, &m.Echo, &m.InboundDelay, &m.WallTime)
	c.visitDurations(&m.SyncDelay, &m.ResponseDelay, &m.PeakDelay, &m.TimerDelay)
	c.visitEnum((*uint8)(&m.Defect), uint8(placement.DefectStopping))
	c.visitBools(&m.IsPreferred, &m.HasMissingLink, &m.HasPenalty, &m.RequestsLargeProbes)
	c.visitUints(&m.WriteRate, &m.UsedMillicores, &m.AvailableMillicores, &m.LoadPercent, &m.FaultCount)
	c.visitUints(&m.Term, &m.AppliedIndex)
	visitLength(c, &m.Routes, consortium.MaxMemberCount)
	for i := range m.Routes {
		c.visitDurations(&m.Routes[i].RoundTrip, &m.Routes[i].Limit)
	}
	visitLength(c, &m.RoundTrips, MaxMembers)
	for i := range m.RoundTrips {
		c.visitStrings(&m.RoundTrips[i].Node)
		c.visitDurations(&m.RoundTrips[i].Duration)
	}
}

func (m *entryRequest) visitFields(c *fieldCoder) { c.visitUints(&m.index) }

func (m *entryReply) visitFields(c *fieldCoder) {
	c.visitLogPoints(&m.point)
	c.visitEntries(&m.entries)
	c.visitConfiguration(&m.configuration)
}

func (m *removalNotice) visitFields(c *fieldCoder) { c.visitConfiguration(&m.configuration) }
