package identity

import (
	"fmt"
	"maps"
	"slices"

	"github.com/nerova-freight/ledger/codec"
)

// maxVersionCount limits the entries of a decoded Versions.
const maxVersionCount = 1024

// Range is an inclusive range of versions. Versions start at 1, so the zero Range contains none.
type Range struct{ Min, Max uint64 }

// Contains reports whether version is in the range.
func (r Range) Contains(version uint64) bool {
	return version != 0 && r.Min <= version && version <= r.Max
}

// FindHighestCommon returns the highest version in both ranges, or 0 if there is none.
func (r Range) FindHighestCommon(other Range) uint64 {
	if version := min(r.Max, other.Max); r.Contains(version) && other.Contains(version) {
		return version
	}
	return 0
}

// String returns "2" or "2 to 4".
func (r Range) String() string {
	if r.Min == r.Max {
		return fmt.Sprint(r.Min)
	}
	return fmt.Sprintf("%d to %d", r.Min, r.Max)
}

// Versions holds the versions that a node supports, by the name of the rule set, contract or format.
type Versions map[string]Range

// Append appends the entries in the order of their names.
//
//	uvarint count | count x (length-prefixed name | uvarint minimum | uvarint maximum)
func (v Versions) Append(buffer []byte) []byte {
	return codec.AppendList(buffer, slices.Sorted(maps.Keys(v)), func(buffer []byte, name string) []byte {
		buffer = codec.AppendString(buffer, name)
		buffer = codec.AppendUint(buffer, v[name].Min)
		return codec.AppendUint(buffer, v[name].Max)
	})
}

// ReadVersions decodes what Versions.Append wrote. The result is never nil.
func ReadVersions(reader *codec.Reader) Versions {
	versions := Versions{}
	for range reader.ReadCount(maxVersionCount) {
		name := reader.ReadString()
		versions[name] = Range{Min: reader.ReadUint(), Max: reader.ReadUint()}
	}
	return versions
}
