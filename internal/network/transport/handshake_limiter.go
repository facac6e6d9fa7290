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

// addHandshake reports whether the host of tcp is below maxHandshakeCountPerHost.
func (l *handshakeLimiter) addHandshake(tcp net.Conn) (isAdded bool) {
	host := getRemoteHost(tcp)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.countsByHost[host] >= maxHandshakeCountPerHost {
		return false
	}
	if l.countsByHost == nil {
		l.countsByHost = map[string]int{}
	}
	l.pending = append(l.pending, pendingHandshake{tcp, host})
	if l.countsByHost[host]++; len(l.pending) > l.limit {
		evicted := slices.MaxFunc(l.pending,
			func(a, b pendingHandshake) int { return l.countsByHost[a.host] - l.countsByHost[b.host] })
		_ = evicted.tcp.Close()
		l.removeHandshakeLocked(evicted.tcp)
	}
	return true
}

func (l *handshakeLimiter) removeHandshake(tcp net.Conn) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.removeHandshakeLocked(tcp)
}

func (l *handshakeLimiter) removeHandshakeLocked(tcp net.Conn) {
	index := slices.IndexFunc(l.pending, func(candidate pendingHandshake) bool { return candidate.tcp == tcp })
	if index < 0 {
		return
	}
	host := l.pending[index].host
	if l.countsByHost[host]--; l.countsByHost[host] == 0 {
		delete(l.countsByHost, host)
	}
	l.pending = slices.Delete(l.pending, index, index+1)
}
