package continuous

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/internal/company/catchup"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/archive"
	"github.com/nerova-freight/ledger/internal/storage/chain"
)

// A base backup's object is the version byte, the inventory, the id and size of each chain's active segment, and the
// revocations. It is stored after all that it refers to. Its name holds its point and its time in Unix
// milliseconds.
const (
	baseVersion    = 1
	baseNameFormat = baseDirectory + "/%016x-%016x-%d.base"
)

// baseBackup is the ledger at a point.
type baseBackup struct {
	point point
	// time is the leader's clock after the snapshot, which therefore holds no later write unless that clock was wrong.
	time time.Time
	// storeTime is the store's clock at the upload. Only a listing sets it.
	storeTime time.Time
}

func (b baseBackup) getName() string {
	return fmt.Sprintf(baseNameFormat, b.point.index, b.point.tag, b.time.UnixMilli())
}

func parseBaseName(info archive.ObjectInfo) (base baseBackup, isValid bool) {
	var milliseconds int64
	_, err := fmt.Sscanf(info.Name, baseNameFormat, &base.point.index, &base.point.tag, &milliseconds)
	base.time, base.storeTime = time.UnixMilli(milliseconds).UTC(), info.ModificationTime
	return base, err == nil && base.getName() == info.Name
}

func (r *Repository) listBases(ctx context.Context) (listing[baseBackup], error) {
	return listDirectory(ctx, r, archive.KeyRange{Directory: baseDirectory}, parseBaseName)
}

// HasBaseBackup reports whether the repository lists a base backup, which may be incomplete.
func (r *Repository) HasBaseBackup(ctx context.Context) (bool, error) {
	ctx, cancel := archive.WithStallTimeout(ctx, requestTimeout)
	defer cancel()
	bases, err := r.listBases(ctx)
	return len(bases.objects) > 0, err
}

// FindOldestBaseTime returns the store's time of the first upload among the base backups, or the zero time if there are
// none.
func (r *Repository) FindOldestBaseTime(ctx context.Context) (oldest time.Time, _ error) {
	ctx, cancel := archive.WithStallTimeout(ctx, requestTimeout)
	defer cancel()
	bases, err := r.listBases(ctx)
	for index, base := range bases.objects {
		if index == 0 || base.storeTime.Before(oldest) {
			oldest = base.storeTime
		}
	}
	return oldest, err
}

// baseManifest is the contents of a base backup's object. The sealed segments are in the chains' archives.
type baseManifest struct {
	inventory      *storage.Inventory
	activeSegments [len(storage.ChainIDs)]storedFile
	revocations    []byte
}

func (m *baseManifest) encode() []byte {
	data := codec.AppendBytes([]byte{baseVersion}, catchup.AppendInventory(nil, m.inventory))
	for _, file := range m.activeSegments {
		data = codec.AppendInt(codec.AppendString(data, file.id), file.size)
	}
	return codec.AppendBytes(data, m.revocations)
}

func (r *Repository) readManifest(ctx context.Context, base baseBackup) (*baseManifest, error) {
	data, err := r.objects.ReadObject(ctx, base.getName())
	if err != nil {
		return nil, err
	}
	reader, manifest := codec.NewReader(data), &baseManifest{}
	reader.ReadVersion("base backup", baseVersion)
	inventory := reader.ReadBytes()
	for id := range manifest.activeSegments {
		manifest.activeSegments[id] = storedFile{reader.ReadString(), reader.ReadInt()}
	}
	manifest.revocations = reader.ReadBytes()
	if err = reader.Finish(); err == nil {
		manifest.inventory, err = catchup.ReadInventory(codec.NewReader(inventory))
	}
	if err != nil {
		return nil, fmt.Errorf("archive object %s: %w", base.getName(), err)
	}
	return manifest, nil
}

func (r *Repository) listFiles(manifest *baseManifest) (files []storedFile) {
	for _, descriptor := range manifest.inventory.Manifest.State.ListFiles() {
		files = append(files, r.getStateFile(descriptor))
	}
	return append(files, manifest.activeSegments[:]...)
}

// uploadStateFiles uploads the state files of snapshot that the archive lacks. A file that an earlier base backup has
// stored gets a duplicate, so that no single object is needed by two base backups.
func (r *Repository) uploadStateFiles(ctx context.Context, snapshot *storage.Snapshot, corruptNames []string) error {
	descriptors := snapshot.Manifest.State.ListFiles()
	var files []storedFile
	for _, descriptor := range descriptors {
		file := r.getStateFile(descriptor)
		files = append(files, file, file.getDuplicate())
	}
	parts, err := r.listParts(ctx)
	if err != nil {
		return err
	}
	// Every later base backup would share a corrupt part.
	names := slices.DeleteFunc(listPartNames(files...), func(name string) bool { return !parts.containsName(name) })
	sampledNames, err := r.listCorruptObjects(ctx, names, maxSampleBytes)
	if err != nil {
		return err
	}
	corruptNames = slices.Concat(corruptNames, sampledNames)
	isCorrupt := func(name string) bool { return slices.Contains(corruptNames, name) }
	for index, file := range files {
		isRequired := index%2 == 0 || slices.ContainsFunc(listPartNames(files[index-1]), parts.containsName)
		if isRequired && !parts.containsFiles(file) || slices.ContainsFunc(listPartNames(file), isCorrupt) {
			descriptor := descriptors[index/2]
			copyFile := func(output io.Writer) error { return snapshot.CopyStateFile(descriptor, output) }
			if _, err := r.uploadFile(ctx, file.id, copyFile); err != nil {
				return fmt.Errorf("state file %s: %w", descriptor.GetName(), err)
			}
		}
	}
	return nil
}

// uploadBase stores the chains of source, and then manifest, whose active segments it sets.
func (r *Repository) uploadBase(
	ctx context.Context, base baseBackup, source catchup.Source, manifest *baseManifest,
) error {
	for _, id := range storage.ChainIDs {
		err := source.UseStorage(ctx, func(ctx context.Context, opened *storage.Storage) (err error) {
			manifest.activeSegments[id], err = r.uploadChain(ctx, id, opened.GetChain(id), manifest.inventory.Segments[id])
			return err
		})
		if err != nil {
			// No retry reuses these parts. Pruning deletes them if this fails.
			_ = r.deleteObjects(ctx, listPartNames(manifest.activeSegments[:]...))
			return fmt.Errorf("%s chain: %w", id, err)
		}
	}
	return r.writeObject(ctx, base.getName(), manifest.encode())
}

// uploadChain archives the local ones among the sealed segments, and returns a copy of the segment after them.
func (r *Repository) uploadChain(
	ctx context.Context, id storage.ChainID, source *chain.Chain, sealed []storage.SegmentSize,
) (storedFile, error) {
	for _, segment := range sealed {
		if segment.Size == 0 {
			continue
		}
		// The check reports a damaged segment as missing, and pruning keeps an earlier base that can rebuild it.
		if _, err := r.uploadSegment(ctx, id, source, segment.Segment, false); err != nil {
			return storedFile{}, fmt.Errorf("segment %d: %w", segment.Number, err)
		}
	}
	return r.uploadFile(ctx, rand.Text(), func(output io.Writer) error {
		return source.CheckSegment(ctx, uint64(len(sealed)), output)
	})
}

// ignoreCorruption returns nil for the error of a missing or corrupt object or file.
func ignoreCorruption(err error) error {
	if errors.Is(err, storage.ErrDamaged) {
		return nil
	}
	return err
}
