package cold

import (
	"fmt"
	"math"
	"slices"

	"github.com/nerova-freight/ledger/codec"
)

// Edit changes the Catalog with its sequence. The first edit only enables the cold tier.
type Edit struct {
	sequence uint64
	indexID  IndexID
	// end is that of an export. If it is 0, tables continue the merge that is due, or finish it if there are none.
	end    uint64
	tables []*Table
}

// String describes the edit, without any key.
func (e *Edit) String() string {
	var rowCount, byteCount int64
	for _, added := range e.tables {
		rowCount += int64(added.rowCount)
		byteCount += added.GetBytes()
	}
	name := [indexCount]string{"records", "record histories", "request ids"}[e.indexID]
	switch {
	case e.sequence == 0:
		return "start of the cold tier"
	case e.end > 0:
		return fmt.Sprintf("export of %s below entry %d: %d rows, %d bytes", name, e.end, rowCount, byteCount)
	}
	return fmt.Sprintf("merge of %s: %d rows, %d bytes", name, rowCount, byteCount)
}

// Encode returns the fields in order.
func (e *Edit) Encode() []byte {
	buffer := codec.AppendCount(codec.AppendUint(nil, e.sequence), int(e.indexID))
	return codec.AppendList(codec.AppendUint(buffer, e.end), e.tables, appendTable)
}

// DecodeEdit reverses Edit.Encode.
func DecodeEdit(data []byte) (*Edit, error) {
	reader := codec.NewReader(data)
	edit := &Edit{
		sequence: reader.ReadUint(), indexID: IndexID(reader.ReadSize(indexCount - 1)), end: reader.ReadUint(),
		tables: codec.ReadList(reader, math.MaxInt, readTable),
	}
	return edit, reader.Finish()
}

// ApplyEdit returns the catalog after edit. It ignores an edit of another catalog, such as a deposed leader's.
func (c *Catalog) ApplyEdit(edit *Edit) *Catalog {
	if edit.sequence != c.Sequence {
		return c
	}
	next := new(*c)
	next.Sequence++
	switch index := &next.Indexes[edit.indexID]; {
	case edit.end > 0:
		index.runs = append(slices.Clip(index.runs), run{start: index.End, tables: edit.tables})
		index.PurgeLimit, index.End = index.End, edit.end
	case index.findMerge() >= 0:
		index.advanceMerge(edit.tables)
	}
	return next
}

func (x *Index) advanceMerge(tables []*Table) {
	first := x.findMerge()
	x.runs = slices.Clone(x.runs)
	inputs := x.runs[first : first+mergedRunCount]
	if len(tables) == 0 {
		output := run{start: inputs[0].start, tier: inputs[0].tier + 1, tables: x.merged}
		x.runs, x.merged = slices.Replace(x.runs, first, first+mergedRunCount, output), nil
		return
	}
	for index := range inputs {
		inputs[index].tables = inputs[index].listTablesFrom(getEndKey(x.merged))
	}
	x.merged = slices.Concat(x.merged, tables)
}
