package custody

import (
	"bytes"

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
