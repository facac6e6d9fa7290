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
		hashes map[uint64]struct{}
	}
}

// markRepetitions sets item.mayBeRepeated in the items of a request that arrived at now.
func (r *recentReports) markRepetitions(items []item, now time.Time) {
	for index := range items {
		operation := &items[index].operation
		kind := operation.Kind
		if (kind == custody.KindHandoff || kind == custody.KindReceive || kind == custody.KindAccept) &&
			operation.ExpectedVersion == 0 && operation.HasDetailsInWholeSecond() &&
			now.Sub(time.UnixMilli(operation.Event.Time.UnixMilli)).Abs() <= liveEventAge {
			items[index].mayBeRepeated = r.addReport(operation)
		}
	}
}

// addReport reports whether the set already had a report with the container, the type and the time of operation.
func (r *recentReports) addReport(operation *custody.Operation) (isKnown bool) {
	second := operation.Event.Time.UnixMilli / time.Second.Milliseconds()
	hash := maphash.Comparable(reportSeed, [...]string{operation.Container, operation.Event.Type})
	r.mutex.Lock()
	defer r.mutex.Unlock()
	bucket := &r.buckets[second%recentSecondCount]
	if bucket.second != second {
		bucket.second, bucket.hashes = second, make(map[uint64]struct{}, len(bucket.hashes))
	}
	_, isKnown = bucket.hashes[hash]
	bucket.hashes[hash] = struct{}{}
	return isKnown
}
