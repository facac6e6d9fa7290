// Package multicast spares a leader from sending its followers the requests that one of them has compressed.
//
// A follower sends such a payload to all nodes at once. In its packets, the leader replaces the payload's bytes
// with a reference, which each receiver expands again. The company log thus sees only a network that delivers
// packets unchanged and in order, or loses them. See journal/relaying.md.
package multicast

import (
	"crypto/rand"
	"sync"
	"time"

	"github.com/nerova-freight/ledger/codec"
)

// The first byte of a message.
const (
	// kindRequests and kindCopy are followed by a payloadID and the payload. Only the first is proposed.
	kindRequests byte = iota
	kindCopy
	// kindPacket is followed by the segments of a packet.
	kindPacket
	// kindFetch is followed by the payloadID that the sender lacks.
	kindFetch
)

const (
	// maxReferenceAge is far below the time for which a busy node caches a payload.
	maxReferenceAge = 500 * time.Millisecond
	// After a fetch, its sender gets the payloads of that origin in full for suspensionTime.
	suspensionTime = 50 * time.Millisecond
	// A packet is lost if its payloads are missing for fetchTimeout, or if more than maxQueuedBytes wait with it.
	fetchTimeout   = 200 * time.Millisecond
	maxQueuedBytes = 16 << 20
)

// Options connect an Endpoint to its node.
type Options struct {
	// Marker starts the part of a payload that packets repeat.
	Marker []byte
	// Send passes a message to Endpoint.HandleMessage on node, without blocking. It may lose the message.
	Send func(node string, message []byte)
	// HandleRequests takes the payload of a SendRequests to this node.
	HandleRequests func(from string, payload []byte)
	// HandlePacket takes each node's packets in order. It may call SendPacket.
	HandlePacket func(from string, packet []byte)
}

// route is the path of a payload from the node that multicast it to another follower.
type route struct{ origin, receiver string }

// Endpoint is one node's end of the protocol. It is safe for concurrent use.
type Endpoint struct {
	options Options

	// deliveryMutex is held during HandlePacket, and is taken before cacheMutex.
	deliveryMutex sync.Mutex
	// queues has a key for each node whose oldest undelivered packet lacks a payload.
	queues map[string]*packetQueue

	cacheMutex     sync.Mutex
	cache          payloadCache
	suspensionEnds map[route]time.Time
}

type packetQueue struct {
	packets   []queuedPacket
	byteCount int
}

type queuedPacket struct {
	segments  []segment
	byteCount int
	deadline  time.Time
}

// New returns an Endpoint with an empty cache.
func New(options Options) *Endpoint {
	return &Endpoint{
		options: options, queues: map[string]*packetQueue{}, cache: newPayloadCache(options.Marker),
		suspensionEnds: map[route]time.Time{},
	}
}

// SendRequests sends data to the HandleRequests of leader, and a copy to each of followers.
func (e *Endpoint) SendRequests(leader string, followers []string, data []byte) {
	sent := &payload{data: data}
	_, _ = rand.Read(sent.id[:]) // It never fails.
	e.cachePayload(sent)
	copyMessage := sent.encode(kindCopy)
	for _, follower := range followers {
		e.options.Send(follower, copyMessage)
	}
	e.options.Send(leader, sent.encode(kindRequests))
}

// SendPacket sends packet if it contains a recent payload, and reports whether it did. It does not keep packet.
func (e *Endpoint) SendPacket(node string, packet []byte) bool {
	if len(packet) < minReferenceBytes {
		return false
	}
	now := time.Now()
	e.cacheMutex.Lock()
	segments := e.cache.splitPacket(packet, func(found *payload) bool {
		return now.Sub(found.arrivalTime) < maxReferenceAge && now.After(e.suspensionEnds[route{found.origin, node}])
	})
	e.cacheMutex.Unlock()
	if len(segments) == 1 {
		return false
	}
	e.options.Send(node, encodeSegments(segments))
	return true
}

// HandlePlainPacket takes a packet that SendPacket did not send, which must not overtake those that it did.
func (e *Endpoint) HandlePlainPacket(from string, packet []byte) {
	e.deliveryMutex.Lock()
	defer e.deliveryMutex.Unlock()
	if e.queues[from] == nil {
		e.options.HandlePacket(from, packet)
	} else {
		e.queuePacketLocked(from, []segment{{literal: packet}}, len(packet))
	}
}

// HandleMessage takes a message of Options.Send, and keeps it. It ignores a malformed one.
func (e *Endpoint) HandleMessage(from string, message []byte) {
	reader := codec.NewReader(message)
	kind := reader.ReadUint8()
	if kind == kindPacket {
		if segments := readSegments(reader); reader.Err() == nil {
			e.handleSegments(from, segments, len(message))
		}
		return
	}
	received := &payload{id: readPayloadID(reader), data: reader.ReadRest()}
	switch {
	case reader.Err() != nil:
	case kind == kindFetch:
		e.handleFetch(from, received.id)
	case kind == kindRequests:
		received.origin, received.arrivalTime = from, time.Now()
		e.cachePayload(received)
		e.options.HandleRequests(from, received.data)
	case kind == kindCopy:
		e.cachePayload(received)
		e.deliveryMutex.Lock()
		defer e.deliveryMutex.Unlock()
		for sender := range e.queues {
			e.deliverPacketsLocked(sender)
		}
	}
}

func (e *Endpoint) cachePayload(added *payload) {
	e.cacheMutex.Lock()
	defer e.cacheMutex.Unlock()
	e.cache.addPayload(added)
}

func (e *Endpoint) findPayload(id payloadID) *payload {
	e.cacheMutex.Lock()
	defer e.cacheMutex.Unlock()
	return e.cache.byID[id]
}

func (e *Endpoint) handleFetch(from string, id payloadID) {
	found := e.findPayload(id)
	if found == nil {
		return
	}
	e.cacheMutex.Lock()
	e.suspensionEnds[route{found.origin, from}] = time.Now().Add(suspensionTime)
	e.cacheMutex.Unlock()
	e.options.Send(from, found.encode(kindCopy))
}

func (e *Endpoint) handleSegments(from string, segments []segment, byteCount int) {
	for _, id := range resolveSegments(segments, e.findPayload) {
		e.options.Send(from, (&payload{id: id}).encode(kindFetch))
	}
	e.deliveryMutex.Lock()
	defer e.deliveryMutex.Unlock()
	e.queuePacketLocked(from, segments, byteCount)
}

func (e *Endpoint) queuePacketLocked(from string, segments []segment, byteCount int) {
	queue := e.queues[from]
	if queue == nil {
		queue = &packetQueue{}
		e.queues[from] = queue
	}
	queue.packets = append(queue.packets, queuedPacket{segments, byteCount, time.Now().Add(fetchTimeout)})
	queue.byteCount += byteCount
	e.deliverPacketsLocked(from)
}

// deliverPacketsLocked needs no timer for the deadlines, because a leader's heartbeats keep arriving.
func (e *Endpoint) deliverPacketsLocked(from string) {
	queue := e.queues[from]
	for len(queue.packets) > 0 {
		oldest := queue.packets[0]
		if len(resolveSegments(oldest.segments, e.findPayload)) == 0 {
			e.options.HandlePacket(from, joinSegments(oldest.segments))
		} else if time.Now().Before(oldest.deadline) && queue.byteCount <= maxQueuedBytes {
			return
		}
		queue.packets[0] = queuedPacket{}
		queue.packets = queue.packets[1:]
		queue.byteCount -= oldest.byteCount
	}
	delete(e.queues, from)
}
