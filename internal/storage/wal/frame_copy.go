package wal

import (
	"encoding/binary"
	"errors"
	"slices"
	"sync"

	"github.com/nerova-freight/ledger/internal/platform/durable"
)

// The file frame-copies is a ring of copySlotCount slots. Frame n is copied to slot n mod copySlotCount, concurrently
// with its write to a segment. Every sector of the ring has a stamp at all times, so after a power loss it is current,
// outdated or invalid. Only an outdated sector proves that the copy was incomplete, and that no reply has left.
//
//	sector  checksum u32 | sectorStamp | data
//	data    of all sectors of a copy: the frame's header | its payload | zeros
//
// Each Log formats the ring before its first end marker with AllowsCopies. Until then the marker says that the ring
// proves nothing, so neither an interrupted format nor a frame number that is used again can mislead Open.
const (
	copyFileName = "frame-copies"
	// MaxFramesInFlight limits the consecutive frames that a caller with copies has prepared and not yet relied on.
	MaxFramesInFlight = 4
	copySlotCount     = 2 * MaxFramesInFlight
	// minCopyBytes lets the stamp outlast one damaged block.
	minCopyBytes    = 2 * blockBytes
	sectorBytes     = 512
	sectorDataStart = checksumBytes + 48
	sectorDataBytes = sectorBytes - sectorDataStart

	// While frames average more than maxLightFrameBytes, the disk's bandwidth limits the log, and a copy above
	// maxHeavyCopyBytes costs more than the sync that it saves (journal/stamped-copy.md).
	maxLightFrameBytes = 32 << 10
	maxHeavyCopyBytes  = 64 << 10
)

// sectorStamp is stored in little endian, without padding. A formatted sector has only LogID.
type sectorStamp struct {
	LogID, Number uint64
	// FrameChecksum is that of the frame's header, which covers the payload and all earlier frames.
	FrameChecksum uint32
	SectorCount   uint32
	// End is that of the log as of the frame.
	End LogEnd
}

// encodeSectors fills buffer with stamped sectors that hold data.
func encodeSectors(buffer []byte, stamp sectorStamp, data []byte) {
	encodedStamp, _ := binary.Append(nil, binary.LittleEndian, stamp) // It fails only for a type without a fixed size.
	for sector := range slices.Chunk(buffer, sectorBytes) {
		copy(sector[checksumBytes:], encodedStamp)
		copiedBytes := copy(sector[sectorDataStart:], data)
		clear(sector[sectorDataStart+copiedBytes:])
		data = data[copiedBytes:]
		putChecksum(sector)
	}
}

func getCopyBytes(dataBytes int64) int64 {
	return max(minCopyBytes, roundUpToBlock((dataBytes+sectorDataBytes-1)/sectorDataBytes*sectorBytes))
}

// copyRing writes the ring. Its fields are guarded by Log.mutex.
type copyRing struct {
	isFormatted bool
	idleOutputs []outputFile
	idleBuffers [][]byte
}

// FrameCopy is the second write of a frame. Once both have been executed, the loss of the frame is distinguishable from
// a torn write, as after an end marker that covers it.
type FrameCopy struct {
	frame       *PreparedSync
	end         LogEnd
	buffer      []byte
	byteCount   int64
	executeOnce sync.Once
	err         error
}

// PrepareCopy returns the copy of a frame after which the log ends at end, or nil if that frame needs an end marker.
// It must directly follow the frame's preparation. The caller may rely on the copy if:
//
//   - the last end marker has AllowsCopies, and a Summary that still holds;
//   - each earlier frame has an executed copy, or is covered by an end marker.
func (p *PreparedSync) PrepareCopy(end LogEnd) *FrameCopy {
	l, byteCount := p.log, getCopyBytes(frameHeaderBytes+int64(p.frame.payloadBytes))
	l.mutex.Lock()
	defer l.mutex.Unlock()
	maxBytes := l.copySlotBytes
	if l.writer.meanFrameBytes > maxLightFrameBytes {
		maxBytes = min(maxBytes, maxHeavyCopyBytes)
	}
	// Only a marker reveals the loss of a whole file, or stores that the uncertain tail is resolved.
	if l.ring.isFormatted && byteCount <= maxBytes && p.plan.offset > 0 && p.frame.number != l.resolvedNumber {
		p.copy = &FrameCopy{frame: p, end: end, byteCount: byteCount}
	}
	return p.copy
}

// encodeCopy is called once the frame is encoded, and before its buffer is reused.
func (c *FrameCopy) encodeCopy() {
	l, header := c.frame.log, &c.frame.frame.frameHeader
	if c.buffer = takeLast(&l.mutex, &l.ring.idleBuffers); int64(len(c.buffer)) < c.byteCount {
		c.buffer = allocateAligned(min(2*c.byteCount, l.copySlotBytes))
	}
	stamp := sectorStamp{l.logID, header.number, header.checksum, uint32(c.byteCount / sectorBytes), c.end}
	encodeSectors(c.buffer[:c.byteCount], stamp, c.frame.buffer[:frameHeaderBytes+header.payloadBytes])
}

// Execute writes the copy. It can run concurrently with all other writes. A failure stops the log.
func (c *FrameCopy) Execute() error {
	c.executeOnce.Do(func() { c.err = c.frame.log.runWrite(c.writeCopy) })
	return c.err
}

func (c *FrameCopy) writeCopy() error {
	l := c.frame.log
	c.frame.encodeFrame()
	err := l.writeToRing(c.buffer[:c.byteCount], int64(c.frame.frame.number%copySlotCount)*l.copySlotBytes)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.ring.idleBuffers, c.buffer = append(l.ring.idleBuffers, c.buffer), nil
	return err
}

func (l *Log) writeToRing(data []byte, offset int64) (err error) {
	output := takeLast(&l.mutex, &l.ring.idleOutputs)
	if output.file == nil {
		err = output.openFile(l.fs, l.fs.PathJoin(l.directory, copyFileName))
	}
	if err == nil {
		err = output.writeDurably(data, offset)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.ring.idleOutputs = append(l.ring.idleOutputs, output)
	return err
}

// formatRing stamps all sectors, unless this Log has done so. The caller holds the mutex of the end marker.
func (l *Log) formatRing() error {
	l.mutex.Lock()
	isFormatted := l.ring.isFormatted
	l.mutex.Unlock()
	if isFormatted {
		return nil
	}
	buffer := allocateAligned(copySlotCount * l.copySlotBytes)
	encodeSectors(buffer, sectorStamp{LogID: l.logID}, nil)
	if err := errors.Join(l.writeToRing(buffer, 0), durable.SyncDirectory(l.fs, l.directory)); err != nil {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.ring.isFormatted = true
	return nil
}
