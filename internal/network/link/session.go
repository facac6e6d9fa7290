package link

import (
	"fmt"
	"math"
	"time"
)

const (
	// never is later than any time, and leaves room for adding an interval.
	never = time.Duration(math.MaxInt64 / 2)
	// longRoundTrip is the round trip from which a retransmission costs more than a second copy.
	longRoundTrip = 20 * time.Millisecond
	// maxReportDelay is how long an acknowledgement waits for a control message to carry it.
	maxReportDelay = 40 * time.Millisecond
	// maxShortReportDelay replaces it on a short link, where no overdue chunk is copied.
	maxShortReportDelay = 200 * time.Millisecond
	// delaySampleCount is the number of control packets whose least delay is reported. It hides retransmissions.
	delaySampleCount = 3
	rateInterval     = time.Second
	// SaturationDelay is how long a message may wait, beyond the round trip, before the link counts as saturated.
	SaturationDelay = time.Second
)

// Session is one end of a link, from its first connection until any of its connections fails. Connections are
// reliable, so a session never has to resend: it copies a chunk only to avoid waiting for a retransmission.
//
// Times are durations since any fixed instant before NewSession. An error means that the session must be closed.
type Session struct {
	senders   [ClassCount]sender
	receivers [ClassCount]receiver
	window    window
	roundTrip roundTripMeter
	newNonce  func() uint64

	// delays holds the arrival time minus the send time of the last control packets.
	delays []time.Duration
	// echo is the peer's nonce to return, while isEchoDue.
	echo      uint64
	isEchoDue bool
	// reportDeadline is when a control packet must carry the receivers' counts, or never.
	reportDeadline  time.Duration
	lastControlTime time.Duration
	header          [maxHeaderBytes]byte

	deliveryRate float64
	// rateStartBytes had been acknowledged at rateStartTime.
	rateStartBytes uint64
	rateStartTime  time.Duration
}

// NewSession returns a session whose first estimate of the round trip is roundTrip. The peer must not be able to
// predict newNonce.
func NewSession(now, roundTrip time.Duration, newNonce func() uint64) *Session {
	s := &Session{window: newWindow(), newNonce: newNonce, reportDeadline: never, rateStartTime: now}
	for class := range s.receivers {
		s.receivers[class].buffer = map[uint64]receivedChunk{}
	}
	s.roundTrip.addSample(roundTrip)
	return s
}

// IsLong reports whether the round trip calls for several connections for each class, and for copies.
func (s *Session) IsLong() bool { return s.roundTrip.minimum >= longRoundTrip }

// IsThin reports that the link has no bandwidth for any copies.
func (s *Session) IsThin(now time.Duration) bool { return now-s.window.thinTime < congestionHoldTime }

// Enqueue queues message, which the caller must not modify afterwards.
func (s *Session) Enqueue(now time.Duration, class Class, message []byte) error {
	sender := &s.senders[class]
	if limit := class.GetMaxMessageBytes(); len(message) > limit {
		return fmt.Errorf("%s message of %d bytes exceeds the limit %d", class, len(message), limit)
	}
	if limit := class.GetMaxBacklogBytes(); sender.getBacklogCost()+len(message) > limit {
		return fmt.Errorf("unacknowledged %s messages exceed the limit of %d bytes", class, limit)
	}
	sender.queue = append(sender.queue, queuedMessage{data: message, queueTime: now})
	sender.queuedBytes += len(message)
	return nil
}

// Receive takes a packet from any connection, and keeps data. TakeMessage then returns what it completed.
func (s *Session) Receive(now time.Duration, class Class, data []byte) error {
	if class >= ClassCount {
		return fmt.Errorf("packet has class %d, expected less than %d", class, ClassCount)
	}
	received, err := decodePacket(class, data)
	if err != nil {
		return err
	}
	if class == Control {
		if err := s.handleControlHeader(now, &received); err != nil {
			return err
		}
	}
	if !received.hasFlag(flagChunk) {
		return nil
	}
	s.reportDeadline = min(s.reportDeadline, now+s.getReportDelay(class))
	if received.hasFlag(flagReportRequest) {
		s.reportDeadline = min(s.reportDeadline, s.lastControlTime+s.roundTrip.minimum/16)
	}
	return s.receivers[class].addChunk(received.sequence, receivedChunk{received.data, received.hasFlag(flagLastChunk)})
}

// getReportDelay keeps the reports of Bulk frequent, since that class can fill its receive buffer.
func (s *Session) getReportDelay(class Class) time.Duration {
	if s.IsLong() || class == Bulk {
		return maxReportDelay
	}
	return maxShortReportDelay
}

func (s *Session) handleControlHeader(now time.Duration, received *packet) error {
	s.delays = appendSample(s.delays, now-received.sendTime, delaySampleCount)
	if received.hasFlag(flagProbe) {
		s.echo, s.isEchoDue = received.probe, true
	}
	if received.hasFlag(flagEcho) {
		isCongested := s.window.isNearCapacity(now) || s.senders[Payload].queuedBytes > 0
		s.roundTrip.handleEcho(now, received.echo, isCongested)
	}
	networkBytes := s.getNetworkBytes()
	for class, counts := range received.report {
		if err := s.senders[class].acknowledge(counts); err != nil {
			return err
		}
	}
	if received.hasFlag(flagDelay) {
		s.window.addSample(now, windowSample{
			delay: received.delay, minRoundTrip: s.roundTrip.minimum,
			networkBytes: networkBytes, arrivedBytes: networkBytes - s.getNetworkBytes(),
		})
	}
	s.updateDeliveryRate(now)
	var payloadDelay time.Duration
	if payload := &s.senders[Payload]; len(payload.inFlight) > 0 && payload.getNetworkBytes() > 0 {
		payloadDelay = now - payload.inFlight[0].sendTime - s.roundTrip.minimum
	}
	s.window.addPayloadDelay(now, payloadDelay, s.deliveryRate)
	return nil
}

// AddSegments takes what a connection has sent since its last call.
func (s *Session) AddSegments(now time.Duration, segments SegmentCounts) {
	sample := windowSample{minRoundTrip: s.roundTrip.minimum, networkBytes: s.getNetworkBytes()}
	s.window.addSegments(now, segments, sample)
}

// getNetworkBytes returns the bytes that count against the window.
func (s *Session) getNetworkBytes() int {
	return s.senders[Payload].getNetworkBytes() + s.senders[Bulk].getNetworkBytes()
}

// TakeMessage returns the next message of class if it is complete. Until it is taken, the peer's chunks stay
// unacknowledged, which is the back-pressure on that class.
func (s *Session) TakeMessage(now time.Duration, class Class) (message []byte, isComplete bool, err error) {
	receiver := &s.receivers[class]
	consumedCount := receiver.counts.consumedCount
	message, isComplete, err = receiver.takeMessage(class.GetMaxMessageBytes())
	if receiver.counts.consumedCount != consumedCount {
		s.reportDeadline = min(s.reportDeadline, now+s.getReportDelay(class))
	}
	return message, isComplete, err
}

func (s *Session) updateDeliveryRate(now time.Duration) {
	elapsed := now - s.rateStartTime
	if elapsed < rateInterval {
		return
	}
	var acknowledgedBytes uint64
	for class := range s.senders {
		acknowledgedBytes += s.senders[class].sentBytes - uint64(s.senders[class].inFlightBytes)
	}
	s.deliveryRate = float64(acknowledgedBytes-s.rateStartBytes) / elapsed.Seconds()
	s.rateStartBytes, s.rateStartTime = acknowledgedBytes, now
}

// GetStatus returns the status, without the fields that describe connections.
func (s *Session) GetStatus(now time.Duration) Status {
	s.updateDeliveryRate(now)
	oldestQueueTime := min(s.senders[Control].getOldestQueueTime(), s.senders[Payload].getOldestQueueTime())
	status := Status{
		RoundTrip: s.roundTrip.median, MinRoundTrip: s.roundTrip.minimum, DeliveryRate: s.deliveryRate,
		QueueDelay: max(0, now-min(now, oldestQueueTime)-s.roundTrip.minimum),
	}
	status.IsSaturated = s.deliveryRate > 0 && status.QueueDelay > SaturationDelay
	for class := range status.Classes {
		sender := &s.senders[class]
		status.Classes[class] = ClassStatus{
			QueuedBytes: sender.queuedBytes, InFlightBytes: sender.inFlightBytes,
			SentBytes: sender.sentBytes, CopiedBytes: sender.copiedBytes,
			ReceivedBytes: s.receivers[class].receivedBytes,
		}
	}
	return status
}
