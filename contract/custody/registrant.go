package custody

import (
	"bytes"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
)

// FindRegistrant returns the company that last registered container, or "" if that is unknown.
func (r *HistoryReader) FindRegistrant(state contract.Reader, container *Container) (registrant string, err error) {
	if container.isInTable {
		value, _ := state.Get(appendKey(nil, containerPrefix, container.Number))
		if stored, err := decodeRegistration(bytes.Clone(value)); err != nil || stored.registrant != "" {
			return stored.registrant, err
		}
	}
	// Rule version 1 did not store the registrant.
	readCount := 0
	err = HistoryHolderChanges.Walk(r.ReadEntry, container.Number, container.HolderIndex, func(entry HistoryEntry) bool {
		if readCount++; entry.Output.Action == ActionRegistered {
			registrant = entry.Origin
		}
		return registrant == "" && readCount < MaxScannedEntryCount
	})
	return registrant, err
}

// FindOwner returns the company that has reserved the prefix of container, or else its registrant.
func (r *HistoryReader) FindOwner(state contract.Reader, container *Container) (string, error) {
	if owner := FindPrefixOwner(r.Clock.Config, container.Number); owner != "" {
		return owner, nil
	}
	return r.FindRegistrant(state, container)
}

// CountContainers returns the number of rows of the container table.
func CountContainers(state contract.Reader) uint64 {
	value, _ := state.Get([]byte(counterPrefix))
	return codec.NewReader(value[min(1, len(value)):]).ReadUint()
}

// VisitNumbers calls visit with the number of each container that was ever registered, in ascending order.
func VisitNumbers(scan contract.ScanFunc, visit func(number string)) error {
	return scan.ScanPrefix(containerPrefix, "", func(number, _ []byte) bool {
		visit(string(number))
		return true
	})
}

// ListPrefixOwners returns the result of FindPrefixOwner for each reserved prefix.
func ListPrefixOwners(config *consortium.Config) map[string]string {
	owners := map[string]string{}
	addPrefixes := func(member *consortium.Member) {
		for _, prefix := range member.Prefixes {
			owners[prefix] = FindPrefixOwner(config, prefix)
		}
	}
	for index := range config.Members {
		addPrefixes(&config.Members[index])
	}
	for _, participant := range config.Participants.ListRows() {
		addPrefixes(&participant.Member)
	}
	return owners
}
