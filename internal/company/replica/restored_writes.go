package replica

import (
	"slices"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/ledger"
)

// restoredWrites tracks the linked writes that were pending in a restored backup. The lost generation may have
// acknowledged them, so each write of their record since the restore is a later one, and supersedes them. They do not
// supersede each other. It is empty before ruleVersion5.
type restoredWrites struct {
	// isSuperseded has an element for each RequestKey, and in it for each record key.
	isSuperseded map[string]map[string]bool
	// requestsByRecord holds, for each record key, the set of requests whose write is not superseded. It is not stored.
	requestsByRecord map[string]map[string]struct{}
}

func (w *restoredWrites) addRequest(requestKey string, isSuperseded map[string]bool) {
	if w.isSuperseded == nil {
		*w = restoredWrites{map[string]map[string]bool{}, map[string]map[string]struct{}{}}
	}
	w.isSuperseded[requestKey] = isSuperseded
	for recordKey := range isSuperseded {
		if isSuperseded[recordKey] {
			continue
		}
		if w.requestsByRecord[recordKey] == nil {
			w.requestsByRecord[recordKey] = map[string]struct{}{}
		}
		w.requestsByRecord[recordKey][requestKey] = struct{}{}
	}
}

func (w *restoredWrites) removeRequest(key RequestKey) {
	for recordKey := range w.isSuperseded[string(key)] {
		if delete(w.requestsByRecord[recordKey], string(key)); len(w.requestsByRecord[recordKey]) == 0 {
			delete(w.requestsByRecord, recordKey)
		}
	}
	delete(w.isSuperseded, string(key))
}

// trackPendingWrites is part of a restore. A write that was superseded after an earlier restore stays so.
func (r *Replica) trackPendingWrites() {
	trackRequest := func(requestKey string, body []byte) {
		isSuperseded := map[string]bool{}
		visitWrittenKeys(body, nil, func(recordKey []byte) { isSuperseded[string(recordKey)] = false })
		if len(isSuperseded) > 0 && r.restoredWrites.isSuperseded[requestKey] == nil {
			r.restoredWrites.addRequest(requestKey, isSuperseded)
		}
	}
	for key, writes := range r.outbox.linked {
		trackRequest(key, writes.body)
	}
	for key, request := range r.deferred.byKey {
		trackRequest(string(key), request.Body)
	}
}

// visitWrittenKeys visits the record keys that a transaction list writes, except for its rejectedOffsets.
func visitWrittenKeys(body []byte, rejectedOffsets []uint64, visit func(recordKey []byte)) {
	reader := codec.NewReader(body)
	for offset := uint64(0); reader.Len() > 0; offset++ {
		name, payload := ledger.ReadTransaction(reader)
		if _, isRejected := slices.BinarySearch(rejectedOffsets, offset); !isRejected && string(name) == records.Name {
			transaction := ledger.Transaction{Contract: records.Name, Payload: payload}
			// Apply reports a malformed payload.
			_ = records.VisitWrittenKeys(&ledger.Entry{Kind: ledger.KindPrivate, Transaction: transaction}, visit)
		}
	}
}

// supersedeWrites follows the execution of a transaction list that was not pending at the restore.
func (w *restoredWrites) supersedeWrites(body []byte, rejectedOffsets []uint64) {
	if len(w.requestsByRecord) == 0 {
		return
	}
	visitWrittenKeys(body, rejectedOffsets, func(recordKey []byte) {
		for requestKey := range w.requestsByRecord[string(recordKey)] {
			w.isSuperseded[requestKey][string(recordKey)] = true
		}
		delete(w.requestsByRecord, string(recordKey))
	})
}

// executeLinkedWrites executes the writes of the request with key. entry holds the fields that their entries share.
func (r *Replica) executeLinkedWrites(key RequestKey, writes linkedWrites, entry *ledger.Entry) {
	isSuperseded, isRestored := r.restoredWrites.isSuperseded[string(key)]
	if isRestored {
		writes.body = rejectSupersededWrites(writes.body, isSuperseded)
	}
	r.writer.ExecuteTransactions(entry, codec.NewReader(writes.body), writes.count, false)
	if !isRestored {
		r.restoredWrites.supersedeWrites(writes.body, r.writer.RejectedOffsets)
	}
}

// rejectSupersededWrites returns body with a false condition in each superseded transaction. The cause of the rejection
// is then in the entry, so that an audit reproduces it.
func rejectSupersededWrites(body []byte, isSuperseded map[string]bool) (result []byte) {
	for _, transaction := range listTransactions(body) {
		operation, _ := records.DecodeOperation(transaction.Payload) // A malformed payload has no writes.
		index := slices.IndexFunc(operation.Writes, func(write records.Write) bool { return isSuperseded[write.Key] })
		if index >= 0 && transaction.Contract == records.Name {
			operation.VersionConditions = []records.VersionCondition{
				{Key: operation.Writes[index].Key, Version: records.SupersededVersion},
			}
			transaction.Payload, _ = operation.Encode() // Above a limit it is empty, which Apply rejects too.
		}
		result = ledger.AppendTransaction(result, transaction)
	}
	return result
}

func appendRestoredWrites(buffer []byte, writes *restoredWrites) []byte {
	return codec.AppendMap(buffer, writes.isSuperseded, func(buffer []byte, isSuperseded map[string]bool) []byte {
		return codec.AppendMap(buffer, isSuperseded, codec.AppendBool)
	})
}

func readRestoredWrites(reader *codec.Reader) (writes restoredWrites) {
	readRequest := func(reader *codec.Reader) map[string]bool { return codec.ReadMap(reader, (*codec.Reader).ReadBool) }
	for requestKey, isSuperseded := range codec.ReadMap(reader, readRequest) {
		writes.addRequest(requestKey, isSuperseded)
	}
	return writes
}
