package codec

import (
	"maps"
	"math"
	"slices"
)

// AppendMap appends a list of keys, each followed by its value, in ascending order.
func AppendMap[T any](buffer []byte, values map[string]T, appendValue func([]byte, T) []byte) []byte {
	return AppendList(buffer, slices.Sorted(maps.Keys(values)), func(buffer []byte, key string) []byte {
		return appendValue(AppendString(buffer, key), values[key])
	})
}

// ReadMap reads what AppendMap wrote. The result is not nil.
func ReadMap[T any](reader *Reader, readValue func(*Reader) T) map[string]T {
	values := map[string]T{}
	for range reader.ReadCount(math.MaxInt) {
		key := reader.ReadString()
		values[key] = readValue(reader)
	}
	return values
}
