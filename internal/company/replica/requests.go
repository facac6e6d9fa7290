package replica

import (
	"encoding/binary"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/codec"
	"github.com/nerova-freight/ledger/ledger"
)

// First bytes of the state keys that the replica owns. Package execution owns
// 'l', 'p' and 's'.
const (
	tableNamedRequests byte = 'r'
	tableUUIDRequests  byte = 'u'
	tableExpiry        byte = 'x'
)

const (
	// An expiry bucket closes at this size or age, whichever comes first.
	expiryBucketBytes        = 8 << 10
	expiryBucketMilliseconds = 1000
	// minimumSweepBytes is the size of the keys that any log entry may expire,
	// beyond twice the size of those that it adds.
	minimumSweepBytes = 2 * expiryBucketBytes
)

// RequestPhase is how far a request has come.
type RequestPhase byte

const (
	// PhaseQueued means that a shared request is in the outbox.
	PhaseQueued RequestPhase = iota + 1
	// PhaseApplied means that its entries are in their chain. A shared request is
	// final once a certificate covers them.
	PhaseApplied
	// PhaseExpired means that it was not run: its UUIDv7 id is older than the window.
	PhaseExpired
)

// RequestState is what the replica remembers of a request id. Its row is the
// phase and scope bytes, the digest, the count and the first index.
type RequestState struct {
	Phase  RequestPhase
	Scope  contract.Scope
	Digest RequestDigest
	Count  int
	// FirstIndex is the chain index of the first of Count consecutive entries.
	FirstIndex uint64
}

// RequestEvent reports the state of a request id that Options.IsAwaited named.
type RequestEvent struct {
	Key RequestKey
	RequestState
	// Outcomes is nil unless the request was executed just now.
	Outcomes []ledger.Outcome
}

// expiryQueue orders remembered request ids by the time of their outcome. A
// closed bucket is a state row under its number: its age, then its keys.
type expiryQueue struct {
	// age is the sum of every Stamp.Elapsed, in milliseconds.
	age int64
	// The closed buckets are those from head up to tail.
	head, tail uint64
	openKeys   []byte
	openAge    int64
	// forgottenTime is the newest time in any forgotten UUIDv7 id.
	forgottenTime int64
	// sweepCredit paces expiry, in bytes of keys.
	sweepCredit int64
}

func (r *Replica) findRequest(key RequestKey) (RequestState, bool) {
	row, found := r.storage.State.Get([]byte(key))
	if !found {
		return RequestState{}, false
	}
	reader := codec.NewReader(row)
	state := RequestState{Phase: RequestPhase(reader.ReadUint8()), Scope: contract.Scope(reader.ReadUint8())}
	reader.ReadInto(state.Digest[:])
	state.Count, state.FirstIndex = int(reader.ReadUint()), reader.ReadUint()
	return state, true
}

// admitRequest reports whether request is to be executed: its id is neither
// known nor expired. Otherwise it reports the id's state to a waiting client.
func (r *Replica) admitRequest(request Request, stamp stampMilliseconds) bool {
	state, found := r.findRequest(request.Key)
	if !found {
		idTime := request.Key.GetTime()
		if idTime == 0 {
			// Once that bucket is forgotten, an earlier copy of the same call may have run. This
			// copy is then dropped, and the call ends as pending.
			return request.ExpiryBucket >= r.expiry.head
		}
		if idTime >= stamp.time-stamp.window && idTime > r.expiry.forgottenTime {
			return true
		}
		state = RequestState{Phase: PhaseExpired, Scope: request.Scope, Digest: request.Digest}
		if idTime > r.expiry.forgottenTime {
			// The refusal rests on this leader's clock. A later copy must not run under another's.
			r.storeRequest(RequestEvent{Key: request.Key, RequestState: state}, false)
		}
	}
	if r.options.IsAwaited(request.Key) {
		r.output.Requests = append(r.output.Requests, RequestEvent{Key: request.Key, RequestState: state})
	}
	return false
}

// storeRequest writes the row of a request, and starts its window once it has
// an outcome.
func (r *Replica) storeRequest(event RequestEvent, isAwaited bool) {
	row := append(append(r.scratch[:0], byte(event.Phase), byte(event.Scope)), event.Digest[:]...)
	r.scratch = codec.AppendUint(codec.AppendCount(row, event.Count), event.FirstIndex)
	r.storage.State.Put([]byte(event.Key), r.scratch)
	if isAwaited {
		r.output.Requests = append(r.output.Requests, event)
	}
	if event.Phase == PhaseQueued {
		return
	}
	if len(r.expiry.openKeys) == 0 {
		r.expiry.openAge = r.expiry.age
	}
	r.expiry.openKeys = codec.AppendString(r.expiry.openKeys, string(event.Key))
	r.expiry.sweepCredit += 2 * int64(len(event.Key)+1)
	if len(r.expiry.openKeys) >= expiryBucketBytes {
		r.closeExpiryBucket()
	}
}

func makeExpiryKey(bucket uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{tableExpiry}, bucket)
}

func (r *Replica) closeExpiryBucket() {
	queue := &r.expiry
	r.storage.State.Put(makeExpiryKey(queue.tail), append(codec.AppendInt(nil, queue.age), queue.openKeys...))
	queue.tail++
	queue.openKeys = queue.openKeys[:0]
}

// expireRequests advances the age, and forgets a bounded number of ids whose
// window has passed.
func (r *Replica) expireRequests(stamp stampMilliseconds) {
	queue := &r.expiry
	queue.age += stamp.elapsed
	if len(queue.openKeys) > 0 && queue.age-queue.openAge >= expiryBucketMilliseconds {
		r.closeExpiryBucket()
	}
	credit := queue.sweepCredit + minimumSweepBytes
	for queue.sweepCredit = 0; credit > 0 && queue.head < queue.tail; queue.head++ {
		bucketKey := makeExpiryKey(queue.head)
		row, _ := r.storage.State.Get(bucketKey)
		reader := codec.NewReader(row)
		if reader.ReadInt()+stamp.window > queue.age {
			return
		}
		credit -= int64(len(row))
		var keys []RequestKey // Deleting invalidates row.
		for reader.Len() > 0 {
			keys = append(keys, RequestKey(reader.ReadString()))
		}
		for _, key := range keys {
			queue.forgottenTime = max(queue.forgottenTime, key.GetTime())
			r.storage.State.Delete([]byte(key))
		}
		r.storage.State.Delete(bucketKey)
	}
}
