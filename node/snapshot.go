package node

import (
	"context"
	"net"
	"path/filepath"

	"github.com/nerova-freight/ledger/internal/assembly"
	"github.com/nerova-freight/ledger/internal/snapshot"
	"github.com/nerova-freight/ledger/internal/snapshot/join"
	"github.com/nerova-freight/ledger/internal/snapshot/skip"
	"github.com/nerova-freight/ledger/internal/storage/chain"
)

func (s *settings) newSnapshotFiles(directoryName string) *snapshot.Files {
	return &snapshot.Files{
		FS: s.FS, Directory: filepath.Join(s.Config.DataDirectory, directoryName),
		ReserveBytes: uint64(s.Config.Storage.GetDiskReserve()),
	}
}

// openSnapshots creates the parts that the replica calls: the source of the shared entries before the snapshot that the
// company may have started from, and what hashes and checks its shared state.
func (n *node) openSnapshots() {
	n.history = join.NewHistory(join.HistoryOptions{
		FS: n.FS, Directory: filepath.Join(n.Config.DataDirectory, assembly.HistoryDirectoryName),
		Archive: n.GetHistoryArchive(), Logger: n.Logger, CheckDiskSpace: n.disks.CheckSpace,
		Sources:       n.newCompanySources().AddOwnNodes(n.listRepairSources, n.mesh),
		GetFirstIndex: func() (uint64, bool) { return assembly.GetFirstSkippedIndex(n.replica) },
		ListPeerCopies: func(ctx context.Context, number uint64) []chain.OpenCopyFunc {
			return n.maintenance.client.ListHistoryCopies(ctx, n.listRepairSources(), number)
		},
	})
	n.committer = snapshot.NewCommitter(n.newSnapshotFiles("join-snapshots"), n.Budget, n.Logger)
	n.stateChecker = snapshot.NewChecker(snapshot.CheckerOptions{
		FS: n.FS, StorageDirectory: n.GetStorageDirectory(), Committer: n.committer, Service: n.service, Mesh: n.mesh,
		ListPeers: n.listRepairSources, ReportDivergence: n.pipeline.ReportDivergence, Logger: n.Logger,
	})
}

// newCompanySources returns the other voters. It can precede openRouter.
func (n *node) newCompanySources() join.Sources {
	return join.NewMemberSources(n.Config.Company, func(ctx context.Context, company, service string) (net.Conn, error) {
		return n.router.DialStream(ctx, company, service)
	}, n.service.GetConfig)
}

// openSkipper also serves the node's snapshots and shared entries.
func (n *node) openSkipper() {
	companies, downloads := n.newCompanySources(), n.newSnapshotFiles("join-snapshots-downloaded")
	n.skipper = skip.New(skip.Options{
		Genesis: n.Genesis, MinSkippedEntries: n.Config.Storage.GetMinSkippedEntries(), Files: downloads,
		Service: n.service, Pipeline: n.pipeline,
		Companies: companies, AllSources: companies.AddOwnNodes(n.listRepairSources, n.mesh),
		SelectContacts: n.SelectContacts, ReleaseTables: n.committer.ReleaseTables, Logger: n.Logger,
	})
	join.Serve(n.ctx, join.ServeOptions{
		Replica: n.replica, Files: n.committer.GetFiles(), Downloads: downloads, Companies: n.router, Mesh: n.mesh,
		LogAccess: n.logLedgerCopy,
	})
}

func (n *node) backfillHistory(ctx context.Context) error {
	return n.history.Run(ctx, func() (uint64, chain.Hash) { return assembly.GetSkippedTree(n.replica) })
}
