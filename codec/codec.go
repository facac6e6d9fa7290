// Package codec holds the primitives of every binary format: unsigned and
// zigzag varints, length-prefixed byte strings and fixed-size fields.
//
// Decoding is strict. Each value has exactly one accepted encoding, so bytes
// that decode can be rebuilt from the decoded value and still match their
// signature.
package codec

import (
	"encoding/binary"
	"errors"
	"fmt"
)

// ErrMalformed is wrapped by every decoding error.
var ErrMalformed = errors.New("malformed encoding")

// AppendUint appends value as an unsigned varint.
func AppendUint(buffer []byte, value uint64) []byte { return binary.AppendUvarint(buffer, value) }

// AppendInt appends value as a zigzag varint.
func AppendInt(buffer []byte, value int64) []byte { return binary.AppendVarint(buffer, value) }

// AppendCount appends the length of a list. Reader.ReadCount reads it.
func AppendCount(buffer []byte, count int) []byte { return AppendUint(buffer, uint64(count)) }

// AppendBool appends value as the byte 0 or 1.
func AppendBool(buffer []byte, value bool) []byte {
	if value {
		return append(buffer, 1)
	}
	return append(buffer, 0)
}

// AppendBytes appends value behind its length.
func AppendBytes(buffer, value []byte) []byte {
	return append(AppendCount(buffer, len(value)), value...)
}

// AppendString appends value behind its length.
func AppendString(buffer []byte, value string) []byte {
	return append(AppendCount(buffer, len(value)), value...)
}

// AppendList appends the length of items, then each item.
func AppendList[T any](buffer []byte, items []T, appendItem func([]byte, T) []byte) []byte {
	buffer = AppendCount(buffer, len(items))
	for _, item := range items {
		buffer = appendItem(buffer, item)
	}
	return buffer
}

// ReadList reads a list of at most limit items that AppendList wrote.
func ReadList[T any](reader *Reader, limit int, readItem func(*Reader) T) []T {
	var items []T
	for count := reader.ReadCount(limit); count > 0 && reader.err == nil; count-- {
		items = append(items, readItem(reader))
	}
	return items
}

// Reader decodes a byte slice. After the first error every read returns a zero
// value, so a caller checks only Finish. Returned slices alias the input.
type Reader struct {
	data []byte
	// offset is the number of bytes read. Advancing it is cheaper than reslicing data.
	offset int
	err    error
}

var errEndOfInput = fmt.Errorf("%w: unexpected end of input", ErrMalformed)

// NewReader returns a Reader positioned at the start of data.
func NewReader(data []byte) *Reader { return &Reader{data: data} }

// Fail records a decoding error unless one is recorded already.
func (r *Reader) Fail(format string, arguments ...any) {
	if r.err == nil {
		r.err = fmt.Errorf("%w: %s", ErrMalformed, fmt.Sprintf(format, arguments...))
	}
	r.data, r.offset = nil, 0
}

// Err returns the first decoding error.
func (r *Reader) Err() error { return r.err }

// Len returns the number of unread bytes.
func (r *Reader) Len() int { return len(r.data) - r.offset }

// GetUnread returns the unread bytes without consuming them.
func (r *Reader) GetUnread() []byte { return r.data[r.offset:] }

// Finish returns the first decoding error, or an error if bytes remain unread.
func (r *Reader) Finish() error {
	if r.Len() != 0 {
		r.Fail("%d trailing bytes", r.Len())
	}
	return r.err
}

// ReadVersion reads one byte and fails unless it equals expected.
func (r *Reader) ReadVersion(format string, expected byte) {
	if version := r.ReadUint8(); version != expected {
		r.Fail("%s has version %d, expected %d", format, version, expected)
	}
}

// ReadUint8 reads one byte.
func (r *Reader) ReadUint8() byte {
	if offset := r.offset; uint(offset) < uint(len(r.data)) {
		r.offset++
		return r.data[offset]
	}
	// Calling Fail would keep this method from being inlined.
	if r.err == nil {
		r.err = errEndOfInput
	}
	return 0
}

// ReadBool reads the byte 0 or 1.
func (r *Reader) ReadBool() bool {
	value := r.ReadUint8()
	if value > 1 {
		r.Fail("boolean has value %d", value)
	}
	return value == 1
}

// ReadUint reads an unsigned varint of minimal length.
func (r *Reader) ReadUint() uint64 {
	var value uint64
	for index, next := range r.data[r.offset:] {
		value |= uint64(next&0x7f) << (7 * uint(index) & 63)
		if index == binary.MaxVarintLen64-1 && next > 1 || index > 0 && next == 0 {
			break
		}
		if next < 0x80 {
			r.offset += index + 1
			return value
		}
	}
	r.Fail("invalid varint")
	return 0
}

// ReadInt reads a zigzag varint.
func (r *Reader) ReadInt() int64 {
	value := r.ReadUint()
	return int64(value>>1) ^ -int64(value&1)
}

// ReadCount reads the length of a list whose items take at least one byte
// each. It fails above limit or the number of unread bytes.
func (r *Reader) ReadCount(limit int) int {
	count := r.ReadUint()
	if count > uint64(min(limit, r.Len())) {
		r.Fail("count %d exceeds the limit %d or the %d remaining bytes", count, limit, r.Len())
		return 0
	}
	return int(count)
}

// ReadSize reads an unsigned integer of at most limit. Unlike a count, it may
// exceed the remaining bytes, so the caller must be able to afford limit.
func (r *Reader) ReadSize(limit int) int {
	size := r.ReadUint()
	if size > uint64(limit) {
		r.Fail("size %d exceeds the limit %d", size, limit)
		return 0
	}
	return int(size)
}

// ReadFixed reads exactly length bytes. It returns nil on error.
func (r *Reader) ReadFixed(length int) []byte {
	if length > r.Len() {
		r.Fail("field of %d bytes exceeds the %d remaining bytes", length, r.Len())
		return nil
	}
	start, end := r.offset, r.offset+length
	r.offset = end
	return r.data[start:end:end]
}

// ReadInto fills destination, typically a hash or a signature.
func (r *Reader) ReadInto(destination []byte) { copy(destination, r.ReadFixed(len(destination))) }

// ReadBytes reads a length-prefixed byte string without copying it.
func (r *Reader) ReadBytes() []byte { return r.ReadLimitedBytes(r.Len()) }

// ReadLimitedBytes is ReadBytes for a string of at most limit bytes.
func (r *Reader) ReadLimitedBytes(limit int) []byte {
	// Nearly all lengths take one or two bytes.
	if unread := r.data[r.offset:]; len(unread) >= 2 {
		start, length := 1, int(unread[0])
		if length >= 0x80 {
			start, length = 2, length&0x7f|int(unread[1])<<7
		}
		if end := start + length; end <= len(unread) && length <= limit && (start == 1 || unread[1]-1 < 0x7f) {
			r.offset += end
			return unread[start:end:end]
		}
	}
	return r.ReadFixed(r.ReadCount(limit))
}

// ReadString reads a length-prefixed string into new memory.
func (r *Reader) ReadString() string { return string(r.ReadBytes()) }

// ReadRest returns all unread bytes.
func (r *Reader) ReadRest() []byte { return r.ReadFixed(r.Len()) }
