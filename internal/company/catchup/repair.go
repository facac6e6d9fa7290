package catchup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"
	"time"

	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/chain"
)

const (
	// repairInterval is the time between attempts to repair a segment, and
	// between checks for damage that no write has come across.
	repairInterval = 5 * time.Second
	// maxDamagedCount bounds the queue. Damage beyond it is reported again by
	// the next read.
	maxDamagedCount = 1024
)

// Repairer repairs damaged segments with other nodes' blocks while the node runs.
type Repairer struct {
	// OtherCompanies, unless nil, supplies a sealed shared segment that no node and no archive has. Set it before Run.
	OtherCompanies chain.EntrySource
	// SealSegment, unless nil, is called for an active private segment with a block that no source has supplied. No node
	// can copy the ledger until that segment is sealed. Set it before Run.
	SealSegment func(number uint64)

	wakeup  chan struct{}
	mutex   sync.Mutex
	damaged map[segmentID]error
}

// NewRepairer returns a Repairer with an empty queue.
func NewRepairer() *Repairer {
	return &Repairer{wakeup: make(chan struct{}, 1), damaged: map[segmentID]error{}}
}

// ReportDamage queues a segment. It is a storage.Options.OnSegmentDamage.
func (r *Repairer) ReportDamage(chainID storage.ChainID, number uint64, cause error) {
	id := segmentID{chainID, number}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if _, isQueued := r.damaged[id]; isQueued || len(r.damaged) >= maxDamagedCount {
		return
	}
	r.damaged[id] = cause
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
// state has damage that only a new copy can repair.
func (r *Repairer) Run(ctx context.Context, node Source, client *Client, listSources func() []string) error {
	ticker := time.NewTicker(repairInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-r.wakeup:
		case <-ticker.C:
		}
		err := node.UseStorage(ctx, func(_ context.Context, opened *storage.Storage) error { return opened.Err() })
		if errors.Is(err, storage.ErrDamaged) {
			return err
		}
		r.repairSegments(ctx, node, client, listSources)
	}
}

func (r *Repairer) repairSegments(ctx context.Context, node Source, client *Client, listSources func() []string) {
	r.mutex.Lock()
	damaged := maps.Clone(r.damaged)
	r.mutex.Unlock()
	for id, cause := range damaged {
		err := node.UseStorage(ctx, func(ctx context.Context, opened *storage.Storage) error {
			err := client.repairSegment(ctx, opened, id, listSources())
			if errors.Is(err, storage.ErrDamaged) && id.chainID == storage.PrivateChain && r.SealSegment != nil {
				if _, err := opened.Private.GetSegment(id.number); errors.Is(err, chain.ErrOutOfRange) {
					r.SealSegment(id.number)
				}
			}
			if errors.Is(err, storage.ErrDamaged) && id.chainID == storage.SharedChain && r.OtherCompanies != nil &&
				id.number < opened.Shared.GetDurableSegmentCount() {
				if fetchErr := opened.Shared.FetchSegment(ctx, id.number, r.OtherCompanies); fetchErr != nil {
					return fmt.Errorf("%w; from other companies: %s", err, fetchErr.Error())
				}
				return nil
			}
			return err
		})
		if ctx.Err() != nil {
			return
		}
		client.updateStallTimeout(err)
		logger := client.options.Logger.With("chain", id.chainID.String(), "segment", id.number, "damage", cause)
		if err == nil {
			logger.Warn("repaired a damaged segment from other copies")
		} else if !errors.Is(err, chain.ErrOutOfRange) { // Otherwise the storage has been replaced.
			logger.Error("a damaged segment could not be repaired yet", "error", err)
			continue
		}
		r.mutex.Lock()
		delete(r.damaged, id)
		r.mutex.Unlock()
	}
}

func (c *Client) repairSegment(ctx context.Context, opened *storage.Storage, id segmentID, sources []string) error {
	target := opened.GetChain(id.chainID)
	_, err := target.GetSegment(id.number)
	if !errors.Is(err, storage.ErrDamaged) {
		copies := opened.ListDiscardedCopies(id.chainID, id.number)
		copies = append(copies, c.listRemoteCopies(ctx, sources, request{segment: id}, func(int) {})...)
		return target.RepairSegment(ctx, id.number, copies...)
	}
	return target.RebuildCatalog(ctx, func(number uint64) (chain.Segment, error) {
		if segment, found := opened.FindDiscardedRecord(id.chainID, number); found {
			return segment, nil
		}
		return c.fetchCatalogRecordFromAny(ctx, sources, segmentID{id.chainID, number})
	})
}
