// Package snapshot hashes a node's shared state at the points of the commitment contract, compares it with the
// certified digests, and keeps the snapshot files from which other companies join or catch up.
package snapshot

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/mod/sumdb/tlog"
	"golang.org/x/time/rate"

	"github.com/nerova-freight/ledger/contract/commitment"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/internal/company/sharedlane"
	"github.com/nerova-freight/ledger/internal/platform/background"
	"github.com/nerova-freight/ledger/internal/platform/timing"
	"github.com/nerova-freight/ledger/internal/storage/rowtable"
	"github.com/nerova-freight/ledger/internal/storage/state"
)

const (
	// maxQueuedCaptureCount and maxResultCount apply to each kind. Beyond them the oldest is dropped, as happens
	// while a node replays.
	maxQueuedCaptureCount = 2
	maxResultCount        = 6
	cleanupInterval       = 2 * time.Second
	// pollInterval separates two reads of the contract's state, and retryInterval two attempts to submit a claim.
	pollInterval  = 100 * time.Millisecond
	retryInterval = time.Second
)

var kinds = []commitment.Kind{commitment.KindTable, commitment.KindSnapshot}

var errTableChanged = errors.New("the container table has changed since the certified point")

// Divergence is a difference between a node's shared state and the certified one.
type Divergence struct {
	Own, Certified commitment.Claim
}

func (d Divergence) Error() string {
	return fmt.Sprintf("the shared state at size %d has the digest %x on this node, but n - f companies certified %x",
		d.Own.Size, d.Own.Digest, d.Certified.Digest)
}

// Committer hashes the shared state at each point, and compares its results with the certified ones. Every node
// runs one, and the leader's also submits its results.
type Committer struct {
	files  *Files
	logger *slog.Logger
	queues map[commitment.Kind]chan *sharedlane.Capture
	budget *background.Budget
	// lastPointSize is the size of the last captured point of commitment.KindTable.
	lastPointSize atomic.Uint64

	mutex sync.Mutex
	// lastPointTime is when that point was captured, or another was last requested.
	lastPointTime time.Time
	// results holds, for each kind, the last certified point and the later ones, oldest first.
	results map[commitment.Kind][]result
}

type result struct {
	claim commitment.Claim
	// rows and tree are set for commitment.KindTable.
	rows *rowtable.Snapshot
	tree *rowtable.Tree
}

// NewCommitter returns a Committer that keeps snapshots for joining companies in files. budget may be nil.
func NewCommitter(files *Files, budget *background.Budget, logger *slog.Logger) *Committer {
	committer := &Committer{
		files: files, budget: budget, logger: logger,
		queues: map[commitment.Kind]chan *sharedlane.Capture{}, results: map[commitment.Kind][]result{},
	}
	for _, kind := range kinds {
		committer.queues[kind] = make(chan *sharedlane.Capture, maxQueuedCaptureCount)
	}
	return committer
}

// GetFiles returns the argument of NewCommitter.
func (c *Committer) GetFiles() *Files { return c.files }

// AddCapture takes a capture from the shared lane, and never blocks.
func (c *Committer) AddCapture(capture *sharedlane.Capture) {
	if capture.Point.Kind == commitment.KindTable {
		c.recordTablePoint(capture.Point.Size)
	}
	queue := c.queues[capture.Point.Kind]
	if len(queue) == cap(queue) {
		select {
		case oldest := <-queue:
			oldest.Close()
		default:
		}
	}
	queue <- capture
}

// GetTable returns the container table at the point of the given size, if this node still has it. Reads of the
// snapshot fail once a later point is certified.
func (c *Committer) GetTable(size uint64) (rows *rowtable.Snapshot, tree *rowtable.Tree, found bool) {
	for _, candidate := range c.listResults(commitment.KindTable) {
		if candidate.claim.Size == size {
			return candidate.rows, candidate.tree, true
		}
	}
	return nil, nil, false
}

func (c *Committer) listResults(kind commitment.Kind) []result {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.results[kind])
}

// updateResults drops the results of kind outside the sizes [minSize, endSize), and appends added.
func (c *Committer) updateResults(kind commitment.Kind, minSize, endSize uint64, added ...result) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var kept []result
	for index, existing := range c.results[kind] {
		isRecent := len(c.results[kind])-index+len(added) <= maxResultCount
		if isRecent && existing.claim.Size >= minSize && existing.claim.Size < endSize {
			kept = append(kept, existing)
		} else if existing.rows != nil {
			existing.rows.Release()
		}
	}
	c.results[kind] = append(kept, added...)
}

// hashCaptures computes the claim of each capture until ctx ends.
func (c *Committer) hashCaptures(ctx context.Context) {
	var workers sync.WaitGroup
	for kind, queue := range c.queues {
		workers.Go(func() {
			if kind == commitment.KindSnapshot {
				if err := c.files.completePins(ctx, c.newPacer(kind)); err != nil && ctx.Err() == nil {
					c.logger.Warn("this node cannot serve a snapshot that it had not hashed before its restart", "error", err)
				}
			}
			var previous result
			for ctx.Err() == nil {
				select {
				case capture := <-queue:
					// Closing a capture ends its hashing, which can take a minute.
					cancelClose := context.AfterFunc(ctx, capture.Close)
					computed, err := c.computeResult(ctx, capture, previous.tree)
					cancelClose()
					previous = computed
					if err == nil {
						c.updateResults(kind, 0, capture.Point.Size, computed)
					} else if ctx.Err() == nil && !isCaptureClosed(err) && !errors.Is(err, errTableChanged) {
						c.logger.Warn("hashing the shared state failed", "size", capture.Point.Size, "error", err)
					}
				case <-ctx.Done():
				}
			}
		})
	}
	workers.Wait()
}

func (c *Committer) computeResult(
	ctx context.Context, capture *sharedlane.Capture, previous *rowtable.Tree,
) (result, error) {
	pace := c.newPacer(capture.Point.Kind)
	if capture.Point.Kind == commitment.KindTable {
		tree, err := rowtable.BuildTree(capture.Rows, previous, func(rows []byte) tlog.Hash {
			pace.countRecord()
			return custody.HashPage(rows)
		})
		if err == nil && capture.Expected != nil && capture.Expected.Digest != tree.GetRoot() {
			err = errTableChanged
		}
		if err != nil {
			capture.Close()
			return result{}, err
		}
		claim := commitment.Claim{
			Point: capture.Point, Count: uint64(capture.Rows.GetRowCount()), Digest: tree.GetRoot(),
		}
		return result{claim, capture.Rows, tree}, nil
	}
	defer capture.Close()
	claim, storeErr, err := c.files.computeClaim(ctx, capture, pace)
	if storeErr != nil && !isCaptureClosed(storeErr) {
		c.logger.Warn("this node cannot serve the snapshot for a new or returning company", "error", storeErr)
	}
	return result{claim: claim}, err
}

func isCaptureClosed(err error) bool {
	return errors.Is(err, state.ErrClosed) || errors.Is(err, rowtable.ErrClosed)
}

// claimStatus is what the chain holds about one of the node's claims.
type claimStatus struct {
	certified commitment.Certified
	standing  commitment.Standing
}

func readClaimStatus(ctx context.Context, source *service.Service, claim commitment.Claim) (claimStatus, error) {
	var status claimStatus
	err := source.Query(ctx, service.Consistency{}, func(query *replica.Query) error {
		progress, state := query.GetProgress(), query.GetCommitmentState()
		status.certified = commitment.GetCertified(state, claim.Kind)
		status.standing = commitment.GetStanding(state, claim, progress.Keyring.Config.GetMemberID(progress.Company))
		return nil
	})
	return status, err
}

// waitForDivergence compares the node's claims with the certified ones. It returns nil when ctx ends.
func (c *Committer) waitForDivergence(ctx context.Context, source *service.Service) *Divergence {
	cleanup := rate.Sometimes{Interval: cleanupInterval}
	for timing.WaitForTick(ctx, pollInterval) {
		for _, kind := range kinds {
			status, err := readClaimStatus(ctx, source, commitment.Claim{Point: commitment.Point{Kind: kind}})
			if err != nil {
				continue
			}
			certified := status.certified.Claim
			c.updateResults(kind, certified.Size, math.MaxUint64)
			if kind == commitment.KindSnapshot {
				c.files.SetCertifiedSize(certified.Size)
				cleanup.Do(func() { c.removeUnusedSnapshots(certified.Size) })
			} else {
				recaptureTable(ctx, source, certified)
			}
			if own, found := c.findClaim(kind, certified.Size); found && own != certified {
				return &Divergence{own, certified}
			}
		}
	}
	return nil
}

// removeUnusedSnapshots removes the superseded snapshots that no company is downloading.
func (c *Committer) removeUnusedSnapshots(certifiedSize uint64) {
	if err := c.files.removeSnapshots(certifiedSize, downloadIdleTimeout); err != nil {
		c.logger.Warn("removing old snapshots failed", "error", err)
	}
}

// SubmitClaims submits the node's claims until ctx ends. The company's leader calls it.
func (c *Committer) SubmitClaims(ctx context.Context, target *service.Service) {
	// A claim of the previous leader may still be queued, and the state would not show it.
	for target.WaitForQueuedBatches(ctx) != nil {
		if !timing.WaitForTick(ctx, pollInterval) {
			return
		}
	}
	// settled holds the last claim of each kind that needs no submission.
	settled := map[commitment.Kind]commitment.Claim{}
	for delay := pollInterval; timing.WaitForTick(ctx, delay); {
		delay = pollInterval
		if progress := target.GetProgress(); !progress.Keyring.Config.IsVoter(progress.Company) {
			continue
		}
		for _, own := range slices.Concat(c.listResults(commitment.KindSnapshot), c.listResults(commitment.KindTable)) {
			if own.claim.Size <= settled[own.claim.Kind].Size {
				continue
			}
			status, err := readClaimStatus(ctx, target, own.claim)
			if err == nil && status.standing == commitment.StandingMissing && own.claim.Size >= status.certified.Size {
				err = target.SubmitStatement(ctx, commitment.Name, own.claim.Encode())
			}
			if err != nil {
				c.logger.Debug("a state claim was not submitted", "size", own.claim.Size, "error", err)
				delay = retryInterval
				break
			}
			settled[own.claim.Kind] = own.claim
		}
	}
}
