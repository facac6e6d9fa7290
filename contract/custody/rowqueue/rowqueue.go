// Package rowqueue is a first-in, first-out queue in a contract's state. A transaction cannot scan, so this is how it
// finds the rows that have expired.
package rowqueue

import (
	"bytes"
	"encoding/binary"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/contract"
)

const (
	// rowFormat starts each value.
	rowFormat = 2
	// maxPopCount exceeds 1, so that a queue shrinks while it starts with expired elements.
	maxPopCount = 2
)

// Queue stores each element under Prefix and its sequence number in 8 big-endian bytes. The row under Prefix alone has
// the first sequence number in use, and the next one.
type Queue struct {
	State  contract.State
	Prefix string
}

// Push first removes up to maxPopCount of the oldest elements while expire returns true, and then appends element.
func (q Queue) Push(element []byte, expire func(element *codec.Reader) bool) {
	head, tail := q.loadBounds()
	for end := min(head+maxPopCount, tail); head < end && expire(q.openElement(head)); head++ {
		q.State.Delete(q.encodeKey(head))
	}
	q.State.Put(q.encodeKey(tail), append([]byte{rowFormat}, element...))
	q.State.Put([]byte(q.Prefix), codec.AppendUint(codec.AppendUint([]byte{rowFormat}, head), tail+1))
}

// OpenOldest returns a reader of the oldest element, or nil if the queue is empty.
func (q Queue) OpenOldest() *codec.Reader {
	if head, tail := q.loadBounds(); head < tail {
		return q.openElement(head)
	}
	return nil
}

func (q Queue) encodeKey(sequenceNumber uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte(q.Prefix), sequenceNumber)
}

func (q Queue) loadBounds() (head, tail uint64) {
	if value, found := q.State.Get([]byte(q.Prefix)); found {
		reader := codec.NewReader(value)
		reader.ReadVersion("queue row", rowFormat)
		head, tail = reader.ReadUint(), reader.ReadUint()
		contract.FailOnCorruptState(reader.Finish())
	}
	return head, tail
}

func (q Queue) openElement(sequenceNumber uint64) *codec.Reader {
	value, _ := q.State.Get(q.encodeKey(sequenceNumber))
	reader := codec.NewReader(bytes.Clone(value))
	reader.ReadVersion("queue element", rowFormat)
	return reader
}
