package chain

import "bytes"

// Source is data that was compressed before it reached the chain, and of which
// the next entries each contain a part. The chain stores Compressed unchanged,
// and each entry as a reference into it. See journal/precompressed-blocks.md.
type Source struct {
	Data []byte
	// Compressed is Data in CodecZstd. The chain keeps it, and does not modify it.
	Compressed []byte
}

// LocateFunc returns the range of entry that a Source may hold. It is empty for
// an entry that has no such part.
type LocateFunc func(entry []byte) (start, end int)

// sourceCursor is the appender's position in the current sources.
type sourceCursor struct {
	sources []Source
	// offset bytes of sources[0].Data are consumed, and the tail's entries
	// reference referencedBytes of them.
	offset, referencedBytes int
	// isExcluded reports that sources[0] must not be stored.
	isExcluded bool
	references referenceEncoder
}

// SetSources replaces the sources. Their Data, concatenated, is expected to be
// the Options.Locate ranges of the next entries, in order, apart from what
// SkipSourceBytes passes over. Append compares the bytes, and at a mismatch
// drops the sources and compresses the entries itself.
//
// A block ends where a stored source does, so every copy of a chain must be
// given the same sources, and none may be in use at BeginFlush. The chain reads
// sources and their Data until the next call.
func (c *Chain) SetSources(sources []Source) {
	c.mutex.Lock()
	c.cursor = sourceCursor{sources: sources}
	c.endFullTailLocked()
	c.finishAppend()
}

// SkipSourceBytes passes over byteCount bytes of the sources that no entry will
// contain. Unless mayStore is set, no source that holds any of them is stored.
func (c *Chain) SkipSourceBytes(byteCount int, mayStore bool) {
	c.mutex.Lock()
	for cursor := &c.cursor; byteCount > 0 && len(cursor.sources) > 0; {
		skipped := min(byteCount, len(cursor.sources[0].Data)-cursor.offset)
		byteCount -= skipped
		cursor.isExcluded = cursor.isExcluded || !mayStore
		c.advanceSourceLocked(skipped)
	}
	c.endFullTailLocked()
	c.finishAppend()
}

// matchSourceLocked records a reference for entry, the last of the tail, if it
// contains the next bytes of the current source.
func (c *Chain) matchSourceLocked(entry []byte) {
	cursor := &c.cursor
	start, end := c.options.Locate(entry)
	if start == end {
		return
	}
	if !bytes.HasPrefix(cursor.sources[0].Data[cursor.offset:], entry[start:end]) {
		c.cursor = sourceCursor{}
		return
	}
	cursor.references.addLiterals(&c.tail, len(c.tail.ends)-1)
	cursor.references.addEntry(entry[:start], cursor.offset, end-start, entry[end:])
	cursor.referencedBytes += end - start
	c.advanceSourceLocked(end - start)
}

// advanceSourceLocked consumes byteCount bytes of the current source. At its
// end it queues the tail with it, unless most of it is unreferenced.
func (c *Chain) advanceSourceLocked(byteCount int) {
	cursor := &c.cursor
	source := cursor.sources[0]
	if cursor.offset += byteCount; cursor.offset < len(source.Data) {
		return
	}
	if !cursor.isExcluded && 2*cursor.referencedBytes > len(source.Data) {
		cursor.references.addLiterals(&c.tail, len(c.tail.ends))
		stored := storedSource{compressed: source.Compressed, dataBytes: len(source.Data),
			references: cursor.references.encoded}
		if stored.isWithinLimits() {
			c.queueTailLocked(stored)
		}
	}
	c.cursor = sourceCursor{sources: cursor.sources[1:]}
}

// endFullTailLocked queues the tail if it is full. A tail that references the
// current source waits for that source's end, up to maxBlockBytes.
func (c *Chain) endFullTailLocked() {
	weight, cursor := c.tail.getWeight(), &c.cursor
	if weight < c.options.BlockBytes {
		return
	}
	if cursor.referencedBytes > 0 {
		if weight < maxBlockBytes {
			return
		}
		c.cursor = sourceCursor{sources: cursor.sources, offset: cursor.offset, isExcluded: true}
	}
	c.queueTailLocked(storedSource{})
}
