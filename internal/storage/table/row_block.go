package table

// Block holds ascending rows in the form of an uncompressed row block.
type Block []byte

// TakeRow removes the first row, if there is one, and stores it in row, which must hold the previous one. The value
// aliases the block.
func (b *Block) TakeRow(row *Row) bool {
	if len(*b) == 0 {
		return false
	}
	sharedBytes, suffixBytes, valueField, rest := readRowHeader(*b)
	rowEnd := suffixBytes + max(valueField-1, 0)
	row.Key = append(row.Key[:sharedBytes], rest[:suffixBytes]...)
	row.Value, row.IsDeleted = rest[suffixBytes:rowEnd:rowEnd], valueField == 0
	*b = rest[rowEnd:]
	return true
}

// BlockWriter builds a Block. The zero value is empty.
type BlockWriter struct {
	Block   Block
	lastKey []byte
}

// AddRow copies row, whose key must exceed all earlier ones.
func (w *BlockWriter) AddRow(row Row) {
	w.Block = appendRow(w.Block, row, MeasureCommonPrefix(w.lastKey, row.Key, 0))
	w.lastKey = append(w.lastKey[:0], row.Key...)
}

// TakeBlock empties the writer. The block is valid until the next AddRow.
func (w *BlockWriter) TakeBlock() Block {
	block := w.Block
	w.Block, w.lastKey = block[:0], w.lastKey[:0]
	return block
}
