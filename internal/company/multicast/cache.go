package multicast

import (
	"bytes"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/nerova-freight/ledger/codec"
)

const (
	maxCachedBytes = 24 << 20
	// payloadOverheadBytes is charged for each cached payload, so that empty ones are bounded too.
	payloadOverheadBytes = 256
	// minReferenceBytes from a marker on are the fingerprint by which a payload is found in a packet.
	minReferenceBytes = 512
)

// payloadID is random, so no client can make two payloads share one.
type payloadID [16]byte

func readPayloadID(reader *codec.Reader) (id payloadID) {
	copy(id[:], reader.ReadFixed(len(id)))
	return id
}

// payload is immutable once it is cached.
type payload struct {
	id   payloadID
	data []byte
	// repeated is the suffix of data from the first marker on. A reference stands for a prefix of it.
	repeated    []byte
	fingerprint uint64
	// origin and arrivalTime are set only on the leader.
	origin      string
	arrivalTime time.Time
}

func (p *payload) encode(kind byte) []byte { return slices.Concat([]byte{kind}, p.id[:], p.data) }

// payloadCache holds the newest payloads.
type payloadCache struct {
	marker []byte
	// payloads is in the order of arrival.
	payloads      []*payload
	byteCount     int
	byID          map[payloadID]*payload
	byFingerprint map[uint64]*payload
}

func newPayloadCache(marker []byte) payloadCache {
	return payloadCache{marker: marker, byID: map[payloadID]*payload{}, byFingerprint: map[uint64]*payload{}}
}

func (c *payloadCache) addPayload(added *payload) {
	if c.byID[added.id] != nil {
		return
	}
	if start := bytes.Index(added.data, c.marker); start >= 0 && len(added.data)-start >= minReferenceBytes {
		added.repeated = added.data[start:]
		added.fingerprint = xxhash.Sum64(added.repeated[:minReferenceBytes])
		c.byFingerprint[added.fingerprint] = added
	}
	c.byID[added.id] = added
	c.payloads = append(c.payloads, added)
	c.byteCount += len(added.data) + payloadOverheadBytes
	for c.byteCount > maxCachedBytes {
		c.removeOldestPayload()
	}
}

func (c *payloadCache) removeOldestPayload() {
	oldest := c.payloads[0]
	c.payloads[0] = nil
	c.payloads = c.payloads[1:]
	c.byteCount -= len(oldest.data) + payloadOverheadBytes
	delete(c.byID, oldest.id)
	if c.byFingerprint[oldest.fingerprint] == oldest {
		delete(c.byFingerprint, oldest.fingerprint)
	}
}

// splitPacket returns segments that alias packet. All but the last reference a payload that isUsable accepts.
func (c *payloadCache) splitPacket(packet []byte, isUsable func(*payload) bool) (segments []segment) {
	for offset := 0; ; {
		distance := bytes.Index(packet[offset:], c.marker)
		offset += distance
		if distance < 0 || len(packet)-offset < minReferenceBytes {
			return append(segments, segment{literal: packet})
		}
		length := 0
		found := c.byFingerprint[xxhash.Sum64(packet[offset:offset+minReferenceBytes])]
		if found != nil && isUsable(found) {
			length = measureCommonPrefix(packet[offset:], found.repeated)
		}
		if length < minReferenceBytes {
			offset++
			continue
		}
		segments = append(segments, segment{literal: packet[:offset], length: length, id: found.id})
		packet, offset = packet[offset+length:], 0
	}
}

func measureCommonPrefix(a, b []byte) (length int) {
	limit := min(len(a), len(b))
	for _, step := range [...]int{1024, 32, 1} {
		for length+step <= limit && bytes.Equal(a[length:length+step], b[length:length+step]) {
			length += step
		}
	}
	return length
}
