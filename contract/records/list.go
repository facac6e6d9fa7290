package records

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/ledger"
)

const (
	// MaxPageBytes is the size of the entries that a page of ListRecords aims
	// for. It stops reading at twice this size.
	MaxPageBytes = 2 << 20
	// MaxSkippedCount is the number of deleted records after which a node ends a page, even an empty one.
	MaxSkippedCount = 16_384
	// sampleRecordCount records are read first, to estimate how many fit in a page.
	sampleRecordCount = 64
)

// ScanLimitError ends a Lister's Scan that has skipped too many deleted rows. The page then ends too.
type ScanLimitError struct {
	// LastKey is the last key that the scan has passed.
	LastKey string
}

func (e ScanLimitError) Error() string {
	return fmt.Sprintf("the scan has reached its limit of deleted rows at the key %q", e.LastKey)
}

// Lister lists records from a source that can read entries in parallel.
type Lister struct {
	Scan      contract.ScanFunc
	ReadEntry contract.EntryFunc
	// GetLineages, unless nil, covers the rows that Scan has visited.
	GetLineages func() ledger.Lineages
	// Prefetch, unless nil, is called with the ascending indexes that ReadEntry gets next. It need not
	// load more than limitBytes.
	Prefetch func(indexes []uint64, limitBytes int)
}

// ListRecords returns up to limit records whose keys start with prefix and are
// greater than the key after, in key order. next is the after argument that
// continues the list, and is empty on the last page. Any page can be empty.
func (l Lister) ListRecords(prefix, after string, limit int) (page []Record, next string, err error) {
	suffix, hasPrefix := strings.CutPrefix(after, prefix)
	if !hasPrefix {
		if after > prefix {
			return nil, "", nil
		}
		suffix = ""
	}
	reader := pageReader{Lister: l, limit: contract.ClampPageSize(limit), groupEnd: 1}
	var readErr error
	err = l.Scan.ScanPrefix(prefix, suffix, func(suffix, row []byte) bool {
		record := Record{Key: prefix + string(suffix)}
		if record.Key == after {
			return true
		}
		var stored StoredVersion
		if stored, _, readErr = decodeRow(row); readErr == nil {
			record.Version, record.Index = uint64(stored), stored.GetIndex()
			readErr = reader.addRecord(record)
		}
		return readErr == nil && !reader.hasNextPage
	})
	if limitErr, isLimited := errors.AsType[ScanLimitError](err); isLimited {
		next, err = limitErr.LastKey, nil
	}
	if err = cmp.Or(err, readErr); err == nil {
		err = reader.readGroup()
	}
	if err != nil {
		return nil, "", err
	}
	if reader.hasNextPage {
		next = reader.page[len(reader.page)-1].Key
	}
	return reader.page, next, nil
}

// pageReader reads the values of a page in groups: the first record, a sample,
// and then as many as are estimated to fit. It reads a group in version order,
// because adjacent entries share a compressed block and adjacent keys need not.
type pageReader struct {
	Lister
	limit int
	// page[:readCount] has its values. The group after it ends at groupEnd, and each Version there is a StoredVersion.
	page                []Record
	readCount, groupEnd int
	hasNextPage         bool

	// entry is the one read last, at entryIndex. byteCount sums the payloads and outputs read.
	entry      ledger.Entry
	entryIndex uint64
	byteCount  int
}

// addRecord appends a record without a value, or sets hasNextPage if the page is full.
func (r *pageReader) addRecord(record Record) error {
	if len(r.page) == r.groupEnd {
		if err := r.readGroup(); err != nil || r.hasNextPage {
			return err
		}
		r.groupEnd = min(r.limit, MaxPageBytes/(r.byteCount/r.readCount+1)+1)
		if r.readCount < sampleRecordCount {
			r.groupEnd = min(r.groupEnd, sampleRecordCount)
		}
		// A small last group would decode a block for each record.
		if r.hasNextPage = r.groupEnd <= r.readCount || r.byteCount >= MaxPageBytes*3/4; r.hasNextPage {
			return nil
		}
	}
	r.page = append(r.page, record)
	return nil
}

// readGroup reads the missing values. If they are far larger than estimated, it
// cuts the page before the first record that it has not read.
func (r *pageReader) readGroup() (err error) {
	indexes := make([]int, len(r.page)-r.readCount)
	for offset := range indexes {
		indexes[offset] = r.readCount + offset
	}
	slices.SortStableFunc(indexes,
		func(left, right int) int { return cmp.Compare(r.page[left].Index, r.page[right].Index) })
	if r.Prefetch != nil && len(indexes) > 1 {
		entryIndexes := make([]uint64, len(indexes))
		for offset, index := range indexes {
			entryIndexes[offset] = r.page[index].Index
		}
		r.Prefetch(slices.Compact(entryIndexes), MaxPageBytes)
	}
	var lineages ledger.Lineages
	if r.GetLineages != nil {
		lineages = r.GetLineages()
	}
	for offset, index := range indexes {
		record := &r.page[index]
		if r.byteCount >= 2*MaxPageBytes && record.Index != r.entryIndex {
			r.page, r.hasNextPage = r.page[:slices.Min(indexes[offset:])], true
			break
		}
		if *record, err = ReadRecord(r.readCachedEntry, lineages, record.Key, StoredVersion(record.Version)); err != nil {
			return err
		}
	}
	r.readCount = len(r.page)
	return nil
}

func (r *pageReader) readCachedEntry(index uint64) (ledger.Entry, error) {
	if index != r.entryIndex {
		entry, err := r.ReadEntry(index)
		if err != nil {
			return entry, err
		}
		r.entry, r.entryIndex = entry, index
		r.byteCount += len(entry.Transaction.Payload) + len(entry.Outcome.Output)
	}
	return r.entry, nil
}
