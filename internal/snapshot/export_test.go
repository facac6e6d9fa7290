package snapshot

import (
	"context"
	"errors"

	"github.com/nerova-freight/ledger/contract/commitment"
	"github.com/nerova-freight/ledger/internal/company/sharedlane"
)

var RemoveSnapshots = (*Files).removeSnapshots

func newUnlimitedPacer() *pacer { return NewCommitter(nil, nil, nil).newPacer(commitment.KindSnapshot) }

func ComputeClaim(
	ctx context.Context, files *Files, capture *sharedlane.Capture, isServed bool,
) (commitment.Claim, error) {
	capture.IsServed = isServed
	claim, storeErr, err := files.computeClaim(ctx, capture, newUnlimitedPacer())
	return claim, errors.Join(storeErr, err)
}

func CompletePins(ctx context.Context, files *Files) error {
	return files.completePins(ctx, newUnlimitedPacer())
}
