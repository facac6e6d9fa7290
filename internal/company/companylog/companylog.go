// Package companylog replicates one company's log among its nodes, on any
// local engine, and applies it to a state machine.
//
// Core holds all the logic and is passive: it owns no goroutine, clock or
// socket. Log drives a Core with goroutines. Core provides what engines share:
//
//   - pre-votes (election.go), heartbeats (heartbeat.go, follower.go) and leadership transfers (transfer.go);
//   - read indexes (read_index.go), membership changes (change.go, quorum_probe.go),
//     trimming and restores (apply.go);
//   - the rules under which a node with an old, empty or damaged disk may vote (recovery.go, repair.go,
//     lost_tail.go, vouch.go);
//   - the comparison of the nodes' logs and states (log_digest.go, state_digest.go).
//
// Core connects parts that own their state and know nothing of Core: appendScheduler, syncScheduler, electionTimer,
// readTracker, applyTracker, stateHistory, logRepair, outbox and package placement.
package companylog

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"math/rand/v2"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerova-freight/ledger/consensus/local"
	"github.com/nerova-freight/ledger/internal/network/identity"
	"github.com/nerova-freight/ledger/internal/storage/wal"
)

// Limits.
const (
	// MaxRecordBytes limits the data of one proposal.
	MaxRecordBytes = 64 << 20
	// MaxMessageBytes limits Packet.Data.
	MaxMessageBytes = MaxRecordBytes + 1<<20
	// MaxMembers limits the nodes of a company.
	MaxMembers = 31

	// maxBatchBytes limits an append message or Apply call with several entries.
	maxBatchBytes = 1 << 20
	// maxInflightBytes limits the unacknowledged entries sent to one follower.
	maxInflightBytes = 8 << 20
	// maxPendingBytes limits a leader's uncommitted or unsynced proposals.
	maxPendingBytes = 128 << 20
	// maxHeldMessages limits the replies that wait for a sync; more are dropped.
	maxHeldMessages = 4096
	// maxAppendedEntries limits the result of TakeAppendedEntries.
	maxAppendedEntries = 16
	maxIndex           = math.MaxUint64
)

var (
	// ErrNotLeader refuses a proposal on a node that does not lead. Nothing was written.
	ErrNotLeader = local.ErrNotLeader
	// ErrBusy refuses a proposal while too much data is uncommitted or unsynced.
	// Nothing was written, and the caller can retry.
	ErrBusy = errors.New("the company log is temporarily refusing proposals")
	// ErrStopped reports a call on a log that has stopped.
	ErrStopped = errors.New("the company log has stopped")
	// ErrLogDiverged stops a node whose log holds other committed entries than a majority's. The log and the state
	// may hold the only copy of some writes, and must both be moved away before the node can rejoin.
	ErrLogDiverged = errors.New("the company log of this node differs from that of the other nodes")
	// ErrStateDiverged stops a node whose state differs from a majority's. Only the state must be moved away.
	ErrStateDiverged = errors.New("the ledger of this node differs from that of a majority of the nodes")
)

// Entry is a committed log entry.
type Entry struct {
	Index uint64
	// Data is what was proposed, or nil for an engine or membership entry. It is
	// immutable, and the receiver can keep it.
	Data []byte
	// Digest covers the log up to this entry. It is zero for the first entries of a log, and for those of version
	// 0.1.0.
	Digest uint64
	// StateDigest is set by StateMachine.Apply, to what GetStateDigest returns after this entry.
	StateDigest uint64
}

// StateMachine consumes the log. Its methods are never called concurrently, and
// can call Log.Propose and Log.Status.
type StateMachine interface {
	// Apply applies consecutive entries that start at GetAppliedIndex()+1. An
	// error stops the log.
	Apply(entries []Entry) error
	// GetAppliedIndex returns the last applied index. It can be ahead of the log.
	GetAppliedIndex() uint64
	// GetStateDigest returns a running digest of what Apply has written, or 0 if that is unknown.
	GetStateDigest() uint64
	// GetDurableIndex returns the applied index that survives a crash. The log is
	// trimmed no further.
	GetDurableIndex() uint64
	// Restore replaces the state with one at minimumIndex or above, copied from
	// sourceNodes, which lists followers first. It is called again after an error. It should
	// first make the applied entries durable, because the log may no longer hold them.
	Restore(ctx context.Context, minimumIndex uint64, sourceNodes []string) error
}

// Network reaches the company's other nodes.
type Network interface {
	// Send queues message for node and can drop it. It must not block, modify
	// message or call back into the log. It can retain message.
	Send(node string, message []byte)
}

// Member is one node of the company.
type Member struct {
	Name string
	// Address is stored for the network; the log does not interpret it.
	Address string
}

// Role is what a node currently does.
type Role string

// The roles.
const (
	// RoleLeader accepts proposals. It has committed an entry of its own term.
	RoleLeader Role = "leader"
	// RoleFollower votes and serves.
	RoleFollower Role = "follower"
	// RoleLearner receives entries under a new replica id and does not count in every quorum yet.
	RoleLearner Role = "learner"
	// RoleReplica is a read replica that serves.
	RoleReplica Role = "replica"
	// RoleRecovering has not verified its disk or has not caught up.
	RoleRecovering Role = "recovering"
	// RoleDown appears only in MemberStatus, for a node that does not answer.
	RoleDown Role = "down"
)

// Status describes a node's view of the log.
type Status struct {
	Role Role
	// IsReady reports that the node has applied up to a read index obtained since
	// its start, and that its state matches the other nodes'. Otherwise it must not answer clients.
	IsReady bool
	// IsRestoring reports that the state machine is behind the log's first index.
	IsRestoring bool
	// IsLagging reports that another node has applied more entries for longer than an election timeout.
	IsLagging bool
	// Leader is the name of the node that accepts proposals, or empty if unknown.
	Leader string
	// Reason says what the node is waiting for. It is empty on a healthy node.
	Reason string
	// LeaderDisadvantage, on a leader, says why another node would lead better. Its subject is the leader.
	LeaderDisadvantage string
	// Generation is 0 while the log and the state are empty.
	Generation uint64
	Term       uint64
	ReplicaID  local.ReplicaID

	FirstIndex, LastIndex, CommitIndex, AppliedIndex uint64
	// DiscardedIndex, unless zero, is the last entry of a tail that this process found torn or damaged after a reboot.
	// It and LostIndex can be wal.UnknownEnd.Index.
	DiscardedIndex uint64
	// LostIndex, unless zero, is the last entry of a damaged tail that this node has acknowledged, and must get again.
	LostIndex uint64
	// Members is sorted by name. It is empty on a node that has no log yet.
	Members []MemberStatus
	// RemovalTimes has the time, in whole seconds, of each name's last committed removal.
	RemovalTimes map[string]time.Time
}

// MemberStatus describes one member.
type MemberStatus struct {
	Member
	// IsVoter is false for a read replica, which IsReadOnly, and for a node that was added and has not caught up.
	IsVoter, IsReadOnly bool
	// IsLeaving reports that its removal has begun.
	IsLeaving bool
	// Role, MatchIndex and AppliedIndex are known only on the leader. For a node that has never answered it,
	// AppliedIndex is an upper bound.
	Role                     Role
	MatchIndex, AppliedIndex uint64
}

// Options configures a Core or a Log. Zero values select the defaults, except
// in the first group.
type Options struct {
	FS vfs.FS
	// Directory holds the log and nothing else.
	Directory    string
	NodeName     string
	Engine       local.Factory
	StateMachine StateMachine

	// StateDirectory exists, and is lost only together with the state. The log keeps one file in it; see copyMarker.
	// It defaults to Directory.
	StateDirectory string
	// Network is used by Log. A Core returns its messages from TakePackets.
	Network Network
	// Identity is stored in the log, which then refuses to open under another. Its generation is not used.
	Identity identity.Identity
	// IsConfiguredAlone reports whether the node's configuration, which lies outside its data directory, names no
	// other node. Only then can it lead as the sole voter with an unverified disk, and only otherwise can a node be
	// added to a sole voter. The default returns false.
	IsConfiguredAlone func() bool
	// OnAppend, unless nil, is called by Log with the result of Core.TakeAppendedEntries. It must not block, call the
	// log or retain the slice.
	OnAppend func([]Entry)
	// OnStatusChange is called by Log on one goroutine, first at the start and
	// then after a change of the role, readiness, leader, term or membership.
	// Changes that occur during a call are merged. Core does not call it.
	OnStatusChange func(Status)
	Logger         *slog.Logger
	// SyncCounter defaults to a file in /dev/shm, see GetSyncCounterPath, if FS
	// is backed by the operating system, and otherwise to a new MemorySyncCounter.
	SyncCounter SyncCounter
	// Now and Random default to the system's. A seeded Random must give other
	// values at each restart, because replica ids and nonces come from it.
	Now    func() time.Time
	Random *rand.Rand
	// GetWallTime returns the clock that is compared with the other nodes'. It defaults to Now.
	GetWallTime func() time.Time
	// GetCertificateTime returns when this node's certificate was issued. It may be nil.
	GetCertificateTime func() time.Time

	// HeartbeatInterval defaults to 100 ms.
	HeartbeatInterval time.Duration
	// ElectionTimeout is the silence after which a leader is replaced. It defaults to 5 heartbeat intervals,
	// and is extended by the measured delays of the network and the processors.
	ElectionTimeout time.Duration
	// MaxRetainedBytes limits the applied log that is kept for a lagging member.
	// It defaults to 256 MiB.
	MaxRetainedBytes int64
	// GetRetention returns what a reader of Log.ReadCommitted still needs. It must not block or call the log. The
	// default retains nothing.
	GetRetention func() Retention
	// CopyIndex, if the state has not applied it, starts the log with one attempt to restore a state that has. It is
	// for an entry that this node cannot apply.
	CopyIndex uint64
	// UsesTwoSyncs makes every reply wait for the end marker, and not for a copy of its frame; see
	// config.Storage.TwoSyncs.
	UsesTwoSyncs bool
	// ObserveSync, unless nil, is called for each frame with the time from the start of its write to its replies. It
	// must not block or call the log.
	ObserveSync func(time.Duration)
	// ObserveDiskWrite, unless nil, is called by Log with the duration of each write of a frame, a copy or an end marker,
	// on any goroutine.
	ObserveDiskWrite func(time.Duration)
	// WAL configures the write-ahead log. CacheBytes defaults to 8 MiB.
	WAL wal.Options
}

func (o Options) applyDefaults() Options {
	if o.StateDirectory == "" {
		o.StateDirectory = o.Directory
	}
	if o.Logger == nil {
		o.Logger = slog.New(slog.DiscardHandler)
	}
	if o.Now == nil {
		o.Now = time.Now
	}
	if o.GetWallTime == nil {
		o.GetWallTime = o.Now
	}
	if o.IsConfiguredAlone == nil {
		o.IsConfiguredAlone = func() bool { return false }
	}
	if o.Random == nil {
		o.Random = rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))
	}
	if o.HeartbeatInterval == 0 {
		o.HeartbeatInterval = 100 * time.Millisecond
	}
	if o.ElectionTimeout == 0 {
		o.ElectionTimeout = 5 * o.HeartbeatInterval
	}
	if o.MaxRetainedBytes == 0 {
		o.MaxRetainedBytes = 256 << 20
	}
	if o.GetRetention == nil {
		o.GetRetention = func() Retention { return Retention{Index: maxIndex} }
	}
	if o.WAL.CacheBytes == 0 {
		o.WAL.CacheBytes = maxInflightBytes
	}
	if o.ObserveSync == nil {
		o.ObserveSync = func(time.Duration) {}
	}
	return o
}
