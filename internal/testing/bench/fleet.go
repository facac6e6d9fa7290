package bench

import (
	"context"
	"fmt"
	"time"

	"github.com/nerova-freight/ledger/internal/platform/timing"
)

// The containers of the aged mix. Their properties depend on the identifier, so they are the same under every seed.
const (
	// One in lateInterval containers is reported late, and gets that fraction of the handoffs.
	lateInterval = 4
	// A late container has a constant delay in this range, so its event times ascend and none is stale.
	minReportDelay = 2 * time.Minute
	maxReportDelay = 15 * time.Minute
)

// getReportDelay returns the age of the event time in each handoff of the container with rank.
func (d *dataset) getReportDelay(rank int32) time.Duration {
	if !d.config.hasLateHandoffs() {
		return 0
	}
	// The sum makes lateness independent of the prefix.
	identifier := d.scatterRank(rank, d.config.ContainerCount)
	if (identifier/2+identifier/ownerCodesPerNamespace)%lateInterval != 0 && !d.config.IsEveryHandoffLate {
		return 0
	}
	return minReportDelay + time.Duration(identifier*scatterMultiplier%uint64(maxReportDelay-minReportDelay))
}

// waitForNextEventTime returns in the next whole second. A handoff with the companies and the event time of one that an
// earlier run or the load has sent would be rejected as its repetition.
func waitForNextEventTime(ctx context.Context) {
	timing.Sleep(ctx, time.Until(time.Now().Truncate(time.Second).Add(time.Second)))
}

// getEventTime returns the Request.Time of a handoff of the container with rank that is sent now.
func (d *dataset) getEventTime(rank int32) int64 {
	if !d.config.hasLateHandoffs() {
		return time.Now().Truncate(time.Second).UnixMilli()
	}
	return time.Now().Add(-d.getReportDelay(rank)).UnixMilli()
}

// reservePrefixes sets r.ownerByPrefix. It assigns every second prefix of the namespace to the senders, in proportion
// to their shares.
func (r *Runner) reservePrefixes(ctx context.Context) error {
	r.ownerByPrefix = map[string]int{}
	senderIndex, shareSum := 0, r.voterShares[r.senders[0]]
	for ownerCode := uint64(1); ownerCode < ownerCodesPerNamespace; ownerCode += 2 {
		for shareSum < float64(ownerCode)/ownerCodesPerNamespace {
			senderIndex++
			shareSum += r.voterShares[r.senders[senderIndex]]
		}
		r.ownerByPrefix[string(r.data.appendPrefix(nil, ownerCode))] = r.senders[senderIndex]
	}
	if reserver, canReserve := r.target.(PrefixReserver); canReserve {
		if err := reserver.ReservePrefixes(ctx, r.ownerByPrefix); err != nil {
			return fmt.Errorf("reserve the container prefixes: %w", err)
		}
	}
	return nil
}

// findPrefixOwner returns the only company that can register the container with rank, which may be NoCompany.
func (r *Runner) findPrefixOwner(rank int32) (owner int, isReserved bool) {
	if r.ownerByPrefix != nil {
		owner, isReserved = r.ownerByPrefix[r.data.formatContainer(rank)[:prefixLength]]
	}
	return owner, isReserved
}
