package join

import (
	"context"

	"github.com/nerova-freight/ledger/internal/storage/chain"
)

// FetchProof returns the verified proof of a range that begins at start, in the shared chain with the given size and
// root.
func (s Sources) FetchProof(ctx context.Context, start, size uint64, root chain.Hash) ([]chain.Hash, error) {
	reader := session{sources: s}
	defer reader.closeStream()
	fetched, err := reader.fetchRange(ctx, start, start+1, size, root)
	return fetched.Proof, err
}

// FetchEntries calls visit for the verified entries from start on of the shared chain with the given size and root.
func (s Sources) FetchEntries(
	ctx context.Context, start, size uint64, root chain.Hash, visit func(index uint64, entry []byte) error,
) error {
	reader := session{sources: s}
	defer reader.closeStream()
	for start < size {
		fetched, err := reader.fetchRange(ctx, start, min(start+maxRangeEntryCount, size), size, root)
		if err != nil {
			return err
		}
		for _, entry := range fetched.Entries {
			if err := visit(start, entry); err != nil {
				return err
			}
			start++
		}
	}
	return nil
}
