package replica

import (
	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/storage/state"
	"github.com/nerova-freight/ledger/ledger"
)

// RequestPhase is how far a request has come.
type RequestPhase byte

const (
	// PhaseQueued means that a shared request is in the outbox.
	PhaseQueued RequestPhase = iota + 1
	// PhaseApplied means that its entries are in their chain. A shared request is
	// final once a certificate covers them.
	PhaseApplied
	// PhaseExpired means that it was not run: its UUIDv7 id is as old as a forgotten one, or its id may be a lost one.
	PhaseExpired
	// PhaseOversized is reported but never stored. One copy of a private request was not run, because its shared rows
	// exceed execution.MaxCollectedBytes.
	PhaseOversized
	// PhaseDeferred is that of a DeferredRequest, which has no row.
	PhaseDeferred
	// PhaseRefused is that of a request with a final Refusal. It has a row only if the refusal has a shared entry, which
	// Count and FirstIndex then describe.
	PhaseRefused
	// PhaseOvertaken is reported but never stored. One copy of a request was not run, because its ColdRows were outdated.
	PhaseOvertaken
)

// RequestState is what the replica remembers of a request id.
type RequestState struct {
	Phase  RequestPhase
	Scope  contract.Scope
	Digest RequestDigest
	Count  int
	// FirstIndex is the chain index of the first of Count consecutive entries.
	FirstIndex uint64
	// LinkedCount is the number of linked writes, and FirstLinkedIndex the private index of the first, or 0 if
	// they did not run.
	LinkedCount      int
	FirstLinkedIndex uint64
	// IsVersion1 reports that it was read from a row of rule version 1. It is not stored.
	IsVersion1 bool
	// Refusal is set in PhaseRefused.
	Refusal *Refusal
}

// IsTransferAbandoned reports whether an offline recovery has abandoned the shared entry of a request whose linked
// writes have run. FirstIndex is then the size of the shared chain at that recovery.
func (s RequestState) IsTransferAbandoned() bool { return s.Count == 0 && s.LinkedCount > 0 }

// RequestEvent reports the state of a request id that Options.IsAwaited named.
type RequestEvent struct {
	Key RequestKey
	RequestState
	// Outcomes is nil if they must be read from the chain.
	Outcomes []ledger.Outcome
}

// appendRequestState appends the phase and scope bytes, the digest, the count and the first index,
// and then the last two fields if there are linked writes.
func appendRequestState(buffer []byte, request RequestState) []byte {
	buffer = append(append(buffer, byte(request.Phase), byte(request.Scope)), request.Digest[:]...)
	buffer = codec.AppendUint(codec.AppendCount(buffer, request.Count), request.FirstIndex)
	if request.LinkedCount == 0 {
		return buffer
	}
	return codec.AppendUint(codec.AppendCount(buffer, request.LinkedCount), request.FirstLinkedIndex)
}

func readRequestState(reader *codec.Reader) RequestState {
	request := RequestState{Phase: RequestPhase(reader.ReadUint8()), Scope: contract.Scope(reader.ReadUint8())}
	reader.ReadInto(request.Digest[:])
	request.Count, request.FirstIndex = int(reader.ReadUint()), reader.ReadUint()
	if reader.Len() > 0 {
		request.LinkedCount, request.FirstLinkedIndex = int(reader.ReadUint()), reader.ReadUint()
	}
	return request
}

// requestTable remembers request ids. A row is its expiry bucket followed by its RequestState, and the
// store drops whole buckets. The rows of rule version 1 stay in their own tables until they have expired.
type requestTable struct {
	rows *tieredRows
	// usesBuckets is false under rule version 1.
	usesBuckets bool
	// keepsSharedIDs is set from rule version 3 on.
	keepsSharedIDs bool
	clock          expiryClock
	counts         requestCounts
	journal        requestJournal
	version1       expiryQueue
	// stamp is that of the log entry that is being applied.
	stamp    stampMilliseconds
	key, row []byte
	// lateIDTimes, unless nil, caches the row of lateIDsKey.
	lateIDTimes *idTimeRange
}

func (t *requestTable) attachStore(rows *tieredRows) {
	t.rows, t.lateIDTimes = rows, nil
	t.dropExpiredBuckets()
}

func (t *requestTable) dropExpiredBuckets() {
	t.rows.ExpireRows(tableDatedRequests, t.clock.firstDatedBucket)
	t.rows.ExpireRows(tableUndatedRequests, t.clock.firstUndatedBucket)
	t.counts.dated.dropBucketsBefore(t.clock.firstDatedBucket)
	t.counts.undated.dropBucketsBefore(t.clock.firstUndatedBucket)
}

// startBuckets activates rule version 2. The requests in the outbox, queuedKeys, move to its tables.
func (t *requestTable) startBuckets(queuedKeys []RequestKey) {
	t.usesBuckets = true
	for _, key := range queuedKeys {
		queued, _ := findRequest(t.rows, key, nil, true)
		t.rows.Delete([]byte(key))
		t.store(key, queued)
	}
}

// advanceTime starts a log entry, and forgets the ids whose window has passed.
func (t *requestTable) advanceTime(stamp stampMilliseconds) {
	t.stamp = stamp
	if t.hasVersion1Rows() {
		openBucket := t.version1.tail
		t.version1.expireRequests(t.rows.Store, stamp, t.keepSharedID)
		if t.journal.isStarted() && t.version1.tail > openBucket {
			if row, found := t.rows.Get(makeExpiryKey(openBucket)); found {
				t.journal.addRow(makeExpiryKey(openBucket), row)
			}
		}
	}
	if t.usesBuckets {
		t.clock.advance(stamp)
		t.dropExpiredBuckets()
	}
}

// keepSharedID copies the expiring row of rule version 1 under key to the current tables, if they would never forget
// it.
func (t *requestTable) keepSharedID(key RequestKey) {
	if t.keepsSharedIDs && key.GetTime() == 0 {
		if request, found := t.find(key); found && request.Scope == contract.Shared {
			t.store(key, request)
		}
	}
}

func (t *requestTable) hasVersion1Rows() bool { return !t.usesBuckets || !t.version1.isEmpty() }

// getForgottenTime returns a time that no forgotten UUIDv7 id is dated after.
func (t *requestTable) getForgottenTime() int64 {
	return max(t.clock.forgottenTime, t.version1.forgottenTime)
}

// appendRowKey appends the store key of key under rule version 2.
func appendRowKey(buffer []byte, key RequestKey) []byte {
	if key.GetTime() != 0 {
		return append(append(buffer, tableDatedRequests), key[1:]...)
	}
	return append(append(buffer, tableUndatedRequests), key...)
}

// declareKeys calls declare with each store key that find reads for key.
func (t *requestTable) declareKeys(key RequestKey, declare func([]byte)) {
	t.key = appendRowKey(t.key[:0], key)
	declare(t.key)
	if t.hasVersion1Rows() {
		declare([]byte(key))
	}
}

func (t *requestTable) find(key RequestKey) (RequestState, bool) {
	return findRequest(t.rows, key, t.key[:0], t.hasVersion1Rows())
}

func findRequest(rows contract.Reader, key RequestKey, scratch []byte, hasVersion1Rows bool) (RequestState, bool) {
	if row, found := rows.Get(appendRowKey(scratch, key)); found {
		reader := codec.NewReader(row)
		reader.ReadUint()
		request := readRequestState(reader)
		if request.Phase == PhaseRefused {
			request.Refusal = newLostRefusal(key, request.Digest) // The row of the refusal has the reason.
		}
		return request, true
	}
	if hasVersion1Rows {
		if row, found := rows.Get([]byte(key)); found {
			request := readRequestState(codec.NewReader(row))
			request.IsVersion1 = true
			return request, true
		}
	}
	return RequestState{}, false
}

// admit reports whether request is to be executed. If not, known is the state to report to its client, or
// zero if the call ends as pending.
func (t *requestTable) admit(request *Request) (known RequestState, isAdmitted bool) {
	if known, found := t.find(request.Key); found {
		return known, false
	}
	idTime := request.Key.GetTime()
	expired := RequestState{Phase: PhaseExpired, Scope: request.Scope, Digest: request.Digest}
	if idTime == 0 {
		if t.mayRepeatLostRequest(request) {
			return expired, false
		}
		// Once that bucket is forgotten, an earlier copy of the same call may have run.
		if t.usesBuckets {
			return RequestState{}, request.ExpiryBucket >= t.clock.forgottenUndatedEnd
		}
		return RequestState{}, request.ExpiryBucket >= t.version1.head
	}
	if idTime <= t.getForgottenTime() || t.mayBeLostLateID(request, idTime) {
		return expired, false
	}
	if !t.usesBuckets && idTime < t.stamp.time-t.stamp.window {
		// The refusal rests on this leader's clock. A later copy must not run under another's.
		t.store(request.Key, expired)
		return expired, false
	}
	return RequestState{}, true
}

// store writes the row of a request, and starts its window once it has an outcome.
func (t *requestTable) store(key RequestKey, request RequestState) {
	if !t.usesBuckets {
		t.row = appendRequestState(t.row[:0], request)
		t.rows.Put([]byte(key), t.row)
		if request.Phase != PhaseQueued {
			t.version1.addKey(t.rows.Store, key)
		}
		return
	}
	var bucket uint64 = state.NeverExpires
	t.key = appendRowKey(t.key[:0], key)
	switch idTime := key.GetTime(); {
	case request.Phase == PhaseQueued:
	case idTime != 0:
		bucket = t.clock.assignDatedBucket(idTime, t.stamp.window)
		t.counts.dated.addID(bucket, maxDatedCountBuckets)
	case request.Scope == contract.Private && !t.rows.hasUnpurgedTombstone(t.key):
		bucket = t.clock.assignUndatedBucket()
		t.counts.undated.addID(bucket, maxUndatedCountBuckets)
	default:
		bucket = t.rows.getPermanentBucket()
		t.counts.permanentCount++
	}
	t.row = appendRequestState(codec.AppendUint(t.row[:0], bucket), request)
	t.rows.Put(t.key, t.row)
	if request.Phase != PhaseQueued {
		t.journal.addRow(t.key, t.row)
	}
}
