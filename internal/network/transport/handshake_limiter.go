package transport

import (
	"net"
	"net/netip"
	"slices"
	"sync"
	"syscall"
)

// hostPrefixBits is the length of the IPv6 prefix from which one host can choose its addresses.
const hostPrefixBits = 64

// getHandshakeLimit keeps the unauthenticated connections of one listener to an eighth of the file descriptors.
var getHandshakeLimit = sync.OnceValue(func() int {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return maxHandshakeCount
	}
	return int(min(limit.Cur/8, maxHandshakeCount))
})

func getRemoteHost(tcp net.Conn) string {
	host, _, _ := net.SplitHostPort(tcp.RemoteAddr().String())
	if address, _ := netip.ParseAddr(host); address.Is6() {
		return netip.PrefixFrom(address, hostPrefixBits).Masked().String()
	}
	return host
}

type pendingHandshake struct {
	tcp  net.Conn
	host string
	// hasHello reports that its TLS ClientHello has arrived.
	hasHello bool
}

// handshakeLimiter bounds the unauthenticated connections of a listener. At limit, a new one replaces the oldest one of
// the host that has the most, so idle connections from any number of hosts keep no other host from connecting.
type handshakeLimiter struct {
	limit int

	mutex sync.Mutex
	// pending is in the order of arrival.
	pending      []pendingHandshake
	countsByHost map[string]int
}

// addHandshake reports whether tcp may start a handshake. At maxHandshakeCountPerHost it replaces its host's oldest
// connection without a ClientHello, because the members behind a proxy share their address with any other client.
func (l *handshakeLimiter) addHandshake(tcp net.Conn) (isAdded bool) {
	host := getRemoteHost(tcp)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.countsByHost[host] >= maxHandshakeCountPerHost {
		isIdle := func(other pendingHandshake) bool { return other.host == host && !other.hasHello }
		idle := slices.IndexFunc(l.pending, isIdle)
		if idle < 0 {
			return false
		}
		l.evictLocked(l.pending[idle].tcp)
	}
	if l.countsByHost == nil {
		l.countsByHost = map[string]int{}
	}
	l.pending = append(l.pending, pendingHandshake{tcp: tcp, host: host})
	if l.countsByHost[host]++; len(l.pending) > l.limit {
		evicted := slices.MaxFunc(l.pending,
			func(a, b pendingHandshake) int { return l.countsByHost[a.host] - l.countsByHost[b.host] })
		l.evictLocked(evicted.tcp)
	}
	return true
}

func (l *handshakeLimiter) evictLocked(tcp net.Conn) {
	_ = tcp.Close()
	l.removeHandshakeLocked(tcp)
}

// recordHello reports the arrival of the ClientHello of tcp.
func (l *handshakeLimiter) recordHello(tcp net.Conn) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if index := l.findHandshakeLocked(tcp); index >= 0 {
		l.pending[index].hasHello = true
	}
}

func (l *handshakeLimiter) findHandshakeLocked(tcp net.Conn) int {
	return slices.IndexFunc(l.pending, func(candidate pendingHandshake) bool { return candidate.tcp == tcp })
}

func (l *handshakeLimiter) removeHandshake(tcp net.Conn) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.removeHandshakeLocked(tcp)
}

func (l *handshakeLimiter) removeHandshakeLocked(tcp net.Conn) {
	index := l.findHandshakeLocked(tcp)
	if index < 0 {
		return
	}
	host := l.pending[index].host
	if l.countsByHost[host]--; l.countsByHost[host] == 0 {
		delete(l.countsByHost, host)
	}
	l.pending = slices.Delete(l.pending, index, index+1)
}
