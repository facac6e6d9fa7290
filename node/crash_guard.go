package node

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"time"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/contract/execution"
	"github.com/nerova-freight/ledger/internal/network/peercall"
	"github.com/nerova-freight/ledger/internal/platform/timing"
	"github.com/nerova-freight/ledger/internal/storage"
)

// crashFileName is in the data directory. It is empty, or holds a line with a contractRun followed by the
// Go runtime's report of a fatal error, if there was one.
const crashFileName = "contract-crash.log"

// maxInterruptedRunCount processes may end during one slot with no report, as they do when memory runs out.
const maxInterruptedRunCount = 2

// errSharedContractFailed makes Run start the node's parts again. After deferRepair, the shared lane then pauses before
// the failed slot.
var errSharedContractFailed = errors.New("a shared contract has failed")

// contractRun describes a slot in which a custom shared contract is running.
type contractRun struct {
	// Executable is the size and modification time of the program's file.
	Executable string `json:"executable"`
	Slot       uint64 `json:"slot"`
	Contract   string `json:"contract"`
	// Attempt counts the processes that have started the slot.
	Attempt int `json:"attempt"`
	// Corruption is the execution.SharedContractError that has ended the run.
	Corruption string `json:"corruption,omitempty"`
}

// crashGuard keeps a fatal error in a shared contract, such as a stack overflow, from ending the process
// again at each restart. It needs no sync, since only the process fails. A nil crashGuard does nothing.
type crashGuard struct {
	file      *os.File
	contracts execution.Registry
	// interrupted is the run that the previous process of the same executable did not finish.
	interrupted contractRun
	isFatal     bool
	current     contractRun
}

// openCrashGuard returns nil if there is no custom shared contract.
func openCrashGuard(directory string, contracts execution.Registry) (*crashGuard, error) {
	if len(contracts.ListCustomNames(contract.Shared)) == 0 {
		return nil, nil
	}
	executable, err := identifyExecutable()
	if err := errors.Join(err, os.MkdirAll(directory, 0o700)); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(filepath.Join(directory, crashFileName), os.O_CREATE|os.O_RDWR|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	guard := &crashGuard{file: file, contracts: contracts, current: contractRun{Executable: executable}}
	data, err := io.ReadAll(file)
	line, report, _ := bytes.Cut(data, []byte("\n"))
	var run contractRun
	if json.Unmarshal(line, &run) == nil && run.Executable == executable {
		guard.interrupted = run
		guard.isFatal = len(report) > 0 || run.Attempt >= maxInterruptedRunCount
	}
	if run.Corruption != "" {
		err = errors.Join(err, file.Truncate(0)) // The next process tries again.
	}
	return guard, errors.Join(err, debug.SetCrashOutput(file, debug.CrashOptions{}))
}

func identifyExecutable() (string, error) {
	path, err := os.Executable()
	if err != nil {
		return "", err
	}
	info, err := os.Stat(path)
	if err != nil {
		return "", err
	}
	return fmt.Sprintf("%d bytes, modified at %d", info.Size(), info.ModTime().UnixNano()), nil
}

// beginSlot implements replica.Options.BeginSlot.
func (g *crashGuard) beginSlot(slot uint64) error {
	if g == nil {
		return nil
	}
	g.endSlot()
	g.current.Slot, g.current.Attempt = slot, 1
	if slot != g.interrupted.Slot {
		return nil
	}
	if g.interrupted.Corruption != "" {
		return fmt.Errorf("%s; install a corrected executable to execute slot %d", g.interrupted.Corruption, slot)
	}
	if g.isFatal {
		return fmt.Errorf("the contract %s ended the process in slot %d; install a corrected executable, "+
			"or delete %s and restart to try again", g.interrupted.Contract, slot, crashFileName)
	}
	g.current.Attempt += g.interrupted.Attempt
	return nil
}

// enterContract ignores a failed write, which only leaves a later crash undetected.
func (g *crashGuard) enterContract(name string) {
	if g == nil || name == g.current.Contract || g.current.Slot < g.interrupted.Slot ||
		g.contracts[name].Scope() != contract.Shared {
		return
	}
	g.current.Contract = name
	_ = g.file.Truncate(0)
	_ = json.NewEncoder(g.file).Encode(g.current)
}

func (g *crashGuard) endSlot() {
	if g != nil && g.current.Contract != "" {
		g.current.Contract = ""
		_ = g.file.Truncate(0)
	}
}

// deferRepair returns errSharedContractFailed in place of an execution.SharedContractError, and else cause.
func (g *crashGuard) deferRepair(cause error) error {
	failure, found := errors.AsType[execution.SharedContractError](cause)
	if g == nil || !found {
		return cause
	}
	run := g.current
	run.Corruption = failure.Error()
	if err := errors.Join(g.file.Truncate(0), json.NewEncoder(g.file).Encode(run)); err != nil {
		return fmt.Errorf("record that %s: %w", run.Corruption, err)
	}
	return errSharedContractFailed
}

// waitForDeferredRepair returns storage.ErrDamaged once another node of the company has executed the failed slot. The
// log's marker of that slot is no proof, because an earlier executable of any node can have written it.
func (m *stateMachine) waitForDeferredRepair() error {
	guard := m.monitors[contract.Shared].guard
	hasExecuted := func(peer string) bool {
		slot, err := executedSlotService.Call(m.ctx, m.mesh, peer, peercall.None{})
		return err == nil && slot >= guard.interrupted.Slot
	}
	for guard != nil && guard.interrupted.Corruption != "" && timing.Sleep(m.ctx, executedSlotInterval) {
		if m.service.GetProgress().Applied.Slot >= guard.interrupted.Slot &&
			slices.ContainsFunc(m.listRepairSources(), hasExecuted) {
			cause := contract.CorruptStateError{Cause: errors.New(guard.interrupted.Corruption)}
			return fmt.Errorf("%w: %w", storage.ErrDamaged, cause)
		}
	}
	return nil
}

const executedSlotInterval = 500 * time.Millisecond

// executedSlotService responds with the last slot that the node's shared lane has executed.
var executedSlotService = peercall.Service[peercall.None, uint64]{Name: "executed-slot", Timeout: 3 * time.Second}

func (g *crashGuard) close() error {
	if g == nil {
		return nil
	}
	return g.file.Close()
}
