package replica

import (
	"math"
	"slices"
	"strings"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/contract"
)

const (
	// maxRefusalCount bounds the metadata. Beyond it, a refusal is not stored until an earlier one has expired.
	maxRefusalCount = 4096
	maxReasonBytes  = 300
)

// Refusal says why a node could not admit a request whose client may not have been told. It is immutable.
type Refusal struct {
	Key    RequestKey
	Digest RequestDigest
	Reason string
	// IsFinal means that no copy of the request can run, for as long as its id would be remembered.
	IsFinal bool
	// bucket is the expiry bucket that a row of Key would have.
	bucket uint64
}

// refusalTable is part of the metadata. A refusal has no entry in a chain, so a rebuild could not prove that it has
// all their rows.
type refusalTable struct {
	// Both are in the order of the log.
	all   []*Refusal
	byKey map[RequestKey][]*Refusal
}

// EncodeRecord returns a record that stores the refusal unless the id is in use, and discards its DeferredRequest.
func (r Refusal) EncodeRecord() []byte {
	r.Reason = strings.ToValidUTF8(r.Reason[:min(len(r.Reason), maxReasonBytes)], "")
	return codec.AppendBytes([]byte{recordRefusal}, appendRefusal(nil, &r))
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
	isExpired := func(refusal *Refusal) bool { return refusal.isExpired(clock) }
	if all := t.all; slices.ContainsFunc(all, isExpired) {
		*t = refusalTable{}
		for _, refusal := range slices.DeleteFunc(all, isExpired) {
			t.addRefusal(refusal)
		}
	}
}

// findFinalRefusal returns the state of a request that must not run, or the zero state.
func (r *Replica) findFinalRefusal(key RequestKey, digest RequestDigest) RequestState {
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
	if err := reader.Finish(); err != nil || r.rules.Version < ruleVersion5 {
		return err
	}
	request := &Request{Key: refusal.Key, Digest: refusal.Digest, ExpiryBucket: math.MaxUint64}
	if !r.admitRequest(request) {
		return nil
	}
	r.restoredWrites.removeRequest(refusal.Key)
	clock := &r.requests.clock
	if r.refusals.dropExpiredRefusals(clock); len(r.refusals.all) >= maxRefusalCount {
		return nil
	}
	if idTime := refusal.Key.GetTime(); idTime != 0 {
		refusal.bucket = clock.assignDatedBucket(idTime, r.requests.stamp.window)
	} else {
		refusal.bucket = clock.assignUndatedBucket()
	}
	r.refusals.addRefusal(refusal)
	r.admitRequest(request) // This reports a final refusal to the waiting clients.
	return nil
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

// FindRefusal returns the last refusal of a request id, or nil.
func (q *Query) FindRefusal(key RequestKey) *Refusal {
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
