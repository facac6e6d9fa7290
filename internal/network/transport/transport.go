// Package transport carries messages between the nodes of one company (Mesh) and between the leaders of different
// companies (Link), over mutually authenticated TLS 1.3.
//
// Both keep at most one bidirectional connection for each peer, and either side dials while there is none. No send
// blocks: a message to a peer with no connection is dropped. For one peer, the callbacks are serialized and come in
// the order connect, messages, disconnect. A handler that blocks applies back-pressure to that peer only.
//
// Wire format, version 1, inside TLS. The dialer and then the acceptor send one hello frame; message frames follow.
//
//	frame: uint32 payload length, big-endian | uint8 channel | payload
//	hello: uint8 version | uvarint term | uvarint session | length-prefixed service name (empty for messages)
//
// Channel 255 is reserved for hello and keepalive frames.
package transport

import (
	"time"

	"github.com/nerova-freight/ledger/internal/network/pki"
)

const (
	// MaxMessageBytes is the largest message: a 64 MiB company log entry and its framing.
	MaxMessageBytes = 65 << 20
	// MaxQueueBytes bounds the messages that wait to be written to one peer.
	MaxQueueBytes = 2 * MaxMessageBytes

	keepaliveInterval = time.Second
	// idleTimeout closes a connection on which nothing arrives. Failure detection does not depend on it: the
	// consensus layers have shorter timers of their own.
	idleTimeout      = 6 * time.Second
	handshakeTimeout = 5 * time.Second

	minRedialDelay = 20 * time.Millisecond
	maxRedialDelay = time.Second

	maxHandshakeCount        = 1024
	maxHandshakeCountPerHost = 128
	// A peer may replace its connection connectBurst times at once, and then connectsPerSecond times a second. Each
	// new connection makes the other side resend its unsettled messages.
	connectsPerSecond = 5
	connectBurst      = 30
	maxPeerCount      = 256
)

// Condition is an injected network fault between this node and one peer.
type Condition struct {
	// DropsSend and DropsReceive discard messages in one direction. With both set, keepalives and handshakes fail too.
	DropsSend, DropsReceive bool
	// Delay is added to each message that this node sends.
	Delay time.Duration
}

func (c Condition) isPartitioned() bool { return c.DropsSend && c.DropsReceive }

// Faults supplies injected conditions. It is nil unless fault injection is enabled, and is called for each message.
// A connection that has dropped a message is closed when the fault ends, so that the layers above resend.
type Faults interface {
	GetCondition(peer pki.Identity) Condition
}

func getCondition(faults Faults, peer pki.Identity) Condition {
	if faults == nil {
		return Condition{}
	}
	return faults.GetCondition(peer)
}
