package records

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/ledger"
)

const (
	// MaxBaseBytes limits what AttachBases adds to one request.
	MaxBaseBytes = 8 << 20
	// baseOverheadBytes bounds what the version and the lengths of a base add to a payload.
	baseOverheadBytes = 16
	// maxApplyReadBytes limits the entries that Apply may read for one request's increments without a base. A read
	// counts as at least minReadBytes, because it decodes a block of the chain.
	maxApplyReadBytes = 1 << 30
	minReadBytes      = 32 << 10
)

// ErrIncrementsRefused is wrapped by the error of AttachBases for a request that no node would accept.
var ErrIncrementsRefused = errors.New("the increments cannot run")

// BaseSource is what AttachBases reads.
type BaseSource struct {
	State     contract.Reader
	ReadEntry contract.EntryFunc
	// IsEntryLocal reports whether the entry at index, and so each later one, can be read without the archive.
	IsEntryLocal func(index uint64) (bool, error)
	// ReserveBytes is called with the total size of the bases before it grows.
	ReserveBytes func(byteCount int) error
}

// missingValue is a record that a request increments, and whose value is only in the entry of a put.
type missingValue struct {
	version StoredVersion
	// first is the request's first increment of the record. It belongs to the transaction at transactionIndex.
	first            *Increment
	transactionIndex int
	incrementCount   int
}

// AttachBases returns a copy of a request's transactions in which the first increment of each record that a put wrote
// has a base. The oldest records come first. Apply reads the entries of those that exceed MaxBaseBytes or their
// payload's limit, so AttachBases fails unless it has read them too, and they are local and few enough.
func AttachBases(transactions []ledger.Transaction, source BaseSource) ([]ledger.Transaction, error) {
	operations, missing, err := findMissingValues(transactions, source.State)
	if err == nil {
		err = fillBases(transactions, missing, source)
	}
	if err != nil {
		return nil, err
	}
	attached := slices.Clone(transactions)
	for index, operation := range operations {
		if attached[index].Payload, err = operation.Encode(); err != nil {
			return nil, fmt.Errorf("%w: transaction %d: %w", ErrIncrementsRefused, index, err)
		}
	}
	return attached, nil
}

// findMissingValues also returns, by transaction index, the operations that must be encoded again. It removes the
// bases that a client has supplied, since other transactions would rely on them.
func findMissingValues(
	transactions []ledger.Transaction, state contract.Reader,
) (operations map[int]Operation, missing []*missingValue, err error) {
	operations = map[int]Operation{}
	missingByKey := map[string]*missingValue{}
	for index, transaction := range transactions {
		operation := decodeIncrementing(transaction.Contract, transaction.Payload)
		for offset := range operation.Increments {
			increment := &operation.Increments[offset]
			if increment.BaseVersion != 0 {
				increment.BaseVersion, increment.BaseValue, increment.BaseEncoding = 0, nil, EncodingAutomatic
				operations[index] = operation
			}
			found, isKnown := missingByKey[increment.Key]
			if !isKnown {
				version, value, err := readRow(state, []byte(increment.Key))
				if err != nil {
					return nil, nil, err
				}
				if version != 0 && len(value) == 0 {
					found = &missingValue{version: version, first: increment, transactionIndex: index}
					missing, operations[index] = append(missing, found), operation
				}
				missingByKey[increment.Key] = found
			}
			if found != nil {
				found.incrementCount++
			}
		}
	}
	return operations, missing, nil
}

// decodeIncrementing returns an empty Operation unless the transaction is valid and has an increment.
func decodeIncrementing(contractName string, payload []byte) (operation Operation) {
	if contractName == Name && HasIncrement(payload) {
		operation, _ = DecodeOperation(payload) // Apply reports a malformed payload.
	}
	return operation
}

func fillBases(transactions []ledger.Transaction, missing []*missingValue, source BaseSource) error {
	slices.SortStableFunc(missing,
		func(left, right *missingValue) int {
			return cmp.Compare(left.version.GetIndex(), right.version.GetIndex())
		})
	var entry entryValues
	addedBytes, totalBytes, applyReadBytes := make([]int, len(transactions)), 0, 0
	for _, next := range missing {
		index := next.version.GetIndex()
		if next.version != entry.version {
			stored, err := source.ReadEntry(index)
			if err != nil {
				return err
			}
			entry = indexEntryValues(&stored, next.version)
		}
		value, err := entry.getValue(next.first.Key)
		if err != nil {
			return err
		}
		byteCount, added := len(value.data)+baseOverheadBytes, &addedBytes[next.transactionIndex]
		payloadBytes := len(transactions[next.transactionIndex].Payload) + *added
		if totalBytes+byteCount <= MaxBaseBytes && payloadBytes+byteCount <= ledger.MaxPrivatePayloadBytes {
			totalBytes, *added = totalBytes+byteCount, *added+byteCount
			if err := source.ReserveBytes(totalBytes); err != nil {
				return err
			}
			next.first.BaseVersion, next.first.BaseValue = uint64(next.version), bytes.Clone(value.data)
			next.first.BaseEncoding = value.encoding
			continue
		}
		isLocal := applyReadBytes > 0 // An older entry has passed the check.
		if !isLocal {
			if isLocal, err = source.IsEntryLocal(index); err != nil {
				return err
			}
		}
		applyReadBytes += next.incrementCount * max(entry.entryBytes, minReadBytes)
		if !isLocal || applyReadBytes > maxApplyReadBytes {
			return fmt.Errorf("%w in one request: the values that they change exceed %d bytes or the room in transaction "+
				"%d, and the rest is archived or in large entries; divide the request",
				ErrIncrementsRefused, MaxBaseBytes, next.transactionIndex)
		}
	}
	return nil
}
