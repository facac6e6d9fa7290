// Package containerindex lists containers by owner, holder, location, voyage and time held.
//
// Those values follow from each container's history, so a list can always compute them from its view of the ledger.
// The index caches them, and a list reads the history only for what the index lacks:
//
//   - A node builds the index in the background after its first list, so a node without lists does no work.
//   - The index follows the shared chain. It applies a plain move to its row. Any other change, such as a correction,
//     makes the row unresolved until the history has been read.
//   - A replaced row stays in an undo log for some time, so that later pages show the position of the first.
//   - Above its memory limit it keeps only statistics and recently changed rows in memory, and the rest in a file.
//   - A checkpoint file shortens the build after a restart. It counts only if the chain has its root hash.
package containerindex

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/company/custodyquery"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/platform/background"
)

// maxListLagCount is the number of entries that a list adds to the index itself.
const maxListLagCount = 100_000

// Options configure an Index.
type Options struct {
	// Directory holds the checkpoint file and the spill file, and nothing else.
	Directory string
	// MemoryBytes limits the index's memory. If its statistics alone need more, the node keeps no index.
	MemoryBytes int64
	// Budget paces the maintenance, and may be nil.
	Budget *background.Budget
	// IsDiskFull, unless nil, reports that the index must give up its spill file.
	IsDiskFull func() bool
	// RunQuery calls read if the node is available.
	RunQuery  func(ctx context.Context, read func(*replica.Query) error) error
	NewSource func(*replica.Query) *custodyquery.Source
	Logger    *slog.Logger
}

// Index is safe for concurrent use.
type Index struct {
	options Options
	// demand is closed by the first list.
	demand       chan struct{}
	signalDemand func()
	// current is nil while there is no index.
	current atomic.Pointer[build]
}

// New returns an Index, which stays empty until Run is called.
func New(options Options) *Index {
	demand := make(chan struct{})
	return &Index{options: options, demand: demand, signalDemand: sync.OnceFunc(func() { close(demand) })}
}

// prepareBuild returns a build that covers the view of source, or nil, with Page.IndexedSize.
func (x *Index) prepareBuild(ctx context.Context, source *custodyquery.Source) (current *build, indexedSize uint64) {
	x.signalDemand()
	shared, size, err := source.Query.GetChain(contract.Shared, source.Query.GetProgress().Applied.Size)
	current = x.current.Load()
	if err != nil || current == nil || current.chain != shared || !current.matchesConfig(source.Clock.Config) ||
		current.keyDigest != source.GetKeyDigest() {
		return nil, 0
	}
	// The list may not need the entry that cannot be read, and Run reports that failure.
	if current.size.Load()+maxListLagCount < size || current.extendTo(ctx, source, size) != nil {
		return nil, min(current.size.Load(), size)
	}
	return current, size
}
