package transport

import (
	"encoding/binary"
	"fmt"
	"io"
	"slices"
)

const (
	frameHeaderBytes = 5
	controlChannel   = 255
	// maxPreallocationBytes is the most that is allocated for a payload before its bytes arrive.
	maxPreallocationBytes = 4 << 20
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
