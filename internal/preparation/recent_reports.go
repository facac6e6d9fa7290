package preparation

import (
	"hash/maphash"
	"sync"
	"time"

	"github.com/nerova-freight/ledger/contract/custody"
)

// recentSecondCount covers the event times within liveEventAge of the node's clock.
const recentSecondCount = int64(2*liveEventAge/time.Second) + 1

var reportSeed = maphash.MakeSeed()

// recentReports holds hashes of the live reports that this node has received, and that the contract compares only from
// rule version 4 on. The node checks the history for the second of two equal ones, and spares the first that read.
type recentReports struct {
	mutex   sync.Mutex
	buckets [recentSecondCount]struct {
		second int64
		// origins maps the hash of a report to that of the first request id and offset that had it.
		origins map[uint64]uint64
	}
}

// markRepetitions sets item.mayBeRepeated in the items of the request with requestID, which arrived at now.
func (r *recentReports) markRepetitions(requestID string, items []item, now time.Time) {
	for index := range items {
		operation := &items[index].operation
		kind := operation.Kind
		if (kind == custody.KindHandoff || kind == custody.KindReceive || kind == custody.KindAccept) &&
			operation.ExpectedVersion == 0 && operation.HasDetailsInWholeSecond() &&
			now.Sub(time.UnixMilli(operation.Event.Time.UnixMilli)).Abs() <= liveEventAge {
			items[index].mayBeRepeated = r.addReport(operation, maphash.String(reportSeed, requestID)+uint64(index))
		}
	}
}

// addReport reports whether the set has an equal report from another origin. A retry has the same origin.
func (r *recentReports) addReport(operation *custody.Operation, origin uint64) (isRepeated bool) {
	second := operation.Event.Time.UnixMilli / time.Second.Milliseconds()
	hash := maphash.Comparable(reportSeed, [...]string{operation.Container, operation.Company, operation.Event.Type})
	r.mutex.Lock()
	defer r.mutex.Unlock()
	bucket := &r.buckets[second%recentSecondCount]
	if bucket.second != second {
		bucket.second, bucket.origins = second, make(map[uint64]uint64, len(bucket.origins))
	}
	if firstOrigin, isKnown := bucket.origins[hash]; isKnown {
		return firstOrigin != origin
	}
	bucket.origins[hash] = origin
	return false
}
