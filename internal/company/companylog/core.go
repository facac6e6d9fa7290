package companylog

import (
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/nerova-freight/ledger/consensus/local"
	"github.com/nerova-freight/ledger/internal/company/companylog/placement"
	"github.com/nerova-freight/ledger/internal/storage/wal"
)

// Core is one node's company log as a passive state machine. It is not safe for
// concurrent use. After each call its driver:
//
//   - sends the result of TakePackets;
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
	// err is the first failure. finishStep clears one that a repair or a new log resolves.
	err error

	log           *wal.Log
	hasRetiredLog bool
	unreadable    unreadableLog
	saved         savedState
	membership    local.Membership // derived from saved.configuration
	diskState     diskState
	// markedConfigurationID, unless zero, is the configuration that an unverified log had according to its end marker.
	markedConfigurationID configurationID
	// configurationID caches that of saved.configuration for describeLog.
	configurationID configurationID
	// discardedIndex is Status.DiscardedIndex.
	discardedIndex uint64
	// isLossVouched reports that an operator has accepted a loss of this log, and that no leader was heard since.
	isLossVouched bool
	// isLogAccepted reports that a leader has heard this incarnation, and has found no conflict with its log.
	isLogAccepted bool
	// candidateLogs has the log of each other node that has campaigned.
	candidateLogs map[string]candidateLog
	// rejoinIndex is the commit index at which an admitted disk is verified.
	rejoinIndex uint64

	// engine is nil while diskState is diskEmpty, and during a repair except for handleElectionDuringRepair.
	engine      local.Engine
	commitIndex uint64
	// uncommittedConfigurations lists the membership entries above commitIndex.
	uncommittedConfigurations []configurationEntry
	// sender is the origin of the engine message being handled.
	sender messageSender
	// isSyncDeferrable reports that no commit waits for the message being handled.
	isSyncDeferrable bool
	entryBuffer      []wal.Entry
	appended         []Entry
	// loopback holds the messages that this node sent to itself.
	loopback []message

	// leadership is nil unless the engine leads.
	leadership  *leadership
	election    electionState
	timer       electionTimer
	leaderLink  leaderLink
	depositions depositionHistory
	reads       readTracker
	syncs       syncScheduler
	applies     applyTracker
	states      stateHistory
	copyMarker  copyMarker
	repair      logRepair
	tailCopies  map[string]*tailCopy // by source node; see requestLostTail
	outbox      outbox
	monitor     *placement.Monitor
	slowNodes   []string
	// intervalDeadline ends the current heartbeat interval.
	intervalDeadline time.Time

	// conflicting is the last received configuration that conflictsWith this node's, from conflictingNode.
	conflicting     configuration
	conflictingNode string
	// lastRefusal is the leader's last answer to a forwarded Change.
	lastRefusal changeRefusal
	// peerRefusal says why the last refused message was refused, at peerRefusalTime.
	peerRefusal     string
	peerRefusalTime time.Time
	// nextWarningTime rate-limits the warnings about refused messages.
	nextWarningTime time.Time
}

// OpenCore opens the log in options.Directory. An empty, damaged, unreadable or stale log
// is not an error: the node then waits for a leader to add it as a learner.
func OpenCore(options Options) (*Core, error) {
	if options.FS == nil || options.Directory == "" || options.NodeName == "" ||
		options.Engine.New == nil || options.StateMachine == nil {
		return nil, errors.New("companylog.Options needs FS, Directory, NodeName, Engine and StateMachine")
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
		candidateLogs:  map[string]candidateLog{},
	}
	c.monitor = placement.NewMonitor(options.NodeName, c.now, c.generateNonce())
	c.applies = applyTracker{
		appliedIndex: options.StateMachine.GetAppliedIndex(), durableIndex: options.StateMachine.GetDurableIndex(),
		lagTimeout: options.ElectionTimeout, copyIndex: options.CopyIndex,
	}
	c.states = newStateHistory(statePoint{c.applies.appliedIndex, options.StateMachine.GetStateDigest()})
	c.copyMarker = loadCopyMarker(options.FS, options.StateDirectory)
	c.loadLog(false)
	c.finishStep()
	c.fail(c.checkStateGeneration())
	c.intervalDeadline = options.Now().Add(options.HeartbeatInterval)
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
		err = counter.Close()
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
	if c.leadership != nil && c.states.isDisputed {
		return ErrBusy
	}
	defer c.finishStep()
	return c.proposeEntry(local.EntryRecord, data)
}

// Receive handles a message from another node and takes ownership of data.
func (c *Core) Receive(from string, data []byte) {
	if !c.beginStep() {
		return
	}
	bundle, err := decodeBundle(c.getBundleHeader(), data)
	if err != nil {
		c.recordRefusal(from, err)
		return
	}
	commitIndex := findAnnouncedCommitIndex(bundle)
	for _, received := range bundle {
		if c.err == nil {
			c.isSyncDeferrable = isCommittedAppend(received, commitIndex)
			c.handleMessage(from, received)
		}
	}
	c.isSyncDeferrable = false
	c.finishStep()
}

// TakePackets returns the messages that the calls so far have produced. The slice is valid until the next call.
func (c *Core) TakePackets() []Packet { return c.outbox.takePackets(c.getBundleHeader()) }

// TakeAppendedEntries returns the first records that were appended since the last call, so that the state machine can
// prepare them. They may never commit. The slice is valid until the next call of the Core.
func (c *Core) TakeAppendedEntries() []Entry {
	appended := c.appended
	c.appended = c.appended[:0]
	return appended
}

func (c *Core) getBundleHeader() bundleHeader {
	return bundleHeader{c.engineChecksum, c.getGeneration()}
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
		if follower := c.leadership.findPeer(node); follower != nil && follower.queue.isEager {
			c.leadership.scheduler.startSelection(c.now, c.log.GetLastIndex()+1)
			c.finishStep()
		}
	case node == c.election.leader:
		c.handleLeaderLoss(handover{})
		c.finishStep()
	}
}

// GetDeadline returns the time at which Tick has work to do.
func (c *Core) GetDeadline() time.Time {
	deadline := c.intervalDeadline
	if syncDeadline := c.syncs.getDeadline(); syncDeadline.After(c.now) {
		deadline = getEarliestDeadline(deadline, syncDeadline)
	}
	if c.leadership != nil {
		deadline = getEarliestDeadline(deadline, c.leadership.readRoundDeadline)
		return getEarliestDeadline(deadline, c.leadership.scheduler.getDeadline())
	}
	return getEarliestDeadline(deadline, c.timer.deadline)
}

// Tick runs the timers that are due.
func (c *Core) Tick() {
	if !c.beginStep() {
		return
	}
	if hasExpired(c.intervalDeadline, c.now) {
		c.finishInterval()
	}
	if c.leadership != nil {
		c.leadership.scheduler.runTimers(c.now, c.log.GetLastIndex())
		c.checkReadRound()
	} else if hasExpired(c.timer.deadline, c.now) {
		c.handleElectionTimeout()
	}
	c.finishStep()
}

// finishInterval does the work of each heartbeat interval.
func (c *Core) finishInterval() {
	c.monitor.RecordTimerDelay(c.now, c.now.Sub(c.intervalDeadline))
	c.intervalDeadline = c.now.Add(c.monitor.GetNextInterval(c.options.HeartbeatInterval))
	c.applies.lagTimeout = c.options.ElectionTimeout + lagDelayFactor*c.monitor.EstimateReplyDelay(c.now)
	c.sendReports()
	c.slowNodes = c.monitor.UpdateSlowNodes(c.now)
	switch {
	case c.unreadable.err != nil:
		c.retryUnreadableLog()
	case c.repair.isActive():
		c.retryRepair()
	default:
		c.adoptMarkedConfiguration()
		c.requestLostTail()
	}
	if c.leadership != nil {
		c.finishLeaderInterval()
	} else {
		c.checkAwaitedNodes()
		c.checkFollowerLag()
	}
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
	c.clearCopyMarker()
	if c.err != nil {
		c.recoverFromFailure()
	}
}

func (c *Core) fail(err error) {
	if c.err == nil {
		c.err = err
	}
}

func (c *Core) handleMessage(from string, received message) {
	if request, isPreVote := received.(*preVoteRequest); isPreVote && from != c.options.NodeName {
		c.recordCandidateLog(from, request)
	}
	switch m := received.(type) {
	case *entryRequest:
		c.handleEntryRequest(from, m)
	case *entryReply:
		c.handleEntryReply(from, m)
	case *placementReport:
		c.monitor.HandleReport(c.now, c.options.GetWallTime(), from, m.Report)
	default:
		if !c.repair.isActive() && c.unreadable.err == nil {
			c.handleProtocolMessage(from, received)
		} else if m, isHeartbeat := received.(*heartbeat); isHeartbeat && m.isEstablished && m.term >= c.saved.Term {
			c.abandonUnusableLog()
		} else {
			c.handleElectionDuringRepair(from, received)
		}
	}
}

func (c *Core) handleProtocolMessage(from string, received message) {
	switch m := received.(type) {
	case *stateReport:
		if follower := c.leadership.findPeer(from); follower != nil {
			follower.stateReport = *m
		}
	case *removalNotice:
		if c.diskState != diskEmpty {
			c.adoptConfiguration(m.configuration)
		}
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
		c.handleResignation(m)
	case *transferProgress:
		c.handleTransferProgress(from, m)
	case *voteProgress:
		c.handleVoteProgress(m)
	case *linkProbe:
		c.handleLinkProbe(from, m)
	case *linkProbeReply:
		c.handleLinkProbeReply(from, m)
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

func (c *Core) sendMessage(node string, m message) {
	switch {
	case c.err != nil:
	case node == c.options.NodeName:
		c.loopback = append(c.loopback, m)
	default:
		c.outbox.addMessage(node, m)
	}
}

func (c *Core) recordRefusal(from string, err error) {
	const warningInterval = 10 * time.Second
	c.peerRefusal, c.peerRefusalTime = fmt.Sprintf("node %s is refused: %v", from, err), c.now
	if !c.now.Before(c.nextWarningTime) {
		c.nextWarningTime = c.now.Add(warningInterval)
		c.logger.Warn("refused a company log message", "from", from, "error", err)
	}
}

// generateNonce returns a random value that is valid as a replica id and
// distinct from the small ids that Bootstrap assigns.
func (c *Core) generateNonce() uint64 { return c.options.Random.Uint64()>>2 | 1<<62 }
