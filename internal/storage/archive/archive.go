package archive

import (
	"context"
	"crypto/cipher"
	"errors"
	"fmt"
	"path"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/ledger"
)

// Archive holds the segments of one chain. It implements chain.Archive.
type Archive struct {
	store  Store
	prefix string
	aead   cipher.AEAD
}

// New returns the archive of one of company's chains in store.
func New(store Store, id consortium.ID, company string, chainID storage.ChainID, secret *ledger.Secret) *Archive {
	return &Archive{
		store: store, prefix: path.Join(id.String(), company, chainID.String()), aead: newArchiveCipher(secret.DeriveKey("archive v1")),
	}
}

// getKey includes the root, so a company that is restored from a backup and
// fills a segment number again never overwrites its lost generation's segment.
func (a *Archive) getKey(segment chain.Segment) string {
	return fmt.Sprintf("%s/%010d-%x.segment", a.prefix, segment.Number, segment.Root[:16])
}

// OpenSegment implements chain.Archive.
func (a *Archive) OpenSegment(ctx context.Context, segment chain.Segment) (chain.SegmentFile, error) {
	key := a.getKey(segment)
	object, err := a.store.Open(ctx, key)
	if err != nil {
		return nil, err
	}
	return keyWrapper{aead: a.aead, objectKey: key}.decrypt(ctx, object)
}

// MoveSegment deletes a sealed segment of source from the local disk, after it
// has read the archive's copy back and verified it against the chain's root. It
// first uploads the segment if the archive has no intact copy.
func (a *Archive) MoveSegment(ctx context.Context, source *chain.Chain, number uint64) error {
	segment, err := source.GetSegment(number)
	if err != nil {
		return err
	}
	err = a.verifyCopy(ctx, source, segment)
	if errors.Is(err, chain.ErrNotArchived) || errors.Is(err, chain.ErrDamaged) {
		if err = a.upload(ctx, source, segment); err == nil {
			err = a.verifyCopy(ctx, source, segment)
		}
	}
	if err != nil {
		return err
	}
	return source.RemoveLocalSegment(number)
}

func (a *Archive) verifyCopy(ctx context.Context, source *chain.Chain, segment chain.Segment) error {
	file, err := a.OpenSegment(ctx, segment)
	if err != nil {
		return err
	}
	return errors.Join(source.VerifySegment(chain.NewSegmentReader(ctx, file), segment), file.Close())
}

func (a *Archive) upload(ctx context.Context, source *chain.Chain, segment chain.Segment) (err error) {
	// A damaged file must not replace the copy that another node has just stored.
	if err := source.CheckSegment(ctx, segment); err != nil {
		return err
	}
	file, err := source.OpenLocalSegment(segment.Number)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	key := a.getKey(segment)
	contents, size, err := keyWrapper{aead: a.aead, objectKey: key}.encrypt(chain.NewSegmentReader(ctx, file), file.GetSize())
	if err != nil {
		return err
	}
	return a.store.Put(ctx, key, contents, size)
}
