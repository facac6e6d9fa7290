package replica

import (
	"math"
	"slices"
	"sync"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/company/sharedlane"
	"github.com/nerova-freight/ledger/internal/contract/execution"
)

// maxUnresolvedBytes bounds the requests that wait for the shared lane. One beyond it is dropped, and the
// node that received it sends it again.
const maxUnresolvedBytes = 32 << 20

// oversizedReadSlot is the slot of a recordResolved whose rows exceed execution.MaxCollectedBytes. No marker has that
// slot, so every release drops the request as outdated.
const oversizedReadSlot = math.MaxUint64

// MarkUnresolved changes the record of a private request into one that needs shared rows. The leader
// passes it to AddUnresolvedRecords instead of proposing it.
func MarkUnresolved(record []byte) { record[0] = recordUnresolved }

// IsUnresolvedRecord reports whether MarkUnresolved has changed record.
func IsUnresolvedRecord(record []byte) bool { return len(record) > 0 && record[0] == recordUnresolved }

// unresolvedMessage is a concatenation of unresolved records.
type unresolvedMessage struct {
	id      uint64
	records []byte
}

// unresolvedQueue holds the messages that no SharedTask has taken yet.
type unresolvedQueue struct {
	// mutex guards arrived and arrivedBytes.
	mutex        sync.Mutex
	arrived      []unresolvedMessage
	arrivedBytes int
	// waiting holds records that had arrived when requiredSlot was the last woven slot.
	waiting      []unresolvedMessage
	requiredSlot uint64
}

// AddUnresolvedRecords queues concatenated unresolved records, and keeps them. Once the shared lane has
// executed all woven blocks, Output.LaneRecords has each request with the shared rows that it reads. It is
// safe for concurrent use.
func (r *Replica) AddUnresolvedRecords(messageID uint64, records []byte) (isAdded bool) {
	q := &r.unresolved
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.arrivedBytes >= maxUnresolvedBytes || r.published.Load().SharedPause != nil {
		return false
	}
	q.arrived = append(q.arrived, unresolvedMessage{messageID, records})
	q.arrivedBytes += len(records)
	return true
}

// VisitUnresolvedMessages calls visit for each messageID of AddUnresolvedRecords with a request that may still appear
// in Output.LaneRecords.
func (r *Replica) VisitUnresolvedMessages(visit func(messageID uint64)) {
	q := &r.unresolved
	q.mutex.Lock()
	messages := slices.Concat(q.arrived, q.waiting)
	q.mutex.Unlock()
	if task := r.shared.task; task != nil {
		messages = append(messages, task.unresolved...)
	}
	for _, message := range messages {
		visit(message.id)
	}
	for _, unmarked := range r.shared.unmarked {
		for _, id := range unmarked.followingMessageIDs {
			visit(id)
		}
	}
}

func (q *unresolvedQueue) isEmpty() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.arrived)+len(q.waiting) == 0
}

// takeRecords returns the records that may read the shared state at the end of executedSlot.
func (q *unresolvedQueue) takeRecords(wovenSlot, executedSlot uint64) (taken []unresolvedMessage) {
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

// resolvedRequest is a private request with the shared rows that it reads.
type resolvedRequest struct {
	messageID uint64
	// reads is nil if the rows exceed execution.MaxCollectedBytes.
	reads execution.SharedReads
	// fields is the part of its recordResolved after the slot.
	fields []byte
}

// encodeRecord returns the recordResolved for the rows at the end of slot.
func (r resolvedRequest) encodeRecord(slot uint64) []byte {
	if r.reads == nil {
		slot = oversizedReadSlot
	}
	return append(codec.AppendUint([]byte{recordResolved}, slot), r.fields...)
}

// appendResolvedRequests appends an element for each of the concatenated unresolved records whose rows source knows.
func appendResolvedRequests(
	resolved []resolvedRequest, message unresolvedMessage, source sharedlane.RevertedState,
) []resolvedRequest {
	for reader := codec.NewReader(message.records); reader.ReadUint8() == recordUnresolved; {
		encoded := reader.GetUnread()
		request := readRequest(reader, reader, contract.Private)
		if reader.Err() != nil {
			break
		}
		if reads, isKnown := source.CollectSharedReads(request.Body); isKnown {
			fields := append(execution.AppendSharedReads(nil, reads), encoded[:len(encoded)-reader.Len()]...)
			resolved = append(resolved, resolvedRequest{message.id, reads, fields})
		}
	}
	return resolved
}

// acceptResolvedRequests makes each request follow the marker of the last executed slot. A marker that waits for a
// certificate depends on other companies, so a request precedes it unless that slot or a later one wrote its rows.
func (r *Replica) acceptResolvedRequests(requests []resolvedRequest) {
	s := &r.shared
	if s.pause != nil || len(requests) == 0 {
		return
	}
	earliestSlot, writeSlots, waitingBytes := s.describeUnverifiedSlots()
	for _, request := range requests {
		slot := earliestSlot
		for key := range request.reads {
			if len(writeSlots) == 0 {
				break
			}
			slot = max(slot, writeSlots[s.lane.HashKey([]byte(key))])
		}
		record := request.encodeRecord(slot)
		if slot <= max(s.proposedSlot, r.marked.Checkpoint.Slot) {
			r.output.LaneRecords = append(r.output.LaneRecords, record)
			continue
		}
		if !s.canMarkSlot(slot) {
			if waitingBytes >= maxUnresolvedBytes {
				continue
			}
			waitingBytes += len(record)
		}
		preceding := &s.unmarked[slot-r.marked.Checkpoint.Slot-1]
		preceding.followingRecords = append(preceding.followingRecords, record)
		preceding.followingMessageIDs = append(preceding.followingMessageIDs, request.messageID)
	}
}

// acceptRevertedRequests proposes requests that have the rows at the end of slot, which is marked.
func (r *Replica) acceptRevertedRequests(requests []resolvedRequest, slot uint64) {
	if r.shared.pause == nil {
		for _, request := range requests {
			r.output.LaneRecords = append(r.output.LaneRecords, request.encodeRecord(slot))
		}
	}
}

// describeUnverifiedSlots returns the earliest slot that a request may follow. It also returns, for the slots whose
// markers wait for a certificate, the last one that wrote each key hash, and the size of their followingRecords.
func (s *sharedState) describeUnverifiedSlots() (earliestSlot uint64, writeSlots map[uint64]uint64, waitingBytes int) {
	earliestSlot, writeSlots = s.position.Checkpoint.Slot, map[uint64]uint64{}
	var requiredSlot uint64
	for _, unmarked := range s.unmarked {
		slot := unmarked.Checkpoint.Slot
		if s.canMarkSlot(slot) {
			continue
		}
		earliestSlot = min(earliestSlot, slot-1)
		// A private transaction also reads the configuration.
		if unmarked.NextConfig != nil || len(unmarked.ChangedParticipants) > 0 || unmarked.hasUnknownWrites {
			requiredSlot = slot
		}
		for _, hash := range unmarked.writtenKeyHashes {
			writeSlots[hash] = slot
		}
		waitingBytes += countBytes(unmarked.followingRecords)
	}
	return max(earliestSlot, requiredSlot), writeSlots, waitingBytes
}
