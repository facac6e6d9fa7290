package snapshot

import (
	"context"
	"slices"
	"time"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/commitment"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/internal/platform/timing"
	"github.com/nerova-freight/ledger/ledger"
)

const (
	// IdlePointInterval exceeds the time between two points of the container table under continuous writes.
	IdlePointInterval = commitment.TableInterval + commitment.RequestInterval
	// voterDelay separates the voters' requests for a point, so that usually only one is sent.
	voterDelay       = 500 * time.Millisecond
	scanChunkEntries = 256
)

// ReservePointRequest reports whether interval has passed since the node's last point of the container table, and
// since the last call that returned true.
func (c *Committer) ReservePointRequest(interval time.Duration) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if time.Since(c.lastPointTime) < interval {
		return false
	}
	c.lastPointTime = time.Now()
	return true
}

func (c *Committer) recordTablePoint(size uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.lastPointTime = time.Now()
	c.lastPointSize.Store(size)
}

// RequestIdlePoints opens a point after the last custody entries before an idle period, while the consortium has a
// non-voting member, which cannot request one. A company's leader calls it, and it returns when ctx ends.
func (c *Committer) RequestIdlePoints(ctx context.Context, target *service.Service) {
	var scannedSize uint64
	for timing.WaitForTick(ctx, pollInterval) {
		progress := target.GetProgress()
		config := progress.Keyring.Config
		memberIndex := config.FindMember(progress.Company)
		if len(config.NonVotingMembers) == 0 || memberIndex < 0 || !config.HasRuleVersion(consortium.RuleVersion2) {
			continue
		}
		isChanged := false
		err := target.Query(ctx, service.Consistency{}, func(query *replica.Query) (err error) {
			certified := commitment.GetCertified(query.GetCommitmentState(), commitment.KindTable)
			scannedSize, isChanged, err = findCustodyEntry(query, max(scannedSize, certified.Size, c.lastPointSize.Load()))
			return err
		})
		interval := IdlePointInterval + time.Duration(memberIndex)*voterDelay
		if err != nil || !isChanged || !c.ReservePointRequest(interval) {
			continue
		}
		// The wait keeps an outage from queueing more than one batch. A failure is retried after interval.
		if target.WaitForQueuedBatches(ctx) == nil {
			_ = target.SendEmptyBatch(ctx)
		}
	}
}

// findCustodyEntry returns the index of the first custody entry in one chunk from start on, or else the chunk's end.
func findCustodyEntry(query *replica.Query, start uint64) (index uint64, found bool, err error) {
	entries, err := query.ReadEntries(contract.Shared, start, scanChunkEntries)
	isCustody := func(entry ledger.Entry) bool { return entry.Transaction.Contract == custody.Name }
	if offset := slices.IndexFunc(entries, isCustody); offset >= 0 {
		return start + uint64(offset), true, nil
	}
	return start + uint64(len(entries)), false, err
}

// recaptureTable replaces the certified table that a non-voting member has lost in a restart or a ledger copy.
func recaptureTable(ctx context.Context, source *service.Service, certified commitment.Claim) {
	if progress := source.GetProgress(); progress.Keyring.Config.FindMember(progress.Company) < 0 {
		// The next poll repeats a failed query.
		_ = source.Query(ctx, service.Consistency{}, func(query *replica.Query) error {
			query.RecaptureTable(certified)
			return nil
		})
	}
}
