package snapshot

import (
	"context"

	"github.com/nerova-freight/ledger/contract/commitment"
	"github.com/nerova-freight/ledger/internal/company/service"
)

// hasIntactState reports whether the node's claim equals the certified one at point or at a later point of its kind,
// and none of its claims differs from a certified one.
func (c *Committer) hasIntactState(ctx context.Context, source *service.Service, point commitment.Point) bool {
	hasMatch := false
	for _, kind := range kinds {
		status, err := readClaimStatus(ctx, source, commitment.Claim{Point: commitment.Point{Kind: kind}})
		certified := status.certified.Claim
		own, found := c.findClaim(kind, certified.Size)
		if err != nil || found && own != certified {
			return false
		}
		hasMatch = hasMatch || found && kind == point.Kind && certified.Size >= point.Size
	}
	return hasMatch && source.GetProgress().SharedPause == nil
}

func (c *Committer) findClaim(kind commitment.Kind, size uint64) (claim commitment.Claim, found bool) {
	for _, candidate := range c.listResults(kind) {
		if candidate.claim.Size == size {
			return candidate.claim, true
		}
	}
	return commitment.Claim{}, false
}
