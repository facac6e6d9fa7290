package table

import "bytes"

// maxReadAheadBytes limits one read of a cursor. The size doubles from one block, since many readers stop early.
const maxReadAheadBytes = 1 << 20

// Cursor visits a table's rows in ascending order, deletions included.
type Cursor struct {
	// Row is the current row. It is valid until the next call of Next.
	Row Row

	reader *Reader
	// start is the lowest key to visit, or nil once the cursor has reached it.
	start       []byte
	root, index indexBlock
	// nextIndex and nextBlock are the entries of root and index to use next.
	nextIndex, nextBlock int
	readAheadBytes       int64
	// frames holds the blocks from nextBlock on that have been read, and rows the rest of the current block.
	frames, rows []byte
	buffers      readBuffers
	err          error
}

// Reset places the cursor before the first row of reader whose key is at least start. start must not exceed the
// table's last key. A nil reader has no rows. Reset does no I/O, and keeps the buffers.
func (c *Cursor) Reset(reader *Reader, start []byte) {
	if start != nil && bytes.Compare(start, reader.FirstKey) <= 0 {
		start = nil
	}
	*c = Cursor{Row: Row{Key: c.Row.Key}, reader: reader, start: start, buffers: c.buffers}
}

// Next moves to the next row and reports whether there is one. See Err after it returns false.
func (c *Cursor) Next() bool {
	for len(c.rows) > 0 || c.loadBlock() {
		sharedBytes, suffixBytes, valueField, rest := readRowHeader(c.rows)
		rowEnd := suffixBytes + max(valueField-1, 0)
		c.Row.Key = append(c.Row.Key[:sharedBytes], rest[:suffixBytes]...)
		c.rows = rest[rowEnd:]
		if c.start == nil || bytes.Compare(c.Row.Key, c.start) >= 0 {
			c.Row.Value, c.Row.IsDeleted = rest[suffixBytes:rowEnd:rowEnd], valueField == 0
			c.start = nil
			return true
		}
	}
	return false
}

// Err returns the error that ended the iteration early, if any.
func (c *Cursor) Err() error { return c.err }

func (c *Cursor) loadBlock() bool {
	if c.reader == nil || c.err != nil {
		return false
	}
	if (c.index == nil || c.nextBlock == c.index.getCount()) && !c.loadIndexBlock() {
		return false
	}
	if len(c.frames) == 0 {
		c.readAhead()
	}
	if c.err == nil {
		frameBytes := c.index.getOffset(c.nextBlock+1) - c.index.getOffset(c.nextBlock)
		c.rows, c.err = decompressBlock(c.frames[:frameBytes], &c.buffers.rows)
		c.frames = c.frames[frameBytes:]
		c.nextBlock++
	}
	return c.err == nil
}

func (c *Cursor) loadIndexBlock() bool {
	if c.root == nil {
		c.root, c.err = c.reader.loadRoot()
		c.nextIndex = c.findStartEntry(c.root)
	}
	if c.err != nil || c.nextIndex == c.root.getCount() {
		return false
	}
	c.index, c.err = c.reader.loadIndexBlock(c.root, c.nextIndex, &c.buffers.index)
	c.nextBlock = c.findStartEntry(c.index)
	c.nextIndex++
	return c.err == nil
}

func (c *Cursor) findStartEntry(block indexBlock) int {
	if c.start == nil || c.err != nil {
		return 0
	}
	return block.findEntry(c.start[c.reader.prefixBytes:])
}

func (c *Cursor) readAhead() {
	getOffset := func(index int) int64 { return c.index.getOffset(c.nextBlock + index) }
	frameCount := 1
	for c.nextBlock+frameCount < c.index.getCount() && getOffset(frameCount+1)-getOffset(0) <= c.readAheadBytes {
		frameCount++
	}
	c.buffers.frames, c.err = c.reader.readFrames(c.buffers.frames, frameCount, getOffset)
	c.frames = c.buffers.frames
	c.readAheadBytes = min(2*max(c.readAheadBytes, targetBlockBytes), maxReadAheadBytes)
}
