// Package replica applies a company's log to its chains and state.
//
// A Replica is passive and deterministic: the nodes of a company that apply
// the same log entries hold the same chains and state. Nothing that it writes
// is synced until a flush, and after a crash it resumes from the last flush.
package replica

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/agent/agentlog"
	"github.com/nerova-freight/ledger/internal/contract/execution"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/ledger"
)

var (
	// ErrClosed is returned by a replica that is closed or being reloaded.
	ErrClosed = errors.New("replica is closed")
	// ErrFailed is wrapped by a query of a replica whose apply or state store has failed.
	ErrFailed = errors.New("replica has failed")
	// ErrDiverged means that the shared chain differs from a certificate: more
	// than f companies misbehave, or this node runs other contract code.
	ErrDiverged = errors.New("shared chain differs from the consortium's")
)

// Any of these amounts since the last flush calls for the next. They bound the
// replay after a restart, and the size of the company log.
const (
	flushLogBytes     = 192 << 20
	flushEntryCount   = 2_000_000
	flushDirtyBytes   = 128 << 20
	flushMilliseconds = 60_000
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
	// GetTime measures agentlog.SlotApplied.Duration. With nil, that is 0.
	GetTime func() time.Time
}

// Replica is one node's copy of its company's ledger. Apply, BeginFlush,
// Reload and Close are called by one goroutine; Query by any number.
type Replica struct {
	options Options
	id      consortium.ID

	// storageMutex is held exclusively only to close or replace storage. It is
	// taken before stateMutex.
	storageMutex sync.RWMutex
	storage      *storage.Storage

	// stateMutex guards the state store and the fields below.
	stateMutex sync.RWMutex
	metadata
	err        error
	executor   *execution.Executor
	keyCursors [contract.Shared + 1]execution.KeyCursor
	forming    outboxBatch
	output     Output
	logEntry   logEntry
	scratch    []byte
	unflushed  struct {
		logBytes, entryCount int
		milliseconds         int64
	}

	durableIndex atomic.Uint64
}

// Open opens the storage, and starts both chains if it is empty.
func Open(options Options) (*Replica, error) {
	if options.IsAwaited == nil {
		options.IsAwaited = func(RequestKey) bool { return false }
	}
	if options.GetTime == nil {
		options.GetTime = func() time.Time { return time.Time{} }
	}
	replica := &Replica{options: options, id: options.Genesis.ComputeID()}
	if err := replica.load(); err != nil {
		return nil, err
	}
	return replica, nil
}

func (r *Replica) load() error {
	opened, err := r.options.OpenStorage()
	if err != nil {
		return err
	}
	r.storage, r.forming = opened, outboxBatch{}
	r.executor = execution.NewExecutor(r.options.Contracts, opened.State, r.options.CheckEngine)
	r.metadata = metadata{lastBatchNumbers: map[string]uint64{}, agent: agentlog.NewState()}
	if stored := opened.GetMetadata(); len(stored) > 0 {
		// Replay and catch-up would otherwise read most containers from the disk, one at a time.
		opened.State.Preload([]byte{execution.SharedKeyPrefix}, []byte{execution.SharedKeyPrefix + 1})
		err = r.decodeMetadata(stored)
	} else {
		err = r.startChains()
	}
	if err != nil {
		return errors.Join(err, r.closeStorage())
	}
	r.err = nil
	r.durableIndex.Store(r.appliedIndex)
	return nil
}

func (r *Replica) startChains() error {
	r.appendEntry(r.storage.Shared, &ledger.Entry{Kind: ledger.KindConfiguration, Config: r.options.Genesis.Encode()})
	r.applied = ledger.Checkpoint{Size: 1, Root: r.storage.Shared.GetRoot()}
	r.certificate = ledger.Certificate{Checkpoint: r.applied}
	r.openGeneration()
	r.markWeave()
	return r.startEpoch(r.options.Genesis)
}

func (r *Replica) getGeneration() uint64 { return uint64(len(r.generationStarts)) }

func (r *Replica) openGeneration() {
	r.generationStarts = append(r.generationStarts, r.storage.Private.GetSize())
	r.appendPrivateEntry(&ledger.Entry{Kind: ledger.KindOpening, Origin: r.options.Company, Generation: r.getGeneration()})
}

// StartGeneration turns a replica that was opened on a backup into the start of
// a new company log, at appliedIndex, and flushes it. Later private entries
// belong to the next generation, and the agent's stored votes are dropped.
func (r *Replica) StartGeneration(appliedIndex uint64) error {
	r.stateMutex.Lock()
	r.appliedIndex, r.agent = appliedIndex, agentlog.NewState()
	r.openGeneration()
	r.stateMutex.Unlock()
	return r.BeginFlush()()
}

// GetFlushDemand returns the unflushed work as a fraction of the amount that
// calls for a flush.
func (r *Replica) GetFlushDemand() float64 {
	return max(
		float64(r.unflushed.logBytes)/flushLogBytes,
		float64(r.unflushed.entryCount)/flushEntryCount,
		float64(r.storage.State.GetDirtyBytes())/flushDirtyBytes,
		float64(r.unflushed.milliseconds)/flushMilliseconds,
	)
}

// BeginFlush captures what is applied so far. The returned function makes it
// durable; it may run on another goroutine while Apply goes on, and must return
// before the next BeginFlush, Reload or Close.
func (r *Replica) BeginFlush() (commit func() error) {
	r.stateMutex.Lock()
	defer r.stateMutex.Unlock()
	if err := r.err; err != nil {
		return func() error { return err }
	}
	flush, index := r.storage.BeginFlush(r.encodeMetadata()), r.appliedIndex
	r.unflushed.logBytes, r.unflushed.entryCount, r.unflushed.milliseconds = 0, 0, 0
	return func() error {
		if err := flush.Commit(); err != nil {
			return err
		}
		r.durableIndex.Store(index)
		return nil
	}
}

// GetDurableIndex returns the log index of the last completed flush. It is
// safe for concurrent use.
func (r *Replica) GetDurableIndex() uint64 { return r.durableIndex.Load() }

// Reload closes the storage, lets replaceFiles change it, and opens it again.
func (r *Replica) Reload(replaceFiles func() error) error {
	r.storageMutex.Lock()
	defer r.storageMutex.Unlock()
	r.stateMutex.Lock()
	defer r.stateMutex.Unlock()
	_ = r.closeStorage() // Damaged storage fails to close, and is replaced anyway.
	if err := replaceFiles(); err != nil {
		return err
	}
	return r.load()
}

// Close closes the storage without flushing it.
func (r *Replica) Close() error {
	r.storageMutex.Lock()
	defer r.storageMutex.Unlock()
	r.stateMutex.Lock()
	defer r.stateMutex.Unlock()
	return r.closeStorage()
}

func (r *Replica) closeStorage() error {
	opened := r.storage
	if r.storage, r.err = nil, ErrClosed; opened == nil {
		return nil
	}
	return opened.Close()
}
