package transport

import (
	"crypto/x509"
	"errors"
	"fmt"
	"time"
)

const (
	// refusalLifetime exceeds the time between two attempts of a dialer.
	refusalLifetime    = 5 * maxRedialDelay
	refusalLogInterval = 30 * time.Second
)

// refusal is the reason why the last handshake with an authenticated peer failed.
type refusal struct {
	err           error
	time, logTime time.Time
}

// recordRefusal logs and stores the outcome of a handshake, and returns cause with the peer's name.
func (e *endpoint) recordRefusal(c *connection, cause error) error {
	if cause == nil || errors.Is(cause, errRedundant) {
		return cause
	}
	err := fmt.Errorf("no connection to node %.80q of %s: %w", c.peer.Node, c.peer.Company, cause)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if len(e.refusals) >= maxPeerCount {
		clear(e.refusals)
	}
	name := e.getPeerName(c.peer)
	entry := refusal{err: err, time: time.Now(), logTime: e.refusals[name].logTime}
	if time.Since(entry.logTime) >= refusalLogInterval {
		entry.logTime = entry.time
		e.Logger.Warn("connection refused", "address", c.socket.RemoteAddr().String(), "error", err)
	}
	e.refusals[name] = entry
	return err
}

// recordExpiry records the failure of a TLS handshake with target if its certificate has expired. That peer is not
// authenticated, so only a dialer calls this, and it keeps a refusal on which the node acts.
func (e *endpoint) recordExpiry(c *connection, target string, cause error) {
	invalid, isInvalid := errors.AsType[x509.CertificateInvalidError](cause)
	if isInvalid && invalid.Reason == x509.Expired && e.getPeerName(c.peer) == target &&
		!isLocallySuperseded(e.getRefusal(target)) {
		_ = e.recordRefusal(c, invalid) // The caller has cause.
	}
}

func (e *endpoint) getRefusal(peer string) error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if entry := e.refusals[peer]; time.Since(entry.time) < refusalLifetime {
		return entry.err
	}
	return nil
}
