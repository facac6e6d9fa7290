package replica

import (
	"iter"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/ledger"
)

// SplitSharedRecords divides concatenated shared records into the selected requests and the others. others is records
// itself if none is selected, or if a record is malformed.
func SplitSharedRecords(records []byte, isSelected func(*Request) bool) (selected, others []byte) {
	reader := codec.NewReader(records)
	for start := 0; reader.Len() > 0; start = len(records) - reader.Len() {
		parsed := readRecord(reader, reader)
		if reader.Err() != nil {
			return nil, records
		}
		encoded := records[start : len(records)-reader.Len()]
		switch {
		case isSelected(&parsed.request):
			if selected == nil {
				others = records[:start:start]
			}
			selected = append(selected, encoded...)
		case selected != nil:
			others = append(others, encoded...)
		}
	}
	if selected == nil {
		return nil, records
	}
	return selected, others
}

// VisitSharedRecords yields each of the concatenated shared records, up to a malformed one, with its transaction list.
func VisitSharedRecords(records []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(record, body []byte) bool) {
		for reader := codec.NewReader(records); reader.Len() > 0; {
			unread := reader.GetUnread()
			parsed := readRecord(reader, reader)
			if reader.Err() != nil || !yield(unread[:len(unread)-reader.Len()], parsed.request.Body) {
				return
			}
		}
	}
}

// IsControl reports whether the request calls control contracts, and no others.
func (r *Request) IsControl() bool {
	for reader := codec.NewReader(r.Body); reader.Len() > 0; {
		if name, _ := ledger.ReadTransaction(reader); !contract.IsControlContract(string(name)) {
			return false
		}
	}
	return len(r.Body) > 0
}
