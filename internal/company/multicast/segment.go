package multicast

import (
	"bytes"
	"encoding/binary"

	"github.com/nerova-freight/ledger/codec"
)

// maxReferencedBytes exceeds the largest packet of the company log.
const maxReferencedBytes = 128 << 20

// segment is a part of a packet: literal, and then the first length repeated bytes of a payload. Only the last
// segment has length 0.
//
//	length-prefixed literal | uvarint length | id, unless length is 0
type segment struct {
	literal []byte
	length  int
	id      payloadID
	// referenced is set by resolveSegments.
	referenced []byte
}

func encodeSegments(segments []segment) []byte {
	capacity := 1
	for _, next := range segments {
		capacity += len(next.literal) + 2*binary.MaxVarintLen32 + len(next.id)
	}
	message := append(make([]byte, 0, capacity), kindPacket)
	for _, next := range segments {
		message = codec.AppendCount(codec.AppendBytes(message, next.literal), next.length)
		if next.length > 0 {
			message = append(message, next.id[:]...)
		}
	}
	return message
}

func readSegments(reader *codec.Reader) (segments []segment) {
	for remainingBytes := maxReferencedBytes; ; {
		next := segment{literal: reader.ReadBytes(), length: reader.ReadSize(remainingBytes)}
		if next.length == 0 || reader.Err() != nil {
			return append(segments, next)
		}
		next.id = readPayloadID(reader)
		remainingBytes -= next.length
		segments = append(segments, next)
	}
}

// resolveSegments sets the referenced bytes that findPayload provides, and returns the ids of the others.
func resolveSegments(segments []segment, findPayload func(payloadID) *payload) (missingIDs []payloadID) {
	for index := range segments {
		next := &segments[index]
		if len(next.referenced) == next.length {
			continue
		}
		if found := findPayload(next.id); found != nil && len(found.repeated) >= next.length {
			next.referenced = found.repeated[:next.length]
		} else {
			missingIDs = append(missingIDs, next.id)
		}
	}
	return missingIDs
}

// joinSegments returns the packet of resolved segments.
func joinSegments(segments []segment) []byte {
	parts := make([][]byte, 0, 2*len(segments))
	for _, next := range segments {
		parts = append(parts, next.literal, next.referenced)
	}
	return bytes.Join(parts, nil)
}
