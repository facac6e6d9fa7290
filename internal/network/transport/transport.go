// Package transport carries messages between the nodes of one company (Mesh) and between the leaders of different
// companies (Link), over mutually authenticated TLS 1.3.
//
// A Mesh keeps one bidirectional connection for each peer. A Link keeps one session for each company: a first
// connection, and further ones that the same end dials. Either side dials while there is none. No send blocks: a
// message to a peer with no connection is dropped. For one peer, the callbacks come in the order connect, messages,
// disconnect. A handler that blocks applies back-pressure to that peer only.
//
// Inside TLS, the dialer and then the acceptor send one hello frame. It carries the node's identity and versions, and
// nothing else is read until they match. Message frames follow; on a Link, each holds a packet of package link.
//
//	frame: uint32 payload length, big-endian | uint8 channel | payload
//
// Channel 255 is reserved for the hello, the empty keepalive, and the one-byte ping and pong.
package transport

import "time"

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

	maxHandshakeCount        = 1024
	maxHandshakeCountPerHost = 128
	// A peer may replace its connection connectBurst times at once, and then connectsPerSecond times a second. Each
	// new connection makes the other side resend its unsettled messages.
	connectsPerSecond = 5
	connectBurst      = 30
	maxPeerCount      = 256
	// maxConnectionCountPerLink leaves a later release room for more connections than this one dials.
	maxConnectionCountPerLink = 64
)
