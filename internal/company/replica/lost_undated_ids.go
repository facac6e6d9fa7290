package replica

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"io"
	"math"
	"slices"
	"time"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/ledger"
)

// An id is lost only if the requestJournal lacks it too.
// A lost id without a date cannot be recognized, but the transactions of its request are in the chain. A restore
// therefore stores a row for each recent private transaction that no id covers. For one request window, an unknown
// undated id is refused as expired if its request starts with such a transaction. The rows are those of undated ids
// that no client can send. They also cover the lost UUIDv7 ids that are dated after the restore, since refusing all ids
// of such dates would refuse the new ones.

// lostWritesKey has a row while any key that it prefixes has one.
const lostWritesKey RequestKey = "\xfe"

// lateIDsKey has a permanent row whose Digest has the last and then the first date of those ids, in big endian.
const lateIDsKey RequestKey = "\xfd"

func makeLostWriteKey(transaction ledger.Transaction) RequestKey {
	digest := sha256.Sum256(encodeRepeatedFields(transaction))
	return lostWritesKey + RequestKey(digest[:len(RequestDigest{})])
}

// idTimeRange is the dates from first to last, in Unix milliseconds. Both are 0 if it is empty.
type idTimeRange struct{ first, last int64 }

func (t *requestTable) getLateIDTimes() idTimeRange {
	if t.lateIDTimes == nil {
		row, _ := t.find(lateIDsKey)
		t.lateIDTimes = &idTimeRange{
			first: int64(binary.BigEndian.Uint64(row.Digest[8:])), last: int64(binary.BigEndian.Uint64(row.Digest[:])),
		}
	}
	return *t.lateIDTimes
}

// addLateIDTimes extends the stored range, which an earlier restore may have left, to include added.
func (t *requestTable) addLateIDTimes(added idTimeRange) {
	if stored := t.getLateIDTimes(); stored.last > t.getForgottenTime() {
		added = idTimeRange{first: min(stored.first, added.first), last: max(stored.last, added.last)}
	}
	row := RequestState{Phase: PhaseExpired, Scope: contract.Shared}
	binary.BigEndian.PutUint64(row.Digest[:], uint64(added.last))
	binary.BigEndian.PutUint64(row.Digest[8:], uint64(added.first))
	t.store(lateIDsKey, row)
	t.lateIDTimes = nil
}

// mayBeLostLateID takes a request whose UUIDv7 id is unknown. The rows of the transactions last for one window, so an
// id that is too old to be a new one is refused without them.
func (t *requestTable) mayBeLostLateID(request *Request, idTime int64) bool {
	return t.usesBuckets && idTime <= t.getLateIDTimes().last && idTime >= t.getLateIDTimes().first &&
		(idTime < t.clock.trustedTime-t.stamp.window/4 || t.mayRepeatLostRequest(request))
}

// mayRepeatLostRequest takes a request whose id is unknown. That of a refusal has no scope and no transactions, so it
// may be any lost one.
func (t *requestTable) mayRepeatLostRequest(request *Request) bool {
	isRefusal := request.Scope == 0
	if !isRefusal && (request.Scope != contract.Private || request.Count == 0) || !t.usesBuckets {
		return false
	}
	if _, hasLostWrites := t.find(lostWritesKey); !hasLostWrites || isRefusal {
		return hasLostWrites
	}
	name, payload := ledger.ReadTransaction(codec.NewReader(request.Body))
	_, isLost := t.find(makeLostWriteKey(ledger.Transaction{Contract: string(name), Payload: payload}))
	return isLost
}

// ExpireRepeatedWrites stores those rows for the entries of the last window, and the ids in the request lists. It is
// for a replica that has lost ids, and that nothing else uses meanwhile. The lost ids that ExpireUnknownIDs does not
// cover are dated from firstLateTime to lastIDTime. fetch supplies unreadable shared entries.
func (r *Replica) ExpireRepeatedWrites(
	ctx context.Context, window time.Duration, firstLateTime, lastIDTime time.Time, fetch storage.FetchSharedFunc,
) error {
	requests, size := &r.requests, r.storage.Private.GetSize()
	requests.journal = requestJournal{}
	if requests.hasVersion1Rows() {
		// The metadata has no dates of these ids. The rows and mayBeLostLateID cover three quarters of a window ahead.
		now := time.Now()
		firstLateTime = now.Add(time.Millisecond)
		lastIDTime = slices.MaxFunc([]time.Time{lastIDTime, now.Add(window * 3 / 4)}, time.Time.Compare)
		r.ExpireUnknownIDs(now)
		if err := r.ActivateLatestRules(); err != nil { // Rule version 1 has no such rows.
			return err
		}
	}
	if err := r.restoreListedIDs(ctx, firstLateTime.UnixMilli(), fetch); err != nil {
		return err
	}
	hasLateIDs := !lastIDTime.Before(firstLateTime)
	if !hasLateIDs && requests.clock.undatedEnd <= requests.clock.firstUndatedBucket {
		return nil // It had no undated private id.
	}
	if hasLateIDs {
		requests.addLateIDTimes(idTimeRange{first: firstLateTime.UnixMilli(), last: lastIDTime.UnixMilli()})
	}
	endTime := min(time.Now().UnixMilli(), cmp.Or(requests.clock.trustedTime, math.MaxInt64)) // Either may be fast.
	start := r.findFirstEntrySince(ctx, time.UnixMilli(endTime).Add(-window))
	covered, undatedCount, err := r.listCoveredEntries(start, size)
	hasUndatedIDs := start >= requests.counts.start.private && undatedCount >= requests.counts.undated.sumCounts()
	if err != nil || hasUndatedIDs && !hasLateIDs {
		return err
	}
	row := RequestState{Phase: PhaseExpired, Scope: contract.Private, FirstIndex: size}
	var hasRows bool
	// The restore has reported any damaged entry.
	gapErr, err := visitReadableEntries(ctx, r.storage.Private, start, func(index uint64, data []byte) error {
		if entry, _ := ledger.DecodeEntry(data); entry.Kind == ledger.KindPrivate && !covered.contains(index) {
			requests.store(makeLostWriteKey(entry.Transaction), row)
			hasRows = true
		}
		return r.flushLostRowsIfDue()
	})
	if hasRows {
		requests.store(lostWritesKey, row)
	}
	return cmp.Or(err, r.options.checkGapIsPermanent(gapErr), r.writer.Err())
}

// flushLostRowsIfDue bounds the memory of ExpireRepeatedWrites.
func (r *Replica) flushLostRowsIfDue() error {
	if r.writer.State.GetDirtyBytes() < maxRebuildDirtyBytes || !r.CanFlush() {
		return nil
	}
	return r.BeginFlush()()
}

// findFirstEntrySince returns a private index that no entry since startTime precedes. An entry that is dated before an
// earlier one stems from a slow clock, so its time proves nothing.
func (r *Replica) findFirstEntrySince(ctx context.Context, startTime time.Time) (start uint64) {
	var lastTime int64
	// An unreadable entry counts as a recent one.
	_ = r.storage.Private.Read(ctx, 0, r.storage.Private.GetSize(), func(index uint64, data []byte) error {
		entry, err := ledger.DecodeEntry(data)
		if entry.Time >= startTime.UnixMilli() {
			return io.EOF
		}
		if err == nil && entry.Time >= lastTime {
			start, lastTime = index+1, entry.Time
		}
		return err
	})
	return start
}

// listCoveredEntries returns the private indexes in [start, end) that belong to a stored id, and the number of undated
// private ids that requestCounts covers.
func (r *Replica) listCoveredEntries(start, end uint64) (covered indexSet, undatedCount uint64, err error) {
	covered = indexSet{}
	for _, keyspace := range []byte{tableDatedRequests, tableUndatedRequests, tableNamedRequests, tableUUIDRequests} {
		rows := r.writer.State.NewIterator([]byte{keyspace}, []byte{keyspace + 1})
		for rows.Next() {
			request := decodeRequestRow(rows.Key(), rows.Value())
			if request.FirstLinkedIndex != 0 {
				covered.addRange(request.FirstLinkedIndex, request.LinkedCount, start, end)
			}
			if request.Scope != contract.Private {
				continue
			}
			covered.addRange(request.FirstIndex, request.Count, start, end)
			if keyspace == tableUndatedRequests && !r.requests.counts.start.includesRequest(request) {
				undatedCount++
			}
		}
		err = cmp.Or(err, rows.Close())
	}
	return covered, undatedCount, err
}
