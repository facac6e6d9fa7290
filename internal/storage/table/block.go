package table

import (
	"encoding/binary"
	"math/bits"

	"github.com/klauspost/compress/s2"

	"github.com/nerova-freight/ledger/internal/storage/damage"
)

// A row block is one byte, blockPlain or blockS2, and its rows in that form. A row is:
//
//	uvarint  length of the prefix that the key shares with the previous key of the block
//	uvarint  length of the rest of the key
//	uvarint  0 for a deletion, or 1 + the length of the value
//	         the rest of the key, then the value
const (
	blockPlain = 0
	blockS2    = 1

	targetBlockBytes = 4 << 10
)

// MeasureCommonPrefix returns the length of the common prefix of two keys, which is at least knownBytes.
func MeasureCommonPrefix(a, b []byte, knownBytes int) int {
	length, limit := knownBytes, min(len(a), len(b))
	for ; length+8 <= limit; length += 8 {
		if difference := byteOrder.Uint64(a[length:]) ^ byteOrder.Uint64(b[length:]); difference != 0 {
			return length + bits.TrailingZeros64(difference)/8
		}
	}
	for length < limit && a[length] == b[length] {
		length++
	}
	return length
}

func appendRow(rows []byte, row Row, sharedBytes int) []byte {
	valueField := len(row.Value) + 1
	if row.IsDeleted {
		valueField, row.Value = 0, nil
	}
	for _, field := range [...]int{sharedBytes, len(row.Key) - sharedBytes, valueField} {
		rows = binary.AppendUvarint(rows, uint64(field))
	}
	return append(append(rows, row.Key[sharedBytes:]...), row.Value...)
}

// readRowHeader returns the three fields of the first row, and the bytes that follow them.
func readRowHeader(rows []byte) (sharedBytes, suffixBytes, valueField int, rest []byte) {
	if rows[2]|rows[1]|rows[0] < 0x80 {
		return int(rows[0]), int(rows[1]), int(rows[2]), rows[3:]
	}
	var fields [3]int
	for index := range fields {
		field, width := binary.Uvarint(rows)
		fields[index], rows = int(field), rows[width:]
	}
	return fields[0], fields[1], fields[2], rows
}

// findRow searches the rows of one block without rebuilding their keys. The result aliases rows and key.
func findRow(rows, key []byte) (Row, bool) {
	// The previous row's key is lower than key, and shares matchedBytes with it.
	for matchedBytes := 0; len(rows) > 0; {
		sharedBytes, suffixBytes, valueField, rest := readRowHeader(rows)
		rowEnd := suffixBytes + max(valueField-1, 0)
		rows = rest[rowEnd:]
		if sharedBytes > matchedBytes {
			continue
		}
		if sharedBytes < matchedBytes {
			break
		}
		suffix, keySuffix := rest[:suffixBytes], key[matchedBytes:]
		commonBytes := MeasureCommonPrefix(suffix, keySuffix, 0)
		if commonBytes == len(keySuffix) {
			return Row{Key: key, Value: rest[suffixBytes:rowEnd], IsDeleted: valueField == 0}, commonBytes == suffixBytes
		}
		if commonBytes < suffixBytes && suffix[commonBytes] > keySuffix[commonBytes] {
			break
		}
		matchedBytes += commonBytes
	}
	return Row{}, false
}

// decompressBlock returns the rows of a checked frame. They alias frame or *buffer.
func decompressBlock(frame []byte, buffer *[]byte) ([]byte, error) {
	payload := getPayload(frame)
	if payload[0] == blockPlain {
		return payload[1:], nil
	}
	rows, err := s2.Decode((*buffer)[:cap(*buffer)], payload[1:])
	if err != nil {
		return nil, damage.Errorf("decompress a row block: %w", err)
	}
	*buffer = rows
	return rows, nil
}
