package execution

import (
	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/ledger"
)

// MaxCollectedBytes limits the encoding of one request's SharedReads, so that a message can hold its log entry.
const MaxCollectedBytes = 32 << 20

// MaxSharedReadBytes is the size at which earlier releases omitted further rows from SharedReads. Their logs must
// replay, so the reason of contract.CodeUndeclaredRead still names it.
const MaxSharedReadBytes = 16 << 20

// rowHeaderBytes covers what AppendSharedReads adds to the key and the value of a small row.
const rowHeaderBytes = 3

// SharedReads holds the shared rows that private transactions may read, by store key. The value of an
// absent row is nil.
type SharedReads map[string][]byte

// AppendSharedReads appends a list of rows in key order: the key, whether the row exists, and the value.
func AppendSharedReads(buffer []byte, reads SharedReads) []byte {
	return codec.AppendMap(buffer, reads, func(buffer, value []byte) []byte {
		return codec.AppendBytes(codec.AppendBool(buffer, value != nil), value)
	})
}

// ReadSharedReads reads what AppendSharedReads wrote. The values alias the input.
func ReadSharedReads(reader *codec.Reader) SharedReads {
	return codec.ReadMap(reader, func(reader *codec.Reader) []byte {
		if exists, value := reader.ReadBool(), reader.ReadBytes(); exists {
			return value
		}
		return nil
	})
}

// NeedsSharedReads reports whether any of the private transactions declares a read of shared state.
// It is safe for concurrent use.
func (r Registry) NeedsSharedReads(transactions []ledger.Transaction) (isNeeded bool) {
	// ReadShared gets a nil Host, so its first use of the host panics.
	defer func() { isNeeded = recover() != nil }()
	var reader contract.SharedReader
	for index, transaction := range transactions {
		if index == 0 || transaction.Contract != transactions[index-1].Contract {
			reader, _ = r[transaction.Contract].(contract.SharedReader)
		}
		if reader != nil {
			reader.ReadShared(nil, transaction.Payload)
		}
	}
	return false
}

// sharedAccess selects how private transactions reach shared rows. The zero value reads the executor's store.
type sharedAccess struct {
	// store, unless nil, replaces the executor's store.
	store contract.Reader
	// reads, unless nil, replaces the store. With isRecording it receives the store's rows instead.
	reads         SharedReads
	isRecording   bool
	recordedBytes int
	hasMissingRow bool
}

// SetSharedReads makes later private transactions read shared rows from reads only. With nil they read
// the store, which must then hold the shared state at their position.
func (e *Executor) SetSharedReads(reads SharedReads) { e.shared = sharedAccess{reads: reads} }

// SetSharedStore makes later private transactions read any shared row from store, as under version 1 of
// the company's rules.
func (e *Executor) SetSharedStore(store contract.Reader) { e.shared = sharedAccess{store: store} }

// CollectSharedReads returns the rows of the store that a list of private transactions declares, or nil if they
// exceed MaxCollectedBytes.
func (e *Executor) CollectSharedReads(list []byte) SharedReads {
	previous, reads := e.shared, SharedReads{}
	e.shared = sharedAccess{reads: reads, isRecording: true}
	e.scope = contract.Private
	for reader := codec.NewReader(list); reader.Len() > 0 && e.shared.recordedBytes <= MaxCollectedBytes; {
		name, payload := ledger.ReadTransaction(reader)
		if called := e.findBinding(contract.Private, name); called != nil && called.sharedReader != nil {
			e.invokeHint(called, func() { called.sharedReader.ReadShared((*host)(e), payload) })
		}
	}
	if e.shared.recordedBytes > MaxCollectedBytes {
		reads = nil
	}
	e.shared = previous
	return reads
}

// sharedStore is the view of an Executor through which contract.Host reads shared rows.
type sharedStore Executor

func (s *sharedStore) Get(key []byte) ([]byte, bool) {
	access := &s.shared
	if access.store != nil {
		return access.store.Get(key)
	}
	if s.scope == contract.Shared || access.reads == nil {
		return s.buffer.readStore(key)
	}
	if value, isDeclared := access.reads[string(key)]; isDeclared {
		return value, value != nil
	}
	if !access.isRecording {
		access.hasMissingRow = true
		return nil, false
	}
	value, found := s.buffer.readStore(key)
	access.recordedBytes += len(key) + len(value) + rowHeaderBytes
	if access.recordedBytes <= MaxCollectedBytes {
		access.reads[string(key)] = nil
		if found {
			access.reads[string(key)] = append([]byte{}, value...)
		}
	}
	return value, found
}
