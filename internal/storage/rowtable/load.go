package rowtable

import (
	"runtime"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

// OpenStore loads the table of the flush whose FileNames are names. It keeps up to residentBytes of rows in memory, and
// reads the others from the files.
func OpenStore(layout Layout, residentBytes int64, names []string, openFile OpenFileFunc) (*Store, error) {
	files, err := OpenFileSet(layout, names, openFile)
	if err != nil {
		return nil, err
	}
	store := &Store{Table: newTable(layout, residentBytes)}
	store.growRows(files.rowCount)
	pageFiles := map[*indexedFile]*pageFile{}
	for _, file := range files.files {
		pageFiles[file] = &pageFile{File: file.File, name: file.getName(), referenceCount: 1}
		store.files, store.pageFiles = append(store.files, file.fileInfo), append(store.pageFiles, pageFiles[file])
	}
	if err := files.readWithRepair(func() error { return store.loadChunks(files, pageFiles) }); err != nil {
		store.Close()
		return nil, err
	}
	if len(store.pagedChunks) == 0 {
		store.releaseFiles(nil)
	}
	store.buildIndex()
	return store, nil
}

func (t *Table) getChunkCount() int { return len(t.chunks) + len(t.pagedChunks) }

func (t *Table) getLoadWorkerCount() int {
	return max(1, min(runtime.GOMAXPROCS(0), 8, t.getChunkCount()))
}

// loadChunks copies the rows of files into the table, without indexing them.
func (t *Table) loadChunks(files *FileSet, pageFiles map[*indexedFile]*pageFile) error {
	var group errgroup.Group
	var startedCount atomic.Int64
	for range t.getLoadWorkerCount() {
		group.Go(func() (err error) {
			loader := chunkLoader{Table: t, files: files, pageFiles: pageFiles}
			defer func() { loader.pagedRows.release() }()
			for err == nil {
				chunkIndex := int(startedCount.Add(1) - 1)
				if chunkIndex >= t.getChunkCount() {
					break
				}
				err = loader.loadChunk(chunkIndex)
			}
			return err
		})
	}
	return group.Wait()
}

// chunkLoader is the state of one goroutine of loadChunks.
type chunkLoader struct {
	*Table
	files     *FileSet
	pageFiles map[*indexedFile]*pageFile
	// pagedRows holds all rows of the paged chunk that is being loaded.
	pagedRows region
	buffer    []byte
}

func (l *chunkLoader) loadChunk(chunkIndex int) error {
	rowBytes, keyBytes, pageBytes := l.layout.RowBytes, l.layout.KeyBytes, PageRowCount*l.layout.RowBytes
	start, end := chunkIndex*chunkPageCount, min((chunkIndex+1)*chunkPageCount, len(l.pages))
	if chunkIndex < len(l.chunks) {
		return l.files.visitGroups(&l.buffer, start, end, func(_ *indexedFile, next rowGroup) {
			next.copyTo(l.chunks[chunkIndex][(next.pageIndex-start)*pageBytes:], rowBytes)
		})
	}
	if l.pagedRows == nil {
		l.pagedRows = allocateRegion(chunkRowCount * rowBytes)
	}
	target := l.pagedChunks[chunkIndex-len(l.chunks)]
	clear(target.pages[:])
	err := l.files.visitGroups(&l.buffer, start, end, func(file *indexedFile, next rowGroup) {
		next.copyTo(l.pagedRows[(next.pageIndex-start)*pageBytes:], rowBytes)
		page := &target.pages[next.pageIndex-start]
		if page.cachedMask |= next.mask; next.mask == getPageMask(int(file.rowCount), next.pageIndex) {
			page.location, page.cachedMask = l.newPageLocation(l.pageFiles[file], next.offset, next.rows), 0
		}
	})
	for offset := range end - start {
		page, rows := &target.pages[offset], l.pagedRows[offset*pageBytes:][:pageBytes]
		page.cacheRows(rows, page.cachedMask, rowBytes)
		for rowOffset := range PageRowCount {
			copy(target.keys[(offset*PageRowCount+rowOffset)*keyBytes:][:keyBytes], rows[rowOffset*rowBytes:])
		}
	}
	return err
}
