package governance

import (
	"slices"

	"github.com/nerova-freight/ledger/consortium"
)

// maxChangedPrefixCount limits Output.PreviousPrefixOwners.
const maxChangedPrefixCount = 64

// listPreviousPrefixOwners returns Output.PreviousPrefixOwners for a change of the table previous to next.
func listPreviousPrefixOwners(previous, next *consortium.Participants) map[string]string {
	owners := map[string]string{}
	for _, row := range next.ListChangedRows(previous) {
		prefixes := row.Prefixes
		if previousRow := previous.Find(row.Name); previousRow != nil {
			prefixes = slices.Concat(prefixes, previousRow.Prefixes)
		}
		for _, prefix := range prefixes {
			if owner := previous.FindPrefixOwner(prefix); owner != next.FindPrefixOwner(prefix) {
				owners[prefix] = owner
			}
		}
	}
	if len(owners) > maxChangedPrefixCount {
		return map[string]string{"": ""}
	}
	return owners
}

// listPreviousRowVersions returns Output.PreviousRowVersions for a change of the table previous to next.
func listPreviousRowVersions(previous, next *consortium.Participants) map[string]uint64 {
	versions := map[string]uint64{}
	for _, row := range next.ListChangedRows(previous) {
		versions[row.Name] = 0
		if previousRow := previous.Find(row.Name); previousRow != nil {
			versions[row.Name] = previousRow.Version
		}
	}
	return versions
}
