package simulation

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/company/companylog"
	"github.com/nerova-freight/ledger/internal/company/intake"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/state"
	"github.com/nerova-freight/ledger/internal/storage/wal"
)

const (
	// handoffDelay is the usual upper limit of a goroutine's wake-up time.
	handoffDelay = 200 * time.Microsecond
	// requestWindow is longer than any simulation.
	requestWindow = 24 * time.Hour
)

// process is one run of a node. It stands in for package node, and implements
// companylog.StateMachine.
type process struct {
	*node
	log        *companylog.Core
	replica    *replica.Replica
	status     companylog.Status
	progress   replica.Progress
	sharedLane sharedLane
	// commitFlush is nil unless a flush has begun.
	commitFlush func() error
	tickTimer   timer

	isPaused bool
	// deferred holds the events that came due during a pause.
	deferred []func()

	// service and intake follow status after a delay, as OnStatusChange does.
	service                   *service.Core
	intake                    intake.Core
	serviceTimer, intakeTimer timer
	agent                     *agentRunner

	reads []pendingRead
}

// getTime returns the monotonic clock.
func (w *world) getTime() time.Time { return startTime.Add(w.now) }

func (w *world) forkRandom() *rand.Rand { return rand.New(rand.NewPCG(w.random.Uint64(), 2)) }

// startProcess starts the node, unless it is running. The sizes are tiny, so
// that a short run rolls segments, trims the log and restores state.
func (n *node) startProcess() {
	if n.process != nil {
		return
	}
	w, p := n.world, &process{node: n}
	p.service = service.NewCore(n.name, w.getTime())
	p.intake.RequestWindow, p.intake.FixedFragmentBytes = requestWindow, p.world.FragmentBytes
	w.logger.Info("start", "node", n.name)
	var err error
	p.replica, err = replica.Open(replica.Options{
		Company: n.company.name, Genesis: w.genesis.Config, Secret: n.company.secret, Contracts: w.contracts,
		IsAwaited: p.service.IsAwaited,
		CheckEngine: func(config *consortium.Config) error {
			return w.GlobalEngine.CheckBound(len(config.Members), config.FaultCount)
		},
		OpenStorage: func() (*storage.Storage, error) {
			return storage.Open(n.disk, storageDirectory, storage.Options{
				Secret: n.company.secret, BlockBytes: 4 << 10, SegmentBytes: 8 << 10,
				State: state.Options{CacheBytes: 1 << 20, DisableBackgroundWork: true},
			})
		},
	})
	w.requireSuccess(err, "open the replica of "+n.name)
	n.process = p
	p.loadProgress()
	p.log, err = companylog.OpenCore(companylog.Options{
		FS: n.disk, Directory: logDirectory, NodeName: n.name, Engine: w.LocalEngine, StateMachine: p,
		GetWallTime: n.getWallTime, IsConfiguredAlone: func() bool { return len(n.company.nodes) == 1 },
		SyncCounter: n.counter, Now: w.getTime, Random: w.forkRandom(),
		Logger: w.logger.With("node", n.name), MaxRetainedBytes: 4 << 10,
		WAL: wal.Options{SegmentBytes: 16 << 10, CacheBytes: 4 << 10, MaxFreeBytes: 32 << 10},
	})
	w.requireSuccess(err, "open the log of "+n.name)
	p.schedule(0, func() {})
	for _, peer := range n.company.nodes {
		n.sendOnMesh(peer, nil, func(receiver *process) { receiver.log.NotifyConnected(n.name) })
	}
}

func (n *node) closeProcess() {
	if p := n.process; p != nil {
		n.process, p.agent = nil, nil
		// The files are discarded, so an error of Close means nothing.
		_ = p.replica.Close()
		if p.log != nil {
			_ = p.log.Close()
		}
	}
}

func (p *process) loadProgress() {
	var err error
	p.progress, err = p.replica.GetProgress()
	p.world.requireSuccess(err, "read the progress of "+p.name)
	p.service.HandleReload(new(p.progress))
	p.flushedIndex = p.GetDurableIndex()
}

// schedule runs an event of this process, unless the process has ended by then.
func (p *process) schedule(delay time.Duration, run func()) {
	p.world.schedule(delay, func() {
		switch {
		case p.process != p:
		case p.isPaused:
			p.deferred = append(p.deferred, run)
		default:
			run()
			p.driveRequests()
			p.driveLog()
		}
	})
}

// scheduleSoon runs an event on another goroutine, which is rarely late.
func (p *process) scheduleSoon(run func()) {
	limit := handoffDelay
	if p.world.isDegraded && p.world.drawChance(2) {
		limit = 100 * time.Millisecond
	}
	p.schedule(p.world.drawDuration(handoffDelay/10, limit), run)
}

// resume ends a pause. The overdue events come in any order.
func (p *process) resume() {
	deferred := p.deferred
	p.isPaused, p.deferred = false, nil
	for _, run := range deferred {
		p.scheduleSoon(run)
	}
}

// timer runs a function at the earliest of the deadlines that it was given.
type timer struct {
	isArmed  bool
	deadline time.Duration
}

func (t *timer) arm(p *process, deadline time.Duration, run func()) {
	if t.isArmed && t.deadline <= deadline {
		return
	}
	t.isArmed, t.deadline = true, deadline
	p.schedule(max(deadline-p.world.now, time.Microsecond), func() {
		if t.isArmed && t.deadline == deadline {
			t.isArmed = false
			run()
		}
	})
}

// driveLog performs the duties of a companylog.Core's driver.
func (p *process) driveLog() {
	w := p.world
	for _, packet := range p.log.TakePackets() {
		p.sendLogMessage(packet.Node, packet.Data)
	}
	if err := p.log.Err(); err != nil {
		w.fail("the log of %s stopped: %v", p.name, err)
	}
	if write := p.log.TakeWrite(); write != nil {
		p.schedule(p.diskDelay+w.drawDuration(100*time.Microsecond, 2*time.Millisecond), func() {
			write.Execute()
			p.scheduleSoon(func() { p.log.FinishWrite(write) })
		})
	}
	if apply := p.log.TakeApply(); apply != nil {
		p.scheduleSoon(func() {
			apply.Execute(context.Background())
			p.log.FinishApply(apply)
		})
	}
	p.tickTimer.arm(p, p.log.GetDeadline().Sub(startTime), p.log.Tick)

	previous := p.status
	p.status = p.log.GetStatus()
	if p.status.Leader != previous.Leader || p.status.Term != previous.Term ||
		p.status.IsReady != previous.IsReady || p.status.Role != previous.Role {
		p.scheduleSoon(p.handleStatusChange)
	}
	p.answerReads()
	if p.isAvailable() {
		w.checkShownSizes(p)
	}
}

func (p *process) sendLogMessage(to string, message []byte) {
	p.sendOnMesh(p.company.findNode(to), message, func(receiver *process) {
		receiver.log.Receive(p.name, append([]byte(nil), message...))
	})
}

// Apply implements companylog.StateMachine.
func (p *process) Apply(entries []companylog.Entry) error {
	for i, entry := range entries {
		if len(entry.Data) > 0 {
			p.intake.HandleApplied(p.world.getTime())
		}
		output, err := p.replica.Apply(entry.Index, entry.Data)
		entries[i].StateDigest = p.GetStateDigest()
		if err != nil {
			return err
		}
		p.progress = output.Progress
		p.world.checkApply(p, entry, output)
		p.deliverOutput(output)
	}
	if p.commitFlush == nil && p.replica.CanFlush() && p.world.drawChance(p.world.flushPercent) {
		p.commitFlush = p.replica.BeginFlush()
		p.schedule(p.diskDelay+p.world.drawDuration(time.Millisecond, 20*time.Millisecond), p.finishFlush)
	}
	return nil
}

func (p *process) finishFlush() {
	if commit := p.commitFlush; commit != nil {
		p.commitFlush = nil
		p.world.requireSuccess(commit(), "flush "+p.name)
		p.flushedIndex = p.GetDurableIndex()
	}
}

// flushState makes everything that is applied durable.
func (p *process) flushState() {
	p.finishSharedTask()
	p.finishFlush()
	p.commitFlush = p.replica.BeginFlush()
	p.finishFlush()
}

// GetAppliedIndex implements companylog.StateMachine.
func (p *process) GetAppliedIndex() uint64 { return p.progress.AppliedIndex }

// GetStateDigest implements companylog.StateMachine.
func (p *process) GetStateDigest() uint64 { return p.replica.GetStateDigest() }

// GetDurableIndex implements companylog.StateMachine.
func (p *process) GetDurableIndex() uint64 { return p.replica.GetDurableIndex() }

// Restore implements companylog.StateMachine. It copies a peer's files at once.
func (p *process) Restore(_ context.Context, minimumIndex uint64, sourceNodes []string) error {
	for _, name := range sourceNodes {
		source := p.company.findNode(name).process
		if source == nil || source.isPaused || source.isIsolated || p.isIsolated || source.GetAppliedIndex() < minimumIndex {
			continue
		}
		source.flushState()
		p.finishSharedTask()
		p.finishFlush()
		p.world.requireSuccess(p.replica.Reload(func() error {
			return copyStorage(source.copyDisk(), p.disk)
		}), "restore "+p.name)
		p.loadProgress()
		p.world.statistics.RestoreCount++
		return nil
	}
	return errors.New("no source has the state")
}

// copyStorage durably replaces the storage directory of target with that of source.
func copyStorage(source, target vfs.FS) error {
	if err := target.RemoveAll(storageDirectory); err != nil {
		return err
	}
	if _, err := vfs.Clone(source, target, storageDirectory, storageDirectory, vfs.CloneSync); err != nil {
		return err
	}
	root, err := target.OpenDir("/")
	if err != nil {
		return err
	}
	return errors.Join(root.Sync(), root.Close())
}
