package transport

import (
	"maps"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	// participantHandshakeRate keeps the handshakes to a tenth of a core.
	participantHandshakeRate, participantHandshakeBurst = 200, 1000
	// Only a host within hostHandshakeRate may take the last reservedHandshakeCount of that burst.
	hostHandshakeRate, hostHandshakeBurst = 1, maxConnectionCountPerParticipant
	reservedHandshakeCount                = participantHandshakeBurst / 2
)

// handshakeRateLimiter limits the participants' handshakes, which are not authenticated yet. One host may use the rate
// that the others leave, because many participants can share an address.
type handshakeRateLimiter struct {
	mutex sync.Mutex
	total *rate.Limiter
	// hosts holds only hosts with a recent handshake, so total bounds its size.
	hosts   map[string]*rate.Limiter
	pruning rate.Sometimes
}

func newHandshakeRateLimiter() *handshakeRateLimiter {
	return &handshakeRateLimiter{
		total: rate.NewLimiter(participantHandshakeRate, participantHandshakeBurst), hosts: map[string]*rate.Limiter{},
		pruning: rate.Sometimes{Interval: time.Second},
	}
}

func (l *handshakeRateLimiter) allowHandshake(host string) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.pruning.Do(func() {
		maps.DeleteFunc(l.hosts, func(_ string, idle *rate.Limiter) bool { return idle.Tokens() == hostHandshakeBurst })
	})
	own := l.hosts[host]
	if own == nil {
		own = rate.NewLimiter(hostHandshakeRate, hostHandshakeBurst)
	}
	if own.Tokens() < 1 && l.total.Tokens() < reservedHandshakeCount || !l.total.Allow() {
		return false
	}
	own.Allow()
	l.hosts[host] = own
	return true
}
