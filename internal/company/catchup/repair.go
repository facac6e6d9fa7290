package catchup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/bits"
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
	// maxMergeAttemptGap limits the failed repairs of a segment between two partial ones, which read all its copies.
	maxMergeAttemptGap = 128
)

// Repairer repairs damaged segments with other nodes' blocks while the node runs.
type Repairer struct {
	// OtherCompanies, unless nil, supplies a shared segment that no node and no archive has. Set it before Run.
	OtherCompanies chain.EntrySource
	// SealSegment, unless nil, is called for an active private segment with a block that no source has supplied. No node
	// can copy the ledger until that segment is sealed. Set it before Run.
	SealSegment func(number uint64)

	wakeup, objectWakeup chan struct{}
	mutex                sync.Mutex
	damaged              map[damagedPart]error
	// failureCounts has the failed repairs of each damaged, sealed segment. Only Run uses it.
	failureCounts map[segmentID]int
}

// damagedPart is a segment, or else an object of the cold tier.
type damagedPart struct {
	segment    segmentID
	objectName string
}

// NewRepairer returns a Repairer with an empty queue.
func NewRepairer() *Repairer {
	return &Repairer{
		wakeup: make(chan struct{}, 1), objectWakeup: make(chan struct{}, 1),
		damaged: map[damagedPart]error{}, failureCounts: map[segmentID]int{},
	}
}

// ReportDamage queues a segment. It is a storage.Options.OnSegmentDamage.
func (r *Repairer) ReportDamage(chainID storage.ChainID, number uint64, cause error) {
	r.queueDamage(damagedPart{segment: segmentID{chainID, number}}, cause, r.wakeup)
}

func (r *Repairer) queueDamage(id damagedPart, cause error, wakeup chan struct{}) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if _, isQueued := r.damaged[id]; isQueued || len(r.damaged) >= maxDamagedCount {
		return
	}
	r.damaged[id] = cause
	select {
	case wakeup <- struct{}{}:
	default:
	}
}

func (r *Repairer) listDamage() map[damagedPart]error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return maps.Clone(r.damaged)
}

func (r *Repairer) removeDamage(id damagedPart) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.damaged, id)
}

// GetDamagedCount returns the number of segments and objects that await repair.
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
	for part, cause := range r.listDamage() {
		if part.objectName != "" {
			continue
		}
		id := part.segment
		err := node.UseStorage(ctx, func(ctx context.Context, opened *storage.Storage) error {
			return r.repairOrReduceDamage(ctx, opened, client, id, listSources())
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
		delete(r.failureCounts, id)
		r.removeDamage(part)
	}
}

// repairOrReduceDamage returns nil only if the segment is intact afterwards.
func (r *Repairer) repairOrReduceDamage(
	ctx context.Context, opened *storage.Storage, client *Client, id segmentID, sources []string,
) error {
	target, err := opened.GetChain(id.chainID), client.repairSegment(ctx, opened, id, sources)
	if !errors.Is(err, storage.ErrDamaged) {
		return err
	}
	if id.chainID == storage.SharedChain && r.OtherCompanies != nil {
		fetchErr := target.FetchSegment(ctx, id.number, r.OtherCompanies)
		if fetchErr == nil {
			return nil
		}
		err = fmt.Errorf("%w; from other companies: %s", err, fetchErr.Error())
	}
	if _, lookupErr := target.GetSegment(id.number); errors.Is(lookupErr, chain.ErrOutOfRange) {
		if id.chainID == storage.PrivateChain && r.SealSegment != nil {
			r.SealSegment(id.number)
		}
		return err
	}
	r.failureCounts[id]++
	if count := r.failureCounts[id]; bits.OnesCount(uint(count)) == 1 || count%maxMergeAttemptGap == 0 {
		// After a failure, the file is unchanged, and err reports its damage.
		isReplaced, mergeErr := target.RepairPartly(ctx, id.number, client.listRepairCopies(ctx, opened, id, sources)...)
		if isReplaced && mergeErr == nil {
			client.options.Logger.Warn("repaired some blocks of a segment", "chain", id.chainID.String(), "segment", id.number)
		}
	}
	return err
}

func (c *Client) listRepairCopies(
	ctx context.Context, opened *storage.Storage, id segmentID, sources []string,
) []chain.OpenCopyFunc {
	return append(opened.ListDiscardedCopies(id.chainID, id.number),
		c.listRemoteCopies(ctx, sources, request{segment: id}, func(int) {})...)
}

func (c *Client) repairSegment(ctx context.Context, opened *storage.Storage, id segmentID, sources []string) error {
	target := opened.GetChain(id.chainID)
	_, err := target.GetSegment(id.number)
	if !errors.Is(err, storage.ErrDamaged) {
		return target.RepairSegment(ctx, id.number, c.listRepairCopies(ctx, opened, id, sources)...)
	}
	return target.RebuildCatalog(ctx, func(number uint64) (chain.Segment, error) {
		if segment, found := opened.FindDiscardedRecord(id.chainID, number); found {
			return segment, nil
		}
		return c.fetchCatalogRecordFromAny(ctx, sources, segmentID{id.chainID, number})
	})
}
