package snapshot

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerova-freight/ledger/contract/commitment"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/internal/network/peercall"
	"github.com/nerova-freight/ledger/internal/platform/timing"
	"github.com/nerova-freight/ledger/internal/storage"
)

const intactStateInterval = time.Second

// intactStateService responds with the result of Committer.hasIntactState.
var intactStateService = peercall.Service[commitment.Point, bool]{Name: "intact-state"}

// ErrWrongState is the storage.ErrDamaged of a state that differs from the certified one.
var ErrWrongState = fmt.Errorf("%w", storage.ErrDamaged)

// CheckerOptions are what a Checker reads and calls.
type CheckerOptions struct {
	FS vfs.FS
	// StorageDirectory holds the node's ledger.
	StorageDirectory string
	Committer        *Committer
	Service          *service.Service
	Mesh             peercall.Network
	// ListPeers returns the company's other nodes.
	ListPeers func() []string
	// ReportDivergence pauses the shared lane.
	ReportDivergence func(cause error) error
	Logger           *slog.Logger
}

// Checker finds a shared state that differs from the certified one, and the peers that can replace it.
type Checker struct{ CheckerOptions }

// NewChecker must be called before the mesh runs.
func NewChecker(options CheckerOptions) *Checker {
	c := &Checker{options}
	intactStateService.Handle(c.Mesh, func(ctx context.Context, _ string, point commitment.Point) (bool, error) {
		return c.Committer.hasIntactState(ctx, c.Service, point), nil
	})
	return c
}

// Run hashes and compares the state until ctx ends, or returns ErrWrongState.
func (c *Checker) Run(ctx context.Context) error {
	var hashing sync.WaitGroup
	defer hashing.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	hashing.Go(func() { c.Committer.hashCaptures(ctx) })
	return c.compareSharedState(ctx)
}

// compareSharedState stops the node from answering with a shared state that differs from the certified one. It
// repairs the node only once a peer has an intact state, so that a company never discards all copies.
func (c *Checker) compareSharedState(ctx context.Context) error {
	for {
		divergence := c.Committer.waitForDivergence(ctx, c.Service)
		if divergence == nil {
			return nil
		}
		if err := c.ReportDivergence(divergence); err != nil {
			return err
		}
		// The pause ends if the node installs a copy of the ledger for another reason.
		for c.Service.GetProgress().SharedPause != nil {
			point := divergence.Certified.Point
			if peers := c.listIntactPeers(ctx, c.ListPeers(), point); len(peers) > 0 {
				return fmt.Errorf("%w: %w; %w", ErrWrongState, divergence, wrongStateEvidence{point, peers})
			}
			if !timing.WaitForTick(ctx, intactStateInterval) {
				return nil
			}
		}
	}
}

// wrongStateEvidence names the peers whose shared state was intact at the Point at which this node's was wrong. It is
// stored as JSON with the discarded ledger.
type wrongStateEvidence struct {
	Point       commitment.Point
	IntactPeers []string
}

func (e wrongStateEvidence) Error() string {
	return fmt.Sprintf("it is intact on the nodes %q", e.IntactPeers)
}

// DiscardWrongState discards the ledger in directory, and stores with it the evidence in cause, which wraps
// ErrWrongState.
func DiscardWrongState(fs vfs.FS, directory string, cause error) error {
	evidence, _ := errors.AsType[wrongStateEvidence](cause)
	encoded, _ := json.Marshal(evidence) // It has only numbers and strings.
	return storage.DiscardAsWrong(fs, directory, encoded)
}

// SelectIntactSources limits the sources of an empty ledger's copy if that replaces a wrong state, because a peer may
// have the same error and not have noticed it. A peer that has restarted cannot tell any more, so its earlier response
// counts.
func (c *Checker) SelectIntactSources(ctx context.Context, sources []string) ([]string, error) {
	var evidence wrongStateEvidence
	encoded, err := storage.ReadWrongStateEvidence(c.FS, c.StorageDirectory)
	if err == nil && len(encoded) == 0 {
		return sources, nil
	}
	if err == nil {
		err = json.Unmarshal(encoded, &evidence)
	}
	if err != nil {
		c.Logger.Error("cannot read why the last ledger was discarded", "error", err)
		evidence.Point.Kind = commitment.KindTable
	}
	intact := c.listIntactPeers(ctx, sources, evidence.Point)
	if len(intact) == 0 {
		intact = slices.DeleteFunc(slices.Clone(sources),
			func(peer string) bool { return !slices.Contains(evidence.IntactPeers, peer) })
	}
	if len(intact) == 0 {
		return nil, fmt.Errorf("no node is known to have an intact shared state at size %d; wait for the next state "+
			"commitment, or move this node's discarded ledger away to copy from any node", evidence.Point.Size)
	}
	return intact, nil
}

// listIntactPeers leaves out each peer that does not respond.
func (c *Checker) listIntactPeers(ctx context.Context, peers []string, point commitment.Point) []string {
	return slices.DeleteFunc(slices.Clone(peers), func(peer string) bool {
		isIntact, err := intactStateService.Call(ctx, c.Mesh, peer, point)
		return err != nil || !isIntact
	})
}
