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
	// handleProgress, unless nil, is called while the payload of a frame arrives slowly.
	handleProgress func()
}

// progressReader reads the payload of one frame, and calls its handleProgress at most once per progressInterval.
type progressReader struct {
	frames     *frameReader
	reportTime time.Time
}

func (r *progressReader) Read(buffer []byte) (int, error) {
	count, err := r.frames.source.Read(buffer)
	if count > 0 && time.Since(r.reportTime) >= progressInterval {
		r.frames.handleProgress()
		r.reportTime = time.Now()
	}
	return count, err
}

// readFrame returns the next frame, with a newly allocated payload.
func (r *frameReader) readFrame() (Channel, []byte, error) {
	if _, err := io.ReadFull(r.source, r.header[:]); err != nil {
		return 0, nil, err
	}
	length := int(binary.BigEndian.Uint32(r.header[:]))
	if length > r.maxBytes {
		return 0, nil, fmt.Errorf("frame of %d bytes exceeds the limit %d", length, r.maxBytes)
	}
	source := r.source
	if r.handleProgress != nil && length > tlsRecordBytes {
		source = &progressReader{frames: r, reportTime: time.Now()}
	}
	payload := make([]byte, min(length, maxPreallocationBytes))
	for offset := 0; ; {
		if _, err := io.ReadFull(source, payload[offset:]); err != nil {
			return 0, nil, err
		}
		if offset = len(payload); offset == length {
			return Channel(r.header[4]), payload, nil
		}
		nextLength := min(length, 4*offset)
		payload = slices.Grow(payload, nextLength-offset)[:nextLength]
	}
}
