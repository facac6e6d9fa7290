// Package node assembles one node of a company from its parts, and runs it.
// Engines and contracts are registered here; see Extensions.
package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"path/filepath"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/grpclog"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/agent"
	"github.com/nerova-freight/ledger/internal/company/companylog"
	"github.com/nerova-freight/ledger/internal/company/diskspace"
	"github.com/nerova-freight/ledger/internal/company/injection"
	"github.com/nerova-freight/ledger/internal/company/pipeline"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/internal/frontend/accesslog"
	"github.com/nerova-freight/ledger/internal/frontend/monitor"
	"github.com/nerova-freight/ledger/internal/frontend/server"
	"github.com/nerova-freight/ledger/internal/leadership"
	"github.com/nerova-freight/ledger/internal/membership"
	"github.com/nerova-freight/ledger/internal/network/transport"
	"github.com/nerova-freight/ledger/internal/participant"
	"github.com/nerova-freight/ledger/internal/platform/background"
	"github.com/nerova-freight/ledger/internal/platform/logoutput"
	"github.com/nerova-freight/ledger/internal/platform/timing"
	"github.com/nerova-freight/ledger/internal/snapshot"
	"github.com/nerova-freight/ledger/internal/snapshot/join"
	"github.com/nerova-freight/ledger/internal/snapshot/skip"
)

// minimumRepairInterval stops a node whose disk keeps damaging its storage.
const minimumRepairInterval = time.Minute

// Options configure Run.
type Options struct {
	ConfigFile string
	// EnableFaultInjection lets `nerova cluster fault` act on this node. It is off because
	// whoever can write faults.json can then make the node lie or stall. Set it only in a sandbox or
	// a test (journal/local-cluster.md). Only a node that command.Main starts supports it.
	EnableFaultInjection bool
	Extensions           Extensions
}

// node holds the parts of a running node.
type node struct {
	*settings
	// faults is nil unless fault injection is enabled.
	faults injection.Faults
	// group runs the node's goroutines; the first error stops them all.
	group *errgroup.Group
	ctx   context.Context

	listeners    struct{ clientGRPC, clientHTTP, company, consortium net.Listener }
	mesh         *transport.Mesh
	link         *transport.Link
	log          *companylog.Log
	stateMachine *stateMachine
	maintenance  maintenance
	disks        *diskspace.Monitor
	backup       continuousBackup
	quotaDebt    quotaDebtFile
	stalls       stallMonitor
	replica      *replica.Replica
	pipeline     *pipeline.Pipeline
	stageMetrics *monitor.StageMetrics
	service      *service.Service
	server       *server.Server
	accessLog    *accesslog.Log

	history      *join.History
	committer    *snapshot.Committer
	stateChecker *snapshot.Checker
	skipper      *skip.Skipper

	revocations   *membership.Revocations
	keys          *membership.Keys
	generation    *membership.Generation
	contacts      *membership.Contacts
	formerMembers *membership.FormerMembers
	readiness     *membership.Readiness
	recovery      *membership.Recovery

	router     *participant.Router
	leadership *leadership.Monitor
	agentProxy *leadership.AgentProxy
	blockClock *leadership.BlockClock
	// agent is nil unless this node leads. cancelAgent ends it, and waits for it.
	agent       atomic.Pointer[agent.Runner]
	cancelAgent func()
}

// Run runs a node until ctx ends, and then stops it gracefully. It returns an
// error if the node cannot start or must stop, as after a failed sync.
func Run(ctx context.Context, options Options) error {
	loaded, err := loadSettings(options.ConfigFile, options.Extensions)
	if err != nil {
		return err
	}
	defer logoutput.Stderr.Flush()
	redirectGRPCLog(loaded.Logger)
	loaded.Budget = background.NewBudget(runtime.GOMAXPROCS(0))
	var faults injection.Faults
	if options.EnableFaultInjection {
		if faults, err = injection.Start(ctx, loaded.Config.File, loaded.Logger); err != nil {
			return err
		}
		loaded.FS = faults.WrapFS(loaded.FS)
		loaded = &settings{Settings: loaded.Settings}
	}
	for repairTime := (time.Time{}); ; repairTime = time.Now() {
		err := (&node{settings: loaded, faults: faults}).run(ctx)
		for errors.Is(err, errSharedContractFailed) || errors.Is(err, errEntryUnavailable) && ctx.Err() == nil ||
			loaded.rulesGuard.recordFailure(err) {
			err = (&node{settings: loaded, faults: faults}).run(ctx)
		}
		if !needsNewLedger(err) || time.Since(repairTime) < minimumRepairInterval {
			return err
		}
		if err := loaded.moveLedgerAside(err); err != nil || ctx.Err() != nil {
			return err
		}
	}
}

// redirectGRPCLog sends the process's gRPC and grpc-gateway errors to logger instead of writing plain text
// to standard error. Clients cause them, so they have the level of the HTTP server's errors.
func redirectGRPCLog(logger *slog.Logger) {
	grpclog.SetLoggerV2(grpclog.NewLoggerV2(io.Discard, io.Discard,
		slog.NewLogLogger(logger.Handler(), slog.LevelDebug).Writer()))
}

func (n *node) run(ctx context.Context) (err error) {
	// The parts outlive ctx, so that the node can drain.
	partsContext, stopParts := context.WithCancel(context.WithoutCancel(ctx))
	defer stopParts()
	n.group, n.ctx = errgroup.WithContext(partsContext)
	defer func() {
		if !errors.Is(err, errPrivateContractHangs) { // The hung call still uses the storage.
			err = errors.Join(err, n.close())
		}
		err = errors.Join(err, n.accessLog.Close())
	}()
	if err := n.open(); err != nil {
		return err
	}
	n.startTasks(n.mesh.Run, n.link.Run, n.router.Run, n.log.Run, n.leadership.Run, n.revocations.Run, n.generation.Run,
		n.contacts.Run, n.formerMembers.Run, n.recovery.Run, n.stateChecker.Run, n.skipper.Run, n.backfillHistory)
	if n.Config.CacheSize == 0 {
		limiter := &participant.MemoryLimiter{Service: n.service, Log: n.log, Replica: n.replica, Pipeline: n.pipeline}
		n.startTasks(limiter.Run)
	}
	n.group.Go(n.stateMachine.runSharedLane)
	n.group.Go(n.stateMachine.superviseReplica)
	n.group.Go(n.stateMachine.waitForDeferredRepair)
	n.startMaintenance()
	n.group.Go(n.monitorStalls)
	n.group.Go(n.server.RunReplication)
	n.group.Go(func() error { return n.server.Serve(n.ctx, n.listeners.clientGRPC, n.listeners.clientHTTP) })
	n.Logger.Info("node started", "local_engine", n.LocalEngine.Name, "applied_index", n.replica.GetDurableIndex())

	select {
	case <-ctx.Done():
		n.leadership.MarkStopping()
		n.server.DrainLists(n.ctx)
		n.leadership.Drain(n.ctx)
		n.backup.uploadLastEntries(n.ctx)
	case <-n.ctx.Done():
	}
	n.service.Stop("it is stopping")
	n.service.AbandonRequests()
	stopParts()
	if err := n.waitForParts(); err != nil {
		if isDivergence(err) {
			_ = n.pipeline.FlushAndWait() // It only lets the operator read the last entries.
		}
		return n.stateMachine.monitors[contract.Shared].guard.deferRepair(err)
	}
	return n.pipeline.FlushAndWait()
}

// startTasks runs each task until the node stops. The first error stops it.
func (n *node) startTasks(tasks ...func(context.Context) error) {
	for _, task := range tasks {
		n.group.Go(func() error { return task(n.ctx) })
	}
}

// hungContractStopTimeout is how long a stopping node waits for a call of a private contract.
const hungContractStopTimeout = 10 * time.Second

var errPrivateContractHangs = errors.New("the node has stopped without a flush, and applies its log again at its start")

// waitForParts returns the first error of the parts once all have ended, or errPrivateContractHangs.
func (n *node) waitForParts() error {
	result := make(chan error, 1)
	go func() { result <- n.group.Wait() }()
	monitor := n.stateMachine.monitors[contract.Private]
	for {
		select {
		case err := <-result:
			return err
		case <-time.After(hungContractStopTimeout):
		}
		if err := monitor.checkProgress(); err != nil {
			monitor.abandon()
			return fmt.Errorf("%w: %w", errPrivateContractHangs, err)
		}
	}
}

// open creates the parts, and starts none.
func (n *node) open() error {
	if err := n.CheckSetupComplete(); err != nil {
		return err
	}
	if err := n.listen(); err != nil {
		return err
	}
	credentials, err := n.Config.LoadCredentials(n.Logger)
	if err != nil {
		return err
	}
	if _, err := n.Config.LoadSigningKeys(); err != nil {
		return err
	}
	linkOptions := n.openNetwork(credentials)
	if err := n.openLedger(); err != nil {
		return err
	}
	n.quotaDebt = quotaDebtFile{path: filepath.Join(n.Config.DataDirectory, "quota-debt.json"), service: n.service}
	n.quotaDebt.loadDebt()
	if err := n.openCompanyLog(); err != nil {
		return err
	}
	n.openRouter(linkOptions)
	n.openLeadership()
	if err := n.openMembership(credentials); err != nil {
		return err
	}
	n.openSkipper()
	return n.openServer(credentials)
}

func (n *node) listen() error {
	addresses := n.Config.Listen
	for _, listener := range []struct {
		field, address string
		target         *net.Listener
	}{
		{"client_grpc", addresses.ClientGRPC, &n.listeners.clientGRPC},
		{"client_http", addresses.ClientHTTP, &n.listeners.clientHTTP},
		{"company", addresses.Company, &n.listeners.company},
		{"consortium", addresses.Consortium, &n.listeners.consortium},
	} {
		var err error
		if *listener.target, err = n.openListener(n.ctx, listener.field, listener.address); err != nil {
			return err
		}
	}
	return nil
}

// A killed process releases its process lock before the kernel has closed its sockets.
const (
	portReleaseTimeout  = 5 * time.Second
	listenRetryInterval = 20 * time.Millisecond
)

// openListener listens on address, which is the value of field in the configuration's listen table.
func (s *settings) openListener(ctx context.Context, field, address string) (net.Listener, error) {
	for deadline := time.Now().Add(portReleaseTimeout); ; {
		listener, err := new(net.ListenConfig).Listen(ctx, "tcp", address)
		if err == nil {
			return listener, nil
		}
		if !errors.Is(err, syscall.EADDRINUSE) || time.Now().After(deadline) || !timing.Sleep(ctx, listenRetryInterval) {
			return nil, fmt.Errorf("%s: listen.%s: %w", s.Config.File, field, err)
		}
	}
}

// openLedger creates the replica and what feeds and serves it.
func (n *node) openLedger() (err error) {
	n.openDiskMonitor()
	n.pipeline = n.newPipeline()
	n.service = n.pipeline.GetService()
	n.openRevocations()
	if n.replica, err = n.openDrivenReplica(n.openMaintenance()); err != nil {
		return err
	}
	return n.pipeline.Attach(n.replica)
}

// close releases whatever open created.
func (n *node) close() (err error) {
	for _, listener := range []net.Listener{
		n.listeners.clientGRPC, n.listeners.clientHTTP, n.listeners.company, n.listeners.consortium,
	} {
		if listener != nil {
			_ = listener.Close() // A part that ran has closed it already.
		}
	}
	if n.log != nil {
		err = n.log.Close()
	}
	if n.committer != nil {
		err = errors.Join(err, n.committer.GetFiles().Close())
	}
	if n.replica != nil {
		err = errors.Join(err, n.replica.Close(), n.stateMachine.closeCrashGuard())
	}
	return err
}
