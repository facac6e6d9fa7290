package cold

import (
	"context"
	"encoding/hex"
	"errors"
	"math/rand/v2"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nerova-freight/ledger/internal/storage/damage"
)

const maxConcurrentDeletionCount = 8

var errUnlisted = damage.Errorf("the archive does not list the object")

// CollectGarbage deletes the objects that no head has needed since a cutoff: the inputs of merges, revised tables,
// earlier catalogs, and uploads that were never committed. getCutoff is given the time of the last upload, and returns
// a time by the same clock. CollectGarbage also reports the missing objects of the newest head as damaged.
func (m *Maintainer) CollectGarbage(
	ctx context.Context, getCutoff func(lastUploadTime time.Time) time.Time,
) (deletedCount int, _ error) {
	head := m.Store.GetHead()
	objects, isNeeded, err := m.Store.listObjects(ctx, head)
	if err != nil {
		return 0, err
	}
	horizon := findHorizon(objects, head.Sequence, getCutoff)
	if isKnown, err := m.addNamesAtHorizon(ctx, objects, head, horizon, isNeeded); !isKnown {
		return 0, err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentDeletionCount)
	for _, object := range objects {
		if sequence, isOwn := parseSequence(object.Name); isOwn && sequence <= horizon && !isNeeded[object.Name] {
			deletedCount++
			group.Go(func() error { return m.Store.options.Objects.DeleteObject(ctx, object.Name) })
		}
	}
	return deletedCount, group.Wait()
}

// addNamesAtHorizon adds the names in all catalogs with the sequence horizon or the next one, because the committed
// catalog at horizon may be lost, and an uncommitted one looks the same. If isKnown is false, no table is known to be
// unused until the horizon has moved.
func (m *Maintainer) addNamesAtHorizon(
	ctx context.Context, objects []ObjectInfo, head *Head, horizon uint64, names map[string]bool,
) (isKnown bool, _ error) {
	isKnown = head.Sequence <= horizon+1
	for _, object := range objects {
		id, isCatalog := parseCatalogName(object.Name)
		if !isCatalog || id.sequence < horizon || id.sequence > horizon+1 || id == head.catalogID {
			continue
		}
		if err := m.addNamesOfCatalog(ctx, id, names); isDamagedObject(err) {
			return false, nil
		} else if err != nil {
			return false, err
		}
		isKnown = true
	}
	return isKnown, nil
}

func (m *Maintainer) addNamesOfCatalog(ctx context.Context, id objectID, names map[string]bool) error {
	size, err := m.Store.options.Objects.GetSize(ctx, id.formatName(catalogSuffix))
	if err != nil {
		return m.Store.newReadError(id.formatName(catalogSuffix), err)
	}
	plaintext, err := m.Store.downloadCatalog(ctx, id, size)
	if err != nil {
		return err
	}
	earlier, err := decodeCatalog(plaintext)
	earlier.head = &Head{catalogID: id}
	earlier.addNames(names)
	return err
}

func (c *catalog) addNames(names map[string]bool) {
	names[c.head.getCatalogName()] = true
	for _, listed := range c.listTables() {
		names[listed.getName()] = true
	}
}

func parseCatalogName(name string) (id objectID, isCatalog bool) {
	id.sequence, _ = parseSequence(name)
	_, digits, _ := strings.Cut(strings.TrimSuffix(name, catalogSuffix), "-")
	random, _ := hex.DecodeString(digits)
	copy(id.random[:], random)
	return id, id.formatName(catalogSuffix) == name
}

// listObjects returns all objects, and the names of those of head. It fails if one of those is missing.
func (s *Store) listObjects(ctx context.Context, head *Head) (_ []ObjectInfo, names map[string]bool, _ error) {
	if head.catalogBytes == 0 {
		return nil, nil, nil
	}
	listed, err := s.loadCatalog(ctx, head)
	if err != nil {
		return nil, nil, err
	}
	objects, err := s.options.Objects.ListObjects(ctx)
	if err != nil {
		return nil, nil, err
	}
	names, isStored := map[string]bool{}, make(map[string]bool, len(objects))
	listed.addNames(names)
	for _, object := range objects {
		isStored[object.Name] = true
	}
	for name := range names {
		if !isStored[name] {
			err = s.newReadError(name, errUnlisted)
		}
	}
	return objects, names, err
}

// LacksObjects reports whether an object of the newest head is missing, so that it must be derived from the chains.
func (s *Store) LacksObjects(ctx context.Context) (bool, error) {
	_, _, err := s.listObjects(ctx, s.GetHead())
	if isDamagedObject(err) {
		return true, nil
	}
	return false, err
}

// findHorizon returns the last sequence, up to maxSequence, through which all objects precede the cutoff. Each later
// head needs only later objects, and those of the head with that sequence.
func findHorizon(objects []ObjectInfo, maxSequence uint64, getCutoff func(time.Time) time.Time) uint64 {
	var lastUploadTime time.Time
	for _, object := range objects {
		if object.UploadTime.After(lastUploadTime) {
			lastUploadTime = object.UploadTime
		}
	}
	horizon, cutoff := maxSequence, getCutoff(lastUploadTime)
	for _, object := range objects {
		if sequence, isOwn := parseSequence(object.Name); isOwn && sequence > 0 && !object.UploadTime.Before(cutoff) {
			horizon = min(horizon, sequence-1)
		}
	}
	return horizon
}

// CheckRandomTable verifies one table in the archive, and reports it if it is damaged.
func (m *Maintainer) CheckRandomTable(ctx context.Context) error {
	newest, err := m.Store.loadCatalog(ctx, m.Store.GetHead())
	if err != nil {
		return err
	}
	tables := newest.listTables()
	if len(tables) == 0 {
		return nil
	}
	return m.checkTable(ctx, tables[rand.IntN(len(tables))])
}

// checkTable decrypts every frame of the archive's copy of t.
func (m *Maintainer) checkTable(ctx context.Context, t *Table) error {
	content, err := m.Store.requestRange(ctx, t.getName(), 0, t.getBytes())
	if err != nil {
		return err
	}
	aead, job := m.Store.newCipher(t.objectID), m.Tree.GetBudget().NewJob()
	index, err := openFrame(aead, content[t.indexOffset:t.filterOffset], t.indexOffset)
	var frames []blockHandle
	if err == nil {
		frames, err = decodeBlockIndex(index, nil, nil)
	}
	for offset := t.filterOffset; offset < t.getBytes(); offset += filterFrameBytes {
		frames = append(frames, blockHandle{offset, filterFrameBytes})
	}
	for _, frame := range frames {
		_, frameErr := openFrame(aead, content[frame.offset:][:frame.length], frame.offset)
		err = errors.Join(err, frameErr)
		job.Yield(minShare)
	}
	if err != nil {
		return m.Store.newReadError(t.getName(), err)
	}
	return nil
}
