package node

import (
	"context"
	"errors"
	"net"
	"path/filepath"
	"time"

	"github.com/nerova-freight/ledger/internal/company/catchup"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/sharedlane"
	"github.com/nerova-freight/ledger/internal/platform/timing"
	"github.com/nerova-freight/ledger/internal/proof/join"
	"github.com/nerova-freight/ledger/internal/storage"
)

// maxAppendedEntryCount limits what a node fetches to reach replica.Skip.KeptSize. Only one that has missed an earlier
// skip lacks more.
const maxAppendedEntryCount = 1 << 24

// errCopyReady makes Run install a copy of another node's ledger, and start the node's parts again.
var errCopyReady = errors.New("the node restarts with a copy of a ledger that has loaded the snapshot")

// newSkipper also serves the downloaded snapshot to the company's other nodes.
func (n *node) newSkipper(source *replica.Replica) *skipper {
	s := &skipper{node: n, files: n.newSnapshotFiles(), startTime: time.Now()}
	s.files.Directory = filepath.Join(n.config.DataDirectory, "downloaded-snapshot")
	s.replayLimit.Store(n.config.Storage.GetMinSkippedEntries())
	server := &join.Server{Replica: source, Files: s.files, BytesPerSecond: int64(n.config.Storage.TransferRate)}
	if server.BytesPerSecond == 0 {
		server.BytesPerSecond = catchup.DefaultBytesPerSecond
	}
	n.mesh.HandleStream(join.Service, func(_ string, stream net.Conn) { server.ServeStream(n.ctx, "", stream) })
	return s
}

// loadSnapshot moves this node's shared lane to skip. It takes the snapshot from the company's other nodes if it can.
func (s *skipper) loadSnapshot(skip *replica.Skip) error {
	startTime := time.Now()
	peers := join.Sources{
		ListCompanies: s.listRepairSources,
		DialCompany: func(ctx context.Context, peer string) (net.Conn, error) {
			return s.mesh.DialStream(ctx, peer, join.Service)
		},
	}
	download, err := join.DownloadSnapshot(s.ctx, peers, s.files, skip.Claim)
	if err != nil {
		download, err = join.DownloadSnapshot(s.ctx, s.newMemberSources(), s.files, skip.Claim)
	}
	if err == nil {
		err = errors.Join(s.overwriteLane(skip, &replica.SnapshotLoad{Snapshot: download.State}), download.Close())
	}
	if err != nil {
		return errors.Join(err, s.copyLoadedLedger())
	}
	s.logger.Info("loaded a certified snapshot",
		"shared_size", skip.Claim.Size, "seconds", time.Since(startTime).Seconds())
	return s.stateMachine.requestFlush(false)
}

func (s *skipper) overwriteLane(skip *replica.Skip, load *replica.SnapshotLoad) (err error) {
	for isComplete := false; !isComplete && err == nil; {
		s.committer.ReleaseTables()
		err = s.stateMachine.runLoadStep(load, func(loader *sharedlane.SnapshotLoader) (err error) {
			isComplete, err = loader.LoadRows()
			return err
		})
	}
	entries := s.newSkippedEntries(skip.Checkpoint)
	defer entries.Close()
	size, end := s.service.GetProgress().Executed.Size, skip.KeptSize
	_ = s.replica.UseStorage(func(opened *storage.Storage) error {
		size = opened.Shared.GetSize() // An earlier attempt may have appended entries.
		return nil
	})
	if size >= end || end-size > maxAppendedEntryCount {
		end = size + 1
	}
	for size < end && err == nil {
		next, fetchErr := entries.FetchRange(s.ctx, size, end)
		if fetchErr != nil {
			return fetchErr
		}
		size += uint64(len(next.Entries))
		err = s.stateMachine.runLoadStep(load, func(loader *sharedlane.SnapshotLoader) error {
			if size < end {
				return loader.AppendRange(next)
			}
			return loader.Finish(next)
		})
	}
	return err
}

// runLoadStep runs step as a task of the shared lane. It first waits for a running flush, which would have to keep a
// copy of each row that step overwrites.
func (m *stateMachine) runLoadStep(load *replica.SnapshotLoad, step func(*sharedlane.SnapshotLoader) error) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for m.ctx.Err() == nil && !m.sharedLane.isSuspended {
		if m.sharedLane.isExecuting || m.flusher.isRunning() {
			m.mutex.Unlock()
			timing.Sleep(m.ctx, flushPollInterval)
			m.mutex.Lock()
			continue
		}
		var stepErr error
		task, err := m.replica.TakeLoadTask(load, func(loader *sharedlane.SnapshotLoader) { stepErr = step(loader) })
		if err == nil {
			m.runTaskLocked(task)
			err = m.finishTaskLocked(task)
		}
		return errors.Join(err, stepErr)
	}
	return errors.New("the shared lane is suspended")
}

// copyLoadedLedger serves a node that comes back after every copy of the snapshot was removed. It returns errCopyReady
// once it has the ledger of a node that has loaded the snapshot.
func (s *skipper) copyLoadedLedger() error {
	progress := s.service.GetProgress()
	if !progress.IsAwaitingSnapshot() || progress.Applied == progress.Skip.Checkpoint ||
		!s.maintenance.copyMutex.TryLock() {
		return nil
	}
	_, err := s.maintenance.client.Fetch(s.ctx, catchup.Target{
		MinimumIndex: progress.AppliedIndex, Sources: s.listRepairSources(), MustBeCurrent: true,
		CheckManifest: func(manifest *storage.Manifest) error {
			if manifest.Marks[storage.SharedChain].GetSize() < progress.Skip.Checkpoint.Size {
				return errSnapshotNotLoaded
			}
			return nil
		},
	})
	if err != nil {
		s.maintenance.copyMutex.Unlock()
		return err
	}
	return errCopyReady
}

var errSnapshotNotLoaded = errors.New("the node is still loading a certified snapshot")
