package transport

import (
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"time"
)

const (
	frameHeaderBytes = 5
	controlChannel   = 255
	// maxPreallocationBytes is the most that is allocated for a payload before its bytes arrive.
	maxPreallocationBytes = 4 << 20
	// progressInterval is the least time between two progress reports for one frame, and before the first.
	progressInterval = 50 * time.Millisecond
)

// Channel separates the protocols that share a connection. 255 is reserved.
type Channel uint8

func appendFrameHeader(buffer []byte, channel Channel, length int) []byte {
	return append(binary.BigEndian.AppendUint32(buffer, uint32(length)), byte(channel))
}

type frameReader struct {
	source   io.Reader
	maxBytes int
	header   [frameHeaderBytes]byte
}

// progressMeter reports the bytes that a socket receives while one frame is incomplete. It counts ciphertext, because
// a TLS record takes longer than an election timeout on a link below 32 KiB/s.
type progressMeter struct {
	// report may be nil.
	report func(byteCount int, duration time.Duration)
	// startTime is that of the frame's first read or of the last report, and zero between frames.
	startTime time.Time
	byteCount int
}

func (m *progressMeter) recordRead(byteCount int) {
	switch {
	case m.report == nil || byteCount == 0:
	case m.startTime.IsZero():
		m.startTime, m.byteCount = time.Now(), 0
	default:
		m.byteCount += byteCount
		if duration := time.Since(m.startTime); duration >= progressInterval {
			m.report(m.byteCount, duration)
			m.startTime, m.byteCount = time.Now(), 0
		}
	}
}

func (m *progressMeter) finishFrame() { m.startTime = time.Time{} }

// readFrame returns the next frame, with a newly allocated payload.
func (r *frameReader) readFrame() (Channel, []byte, error) {
	if _, err := io.ReadFull(r.source, r.header[:]); err != nil {
		return 0, nil, err
	}
	length := int(binary.BigEndian.Uint32(r.header[:]))
	if length > r.maxBytes {
		return 0, nil, fmt.Errorf("frame of %d bytes exceeds the limit %d", length, r.maxBytes)
	}
	payload := make([]byte, min(length, maxPreallocationBytes))
	for offset := 0; ; {
		if _, err := io.ReadFull(r.source, payload[offset:]); err != nil {
			return 0, nil, err
		}
		if offset = len(payload); offset == length {
			return Channel(r.header[4]), payload, nil
		}
		nextLength := min(length, 4*offset)
		payload = slices.Grow(payload, nextLength-offset)[:nextLength]
	}
}
