package participant

import (
	"context"
	"time"

	"github.com/nerova-freight/ledger/internal/agent"
	"github.com/nerova-freight/ledger/internal/company/companylog"
	"github.com/nerova-freight/ledger/internal/company/pipeline"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/internal/platform/timing"
	"github.com/nerova-freight/ledger/internal/platform/tuning"
	"github.com/nerova-freight/ledger/internal/storage"
)

// No other company waits for a participant, so its node gives up speed for memory, unless cache_size is set
// (journal/relaying-for-participants.md).
const (
	participantCacheBytes = 16 << 20
	// participantFlushDemand starts a flush at an eighth of a voter's unflushed rows, which no cache limit covers.
	participantFlushDemand = 0.125
	// The log's segments are filled with zeros until trimmed ones can be reused, which small ones allow within seconds.
	participantSegmentBytes  = 1 << 20
	participantLogCacheBytes = 1 << 20
	// participantTickInterval spaces out the periodic tasks, none of which is on the path of a write.
	participantTickInterval = 250 * time.Millisecond
)

// MemoryLimiter applies a participant's limits to the node's parts, and to its process.
type MemoryLimiter struct {
	Service  *service.Service
	Log      *companylog.Log
	Replica  *replica.Replica
	Pipeline *pipeline.Pipeline
}

// Run follows the company's role until ctx ends.
func (l *MemoryLimiter) Run(ctx context.Context) error {
	for wasLimited := false; timing.WaitForTick(ctx, time.Second); {
		progress := l.Service.GetProgress()
		isLimited, cacheBytes := agent.IsParticipant(progress.Keyring.Config, progress.Company), int64(0)
		if !isLimited && !wasLimited {
			l.Service.WaitForKeyringChange(ctx, progress.Keyring, 0)
			continue
		}
		if wasLimited = isLimited; isLimited {
			cacheBytes = participantCacheBytes
			l.Log.SetSizes(participantSegmentBytes, participantLogCacheBytes)
			timing.SetMinTickInterval(participantTickInterval)
		} else {
			l.Log.SetSizes(0, 0)
			timing.SetMinTickInterval(0)
		}
		tuning.SetSmallHeap(isLimited)
		// A transfer of state replaces the storage. The next iteration repeats a call that fails meanwhile.
		_ = l.Replica.UseStorage(func(opened *storage.Storage) error {
			opened.State.ReduceCaches(cacheBytes)
			return nil
		})
		if l.Pipeline.GetSizeDemand() >= participantFlushDemand {
			l.Pipeline.RequestFlush(false)
		}
	}
	return nil
}
