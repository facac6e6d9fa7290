package contract

import "github.com/nerova-freight/ledger/ledger"

// MaxPageSize limits the results of one page of a contract's query.
const MaxPageSize = 10_000

// DefaultPageSize applies to a query whose limit is not positive.
const DefaultPageSize = 100

// EntryFunc returns the entry at index of the contract's chain. The entry's
// byte slices belong to the caller. Only queries read entries.
type EntryFunc func(index uint64) (ledger.Entry, error)

// ClampPageSize returns the number of results that a page with limit holds.
func ClampPageSize(limit int) int {
	if limit <= 0 {
		return DefaultPageSize
	}
	return min(limit, MaxPageSize)
}

// ScanPrefix visits the keys that start with prefix and are greater than
// prefix + after, or all of them if after is empty. visit receives each key
// without the prefix.
func (scan ScanFunc) ScanPrefix(prefix, after string, visit func(suffix, value []byte) bool) error {
	start := []byte(prefix + after)
	if after != "" {
		start = append(start, 0)
	}
	return scan(start, GetPrefixEnd(prefix), func(key, value []byte) bool { return visit(key[len(prefix):], value) })
}

// GetPrefixEnd returns the least key above all keys with prefix, or nil if there is none.
func GetPrefixEnd(prefix string) []byte {
	end := []byte(prefix)
	for index := len(end) - 1; index >= 0; index-- {
		if end[index]++; end[index] != 0 {
			return end[:index+1]
		}
	}
	return nil
}
