package service

import (
	"time"

	"github.com/nerova-freight/ledger/internal/company/replica"
)

// A client can retry a large request through another node while the leader still has the first copy. That node first
// offers the request's Fingerprint, and sends the record only if the leader lacks it. Later calls of the scope wait for
// the response, which keeps their order.

const (
	// minOfferedBytes is the record size from which a copy costs more than a round trip.
	minOfferedBytes = 16 << 10
	// A UUIDv7 id below maxFirstAttemptAge is taken for a first attempt, which needs no offer.
	maxFirstAttemptAge = time.Second
)

// Fingerprint identifies a request and its contents.
type Fingerprint struct {
	Key    replica.RequestKey
	Digest replica.RequestDigest
}

// hasFingerprint excludes a call that needs shared rows, because each of its copies can have another result.
func (c *Call) hasFingerprint() bool { return len(c.record) >= minOfferedBytes && !c.needsSharedRows }

func (c *Call) mayBeRetry(wallTime time.Time) bool {
	return wallTime.Sub(time.UnixMilli(c.key.GetTime())).Abs() > maxFirstAttemptAge
}

// HandleOfferResponse takes the leader's response to the offer messageID. If isKnown, that message now stands for the
// one that carried the request.
func (c *Core) HandleOfferResponse(messageID uint64, isKnown bool) {
	d := &c.dispatcher
	for _, call := range d.queue {
		if !call.isOffered || call.delivery.messageID != messageID {
			continue
		}
		call.isOffered, call.needsOffer, call.isQueued, d.blockedCount = false, false, !isKnown, 0
		if call.delivery.isOffer = !isKnown; !isKnown {
			d.setDelivery(call, nil)
			call.copyCount--
		}
	}
}

// HandleOfferResponse is Core.HandleOfferResponse.
func (s *Service) HandleOfferResponse(messageID uint64, isKnown bool) {
	s.mutex.Lock()
	defer s.unlockAndAnswer()
	s.core.HandleOfferResponse(messageID, isKnown)
}
