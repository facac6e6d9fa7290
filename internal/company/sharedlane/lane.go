// Package sharedlane executes decided blocks. A Lane is a pure function of those blocks: it writes only the
// shared chain and the shared state, and reads nothing else. Its execution therefore never has to wait for
// a private transaction, nor the reverse.
package sharedlane

import (
	"context"
	"hash/maphash"
	"math"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/company/lane"
	"github.com/nerova-freight/ledger/internal/contract/execution"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/state"
	"github.com/nerova-freight/ledger/internal/storage/viewlog"
	"github.com/nerova-freight/ledger/ledger"
)

// writerWeight is the whole capacity of Lane.lock. A reader takes 1.
const writerWeight = math.MaxInt32

// Options configure a Lane.
type Options struct {
	// Company selects the batches that Result.OwnBatches lists.
	Company   string
	Genesis   *consortium.Config
	Contracts execution.Registry
	// CheckEngine returns an error for a configuration whose global engine is unknown or outside its bound.
	CheckEngine func(*consortium.Config) error
	// Observer may be nil.
	Observer execution.Observer
	// HandleCapture, unless nil, takes the state at each point of the commitment contract. It must not block.
	HandleCapture func(*Capture)
	// ObserveParticipants, unless nil, takes the participant table after each slot.
	ObserveParticipants func(*consortium.Participants)
	// ViewPublisher, unless nil, gets the heads of the view logs.
	ViewPublisher *viewlog.Publisher
}

// Lane is one node's shared chain and shared state. Methods that change it need the write lock, and the
// others need either lock.
type Lane struct {
	options  Options
	id       consortium.ID
	writer   *lane.Writer
	writes   *writeTracker
	views    *viewlog.Logs
	position Position
	// supportErr is set while position.Config activates a contract that the node lacks.
	supportErr error
	// capturedTableSize is the size of the last captured point of the container table.
	capturedTableSize atomic.Uint64
	// lock is a readers-writer lock whose readers can give up, because a contract may never return.
	lock *semaphore.Weighted
}

// Open resumes the lane in target from position. With a nil position it starts the chain.
func Open(options Options, target *storage.Lane, position *Position) (*Lane, error) {
	if err := LoadContainerTable(target.State, options.Contracts); err != nil {
		return nil, err
	}
	writes := &writeTracker{Store: target.State, seed: maphash.MakeSeed()}
	executor := execution.NewExecutor(options.Contracts, writes, options.CheckEngine)
	executor.SetObserver(options.Observer)
	if _, isBuiltIn := options.Contracts[custody.Name].(custody.Contract); isBuiltIn {
		executor.SetBatchContract(&custody.BatchContract{})
	}
	l := &Lane{
		options: options, id: options.Genesis.ComputeID(), writes: writes,
		writer: lane.NewWriter(contract.Shared, target, executor), lock: semaphore.NewWeighted(writerWeight),
	}
	l.writer.ObserveTransaction = l.indexDisclosures
	// The rows of the logs bypass writes, because no transaction or query reads them.
	l.views = viewlog.New(target.State,
		viewlog.Options{ListPublicRanges: executor.ListPublicRanges, WritesPages: true, Publisher: options.ViewPublisher})
	l.writer.HandleViewPart = l.views.AddTransaction
	if position == nil {
		l.writer.AppendEntry(&ledger.Entry{Kind: ledger.KindConfiguration, Config: options.Genesis.Encode()})
		position = new(ComputeGenesisPosition(options.Genesis))
	} else {
		// Replay and catch-up would otherwise read most rows from the disk.
		target.State.Preload([]byte{execution.SharedKeyPrefix}, []byte{execution.SharedKeyPrefix + 1})
	}
	l.position = *position
	writes.openSlot = position.Checkpoint.Slot
	if position.Config.Participants != nil {
		if err := l.views.Load(position.Checkpoint.Slot); err != nil {
			return nil, err
		}
	}
	return l, l.startEpoch(position.Config)
}

func (l *Lane) startEpoch(config *consortium.Config) error {
	keyring, err := consortium.NewKeyring(l.id, config)
	if err != nil {
		return err
	}
	l.setConfig(config)
	l.supportErr = l.options.Contracts.CheckSharedSupport(config)
	l.writer.Executor.StartEpoch(keyring)
	return nil
}

func (l *Lane) setConfig(config *consortium.Config) {
	l.position.Config = config
	if l.options.ObserveParticipants != nil {
		l.options.ObserveParticipants(config.Participants)
	}
}

// Lock takes the write lock. Another goroutine may release it.
func (l *Lane) Lock() { _ = l.lock.Acquire(context.Background(), writerWeight) }

// Unlock releases the write lock.
func (l *Lane) Unlock() { l.lock.Release(writerWeight) }

// TryRLock takes the read lock if that needs no wait, and reports whether it did.
func (l *Lane) TryRLock() bool { return l.lock.TryAcquire(1) }

// RLock takes the read lock, or fails when ctx ends. Its holder must not read the disk.
func (l *Lane) RLock(ctx context.Context) error { return l.lock.Acquire(ctx, 1) }

// RUnlock releases the read lock.
func (l *Lane) RUnlock() { l.lock.Release(1) }

// GetPosition returns a copy of the position after the last executed block.
func (l *Lane) GetPosition() Position { return l.position.Clone() }

// CheckSupport returns an error that names a contract version which the next block needs and the node lacks.
func (l *Lane) CheckSupport() error { return l.supportErr }

// CollectSharedReads returns the rows that a list of private transactions declares. It needs the write lock.
func (l *Lane) CollectSharedReads(list []byte) execution.SharedReads {
	return l.writer.Executor.CollectSharedReads(list)
}

// Get returns the row with a store key, and may read the disk. It needs the write lock.
func (l *Lane) Get(key []byte) (value []byte, found bool) { return l.writer.State.Get(key) }

// GetCached is state.Store.GetCached.
func (l *Lane) GetCached(key []byte) (value []byte, found, isKnown bool) {
	return l.writer.State.GetCached(key)
}

// ReadStored is state.Store.ReadStored. It needs no lock.
func (l *Lane) ReadStored(key []byte) (value []byte, found bool, err error) {
	return l.writer.State.ReadStored(key)
}

// NewView returns the shared state as it is now.
func (l *Lane) NewView() *state.View { return l.writer.State.NewView() }

// GetFlushDemand returns the unflushed work as a fraction of the amount that calls for a flush.
func (l *Lane) GetFlushDemand() float64 { return l.writer.GetFlushDemand() }

// BeginFlush captures the lane. Its metadata is the encoded Position.
func (l *Lane) BeginFlush() *storage.Flush {
	metadata, attachments := l.position.EncodeMetadata(l.writer.State)
	return l.writer.BeginFlush(metadata, attachments...)
}
