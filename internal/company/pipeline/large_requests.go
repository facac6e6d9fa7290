package pipeline

import (
	"sync"

	"github.com/nerova-freight/ledger/internal/company/service"
)

// maxLargeRequestCount exceeds the large requests that the leader's queues can hold.
const maxLargeRequestCount = 16_384

// largeRequests lets a leader take one copy of each large request in a term. An entry can be outdated or missing: the
// sender of a joined message then gets a receipt, and sends a copy that joins nothing.
type largeRequests struct {
	mutex sync.Mutex
	// carriers holds the last message that carried each request, and joinedCarriers the carrier of each joined message.
	carriers       map[service.Fingerprint]uint64
	joinedCarriers map[uint64]uint64
}

func (l *largeRequests) clearEntries() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.carriers, l.joinedCarriers = nil, nil
}

// joinMessage reports whether an earlier message stands for message. Otherwise it records the requests of message.
func (l *largeRequests) joinMessage(message service.Message) (isJoined bool) {
	if len(message.Fingerprints) == 0 {
		return false
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.carriers == nil || len(l.carriers)+len(l.joinedCarriers) >= maxLargeRequestCount {
		l.carriers, l.joinedCarriers = map[service.Fingerprint]uint64{}, map[uint64]uint64{}
	}
	if carrier, isKnown := l.carriers[message.Fingerprints[0]]; isKnown && message.MayJoin {
		l.joinedCarriers[message.ID] = carrier
		return true
	}
	if !message.IsOffer() {
		for _, fingerprint := range message.Fingerprints {
			l.carriers[fingerprint] = message.ID
		}
	}
	return false
}

// getCarrier returns the message that has the requests of the message id.
func (l *largeRequests) getCarrier(id uint64) uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if carrier, isJoined := l.joinedCarriers[id]; isJoined {
		return carrier
	}
	return id
}
