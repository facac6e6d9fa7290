package governance

import (
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/ledger"
)

const (
	// admissionHeaderBytes exceeds the size of a proposal without its members, and rowVersionBytes that of an entry of
	// Change.RowVersions. scopeBytes leaves room for Change.SetAddedScope.
	admissionHeaderBytes = 64
	rowVersionBytes      = 43
	scopeBytes           = 38
)

// NewAdmissions returns the fewest changes that add members to current as participants, in order, within the size limit
// of a transaction. All of them can be open at once, because none ends the epoch.
func NewAdmissions(current *consortium.Config, members []consortium.Member) (changes []Change) {
	freeBytes := 0
	for _, member := range members {
		memberBytes := len(appendMember(nil, member)) + rowVersionBytes + scopeBytes
		if memberBytes > freeBytes {
			changes, freeBytes = append(changes, Change{}), ledger.MaxSharedPayloadBytes-admissionHeaderBytes
		}
		last := &changes[len(changes)-1]
		last.AddParticipants, freeBytes = append(last.AddParticipants, member), freeBytes-memberBytes
	}
	for index := range changes {
		changes[index].RowVersions = changes[index].GetRowVersions(current)
	}
	return changes
}
