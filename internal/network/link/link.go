// Package link is the passive core of the link between two companies' leaders. It owns no socket, goroutine or clock.
//
// A link carries three classes of messages. Within one session, each class is delivered reliably, once and in order.
// Classes are not ordered among each other, and none waits for another.
package link

import "time"

// Class selects the queue and the connections that carry a message.
type Class uint8

const (
	// Control is for small messages whose delay matters: proposals, votes and heartbeats.
	Control Class = iota
	// Payload is for batches.
	Payload
	// Bulk is for fetched history. It gets the bandwidth that Payload leaves, and at least an eighth.
	Bulk
	// ClassCount is the number of classes.
	ClassCount = 3
	// BulkShareDivisor divides the bandwidth into the least share of Bulk.
	BulkShareDivisor = 8
)

// String returns the name of the class in status and metrics.
func (c Class) String() string { return [ClassCount]string{"control", "payload", "bulk"}[c] }

// GetMaxMessageBytes returns the size of the largest message of the class.
func (c Class) GetMaxMessageBytes() int { return [ClassCount]int{16 << 20, 16 << 20, 65 << 20}[c] }

// GetMaxBacklogBytes limits the unacknowledged messages of the class for one peer.
func (c Class) GetMaxBacklogBytes() int { return [ClassCount]int{32 << 20, 128 << 20, 130 << 20}[c] }

// ClassStatus counts the bytes of one class in the current session.
type ClassStatus struct {
	// QueuedBytes have not been written to a connection. InFlightBytes have, and are not acknowledged yet.
	QueuedBytes, InFlightBytes int
	// SentBytes and ReceivedBytes count each byte once. CopiedBytes were sent on a second connection too.
	SentBytes, CopiedBytes, ReceivedBytes uint64
}

// GetUnacknowledgedBytes returns the bytes that are queued or in flight.
func (s ClassStatus) GetUnacknowledgedBytes() int { return s.QueuedBytes + s.InFlightBytes }

// Status describes the link to one company. It is the zero value while there is no session.
type Status struct {
	ConnectionCount int
	// CongestionControl is the TCP algorithm of the connections, where the system reports it.
	CongestionControl string
	// RoundTrip is the recent time of a nonce echo on the control connections, and MinRoundTrip the time without
	// queues. A peer can raise them, but not lower them.
	RoundTrip, MinRoundTrip time.Duration
	// DeliveryRate is the recent rate of acknowledged bytes per second.
	DeliveryRate float64
	// QueueDelay is how long the oldest unacknowledged control or payload message has waited beyond MinRoundTrip.
	QueueDelay time.Duration
	// IsSaturated reports that the link delivers, but a control or payload message has waited for over a second.
	IsSaturated bool
	Classes     [ClassCount]ClassStatus
}
