package audit

import (
	"bytes"
	"cmp"
	"context"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/internal/contract/execution"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/state"
	"github.com/nerova-freight/ledger/ledger"
)

// privateLane replays the private chain. It queues the work of the shared lane in the order of the company ledger, and
// waits for that only before it reads the shared lane's state or configuration.
type privateLane struct {
	*auditor
	cursor *cursor
	state  *state.Store
	// recentRecords has the records that this audit has written, under recordPrefix. It is state in a full audit.
	recentRecords    *state.Store
	recordPrefix     []byte
	executor         *execution.Executor
	transactionCount uint64
	shared           *sharedLane
	sharedTasks      taskQueue
	// readErr is the first failure to read an earlier entry for a transaction.
	readErr error

	lineages ledger.Lineages
	// privateVersions holds the custom private contracts that an entry has activated.
	privateVersions map[string]int
	abandoned       execution.AbandonedStates
	rewindCount     int
	// markedSize is the shared size in the last weave marker or rewind.
	markedSize uint64
	encoded    []byte
}

// privateState is the contract.State of a privateLane's executor.
type privateState struct {
	*state.Store
	lane *privateLane
}

// Get returns a shared row as it is at the private lane's position.
func (s privateState) Get(key []byte) ([]byte, bool) {
	if key[0] == execution.PrivateKeyPrefix {
		return s.Store.Get(key)
	}
	if s.lane.sharedTasks.waitUntilIdle() != nil {
		return nil, false // checkChains returns that error.
	}
	return s.lane.shared.state.Get(key)
}

// Put implements contract.State.
func (s privateState) Put(key, value []byte) {
	if s.Store.Put(key, value); s.lane.isRecentRecord(key) {
		s.lane.recentRecords.Put(key, value)
	}
}

// Delete implements contract.State.
func (s privateState) Delete(key []byte) {
	if s.Store.Delete(key); s.lane.isRecentRecord(key) {
		s.lane.recentRecords.Delete(key)
	}
}

func (l *privateLane) isRecentRecord(key []byte) bool {
	return l.recentRecords != l.state && bytes.HasPrefix(key, l.recordPrefix)
}

func (a *auditor) newPrivateLane(ctx context.Context, store *state.Store, shared *sharedLane) *privateLane {
	l := &privateLane{auditor: a, state: store, shared: shared, privateVersions: map[string]int{}}
	l.recentRecords, l.recordPrefix = store, a.Contracts.GetKeyPrefix(records.Name)
	l.executor = execution.NewExecutor(a.Contracts, privateState{store, l}, a.CheckEngine)
	l.cursor = a.newCursor(ctx, storage.PrivateChain, a.summary.PrivateSize, l.executor, store)
	l.executor.SetPrivateEntries(func(index uint64) ([]byte, error) {
		data, err := l.cursor.readEarlierEntry(ctx, index)
		l.readErr = cmp.Or(l.readErr, err)
		return data, l.readErr
	})
	l.abandoned = execution.AbandonedStates{Rewinds: a.summary.Rewinds, ReadEntry: func(index uint64) ([]byte, error) {
		return l.cursor.fetchEntry(ctx, index)
	}}
	return l
}

// checkChains checks both chains after the genesis entry, and returns the first error in the order of the company
// ledger. Every queued task precedes the entry at which this lane stops.
func (l *privateLane) checkChains(ctx context.Context) (err error) {
	l.executor.StartEpoch(l.shared.keyring)
	l.sharedTasks.start()
	for err == nil && !l.cursor.isAtEnd() && !l.sharedTasks.hasFailed.Load() {
		err = l.checkPrivateEntry(ctx)
	}
	if err == nil && l.KeepsCheckpoint && l.sharedTasks.waitUntilIdle() == nil {
		err = l.commitCheckpoint() // Later private entries can precede the markers of the remaining slots.
	}
	if err == nil {
		// The node may have executed slots whose marker is not committed yet.
		l.sharedTasks.addTask(func() error { return l.shared.checkSlotsUntil(ctx, l.summary.SharedSize) })
	}
	return cmp.Or(l.sharedTasks.close(), err)
}

// getReadError omits the failure of a read that follows an error of the shared lane.
func (l *privateLane) getReadError() error {
	if l.sharedTasks.hasFailed.Load() {
		return nil
	}
	return l.readErr
}

func (l *privateLane) checkPrivateEntry(ctx context.Context) error {
	if err := l.cursor.readEntry(ctx); err != nil {
		return err
	}
	entry := l.cursor.entry
	for _, rewind := range l.summary.Rewinds {
		if rewind.Start == l.cursor.index && (entry.IsRestore || entry.Kind == ledger.KindOpening) {
			l.markedSize = min(l.markedSize, rewind.SharedSize)
			l.rewindCount++
		}
	}
	switch {
	case entry.Kind == ledger.KindOpening || entry.Kind == ledger.KindLineage && l.report.Generation > 0:
		if err := l.checkOpening(entry); err != nil {
			return err
		}
	case l.report.Generation == 0:
		return l.cursor.fail("it is not an opening entry")
	case entry.Kind == ledger.KindWeave:
		return l.checkWeave(ctx, entry)
	case entry.Kind == ledger.KindAbandonedState:
		if err := l.abandoned.LoadCheckpointRows(l.state, l.cursor.index, entry); err != nil {
			return err
		}
		if err := l.flushStateIfDue(l.state); err != nil {
			return err
		}
	case entry.Kind == ledger.KindRequestRows: // No transaction reads them.
	case entry.Kind == ledger.KindAnchor:
		batchNumber, anchor := entry.BatchNumber, l.cursor.anchor
		l.sharedTasks.addTask(func() error { return l.shared.addOpenedAnchor(batchNumber, anchor) })
	case entry.Kind == ledger.KindActivation:
		l.privateVersions[entry.Transaction.Contract] = entry.ContractVersion
		l.executor.SetPrivateVersions(l.privateVersions, 1)
		if err := l.Contracts.CheckPrivateSupport(l.privateVersions); err != nil {
			return err
		}
	case entry.Kind == ledger.KindPrivate:
		if entry.Transaction.Contract != records.Name { // Only that contract is known to ignore the configuration.
			if err := l.adoptSharedKeyring(); err != nil {
				return err
			}
		}
		l.selectSharedReads(entry)
		expected := &ledger.Entry{
			Kind:       ledger.KindPrivate,
			Origin:     l.summary.Company,
			Time:       entry.Time,
			SharedSize: entry.SharedSize,
		}
		if entry.RuleVersion != 0 {
			expected.RuleVersion, expected.Credential = entry.RuleVersion, entry.Credential
			expected.Generation, expected.LinkedIndex = l.lineages.GetLast().Generation, entry.LinkedIndex
		}
		l.report.UncheckedTransactionCount++
		check := func() error {
			l.report.UncheckedTransactionCount--
			return l.checkPrivateTransaction(expected)
		}
		if err := l.abandoned.RunTransaction(l.executor, l.cursor.index, entry, check); err != nil {
			return err
		}
	default:
		return l.cursor.fail("it has kind %d, which only the shared chain holds", entry.Kind)
	}
	if entry.SharedSize != l.markedSize {
		return l.cursor.fail("it records shared size %d, expected %d", entry.SharedSize, l.markedSize)
	}
	return nil
}

// adoptSharedKeyring gives the executor the configuration at the lane's position.
func (l *privateLane) adoptSharedKeyring() error {
	err := l.sharedTasks.waitUntilIdle()
	if err == nil && l.executor.GetKeyring() != l.shared.keyring {
		l.executor.StartEpoch(l.shared.keyring)
	}
	return err
}

// checkOpening starts the lineage of entry.
func (l *privateLane) checkOpening(entry *ledger.Entry) error {
	index, last := l.cursor.index, l.lineages.GetLast()
	if entry.Kind == ledger.KindOpening || entry.IsRestore {
		l.sharedTasks.addTask(l.shared.startGeneration)
		l.report.Generation++
	}
	minGeneration := last.Generation + ledger.MaxNumberedGeneration
	switch {
	case entry.Kind == ledger.KindLineage || !last.IsNumbered():
		if entry.Generation < minGeneration || entry.FirstVersion < last.GetVersion(index) {
			return l.cursor.fail("it opens generation %d at version %d, expected at least %d and %d", entry.Generation,
				entry.FirstVersion, minGeneration, last.GetVersion(index))
		}
	case entry.Origin != l.summary.Company || entry.Generation != l.report.Generation:
		return l.cursor.fail("it opens generation %d of %q, expected %d of %q", entry.Generation, entry.Origin,
			l.report.Generation, l.summary.Company)
	}
	l.lineages = l.lineages.AppendOpening(index, entry)
	l.executor.SetLineages(l.lineages)
	return nil
}

// selectSharedReads lets the transaction of entry read the shared state at its position. That checks the rows
// which the leader logged with it. A rejection for an undeclared read depends on the whole request,
// which the chain does not delimit, so it only has to attempt a shared read.
func (l *privateLane) selectSharedReads(entry *ledger.Entry) {
	var reads execution.SharedReads
	if entry.Outcome.Code == contract.CodeUndeclaredRead {
		reads = execution.SharedReads{}
	}
	l.executor.SetSharedReads(reads)
}

func (l *privateLane) checkWeave(ctx context.Context, marker *ledger.Entry) error {
	if marker.SharedStart != l.markedSize {
		return l.cursor.fail("it weaves from shared:%d, expected shared:%d", marker.SharedStart, l.markedSize)
	}
	index, size, root := l.cursor.index, marker.SharedSize, marker.SharedRoot
	l.sharedTasks.addTask(func() error { return l.shared.checkMarker(ctx, index, size, root) })
	l.markedSize = size
	return nil
}

// checkPrivateTransaction executes the cursor's transaction in the context that
// expected holds, and requires the same entry to result.
func (l *privateLane) checkPrivateTransaction(expected *ledger.Entry) error {
	stored := l.cursor.entry.Transaction
	l.executor.Execute(contract.Private, l.cursor.index, []byte(stored.Contract), stored.Payload, expected)
	if l.encoded = ledger.AppendEntry(l.encoded[:0], expected); !bytes.Equal(l.encoded, l.cursor.data) {
		return l.cursor.fail(replayMismatchMessage)
	}
	l.transactionCount++
	return cmp.Or(l.flushStateIfDue(l.state), l.flushStateIfDue(l.recentRecords))
}
