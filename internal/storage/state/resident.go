package state

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/nerova-freight/ledger/internal/storage/lsm"
	"github.com/nerova-freight/ledger/internal/storage/rowtable"
)

// residentRows holds the rows of one key prefix, and has at least their keys in memory.
type residentRows struct {
	*rowtable.Store
	prefix []byte
	layout rowtable.Layout
	// expectedKeys collects the keys for the next call of rowtable.Table.Prefetch.
	expectedKeys []byte
}

// KeepResident moves the keys that consist of prefix and layout.KeyBytes bytes to a rowtable.Table, and loads it. It
// must be called before any such key is used, each time that the store is opened.
//
// The value of such a key must be a row that starts with those bytes, and it cannot be deleted. Iterators do not show
// these rows; see View.VisitResidentRows. Each Flush must commit before the next begins.
func (s *Store) KeepResident(prefix []byte, layout rowtable.Layout) error {
	version := s.tree.AcquireVersion()
	defer version.Release()
	names := listResidentFiles(version.Manifest, s.laneIndex)
	rows, err := rowtable.OpenStore(layout, s.residentBytes, names, newRowFileOpener(version, s.laneIndex))
	if err == nil {
		s.resident = &residentRows{Store: rows, prefix: bytes.Clone(prefix), layout: layout}
	}
	return err
}

// GetResidentTable returns the table of KeepResident, or nil.
func (s *Store) GetResidentTable() *rowtable.Table {
	if s.resident == nil {
		return nil
	}
	return s.resident.Table
}

func listResidentFiles(manifest *lsm.Manifest, laneIndex int) []string {
	return slices.DeleteFunc(manifest.ListAttachments(laneIndex), func(name string) bool { return !isResidentFile(name) })
}

func newRowFileOpener(version *lsm.Version, laneIndex int) rowtable.OpenFileFunc {
	return func(name string) (rowtable.File, error) { return version.OpenAttachment(laneIndex, name) }
}

func isResidentFile(name string) bool { return strings.HasSuffix(name, rowtable.FileSuffix) }

// findRowKey returns the key in the table for the store key, or nil if that is not resident. r may be nil.
func (r *residentRows) findRowKey(key []byte) []byte {
	if r == nil || len(key) != len(r.prefix)+r.layout.KeyBytes || !bytes.HasPrefix(key, r.prefix) {
		return nil
	}
	return key[len(r.prefix):]
}

func (s *Store) writeResidentRow(rowKey, row []byte) {
	if len(row) != s.resident.layout.RowBytes || !bytes.HasPrefix(row, rowKey) {
		_ = s.tree.SetError(fmt.Errorf("resident row %x has %d bytes, expected %d that start with its key",
			rowKey, len(row), s.resident.layout.RowBytes))
		return
	}
	if err := s.resident.Put(row); err != nil {
		_ = s.tree.SetError(err)
	}
}

// beginResidentFlush returns the attachments that hold the resident rows. A store that has not loaded them keeps
// their files.
func (s *Store) beginResidentFlush() (flush *rowtable.Flush, attachments []Attachment) {
	flush = &rowtable.Flush{FileNames: listResidentFiles(s.tree.GetManifest(), s.laneIndex)}
	if s.resident != nil {
		flush = s.resident.BeginFlush()
	}
	for _, name := range flush.FileNames {
		attachments = append(attachments, Attachment{Name: name})
	}
	if flush.HasNewFile() {
		attachments[len(attachments)-1].Write = flush.WriteFile
	}
	return flush, attachments
}

// confirmResidentFlush follows the commit of flush.
func (s *Store) confirmResidentFlush(flush *rowtable.Flush) error {
	if s.resident == nil {
		return nil
	}
	version := s.tree.AcquireVersion()
	defer version.Release()
	if err := s.resident.ConfirmFlush(flush, newRowFileOpener(version, s.laneIndex)); err != nil {
		return s.tree.SetError(err)
	}
	return nil
}

// convertResidentError replaces rowtable.ErrClosed by ErrClosed.
func convertResidentError(err error) error {
	if errors.Is(err, rowtable.ErrClosed) {
		return ErrClosed
	}
	return err
}

// GetResidentRows returns the view's snapshot of the table of KeepResident, or nil. Close releases it.
func (v *View) GetResidentRows() *rowtable.Snapshot { return v.residentSnapshot }

// VisitResidentRows calls visit with the store key and the value of each resident row, in the order of their
// insertion. Both are valid only during the call.
func (v *View) VisitResidentRows(visit func(key, value []byte)) (err error) {
	if v.resident == nil {
		return nil
	}
	layout, key := v.resident.layout, bytes.Clone(v.resident.prefix)
	var page []byte
	for pageIndex := range v.residentSnapshot.GetPageCount() {
		if page, err = v.residentSnapshot.ReadPage(page[:0], pageIndex); err != nil {
			return convertResidentError(err)
		}
		for row := range slices.Chunk(page, layout.RowBytes) {
			key = append(key[:len(v.resident.prefix)], row[:layout.KeyBytes]...)
			visit(key, row)
		}
	}
	return nil
}

func (v *View) getResidentRow(rowKey []byte) (value []byte, found bool, err error) {
	value, rowIndex, err := v.residentSnapshot.Get(nil, rowKey)
	if err != nil {
		return nil, false, convertResidentError(err)
	}
	return value, rowIndex >= 0, nil
}
