package intake

import (
	"cmp"
	"time"

	"github.com/nerova-freight/ledger/internal/agent/agentlog"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/platform/timing"
)

// A fragment has fragmentBytesPerMillisecond for each millisecond that a commit takes without one, so it delays a
// private write by the same fraction in a distant or slow company.
const (
	fragmentBytesPerMillisecond = 24 << 10
	minFragmentBytes            = 64 << 10
	// A record that fills no more than maxUnsplitFragmentCount stays whole, as each fragment costs its handoffs a commit.
	maxUnsplitFragmentCount = 3
	// Without a private request for privateIdleTime, there is nothing to interleave.
	privateIdleTime = time.Second
	// maxBacklogFragmentCount enlarges the fragments of a company that would otherwise fall behind the others.
	maxBacklogFragmentCount = 64
	maxLatencySample        = 50 * time.Millisecond
)

// agentQueue holds the agent's records. They carry other companies' blocks, and a private write waits for all bytes
// before it in the log. A large record therefore enters the log in fragments, of which one is in flight at a time.
type agentQueue struct {
	records [][]byte
	// byteCount is the size of records.
	byteCount  int
	fixedLimit int
	fragmenter agentlog.Fragmenter
	// isPrivateIdle reports that no private request has arrived for privateIdleTime.
	isPrivateIdle bool
	// baseLatency is the moving average of the commit latency of the entries that no fragment delayed.
	baseLatency time.Duration
}

func (q *agentQueue) addRecord(record []byte) {
	q.records = append(q.records, record)
	q.byteCount += len(record)
}

func (q *agentQueue) isEmpty() bool { return len(q.records) == 0 && !q.fragmenter.HasFragment() }

func (q *agentQueue) observeBaseLatency(latency time.Duration) {
	q.baseLatency = timing.UpdateAverage(q.baseLatency, min(latency, maxLatencySample), averageWeight)
}

// getEntryLimit returns the number of bytes that one entry takes from the queue.
func (q *agentQueue) getEntryLimit() int {
	if !q.isFragmenting() {
		return maxClassBytes
	}
	scaledBytes := int(fragmentBytesPerMillisecond * q.baseLatency.Microseconds() / 1000)
	limit := max(scaledBytes, q.byteCount/maxBacklogFragmentCount, minFragmentBytes)
	return cmp.Or(q.fixedLimit, min(limit, maxClassBytes))
}

func (q *agentQueue) isFragmenting() bool {
	return !q.isPrivateIdle || q.fixedLimit > 0
}

func (q *agentQueue) startsWithFragment() bool {
	return q.fragmenter.HasFragment() ||
		q.isFragmenting() && len(q.records) > 0 && len(q.records[0]) > maxUnsplitFragmentCount*q.getEntryLimit()
}

func (q *agentQueue) removeRecord() []byte {
	record := q.records[0]
	q.records[0], q.records = nil, q.records[1:]
	q.byteCount -= len(record)
	return record
}

// takeRecords returns the log records of the next entry: one fragment, or whole records up to the limit.
func (q *agentQueue) takeRecords() (taken [][]byte) {
	limit := q.getEntryLimit()
	if q.startsWithFragment() {
		if !q.fragmenter.HasFragment() {
			q.fragmenter = agentlog.NewFragmenter(q.removeRecord())
		}
		return [][]byte{replica.AppendAgentRecord(nil, q.fragmenter.TakeFragment(limit))}
	}
	for len(q.records) > 0 && (len(taken) == 0 || len(q.records[0]) <= limit) {
		limit -= len(q.records[0])
		taken = append(taken, replica.AppendAgentRecord(nil, q.removeRecord()))
	}
	return taken
}
