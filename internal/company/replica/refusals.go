package replica

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/contract"
)

const (
	// maxRefusalCount bounds the refusalTable. Beyond it, a refusal is not added until an earlier one has expired.
	maxRefusalCount = 4096
	maxReasonBytes  = 300
)

// Refusal says why a node could not admit a request whose client may not have been told. It is immutable.
type Refusal struct {
	Key    RequestKey
	Digest RequestDigest
	Reason string
	// IsFinal means that no copy of the request can run. Before ruleVersion6, that ends with the request window.
	IsFinal bool
	// bucket is the expiry bucket that a row of Key would have.
	bucket uint64
}

// refusalTable is part of the metadata. From ruleVersion6 on it holds only the refusals that are not final.
type refusalTable struct {
	// Both are in the order of the log.
	all   []*Refusal
	byKey map[RequestKey][]*Refusal
}

// EncodeRecord returns a record that stores the refusal unless the id is in use, and discards its DeferredRequest.
func (r Refusal) EncodeRecord() []byte { return r.EncodeRecordWith(nil) }

// EncodeRecordWith is EncodeRecord with rows attached, unless they are nil.
func (r Refusal) EncodeRecordWith(rows *ColdRows) []byte {
	r.Reason = strings.ToValidUTF8(r.Reason[:min(len(r.Reason), maxReasonBytes)], "")
	data := appendRefusal(nil, &r)
	if rows != nil {
		data = appendColdRows(data, rows)
	}
	return codec.AppendBytes([]byte{recordRefusal}, data)
}

func appendRefusal(buffer []byte, refusal *Refusal) []byte {
	buffer = append(codec.AppendString(buffer, string(refusal.Key)), refusal.Digest[:]...)
	return codec.AppendBool(codec.AppendString(buffer, refusal.Reason), refusal.IsFinal)
}

func readRefusal(reader *codec.Reader) *Refusal {
	refusal := &Refusal{Key: RequestKey(reader.ReadString())}
	reader.ReadInto(refusal.Digest[:])
	refusal.Reason, refusal.IsFinal = reader.ReadString(), reader.ReadBool()
	return refusal
}

func (r *Refusal) isExpired(clock *expiryClock) bool {
	if r.Key.GetTime() != 0 {
		return r.bucket < clock.firstDatedBucket
	}
	return r.bucket < clock.firstUndatedBucket
}

func (t *refusalTable) addRefusal(refusal *Refusal) {
	if t.byKey == nil {
		t.byKey = map[RequestKey][]*Refusal{}
	}
	t.all, t.byKey[refusal.Key] = append(t.all, refusal), append(t.byKey[refusal.Key], refusal)
}

func (t *refusalTable) dropExpiredRefusals(clock *expiryClock) {
	t.dropRefusals(func(refusal *Refusal) bool { return refusal.isExpired(clock) })
}

func (t *refusalTable) dropRefusals(isDropped func(*Refusal) bool) {
	if all := t.all; slices.ContainsFunc(all, isDropped) {
		*t = refusalTable{}
		for _, refusal := range slices.DeleteFunc(all, isDropped) {
			t.addRefusal(refusal)
		}
	}
}

// findFinalRefusal returns the state of a request that must not run, or the zero state.
func (r *Replica) findFinalRefusal(key RequestKey, digest RequestDigest) RequestState {
	if r.refusalRowCount > 0 && readRefusalRow(r.requests.rows, makeRefusalRowKey(key)) != nil {
		if refusal, _ := findRefusalRow(r.requests.rows, key, digest); refusal != nil {
			return RequestState{Phase: PhaseRefused, Digest: digest, Refusal: refusal}
		}
		if state, isUsedUp := findUsedUpID(r.requests.rows, key); isUsedUp {
			return state
		}
	}
	for _, refusal := range r.refusals.byKey[key] {
		if refusal.IsFinal && refusal.Digest == digest && !refusal.isExpired(&r.requests.clock) {
			return RequestState{Phase: PhaseRefused, Digest: digest, Refusal: refusal}
		}
	}
	return RequestState{}
}

func (r *Replica) applyRefusalRecord(data []byte) error {
	reader := codec.NewReader(data)
	refusal := readRefusal(reader)
	request := &Request{Key: refusal.Key, Digest: refusal.Digest, ExpiryBucket: math.MaxUint64}
	if reader.Len() > 0 {
		request.ColdRows = readColdRows(reader)
	}
	if err := reader.Finish(); err != nil || r.rules.Version < ruleVersion5 {
		return err
	}
	deferred := r.deferred.byKey[refusal.Key]
	if !r.attachColdRows(request, nil) || !r.admitRequest(request) {
		return nil
	}
	r.restoredWrites.removeRequest(refusal.Key)
	switch {
	case !refusal.IsFinal || r.rules.Version < ruleVersion6:
		r.addExpiringRefusal(refusal)
	case deferred == nil && !r.hasDroppedCopy(refusal):
		r.storeRefusalRow(refusal)
	case r.canQueueRefusalEntry():
		r.queueRefusalEntry(refusal, cmp.Or(deferred, &DeferredRequest{}).Credential)
		r.requests.rows.holdAttachedRows(refusal.Key)
		return nil
	default:
		r.storeRefusalRow(refusal)
		r.putRefusalRow(makeUsedUpIDRowKey(refusal.Key), refusal)
	}
	r.admitRequest(request) // This reports a final refusal to the waiting clients.
	return nil
}

func (r *Replica) addExpiringRefusal(refusal *Refusal) {
	clock := &r.requests.clock
	if r.refusals.dropExpiredRefusals(clock); len(r.refusals.all) >= maxRefusalCount {
		return
	}
	if idTime := refusal.Key.GetTime(); idTime != 0 {
		refusal.bucket = clock.assignDatedBucket(idTime, r.requests.stamp.window)
	} else {
		refusal.bucket = clock.assignUndatedBucket()
	}
	r.refusals.addRefusal(refusal)
}

func appendRefusalTable(buffer []byte, table *refusalTable) []byte {
	return codec.AppendList(buffer, table.all, func(buffer []byte, refusal *Refusal) []byte {
		return codec.AppendUint(appendRefusal(buffer, refusal), refusal.bucket)
	})
}

func readRefusalTable(reader *codec.Reader) (table refusalTable) {
	for count := reader.ReadCount(maxRefusalCount); count > 0 && reader.Err() == nil; count-- {
		refusal := readRefusal(reader)
		refusal.bucket = reader.ReadUint()
		table.addRefusal(refusal)
	}
	return table
}

// FindRefusal returns a refusal of a request id, or nil. A refusal in the refusalTable is later than any row of its id.
func (q *Query) FindRefusal(key RequestKey) *Refusal {
	if refusal := q.findExpiringRefusal(key); refusal != nil {
		return refusal
	}
	return readRefusalRow(rowReader{q, contract.Private}, makeRefusalRowKey(key))
}

func (q *Query) findExpiringRefusal(key RequestKey) *Refusal {
	defer q.finishRead()
	if !q.lockLane(contract.Private) {
		return nil
	}
	refusals := q.replica.refusals.byKey[key]
	if len(refusals) == 0 || refusals[len(refusals)-1].isExpired(&q.replica.requests.clock) {
		return nil
	}
	return refusals[len(refusals)-1]
}
