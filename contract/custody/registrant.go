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

// FindOwner returns the result of GetOperator, or else the registrant of container.
func (r *HistoryReader) FindOwner(state contract.Reader, container *Container) (string, error) {
	if owner := GetOperator(state, r.Clock.Config, container); owner != "" {
		return owner, nil
	}
	return r.FindRegistrant(state, container)
}

// CountContainers returns the number of rows of the container table.
func CountContainers(state contract.Reader) uint64 {
	value, _ := state.Get([]byte(counterPrefix))
	return codec.NewReader(value[min(1, len(value)):]).ReadUint()
}

// VisitNumbers calls visit with each number that was ever registered, starts with prefix and follows after, in
// ascending order, until visit returns false.
func VisitNumbers(scan contract.ScanFunc, prefix, after string, visit func(number string) bool) error {
	return scan([]byte(containerPrefix+max(prefix, after+"\x00")), []byte(containerPrefix+prefix+"\xff"),
		func(key, _ []byte) bool { return visit(string(key[len(containerPrefix):])) })
}

// FindLastIndexBefore returns the last entry of the history of container before endIndex, or 0. After
// MaxScannedEntryCount reads, it returns a later entry.
func (r *HistoryReader) FindLastIndexBefore(container *Container, endIndex uint64) (lastIndex uint64, err error) {
	lastIndex, readCount := container.LastIndex, 0
	skipEntry := func(entry HistoryEntry) bool {
		if readCount++; entry.Index >= endIndex {
			lastIndex = entry.Output.PreviousIndex
		}
		return entry.Index >= endIndex && lastIndex >= endIndex && readCount < MaxScannedEntryCount
	}
	if container.HolderIndex >= endIndex {
		err = HistoryHolderChanges.Walk(r.ReadEntry, container.Number, container.HolderIndex, skipEntry)
	}
	if err == nil && lastIndex >= endIndex {
		err = HistoryAll.Walk(r.ReadEntry, container.Number, lastIndex, skipEntry)
	}
	return lastIndex, err
}

// ListChangedPrefixes returns the previous owner, or "", of each prefix that differs between previous and next,
// which are results of ListPrefixOwners.
func ListChangedPrefixes(previous, next map[string]string) map[string]string {
	changed := map[string]string{}
	for _, owners := range []map[string]string{previous, next} {
		for prefix := range owners {
			if previous[prefix] != next[prefix] {
				changed[prefix] = previous[prefix]
			}
		}
	}
	return changed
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
