package viewlog

import (
	"encoding/binary"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/view"
)

// The first bytes of the store keys. Only the heads and the image row are shared state.
const (
	// stateKeyspace is execution.RateLimitKeyPrefix. stateKeyTag follows it in the key of the image row, and a log's ID in
	// two big-endian bytes follows that in the key of its head.
	stateKeyspace, stateKeyTag = 'l', 3
	// PageKeyspace holds the pages and the gaps that the shared lane writes.
	PageKeyspace = 'v'
	// FilledKeyspace holds the pages of those gaps, and the progress of FillGaps. No lane writes it.
	FilledKeyspace = 'i'
	// One of these follows either keyspace.
	pageTag, gapTag = 'p', 'g'
)

// A page locates pageRecordCount consecutive records of a log. It is written once, when it is full. Its key ends with
// the log's ID and its number, and its value is the list of the roots of the subtrees from pageLevel on that end with
// it, and then its locations.
const (
	pageLevel       = 5
	pageRecordCount = 1 << pageLevel
)

func appendHeadKey(buffer []byte, id consortium.MemberID) []byte {
	return binary.BigEndian.AppendUint16(append(buffer, stateKeyspace, stateKeyTag), uint16(id))
}

func appendPageKey(buffer []byte, keyspace byte, id consortium.MemberID, number uint64) []byte {
	buffer = binary.BigEndian.AppendUint16(append(buffer, keyspace, pageTag), uint16(id))
	return binary.BigEndian.AppendUint64(buffer, number)
}

// location says where the shared chain has a record.
type location struct {
	index uint64
	// isBatch is set for the record of the batch at batchOffset in the slot header at index.
	isBatch     bool
	batchOffset int
}

// appendLocation appends twice the distance from previousIndex, plus 1 if a batch offset follows.
func appendLocation(buffer []byte, next location, previousIndex uint64) []byte {
	if next.isBatch {
		return codec.AppendCount(codec.AppendUint(buffer, (next.index-previousIndex)<<1|1), next.batchOffset)
	}
	return codec.AppendUint(buffer, (next.index-previousIndex)<<1)
}

// decodeLocations decodes those of one page.
func decodeLocations(data []byte) (locations []location) {
	var index uint64
	for reader := codec.NewReader(data); reader.Len() > 0 && reader.Err() == nil; {
		distance := reader.ReadUint()
		index += distance >> 1
		next := location{index: index, isBatch: distance&1 == 1}
		if next.isBatch {
			next.batchOffset = int(reader.ReadUint())
		}
		locations = append(locations, next)
	}
	return locations
}

// head is the end of one log. Its row holds name, edge and locations.
type head struct {
	// name is empty for the public log, and for an ID without a log.
	name string
	edge view.Edge
	// locations are those of the records after the last page. lastIndex is that of the last of them, or 0.
	locations []byte
	lastIndex uint64
	// batchEnd is at least the size of the log after its last batch record.
	batchEnd uint64
}

func appendHead(buffer []byte, encoded *head) []byte {
	return append(view.AppendEdge(codec.AppendString(buffer, encoded.name), encoded.edge), encoded.locations...)
}

// decodeHead copies from row.
func decodeHead(row []byte) (head, error) {
	reader := codec.NewReader(row)
	decoded := head{name: reader.ReadString(), edge: view.ReadEdge(reader)}
	decoded.locations, decoded.batchEnd = append(decoded.locations, reader.ReadRest()...), decoded.edge.Size
	if locations := decodeLocations(decoded.locations); len(locations) > 0 {
		decoded.lastIndex = locations[len(locations)-1].index
	}
	return decoded, reader.Finish()
}

// addRecord appends a record. If that fills a page, it returns the page's value.
func (h *head) addRecord(at location, leaf view.Hash) (page []byte) {
	h.locations, h.lastIndex = appendLocation(h.locations, at, h.lastIndex), at.index
	if at.isBatch {
		h.batchEnd = h.edge.Size + 1
	}
	if (h.edge.Size+1)%pageRecordCount != 0 {
		h.edge.AppendSubtree(0, leaf, nil)
		return nil
	}
	page = append(make([]byte, 0, 1+2*len(leaf)+len(h.locations)), 0)
	h.edge.AppendSubtree(0, leaf, func(level int, hash view.Hash) {
		if level >= pageLevel {
			page = append(page, hash[:]...)
			page[0]++
		}
	})
	page = append(page, h.locations...)
	h.locations, h.lastIndex = h.locations[:0], 0
	return page
}

// page is a decoded row of that name. The records after the last one form a page without hashes.
type page struct {
	// hashes starts with the subtree of pageLevel.
	hashes    []view.Hash
	locations []location
}

func decodePage(row []byte) (page, error) {
	reader := codec.NewReader(row)
	hashes := codec.ReadList(reader, 64, func(reader *codec.Reader) (hash view.Hash) {
		reader.ReadInto(hash[:])
		return hash
	})
	locations := decodeLocations(reader.ReadRest())
	if len(locations) != pageRecordCount {
		reader.Fail("page has %d records, expected %d", len(locations), pageRecordCount)
	}
	return page{hashes, locations}, reader.Finish()
}
