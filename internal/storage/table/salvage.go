package table

import "bytes"

// SalvageRows calls visitRow for the rows of each readable block, and visitGap for each key range between them that
// may have had rows. The range includes both of its keys.
func (r *Reader) SalvageRows(visitRow func(*Row) error, visitGap func(firstKey, lastKey []byte) error) (err error) {
	previousKey, hasGap := bytes.Clone(r.FirstKey), false
	for rows := range r.iterateBlocks {
		hasGap = hasGap || rows == nil
		for cursor := (&Cursor{rows: rows}); cursor.Next(); hasGap = false {
			if hasGap {
				err = visitGap(previousKey, cursor.Row.Key)
			}
			if err == nil {
				err = visitRow(&cursor.Row)
			}
			if err != nil {
				return err
			}
			previousKey = append(previousKey[:0], cursor.Row.Key...)
		}
	}
	if hasGap {
		return visitGap(previousKey, r.LastKey)
	}
	return nil
}

// iterateBlocks yields the rows of each row block, and nil for each block of any kind that cannot be read.
func (r *Reader) iterateBlocks(yield func(rows []byte) bool) {
	root, err := r.loadRoot()
	if err != nil {
		yield(nil)
		return
	}
	var buffers readBuffers
	for entry := range root.getCount() {
		index, err := r.loadIndexBlock(root, entry, &buffers.index)
		if err != nil && !yield(nil) {
			return
		}
		for block := 0; err == nil && block < index.getCount(); block++ {
			if !yield(r.tryReadBlock(index, block, &buffers)) {
				return
			}
		}
	}
}

// tryReadBlock returns the rows of a block, or nil.
func (r *Reader) tryReadBlock(index indexBlock, block int, buffers *readBuffers) (rows []byte) {
	var err error
	buffers.frames, err = r.readFrame(buffers.frames, index.getOffset(block), index.getOffset(block+1))
	if err == nil {
		rows, _ = decompressBlock(buffers.frames, &buffers.rows) // It returns nil with an error.
	}
	return rows
}
