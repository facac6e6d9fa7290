package simulation

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/agent/relay"
	"github.com/nerova-freight/ledger/internal/company/companylog"
	"github.com/nerova-freight/ledger/internal/company/generation"
	"github.com/nerova-freight/ledger/internal/company/pipeline"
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

// process is one run of a node. It stands in for package node, and drives the pipeline and the company log.
type process struct {
	*node
	log        *companylog.Core
	pipeline   *pipeline.Pipeline
	service    *service.Service
	replica    *replica.Replica
	generation *generation.Core
	// The pipeline follows status after a delay, as with OnStatusChange.
	status   companylog.Status
	progress replica.Progress
	// sharedTask is nil unless a shared task has begun.
	sharedTask *replica.SharedTask
	agent      *agentRunner
	tickTimer  timer
	// writes are the syncs of the log that are in flight.
	writes     []*companylog.Write
	diskIdleAt time.Duration

	relayServer *relay.Server
	relayView   relay.View

	isPaused bool
	// deferred holds the events that came due during a pause.
	deferred []func()

	reads         []pendingRead
	confirmations []confirmationRequest
	anchors       anchorChecker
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
	w, p := n.world, &process{node: n, anchors: anchorChecker{noteIndexes: map[uint64]uint64{}}}
	p.pipeline = p.newPipeline()
	p.service = p.pipeline.GetService()
	w.logger.Info("start", "node", n.name)
	p.replica = n.openReplica(p.service.IsAwaited)
	n.process = p
	w.requireSuccess(p.pipeline.Attach(p.replica), "attach the replica of "+n.name)
	p.loadProgress()
	p.generation = generation.NewCore(p.service.GetProgress())
	var err error
	p.log, err = companylog.OpenCore(companylog.Options{
		FS: n.disk, Directory: logDirectory, NodeName: n.name, Engine: w.LocalEngine,
		StateMachine: stateMachine{p.pipeline, p},
		GetWallTime:  n.getWallTime, IsConfiguredAlone: func() bool { return len(n.company.nodes) == 1 },
		SyncCounter: n.counter, Now: w.getTime, Random: w.forkRandom(),
		Logger: w.logger.With("node", n.name), MaxRetainedBytes: 4 << 10, UsesTwoSyncs: w.usesTwoSyncs(),
		WAL: wal.Options{SegmentBytes: 16 << 10, CacheBytes: 4 << 10, MaxFreeBytes: 32 << 10, MaxCopyBytes: 8 << 10},
	})
	w.requireSuccess(err, "open the log of "+n.name)
	p.schedule(0, p.tickPipeline)
	p.schedule(0, p.stepGeneration)
	for _, peer := range n.company.nodes {
		n.sendOnMesh(peer, nil, func(receiver *process) {
			receiver.log.NotifyConnected(n.name)
			receiver.pipeline.HandleConnected(n.name)
		})
	}
}

func (n *node) openReplica(isAwaited func(replica.RequestKey) bool) *replica.Replica {
	w := n.world
	opened, err := replica.Open(replica.Options{
		Company: n.company.name, Genesis: w.genesis.Config, Secret: n.company.secret, Contracts: w.contracts,
		IsAwaited: isAwaited,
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
	return opened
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
	p.progress, p.flushedIndex = *p.service.GetProgress(), p.pipeline.GetDurableIndex()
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
			p.flushedIndex = p.pipeline.GetDurableIndex()
			p.driveSharedLane()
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
	appended := p.log.TakeAppendedEntries()
	queueDelay := p.occupyDisk(appended)
	p.pipeline.PrepareEntries(appended)
	p.reportConfirmations()
	if err := p.log.Err(); err != nil {
		w.fail("the log of %s stopped: %v", p.name, err)
	}
	for p.log.HasWrite() {
		write := p.log.TakeWrite()
		p.writes = append(p.writes, write)
		p.schedule(p.diskDelay+queueDelay+w.drawDuration(100*time.Microsecond, 2*time.Millisecond), func() {
			write.Execute()
			p.writes = slices.DeleteFunc(p.writes, func(other *companylog.Write) bool { return other == write })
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

// stateMachine implements companylog.StateMachine.
type stateMachine struct {
	*pipeline.Pipeline
	process *process
}

// Apply requests flushes at random, because a run is too short for the pipeline's own.
func (m stateMachine) Apply(entries []companylog.Entry) error {
	err := m.Pipeline.Apply(entries)
	if w := m.process.world; err == nil && w.drawChance(w.flushPercent) {
		m.RequestFlush(true)
	}
	return err
}

// Restore copies a peer's files at once.
func (m stateMachine) Restore(_ context.Context, minimumIndex uint64, sourceNodes []string) error {
	p := m.process
	for _, name := range sourceNodes {
		source := p.company.findNode(name).process
		if source == nil || source.isPaused || source.isIsolated || p.isIsolated ||
			source.progress.AppliedIndex < minimumIndex {
			continue
		}
		source.flushState()
		p.finishSharedTask()
		p.world.requireSuccess(p.pipeline.ReloadReplica(func() error {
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
