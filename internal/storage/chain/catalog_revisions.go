package chain

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerova-freight/ledger/internal/platform/durable"
	"github.com/nerova-freight/ledger/internal/storage/damage"
)

// The revisions file extends the catalog records that have revisedSegmentFlag, so the loss of either record is
// detected. It has a fixed-size record at each such segment's number, and holes in between.
//
//	4 revision number, 32 digest, 4 CRC-32C of the record and the segment's root
const (
	revisionsFileName   = "revisions"
	revisionRecordBytes = revisionBytes + 4
)

func encodeRevisionRecord(segment Segment) []byte {
	record := AppendRevision(nil, segment.Revision)
	return byteOrder.AppendUint32(record, computeChecksum(slices.Concat(record, segment.Root[:])))
}

// readRevisionRecord returns the revision that the revisions file has for segment.
func (f Files) readRevisionRecord(segment Segment) (Revision, error) {
	file, err := f.FS.Open(f.FS.PathJoin(f.Directory, revisionsFileName))
	if err != nil {
		return Revision{}, damage.ClassifyReadError(err)
	}
	defer file.Close()
	record := make([]byte, revisionRecordBytes)
	if err := damage.ReadAt(file, record, int64(segment.Number)*revisionRecordBytes); err != nil {
		return Revision{}, fmt.Errorf("revision record: %w", err)
	}
	if segment.Revision = decodeRevision(record); !slices.Equal(record, encodeRevisionRecord(segment)) {
		return Revision{}, damage.Errorf("revision record checksum mismatch")
	}
	return segment.Revision, nil
}

// attachRevision completes the results of readCatalogRecord or searchCatalog.
func (f Files) attachRevision(segment Segment, err error) (Segment, error) {
	if err == nil && segment.Revision == unreadRevision {
		if segment.Revision, err = f.readRevisionRecord(segment); err != nil {
			segment = Segment{Number: segment.Number}
		}
	}
	return segment, err
}

// writeRevisionRecords durably stores the revision of each of segments that has one.
func (f Files) writeRevisionRecords(segments ...Segment) error {
	if !slices.ContainsFunc(segments, func(segment Segment) bool { return segment.Revision.Number > 0 }) {
		return nil
	}
	file, err := f.FS.OpenReadWrite(f.FS.PathJoin(f.Directory, revisionsFileName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	for _, segment := range segments {
		if err == nil && segment.Revision.Number > 0 {
			_, err = file.WriteAt(encodeRevisionRecord(segment), int64(segment.Number)*revisionRecordBytes)
		}
	}
	return errors.Join(err, file.SyncData(), file.Close(), durable.SyncDirectory(f.FS, f.Directory))
}

// replaceCatalogRecord durably replaces the record of a sealed segment. No concurrent lookup reads a partial one.
func (c *Chain) replaceCatalogRecord(segment Segment) error {
	c.recordMutex.Lock()
	err := c.useCatalog(func(catalog vfs.File) error {
		if err := c.getFiles().writeRevisionRecords(segment); err != nil {
			return err
		}
		return writeCatalogRecord(catalog, segment)
	})
	c.recordMutex.Unlock()
	if err != nil {
		return err
	}
	return c.syncCatalog()
}

// lookUpSegment returns the record that find selects, with its revision.
func (c *Chain) lookUpSegment(find func(catalog vfs.File) (Segment, error)) (segment Segment, err error) {
	read := func(catalog vfs.File) (err error) {
		segment, err = c.getFiles().attachRevision(find(catalog))
		return err
	}
	if err = c.useCatalog(read); errors.Is(err, ErrDamaged) { // Only this case waits for the syncs of a replacement.
		c.recordMutex.Lock()
		defer c.recordMutex.Unlock()
		err = c.useCatalog(read)
	}
	return segment, err
}

// findSegment returns the one among the first sealedCount segments that holds index.
func (c *Chain) findSegment(sealedCount, index uint64) (Segment, error) {
	return c.lookUpSegment(func(catalog vfs.File) (Segment, error) { return searchCatalog(catalog, sealedCount, index) })
}
