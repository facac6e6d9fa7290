// Package storage keeps a node's state store and its two chains consistent with
// each other across crashes.
//
// Each chain forms a lane with a part of the state. A lane's flush syncs its chain, and then commits
// its state together with the chain's mark. Open cuts the chain back to that mark.
package storage

import (
	"cmp"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerova-freight/ledger/internal/network/identity"
	"github.com/nerova-freight/ledger/internal/platform/durable"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/internal/storage/lsm"
	"github.com/nerova-freight/ledger/internal/storage/state"
	"github.com/nerova-freight/ledger/ledger"
)

// ErrDamaged is wrapped by every error that is caused by missing or corrupt
// files. Discard and a restore from peers recover from it.
var ErrDamaged = chain.ErrDamaged

// ErrDiverged is wrapped by the error of a node whose intact ledger differs from its company's.
var ErrDiverged = errors.New("the ledger differs from that of the company's other nodes")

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
	// Identity, unless zero, must match the one that BindIdentity has recorded.
	Identity identity.Identity
	State    state.Options
	// BlockBytes applies to new chains. SegmentBytes must match existing ones. Zero selects the stored
	// value or the default.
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

// checkMark returns an error if a chain was written under other options.
func (o *Options) checkMark(id ChainID, mark *chain.Mark) error {
	if stored := mark.GetSegmentBytes(); o.SegmentBytes != 0 && o.SegmentBytes != stored {
		return fmt.Errorf("storage.segment_size is %d, but the ledger was created with %d and cannot change: "+
			"remove the setting", o.SegmentBytes, stored)
	}
	return mark.CheckSalt(o.GetSalt(id))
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

// Storage is an open state store with its chains.
type Storage struct {
	// State is the private lane's.
	State   *state.Store
	Private *chain.Chain
	Shared  *chain.Chain

	lanes  [chainCount]Lane
	tree   *lsm.Tree
	layout layout
	damage atomic.Pointer[error]
}

// Open opens the storage in directory, or creates an empty one.
func Open(fs vfs.FS, directory string, options Options) (*Storage, error) {
	if options.Secret == nil {
		return nil, errors.New("storage option Secret is nil")
	}
	paths := layout{fs: fs, directory: directory}
	if err := paths.prepare(options); err != nil {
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
	stores, err := state.OpenLanes(paths.fs, paths.getStatePath(name), options.State, chainCount)
	if err != nil {
		return nil, err
	}
	s := &Storage{State: stores[PrivateChain], tree: stores[PrivateChain].GetTree(), layout: paths}
	if err := s.openChains(name, options); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	for _, id := range ChainIDs {
		s.lanes[id] = Lane{State: stores[id], Chain: s.GetChain(id)}
	}
	return s, nil
}

func (s *Storage) openChains(name string, options Options) error {
	manifest, err := NewManifest(s.tree.GetManifest())
	if err != nil {
		return err
	}
	if err := durable.CreateDirectory(s.layout.fs, s.layout.getRollbackGuardPath(name)); err != nil {
		return err
	}
	for _, id := range ChainIDs {
		if mark := manifest.Marks[id]; mark != nil {
			err = options.checkMark(id, mark)
		} else if chain.HasSealedSegments(s.layout.fs, s.layout.getChainPath(name, id)) {
			err = errStateMissing
		}
		if err != nil {
			return err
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

// GetLane returns the lane of a chain.
func (s *Storage) GetLane(id ChainID) *Lane { return &s.lanes[id] }

// GetChain returns Private or Shared.
func (s *Storage) GetChain(id ChainID) *chain.Chain {
	if id == PrivateChain {
		return s.Private
	}
	return s.Shared
}

// GetMetadata returns the private lane's metadata.
func (s *Storage) GetMetadata() []byte { return s.lanes[PrivateChain].GetMetadata() }

// Err returns the first failure after which the storage must not be written: a
// failed write, or damage anywhere but in a sealed segment.
func (s *Storage) Err() error {
	if damage := s.damage.Load(); damage != nil {
		return *damage
	}
	return cmp.Or(s.tree.Err(), s.Private.Err(), s.Shared.Err())
}

// BeginFlush begins one flush of both lanes, with the same metadata.
func (s *Storage) BeginFlush(metadata []byte) *Flush {
	return joinFlushes(s.lanes[PrivateChain].BeginFlush(metadata), s.lanes[SharedChain].BeginFlush(metadata))
}

// Close releases all files and discards what no committed flush includes.
func (s *Storage) Close() error {
	err := s.tree.Close()
	for _, id := range ChainIDs {
		if opened := s.GetChain(id); opened != nil {
			err = errors.Join(err, opened.Close())
		}
	}
	return err
}
