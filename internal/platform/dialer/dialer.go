// Package dialer opens TCP connections to host names without depending on the resolver's speed.
//
// A resolver waits 5 s by default for each nameserver that is down, which is longer than most callers wait for a
// connection. A lookup therefore outlasts its caller, and a dial takes the previous answer while a new one is late.
package dialer

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"
	"time"
)

const (
	// lookupTimeout exceeds the time that the default resolver options allow for three nameservers.
	lookupTimeout = time.Minute
	// staleAnswerDelay is the age of a lookup from which dials use the previous answer.
	staleAnswerDelay = 250 * time.Millisecond
)

// DefaultResolver is the Resolver of the process.
var DefaultResolver = &Resolver{}

// DialFunc is net.Dialer.DialContext for TCP.
type DialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// DialContext dials with DefaultResolver and the default options of a socket.
var DialContext = DefaultResolver.WrapDialer(&net.Dialer{})

// Resolver keeps the last answer for each host name, so callers must take names only from their configuration. It is
// safe for concurrent use.
type Resolver struct {
	// LookupHost, unless nil, replaces net.DefaultResolver.LookupHost.
	LookupHost func(ctx context.Context, host string) ([]string, error)

	mutex sync.Mutex
	// lookups holds the last lookup of each host name.
	lookups map[string]*lookup
}

type lookup struct {
	startTime time.Time
	// previous is the last answer before this lookup.
	previous []string
	// done is closed once addresses and err are set.
	done      chan struct{}
	addresses []string
	err       error
}

// WrapDialer returns a function that resolves an address with r, and dials each IP address with socketDialer.
func (r *Resolver) WrapDialer(socketDialer *net.Dialer) DialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		addresses, err := r.ResolveAddress(ctx, address)
		if err != nil {
			return nil, &net.OpError{Op: "dial", Net: network, Err: err}
		}
		dial := func(ctx context.Context, address string) (net.Conn, error) {
			return socketDialer.DialContext(ctx, network, address)
		}
		return DialAny(ctx, addresses, dial, net.Conn.Close)
	}
}

// ResolveAddress returns the IP addresses of the host in address, each with its port. A caller with a short timeout
// and no further attempt calls it before that timeout starts.
func (r *Resolver) ResolveAddress(ctx context.Context, address string) (resolved []string, _ error) {
	host, port, err := net.SplitHostPort(address)
	if _, parseErr := netip.ParseAddr(host); err != nil || host == "" || parseErr == nil {
		return []string{address}, err
	}
	current := r.startLookup(host)
	var staleAnswerTimer <-chan time.Time
	if current.previous != nil {
		staleAnswerTimer = time.After(staleAnswerDelay - time.Since(current.startTime))
	}
	addresses := current.previous
	select {
	case <-current.done:
		addresses, err = current.addresses, current.err
	case <-staleAnswerTimer:
	case <-ctx.Done():
		return nil, &net.DNSError{
			Err: "no nameserver has answered yet", Name: host, UnwrapErr: ctx.Err(), IsTimeout: true, IsTemporary: true,
		}
	}
	for _, ip := range addresses {
		resolved = append(resolved, net.JoinHostPort(ip, port))
	}
	return resolved, err
}

// startLookup returns the running lookup of host, or a new one.
func (r *Resolver) startLookup(host string) *lookup {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	started := &lookup{startTime: time.Now(), done: make(chan struct{})}
	if last := r.lookups[host]; last != nil {
		select {
		case <-last.done:
			started.previous = last.addresses
		default:
			return last
		}
	}
	if r.lookups == nil {
		r.lookups = map[string]*lookup{}
	}
	r.lookups[host] = started
	go r.runLookup(started, host)
	return started
}

// runLookup keeps the previous answer after a failure, unless a nameserver has denied that host exists.
func (r *Resolver) runLookup(current *lookup, host string) {
	defer close(current.done)
	ctx, cancel := context.WithTimeout(context.Background(), lookupTimeout)
	defer cancel()
	lookupHost := r.LookupHost
	if lookupHost == nil {
		lookupHost = net.DefaultResolver.LookupHost
	}
	current.addresses, current.err = lookupHost(ctx, host)
	failure, isDNSError := errors.AsType[*net.DNSError](current.err)
	if current.err != nil && current.previous != nil && (!isDNSError || !failure.IsNotFound) {
		current.addresses, current.err = current.previous, nil
	}
}
