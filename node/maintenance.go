package node

import (
	"cmp"
	"context"
	"net"
	"slices"
	"sync"

	"github.com/nerova-freight/ledger/internal/company/catchup"
	"github.com/nerova-freight/ledger/internal/company/coldtier"
	"github.com/nerova-freight/ledger/internal/company/companylog"
	"github.com/nerova-freight/ledger/internal/company/diskspace"
	"github.com/nerova-freight/ledger/internal/company/reviser"
	"github.com/nerova-freight/ledger/internal/network/peercall"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/archive"
	"github.com/nerova-freight/ledger/internal/storage/chain"
)

// maxRecentBytes is how much of each chain a node copies before it serves, if the archive has the rest.
const maxRecentBytes = 2 << 30

// maintenance holds the parts that keep a node's storage complete and bounded.
type maintenance struct {
	client   *catchup.Client
	repairer *catchup.Repairer
	reviser  *reviser.Reviser
	// archiver and coldTier run only if an archive is configured.
	archiver     *archive.Archiver
	coldTier     coldtier.Tier
	rebuildState storage.RebuildFunc
	users        storageUsers
	// bindMutex serializes the calls of bindStorage.
	bindMutex sync.Mutex
}

// getArchiveFailure returns why archiving has failed, or nil.
func (m *maintenance) getArchiveFailure() error { return cmp.Or(m.archiver.Err(), m.coldTier.Err()) }

// openMaintenance creates the parts, and returns the options to open the storage with.
func (n *node) openMaintenance() storage.Options {
	n.prepareArchives()
	options := n.GetStorageOptions()
	options.RecentBytes = maxRecentBytes
	n.maintenance.client = n.NewCatchupClient(n.mesh, n.GetStorageDirectory(), options)
	n.maintenance.repairer = catchup.NewRepairer()
	options.OnSegmentDamage = n.maintenance.repairer.ReportDamage
	n.maintenance.reviser = reviser.New()
	options.OnRevision = n.maintenance.reviser.ReportRevision
	n.enableColdCache(&options.Cold)

	n.stateMachine = newStateMachine(n)
	server := catchup.NewServer(n.stateMachine, int64(n.Config.Storage.TransferRate), n.Logger)
	server.SetBudget(n.Budget)
	server.GetHistoryCopy = func(number uint64, isDiscarded bool) chain.OpenCopyFunc {
		return n.history.GetCopy(number, isDiscarded)
	}
	server.LogAccess = n.logLedgerCopy
	n.mesh.HandleStream(catchup.ServiceName, func(peer string, stream net.Conn) { server.Serve(n.ctx, peer, stream) })
	executedSlotService.Handle(n.mesh, func(context.Context, string, peercall.None) (uint64, error) {
		return n.service.GetProgress().Executed.Slot, nil
	})
	n.maintenance.archiver = &archive.Archiver{
		Archives: n.Archives, LocalBytes: int64(n.Config.Archive.GetLocalSize()),
		UseStorage: n.stateMachine.UseStorage, Logger: n.Logger,
	}
	n.openContinuousBackup()
	n.maintenance.rebuildState = n.newStateRebuilder()
	return options
}

func (n *node) openDiskMonitor() {
	n.disks = &diskspace.Monitor{Options: diskspace.Options{
		NodeName: n.Config.Name, FS: n.FS, Directory: n.Config.DataDirectory, Logger: n.Logger,
		ReserveBytes: uint64(n.Config.Storage.GetDiskReserve()), IsConnected: n.mesh.IsConnected,
		ListMembers: func() []companylog.MemberStatus { return n.log.Status().Members },
		SendReport:  func(peer string) { n.mesh.Send(peer, channelDiskFull, nil) },
	}}
	n.mesh.Handle(channelDiskFull, func(from string, _ []byte) { n.disks.HandleReport(from) })
}

func (n *node) runReviser(ctx context.Context) error {
	n.maintenance.reviser.Options = reviser.Options{
		UseStorage: n.stateMachine.UseStorage, IsLeader: n.service.IsLeader, Logger: n.Logger,
		Flush:   func(ctx context.Context) error { return n.stateMachine.flushUpTo(ctx, n.pipeline.GetAppliedIndex()) },
		Archive: n.Archives[storage.PrivateChain],
	}
	n.maintenance.reviser.Run(ctx)
	return nil
}

func (n *node) startMaintenance() {
	n.maintenance.repairer.OtherCompanies = n.newCompanySources()
	n.maintenance.repairer.SealSegment = n.proposeSeal
	n.group.Go(func() error {
		return n.maintenance.repairer.Run(n.ctx, n.stateMachine, n.maintenance.client, n.listRepairSources)
	})
	n.group.Go(n.bindStorage)
	n.group.Go(n.indexRecordHistories)
	n.group.Go(func() error {
		isServing := func() bool { return n.service.GetView().CheckAvailable() == nil }
		catchup.RunScrubber(n.ctx, n.stateMachine, isServing, n.Logger)
		return nil
	})
	n.group.Go(func() error {
		catchup.RunChainScrubber(n.ctx, n.history.GetChain, n.Budget, n.Logger)
		return nil
	})
	n.startTasks(n.disks.Run, n.runReviser)
	n.backup.startUploader(n.ctx, n.group, n.log)
	if n.Config.Archive.URL != "" {
		n.startColdTier()
		n.group.Go(func() error {
			n.maintenance.archiver.Run(n.ctx)
			return nil
		})
		n.group.Go(func() error {
			n.maintenance.repairer.RunOutageCheck(n.ctx, n.stateMachine, n.maintenance.client, n.listRepairSources)
			return nil
		})
	}
}

// listRepairSources returns the company's other nodes, the leader last.
func (n *node) listRepairSources() []string {
	status := n.log.Status()
	var sources []string
	for _, member := range status.Members {
		if member.Name != status.Leader {
			sources = append(sources, member.Name)
		}
	}
	return slices.DeleteFunc(append(sources, status.Leader),
		func(name string) bool { return name == "" || name == n.Config.Name })
}
