package records

import (
	"encoding/binary"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/ledger"
)

// StoredVersion names a write in a row and in the base of an increment. It is the index of the write's entry, plus
// ledger.GenerationStride for each earlier generation if that entry is in a numbered one. It is 0 for an absent record.
type StoredVersion uint64

// GetIndex returns the private index of the write's entry.
func (v StoredVersion) GetIndex() uint64 { return uint64(v) % ledger.GenerationStride }

// GetVersion returns the version that clients see and that conditions compare.
func (v StoredVersion) GetVersion(lineages ledger.Lineages) uint64 {
	if lineage := lineages.FindByIndex(v.GetIndex()); !lineage.IsNumbered() {
		return lineage.GetVersion(v.GetIndex())
	}
	return uint64(v)
}

// GetStoredVersion returns that of the record with key.
func GetStoredVersion(state contract.Reader, key string) (StoredVersion, error) {
	stored, _, err := readRow(state, []byte(key))
	return stored, err
}

// GetRowIndex returns the private index of the entry that wrote a row of the state.
func GetRowIndex(row []byte) uint64 {
	version, _ := binary.Uvarint(row[min(1, len(row)):])
	return StoredVersion(version).GetIndex()
}

func decodeStoredVersion(index uint64, output []byte) StoredVersion {
	restoreCount, _ := binary.Uvarint(output)
	return StoredVersion(restoreCount*ledger.GenerationStride + index)
}

// GetWrittenVersion returns the version that the committed entry at index, with output, gave its records.
func GetWrittenVersion(lineages ledger.Lineages, index uint64, output []byte) uint64 {
	return decodeStoredVersion(index, output).GetVersion(lineages)
}

// SupersededVersion is an expected version that never matches, from version 5 of the contract on. A node gives it to a
// write that was pending in a backup, if its record has been written since the restore.
const SupersededVersion = 1<<53 - 1

func checkVersion(ctx *contract.Context, key []byte, expected uint64) (outcome contract.Outcome) {
	if expected == SupersededVersion && ctx.Version >= 5 {
		return contract.Reject(CodeVersionMismatch,
			"this write was pending in a backup, and record %+q has been written since the restore", key)
	}
	stored, _, err := readRow(ctx.State, key)
	contract.FailOnCorruptState(err)
	lineages := ctx.Host.(entryReader).GetLineages()
	switch version := stored.GetVersion(lineages); version {
	case expected:
		return outcome
	case 0:
		outcome = contract.Reject(CodeVersionMismatch, "record %+q does not exist, expected version %d", key, expected)
	default:
		outcome = contract.Reject(CodeVersionMismatch, "record %+q has version %d, expected %d", key, version, expected)
	}
	if index, isLost := lineages.FindIndexBeforeLostVersion(expected); isLost && !lineages.GetLast().IsNumbered() {
		outcome.Reason += "; if a restore or rollback has lost that version, the last common position is " +
			lineages.GetPosition(ctx.Origin, index).String() + " or earlier"
	}
	return outcome
}
