package archive

import (
	"cmp"
	"context"
	"crypto/cipher"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"path"
	"slices"
	"strings"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/platform/background"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/ledger"
)

// maxListedNameCount bounds the memory of ListMissingSegments.
const maxListedNameCount = 16 * s3PageSize

// ErrSourceDamaged is wrapped by an upload of a segment whose local file is damaged.
var ErrSourceDamaged = errors.New("the local file awaits repair")

// Archive holds the segments of one chain. It implements chain.Archive.
type Archive struct {
	// Cache, and the Budget that paces uploads and their checks, can be set before the first use.
	Cache  *EdgeCache
	Budget *background.Budget

	store  Store
	prefix string
	aead   cipher.AEAD
}

// New returns the archive of one of company's chains in store.
func New(store Store, id consortium.ID, company string, chainID storage.ChainID, secret *ledger.Secret) *Archive {
	return &Archive{
		store: store, prefix: path.Join(id.String(), company, chainID.String()),
		aead: newArchiveCipher(secret.DeriveKey("archive v1")),
	}
}

// uploadShare of the background budget is about 60 MiB/s. An upload reads its segment three times.
const uploadShare = 0.125

// NewMeter returns the meter for the bytes of an upload.
func (a *Archive) NewMeter(ctx context.Context) background.Meter {
	return background.Meter{Context: ctx, Budget: a.Budget, MinShare: uploadShare}
}

// formatSegmentName includes the root, so a company that is restored from a backup and
// fills a segment number again never overwrites its lost generation's segment.
func formatSegmentName(segment chain.Segment) string {
	return fmt.Sprintf("%010d-%x.segment", segment.Number, segment.Root[:16])
}

func (a *Archive) getKey(segment chain.Segment) string {
	return a.prefix + "/" + formatSegmentName(segment)
}

// FindSegment implements chain.Archive.
func (a *Archive) FindSegment(ctx context.Context, segment chain.Segment) error {
	_, err := a.store.GetVersion(ctx, a.getKey(segment))
	if errors.Is(err, chain.ErrNotArchived) {
		a.Cache.removeEdges(a.getKey(segment))
	}
	return err
}

// ListMissingSegments implements chain.Archive.
func (a *Archive) ListMissingSegments(ctx context.Context, segments []chain.Segment) ([]chain.Segment, error) {
	var missing []chain.Segment
	for batch := range slices.Chunk(segments, maxListedNameCount) {
		names := make([]string, len(batch))
		for index, segment := range batch {
			names[index] = formatSegmentName(segment)
		}
		missingNames, err := a.store.ListMissingNames(ctx, a.prefix, names)
		if err != nil {
			return nil, err
		}
		for _, name := range missingNames {
			index, _ := slices.BinarySearch(names, name)
			missing = append(missing, batch[index])
		}
	}
	return missing, nil
}

// OpenCopyByNumber is OpenCopy for the first segment with number, whatever its root.
func (a *Archive) OpenCopyByNumber(ctx context.Context, number uint64) (io.ReadCloser, error) {
	prefix := fmt.Sprintf("%010d", number)
	objects, err := a.store.List(ctx, KeyRange{Directory: a.prefix, After: prefix, Before: fmt.Sprintf("%010d", number+1)})
	for _, object := range objects {
		segment := chain.Segment{Number: number}
		root, _ := hex.DecodeString(strings.TrimSuffix(strings.TrimPrefix(object.Name, prefix+"-"), ".segment"))
		if copy(segment.Root[:], root); formatSegmentName(segment) == object.Name {
			return a.OpenCopy(ctx, segment)
		}
	}
	return nil, cmp.Or(err, chain.ErrNotArchived)
}

// OpenSegment implements chain.Archive. It sends no request if the segment's edges are cached.
func (a *Archive) OpenSegment(ctx context.Context, segment chain.Segment) (chain.SegmentFile, error) {
	opened := a.newObject(segment)
	var err error
	opened.edges, err = a.Cache.loadEdges(opened.wrapper.objectKey)
	if err == nil && opened.decryptEdges(ctx) == nil {
		return opened, nil
	}
	return a.openStoredSegment(ctx, segment)
}

func (a *Archive) newObject(segment chain.Segment) *object {
	return &object{archive: a, wrapper: keyWrapper{aead: a.aead, objectKey: a.getKey(segment)}}
}

// openStoredSegment opens the object's current version, and replaces the cached edges.
func (a *Archive) openStoredSegment(ctx context.Context, segment chain.Segment) (chain.SegmentFile, error) {
	opened := a.newObject(segment)
	err := restartIfReplaced(func() error {
		if err := opened.fetchEdges(ctx); err != nil {
			return err
		}
		footerOffset, err := chain.ReadFooterOffset(ctx, opened)
		if err != nil {
			return err
		}
		return opened.resizeTail(ctx, footerOffset)
	})
	if errors.Is(err, chain.ErrDamaged) {
		a.Cache.removeEdges(opened.wrapper.objectKey)
	}
	if err != nil {
		return nil, err
	}
	a.Cache.storeEdges(opened.wrapper.objectKey, opened.edges)
	return opened, nil
}

// CopySegment uploads a sealed segment of source, unless the archive has it. Cached edges are no proof of that, since
// they may be those of another store.
func (a *Archive) CopySegment(ctx context.Context, source *chain.Chain, segment chain.Segment) error {
	if err := a.FindSegment(ctx, segment); !errors.Is(err, chain.ErrNotArchived) {
		return err
	}
	return a.uploadSegment(ctx, source, segment, KeepExisting)
}

// ReplaceCorruptCopy uploads a local segment of source again if the archive has a corrupt copy of it.
func (a *Archive) ReplaceCorruptCopy(ctx context.Context, source *chain.Chain, segment chain.Segment) error {
	err := a.VerifyCopy(ctx, source, segment)
	switch {
	case errors.Is(err, chain.ErrNotArchived), errors.Is(err, errOfflineObject):
		return nil // Only CopySegment adds a segment.
	case errors.Is(err, chain.ErrDamaged):
		return a.uploadSegment(ctx, source, segment, ReplaceExisting)
	}
	return err
}

// moveSegment deletes a sealed segment of source from the local disk, after it
// has read the archive's copy back and verified it against the chain's root. It
// first uploads the segment if the archive has no intact, readable copy.
func (a *Archive) moveSegment(ctx context.Context, source *chain.Chain, segment chain.Segment) error {
	err := a.VerifyCopy(ctx, source, segment)
	if errors.Is(err, chain.ErrNotArchived) {
		err = a.uploadSegment(ctx, source, segment, KeepExisting)
	} else if errors.Is(err, chain.ErrDamaged) || errors.Is(err, errOfflineObject) {
		err = a.uploadSegment(ctx, source, segment, ReplaceExisting)
	}
	if err == nil {
		err = a.store.SyncObject(ctx, a.getKey(segment))
	}
	if err != nil {
		return err
	}
	return source.RemoveLocalSegment(segment.Number)
}

// VerifyCopy implements chain.Archive.
func (a *Archive) VerifyCopy(ctx context.Context, source *chain.Chain, segment chain.Segment) error {
	return restartIfReplaced(func() error {
		file, err := a.openStoredSegment(ctx, segment)
		if err != nil {
			return err
		}
		contents := io.TeeReader(chain.NewSegmentReader(ctx, file), a.NewMeter(ctx))
		return errors.Join(source.VerifySegment(contents, segment), file.Close())
	})
}

// uploadSegment uploads a segment, and verifies the object, which with KeepExisting can be another node's.
func (a *Archive) uploadSegment(
	ctx context.Context, source *chain.Chain, segment chain.Segment, mode PutMode,
) (err error) {
	// A damaged file must not replace the copy that another node has just stored.
	if err := source.CheckSegment(ctx, segment.Number, a.NewMeter(ctx)); errors.Is(err, chain.ErrDamaged) {
		return fmt.Errorf("%w: %w", ErrSourceDamaged, err)
	} else if err != nil {
		return err
	}
	file, err := source.OpenLocalSegment(segment.Number)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	key := a.getKey(segment)
	contents, size, err := keyWrapper{aead: a.aead, objectKey: key}.encrypt(
		io.TeeReader(chain.NewSegmentReader(ctx, file), a.NewMeter(ctx)), file.GetSize())
	if err != nil {
		return err
	}
	if err := a.store.Put(ctx, key, contents, size, mode); err != nil && !errors.Is(err, ErrObjectExists) {
		return err
	}
	return a.VerifyCopy(ctx, source, segment)
}
