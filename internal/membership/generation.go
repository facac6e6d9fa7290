package membership

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/company/generation"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/internal/config"
	"github.com/nerova-freight/ledger/internal/network/transport"
	"github.com/nerova-freight/ledger/internal/platform/timing"
)

// leadershipCheckTimeout limits one attempt of getLostBatchNumber to reach a majority.
const leadershipCheckTimeout = 5 * time.Second

// rollbackReportInterval is how often a leader that has ruled out a rollback says so, for the nodes that start later.
const rollbackReportInterval = 500 * time.Millisecond

// GenerationOptions are what a Generation reads and calls.
type GenerationOptions struct {
	Config           *config.Node
	FS               vfs.FS
	StorageDirectory string
	Service          *service.Service
	Log              Log
	Mesh             *transport.Mesh
	// The mesh carries a uvarint on MinimumEpochChannel, and the leader's empty messages on RollbackRuledOutChannel.
	MinimumEpochChannel, RollbackRuledOutChannel transport.Channel

	Link          *transport.Link
	Keys          *Keys
	GetAgent      AgentFunc
	ProposeRecord func(record []byte)
	// FlushUpTo makes the applied entries up to index durable.
	FlushUpTo      func(ctx context.Context, index uint64) error
	WriteRestoreID func(consortium.RestoreID) error
	Logger         *slog.Logger
}

// Generation drives a generation.Core, which decides whether the company's ledger is the one that the consortium knows.
type Generation struct {
	GenerationOptions
	core *generation.Core
	// storedRestoreID is the result of config.ReadRestoreID.
	storedRestoreID atomic.Uint64
	// storedMinimumEpoch is the value in getMinimumEpochFile.
	storedMinimumEpoch uint64
}

// OpenGeneration must be called before the mesh runs. It refuses the log of another restore than the ledger's.
func OpenGeneration(options GenerationOptions) (*Generation, error) {
	g := &Generation{GenerationOptions: options, core: generation.NewCore(options.Service.GetProgress())}
	g.loadMinimumEpoch()
	g.Mesh.Handle(g.MinimumEpochChannel, g.receiveMinimumEpoch)
	g.Mesh.Handle(g.RollbackRuledOutChannel, func(string, []byte) { g.core.CompleteSearch() })
	g.Mesh.HandleConnectionChange(func(peer string, isConnected bool) {
		if isConnected && g.core.GetMinimumEpoch() != 0 {
			g.sendMinimumEpoch(peer) // The peer may have restarted.
		}
	})
	return g, g.loadRestoreID()
}

// Run runs until ctx ends, or returns an error after a rollback.
func (g *Generation) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return g.reportRollbackCheck(ctx) })
	group.Go(func() error { return g.runCore(ctx) })
	return group.Wait()
}

// GetSlotReader is that of the generation.Core.
func (g *Generation) GetSlotReader() func() uint64 { return g.core.GetSlotReader() }

// IsSuperseded reports that governance has approved another restore of the company.
func (g *Generation) IsSuperseded() bool {
	return g.core.GetStatus().State == generation.StateSuperseded
}

// reportRollbackCheck spares the company's next leader the check, until the node stops.
func (g *Generation) reportRollbackCheck(ctx context.Context) error {
	for timing.WaitForTick(ctx, rollbackReportInterval) {
		if runner := g.GetAgent(); runner == nil || !runner.GetStatus().IsRollbackRuledOut {
			continue
		}
		g.core.CompleteSearch()
		for _, member := range g.Log.Status().Members {
			if member.Name != g.Config.Name {
				g.Mesh.Send(member.Name, g.RollbackRuledOutChannel, nil)
			}
		}
	}
	return nil
}

func (g *Generation) runCore(ctx context.Context) error {
	loadKeys := func() []config.SigningKeyFile { return g.Keys.waitForKeyFiles(ctx) }
	for interval := time.Duration(0); timing.WaitForTick(ctx, interval); interval = generation.StepInterval {
		g.storeRestoreID()
		input := generation.Input{LostBatchNumber: g.getLostBatchNumber(ctx), LoadKeys: loadKeys}
		input.Time, input.Progress = time.Now(), g.Service.GetProgress()
		g.reportLinkRefusals(input.Time, input.Progress)
		record, err := g.core.Step(input)
		if err != nil {
			g.Service.Stop("its company's disks were rolled back")
			err = fmt.Errorf("%w; restore the company from a backup, its archive or this node's %s, "+
				"whichever has the most of its history (see docs/operate/backup.md)", err, g.StorageDirectory)
			// The flush lets a restore start from this ledger, and a restart stop at once.
			return errors.Join(err, g.FlushUpTo(ctx, input.Progress.AppliedIndex))
		}
		if record != nil && g.GetAgent() != nil {
			g.ProposeRecord(record)
		}
	}
	return nil
}

// getLostBatchNumber returns agent.Status.LostBatchNumber if a majority confirms that the agent's term has not ended,
// and else 0. The agent of a deposed leader takes its successor's batches for lost ones.
func (g *Generation) getLostBatchNumber(ctx context.Context) uint64 {
	term := g.Service.GetView().Term // The agent is replaced before the view.
	runner := g.GetAgent()
	if runner == nil {
		return 0
	}
	number := runner.GetStatus().LostBatchNumber
	if number == 0 {
		return 0
	}
	ctx, cancel := context.WithTimeout(ctx, leadershipCheckTimeout)
	defer cancel()
	if g.Service.WaitForReadIndex(ctx) != nil || g.Log.Status().Term != term {
		return 0
	}
	return number
}

// DescribeStaleness implements DescribeStaleness of server.Options and pipeline.Options.
func (g *Generation) DescribeStaleness() string {
	return g.core.DescribeStaleness(g.Service.GetProgress())
}

// WaitForCatchUp implements server.Options.WaitForCatchUp.
func (g *Generation) WaitForCatchUp(ctx context.Context, timeout time.Duration) bool {
	for remaining := timeout; !g.core.CanServe(g.Service.GetProgress()); remaining -= generation.StepInterval {
		if remaining <= 0 || !timing.Sleep(ctx, generation.StepInterval) {
			return false
		}
	}
	return true
}

// DescribeRestore adds the company's restore to status.
func (g *Generation) DescribeRestore(status *nerovav1.NodeStatus) {
	restore := g.core.GetStatus()
	// The ledger may have been replaced since the last step, and one that does not serve may precede the approval.
	id := g.Service.GetProgress().Restore.ID
	if id != restore.RestoreID || !status.GetServing() && restore.State == generation.StateUnapproved {
		status.RestoreId = id.String()
		return
	}
	if restore.RestoreID != consortium.FoundingRestoreID || restore.State != generation.StateApproved {
		status.RestoreId, status.RestoreState = restore.RestoreID.String(), string(restore.State)
	}
	if stall := restore.DescribeStall(); stall != "" {
		status.StallReason = cmp.Or(status.GetStallReason(), "shared writes wait") + "; " + stall
	}
}
