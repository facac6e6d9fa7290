package cold

import (
	"crypto/cipher"
	"encoding/binary"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerova-freight/ledger/internal/storage/damage"
)

// maxOpenFileCount summaries stay open, because opening one costs several times what reading a page does.
const maxOpenFileCount = 512

// openSummary is a slot of a direct-mapped cache.
type openSummary struct {
	mutex sync.RWMutex
	// file is nil in an empty slot.
	file    vfs.File
	tableID [16]byte
	cipher  cipher.AEAD
}

func (s *Store) findSlot(t *Table) *openSummary {
	return &s.openSummaries[binary.LittleEndian.Uint16(t.id[:])%maxOpenFileCount]
}

func (o *openSummary) holdsTable(t *Table) bool { return o.file != nil && o.tableID == t.id }

// readOpenFrame returns the plaintext of a frame in the summary file of t.
func (s *Store) readOpenFrame(t *Table, offset, length int64) ([]byte, error) {
	slot := s.findSlot(t)
	slot.mutex.RLock()
	if slot.holdsTable(t) {
		defer slot.mutex.RUnlock()
		return slot.readFrame(t, offset, length)
	}
	slot.mutex.RUnlock()
	file, err := s.FS.Open(s.getSummaryPath(t))
	if err != nil {
		return nil, err
	}
	slot.mutex.Lock()
	defer slot.mutex.Unlock()
	slot.replaceFileLocked(file)
	slot.tableID, slot.cipher = t.id, s.newCipher(t)
	return slot.readFrame(t, offset, length)
}

func (o *openSummary) readFrame(t *Table, offset, length int64) ([]byte, error) {
	frame := make([]byte, length)
	if err := damage.ReadAt(o.file, frame, offset-t.indexOffset); err != nil {
		return nil, err
	}
	return decryptFrame(o.cipher, t, frame, offset)
}

func (o *openSummary) replaceFileLocked(file vfs.File) {
	if o.file != nil {
		_ = o.file.Close() // It was only read.
	}
	o.file = file
}

func (o *openSummary) closeFile() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.replaceFileLocked(nil)
}

// CloseFiles closes the open summaries. A later read opens its file again.
func (s *Store) CloseFiles() {
	for index := range s.openSummaries {
		s.openSummaries[index].closeFile()
	}
}
