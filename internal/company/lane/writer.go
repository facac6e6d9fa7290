// Package lane holds what the log lane and the shared lane have in common: each executes transactions on
// one state store, and appends their entries to one chain.
package lane

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/internal/contract/execution"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/state"
	"github.com/nerova-freight/ledger/ledger"
)

// Either of these amounts since a lane's last flush calls for the next. They bound its memory and its
// replay after a restart.
const (
	flushEntryCount = 2_000_000
	flushDirtyBytes = 128 << 20
	// flushSkippedCount unflushed deletions take scans about 0.1 s. A merge can drop them only after a flush.
	flushSkippedCount = 1 << 20
)

// Writer writes one lane's storage. It is used by one goroutine at a time.
type Writer struct {
	*storage.Lane
	Executor *execution.Executor
	// RejectedOffsets lists the transactions that the last ExecuteTransactions rejected. The next call reuses it.
	RejectedOffsets []uint64
	// ObserveTransaction, unless nil, takes each entry of ExecuteTransactions with its final outcome.
	ObserveTransaction func(index uint64, entry *ledger.Entry)
	// HandleViewPart takes each appended entry that has a ledger.ViewPart, with its encoding.
	HandleViewPart func(index uint64, part ledger.ViewPart, data []byte)

	scope               contract.Scope
	keyCursor           execution.KeyCursor
	scratch             []byte
	recordKeys          [][]byte
	missingKeys         [][]byte
	unflushedEntryCount int
}

// NewWriter returns the Writer of the transactions of scope. executor writes the state of target.
func NewWriter(scope contract.Scope, target *storage.Lane, executor *execution.Executor) *Writer {
	return &Writer{Lane: target, Executor: executor, scope: scope}
}

// RequestRow adds key to the next LoadRequestedRows, unless its row is known without a disk read.
func (w *Writer) RequestRow(key []byte) {
	if _, _, isKnown := w.State.GetCached(key); !isKnown {
		w.missingKeys = append(w.missingKeys, bytes.Clone(key))
	}
}

// RequestDeclaredRows calls RequestRow with each key that a transaction list declares.
func (w *Writer) RequestDeclaredRows(list []byte) {
	w.Executor.DeclareKeys(w.scope, list, w.RequestRow)
}

// LoadRequestedRows reads the requested rows in parallel. The caller holds no lock meanwhile, and passes
// the result to State.InstallRows.
func (w *Writer) LoadRequestedRows() (rows state.LoadedRows) {
	if len(w.missingKeys) > 0 {
		rows = w.State.LoadRows(w.missingKeys)
		w.missingKeys = nil
	}
	return rows
}

// StartPrediction makes ExecuteTransactions move the cached rows of a transaction list into the
// processor's cache, state.PrefetchDistance transactions ahead of their execution.
func (w *Writer) StartPrediction(list []byte) {
	w.keyCursor = w.Executor.NewKeyCursor(w.scope, list)
	for range state.PrefetchDistance {
		w.State.Prefetch(w.keyCursor.PredictNextKey())
	}
}

// ExecuteTransactions executes the next count transactions of body, and appends an entry for each. entry
// holds the fields that they have in common. The result is nil unless returnsOutcomes is set.
// entry.RequestListPart must hold the whole request list of a shared batch, which it distributes over the entries.
func (w *Writer) ExecuteTransactions(
	entry *ledger.Entry, body *codec.Reader, count int, returnsOutcomes bool,
) []ledger.Outcome {
	var outcomes OutcomeList
	if returnsOutcomes {
		outcomes.Outcomes = make([]ledger.Outcome, 0, count)
	}
	firstIndex := w.Chain.GetSize()
	w.RejectedOffsets = w.RejectedOffsets[:0]
	requestList := entry.RequestListPart
	for offset := range uint64(count) {
		entry.RequestListPart, requestList = ledger.CutRequestListPart(requestList)
		w.State.Prefetch(w.keyCursor.PredictNextKey())
		w.Executor.ExecuteNext(w.scope, firstIndex+offset, body, entry)
		w.AppendEntry(entry)
		if w.ObserveTransaction != nil {
			w.ObserveTransaction(firstIndex+offset, entry)
		}
		if !entry.Outcome.IsCommitted() {
			w.RejectedOffsets = append(w.RejectedOffsets, offset)
		}
		if returnsOutcomes {
			outcomes.Add(entry)
		}
	}
	return outcomes.Outcomes
}

// AppendEntry appends entry to the chain. After a failure it does nothing, because the entry may be false, and would
// make the ledger look diverged. The entry of a transaction must directly follow its execution.
func (w *Writer) AppendEntry(entry *ledger.Entry) {
	if w.State.Err() != nil || w.Executor.Err() != nil {
		return
	}
	w.scratch = ledger.AppendEntry(w.scratch[:0], entry)
	index := w.Chain.Append(w.scratch)
	if len(entry.ViewPart) > 0 {
		w.HandleViewPart(index, entry.ViewPart, w.scratch)
	}
	if w.RecordIndex != nil {
		if w.recordKeys = w.recordKeys[:0]; records.IsWrite(entry) {
			w.recordKeys = w.Executor.AppendWrittenKeys(w.recordKeys)
		}
		w.RecordIndex.AddEntry(index, w.recordKeys)
	}
	w.unflushedEntryCount++
}

// AppendEncodedEntries appends shared entries that no transaction has caused.
func (w *Writer) AppendEncodedEntries(entries [][]byte) {
	for _, entry := range entries {
		w.Chain.Append(entry)
	}
	w.unflushedEntryCount += len(entries)
}

// Err returns an error that wraps storage.ErrDamaged once a contract has found a corrupt row.
func (w *Writer) Err() error {
	err := w.Executor.Err()
	if _, isCorrupt := errors.AsType[contract.CorruptStateError](err); isCorrupt {
		return cmp.Or(w.State.Err(), fmt.Errorf("%w: %w", storage.ErrDamaged, err))
	}
	return err
}

// GetFlushDemand returns the unflushed work as a fraction of the amount that calls for a flush.
func (w *Writer) GetFlushDemand() float64 {
	// Scans can make a flush due, but never make a write wait for one.
	scanDemand := min(1, float64(w.State.CountSkippedDeletions())/flushSkippedCount)
	return max(float64(w.unflushedEntryCount)/flushEntryCount, float64(w.State.GetDirtyBytes())/flushDirtyBytes,
		scanDemand)
}

// BeginFlush captures the lane with its metadata, as storage.Lane.BeginFlush does.
func (w *Writer) BeginFlush(metadata []byte, attachments ...state.Attachment) *storage.Flush {
	w.unflushedEntryCount = 0
	return w.Lane.BeginFlush(metadata, attachments...)
}
