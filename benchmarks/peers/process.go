package main

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"

	processtuning "github.com/nerova-freight/ledger/internal/platform/tuning"
)

const (
	// nodeVariable makes this executable run a node instead of the command.
	nodeVariable = "NEROVA_PEERS_NODE"
	// The ports lie below the kernel's ephemeral range, and below those of nerova's local clusters.
	lowestPort, portCount = 4000, 6000
	logTailBytes          = 1500
)

// nodeConfig is what a node process reads from its standard input. Either Etcd or SmartBFT is set.
type nodeConfig struct {
	Name     string
	Tuning   tuning
	Etcd     *etcdConfig
	SmartBFT *smartBFTConfig
}

// runNodeIfRequested returns at once unless nodeVariable is set. A node keeps its files in the working directory,
// prints a line when it serves, and exits when its standard input closes, so it cannot outlive its parent.
func runNodeIfRequested() {
	if os.Getenv(nodeVariable) == "" {
		return
	}
	var config nodeConfig
	exitOnError(json.NewDecoder(os.Stdin).Decode(&config))
	go func() {
		if config.Etcd != nil {
			exitOnError(startEtcd(config.Etcd, config.Tuning))
		} else {
			exitOnError(startSmartBFT(config.SmartBFT, config.Tuning))
		}
		fmt.Println("ready")
	}()
	_, _ = io.Copy(io.Discard, os.Stdin) // An error means the same as the end of the input.
	os.Exit(0)
}

// exitOnError ends a node process. The benchmark has no faults, so any error invalidates the run.
func exitOnError(err error) {
	if err != nil {
		fmt.Fprintln(os.Stderr, "Error:", err)
		os.Exit(1)
	}
}

// processGroup holds the node processes of one run.
type processGroup struct {
	directory string
	processes []*process
}

type process struct {
	name, logFile string
	command       *exec.Cmd
	ready, exited chan struct{}
}

// start starts one process for each config, and waits until all serve.
func (g *processGroup) start(ctx context.Context, configs []nodeConfig) error {
	for _, config := range configs {
		if err := g.startProcess(config); err != nil {
			return fmt.Errorf("start node %s: %w", config.Name, err)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for _, p := range g.processes {
		select {
		case <-p.ready:
		case <-p.exited:
			return fmt.Errorf("node %s did not start", p.name)
		case <-ctx.Done():
			return fmt.Errorf("wait for node %s: %w", p.name, ctx.Err())
		}
	}
	return nil
}

func (g *processGroup) startProcess(config nodeConfig) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	command, threadCount := exec.Command(executable), config.Tuning.SmartBFT.ThreadCount
	if config.Etcd != nil {
		threadCount = config.Tuning.Etcd.ThreadCount
	}
	command.Dir = filepath.Join(g.directory, config.Name)
	command.Env = append(os.Environ(), nodeVariable+"=1", fmt.Sprint("GOMAXPROCS=", threadCount),
		fmt.Sprint("GOGC=", config.Tuning.GCPercent))
	// As nerova's nodes do, each gets its own session: the kernel may share the CPU between sessions, not threads.
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if err := os.Mkdir(command.Dir, 0o700); err != nil {
		return err
	}
	logFile, err := os.Create(command.Dir + ".log")
	if err != nil {
		return err
	}
	defer logFile.Close()
	command.Stderr = logFile
	input, err := command.StdinPipe()
	if err != nil {
		return err
	}
	output, err := command.StdoutPipe()
	if err != nil {
		return err
	}
	if err := processtuning.StartColocated(command, len(g.processes), config.Tuning.CPUCount); err != nil {
		return err
	}
	p := &process{
		name: config.Name, logFile: logFile.Name(), command: command, ready: make(chan struct{}), exited: make(chan struct{}),
	}
	g.processes = append(g.processes, p)
	go func() {
		if bufio.NewScanner(output).Scan() {
			close(p.ready)
		}
		_ = command.Wait() // findExit reports the exit status.
		close(p.exited)
	}()
	return json.NewEncoder(input).Encode(config)
}

func (g *processGroup) listPIDs() (pids []int) {
	for _, p := range g.processes {
		pids = append(pids, p.command.Process.Pid)
	}
	return pids
}

// findExit returns an error with the end of a node's log if that node has exited.
func (g *processGroup) findExit() error {
	for _, p := range g.processes {
		select {
		case <-p.exited:
			log, _ := os.ReadFile(p.logFile) // The exit is reported without the log too.
			return fmt.Errorf("node %s ended with %s; its log ends with:\n%s", p.name, p.command.ProcessState,
				log[max(0, len(log)-logTailBytes):])
		default:
		}
	}
	return nil
}

func (g *processGroup) kill() {
	for _, p := range g.processes {
		_ = p.command.Process.Kill() // It fails only for a process that has exited.
	}
	for _, p := range g.processes {
		<-p.exited
	}
}

// findFreeAddresses returns count loopback addresses that this process could listen on.
func findFreeAddresses(count int) (addresses []string, err error) {
	for _, offset := range rand.Perm(portCount) {
		if listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", lowestPort+offset)); err == nil {
			addresses = append(addresses, listener.Addr().String())
			_ = listener.Close() // The node reports a port that stays in use.
		}
		if len(addresses) == count {
			return addresses, nil
		}
	}
	return nil, fmt.Errorf("found %d free ports from %d to %d, expected %d", len(addresses), lowestPort,
		lowestPort+portCount-1, count)
}
