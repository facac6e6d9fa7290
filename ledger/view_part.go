package ledger

import (
	"iter"
	"math"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consortium"
)

// PublicLogID stands for the public log in an audience. No member has this ID.
const PublicLogID consortium.MemberID = 0

// ViewPart ends the entry of a shared transaction that a view member receives. It holds the list of the audience's
// IDs, the list of the indexes of the referenced entries, both ascending, and then Rows up to its end.
type ViewPart []byte

// AppendViewPart appends the two lists. The caller appends the rows with AppendRow.
func AppendViewPart(buffer []byte, audience []consortium.MemberID, references []uint64) ViewPart {
	buffer = codec.AppendCount(buffer, len(audience))
	for _, id := range audience {
		buffer = codec.AppendUint(buffer, uint64(id))
	}
	return codec.AppendList(buffer, references, codec.AppendUint)
}

func visitNumbers(reader *codec.Reader, yield func(uint64) bool) {
	for count := reader.ReadCount(math.MaxInt32); count > 0 && yield(reader.ReadUint()); count-- {
	}
}

func skipNumbers(reader *codec.Reader) { visitNumbers(reader, func(uint64) bool { return true }) }

// VisitAudience yields the ID of each log that holds the entry.
func (p ViewPart) VisitAudience(yield func(consortium.MemberID) bool) {
	if len(p) > 0 {
		visitNumbers(codec.NewReader(p), func(id uint64) bool { return yield(consortium.MemberID(id)) })
	}
}

// IsInLog reports whether the log with id holds the entry.
func (p ViewPart) IsInLog(id consortium.MemberID) bool {
	for listed := range p.VisitAudience {
		if listed == id {
			return true
		}
	}
	return false
}

// VisitReferences yields the index of each earlier entry that the audience may fetch.
func (p ViewPart) VisitReferences(yield func(index uint64) bool) {
	reader := codec.NewReader(p)
	skipNumbers(reader)
	visitNumbers(reader, yield)
}

// GetRows returns the rows as the transaction has left them. Their keys are those of the transaction's contract.
func (p ViewPart) GetRows() Rows {
	reader := codec.NewReader(p)
	skipNumbers(reader)
	skipNumbers(reader)
	return reader.ReadRest()
}

func readViewPart(reader *codec.Reader) ViewPart {
	part, audienceCount := ViewPart(reader.GetUnread()), 0
	visitNumbers(reader, func(id uint64) bool {
		if audienceCount++; id > uint64(^consortium.MemberID(0)) {
			reader.Fail("audience has member id %d, limit %d", id, ^consortium.MemberID(0))
		}
		return true
	})
	if audienceCount == 0 {
		reader.Fail("audience is empty")
	}
	skipNumbers(reader)
	readRows(reader)
	return part
}

// Row is a row of the shared state, or its absence.
type Row struct {
	Key, Value []byte
	Exists     bool
}

// Rows is a concatenation of the results of AppendRow.
type Rows []byte

// AppendRow appends the key, and then 0 for an absent row, or else the value after its length plus 1.
func AppendRow(buffer []byte, row Row) []byte {
	if buffer = codec.AppendBytes(buffer, row.Key); !row.Exists {
		return append(buffer, 0)
	}
	return append(codec.AppendCount(buffer, len(row.Value)+1), row.Value...)
}

func readRow(reader *codec.Reader) Row {
	row := Row{Key: reader.ReadBytes()}
	if length := reader.ReadSize(math.MaxInt32); length > 0 {
		row.Value, row.Exists = reader.ReadFixed(length-1), true
	}
	return row
}

// readRows reads rows up to the end of reader.
func readRows(reader *codec.Reader) Rows {
	rows := reader.GetUnread()
	for reader.Len() > 0 && reader.Err() == nil {
		readRow(reader)
	}
	return rows
}

// Iterate yields the rows in order.
func (r Rows) Iterate() iter.Seq[Row] {
	return func(yield func(Row) bool) {
		for reader := codec.NewReader(r); reader.Len() > 0; {
			if row := readRow(reader); reader.Err() != nil || !yield(row) {
				return
			}
		}
	}
}
