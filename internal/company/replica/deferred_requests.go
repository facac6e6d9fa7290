package replica

import (
	"bytes"
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/ledger"
)

// DeferredRequest is a shared request as its client sent it, which a node must still prepare. It leaves the company
// only in its prepared form. It is immutable.
type DeferredRequest struct {
	// Request holds all transactions, also the linked writes.
	Request
	HasLinkedWrites bool
	// Number is the Progress.DeferralCount that includes the request.
	Number uint64
	// encoded is the contents of its record.
	encoded []byte
}

// deferredRequests holds each DeferredRequest until a request with its id and its digest is admitted, or it is
// discarded.
type deferredRequests struct {
	byKey      map[RequestKey]*DeferredRequest
	lastNumber uint64
}

// EncodeDeferred is Encode for the record of a DeferredRequest.
func (r Request) EncodeDeferred(transactions []ledger.Transaction, hasLinkedWrites bool) []byte {
	record, _ := r.Encode(transactions)
	return codec.AppendBytes([]byte{recordDeferred}, codec.AppendBool(record[1:], hasLinkedWrites))
}

// EncodeDiscardRecord returns a record that removes the DeferredRequest with key and digest. Only logs
// of rule version 4 have it.
func EncodeDiscardRecord(key RequestKey, digest RequestDigest) []byte {
	return codec.AppendBytes([]byte{recordDiscard}, append(codec.AppendString(nil, string(key)), digest[:]...))
}

func decodeDeferredRequest(data []byte) (*DeferredRequest, error) {
	decoded := &DeferredRequest{encoded: bytes.Clone(data)} // Do not retain the whole log entry.
	reader := codec.NewReader(decoded.encoded)
	decoded.Request, decoded.HasLinkedWrites = readRequest(reader, reader, contract.Shared), reader.ReadBool()
	return decoded, reader.Finish()
}

// ListTransactions returns the transactions, whose payloads must not be modified.
func (d *DeferredRequest) ListTransactions() []ledger.Transaction { return listTransactions(d.Body) }

func listTransactions(body []byte) (transactions []ledger.Transaction) {
	for reader := codec.NewReader(body); reader.Len() > 0; {
		name, payload := ledger.ReadTransaction(reader)
		transactions = append(transactions, ledger.Transaction{Contract: string(name), Payload: payload})
	}
	return transactions
}

// getLinkedWrites requires HasLinkedWrites. A node prepares only the first transaction.
func (d *DeferredRequest) getLinkedWrites() linkedWrites {
	reader := codec.NewReader(d.Body)
	ledger.ReadTransaction(reader)
	return linkedWrites{count: d.Count - 1, credential: d.Credential, body: reader.GetUnread()}
}

func (d *DeferredRequest) getState() RequestState {
	return RequestState{Phase: PhaseDeferred, Scope: contract.Shared, Digest: d.Digest, Count: d.Count}
}

func (d *deferredRequests) addRequest(request *DeferredRequest) {
	if d.byKey == nil {
		d.byKey = map[RequestKey]*DeferredRequest{}
	}
	d.byKey[request.Key] = request
}

// listRequests returns the requests with a Number above afterNumber, in the order of the log.
func (d *deferredRequests) listRequests(afterNumber uint64) []*DeferredRequest {
	requests := slices.DeleteFunc(slices.Collect(maps.Values(d.byKey)),
		func(request *DeferredRequest) bool { return request.Number <= afterNumber })
	slices.SortFunc(requests, func(a, b *DeferredRequest) int { return cmp.Compare(a.Number, b.Number) })
	return requests
}

func (r *Replica) applyDeferredRecord(data []byte) error {
	request, err := decodeDeferredRequest(data)
	if err != nil || r.deferred.byKey[request.Key] != nil || !r.requests.rows.attachRows(&request.Request, nil) ||
		r.findFinalRefusal(request.Key, request.Digest).Phase != 0 {
		return err
	}
	if _, isAdmitted := r.requests.admit(&request.Request); isAdmitted {
		r.deferred.lastNumber++
		request.Number = r.deferred.lastNumber
		r.deferred.addRequest(request)
		r.requests.rows.holdAttachedRows(request.Key)
	}
	return nil
}

func (r *Replica) applyDiscardRecord(data []byte) error {
	reader := codec.NewReader(data)
	key := RequestKey(reader.ReadString())
	var digest RequestDigest
	reader.ReadInto(digest[:])
	if request := r.deferred.byKey[key]; request != nil && request.Digest == digest {
		delete(r.deferred.byKey, key)
		r.restoredWrites.removeRequest(key)
	}
	return reader.Finish()
}

// admitID is requestTable.admit, with the final refusals. A deferred request reserves its id, which cannot expire
// meanwhile.
func (r *Replica) admitID(request *Request) (known RequestState, isAdmitted bool) {
	if refused := r.findFinalRefusal(request.Key, request.Digest); refused.Phase != 0 {
		return refused, false
	}
	deferred := r.deferred.byKey[request.Key]
	if deferred == nil {
		return r.requests.admit(request)
	}
	if request.Digest != deferred.Digest {
		return deferred.getState(), false
	}
	delete(r.deferred.byKey, request.Key)
	// A restored company can learn of the id from the shared chain after the deferral.
	known, isKnown := r.requests.find(request.Key)
	return known, !isKnown
}

func appendDeferredRequests(buffer []byte, deferred *deferredRequests) []byte {
	return codec.AppendList(codec.AppendUint(buffer, deferred.lastNumber), deferred.listRequests(0),
		func(buffer []byte, request *DeferredRequest) []byte {
			return codec.AppendBytes(codec.AppendUint(buffer, request.Number), request.encoded)
		})
}

func readDeferredRequests(reader *codec.Reader) deferredRequests {
	deferred := deferredRequests{lastNumber: reader.ReadUint()}
	for count := reader.ReadCount(math.MaxInt); count > 0 && reader.Err() == nil; count-- {
		number := reader.ReadUint()
		request, err := decodeDeferredRequest(reader.ReadBytes())
		if err != nil {
			reader.Fail("deferred request %d: %v", number, err)
		}
		request.Number = number
		deferred.addRequest(request)
	}
	return deferred
}

// FindRequestOrDeferral is FindRequest, but also finds a request in the cold tier, one in PhaseDeferred, and the
// refusal that has ended one.
func (q *Query) FindRequestOrDeferral(key RequestKey) (request RequestState, found bool) {
	var deferred *DeferredRequest
	if q.lockLane(contract.Private) {
		deferred = q.replica.deferred.byKey[key]
	}
	q.finishRead()
	if deferred != nil {
		return deferred.getState(), true
	}
	rows := rowReader{q, contract.Private}
	if request, found = findRequest(rows, key, nil, q.getPublication().hasVersion1Requests); found {
		return request, true
	}
	return findUsedUpID(rows, key)
}

// ListDeferredRequests returns the deferred requests with a Number above afterNumber, in the order of the log.
func (q *Query) ListDeferredRequests(afterNumber uint64) []*DeferredRequest {
	defer q.finishRead()
	if !q.lockLane(contract.Private) {
		return nil
	}
	return q.replica.deferred.listRequests(afterNumber)
}
