package simulation

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerova-freight/ledger/internal/company/catchup"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/proof/audit"
	"github.com/nerova-freight/ledger/internal/storage"
)

const maxScrubInterval = 2 * time.Second

// getStateDamage returns the damage that has stopped the process's state store, or nil.
func (p *process) getStateDamage() error {
	if !p.company.damage.isInjected {
		return nil
	}
	if err := p.replica.UseStorage((*storage.Storage).Err); errors.Is(err, storage.ErrDamaged) {
		return err
	}
	return nil
}

// catchStateDamage calls run, and returns getStateDamage. A failure that quotes that damage is no violation.
func (p *process) catchStateDamage(run func()) (err error) {
	defer func() {
		if err = p.getStateDamage(); err == nil {
			return
		}
		cause := recover()
		if message, _ := cause.(violation); cause != nil && !strings.Contains(string(message), storage.ErrDamaged.Error()) {
			panic(cause)
		}
	}()
	run()
	return nil
}

func (n *node) discardStorage() {
	n.world.logger.Info("discarding the damaged storage", "node", n.name)
	n.discardedIndex = n.flushedIndex
	n.world.requireSuccess(storage.Discard(n.disk, storageDirectory), "discard the storage of "+n.name)
}

// transfer runs a catchup.Client with the catchup.Server of each source, while the simulation waits.
type transfer struct {
	receiver *process
	servers  sync.WaitGroup
}

func (p *process) runTransfer(run func(*catchup.Client)) {
	t := &transfer{receiver: p}
	defer t.servers.Wait()
	run(catchup.NewClient(catchup.Options{
		FS: p.disk, Directory: storageDirectory, Storage: p.getStorageOptions(), GetIndex: replica.GetFlushedIndex,
		Dial: t.dial, BytesPerSecond: math.MaxInt64, Logger: p.world.logger.With("node", p.name),
	}))
}

// findSource returns the process of a node, or nil if p cannot reach it.
func (p *process) findSource(name string) *process {
	source := p.company.findNode(name).process
	if source == nil || source.isPaused || source.isIsolated || p.isIsolated {
		return nil
	}
	return source
}

func (t *transfer) dial(_ context.Context, name string) (net.Conn, error) {
	source := t.receiver.findSource(name)
	if source == nil {
		return nil, errors.New("the node is unreachable")
	}
	clientSide, serverSide := net.Pipe()
	server := catchup.NewServer(source, math.MaxInt64, slog.New(slog.DiscardHandler))
	t.servers.Go(func() { server.Serve(context.Background(), t.receiver.name, untimedConnection{serverSide}) })
	return untimedConnection{clientSide}, nil
}

// untimedConnection keeps the real clock out of a transfer.
type untimedConnection struct{ net.Conn }

func (untimedConnection) SetReadDeadline(time.Time) error  { return nil }
func (untimedConnection) SetWriteDeadline(time.Time) error { return nil }

// CreateSnapshot implements catchup.Source. It runs on another goroutine, so Restore has flushed the state.
func (p *process) CreateSnapshot(_ context.Context, minimumIndex uint64, _ bool) (created *storage.Snapshot, _ error) {
	if p.GetDurableIndex() < minimumIndex {
		return nil, errors.New("the node is behind")
	}
	err := p.replica.UseStorage(func(opened *storage.Storage) (err error) {
		created, err = opened.CreateSnapshot()
		return err
	})
	return created, err
}

// UseStorage implements catchup.Source.
func (p *process) UseStorage(ctx context.Context, use storage.UseFunc) error {
	return p.replica.UseStorage(func(opened *storage.Storage) error { return use(ctx, opened) })
}

// Restore implements companylog.StateMachine.
func (p *process) Restore(ctx context.Context, minimumIndex uint64, sourceNodes []string) (err error) {
	w := p.world
	for _, name := range sourceNodes {
		if source := p.findSource(name); source != nil && source.GetAppliedIndex() >= minimumIndex {
			// A transfer that fails would find a source's damage or not, depending on its goroutines.
			source.checkFiles()
			_ = source.catchStateDamage(source.flushState) // Its next event discards it.
		}
	}
	rebuildCount := 0
	rebuildState := func(ctx context.Context, rebuild *storage.Rebuild) error {
		rebuildCount++
		return p.getReplicaOptions().RebuildState(ctx, rebuild)
	}
	p.runTransfer(func(client *catchup.Client) {
		_, err = client.Fetch(ctx, catchup.Target{
			MinimumIndex: minimumIndex, Sources: sourceNodes, HedgeDelay: time.Hour, RebuildState: rebuildState,
		})
	})
	if err != nil {
		return err
	}
	p.finishSharedTask()
	p.finishFlush()
	installCopy := func() error { return storage.Install(p.disk, storageDirectory) }
	w.requireSuccess(p.replica.Reload(installCopy), "restore "+p.name)
	p.loadProgress()
	w.statistics.RestoreCount++
	w.statistics.RebuildCount += rebuildCount
	return nil
}

// scheduleScrub stands in for catchup.RunScrubber and Repairer.Run.
func (n *node) scheduleScrub() {
	n.world.schedule(n.world.drawDuration(0, maxScrubInterval), func() {
		if p := n.process; p != nil {
			p.schedule(0, p.repairFiles)
		}
		n.scheduleScrub()
	})
}

// checkFiles reads all files, and reports whether they are intact. The product handles the damage.
func (p *process) checkFiles() (isIntact bool) {
	if !p.company.damage.isInjected {
		return true
	}
	return p.replica.UseStorage(func(opened *storage.Storage) (err error) {
		for index := range opened.State.GetTree().GetManifest().ListFiles() {
			err = errors.Join(err, opened.CheckStateFile(uint64(index), io.Discard))
		}
		for _, id := range storage.ChainIDs {
			for number := range opened.GetChain(id).GetDurableSegmentCount() {
				err = errors.Join(err, opened.GetChain(id).CheckSegment(context.Background(), number, io.Discard))
			}
		}
		return err
	}) == nil
}

func (p *process) repairFiles() {
	p.checkFiles()
	damagedCount := p.repairer.GetDamagedCount()
	listSources := func() (names []string) {
		for _, member := range p.company.nodes {
			if member != p.node {
				names = append(names, member.name)
			}
		}
		return names
	}
	p.runTransfer(func(client *catchup.Client) { p.repairer.RepairSegments(context.Background(), p, client, listSources) })
	p.world.statistics.SegmentRepairCount += damagedCount - p.repairer.GetDamagedCount()
}

// requireRepairs requires that each node of a damaged company has intact files again, and passes an audit.
func (w *world) requireRepairs() {
	nodes := slices.DeleteFunc(w.listNodes(), func(listed *node) bool { return !listed.company.damage.isInjected })
	if len(nodes) > 0 {
		w.runFor(maxScrubInterval)
	}
	for _, repaired := range nodes {
		w.waitUntil(progressTimeout, fmt.Sprintf("P14: %s is repaired", repaired.name), func() bool {
			p := repaired.process
			return p.isAvailable() && p.sharedLane.task == nil && p.progress.Executed.Slot >= p.progress.WovenSlot &&
				p.progress.Executed == p.progress.Applied && p.repairer.GetDamagedCount() == 0 && p.checkFiles()
		})
		_, err := audit.Run(context.Background(), audit.Options{
			Source: audit.QueryFunc(repaired.process.replica.Query), Contracts: w.contracts, FS: vfs.NewMem(),
			Directory: "audit", CheckEngine: repaired.process.getReplicaOptions().CheckEngine,
		})
		w.requireSuccess(err, "P14: audit of "+repaired.name)
	}
}
