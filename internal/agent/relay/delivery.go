package relay

import (
	"math"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/nerova-freight/ledger/internal/agent"
	"github.com/nerova-freight/ledger/internal/agent/wire"
	"github.com/nerova-freight/ledger/internal/platform/timing"
	"github.com/nerova-freight/ledger/ledger"
)

const (
	// deliveryBurst deliveries may follow each other at once, so that those of a quiet consortium never wait.
	deliveryBurst = 4
	// A company may get the same entries again at this rate, as after a change of its leader. It must fetch the rest.
	repeatedBytesPerSecond, repeatedBytesBurst = 64 << 10, 2 * maxDeliveryBytes
	// maxQueuedBytes is the backlog of a connection from which it gets no entries.
	maxQueuedBytes = 64 << 10
	// deliveryCheckInterval is how often a subscription that waits for its interval or connection is considered again.
	deliveryCheckInterval = 50 * time.Millisecond
)

// deliveryState limits the deliveries to one company.
type deliveryState struct {
	deliveries, repeatedBytes *rate.Limiter
	// deliveredSize is the end of the entries that it has been delivered.
	deliveredSize uint64
	// expeditedNumber is the last batch for which it has been sent a delivery at once.
	expeditedNumber uint64
}

func newDeliveryState() deliveryState {
	return deliveryState{
		deliveries:    rate.NewLimiter(rate.Every(agent.DeliveryInterval), deliveryBurst),
		repeatedBytes: rate.NewLimiter(repeatedBytesPerSecond, repeatedBytesBurst),
	}
}

// deliverer is the part of a Server that answers subscriptions.
type deliverer struct {
	subscribers, viewSubscribers []*Session
	deliveryTimer                timing.Timer
	// isDelivering gives one task the use of tail. mustRepeat reports an input since that task read the subscribers.
	isDelivering, mustRepeat bool
	tail                     tail
}

// dueDelivery has no segments if the subscriber must fetch the entries up to certificate.
type dueDelivery struct {
	session      *Session
	subscription wire.Subscription
	certificate  ledger.Certificate
	segments     []*segment
}

// HandleCertificate reports that Options.GetView returns a new certificate.
func (s *Server) HandleCertificate() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.subscribers)+len(s.viewSubscribers) > 0 {
		s.deliveryTimer.Arm(s.options.Scheduler.GetTime())
	}
}

func (s *Session) receiveSubscription(message wire.Message) error {
	subscription, err := wire.DecodeSubscription(message.Body)
	server := s.server
	server.mutex.Lock()
	defer server.mutex.Unlock()
	if err != nil || !s.isSubscribed && subscription.ID == s.subscription.ID {
		return err
	}
	if !s.isSubscribed {
		server.subscribers = append(server.subscribers, s)
	}
	s.subscription, s.epoch, s.isSubscribed = subscription, message.Epoch, true
	s.window.recordSubscription(server.options.Scheduler.GetTime(), subscription.Start)
	server.deliveryTimer.Arm(server.options.Scheduler.GetTime())
	return nil
}

// deliverEntries answers the subscriptions that are due. It reads, encodes and sends without the mutex.
func (s *Server) deliverEntries() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.deliveryTimer.Disarm()
	if s.mustRepeat = true; s.isDelivering {
		return
	}
	for s.isDelivering = true; s.mustRepeat; {
		s.mustRepeat = false
		view, lowestStart := s.options.GetView(), uint64(math.MaxUint64)
		for _, session := range s.subscribers {
			lowestStart = min(lowestStart, session.subscription.Start)
		}
		hasSubscribers, hasViewSubscribers := len(s.subscribers) > 0, len(s.viewSubscribers) > 0
		s.mutex.Unlock()
		if hasSubscribers {
			s.deliverChain(view, lowestStart)
		}
		if hasViewSubscribers {
			s.deliverViews(view)
		}
		s.mutex.Lock()
	}
	s.isDelivering = false
}

// deliverChain answers the subscriptions to the whole chain, of which the earliest starts at lowestStart.
func (s *Server) deliverChain(view View, lowestStart uint64) {
	s.logReadError(s.tail.extend(s.options.Context, s.options.Chain, view.Certificate, lowestStart))
	s.mutex.Lock()
	deliveries := s.takeDueDeliveries(view)
	s.mutex.Unlock()
	for _, due := range deliveries {
		s.sendDelivery(due)
	}
}

func (s *Server) logReadError(err error) {
	if err != nil && s.options.Context.Err() == nil {
		s.violationLog.Do(func() { s.options.Logger.Warn("cannot serve a participant", "error", err) })
	}
}

func (s *Server) takeDueDeliveries(view View) (deliveries []dueDelivery) {
	now := s.options.Scheduler.GetTime()
	s.subscribers = slices.DeleteFunc(s.subscribers, func(session *Session) bool {
		certificate, found := s.findCertificate(view, session.epoch)
		if !found || certificate.Size <= session.subscription.Start || view.IsAbandoned {
			return false
		}
		// The next epoch's quorum may need the vote of a promoted company.
		if !view.Keyring.Config.IsVoter(session.company.name) && !s.isDeliveryDue(now, session) {
			s.deliveryTimer.Arm(now.Add(deliveryCheckInterval))
			return false
		}
		session.isSubscribed = false
		deliveries = append(deliveries,
			dueDelivery{session, session.subscription, certificate, s.takeSegments(now, view, session)})
		return true
	})
	return deliveries
}

// isDeliveryDue reports whether session gets its entries now, and charges it if so.
func (s *Server) isDeliveryDue(now time.Time, session *Session) bool {
	company, awaitedNumber := session.company, session.subscription.AwaitedNumber
	isAwaited := awaitedNumber > company.expeditedNumber && awaitedNumber <= s.tail.batchNumbers[company.name]
	// A subscriber that lacks several deliveries must not get only one for each interval.
	segments, _ := s.tail.selectSegments(session.subscription.Start, session.epoch, session.window.maxBytes)
	isFull := len(segments) > 0 && segments[len(segments)-1].certificate.Size < s.tail.end &&
		session.subscription.Start >= company.deliveredSize
	if !isAwaited && !isFull && company.deliveries.TokensAt(now) < 1 ||
		session.connection.GetQueuedBytes() > maxQueuedBytes {
		return false
	}
	if company.deliveries.AllowN(now, 1); isAwaited && !isFull {
		company.expeditedNumber = awaitedNumber
	}
	return true
}

// takeSegments returns the segments of the delivery that is due for session. A removed or converted participant gets
// none, because only a fetch ends at its last slot.
func (s *Server) takeSegments(now time.Time, view View, session *Session) []*segment {
	company, start := session.company, session.subscription.Start
	segments, byteCount := s.tail.selectSegments(start, session.epoch, session.window.maxBytes)
	if len(segments) == 0 || !followsChain(view.Keyring.Config, company.name) ||
		start < company.deliveredSize && !company.repeatedBytes.AllowN(now, byteCount) {
		return nil
	}
	end := segments[len(segments)-1].certificate.Size
	company.deliveredSize = max(company.deliveredSize, end)
	session.window.recordDelivery(now, end, byteCount)
	return segments
}

func (s *Server) sendDelivery(due dueDelivery) {
	delivery := wire.Delivery{Certificate: due.certificate}
	if len(due.segments) > 0 {
		built, err := buildDelivery(s.options.Context, s.options.Chain, due.segments, due.subscription.Start)
		if s.logReadError(err); err == nil {
			delivery = built
		}
	}
	delivery.ID = due.subscription.ID
	due.session.send(wire.Message{Kind: wire.KindDelivery, Epoch: due.certificate.Epoch, Body: delivery.Encode()})
}
