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
	err  error
}

// NewReader returns a Reader positioned at the start of data.
func NewReader(data []byte) *Reader { return &Reader{data: data} }

// Fail records a decoding error unless one is recorded already.
func (r *Reader) Fail(format string, arguments ...any) {
	if r.err == nil {
		r.err = fmt.Errorf("%w: %s", ErrMalformed, fmt.Sprintf(format, arguments...))
	}
	r.data = nil
}

// Err returns the first decoding error.
func (r *Reader) Err() error { return r.err }

// Len returns the number of unread bytes.
func (r *Reader) Len() int { return len(r.data) }

// Finish returns the first decoding error, or an error if bytes remain unread.
func (r *Reader) Finish() error {
	if len(r.data) != 0 {
		r.Fail("%d trailing bytes", len(r.data))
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
	if len(r.data) == 0 {
		r.Fail("unexpected end of input")
		return 0
	}
	value := r.data[0]
	r.data = r.data[1:]
	return value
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
	if data := r.data; len(data) > 0 && data[0] < 0x80 {
		r.data = data[1:]
		return uint64(data[0])
	}
	value, length := binary.Uvarint(r.data)
	if length <= 0 || (length > 1 && r.data[length-1] == 0) {
		r.Fail("invalid varint")
		return 0
	}
	r.data = r.data[length:]
	return value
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
	if count > uint64(min(limit, len(r.data))) {
		r.Fail("count %d exceeds the limit %d or the %d remaining bytes", count, limit, len(r.data))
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
	if length > len(r.data) {
		r.Fail("field of %d bytes exceeds the %d remaining bytes", length, len(r.data))
		return nil
	}
	value := r.data[:length:length]
	r.data = r.data[length:]
	return value
}

// ReadInto fills destination, typically a hash or a signature.
func (r *Reader) ReadInto(destination []byte) { copy(destination, r.ReadFixed(len(destination))) }

// ReadBytes reads a length-prefixed byte string without copying it.
func (r *Reader) ReadBytes() []byte { return r.ReadFixed(r.ReadCount(len(r.data))) }

// ReadString reads a length-prefixed string into new memory.
func (r *Reader) ReadString() string { return string(r.ReadBytes()) }

// ReadRest returns all unread bytes.
func (r *Reader) ReadRest() []byte { return r.ReadFixed(len(r.data)) }
