package cluster

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"github.com/nerova-freight/ledger/internal/platform/configfile"
	"github.com/nerova-freight/ledger/internal/platform/tuning"
)

const (
	pollInterval = 20 * time.Millisecond
	// stopTimeout is how long Stop waits before it kills a node.
	stopTimeout    = 20 * time.Second
	maxConcurrency = 64
	logTailBytes   = 1500
)

// runForEach calls run for the items concurrently, and returns the first error.
func runForEach[T any](items []T, run func(T) error) error {
	var group errgroup.Group
	group.SetLimit(maxConcurrency)
	for _, item := range items {
		group.Go(func() error { return run(item) })
	}
	return group.Wait()
}

// waitUntil polls isDone until it returns true or ctx ends.
func waitUntil(ctx context.Context, isDone func() bool) error {
	ticker := time.NewTicker(pollInterval)
	defer ticker.Stop()
	for !isDone() {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-ticker.C:
		}
	}
	return nil
}

// RunCommand runs the cluster's executable and returns its standard output.
func (c *Cluster) RunCommand(ctx context.Context, arguments ...string) ([]byte, error) {
	command := exec.CommandContext(ctx, c.Executable, arguments...)
	command.Env = append(os.Environ(), c.Environment...)
	output, err := command.Output()
	if failure, ok := errors.AsType[*exec.ExitError](err); ok && len(failure.Stderr) > 0 {
		err = errors.New(strings.TrimPrefix(strings.TrimSpace(string(failure.Stderr)), "Error: "))
	}
	return output, err
}

// GetPID returns the ID of the node's process, or 0 if it has none.
func (n *Node) GetPID() int { return configfile.FindProcess(n.ConfigFile) }

// sendSignal does nothing if the node has no process.
func (n *Node) sendSignal(signal syscall.Signal) error {
	if pid := n.GetPID(); pid != 0 {
		if err := syscall.Kill(pid, signal); err != nil && !errors.Is(err, syscall.ESRCH) {
			return fmt.Errorf("signal node %s: %w", n.Name, err)
		}
	}
	return nil
}

// ReadLogTail returns the last lines of the node's log.
func (n *Node) ReadLogTail() string {
	file, err := os.Open(n.LogFile)
	if err != nil {
		return err.Error()
	}
	defer file.Close()
	_, seekErr := file.Seek(-logTailBytes, io.SeekEnd) // fails for a short file, which is then read whole
	tail, _ := io.ReadAll(file)
	if seekErr == nil {
		_, tail, _ = bytes.Cut(tail, []byte("\n"))
	}
	return string(bytes.TrimSpace(tail))
}

// getLifetimePipe returns the read end of a pipe whose write end this process holds until it exits.
var getLifetimePipe = sync.OnceValues(func() ([2]*os.File, error) {
	reader, writer, err := os.Pipe()
	return [2]*os.File{reader, writer}, err
})

// cpusPerThread sizes the set of CPUs that a node runs on. journal/performance.md compares the choices.
const cpusPerThread = 2

// GetThreadCount returns GOMAXPROCS for a node. Each Go scheduler spins on its idle processors, so many processes that
// all assume the whole machine waste CPU. The factor leaves room for the leaders, which are busier than the average.
func (c *Cluster) GetThreadCount(node *Node) int {
	if slices.Contains(c.ListParticipants(), node.Company) {
		return 1
	}
	const oversubscription = 4
	processorCount, nodeCount := runtime.GOMAXPROCS(0), len(c.ListNodes())-c.Spec.ParticipantCount
	return max(2, min(processorCount, (oversubscription*processorCount+nodeCount-1)/nodeCount))
}

// Start starts the nodes that have no process. It does not wait until they serve.
func (c *Cluster) Start(ctx context.Context, nodes ...*Node) error {
	return runForEach(nodes, func(node *Node) error {
		if node.GetPID() != 0 {
			return nil
		}
		return c.startProcess(ctx, node)
	})
}

// StartAllowingExit is Start for nodes that are expected to exit, which they may do before Start has seen them run.
func (c *Cluster) StartAllowingExit(ctx context.Context, nodes ...*Node) error {
	return runForEach(nodes, func(node *Node) error {
		if err := c.Start(ctx, node); !errors.Is(err, errExited) {
			return err
		}
		return nil
	})
}

func (c *Cluster) startProcess(ctx context.Context, node *Node) error {
	logFile, err := os.OpenFile(node.LogFile, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer logFile.Close()
	command := exec.Command(c.Executable, "node", "run", "--config", node.ConfigFile, "--enable-fault-injection")
	command.Stdout, command.Stderr, command.Dir = logFile, logFile, c.Directory
	// A later entry takes precedence, so the caller's environment can override GOMAXPROCS.
	command.Env = slices.Concat([]string{fmt.Sprint("GOMAXPROCS=", c.GetThreadCount(node))}, os.Environ(), c.Environment)
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if c.IsAttached {
		pipe, err := getLifetimePipe()
		if err != nil {
			return err
		}
		command.Stdin, command.Args = pipe[0], append(command.Args, "--exit-on-stdin-close")
	}
	if err := tuning.StartColocated(command, slices.Index(c.ListNodes(), node),
		cpusPerThread*max(2, c.GetThreadCount(node))); err != nil {
		return fmt.Errorf("start node %s: %w", node.Name, err)
	}
	exitResult := make(chan error, 1)
	go func() { exitResult <- command.Wait() }()
	// Cancellation does not end this wait: Stop cannot find the process until it has locked its PID file.
	_ = waitUntil(context.WithoutCancel(ctx), func() bool { return node.GetPID() != 0 || len(exitResult) > 0 })
	if node.GetPID() == 0 {
		return newExitError(node)
	}
	return ctx.Err()
}

var errExited = errors.New("exited")

func newExitError(node *Node) error {
	return fmt.Errorf("node %s %w; its log %s ends with:\n%s", node.Name, errExited, node.LogFile, node.ReadLogTail())
}

// Up starts or resumes every node that is down or paused, and waits until all serve and all participants are
// admitted.
func (c *Cluster) Up(ctx context.Context) error {
	if err := c.StartAndWait(ctx, c.ListNodes()...); err != nil {
		return err
	}
	return c.admitParticipants(ctx)
}

// StartAndWait starts or resumes the nodes, and waits until they serve. It fails early if one exits.
func (c *Cluster) StartAndWait(ctx context.Context, nodes ...*Node) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	// These may have been killed a moment ago and still be exiting, so each may be started once.
	wasRunning := slices.DeleteFunc(slices.Clone(nodes), func(node *Node) bool { return node.GetPID() == 0 })
	if err := errors.Join(c.Resume(wasRunning...), c.Start(ctx, subtractNodes(nodes, wasRunning)...)); err != nil {
		return err
	}
	return runForEach(nodes, func(node *Node) error {
		err := node.WaitUntilReady(ctx)
		if err != nil && node.GetPID() == 0 && slices.Contains(wasRunning, node) {
			if err = c.startProcess(ctx, node); err == nil {
				err = node.WaitUntilReady(ctx)
			}
		}
		if err != nil {
			cancel(err)
			if cause := context.Cause(ctx); !errors.Is(err, cause) { // report the failure that caused the cancellation
				return cause
			}
		}
		return err
	})
}

// Down stops all nodes and clears their injected faults. Their data stays.
func (c *Cluster) Down(ctx context.Context) error {
	if err := c.Stop(ctx, c.ListNodes()...); err != nil {
		return err
	}
	return c.ClearFaults(context.WithoutCancel(ctx), c.ListNodes()...)
}

// Delete kills all nodes, and deletes their sync counters and the cluster directory.
func (c *Cluster) Delete() error {
	if err := c.CutPower(context.Background(), c.ListNodes()...); err != nil {
		return err
	}
	closeAll(c.portReservations)
	return os.RemoveAll(c.Directory)
}

// Stop stops the nodes gracefully, and kills those that still run after a timeout or when ctx ends.
func (c *Cluster) Stop(ctx context.Context, nodes ...*Node) error {
	for _, node := range nodes {
		if err := errors.Join(node.sendSignal(syscall.SIGTERM), node.sendSignal(syscall.SIGCONT)); err != nil {
			return err
		}
	}
	stopContext, cancel := context.WithTimeout(ctx, stopTimeout)
	defer cancel()
	if waitForExit(stopContext, nodes) == nil {
		return nil
	}
	return c.Kill(context.WithoutCancel(ctx), nodes...)
}

// Kill sends SIGKILL to the nodes and waits until they have exited.
func (c *Cluster) Kill(ctx context.Context, nodes ...*Node) error {
	if err := signalNodes(nodes, syscall.SIGKILL); err != nil {
		return err
	}
	return waitForExit(ctx, nodes)
}

// Pause sends SIGSTOP to the nodes, and waits up to faultApplyTimeout until they have stopped. One thread receives the
// signal, and the others run until the kernel has scheduled that one.
func (c *Cluster) Pause(nodes ...*Node) error {
	if err := signalNodes(nodes, syscall.SIGSTOP); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), faultApplyTimeout)
	defer cancel()
	_ = waitUntil(ctx, func() bool { return !slices.ContainsFunc(nodes, (*Node).hasUnstoppedThread) })
	return nil
}

// hasUnstoppedThread returns false if the node has no process or the system has no /proc.
func (n *Node) hasUnstoppedThread() bool {
	threads, _ := procfs.AllThreads(n.GetPID())
	return slices.ContainsFunc(threads, func(thread procfs.Proc) bool {
		stat, err := thread.Stat()
		return err == nil && stat.State != "T"
	})
}

// Resume sends SIGCONT to the nodes.
func (c *Cluster) Resume(nodes ...*Node) error { return signalNodes(nodes, syscall.SIGCONT) }

func signalNodes(nodes []*Node, signal syscall.Signal) error {
	var err error
	for _, node := range nodes {
		err = errors.Join(err, node.sendSignal(signal))
	}
	return err
}

func waitForExit(ctx context.Context, nodes []*Node) error {
	return waitUntil(ctx, func() bool {
		return !slices.ContainsFunc(nodes, func(node *Node) bool { return node.GetPID() != 0 })
	})
}

// RestartInTurn restarts the nodes gracefully, and waits until each serves before it stops the next.
func (c *Cluster) RestartInTurn(ctx context.Context, nodes ...*Node) error {
	for _, node := range nodes {
		if err := c.Stop(ctx, node); err != nil {
			return err
		}
		if err := c.StartAndWait(ctx, node); err != nil {
			return err
		}
	}
	return nil
}
