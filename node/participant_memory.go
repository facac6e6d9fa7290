package node

import (
	"time"

	"github.com/nerova-freight/ledger/internal/agent"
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

// limitParticipantMemory follows the company's role until the node stops.
func (n *node) limitParticipantMemory() error {
	for wasLimited := false; n.Config.CacheSize == 0 && timing.WaitForTick(n.ctx, time.Second); {
		isLimited, cacheBytes := agent.IsParticipant(n.getConsortiumConfig(), n.Config.Company), int64(0)
		if !isLimited && !wasLimited {
			continue
		}
		if wasLimited = isLimited; isLimited {
			cacheBytes = participantCacheBytes
			n.log.SetSizes(participantSegmentBytes, participantLogCacheBytes)
			timing.SetMinTickInterval(participantTickInterval)
		} else {
			n.log.SetSizes(0, 0)
			timing.SetMinTickInterval(0)
		}
		tuning.SetSmallHeap(isLimited)
		// A transfer of state replaces the storage. The next iteration repeats a call that fails meanwhile.
		_ = n.replica.UseStorage(func(opened *storage.Storage) error {
			opened.State.ReduceCaches(cacheBytes)
			return nil
		})
		if n.pipeline.GetSizeDemand() >= participantFlushDemand {
			n.pipeline.RequestFlush(false)
		}
	}
	return nil
}
