package wal

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
)

// UnknownEnd is the lost tail of a log of which a frame and all stamps of its copy are missing. No log covers it.
var UnknownEnd = LogEnd{Position: Position{Term: math.MaxUint64, Index: math.MaxUint64}}

// storedCopy describes the copy with the highest frame number in one slot.
type storedCopy struct {
	sectorStamp
	sectors    []byte
	isComplete bool
	// hasOutdatedSector reports that the copy was never completed.
	hasOutdatedSector bool
	// hasFirstStamp reports a valid stamp among the sectors that every copy overwrites.
	hasFirstStamp bool
}

// storedCopies has each slot of the ring, or none if the end marker says that the ring proves nothing.
type storedCopies []storedCopy

// decodeStamp returns the stamp of a sector, unless that is invalid or belongs to another log.
func decodeStamp(sector []byte, logID uint64) (sectorStamp, bool) {
	encoded := sector[checksumBytes:]
	readWord := func(index int) uint64 { return binary.LittleEndian.Uint64(encoded[8*index:]) }
	stamp := sectorStamp{
		LogID: readWord(0), Number: readWord(1), FrameChecksum: uint32(readWord(2)), SectorCount: uint32(readWord(2) >> 32),
		End: LogEnd{Position{Term: readWord(3), Index: readWord(4)}, readWord(5)},
	}
	return stamp, stamp.LogID == logID && hasValidChecksum(sector)
}

func decodeSlot(slot []byte, logID uint64) (stored storedCopy) {
	for offset := 0; offset < len(slot); offset += sectorBytes {
		stamp, isValid := decodeStamp(slot[offset:][:sectorBytes], logID)
		if !isValid || int(stamp.SectorCount) > len(slot)/sectorBytes {
			continue
		}
		if stored.hasFirstStamp = stored.hasFirstStamp || offset < minCopyBytes; stamp.Number > stored.Number {
			stored.sectorStamp = stamp
		}
	}
	stored.sectors = slot[:stored.SectorCount*sectorBytes]
	stored.isComplete = true
	for sector := range slices.Chunk(stored.sectors, sectorBytes) {
		stamp, isValid := decodeStamp(sector, logID)
		stored.isComplete = stored.isComplete && isValid && stamp == stored.sectorStamp
		stored.hasOutdatedSector = stored.hasOutdatedSector || isValid && stamp.Number < stored.Number
	}
	return stored
}

// readCopies takes the missing part of the ring for invalid sectors.
func (r *recovery) readCopies(marker storedMarker) (copies storedCopies, err error) {
	if marker.IsAwaited && marker.isCertainlyLast() {
		return nil, nil
	}
	slotBytes := cmp.Or(int64(marker.CopySlotBytes), r.copySlotBytes)
	data, err := r.readWholeFile(copyFileName, copySlotCount*slotBytes)
	if err != nil || data == nil && marker.CopySlotBytes == 0 {
		return nil, err
	}
	data = append(data, make([]byte, copySlotCount*slotBytes-int64(len(data)))...)
	for slot := range slices.Chunk(data, int(slotBytes)) {
		copies = append(copies, decodeSlot(slot, r.logID))
	}
	return copies, nil
}

// findSuccessor returns the frame after previous from a complete copy. It is in the same segment as previous.
func (s storedCopies) findSuccessor(previous frameHeader) (frame, bool) {
	if s == nil {
		return frame{}, false
	}
	stored := s[(previous.number+1)%copySlotCount]
	if !stored.isComplete || stored.Number != previous.number+1 {
		return frame{}, false
	}
	var data []byte
	for sector := range slices.Chunk(stored.sectors, sectorBytes) {
		data = append(data, sector[sectorDataStart:]...)
	}
	copied, isValid := decodeFrame(data)
	copied.isFromCopy = true
	return copied, isValid && copied.previousChecksum == previous.checksum && copied.checksum == stored.FrameChecksum
}

// findLostCopies describes the last frame beyond the log and marker on whose copy a reply may have depended. It
// returns zeros if there is none.
func (r *recovery) findLostCopies(marker storedMarker) (lastNumber uint64, end LogEnd) {
	if r.copies == nil {
		return 0, end
	}
	// The slots of the frames up to firstNumber-1 were used again, after the replies to a later frame.
	firstNumber := max(r.syncCount, marker.number) + 1
	for _, stored := range r.copies {
		firstNumber = max(firstNumber, max(stored.Number+1, copySlotCount)-copySlotCount)
	}
	// The replies leave in order, so none follows a frame that has neither a complete copy nor a marker.
	mayHaveReplied := marker.CopySlotBytes != 0
	for number := firstNumber; number < firstNumber+2*copySlotCount; number++ {
		switch stored := r.copies[number%copySlotCount]; {
		case stored.Number == number && !stored.hasOutdatedSector:
			lastNumber, end = number, stored.End
		case stored.Number != number && !stored.hasFirstStamp && mayHaveReplied:
			lastNumber, end = number, mergeEnds(end, LogEnd{Position: r.findHighestPosition(number)})
		case marker.isCertainlyLast():
			return lastNumber, end
		default:
			mayHaveReplied = false
		}
	}
	return lastNumber, end
}

// findHighestPosition returns what a surviving header says of a frame in the tail.
func (r *recovery) findHighestPosition(number uint64) Position {
	for _, header := range r.lateHeaders {
		if header.number == number {
			return header.highest
		}
	}
	return UnknownEnd.Position
}
