package replica

import (
	"sync"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/company/sharedlane"
	"github.com/nerova-freight/ledger/internal/contract/execution"
)

// maxUnresolvedBytes bounds the requests that wait for the shared lane. One beyond it is dropped, and the
// node that received it sends it again.
const maxUnresolvedBytes = 32 << 20

// MarkUnresolved changes the record of a private request into one that needs shared rows. The leader
// passes it to AddUnresolvedRecords instead of proposing it.
func MarkUnresolved(record []byte) { record[0] = recordUnresolved }

// IsUnresolvedRecord reports whether MarkUnresolved has changed record.
func IsUnresolvedRecord(record []byte) bool { return len(record) > 0 && record[0] == recordUnresolved }

// unresolvedQueue holds concatenations of unresolved records.
type unresolvedQueue struct {
	// mutex guards arrived and arrivedBytes.
	mutex        sync.Mutex
	arrived      [][]byte
	arrivedBytes int
	// waiting holds records that had arrived when requiredSlot was the last woven slot.
	waiting      [][]byte
	requiredSlot uint64
}

// AddUnresolvedRecords queues concatenated unresolved records, and keeps them. Once the shared lane has
// executed all woven blocks, Output.LaneRecords has each request with the shared rows that it reads. It is
// safe for concurrent use.
func (r *Replica) AddUnresolvedRecords(records []byte) {
	q := &r.unresolved
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.arrivedBytes < maxUnresolvedBytes && r.published.Load().SharedPause == nil {
		q.arrived = append(q.arrived, records)
		q.arrivedBytes += len(records)
	}
}

func (q *unresolvedQueue) isEmpty() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.arrived)+len(q.waiting) == 0
}

// takeRecords returns the records that may read the shared state at the end of executedSlot.
func (q *unresolvedQueue) takeRecords(wovenSlot, executedSlot uint64) (taken [][]byte) {
	if len(q.waiting) == 0 || executedSlot >= wovenSlot {
		q.mutex.Lock()
		q.waiting, q.requiredSlot = append(q.waiting, q.arrived...), wovenSlot
		q.arrived, q.arrivedBytes = nil, 0
		q.mutex.Unlock()
	}
	if executedSlot >= q.requiredSlot {
		taken, q.waiting = q.waiting, nil
	}
	return taken
}

// appendResolvedRecords appends a recordResolved for each of the concatenated unresolved records. The lane is at
// the end of slot.
func appendResolvedRecords(resolved [][]byte, records []byte, lane *sharedlane.Lane, slot uint64) [][]byte {
	for reader := codec.NewReader(records); reader.ReadUint8() == recordUnresolved; {
		encoded := reader.GetUnread()
		request := readRequest(reader, reader, contract.Private)
		if reader.Err() == nil {
			record := codec.AppendUint([]byte{recordResolved}, slot)
			record = execution.AppendSharedReads(record, lane.CollectSharedReads(request.Body))
			resolved = append(resolved, append(record, encoded[:len(encoded)-reader.Len()]...))
		}
	}
	return resolved
}

// acceptResolvedRecords makes records follow the marker of the last executed slot.
func (r *Replica) acceptResolvedRecords(records [][]byte) {
	switch s := &r.shared; {
	case s.pause != nil:
	case len(s.unmarked) > 0 && s.proposedSlot < s.position.Checkpoint.Slot:
		last := &s.unmarked[len(s.unmarked)-1]
		last.followingRecords = append(last.followingRecords, records...)
	default:
		r.output.LaneRecords = append(r.output.LaneRecords, records...)
	}
}
