package archive

import (
	"cmp"
	"context"
	"crypto/cipher"
	"errors"
	"fmt"
	"io"
	"path"
	"slices"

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

// FindSegment implements chain.Archive.
func (a *Archive) FindSegment(ctx context.Context, segment chain.Segment) error {
	_, err := useStoredRevision(ctx, a, segment, a.findObject)
	return err
}

// findObject looks up exactly the revision of segment, and returns its key.
func (a *Archive) findObject(ctx context.Context, segment chain.Segment) (key string, _ error) {
	key = a.getKey(segment)
	_, err := a.store.GetVersion(ctx, key)
	if errors.Is(err, chain.ErrNotArchived) {
		a.Cache.removeEdges(key)
	}
	return key, err
}

// ListMissingSegments implements chain.Archive.
func (a *Archive) ListMissingSegments(ctx context.Context, segments []chain.Segment) ([]chain.Segment, error) {
	var missing []chain.Segment
	for batch := range slices.Chunk(segments, maxListedNameCount) {
		unconfirmed, err := a.omitArchivedOriginals(ctx, batch)
		var listing revisionListing
		if err == nil && len(unconfirmed) > 0 {
			listing, err = a.listRevisions(ctx, unconfirmed[0].Number, unconfirmed[len(unconfirmed)-1].Number+1)
		}
		if err != nil {
			return nil, err
		}
		for _, segment := range unconfirmed {
			if _, found := listing.findLatest(segment); !found {
				missing = append(missing, segment)
			}
		}
	}
	return missing, nil
}

// omitArchivedOriginals returns those of segments that are revised, or whose original the archive lacks.
func (a *Archive) omitArchivedOriginals(ctx context.Context, segments []chain.Segment) ([]chain.Segment, error) {
	var names []string
	for _, segment := range segments {
		if segment.Revision.Number == 0 {
			names = append(names, formatSegmentName(segment))
		}
	}
	missingNames, err := a.store.ListMissingNames(ctx, a.prefix, names)
	return slices.DeleteFunc(slices.Clone(segments), func(segment chain.Segment) bool {
		if segment.Revision.Number > 0 || len(missingNames) == 0 {
			return segment.Revision.Number == 0
		}
		_, isMissing := slices.BinarySearch(missingNames, formatSegmentName(segment))
		return !isMissing
	}), err
}

// OpenCopyByNumber is OpenCopy for the first original segment with number, whatever its root.
func (a *Archive) OpenCopyByNumber(ctx context.Context, number uint64) (io.ReadCloser, error) {
	prefix := fmt.Sprintf("%010d", number)
	objects, err := a.store.List(ctx, KeyRange{Directory: a.prefix, After: prefix, Before: fmt.Sprintf("%010d", number+1)})
	for _, object := range objects {
		if segment, isValid := parseSegmentName(object.Name); isValid {
			return a.OpenCopy(ctx, segment)
		}
	}
	return nil, cmp.Or(err, chain.ErrNotArchived)
}

// OpenSegment implements chain.Archive. It sends no request if the segment's edges are cached.
func (a *Archive) OpenSegment(ctx context.Context, segment chain.Segment) (chain.SegmentFile, error) {
	return useStoredRevision(ctx, a, segment, a.openCachedSegment)
}

func (a *Archive) openCachedSegment(ctx context.Context, segment chain.Segment) (chain.SegmentFile, error) {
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
	storeEdges := a.Cache.beginFetch(opened.wrapper.objectKey)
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
	storeEdges(opened.edges)
	return opened, nil
}

// CopySegment uploads a sealed segment of source, unless the archive has it. Cached edges are no proof of that, since
// they may be those of another store.
func (a *Archive) CopySegment(ctx context.Context, source *chain.Chain, segment chain.Segment) error {
	if _, err := a.findObject(ctx, segment); !errors.Is(err, chain.ErrNotArchived) {
		return err
	}
	_, err := a.uploadSegment(ctx, source, segment, KeepExisting)
	return err
}

// ReplaceCorruptCopy uploads a local segment of source again if the archive has a corrupt copy of it.
func (a *Archive) ReplaceCorruptCopy(ctx context.Context, source *chain.Chain, segment chain.Segment) error {
	err := a.VerifyCopy(ctx, source, segment)
	switch {
	case errors.Is(err, chain.ErrNotArchived), errors.Is(err, errOfflineObject):
		return nil // Only CopySegment adds a segment.
	case errors.Is(err, chain.ErrDamaged):
		_, err = a.uploadSegment(ctx, source, segment, ReplaceExisting)
	}
	return err
}

// moveSegment deletes a sealed segment of source from the local disk, after it
// has read the archive's copy back and verified it against the chain's root.
func (a *Archive) moveSegment(ctx context.Context, source *chain.Chain, segment chain.Segment) error {
	if err := a.ensureStoredCopy(ctx, source, segment); err != nil {
		return err
	}
	return ignoreNotExist(source.RemoveLocalSegment(segment.Number)) // The adoption of a revision removes it too.
}

// ensureStoredCopy verifies and syncs the copy of segment, and uploads it if the archive has no intact, readable one.
func (a *Archive) ensureStoredCopy(ctx context.Context, source *chain.Chain, segment chain.Segment) error {
	key, err := a.verifyStoredRevision(ctx, source, segment)
	if errors.Is(err, chain.ErrNotArchived) {
		key, err = a.uploadSegment(ctx, source, segment, KeepExisting)
	} else if errors.Is(err, chain.ErrDamaged) || errors.Is(err, errOfflineObject) {
		key, err = a.uploadSegment(ctx, source, segment, ReplaceExisting)
	}
	if err != nil {
		return err
	}
	return a.store.SyncObject(ctx, key)
}

// VerifyCopy implements chain.Archive.
func (a *Archive) VerifyCopy(ctx context.Context, source *chain.Chain, segment chain.Segment) error {
	_, err := a.verifyStoredRevision(ctx, source, segment)
	return err
}

// verifyStoredRevision returns the key of the object that it has read.
func (a *Archive) verifyStoredRevision(
	ctx context.Context, source *chain.Chain, segment chain.Segment,
) (string, error) {
	return useStoredRevision(ctx, a, segment, func(ctx context.Context, stored chain.Segment) (string, error) {
		return a.getKey(stored), restartIfReplaced(func() error {
			file, err := a.openStoredSegment(ctx, stored)
			if err != nil {
				return err
			}
			contents := io.TeeReader(chain.NewSegmentReader(ctx, file), a.NewMeter(ctx))
			return errors.Join(source.VerifySegment(contents, stored), file.Close())
		})
	})
}

// uploadSegment uploads the last committed revision of a segment, and verifies the object, which with KeepExisting can
// be another node's. If the archive has a later revision, source adopts that instead. It returns the object's key.
func (a *Archive) uploadSegment(
	ctx context.Context, source *chain.Chain, required chain.Segment, mode PutMode,
) (key string, _ error) {
	required.Revision = source.GetCommittedRevision(required)
	later, isSuperseded, err := a.findLaterRevision(ctx, required)
	if err != nil {
		return "", err
	}
	if isSuperseded && a.adoptRevision(ctx, source, later) == nil {
		return a.getKey(later), nil
	}
	// later equals required, unless it names an unreadable object. No earlier revision may be uploaded.
	segment, err := a.prepareUpload(ctx, source, later)
	if err == nil {
		err = a.putSegment(ctx, source, segment, mode)
	}
	if err != nil {
		return "", err
	}
	// The publisher of a later revision may have erased the predecessors during the upload.
	if later, isSuperseded, err = a.findLaterRevision(ctx, segment); isSuperseded {
		if err = a.adoptRevision(ctx, source, later); err == nil {
			return a.getKey(later), a.erasePredecessors(ctx, later)
		}
	}
	if err != nil {
		return "", err
	}
	return a.verifyStoredRevision(ctx, source, segment)
}

// prepareUpload rewrites and checks the local file of required, and returns the segment with that file's revision.
// A damaged file must not replace the copy that another node has just stored.
func (a *Archive) prepareUpload(
	ctx context.Context, source *chain.Chain, required chain.Segment,
) (chain.Segment, error) {
	segment, err := source.RewriteSegment(ctx, required.Number, a.NewMeter(ctx))
	if err == nil {
		err = source.CheckSegment(ctx, segment.Number, a.NewMeter(ctx))
	}
	if errors.Is(err, chain.ErrDamaged) {
		return segment, fmt.Errorf("%w: %w", ErrSourceDamaged, err)
	}
	if err == nil && !segment.Revision.IsAtLeast(required.Revision) {
		err = fmt.Errorf("the local file has revision %d, and the archive no readable copy of revision %d",
			segment.Revision.Number, required.Revision.Number)
	}
	return segment, err
}

func (a *Archive) putSegment(
	ctx context.Context, source *chain.Chain, segment chain.Segment, mode PutMode,
) (err error) {
	file, err := source.OpenLocalRevision(ctx, segment)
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
	if err := a.store.Put(ctx, key, contents, size, mode); !errors.Is(err, ErrObjectExists) {
		return err
	}
	return nil
}
