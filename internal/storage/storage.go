// Package storage keeps a node's state store and its two chains consistent with
// each other across crashes.
//
// Each chain forms a lane with a part of the state. A lane's flush syncs its chain, and then commits
// its state together with the chain's mark. Open cuts the chain back to that mark.
package storage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerova-freight/ledger/internal/network/identity"
	"github.com/nerova-freight/ledger/internal/platform/background"
	"github.com/nerova-freight/ledger/internal/platform/durable"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/internal/storage/cold"
	"github.com/nerova-freight/ledger/internal/storage/keyindex"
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
	// State.CacheBytes covers the rows, with three quarters, and the entries of the chains.
	State state.Options
	// BlockBytes applies to new chains. SegmentBytes must match existing ones. Zero selects the stored
	// value or the default.
	BlockBytes   int
	SegmentBytes int64
	// PrivateCodec compresses the private chain. The default is chain.CodecSplitZstd.
	PrivateCodec chain.Codec
	// Archives holds the archive of each chain, by ChainID, or nil.
	Archives [chainCount]chain.Archive
	// Cold configures the archived part of the state.
	Cold cold.Options
	// SharedPrefix, unless nil, supplies the shared entries before the snapshot that the company started from.
	SharedPrefix chain.Prefix
	// RecentBytes, unless zero, is how much of each chain a copy takes if the archive has the rest.
	RecentBytes int64
	// FetchShared, unless nil, supplies Clone and CloneDiscarded with the entries of a damaged shared segment.
	FetchShared FetchSharedFunc
	// FetchSharedProof, unless nil, replaces the header of such a segment.
	FetchSharedProof chain.FetchProofFunc
	// DamagedSegmentDigests lists the damaged files of sealed segments that Clone passes to OnSegmentDamage, and keeps.
	DamagedSegmentDigests []string
	// RepairsListedSegments makes Clone accept DamagedSegmentDigests only after it has tried to repair those segments.
	RepairsListedSegments bool
	// OnSegmentDamage is called when a segment or its catalog record is found damaged. It must not block.
	OnSegmentDamage func(id ChainID, number uint64, cause error)
	// OnRevision is chain.Options.OnRevision.
	OnRevision func()
	// OnLostSegment, unless nil, lets CheckArchivedSegments accept an unreadable segment. Calls can be concurrent.
	OnLostSegment func(id ChainID, number uint64, cause error)
	// IsLostAtSource, unless nil, reports whether the source of BeginIncoming lacks an archived segment too.
	IsLostAtSource func(id ChainID, number uint64) bool
	// IsStoredElsewhere, unless nil, reports whether another node has a file of a segment. It requires the next two.
	IsStoredElsewhere func(id ChainID, segment chain.Segment) bool
	// HaveAllNodesResponded reports whether IsStoredElsewhere knows the files of every node.
	HaveAllNodesResponded func() bool
	// IsDamagedAtSource reports whether the file of a segment is damaged at the source of BeginIncoming.
	IsDamagedAtSource func(id ChainID, segment chain.Segment) bool
}

// GetSalt returns the salt function of a chain.
func (o *Options) GetSalt(id ChainID) chain.SaltFunc {
	if id == PrivateChain {
		return o.Secret.AppendLeafSalt
	}
	return nil
}

// DefaultCacheBytes is the default of Options.State.CacheBytes.
const DefaultCacheBytes = 384 << 20

func (o *Options) getCacheBytes() int64 { return cmp.Or(o.State.CacheBytes, DefaultCacheBytes) }

// getEntryCacheBytes gives most of the chains' quarter to the values of records.
func (o *Options) getEntryCacheBytes(id ChainID) int64 {
	return o.getCacheBytes() / 32 * [chainCount]int64{7, 1}[id]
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
		return cmp.Or(o.PrivateCodec, chain.CodecSplitZstd)
	}
	return chain.CodecS2
}

// Storage is an open state store with its chains.
type Storage struct {
	// State is the private lane's.
	State   *state.Store
	Private *chain.Chain
	Shared  *chain.Chain
	// RecordIndex indexes Private.
	RecordIndex *keyindex.Index
	// Cold has the rows of State and RecordIndex that the node may have purged.
	Cold *cold.Store

	lanes       [chainCount]Lane
	tree        *lsm.Tree
	layout      layout
	privateSalt chain.SaltFunc
}

// GetBudget returns the budget for background work on the storage, or nil if it has no limit.
func (s *Storage) GetBudget() *background.Budget { return s.tree.GetBudget() }

// UseFunc uses a storage that stays open until it returns. ctx ends when the storage is to be replaced.
type UseFunc func(ctx context.Context, opened *Storage) error

// Open opens the storage in directory, or creates an empty one.
func Open(fs vfs.FS, directory string, options Options) (*Storage, error) {
	if options.Secret == nil {
		return nil, errors.New("storage option Secret is nil")
	}
	paths := layout{fs: fs, directory: directory}
	if err := paths.prepare(options); err != nil {
		return nil, err
	}
	// The state is created before the chains, which must not be cut back to nothing if it is lost.
	_, stateErr := lsm.ReadManifest(fs, paths.getStatePath(currentName))
	_, chainErr := fs.Stat(paths.getChainPath(currentName, PrivateChain))
	if errors.Is(stateErr, lsm.ErrNoManifest) && chainErr == nil {
		if err := Discard(fs, directory); err != nil {
			return nil, err
		}
	}
	return openDirectory(paths, currentName, options)
}

func openDirectory(paths layout, name string, options Options) (*Storage, error) {
	stateOptions := options.State
	stateOptions.CacheBytes = options.getCacheBytes() * 3 / 4
	stateOptions.ScannedKeyspaces = []byte{keyindex.Keyspace}
	stateOptions.ManifestCopyPath = paths.getManifestCopyPath(name)
	stores, err := state.OpenLanes(paths.fs, paths.getStatePath(name), stateOptions, chainCount)
	if err != nil {
		return nil, err
	}
	s := &Storage{State: stores[PrivateChain], tree: stores[PrivateChain].GetTree(), layout: paths}
	s.privateSalt, s.Cold = options.GetSalt(PrivateChain), cold.NewStore(options.Cold)
	if err := s.openChains(name, options); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	for _, id := range ChainIDs {
		s.lanes[id] = Lane{State: stores[id], Chain: s.GetChain(id)}
	}
	s.RecordIndex = keyindex.New(s.tree, s.Private, s.Cold)
	s.lanes[PrivateChain].RecordIndex = s.RecordIndex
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
		}
		if err != nil {
			return err
		}
	}
	for id, target := range [chainCount]**chain.Chain{&s.Private, &s.Shared} {
		id := ChainID(id)
		*target, err = chain.Open(s.layout.fs, s.layout.getChainPath(name, id), manifest.Marks[id], chain.Options{
			Salt:                 options.GetSalt(id),
			Codec:                options.getCodec(id),
			Locate:               ledger.LocatePrivateTransaction,
			WritesInBackground:   !options.State.DisableBackgroundWork,
			BlockBytes:           options.BlockBytes,
			SegmentBytes:         options.SegmentBytes,
			EntryCacheBytes:      options.getEntryCacheBytes(id),
			Archive:              options.Archives[id],
			Prefix:               options.SharedPrefix,
			KeepsTruncatedBlocks: id == PrivateChain, // Other companies have the shared one.
			OnRevision:           options.OnRevision,
			OnDamage: func(number uint64, cause error) {
				if options.OnSegmentDamage != nil {
					options.OnSegmentDamage(id, number, cause)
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

// CheckStateFile verifies the state file whose index is round modulo their number, and repairs it if needed. It
// writes the file to output, which can limit the rate.
func (s *Storage) CheckStateFile(round uint64, output io.Writer) error {
	version := s.tree.AcquireVersion()
	defer version.Release()
	files := version.ListFiles()
	if len(files) == 0 {
		return nil
	}
	return version.CopyFile(files[round%uint64(len(files))], output)
}

// Err returns the first failure after which the storage must not be written: a
// failed write, or damage in the state that its parity cannot repair.
func (s *Storage) Err() error {
	return cmp.Or(s.tree.Err(), s.Private.Err(), s.Shared.Err())
}

// Close releases all files and discards what no committed flush includes.
func (s *Storage) Close() error {
	s.Cold.Close()
	err := s.State.Close()
	for _, id := range ChainIDs {
		if opened := s.GetChain(id); opened != nil {
			err = errors.Join(err, opened.Close())
		}
	}
	return err
}
