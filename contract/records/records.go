// Package records is the private contract of versioned keys and values.
//
// A record's version follows from the index of the private entry that last wrote
// it, and from that entry's ledger.Lineage. The state holds only a StoredVersion,
// and a read takes the value from the entry: a value is stored once, and an
// unconditional put reads nothing.
package records

import (
	"fmt"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/ledger"
)

// Name is the contract's name in a transaction.
const Name = "records"

// Rejection codes.
const (
	CodeVersionMismatch = "version_mismatch"
	CodeHolderMismatch  = "holder_mismatch"
)

// A state row is rowVersion and the StoredVersion, under the record's key. After an increment it is
// rowVersionWithValue, the version and the value, so that the next increment reads no entry.
const (
	rowVersion          = 1
	rowVersionWithValue = 2
)

// Contract implements contract.Contract.
type Contract struct {
	// GetHolder returns the company that holds container at the transaction's
	// position, or "" if none does. Nil means that no container is registered.
	GetHolder func(host contract.Host, container string) string
}

// Name returns Name.
func (Contract) Name() string { return Name }

// Scope returns contract.Private.
func (Contract) Scope() contract.Scope { return contract.Private }

// Apply executes an encoded Operation. The output of a commit is for GetWrittenVersion and ListNumbers.
func (c Contract) Apply(ctx *contract.Context, payload []byte) contract.Outcome {
	var output []byte
	if ctx.Generation > 1 && ctx.Generation <= ledger.MaxNumberedGeneration {
		output = codec.AppendUint(nil, ctx.Generation-1)
	}
	version := uint64(decodeStoredVersion(ctx.Index, output))
	row := codec.AppendUint(append(ctx.Scratch, rowVersion), version)
	var increments incrementer
	var outcome contract.Outcome
	err := walkClauses(payload, ctx.Version != 1, func(next clause) bool {
		switch next.kind {
		case clausePut:
			ctx.State.Put(next.key, row)
		case clauseDelete:
			ctx.State.Delete(next.key)
		case clauseIncrement:
			outcome = increments.applyClause(ctx, next, version)
		case clauseVersion:
			outcome = checkVersion(ctx, next.key, next.version)
		case clauseHolder:
			outcome = c.checkHolder(ctx.Host, string(next.key), string(next.value))
		}
		return outcome.IsCommitted()
	})
	if err != nil {
		return contract.Reject(contract.CodeMalformed, "%v", err)
	}
	if increments.output != nil {
		output = append(codec.AppendUint(nil, version/ledger.GenerationStride), increments.output...)
	}
	if outcome.IsCommitted() {
		outcome.Output = output
	}
	return outcome
}

func (c Contract) checkHolder(host contract.Host, number, expected string) contract.Outcome {
	var holder string
	if c.GetHolder != nil {
		holder = c.GetHolder(host, number)
	}
	switch {
	case holder == "":
		return contract.Reject(CodeHolderMismatch, "container %+.32q is not registered", number)
	case holder != expected:
		return contract.Reject(CodeHolderMismatch, "%s is held by %s, expected %+.32q", number, holder, expected)
	}
	return contract.Outcome{}
}

// readRow returns version 0 for an absent record. value is empty unless an increment wrote the record.
func readRow(state contract.Reader, key []byte) (version StoredVersion, value []byte, err error) {
	row, found := state.Get(key)
	if !found {
		return 0, nil, nil
	}
	return decodeRow(row)
}

func encodeRowWithValue(version uint64, value []byte) []byte {
	return append(codec.AppendUint([]byte{rowVersionWithValue}, version), value...)
}

func decodeRow(row []byte) (version StoredVersion, value []byte, err error) {
	reader := codec.NewReader(row)
	if len(row) > 0 && row[0] == rowVersionWithValue {
		reader.ReadUint8()
		version, value = StoredVersion(reader.ReadUint()), reader.ReadRest()
	} else {
		reader.ReadVersion("record row", rowVersion)
		version = StoredVersion(reader.ReadUint())
	}
	return version, value, reader.Finish()
}

// Record is one version of a key's value.
type Record struct {
	Key      string
	Value    []byte
	Encoding Encoding
	Version  uint64
	// Index is that of the private entry that wrote the version.
	Index uint64
	// Time is the commit time in Unix milliseconds.
	Time int64
	// IsDeleted is set only by ListChanges.
	IsDeleted bool
}

// ReadRecord returns the value that the private entry of stored wrote under key.
func ReadRecord(
	readEntry contract.EntryFunc, lineages ledger.Lineages, key string, stored StoredVersion,
) (Record, error) {
	entry, err := readEntry(stored.GetIndex())
	if err != nil {
		return Record{}, err
	}
	record := Record{Key: key, Version: stored.GetVersion(lineages), Index: stored.GetIndex(), Time: entry.Time}
	found := false
	err = walkWrites(&entry, func(next clause) {
		if string(next.key) == key {
			record.Value, record.Encoding = next.value, next.encoding
			found = next.kind != clauseDelete
		}
	})
	if err == nil && !found {
		// The key is private, and errors reach logs.
		err = fmt.Errorf("private entry %d does not write the requested record", record.Index)
	}
	return record, err
}
