package importer

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"unsafe"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/internal/importer/reconciler"
)

const (
	// A page of firstIndexFormat has a subset of the fields of indexFormat.
	firstIndexFormat = 1
	indexFormat      = 2
	// pageEntryCount is the number of entries on each page of an index but the last.
	pageEntryCount = 16
	// maxFactCount is the number of facts above which a container takes no further file, because each import reads and
	// resolves them all. maxFullPageCount leaves room for the last file and for decisions.
	maxFactCount     = 10_000
	maxFullPageCount = (maxFactCount + 2*MaxContainerRowCount) / pageEntryCount
	// indexMemoryFactor is the ratio of an index's memory to its encoded size.
	indexMemoryFactor = 4
	// minEntryMemoryBytes is the memory of an entry without any text, and of its stored copy.
	minEntryMemoryBytes = 2 * int(unsafe.Sizeof(reconciler.Entry{}))
)

// indexPage is a record with some of a container's entries. Page 0 is the head: it has the newest entries and the other
// fields, and every write expects its version, which serializes concurrent imports. Pages 1 and up have the older
// entries in order, and are written only when one of those changes.
type indexPage struct {
	Format int `json:"format"`
	// Sequence is that of the container's last import or decision.
	Sequence      int                   `json:"sequence,omitempty"`
	FullPageCount int                   `json:"full_page_count,omitempty"`
	Pending       *reconciler.Operation `json:"pending,omitempty"`
	Entries       pageEntries           `json:"entries"`
	// NextLegacyID, unless empty, is the first move record that the unfinished conversion has not reached.
	NextLegacyID string `json:"next_legacy_id,omitempty"`
}

// pageEntries holds at most pageEntryCount entries.
type pageEntries []*reconciler.Entry

// UnmarshalJSON refuses further entries without decoding them, since an entry can be 300 times its encoded size.
func (p *pageEntries) UnmarshalJSON(data []byte) error {
	decoder := json.NewDecoder(bytes.NewReader(data))
	if start, err := decoder.Token(); err != nil || start != nil && start != json.Delim('[') {
		return errors.New("the entries of a page are no list")
	}
	for *p = nil; decoder.More(); {
		var entry *reconciler.Entry
		if decoder.Decode(&entry) != nil || entry == nil || len(*p) == pageEntryCount {
			return fmt.Errorf("a page has an invalid entry, or over %d entries", pageEntryCount)
		}
		*p = append(*p, entry)
	}
	return nil
}

func encodePage(page indexPage) []byte {
	page.Format = indexFormat
	return encodeJSON(&page)
}

// containerIndex is the state of a container's imports.
type containerIndex struct {
	number       string
	sequence     int
	pending      *reconciler.Operation
	entries      []*reconciler.Entry
	nextLegacyID string

	// version is that of the head, or 0. storedPending and storedEntries are what its pages hold.
	version       uint64
	storedPending *reconciler.Operation
	storedEntries []reconciler.Entry
	// isListed means that the container's record under WaitingPrefix exists.
	isListed    bool
	memoryBytes int
}

func getPageKey(container string, pageNumber int) string {
	return IndexPrefix + container + "/" + strconv.Itoa(pageNumber)
}

func (i *containerIndex) getWaitingKey() string { return WaitingPrefix + i.number + "/index" }

func (r reader) readIndex(number string) (*containerIndex, error) {
	index := &containerIndex{number: number}
	readPage := func(pageNumber int) (page indexPage, record records.Record, err error) {
		record, err = r.Query.GetRecord(getPageKey(number, pageNumber))
		if err == nil && (record.Version != 0 || pageNumber > 0) {
			err = decodeRecord(record.Key, record.Value, &page, &page.Format, firstIndexFormat, indexFormat)
		}
		if err == nil && record.Version != 0 {
			err = r.checkPageOrigin(number, record, &page)
		}
		pageBytes := max(indexMemoryFactor*len(record.Value), minEntryMemoryBytes*len(page.Entries))
		if index.memoryBytes += pageBytes; err == nil {
			err = r.recordMemory.addBytes(pageBytes)
		}
		return page, record, err
	}
	head, headRecord, err := readPage(0)
	if err == nil && head.FullPageCount > maxFullPageCount {
		err = containerError{fmt.Errorf("record %s lists %d pages, limit %d",
			getPageKey(number, 0), head.FullPageCount, maxFullPageCount)}
	}
	for pageNumber := 1; pageNumber <= head.FullPageCount && err == nil; pageNumber++ {
		var page indexPage
		page, _, err = readPage(pageNumber)
		index.entries = append(index.entries, page.Entries...)
	}
	index.sequence, index.pending, index.entries = head.Sequence, head.Pending, append(index.entries, head.Entries...)
	waitingVersion, waitingErr := r.Query.GetRecordVersion(index.getWaitingKey())
	if err := cmp.Or(err, waitingErr); err != nil {
		return nil, err
	}
	if head.Pending != nil && (head.Pending.Arguments == nil || index.findEntry(head.Pending.Fact) == nil) {
		return nil, newRecordError(getPageKey(number, 0))
	}
	index.markStored(headRecord.Version)
	index.isListed, index.nextLegacyID = waitingVersion != 0, head.NextLegacyID
	return index, nil
}

// checkPageOrigin refuses page, the value of record, if it has a fact of another container than number. If the record
// precedes release 0.4.0, it removes what would run without a fact's authentic record.
func (r reader) checkPageOrigin(number string, record records.Record, page *indexPage) error {
	needsOrigin := page.Pending != nil
	for _, entry := range page.Entries {
		if !strings.HasPrefix(entry.Fact.ID, number+"/") {
			return newRecordError(record.Key)
		}
		needsOrigin = needsOrigin || entry.Fact.Legacy != ""
	}
	if !needsOrigin {
		return nil
	}
	isAuthentic, err := isAuthenticRecord(r.Source, record)
	if !isAuthentic {
		page.Pending = nil
		for _, entry := range page.Entries {
			entry.Fact.Legacy = ""
		}
	}
	return err
}

// findEntry returns the entry of the fact with id, or nil.
func (i *containerIndex) findEntry(id string) *reconciler.Entry {
	for _, entry := range slices.Backward(i.entries) {
		if entry.Fact.ID == id {
			return entry
		}
	}
	return nil
}

func (i *containerIndex) hasWaitingEntry() bool {
	return slices.ContainsFunc(i.entries, func(entry *reconciler.Entry) bool {
		return entry.Progress == reconciler.ProgressWaiting
	})
}

// markStored records that the index is stored as it is, with the head at version.
func (i *containerIndex) markStored(version uint64) {
	i.version, i.storedPending, i.storedEntries, i.isListed = version, i.pending, i.storedEntries[:0], i.hasWaitingEntry()
	for _, entry := range i.entries {
		i.storedEntries = append(i.storedEntries, *entry)
	}
}

// hasChangedEntries reports whether the entries from start to end differ from the stored ones.
func (i *containerIndex) hasChangedEntries(start, end int) bool {
	return end > len(i.storedEntries) || !slices.EqualFunc(i.entries[start:end], i.storedEntries[start:end],
		func(entry *reconciler.Entry, stored reconciler.Entry) bool { return *entry == stored })
}

// listChangedPages returns the numbers of the pages, other than the head, that must be written.
func (i *containerIndex) listChangedPages() (pageNumbers []int) {
	for end := pageEntryCount; end < len(i.entries); end += pageEntryCount {
		if end >= len(i.storedEntries) || i.hasChangedEntries(end-pageEntryCount, end) {
			pageNumbers = append(pageNumbers, end/pageEntryCount)
		}
	}
	return pageNumbers
}

// completeUpdate adds the writes that store the index to update, the head last. It returns nil if nothing has
// changed.
func (i *containerIndex) completeUpdate(update *nerovav1.Update) *nerovav1.Update {
	switch isWaiting := i.hasWaitingEntry(); {
	case isWaiting && !i.isListed:
		update.Puts = append(update.Puts,
			&nerovav1.Put{Key: i.getWaitingKey(), Value: fmt.Appendf(nil, `{"format":%d}`, moveFormat)})
	case !isWaiting && i.isListed:
		update.Deletes = append(update.Deletes, &nerovav1.Delete{Key: i.getWaitingKey()})
	}
	if len(update.Puts)+len(update.Deletes) == 0 && i.pending == i.storedPending &&
		!i.hasChangedEntries(0, len(i.entries)) {
		return nil
	}
	for _, number := range i.listChangedPages() {
		page := indexPage{Entries: i.entries[(number-1)*pageEntryCount:][:pageEntryCount]}
		update.Puts = append(update.Puts, &nerovav1.Put{Key: getPageKey(i.number, number), Value: encodePage(page)})
	}
	update.Puts = append(update.Puts, i.newHeadPut())
	return update
}

func (i *containerIndex) newHeadPut() *nerovav1.Put {
	fullPageCount := (len(i.entries) - 1) / pageEntryCount
	head := indexPage{
		Sequence: i.sequence, FullPageCount: fullPageCount, Pending: i.pending,
		Entries: i.entries[fullPageCount*pageEntryCount:], NextLegacyID: i.nextLegacyID,
	}
	return &nerovav1.Put{Key: getPageKey(i.number, 0), Value: encodePage(head), ExpectedVersion: new(i.version)}
}
