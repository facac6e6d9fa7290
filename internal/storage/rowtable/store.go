package rowtable

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerova-freight/ledger/internal/codec"
	"github.com/nerova-freight/ledger/internal/platform/durable"
	"github.com/nerova-freight/ledger/internal/storage/chain"
)

// Each flush writes the changed rows, and also sweeps a range of whole pages, continuing where the last one ended.
// A file is obsolete once later files have swept every page, so no flush has to rewrite a large table.
const (
	// sweptRowsPerChange keeps the files within about 1.5 times the table's size.
	sweptRowsPerChange = 2
	maxFlushesPerCycle = 256
	minSweptPageCount  = 256

	markVersion = 1
)

// ErrDamaged is wrapped by every error that is caused by missing or corrupt files.
var ErrDamaged = chain.ErrDamaged

// Store is a table with a durable copy in immutable files.
type Store struct {
	*Table
	fs        vfs.FS
	directory string
	// files are those of the last flush that began, oldest first.
	files []fileInfo
}

type fileInfo struct {
	sequence uint64
	// rowCount is the table's size at the flush.
	rowCount uint64
	// cycle and page are where the next flush's sweep starts.
	cycle, page uint64
}

func (f fileInfo) getName() string { return fmt.Sprintf("%012d.rows", f.sequence) }

func (f fileInfo) isObsoleteAfter(later fileInfo) bool {
	return later.cycle > f.cycle+1 || later.cycle == f.cycle+1 && later.page >= f.page
}

func appendFileInfo(buffer []byte, file fileInfo) []byte {
	buffer = codec.AppendUint(codec.AppendUint(buffer, file.sequence), file.rowCount)
	return codec.AppendUint(codec.AppendUint(buffer, file.cycle), file.page)
}

// encodeMark returns markVersion and the list of files.
func encodeMark(files []fileInfo) []byte {
	return codec.AppendList([]byte{markVersion}, files, appendFileInfo)
}

func decodeMark(mark []byte) ([]fileInfo, error) {
	if len(mark) == 0 {
		return nil, nil
	}
	reader := codec.NewReader(mark)
	reader.ReadVersion("row table mark", markVersion)
	files := codec.ReadList(reader, len(mark), func(r *codec.Reader) fileInfo {
		return fileInfo{sequence: r.ReadUint(), rowCount: r.ReadUint(), cycle: r.ReadUint(), page: r.ReadUint()}
	})
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("row table mark: %w", err)
	}
	return files, nil
}

// ListFiles returns the names of the files that OpenStore needs for mark.
func ListFiles(mark []byte) ([]string, error) {
	files, err := decodeMark(mark)
	return listNames(files), err
}

func listNames(files []fileInfo) (names []string) {
	for _, file := range files {
		names = append(names, file.getName())
	}
	return names
}

// OpenStore loads the table of the flush that has mark, or an empty one if mark is empty. It then deletes the other
// files in directory.
func OpenStore(fs vfs.FS, directory string, layout Layout, mark []byte) (*Store, error) {
	files, err := decodeMark(mark)
	if err != nil {
		return nil, err
	}
	if err := durable.CreateDirectory(fs, directory); err != nil {
		return nil, err
	}
	store := &Store{Table: New(layout), fs: fs, directory: directory, files: files}
	if err := store.loadFiles(); err != nil {
		store.Close()
		return nil, err
	}
	return store, nil
}

func (s *Store) loadFiles() error {
	for _, file := range s.files {
		if err := s.readFile(s.fs, s.getPath(file.getName()), file); err != nil {
			return err
		}
	}
	s.buildIndex()
	return s.removeFilesExcept(s.files)
}

func (s *Store) getPath(name string) string { return s.fs.PathJoin(s.directory, name) }

func (s *Store) removeFilesExcept(files []fileInfo) error {
	names, err := s.fs.List(s.directory)
	neededNames := listNames(files)
	for _, name := range names {
		if !slices.Contains(neededNames, name) {
			err = errors.Join(err, s.fs.Remove(s.getPath(name)))
		}
	}
	return err
}

// Flush makes the rows written before BeginFlush durable.
type Flush struct {
	// Mark identifies the flush. The caller stores it after Commit, and passes it to OpenStore.
	Mark []byte

	store *Store
	files []fileInfo
	// snapshot is nil if no row has changed.
	snapshot             *Snapshot
	changedMasks         []uint64
	sweepStart, sweepEnd int
}

// BeginFlush captures the table without I/O. Each flush must be committed and confirmed before the next begins.
func (s *Store) BeginFlush() *Flush {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	flush := &Flush{store: s}
	if s.unflushedRowCount > 0 {
		flush.snapshot, flush.changedMasks = s.takeSnapshotLocked(), s.unflushedMasks
		flush.sweepStart, flush.sweepEnd = s.addFile()
		s.unflushedMasks, s.unflushedRowCount = make([]uint64, len(s.pages)), 0
	}
	flush.Mark, flush.files = encodeMark(s.files), slices.Clone(s.files)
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
	sweptCount := max(countPages(sweptRowsPerChange*overwrittenCount), len(s.pages)/maxFlushesPerCycle, minSweptPageCount)
	sweepStart = int(last.page)
	sweepEnd = min(sweepStart+sweptCount, len(s.pages))
	next := fileInfo{sequence: last.sequence + 1, rowCount: uint64(s.rowCount), cycle: last.cycle, page: uint64(sweepEnd)}
	if sweepEnd == len(s.pages) {
		next.cycle, next.page = last.cycle+1, 0
	}
	s.files = append(slices.DeleteFunc(s.files, func(file fileInfo) bool { return file.isObsoleteAfter(next) }), next)
	return sweepStart, sweepEnd
}

// Commit writes and syncs the flush's file. It may run on another goroutine while writes continue.
func (f *Flush) Commit() error {
	if f.snapshot == nil {
		return nil
	}
	defer f.snapshot.Release()
	for pageIndex := f.sweepStart; pageIndex < f.sweepEnd; pageIndex++ {
		f.changedMasks[pageIndex] = f.snapshot.getPageMask(pageIndex)
	}
	file := f.files[len(f.files)-1]
	return durable.WriteFile(f.store.fs, f.store.getPath(file.getName()), func(writer io.Writer) error {
		return f.snapshot.writeRows(writer, file, f.changedMasks)
	})
}

// Confirm deletes the files that Mark does not need. Call it once Mark is durable.
func (f *Flush) Confirm() error { return f.store.removeFilesExcept(f.files) }
