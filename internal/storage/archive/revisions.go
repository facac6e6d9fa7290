package archive

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/nerova-freight/ledger/internal/platform/durable"
	"github.com/nerova-freight/ledger/internal/storage/chain"
)

// revisedDirectory holds the revised segments of a chain, so that a listing of them omits the originals. Only committed
// revisions are uploaded, so each object there supersedes the earlier ones of its segment.
const revisedDirectory = "revised"

// formatSegmentPrefix starts the name of each revision of segment. It includes the root, so a company that is restored
// from a backup and fills a segment number again never overwrites its lost generation's segment.
func formatSegmentPrefix(segment chain.Segment) string {
	return fmt.Sprintf("%010d-%x", segment.Number, segment.Root[:16])
}

// formatRevisionPrefix sorts above the names of the earlier revisions of segment, other than the original.
func formatRevisionPrefix(segment chain.Segment) string {
	return fmt.Sprintf("%s-%010d", formatSegmentPrefix(segment), segment.Revision.Number)
}

func formatSegmentName(segment chain.Segment) string {
	if segment.Revision.Number == 0 {
		return formatSegmentPrefix(segment) + ".segment"
	}
	return fmt.Sprintf("%s-%x.segment", formatRevisionPrefix(segment), segment.Revision.Digest[:])
}

// parseSegmentName reverses formatSegmentName. The result has no Start and End, and only half of its Root.
func parseSegmentName(name string) (segment chain.Segment, isValid bool) {
	var root, digest []byte
	// An original has only two of the fields. The comparison rejects every other error.
	_, _ = fmt.Sscanf(strings.TrimSuffix(name, ".segment"), "%d-%x-%d-%x",
		&segment.Number, &root, &segment.Revision.Number, &digest)
	copy(segment.Root[:], root)
	copy(segment.Revision.Digest[:], digest)
	return segment, formatSegmentName(segment) == name
}

func (a *Archive) getKey(segment chain.Segment) string {
	if segment.Revision.Number == 0 {
		return path.Join(a.prefix, formatSegmentName(segment))
	}
	return path.Join(a.prefix, revisedDirectory, formatSegmentName(segment))
}

// revisionListing has archived revisions in the order of their names, as results of parseSegmentName.
type revisionListing []chain.Segment

// listRevisions returns the archived revisions of the segments with the numbers [start, end).
func (a *Archive) listRevisions(ctx context.Context, start, end uint64) (listing revisionListing, _ error) {
	objects, err := a.store.List(ctx, KeyRange{
		Directory: path.Join(a.prefix, revisedDirectory),
		After:     fmt.Sprintf("%010d", start), Before: fmt.Sprintf("%010d", end),
	})
	for _, object := range objects {
		if segment, isValid := parseSegmentName(object.Name); isValid {
			listing = append(listing, segment)
		}
	}
	return listing, wrapStoreError(err)
}

// findLatest returns segment with its latest listed revision, if that is at least segment.Revision.
func (l revisionListing) findLatest(segment chain.Segment) (latest chain.Segment, found bool) {
	prefix, latest := formatSegmentPrefix(segment), segment
	position, _ := slices.BinarySearchFunc(l, prefix,
		func(listed chain.Segment, prefix string) int {
			return strings.Compare(formatSegmentPrefix(listed), prefix)
		})
	for ; position < len(l) && formatSegmentPrefix(l[position]) == prefix; position++ {
		if l[position].Revision.IsAtLeast(segment.Revision) {
			latest.Revision, found = l[position].Revision, true
		}
	}
	return latest, found
}

// findLaterRevision returns segment with its latest archived revision, if that is later than segment.Revision.
func (a *Archive) findLaterRevision(ctx context.Context, segment chain.Segment) (chain.Segment, bool, error) {
	listing, err := a.listRevisions(ctx, segment.Number, segment.Number+1)
	latest, _ := listing.findLatest(segment)
	return latest, latest != segment, err
}

// useStoredRevision calls use with segment and, if the archive lacks that, with the revision that has replaced it.
func useStoredRevision[Result any](
	ctx context.Context, a *Archive, segment chain.Segment, use func(context.Context, chain.Segment) (Result, error),
) (Result, error) {
	result, err := use(ctx, segment)
	if !errors.Is(err, chain.ErrNotArchived) {
		return result, err
	}
	later, found, listErr := a.findLaterRevision(ctx, segment)
	if listErr != nil {
		return result, listErr
	}
	if found {
		return use(ctx, later)
	}
	return result, err
}

// PublishRevision uploads and verifies a result of ListPendingRevisions of source, and then erases its predecessors.
// One node calls it, and the others ConfirmRevision.
func (a *Archive) PublishRevision(ctx context.Context, source *chain.Chain, segment chain.Segment) error {
	wasLocal := source.HasLocalSegment(segment.Number)
	if err := a.ensureStoredCopy(ctx, source, segment); err != nil {
		return err
	}
	if !wasLocal {
		if err := ignoreNotExist(source.RemoveLocalSegment(segment.Number)); err != nil {
			return err
		}
	}
	return a.erasePredecessors(ctx, segment)
}

// ConfirmRevision reports whether the archive has the revision of segment, and then erases its predecessors. It reads
// the object only if one of those is left, as after a late upload.
func (a *Archive) ConfirmRevision(
	ctx context.Context, source *chain.Chain, segment chain.Segment,
) (isPublished bool, _ error) {
	listing, err := a.listRevisions(ctx, segment.Number, segment.Number+1)
	if _, found := listing.findLatest(segment); !found {
		return false, err
	}
	original := segment
	original.Revision = chain.Revision{}
	if _, err = a.findObject(ctx, original); err != nil && !errors.Is(err, chain.ErrNotArchived) {
		return false, err
	}
	isEarlier := func(listed chain.Segment) bool { return listed.Revision.Number < segment.Revision.Number }
	if err == nil || slices.ContainsFunc(listing, isEarlier) {
		return true, a.PublishRevision(ctx, source, segment)
	}
	return true, a.erasePredecessors(ctx, segment)
}

func (a *Archive) erasePredecessors(ctx context.Context, segment chain.Segment) error {
	prefix, revisionPrefix := formatSegmentPrefix(segment), formatRevisionPrefix(segment)
	if err := a.store.Erase(ctx, a.prefix, prefix, ""); err != nil {
		return err
	}
	if err := a.store.Erase(ctx, path.Join(a.prefix, revisedDirectory), prefix, revisionPrefix); err != nil {
		return err
	}
	return a.eraseEarlierEdges(segment)
}

func (a *Archive) eraseEarlierEdges(segment chain.Segment) error {
	prefix, revisionPrefix := formatSegmentPrefix(segment), formatRevisionPrefix(segment)
	return a.Cache.eraseEdges(func(name string) bool {
		return strings.HasPrefix(name, prefix+".") || strings.HasPrefix(name, prefix) && name < revisionPrefix
	})
}

// EraseOutdatedEdges removes the cached edges of the revisions that the catalog of source has superseded. A node that
// has installed a copy has not completed those revisions itself.
func (a *Archive) EraseOutdatedEdges(source *chain.Chain) error {
	return a.Cache.eraseEdges(func(name string) bool {
		cached, isValid := parseSegmentName(strings.TrimSuffix(name, durable.TemporarySuffix))
		segment, err := source.GetSegment(cached.Number)
		return isValid && (errors.Is(err, chain.ErrDamaged) ||
			formatSegmentPrefix(cached) == formatSegmentPrefix(segment) && !cached.Revision.IsAtLeast(segment.Revision))
	})
}

// adoptRevision verifies the object first, because source then gives up its own copy.
func (a *Archive) adoptRevision(ctx context.Context, source *chain.Chain, later chain.Segment) error {
	if err := a.VerifyCopy(ctx, source, later); err != nil {
		return err
	}
	if err := a.store.SyncObject(ctx, a.getKey(later)); err != nil {
		return err
	}
	if err := source.AdoptRevision(ctx, later); err != nil {
		return err
	}
	return a.eraseEarlierEdges(later)
}

// AdoptRevisions gives the restored chain source each archived revision that was committed after its backup. It reads
// only those of which an earlier copy is left.
func (a *Archive) AdoptRevisions(ctx context.Context, source *chain.Chain) (failures error) {
	listing, err := a.listRevisions(ctx, 0, source.GetDurableSegmentCount())
	for _, listed := range listing {
		segment, err := source.GetSegment(listed.Number)
		later, found := listing.findLatest(segment)
		if err == nil && found && later.Revision.Number > source.GetCommittedRevision(segment).Number {
			if _, err = a.findObject(ctx, segment); err == nil || source.HasLocalSegment(segment.Number) {
				err = a.adoptRevision(ctx, source, later)
			} else if errors.Is(err, chain.ErrNotArchived) {
				err = source.AdoptRevision(ctx, later)
			}
		}
		if failures = errors.Join(failures, err); err != nil && !errors.Is(err, chain.ErrDamaged) {
			break
		}
	}
	return errors.Join(failures, err)
}
