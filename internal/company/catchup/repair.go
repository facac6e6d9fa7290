package catchup

import (
	"context"
	"errors"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/chain"
)

const (
	// repairInterval is the time between attempts to repair a segment, and
	// between checks for damage that no write has come across.
	repairInterval = 5 * time.Second
	// scrubInterval is the time between checks of a sealed segment's checksums.
	scrubInterval = time.Minute
	// maxDamagedCount bounds the queue. Damage beyond it is reported again by
	// the next read.
	maxDamagedCount = 1024
)

// Repairer replaces damaged sealed segments with other nodes' copies while the
// node runs, and looks for damage in the background.
type Repairer struct {
	wakeup  chan struct{}
	mutex   sync.Mutex
	damaged map[segmentTask]error
	// scrubCount selects the next segment to scrub. It starts at random, so that
	// frequent restarts do not keep the check on the same few.
	scrubCount uint64
}

// NewRepairer returns a Repairer with an empty queue.
func NewRepairer() *Repairer {
	return &Repairer{wakeup: make(chan struct{}, 1), damaged: map[segmentTask]error{}, scrubCount: uint64(rand.Uint32())}
}

// ReportDamage queues a segment. It is a storage.Options.OnSegmentDamage.
func (r *Repairer) ReportDamage(id storage.ChainID, segment chain.Segment, cause error) {
	task := segmentTask{chainID: id, SegmentSize: storage.SegmentSize{Segment: segment}}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if _, isQueued := r.damaged[task]; isQueued || len(r.damaged) >= maxDamagedCount {
		return
	}
	r.damaged[task] = cause
	select {
	case r.wakeup <- struct{}{}:
	default:
	}
}

// GetDamagedCount returns the number of segments that await repair.
func (r *Repairer) GetDamagedCount() int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return len(r.damaged)
}

// Run repairs the storage of node from the nodes that listSources returns,
// until ctx ends. It returns an error that wraps storage.ErrDamaged when the
// storage has damage that only a new copy can repair.
func (r *Repairer) Run(ctx context.Context, node Source, client *Client, listSources func() []string) error {
	// The random phase keeps nodes that started together from reading their segments at once.
	repairTicker, scrubTicker := time.NewTicker(repairInterval), time.NewTicker(1+rand.N(scrubInterval))
	defer repairTicker.Stop()
	defer scrubTicker.Stop()
	for {
		mustScrub := false
		select {
		case <-ctx.Done():
			return nil
		case <-r.wakeup:
		case <-repairTicker.C:
		case <-scrubTicker.C:
			mustScrub = true
			scrubTicker.Reset(scrubInterval)
		}
		var storageErr error
		// UseStorage fails only while the storage is being replaced or has failed.
		_ = node.UseStorage(ctx, func(opened *storage.Storage) error {
			if mustScrub {
				if err := r.scrubSegment(ctx, opened); err != nil && ctx.Err() == nil {
					client.options.Logger.Warn("segment check failed", "error", err)
				}
			}
			storageErr = opened.Err()
			return nil
		})
		if errors.Is(storageErr, storage.ErrDamaged) {
			return storageErr
		}
		r.repairSegments(ctx, node, client, listSources)
	}
}

// scrubSegment checks the next local sealed segment of one chain, alternating.
func (r *Repairer) scrubSegment(ctx context.Context, opened *storage.Storage) error {
	r.scrubCount++
	target := opened.GetChain(storage.ChainIDs[r.scrubCount%2])
	sizes, err := target.ListLocalSegments()
	if len(sizes) == 0 {
		return err
	}
	// Archiving removes only a prefix, so a missing file after it is checked too.
	first := slices.Min(slices.Collect(maps.Keys(sizes)))
	segment, err := target.GetSegment(first + r.scrubCount/2%(target.GetDurableSegmentCount()-first))
	if err != nil {
		return err
	}
	return target.CheckSegment(ctx, segment)
}

func (r *Repairer) repairSegments(ctx context.Context, node Source, client *Client, listSources func() []string) {
	r.mutex.Lock()
	damaged := maps.Clone(r.damaged)
	r.mutex.Unlock()
	for task, cause := range damaged {
		err := node.UseStorage(ctx, func(opened *storage.Storage) error {
			target := opened.GetChain(task.chainID)
			if current, err := target.GetSegment(task.Number); err == nil && current != task.Segment {
				return nil // The storage has been replaced by one with other segment boundaries.
			}
			return client.downloadSegment(ctx, listSources(), task, new(progressCounter), func(body io.Reader) error {
				return target.ReplaceSegment(task.Segment, body)
			})
		})
		if ctx.Err() != nil {
			return
		}
		logger := client.options.Logger.With("chain", task.chainID.String(), "segment", task.Number, "damage", cause)
		if err != nil {
			logger.Error("a damaged segment could not be repaired yet", "error", err)
			continue
		}
		logger.Warn("replaced a damaged segment with another node's copy")
		r.mutex.Lock()
		delete(r.damaged, task)
		r.mutex.Unlock()
	}
}
