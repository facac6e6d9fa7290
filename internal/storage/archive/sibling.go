package archive

import (
	"context"
	"path"

	"github.com/nerova-freight/ledger/internal/storage/chain"
)

// NewSibling returns the archive of a further chain of the same company, in the same store.
func (a *Archive) NewSibling(chainName string) *Archive {
	return &Archive{store: a.store, prefix: path.Join(path.Dir(a.prefix), chainName), aead: a.aead}
}

// MoveSealedSegments moves all sealed, flushed segments of source to the archive.
func (a *Archive) MoveSealedSegments(ctx context.Context, source *chain.Chain) error {
	sizes, err := source.ListLocalSegments()
	for number := range sizes {
		segment, err := source.GetSegment(number)
		if err == nil {
			err = a.moveSegment(ctx, source, segment)
		}
		if err != nil {
			return err
		}
	}
	return err
}
