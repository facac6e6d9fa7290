package agentlog

import (
	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consensus/global"
)

// timeFloorKey distinguishes the write that NewTimeFloorWrite returns from a window write.
const timeFloorKey = 5

// NewTimeFloorWrite returns the write that records the earliest time, in Unix milliseconds, of a new block that the
// company votes for. It is a window write of slot 0, which moves no window.
func NewTimeFloorWrite(floor int64) global.Write {
	write := NewWindowWrite(global.Certificate{Proof: codec.AppendInt(nil, floor)})
	write.Key = timeFloorKey
	return write
}

// GetTimeFloor returns that of the NewTimeFloorWrite in writes, those of one epoch, or 0.
func GetTimeFloor(writes []global.Write) int64 {
	for _, write := range writes {
		if window, isWindow := ParseWindowWrite(write); isWindow && write.Key == timeFloorKey {
			return codec.NewReader(window.Proof).ReadInt()
		}
	}
	return 0
}
