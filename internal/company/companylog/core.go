package companylog

import (
	"errors"
	"fmt"
	"time"

	"github.com/nerova-freight/ledger/consensus/local"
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
//
// Core passes each event to the parts that own the state. A part knows only those below it, and none knows Core:
//
//	engineDriver
//	elector, leadership
//	applyTracker, stateHistory, readTracker
//	diskVerifier
//	membershipTracker
//	storedLog
//	syncScheduler
//	environment
type Core struct {
	baseParts
	driver   *engineDriver
	election *elector
	reads    readTracker

	engineChecksum uint32
	slowNodes      []string
	// intervalDeadline ends the current heartbeat interval.
	intervalDeadline time.Time
	// lastRefusal is the leader's last answer to a forwarded Change.
	lastRefusal changeRefusal
}

// baseParts are the parts that a node has in every role.
type baseParts struct {
	*environment
	syncs      *syncScheduler
	stored     *storedLog
	membership *membershipTracker
	disk       *diskVerifier
	applies    *applyTracker
	states     *stateHistory
}

func newBaseParts(options Options) baseParts {
	env := newEnvironment(options)
	syncs := &syncScheduler{environment: env}
	stored := &storedLog{environment: env, syncs: syncs}
	membership := &membershipTracker{environment: env, stored: stored}
	disk := &diskVerifier{
		environment: env, syncs: syncs, stored: stored, membership: membership,
		store: store{options.FS, options.Directory},
	}
	applies := &applyTracker{
		environment: env, stored: stored, disk: disk, lagTimeout: heartbeatsPerLag * options.HeartbeatInterval,
		appliedIndex: options.StateMachine.GetAppliedIndex(), durableIndex: options.StateMachine.GetDurableIndex(),
	}
	states := newStateHistory(statePoint{applies.appliedIndex, options.StateMachine.GetStateDigest()})
	return baseParts{env, syncs, stored, membership, disk, applies, &states}
}

// OpenCore opens the log in options.Directory. An empty, damaged or stale log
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
	parts := newBaseParts(options)
	election := &elector{baseParts: parts}
	c := &Core{
		baseParts: parts, election: election, driver: &engineDriver{baseParts: parts, election: election},
		engineChecksum: getEngineChecksum(options.Engine),
	}
	c.loadLog(false)
	c.finishStep()
	c.fail(c.applies.checkStateGeneration())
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
	return errors.Join(err, c.stored.closeLog())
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
	if c.driver.isLeading() && c.states.isDisputed {
		return ErrBusy
	}
	defer c.finishStep()
	return c.driver.proposeEntry(local.EntryRecord, data)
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
			c.syncs.isSyncDeferrable = isCommittedAppend(received, commitIndex)
			c.handleMessage(from, received)
		}
	}
	c.syncs.isSyncDeferrable = false
	c.finishStep()
}

// TakePackets returns the messages that the calls so far have produced. The slice is valid until the next call.
func (c *Core) TakePackets() []Packet { return c.outbox.takePackets(c.getBundleHeader()) }

// TakeAppendedEntries returns the first records that were appended since the last call, so that the state machine can
// prepare them. They may never commit. The slice is valid until the next call of the Core.
func (c *Core) TakeAppendedEntries() []Entry {
	appended := c.stored.appended
	c.stored.appended = c.stored.appended[:0]
	return appended
}

func (c *Core) getBundleHeader() bundleHeader {
	return bundleHeader{c.engineChecksum, c.applies.getGeneration()}
}

// NotifyConnected reports that a connection to the named node was established.
func (c *Core) NotifyConnected(string) {
	if !c.beginStep() {
		return
	}
	if c.driver.isLeading() {
		c.driver.leadership.sendHeartbeats()
	} else if c.election.isWaitingForPeers() {
		c.election.shortenElectionTimeout()
	}
	c.finishStep()
}

// NotifyDisconnected reports that the connection to node was lost. If node is
// the leader, an election starts without waiting for the election timeout.
func (c *Core) NotifyDisconnected(node string) {
	switch {
	case !c.beginStep():
	case c.driver.isLeading():
		if follower := c.driver.leadership.findPeer(node); follower != nil && follower.queue.isEager {
			c.driver.leadership.scheduler.startSelection(c.now, c.stored.log.GetLastIndex()+1)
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
	if c.driver.isLeading() {
		return getEarliestDeadline(deadline, c.driver.leadership.scheduler.getDeadline())
	}
	return getEarliestDeadline(deadline, c.election.timer.deadline)
}

// Tick runs the timers that are due.
func (c *Core) Tick() {
	if !c.beginStep() {
		return
	}
	if hasExpired(c.intervalDeadline, c.now) {
		c.finishInterval()
	}
	if c.driver.isLeading() {
		c.driver.leadership.scheduler.runTimers(c.now, c.stored.log.GetLastIndex())
	} else if hasExpired(c.election.timer.deadline, c.now) {
		c.election.handleElectionTimeout(c.driver.engine != nil)
	}
	c.finishStep()
}

// finishInterval does the work of each heartbeat interval.
func (c *Core) finishInterval() {
	c.monitor.RecordTimerDelay(c.now.Sub(c.intervalDeadline))
	c.intervalDeadline = c.now.Add(c.options.HeartbeatInterval)
	c.applies.lagTimeout = heartbeatsPerLag*c.options.HeartbeatInterval +
		lagDelayFactor*c.monitor.EstimateReplyDelay(c.now)
	c.sendReports()
	c.slowNodes = c.monitor.UpdateSlowNodes(c.now)
	if c.stored.repair.isActive() {
		c.stored.requestDamagedEntry()
	}
	if c.driver.isLeading() {
		c.finishLeaderInterval()
	}
}

// finishStep does the work that follows from an event.
func (c *Core) finishStep() {
	for c.err == nil {
		for len(c.loopback) > 0 && c.err == nil {
			next := c.loopback[0]
			c.loopback = c.loopback[1:]
			c.handleMessage(c.options.NodeName, next)
		}
		if c.driver.isLeading() {
			c.advanceLeadership()
		}
		c.advanceReads()
		if len(c.loopback) == 0 {
			break
		}
	}
	if c.err != nil {
		c.recoverFromFailure()
	}
}

func (c *Core) handleMessage(from string, received message) {
	switch m := received.(type) {
	case *entryRequest:
		c.handleEntryRequest(from, m)
	case *entryReply:
		c.handleEntryReply(m)
	case *placementReport:
		c.monitor.HandleReport(c.now, c.options.GetWallTime(), from, m.Report)
	default:
		if !c.stored.repair.isActive() {
			c.handleProtocolMessage(from, received)
		}
	}
}

func (c *Core) handleProtocolMessage(from string, received message) {
	switch m := received.(type) {
	case *stateReport:
		if follower := c.driver.leadership.findPeer(from); follower != nil {
			follower.stateReport = *m
		}
	case *removalNotice:
		if c.disk.state != diskEmpty {
			c.driver.adoptConfiguration(m.configuration)
		}
	case *engineMessage:
		c.driver.handleEngineMessage(from, m)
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
		if c.election.acceptResignation(m) {
			c.handleLeaderLoss(m.handover)
		}
	case *readRequest:
		if c.driver.isLeading() {
			c.driver.leadership.handleReadRequest(from, *m)
		}
	case *readReply:
		c.handleReadReply(m)
	case *changeRequest:
		c.handleChangeRequest(from, m)
	case *changeRefusal:
		c.lastRefusal = *m
	}
}
