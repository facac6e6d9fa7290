// Package storage keeps a node's state store and its two chains consistent with
// each other across crashes.
//
// A flush syncs the chains, then commits the state together with the chains'
// marks. Open cuts the chains back to those marks, so all three always resume
// from the same flush.
package storage

import (
	"cmp"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/internal/storage/state"
	"github.com/nerova-freight/ledger/ledger"
)

// ErrDamaged is wrapped by every error that is caused by missing or corrupt
// files. Discard and a restore from peers recover from it.
var ErrDamaged = chain.ErrDamaged

// ChainID selects one of the two chains.
type ChainID uint8

// The chains of a node.
const (
	PrivateChain ChainID = iota
	SharedChain

	chainCount = 2
)

// ChainIDs lists both chains.
var ChainIDs = [chainCount]ChainID{PrivateChain, SharedChain}

// String returns "private" or "shared", which is also the chain's directory name.
func (id ChainID) String() string { return [chainCount]string{"private", "shared"}[id] }

// Options configures Open.
type Options struct {
	// Secret salts the private chain's leaves. It is required.
	Secret *ledger.Secret
	State  state.Options
	// BlockBytes and SegmentBytes apply to new chains. Zero selects the default.
	BlockBytes   int
	SegmentBytes int64
	// PrivateCodec compresses the private chain. The default is Zstandard.
	PrivateCodec chain.Codec
	// Archives holds the archive of each chain, by ChainID, or nil.
	Archives [chainCount]chain.Archive
	// OnSegmentDamage is called when a read finds a sealed segment damaged. It
	// must not block. Other damage is reported by Storage.Err.
	OnSegmentDamage func(ChainID, chain.Segment, error)
}

// GetSalt returns the salt function of a chain.
func (o *Options) GetSalt(id ChainID) chain.SaltFunc {
	if id == PrivateChain {
		return o.Secret.AppendLeafSalt
	}
	return nil
}

// getCodec spends little CPU on the shared chain: every node of the consortium
// compresses it, and its signatures and short binary fields gain little from
// entropy coding.
func (o *Options) getCodec(id ChainID) chain.Codec {
	if id == PrivateChain {
		return o.PrivateCodec
	}
	return chain.CodecS2
}

// Storage is an open state store with its chains. One goroutine writes to all
// three and calls BeginFlush.
type Storage struct {
	State   *state.Store
	Private *chain.Chain
	Shared  *chain.Chain

	layout layout
	damage atomic.Pointer[error]

	// commitMutex makes a snapshot's state files match its manifest.
	commitMutex sync.Mutex
	manifest    atomic.Pointer[Manifest]
}

// Open opens the storage in directory, or creates an empty one.
func Open(fs vfs.FS, directory string, options Options) (*Storage, error) {
	if options.Secret == nil {
		return nil, errors.New("storage option Secret is nil")
	}
	paths := layout{fs: fs, directory: directory}
	if err := paths.prepare(); err != nil {
		return nil, err
	}
	opened, err := openDirectory(paths, currentName, options)
	if errors.Is(err, errStateMissing) {
		if err := Discard(fs, directory); err != nil {
			return nil, err
		}
		return openDirectory(paths, currentName, options)
	}
	return opened, err
}

// errStateMissing means that there are sealed segments but no flush. They are
// set aside for a restore to reuse, instead of being cut back to nothing.
var errStateMissing = fmt.Errorf("%w: chains exist without a state", ErrDamaged)

func openDirectory(paths layout, name string, options Options) (*Storage, error) {
	store, err := state.Open(paths.fs, paths.getStatePath(name), options.State)
	if err != nil {
		return nil, wrapStateError(err)
	}
	s := &Storage{State: store, layout: paths}
	if err := s.openChains(name, options); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

func (s *Storage) openChains(name string, options Options) (err error) {
	manifest := &Manifest{}
	if stored := s.State.GetMetadata(); len(stored) > 0 {
		if manifest, err = DecodeManifest(stored); err != nil {
			return err
		}
	}
	s.manifest.Store(manifest)
	for _, id := range ChainIDs {
		if manifest.Marks[id] == nil && chain.HasSealedSegments(s.layout.fs, s.layout.getChainPath(name, id)) {
			return errStateMissing
		}
	}
	for id, target := range [chainCount]**chain.Chain{&s.Private, &s.Shared} {
		id := ChainID(id)
		*target, err = chain.Open(s.layout.fs, s.layout.getChainPath(name, id), manifest.Marks[id], chain.Options{
			Salt:               options.GetSalt(id),
			Codec:              options.getCodec(id),
			Locate:             ledger.LocatePrivateTransaction,
			WritesInBackground: !options.State.DisableBackgroundWork,
			BlockBytes:         options.BlockBytes,
			SegmentBytes:       options.SegmentBytes,
			Archive:            options.Archives[id],
			OnDamage: func(damage chain.Damage) {
				if damage.Segment == nil {
					s.damage.CompareAndSwap(nil, &damage.Err)
				} else if options.OnSegmentDamage != nil {
					options.OnSegmentDamage(id, *damage.Segment, damage.Err)
				}
			},
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func wrapStateError(err error) error {
	if errors.Is(err, state.ErrDamaged) {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return err
}

// GetChain returns Private or Shared.
func (s *Storage) GetChain(id ChainID) *chain.Chain {
	if id == PrivateChain {
		return s.Private
	}
	return s.Shared
}

// GetMetadata returns the metadata of the last committed flush, or nil.
func (s *Storage) GetMetadata() []byte { return s.manifest.Load().Metadata }

// Err returns the first failure after which the storage must not be written: a
// failed write, or damage anywhere but in a sealed segment.
func (s *Storage) Err() error {
	if damage := s.damage.Load(); damage != nil {
		return *damage
	}
	return cmp.Or(wrapStateError(s.State.Err()), s.Private.Err(), s.Shared.Err())
}

// Flush makes everything written before BeginFlush durable.
type Flush struct {
	storage  *Storage
	manifest *Manifest
	chains   [chainCount]*chain.Flush
	state    *state.Flush
}

// BeginFlush captures the state and both chains without a sync, and retains
// metadata. It needs the state's write lock. Each flush must be committed
// before the next begins.
func (s *Storage) BeginFlush(metadata []byte) *Flush {
	flush := &Flush{storage: s, manifest: &Manifest{Metadata: metadata}}
	for _, id := range ChainIDs {
		flush.chains[id] = s.GetChain(id).BeginFlush()
		flush.manifest.Marks[id] = flush.chains[id].Mark
	}
	flush.state = s.State.BeginFlush(flush.manifest.Encode())
	return flush
}

// Commit makes the flush durable, atomically. It may run on another goroutine
// while writes go on.
func (f *Flush) Commit() error {
	if err := errors.Join(f.chains[PrivateChain].Commit(), f.chains[SharedChain].Commit()); err != nil {
		return err
	}
	f.storage.commitMutex.Lock()
	defer f.storage.commitMutex.Unlock()
	if err := f.state.Commit(); err != nil {
		return wrapStateError(err)
	}
	for _, flush := range f.chains {
		flush.Confirm()
	}
	f.storage.manifest.Store(f.manifest)
	return nil
}

// Close releases all files and discards what no committed flush includes.
func (s *Storage) Close() error {
	err := s.State.Close()
	for _, id := range ChainIDs {
		if opened := s.GetChain(id); opened != nil {
			err = errors.Join(err, opened.Close())
		}
	}
	return err
}
