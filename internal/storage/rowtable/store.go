package rowtable

import (
	"fmt"
	"io"
	"slices"

	"github.com/nerova-freight/ledger/internal/storage/damage"
)

// Each flush writes the changed rows, and also sweeps a range of whole pages, continuing where the last one ended.
// A file is obsolete once later files have swept every page, so no flush has to rewrite a large table.
const (
	// The sweep passes the table once for each targetObsoleteBytes of overwritten rows, which is what a restart reads
	// besides the table, and twice what the paged rows keep in memory. The two factors bound that amount in units of
	// the table's size.
	targetObsoleteBytes = 512 << 20
	minObsoleteFactor   = 0.25
	maxObsoleteFactor   = 4
	maxFlushesPerCycle  = 256
	minSweptPageCount   = 256

	// FileSuffix ends the name of each file.
	FileSuffix = ".rows"
	// fileNameFormat holds the fields of a fileInfo in order.
	fileNameFormat = "%d-%d-%d-%d" + FileSuffix
)

// ErrDamaged is wrapped by every error that is caused by missing or corrupt files.
var ErrDamaged = damage.ErrDamaged

// Store is a table with a durable copy in immutable files, which its caller keeps.
type Store struct {
	*Table
	// files are those of the last flush that began, oldest first.
	files []fileInfo
	// flushedMasks has a bit for each changed row of the last of files, unless that was loaded.
	flushedMasks []uint64
	// pageFiles are the open ones of files.
	pageFiles []*pageFile
}

type fileInfo struct {
	sequence uint64
	// rowCount is the table's size at the flush.
	rowCount uint64
	// cycle and page are where the next flush's sweep starts.
	cycle, page uint64
}

func (f fileInfo) getName() string {
	return fmt.Sprintf(fileNameFormat, f.sequence, f.rowCount, f.cycle, f.page)
}

func parseFileName(name string) (file fileInfo, err error) {
	_, err = fmt.Sscanf(name, fileNameFormat, &file.sequence, &file.rowCount, &file.cycle, &file.page)
	if err != nil || file.rowCount > MaxRowCount {
		return file, fmt.Errorf("%w: %q is not the name of a row file", ErrDamaged, name)
	}
	return file, nil
}

func (f fileInfo) isObsoleteAfter(later fileInfo) bool {
	return later.cycle > f.cycle+1 || later.cycle == f.cycle+1 && later.page >= f.page
}

// Close releases the memory and the files, and closes the snapshots.
func (s *Store) Close() {
	s.close()
	s.releaseFiles(nil)
}

// releaseFiles releases the pageFiles other than keptNames.
func (s *Store) releaseFiles(keptNames []string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.pageFiles = slices.DeleteFunc(s.pageFiles, func(file *pageFile) bool {
		isObsolete := !slices.Contains(keptNames, file.name)
		if isObsolete {
			file.release()
		}
		return isObsolete
	})
}

// Flush holds the rows written before BeginFlush.
type Flush struct {
	// FileNames lists the files that hold the table, oldest first. Other files are obsolete.
	FileNames []string

	file fileInfo
	// snapshot is nil if no row has changed.
	snapshot             *Snapshot
	changedMasks         []uint64
	sweepStart, sweepEnd int
	wholePages           []writtenPage
}

// BeginFlush captures the table without I/O. Each flush must be confirmed before the next begins.
func (s *Store) BeginFlush() *Flush {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	flush := &Flush{}
	if s.unflushedRowCount > 0 {
		flush.snapshot, flush.changedMasks = s.takeSnapshotLocked(), s.unflushedMasks
		flush.sweepStart, flush.sweepEnd = s.addFile()
		flush.file = s.files[len(s.files)-1]
		s.flushedMasks = s.unflushedMasks
		s.unflushedMasks, s.unflushedRowCount = make([]uint64, len(s.pages)), 0
	}
	for _, file := range s.files {
		flush.FileNames = append(flush.FileNames, file.getName())
	}
	return flush
}

// addFile appends the next file to s.files, drops those that it makes obsolete, and returns the pages that it sweeps.
func (s *Store) addFile() (sweepStart, sweepEnd int) {
	var last fileInfo
	if len(s.files) > 0 {
		last = s.files[len(s.files)-1]
	}
	// Appended rows make no earlier file redundant, so they need no sweep.
	overwrittenCount := s.unflushedRowCount - (s.rowCount - int(last.rowCount))
	sweptRowCount := computeSweptRowCount(overwrittenCount, int64(s.rowCount)*int64(s.layout.RowBytes))
	sweptCount := max(countPages(sweptRowCount), len(s.pages)/maxFlushesPerCycle, minSweptPageCount)
	sweepStart = int(last.page)
	sweepEnd = min(sweepStart+sweptCount, len(s.pages))
	next := fileInfo{sequence: last.sequence + 1, rowCount: uint64(s.rowCount), cycle: last.cycle, page: uint64(sweepEnd)}
	if sweepEnd == len(s.pages) {
		next.cycle, next.page = last.cycle+1, 0
	}
	s.files = append(slices.DeleteFunc(s.files, func(file fileInfo) bool { return file.isObsoleteAfter(next) }), next)
	return sweepStart, sweepEnd
}

// computeSweptRowCount returns the number of rows that a flush of overwrittenCount rows sweeps.
func computeSweptRowCount(overwrittenCount int, tableBytes int64) int {
	obsoleteFactor := min(max(targetObsoleteBytes/float64(tableBytes), minObsoleteFactor), maxObsoleteFactor)
	return int(float64(overwrittenCount) / obsoleteFactor)
}

// HasNewFile reports whether the last of FileNames is new, and needs WriteFile.
func (f *Flush) HasNewFile() bool { return f.snapshot != nil }

// WriteFile writes the content of the new file, once. It may run on another goroutine while writes continue.
func (f *Flush) WriteFile(writer io.Writer) (err error) {
	defer f.snapshot.Release()
	f.wholePages, err = f.snapshot.writeRows(writer, f.file, func(pageIndex int) uint64 {
		if pageIndex >= f.sweepStart && pageIndex < f.sweepEnd {
			return getPageMask(f.snapshot.rowCount, pageIndex)
		}
		return f.changedMasks[pageIndex]
	})
	return err
}

// ConfirmFlush is called once the new file of flush is durable. It frees the memory of the paged rows that can be read
// from there, and closes the obsolete files.
func (s *Store) ConfirmFlush(flush *Flush, openFile OpenFileFunc) error {
	if len(flush.wholePages) > 0 {
		opened, err := openFile(flush.file.getName())
		if err != nil {
			return err
		}
		file, page := &pageFile{File: opened, name: flush.file.getName(), referenceCount: 1}, s.acquirePageBuffer()
		defer s.pageBuffers.Put(page)
		for _, written := range flush.wholePages {
			written.location.file = file
			s.relocatePage(written, *page)
		}
		s.mutex.Lock()
		s.pageFiles = append(s.pageFiles, file)
		s.mutex.Unlock()
	}
	s.releaseFiles(flush.FileNames)
	return nil
}

// Delta is a file that turns the table of a committed flush into that of a later snapshot.
type Delta struct {
	snapshot *Snapshot
	file     fileInfo
	masks    []uint64
}

// CaptureDelta returns the difference between snapshot, which no write may have followed, and the flush whose FileNames
// are committedNames. That is the last flush that began, or the one before.
func (s *Store) CaptureDelta(snapshot *Snapshot, committedNames []string) *Delta {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delta := &Delta{snapshot: snapshot, masks: slices.Clone(s.unflushedMasks)}
	if len(s.files) > 0 {
		if delta.file = s.files[len(s.files)-1]; !slices.Contains(committedNames, delta.file.getName()) {
			for pageIndex, mask := range s.flushedMasks {
				delta.masks[pageIndex] |= mask
			}
		}
	}
	delta.file.sequence, delta.file.rowCount = delta.file.sequence+1, uint64(s.rowCount)
	return delta
}

// GetFileName returns the name that follows the committed ones in the argument of OpenFileSet.
func (d *Delta) GetFileName() string { return d.file.getName() }

// WriteFile writes the content of the file. The snapshot must be open.
func (d *Delta) WriteFile(writer io.Writer) error {
	_, err := d.snapshot.writeRows(writer, d.file, func(pageIndex int) uint64 { return d.masks[pageIndex] })
	return err
}
