// Package contracttest runs contracts on an in-memory ledger, with the executor
// that a node uses, for tests of contracts.
package contracttest

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/contract/execution"
	"github.com/nerova-freight/ledger/ledger"
)

// Ledger holds one shared and one private chain, and the state of both.
type Ledger struct {
	// Consortium has the members company0 to company3, and f = 1.
	Consortium *consortiumtest.Consortium
	// Config is the current epoch's configuration. A test may edit it in place.
	Config *consortium.Config
	// Time is the commit time of the next transaction, in Unix milliseconds.
	Time int64
	// ClockLag is by how many milliseconds the proposer's clock is behind Time. It needs rule version 3.
	ClockLag int64
	// Points are those that the commitment contract opened at the end of the last slot.
	Points []execution.Point

	t        testing.TB
	registry execution.Registry
	executor *execution.Executor
	rows     memoryState
	chains   map[contract.Scope][][]byte
	// isSlotOpen is set during RunInOneSlot.
	isSlotOpen bool
}

// New returns an empty Ledger that runs contracts.
func New(t testing.TB, contracts ...contract.Contract) *Ledger {
	return NewWithVersion(t, consortium.DefaultRuleVersion, contracts...)
}

// NewWithVersion is New for a Ledger that starts under ruleVersion.
func NewWithVersion(t testing.TB, ruleVersion int, contracts ...contract.Contract) *Ledger {
	registry, err := execution.NewRegistry(contracts...)
	if err != nil {
		t.Fatal(err)
	}
	members := consortiumtest.NewWithVersion(ruleVersion, "test", 4, 1)
	for _, name := range registry.ListCustomNames(contract.Shared) {
		members.ActivateContract(name, 1)
	}
	result := &Ledger{
		Consortium: members, Config: members.Config, Time: 1_800_000_000_000, t: t, registry: registry, rows: memoryState{},
		chains: map[contract.Scope][][]byte{contract.Private: {nil}, contract.Shared: {nil}},
	}
	result.startExecutor(members.Keyring)
	return result
}

func (l *Ledger) startExecutor(keyring *consortium.Keyring) {
	l.executor = execution.NewExecutor(l.registry, l.rows, func(*consortium.Config) error { return nil })
	l.executor.SetPrivateEntries(func(index uint64) ([]byte, error) { return l.chains[contract.Private][index], nil })
	l.executor.StartEpoch(keyring)
}

// Clone returns a Ledger that starts from copies of the configuration, the rows and the chains, as a node does from a
// snapshot. A private contract is at version 1 again.
func (l *Ledger) Clone() *Ledger {
	cloned, keyring := *l, *l.executor.GetKeyring()
	cloned.Config, cloned.rows, cloned.chains = l.Config.Clone(), maps.Clone(l.rows), map[contract.Scope][][]byte{}
	for scope, entries := range l.chains {
		cloned.chains[scope] = slices.Clone(entries)
	}
	keyring.Config = cloned.Config
	cloned.startExecutor(&keyring)
	return &cloned
}

// Execute appends a transaction of origin to its contract's chain, in a slot
// of its own except under RunInOneSlot, and returns the entry's index and outcome.
func (l *Ledger) Execute(origin, contractName string, payload []byte) (uint64, contract.Outcome) {
	scope := l.registry[contractName].Scope()
	entry, index := ledger.Entry{Kind: ledger.KindShared, Origin: origin, Time: l.Time}, uint64(len(l.chains[scope]))
	if scope == contract.Private {
		entry.Kind = ledger.KindPrivate
		list := ledger.AppendTransaction(nil, ledger.Transaction{Contract: contractName, Payload: payload})
		l.executor.SetSharedReads(l.executor.CollectSharedReads(list))
	}
	if !l.isSlotOpen {
		l.executor.BeginSlot(&ledger.Entry{Time: l.Time, ClockLag: l.ClockLag})
	}
	l.executor.Execute(scope, index, []byte(contractName), payload, &entry)
	l.chains[scope] = append(l.chains[scope], ledger.AppendEntry(nil, &entry))
	if !l.isSlotOpen {
		l.endSlot()
	}
	entry.Outcome.Output = bytes.Clone(entry.Outcome.Output)
	return index, entry.Outcome
}

// SetVersion activates a version of the custom contract called name. Each starts at version 1.
func (l *Ledger) SetVersion(name string, version int) {
	if l.registry[name].Scope() == contract.Shared {
		l.Config.Contracts[name] = version
	}
	l.executor.SetVersion(name, version)
}

// RunInOneSlot puts all transactions that run executes in one slot.
func (l *Ledger) RunInOneSlot(run func()) {
	l.isSlotOpen = true
	l.executor.BeginSlot(&ledger.Entry{Time: l.Time, ClockLag: l.ClockLag})
	run()
	l.isSlotOpen = false
	l.endSlot()
}

func (l *Ledger) endSlot() {
	points, err := l.executor.EndSlot(uint64(len(l.chains[contract.Shared])))
	if err != nil {
		l.t.Fatal(err)
	}
	l.Points, l.Config = points, l.executor.GetKeyring().Config
	if next := l.executor.GetNextConfig(); next != nil {
		keyring, err := consortium.NewKeyring(l.Consortium.ID, next)
		if err != nil {
			l.t.Fatal(err)
		}
		l.Config, l.Time = next, next.GetEpochStartTime(l.Time)
		l.executor.StartEpoch(keyring)
	}
}

// GetReader returns the state of the contract called name.
func (l *Ledger) GetReader(name string) contract.Reader { return l.registry.NewReader(l.rows, name) }

// GetScanFunc returns the ScanFunc of the contract called name.
func (l *Ledger) GetScanFunc(name string) contract.ScanFunc {
	prefix := string(l.registry.GetKeyPrefix(name))
	return func(start, end []byte, visit func(key, value []byte) bool) error {
		for _, storeKey := range slices.Sorted(maps.Keys(l.rows)) {
			key, hasPrefix := strings.CutPrefix(storeKey, prefix)
			if hasPrefix && key >= string(start) && (end == nil || key < string(end)) && !visit([]byte(key), l.rows[storeKey]) {
				break
			}
		}
		return nil
	}
}

// GetEntryFunc returns the EntryFunc of the chain of scope.
func (l *Ledger) GetEntryFunc(scope contract.Scope) contract.EntryFunc {
	return func(index uint64) (ledger.Entry, error) {
		if index >= uint64(len(l.chains[scope])) {
			return ledger.Entry{}, fmt.Errorf("chain has no entry %d", index)
		}
		return ledger.DecodeEntry(l.chains[scope][index])
	}
}

type memoryState map[string][]byte

func (s memoryState) Get(key []byte) ([]byte, bool) {
	value, found := s[string(key)]
	return value, found
}

func (s memoryState) Put(key, value []byte) { s[string(key)] = bytes.Clone(value) }

func (s memoryState) Delete(key []byte) { delete(s, string(key)) }
