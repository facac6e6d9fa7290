package companylog

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nerova-freight/ledger/internal/company/companylog/placement"
)

// changePollInterval is how often a pending Change is checked and sent again.
const changePollInterval = 10 * time.Millisecond

// Log drives a Core and is safe for concurrent use. Messages and proposals are
// handled on the caller's goroutine; Run adds goroutines for syncs, one for
// the state machine and one for status changes.
type Log struct {
	network           Network
	onStatusChange    func(Status)
	observeDiskWrite  func(time.Duration)
	confirmedIndex    atomic.Uint64
	slowNodes         atomic.Pointer[[]string]
	hasLeaderCapacity atomic.Bool
	// writeSignal has the capacity maxDueWriteCount, and the others 1.
	writeSignal, applySignal, statusSignal chan struct{}
	// stopped is closed when the core has failed or was closed.
	stopped chan struct{}

	mutex     sync.Mutex
	core      *Core
	isStopped bool
	timer     *time.Timer
	// writeSignalCount counts the woken goroutines that have taken no Write yet.
	writeSignalCount int
	// timerDeadline is when timer fires, or zero while it is not armed.
	timerDeadline time.Time
	statusKey     statusKey
	readWaiters   []*readWaiter // in sequence order
	// confirmation, unless nil, is closed when confirmedIndex changes.
	confirmation chan struct{}
}

type readWaiter struct {
	sequence, index uint64
	isConfirmed     bool
	done            chan struct{}
}

// Open opens the log; see OpenCore. The caller must then call Run or Close.
func Open(options Options) (*Log, error) {
	if options.Network == nil {
		return nil, errors.New("companylog.Options needs Network")
	}
	core, err := OpenCore(options)
	if err != nil {
		return nil, err
	}
	return &Log{
		core: core, network: options.Network, onStatusChange: options.OnStatusChange, stopped: make(chan struct{}),
		observeDiskWrite: options.ObserveDiskWrite,
		writeSignal:      make(chan struct{}, maxDueWriteCount),
		applySignal:      make(chan struct{}, 1), statusSignal: make(chan struct{}, 1),
	}, nil
}

// Run serves until ctx ends, when a leader resigns and Run returns nil, or until
// a failure, which it returns. The log is closed and no callback is running when
// it returns. Call TransferLeadership first to let the proposals in flight commit.
func (l *Log) Run(ctx context.Context) error {
	workerContext, cancelWorkers := context.WithCancel(ctx)
	var workers sync.WaitGroup
	for range maxWritesInFlight {
		workers.Go(func() { l.serveSignal(workerContext, l.writeSignal, l.executeWrites) })
	}
	workers.Go(func() { l.serveSignal(workerContext, l.applySignal, func() { l.executeApplies(workerContext) }) })
	workers.Go(func() { l.serveSignal(workerContext, l.statusSignal, l.reportStatus) })
	l.mutex.Lock()
	l.timer = time.AfterFunc(time.Hour, l.handleTimer)
	l.unlockAfterStep()

	select {
	case <-ctx.Done():
	case <-l.stopped:
	}
	l.mutex.Lock()
	err := l.core.Err()
	l.core.Resign()
	l.core.fail(ErrStopped)
	l.unlockAfterStep()
	cancelWorkers()
	workers.Wait()
	if err == nil {
		err = l.sealLog()
	}
	return errors.Join(err, l.Close())
}

// sealLog syncs the last changes of a stopped core, and then a seal; see syncScheduler.sealDeadline.
func (l *Log) sealLog() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.core.diskState == diskEmpty {
		return nil
	}
	log := l.core.log
	if err := log.Sync(); err != nil {
		return err
	}
	description := l.core.describeLog()
	description.allowsCopies = false
	err := log.SyncDescribedEndMarker(description.buildEndMarker(log.GetSyncCount()))
	l.core.saveState()
	if _, sealErr := log.PrepareSeal(); sealErr != nil {
		return errors.Join(err, sealErr)
	}
	return errors.Join(err, log.Sync())
}

// Close releases a log on which Run was not called. A second call does nothing.
func (l *Log) Close() error {
	l.mutex.Lock()
	defer l.unlockAfterStep()
	return l.core.Close()
}

// Propose appends a record; see Core.Propose. It does not block.
func (l *Log) Propose(data []byte) error {
	l.mutex.Lock()
	defer l.unlockAfterStep()
	return l.core.Propose(data)
}

// Receive handles a message from another node and takes ownership of message.
func (l *Log) Receive(from string, message []byte) {
	l.mutex.Lock()
	defer l.unlockAfterStep()
	l.core.Receive(from, message)
}

// NotifyConnected reports that a connection to node was established.
func (l *Log) NotifyConnected(node string) {
	l.mutex.Lock()
	defer l.unlockAfterStep()
	l.core.NotifyConnected(node)
}

// NotifyDisconnected reports that the connection to node was lost.
func (l *Log) NotifyDisconnected(node string) {
	l.mutex.Lock()
	defer l.unlockAfterStep()
	l.core.NotifyDisconnected(node)
}

// NotifyPartialMessage reports that more bytes of a message from node have arrived; see Core.NotifyPartialMessage.
func (l *Log) NotifyPartialMessage(node string, byteCount int, duration time.Duration) {
	l.mutex.Lock()
	defer l.unlockAfterStep()
	l.core.NotifyPartialMessage(node, byteCount, duration)
}

// NotifyClientActivity reports a request that node forwarded; see Core.NotifyClientActivity.
func (l *Log) NotifyClientActivity(node string) {
	l.mutex.Lock()
	defer l.unlockAfterStep()
	l.core.NotifyClientActivity(node)
}

// Status returns the node's current status.
func (l *Log) Status() Status {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.core.GetStatus()
}

// Vouch lets this node vote with its current disk; see Core.Vouch.
func (l *Log) Vouch() error {
	l.mutex.Lock()
	defer l.unlockAfterStep()
	return l.core.Vouch()
}

// ReadIndex waits until this node has applied every entry that was committed
// before the call, and returns an index that covers them. It works on any node,
// and concurrent calls share one round trip.
func (l *Log) ReadIndex(ctx context.Context) (uint64, error) {
	l.mutex.Lock()
	// Reads that no request covers yet share a waiter, which bounds the waiters.
	var waiter *readWaiter
	if count := len(l.readWaiters); count > 0 && l.readWaiters[count-1].sequence > l.core.reads.highestSent {
		waiter = l.readWaiters[count-1]
	} else {
		waiter = &readWaiter{sequence: l.core.RequestReadIndex(), done: make(chan struct{})}
		l.readWaiters = append(l.readWaiters, waiter)
	}
	l.unlockAfterStep()
	select {
	case <-waiter.done:
		return waiter.index, nil
	case <-l.stopped:
		return 0, ErrStopped
	case <-ctx.Done():
		return 0, ctx.Err()
	}
}

// SetCondition reports the node's fitness to lead; see Core.SetCondition.
func (l *Log) SetCondition(condition placement.Condition) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.core.SetCondition(condition)
}

// SetSizes is wal.Log.SetSizes until the log is replaced. A value of 0 selects that of Options.WAL.
func (l *Log) SetSizes(segmentBytes, cacheBytes int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if configured := l.core.options.WAL; l.core.err == nil {
		l.core.log.SetSizes(cmp.Or(segmentBytes, configured.SegmentBytes), cmp.Or(cacheBytes, configured.CacheBytes))
	}
}

// ListSlowNodes returns the nodes that clients should avoid. It takes no lock, and the result must not be modified.
func (l *Log) ListSlowNodes() []string {
	if names := l.slowNodes.Load(); names != nil {
		return *names
	}
	return nil
}

// HasLeaderCapacity reports whether this node's clients should write to the leader. It takes no lock.
func (l *Log) HasLeaderCapacity() bool { return l.hasLeaderCapacity.Load() }

// GetConfirmedIndex is Core.GetConfirmedIndex. It takes no lock.
func (l *Log) GetConfirmedIndex() uint64 { return l.confirmedIndex.Load() }

// ConfirmState waits until this node's state has matched the other nodes' at index or later. That takes one round
// trip on the leader, and two heartbeat intervals elsewhere.
func (l *Log) ConfirmState(ctx context.Context, index uint64) error {
	for {
		l.mutex.Lock()
		if l.core.GetConfirmedIndex() >= index {
			l.mutex.Unlock()
			return nil
		}
		if l.confirmation == nil {
			l.confirmation = make(chan struct{})
		}
		confirmation := l.confirmation
		l.core.RequestComparison()
		l.unlockAfterStep()
		select {
		case <-confirmation:
		case <-l.stopped:
			return ErrStopped
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// HasOnlyState is Core.HasOnlyState.
func (l *Log) HasOnlyState() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.core.HasOnlyState()
}

// AddNode adds a member, or updates its address, and returns once that is
// committed. The node becomes a voter by itself after it has started with an
// empty directory and caught up. Like the other changes, it works on any node.
func (l *Log) AddNode(ctx context.Context, node Member) error {
	return l.waitForChange(ctx, Change{ChangeAddNode, node})
}

// AddReadReplica is AddNode for a node that does not vote until PromoteNode.
func (l *Log) AddReadReplica(ctx context.Context, node Member) error {
	return l.waitForChange(ctx, Change{ChangeAddReadReplica, node})
}

// PromoteNode returns once the named member is no read replica. It then becomes a voter as after AddNode.
func (l *Log) PromoteNode(ctx context.Context, name string) error {
	return l.waitForChange(ctx, Change{ChangePromoteNode, Member{Name: name}})
}

// RemoveNode removes a member and returns once that is committed. Removing a
// node that is not a member succeeds. For keptName, see Core.RequestRemoval.
func (l *Log) RemoveNode(ctx context.Context, name, keptName string) error {
	return l.repeatRequest(ctx, func(readSequence uint64) (bool, error) {
		return l.core.RequestRemoval(name, keptName, readSequence)
	})
}

// TransferLeadership returns once the named node leads. With an empty name it
// returns once any node other than this one leads.
func (l *Log) TransferLeadership(ctx context.Context, name string) error {
	return l.waitForChange(ctx, Change{ChangeTransferLeadership, Member{Name: name}})
}

func (l *Log) waitForChange(ctx context.Context, change Change) error {
	return l.repeatRequest(ctx, func(readSequence uint64) (bool, error) {
		return l.core.RequestConfirmedChange(change, readSequence)
	})
}

// repeatRequest calls request under mutex until it is done or fails.
func (l *Log) repeatRequest(ctx context.Context, request func(readSequence uint64) (isDone bool, err error)) error {
	ticker := time.NewTicker(changePollInterval)
	defer ticker.Stop()
	l.mutex.Lock()
	l.core.lastRefusal = changeRefusal{}
	readSequence := l.core.RequestReadIndex()
	l.unlockAfterStep()
	for {
		l.mutex.Lock()
		isDone, err := request(readSequence)
		l.unlockAfterStep()
		if isDone || err != nil {
			return err
		}
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// unlockAfterStep schedules the work that the core has produced and releases mutex.
func (l *Log) unlockAfterStep() {
	defer l.mutex.Unlock()
	for _, packet := range l.core.TakePackets() {
		l.network.Send(packet.Node, packet.Data)
	}
	appended := l.core.TakeAppendedEntries()
	if onAppend := l.core.options.OnAppend; onAppend != nil && len(appended) > 0 {
		onAppend(appended)
	}
	clear(appended)
	if index := l.core.GetConfirmedIndex(); l.confirmedIndex.Swap(index) != index && l.confirmation != nil {
		close(l.confirmation)
		l.confirmation = nil
	}
	if l.core.Err() != nil {
		if !l.isStopped {
			l.isStopped = true
			close(l.stopped)
		}
		if l.timer != nil {
			l.timer.Stop()
		}
		return
	}
	// A goroutine that wakes another one and then blocks in its write can delay that one by a timer slack, so the
	// writers of a frame and of its copy are woken together (journal/stamped-copy.md).
	for dueCount := l.core.syncs.countDueWrites(l.core.now); l.writeSignalCount < dueCount; l.writeSignalCount++ {
		raiseSignal(l.writeSignal)
	}
	if l.core.HasApply() {
		raiseSignal(l.applySignal)
	}
	if key := l.core.getStatusKey(); key != l.statusKey {
		l.statusKey = key
		raiseSignal(l.statusSignal)
	}
	// A deadline that moves later, as a follower's does with each message, leaves
	// the timer alone.
	if deadline := l.core.GetDeadline(); l.timer != nil &&
		(l.timerDeadline.IsZero() || deadline.Before(l.timerDeadline)) {
		l.timerDeadline = deadline
		l.timer.Reset(deadline.Sub(l.core.now))
	}
	l.releaseReadWaitersLocked()
}

func (l *Log) releaseReadWaitersLocked() {
	sequence, index := l.core.GetReadIndex()
	for _, waiter := range l.readWaiters {
		if waiter.sequence <= sequence && !waiter.isConfirmed {
			waiter.index, waiter.isConfirmed = index, true
		}
	}
	for len(l.readWaiters) > 0 && l.readWaiters[0].isConfirmed &&
		l.readWaiters[0].index <= l.core.applies.appliedIndex {
		close(l.readWaiters[0].done)
		l.readWaiters = l.readWaiters[1:]
	}
}

func raiseSignal(signal chan struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

func (l *Log) serveSignal(ctx context.Context, signal chan struct{}, handleSignal func()) {
	for {
		select {
		case <-signal:
			handleSignal()
		case <-ctx.Done():
			return
		}
	}
}

func (l *Log) handleTimer() {
	l.mutex.Lock()
	defer l.unlockAfterStep()
	l.timerDeadline = time.Time{}
	l.core.Tick()
	l.hasLeaderCapacity.Store(l.core.monitor.HasSpareCapacity(l.core.now, l.core.getLeaderName()))
	if !slices.Equal(l.core.slowNodes, l.ListSlowNodes()) {
		l.slowNodes.Store(new(l.core.slowNodes))
	}
}

func (l *Log) executeWrites() {
	l.mutex.Lock()
	defer l.unlockAfterStep()
	l.writeSignalCount--
	for write := l.core.TakeWrite(); write != nil; write = l.core.TakeWrite() {
		l.unlockAfterStep()
		startTime := time.Now()
		if write.Execute(); l.observeDiskWrite != nil && write.isCommitWrite() {
			l.observeDiskWrite(time.Since(startTime))
		}
		l.mutex.Lock()
		l.core.FinishWrite(write)
	}
}

func (l *Log) executeApplies(ctx context.Context) {
	l.mutex.Lock()
	defer l.unlockAfterStep()
	for ctx.Err() == nil {
		apply := l.core.TakeApply()
		if apply == nil {
			return
		}
		l.unlockAfterStep()
		apply.Execute(ctx)
		l.mutex.Lock()
		l.core.FinishApply(apply)
	}
}

func (l *Log) reportStatus() {
	if l.onStatusChange != nil {
		l.onStatusChange(l.Status())
	}
}
