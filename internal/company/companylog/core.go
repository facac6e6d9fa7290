package companylog

import (
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/nerova-freight/ledger/consensus/local"
	"github.com/nerova-freight/ledger/internal/storage/wal"
)

// Core is one node's company log as a passive state machine. It is not safe for
// concurrent use. After each call its driver:
//
//   - stops if Err is not nil;
//   - runs the results of TakeWrite and TakeApply, each independently of the
//     other and of further calls, and reports them to FinishWrite and FinishApply;
//   - calls Tick at GetDeadline, or more often.
//
// Core itself touches the disk only to read old entries and to replace its log.
type Core struct {
	options        Options
	logger         *slog.Logger
	store          store
	engineChecksum uint32
	// incarnation identifies this process, or its current log if that was replaced.
	incarnation uint64
	now         time.Time
	// err is the first failure. finishStep clears one that retiring the log repairs.
	err error

	log           *wal.Log
	hasRetiredLog bool
	saved         savedState
	membership    local.Membership // derived from saved.configuration
	diskState     diskState
	// rejoinIndex is the commit index at which an admitted disk is verified.
	rejoinIndex uint64

	// engine is nil while diskState is diskEmpty.
	engine      local.Engine
	commitIndex uint64
	// uncommittedConfigurations lists the membership entries above commitIndex.
	uncommittedConfigurations []configurationEntry
	// sender is the origin of the engine message being handled.
	sender messageSender
	// loopback holds the messages that this node sent to itself.
	loopback []message

	// leadership is nil unless the engine leads.
	leadership *leadership
	election   electionState
	reads      readState
	writes     writeState
	applies    applyState
	// conflicting is the last received configuration that conflictsWith this node's, from conflictingNode.
	conflicting     configuration
	conflictingNode string
	// lastRefusal is the leader's last answer to a forwarded Change.
	lastRefusal changeRefusal
	// nextWarningTime rate-limits the warnings about undecodable messages.
	nextWarningTime time.Time
}

// OpenCore opens the log in options.Directory. An empty, damaged or stale log
// is not an error: the node then waits for a leader to add it as a learner.
func OpenCore(options Options) (*Core, error) {
	if options.FS == nil || options.Directory == "" || options.NodeName == "" ||
		options.Engine.New == nil || options.Network == nil || options.StateMachine == nil {
		return nil, errors.New("companylog.Options needs FS, Directory, NodeName, Engine, Network and StateMachine")
	}
	options = options.applyDefaults()
	if options.SyncCounter == nil {
		options.SyncCounter = openDefaultSyncCounter(options)
	}
	c := &Core{
		options:        options,
		logger:         options.Logger,
		store:          store{options.FS, options.Directory},
		engineChecksum: getEngineChecksum(options.Engine),
		now:            options.Now(),
	}
	c.applies.appliedIndex = options.StateMachine.GetAppliedIndex()
	c.loadLog(false)
	c.finishStep()
	if c.err != nil {
		return nil, errors.Join(fmt.Errorf("open company log %s: %w", options.Directory, c.err), c.Close())
	}
	return c, nil
}

// Close releases the files without writing, like a crash.
func (c *Core) Close() error {
	c.fail(ErrStopped)
	var err error
	if counter, isFile := c.options.SyncCounter.(*fileSyncCounter); isFile {
		err = counter.file.Close()
		c.options.SyncCounter = nil
	}
	return errors.Join(err, c.closeLog())
}

// Err returns the failure that stopped the core, such as a failed sync.
func (c *Core) Err() error { return c.err }

// Propose appends a record to the leader's log and takes ownership of data. A
// nil error means that the record commits, in order, unless this term ends first.
func (c *Core) Propose(data []byte) error {
	if len(data) == 0 || len(data) > MaxRecordBytes {
		return fmt.Errorf("record has %d bytes, expected 1 to %d", len(data), MaxRecordBytes)
	}
	if !c.beginStep() {
		return ErrStopped
	}
	defer c.finishStep()
	return c.proposeEntry(local.EntryRecord, data)
}

// Receive handles a message from another node and takes ownership of data.
func (c *Core) Receive(from string, data []byte) {
	if !c.beginStep() {
		return
	}
	bundle, err := decodeBundle(c.engineChecksum, data)
	if err != nil {
		c.warnAboutMessage(from, err)
		return
	}
	for _, received := range bundle {
		if c.err == nil {
			c.handleMessage(from, received)
		}
	}
	c.finishStep()
}

// NotifyConnected reports that a connection to the named node was established.
func (c *Core) NotifyConnected(string) {
	if !c.beginStep() {
		return
	}
	if c.leadership != nil {
		c.sendHeartbeats()
	} else if e := &c.election; e.leader == "" && e.campaign == nil && !e.hasYielded || c.isPreVoting() {
		c.shortenElectionTimeout()
	}
	c.finishStep()
}

// NotifyDisconnected reports that the connection to node was lost. If node is
// the leader, an election starts without waiting for the election timeout.
func (c *Core) NotifyDisconnected(node string) {
	switch {
	case !c.beginStep():
	case c.leadership != nil:
		if follower := c.leadership.findPeer(node); follower != nil && follower.isEager {
			c.startRace(c.log.GetLastIndex()+1, false)
		}
	case node == c.election.leader:
		c.handleLeaderLoss("")
		c.finishStep()
	}
}

// GetDeadline returns the time at which Tick has work to do.
func (c *Core) GetDeadline() time.Time {
	if c.leadership != nil {
		return c.leadership.getDeadline()
	}
	return c.election.deadline
}

// Tick runs the timers that are due.
func (c *Core) Tick() {
	if !c.beginStep() {
		return
	}
	if c.leadership != nil {
		c.runLeaderTimers()
	} else if !c.now.Before(c.election.deadline) {
		c.handleElectionTimeout()
	}
	c.finishStep()
}

func (c *Core) beginStep() bool {
	c.now = c.options.Now()
	return c.err == nil
}

// finishStep does the work that follows from an event.
func (c *Core) finishStep() {
	for c.err == nil {
		for len(c.loopback) > 0 && c.err == nil {
			next := c.loopback[0]
			c.loopback = c.loopback[1:]
			c.handleMessage(c.options.NodeName, next)
		}
		if c.leadership != nil {
			c.advanceLeadership()
		}
		c.advanceReads()
		if len(c.loopback) == 0 {
			break
		}
	}
	if errors.Is(c.err, wal.ErrDamaged) || errors.Is(c.err, errStaleLog) {
		c.retireLog()
	}
}

func (c *Core) fail(err error) {
	if c.err == nil {
		c.err = err
	}
}

func (c *Core) handleMessage(from string, received message) {
	switch m := received.(type) {
	case *engineMessage:
		c.handleEngineMessage(from, m)
	case *heartbeat:
		c.handleHeartbeat(from, m)
	case *heartbeatReply:
		c.handleHeartbeatReply(from, m)
	case *preVoteRequest:
		c.handlePreVoteRequest(from, m)
	case *preVoteReply:
		c.handlePreVoteReply(from, m)
	case *snapshot:
		c.handleSnapshot(from, m)
	case *resignation:
		if from == c.election.leader && m.term >= c.saved.Term {
			c.handleLeaderLoss(m.successor)
		}
	case *readRequest:
		c.handleReadRequest(from, *m)
	case *readReply:
		c.handleReadReply(m)
	case *changeRequest:
		c.handleChangeRequest(from, m)
	case *changeRefusal:
		c.lastRefusal = *m
	}
}

func (c *Core) sendMessage(node string, m message) { c.sendMessages(node, []message{m}) }

// sendMessages sends a bundle, which its receiver handles in one step.
func (c *Core) sendMessages(node string, bundle []message) {
	switch {
	case c.err != nil:
	case node == c.options.NodeName:
		c.loopback = append(c.loopback, bundle...)
	default:
		c.options.Network.Send(node, encodeBundle(c.engineChecksum, bundle))
	}
}

func (c *Core) warnAboutMessage(from string, err error) {
	const warningInterval = 10 * time.Second
	if !c.now.Before(c.nextWarningTime) {
		c.nextWarningTime = c.now.Add(warningInterval)
		c.logger.Warn("dropped a company log message", "from", from, "error", err)
	}
}

// generateNonce returns a random value that is valid as a replica id and
// distinct from the small ids that Bootstrap assigns.
func (c *Core) generateNonce() uint64 { return c.options.Random.Uint64()>>2 | 1<<62 }
