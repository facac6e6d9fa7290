// Package replica applies a company's log to its chains and state.
//
// A Replica is passive, and has two lanes. The log lane is Apply: it owns the private chain, the private
// state, the request ids and the agent's records. It queues decided blocks for the shared lane, whose
// work the driver takes as a SharedTask and executes on another goroutine.
//
// Invariants:
//
//   - The log lane is a function of the log alone. All that it learns from the shared lane comes through
//     the log: the leader proposes markers, and the shared rows that private requests read.
//   - The log lane never waits for the shared lane.
//   - The shared lane is never durable ahead of the log lane, and the log lane's flush holds every block
//     that the shared lane's does not cover.
//
// Nothing is synced until a flush, and after a crash each lane resumes from its last one.
package replica

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/agent/agentlog"
	"github.com/nerova-freight/ledger/internal/company/lane"
	"github.com/nerova-freight/ledger/internal/company/sharedlane"
	"github.com/nerova-freight/ledger/internal/contract/execution"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/ledger"
)

var (
	// ErrClosed is returned by a replica that is closed or being reloaded.
	ErrClosed = errors.New("replica is closed")
	// ErrFailed is wrapped by a query of a replica whose apply or state store has failed.
	ErrFailed = errors.New("replica has failed")
	// ErrSharedLanePaused is wrapped by Progress.SharedPause, and by a query that needs the paused lane.
	ErrSharedLanePaused = errors.New("this node has paused shared transactions")
	// ErrDiverged means that the shared chain differs from a certificate: more
	// than f companies misbehave, or this node runs other contract code.
	ErrDiverged = errors.New("shared chain differs from the consortium's")
)

// Options configure a Replica.
type Options struct {
	Company   string
	Genesis   *consortium.Config
	Secret    *ledger.Secret
	Contracts execution.Registry
	// CheckEngine returns an error for a configuration whose global engine is
	// unknown or outside its bound.
	CheckEngine func(*consortium.Config) error
	OpenStorage func() (*storage.Storage, error)
	// IsAwaited selects the requests that Output reports. It is called during
	// Apply and must not call the replica. Nil selects none.
	IsAwaited func(RequestKey) bool
	// PrivateObserver and SharedObserver follow the contracts of each lane. They may be nil.
	PrivateObserver, SharedObserver execution.Observer
	// HandleCapture is sharedlane.Options.HandleCapture.
	HandleCapture func(*sharedlane.Capture)
	// BeginSlot precedes the execution of each block. Its error pauses the shared lane. It may be nil.
	BeginSlot func(slot uint64) error
	// RetryEntryRead calls read, by which Apply reads an earlier private entry, until it succeeds. Its error fails the
	// replica. Nil calls read once.
	RetryEntryRead func(read func(context.Context) error) error
	// AcceptsLostSegments lets a restore that has lost request ids take an outage of the archive for a loss.
	AcceptsLostSegments bool
}

// Replica is one node's copy of its company's ledger. Its driver serializes the calls of all methods that
// are not documented as safe for concurrent use.
type Replica struct {
	options Options
	id      consortium.ID

	// storageMutex is held exclusively only to close or replace storage. It is
	// taken before stateMutex.
	storageMutex sync.RWMutex
	storage      *storage.Storage

	// stateMutex orders the driver's writes of the log lane's store and metadata with queries.
	stateMutex sync.RWMutex
	metadata
	writer *lane.Writer
	shared sharedState
	// unresolved holds the private requests that wait for their shared rows.
	unresolved unresolvedQueue
	// pendingBarrier is a barrier whose event waits for the shared lane, or nil.
	pendingBarrier *agentlog.BarrierApplied
	// abandonedIndex is Progress.AbandonedIndex. The stored writes of the agent determine it.
	abandonedIndex uint64
	// removalProof is Progress.RemovalProof, from the same writes.
	removalProof *agentlog.RemovalProof
	// pendingRewind is the rewind whose entries OpenRewound leaves to StartGeneration, or nil.
	pendingRewind *rewinder

	err       error
	output    Output
	logEntry  logEntry
	unflushed unflushedLog

	published    atomic.Pointer[publication]
	durableIndex atomic.Uint64
	queryMemory  queryMemory
	outcomeSlots *semaphore.Weighted
}

// Open opens the storage, and starts both chains if it is empty.
func Open(options Options) (*Replica, error) {
	if options.IsAwaited == nil {
		options.IsAwaited = func(RequestKey) bool { return false }
	}
	if options.BeginSlot == nil {
		options.BeginSlot = func(uint64) error { return nil }
	}
	if options.RetryEntryRead == nil {
		options.RetryEntryRead = func(read func(context.Context) error) error { return read(context.Background()) }
	}
	replica := &Replica{options: options, id: options.Genesis.ComputeID()}
	replica.queryMemory.free = semaphore.NewWeighted(QueryMemoryBytes)
	replica.outcomeSlots = semaphore.NewWeighted(OutcomeSlotCount)
	if err := replica.load(); err != nil {
		return nil, err
	}
	return replica, nil
}

// load runs while no query does.
func (r *Replica) load() (err error) {
	if r.storage, err = r.options.OpenStorage(); err != nil {
		return err
	}
	r.err = nil
	r.pendingBarrier = nil
	if err := r.openLanes(); err != nil {
		return errors.Join(err, r.closeStorage())
	}
	r.abandonedIndex = agentlog.GetAbandonedIndex(r.agent.ListWrites())
	r.removalProof = agentlog.GetRemovalProof(r.agent.ListWrites())
	r.durableIndex.Store(r.appliedIndex)
	r.publishProgress()
	// Until then, a node that would ignore the gaps can copy the index.
	return nil
}

func (r *Replica) openLanes() error {
	private := r.storage.GetLane(storage.PrivateChain)
	rows := newTieredRows(r.storage, &r.cold)
	executor := execution.NewExecutor(r.options.Contracts, rows, r.options.CheckEngine)
	executor.SetObserver(r.options.PrivateObserver)
	executor.SetPrivateEntries(func(index uint64) (data []byte, err error) {
		err = r.options.RetryEntryRead(func(ctx context.Context) (err error) {
			data, err = private.Chain.GetOrRequestCopy(ctx, index)
			return err
		})
		return data, err
	})
	r.writer = lane.NewWriter(contract.Private, private, executor)
	if len(private.GetMetadata()) == 0 {
		return r.startChains(rows)
	}
	stored, err := r.decodeMetadata(private.GetMetadata())
	if err == nil {
		err = stored.participantFiles.Load(private.State)
	}
	if err != nil {
		return err
	}
	stored.startRequestCounts(private.Chain.GetSize())
	r.metadata = stored.metadata
	executor.SetLineages(r.lineages)
	r.requests.attachStore(rows)
	r.storage.Cold.SetHead(new(r.cold.head))
	r.storage.Cold.SetDurableHead(new(r.cold.head))
	if err := r.openSharedLane(stored.unmarked); err != nil {
		return err
	}
	return errors.Join(r.passRulesToExecutor(), r.passConfigToExecutor())
}

func (r *Replica) startChains(rows *tieredRows) error {
	r.metadata = metadata{agent: agentlog.NewState(), rules: Rules{Version: ruleVersion1}}
	r.requests.attachStore(rows)
	if err := r.openSharedLane(nil); err != nil {
		return err
	}
	r.marked = r.shared.position.Clone()
	r.certificate = ledger.Certificate{Checkpoint: r.marked.Checkpoint}
	r.outbox = newOutbox(r.marked.LastBatchNumbers.GetNumbers(r.options.Company))
	r.openGeneration()
	r.appendWeaveEntry()
	if err := errors.Join(r.startEpoch(), r.passConfigToExecutor()); err != nil || !r.shared.retainsBlocks {
		return err
	}
	// A later flush may omit the shared lane, which must then have an earlier one.
	return r.BeginFlush()()
}

func (r *Replica) getGeneration() uint64 { return uint64(len(r.generationStarts)) }

func (r *Replica) openGeneration() {
	r.generationStarts = append(r.generationStarts, r.writer.Chain.GetSize())
	r.appendOpening(&ledger.Entry{Kind: ledger.KindOpening, Origin: r.options.Company, Generation: r.getGeneration()})
}

// StartGeneration turns a replica that was opened on a backup into the start of
// a new company log, at appliedIndex, and flushes it. Later private entries
// belong to the lineage of seed, and the agent's stored votes are dropped. So are the
// deferred requests, unless a request list shows this generation which of them the lost one has run.
func (r *Replica) StartGeneration(appliedIndex uint64, seed LineageSeed) error {
	r.stateMutex.Lock()
	r.appliedIndex, r.agent, r.abandonedIndex, r.removalProof = appliedIndex, agentlog.NewState(), 0, nil
	if !r.usesRequestLists() {
		clear(r.deferred.byKey)
	}
	r.withheldSenders.isActive = r.rules.Version >= ruleVersion4
	if r.rules.HasLineages() {
		r.trackPendingWrites()
		r.openRestoredLineage(seed)
	} else {
		r.openGeneration()
	}
	err := errors.Join(r.finishRewind(), r.advanceJournal(stampMilliseconds{}))
	r.publishProgress()
	r.stateMutex.Unlock()
	if err != nil {
		return err
	}
	return r.BeginFlush()()
}

// UseStorage calls use with the storage, for copies and maintenance. use must not read the state or call
// Query. UseStorage is safe for concurrent use.
func (r *Replica) UseStorage(use func(*storage.Storage) error) error {
	r.storageMutex.RLock()
	defer r.storageMutex.RUnlock()
	if r.storage == nil {
		return ErrClosed
	}
	return use(r.storage)
}

// Reload closes the storage, lets replaceFiles change it, and opens it again. No SharedTask may be executing.
func (r *Replica) Reload(replaceFiles func() error) error {
	r.lockForClose()
	defer r.storageMutex.Unlock()
	_ = r.closeStorage() // Damaged storage fails to close, and is replaced anyway.
	if err := replaceFiles(); err != nil {
		return err
	}
	return r.load()
}

// Close closes the storage without flushing it. No SharedTask may be executing.
func (r *Replica) Close() error {
	r.lockForClose()
	defer r.storageMutex.Unlock()
	return r.closeStorage()
}

// lockForClose ends the queries that wait for the shared lane, and then takes storageMutex.
func (r *Replica) lockForClose() {
	r.fail(ErrClosed)
	r.storageMutex.Lock()
}

func (r *Replica) closeStorage() error {
	opened := r.storage
	r.storage = nil
	r.fail(ErrClosed)
	if opened == nil {
		return nil
	}
	return opened.Close()
}
