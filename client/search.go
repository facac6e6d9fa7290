package client

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/internal/platform/timing"
)

const (
	// dialStagger is how long one node has to respond before the next is dialed as well.
	dialStagger = 200 * time.Millisecond
	// handshakeRoundTripCount counts those of TCP, TLS, HTTP/2 and the first ping.
	handshakeRoundTripCount = 4
	// staleAddressTimeout is how long a wrong certificate may be due to an outdated DNS record.
	staleAddressTimeout = 10 * time.Second
)

// search is an attempt to replace the connection.
type search struct {
	startTime time.Time
	profile   *Profile
	// nodeIndexes are dialed in their order if isOrdered, and otherwise as rankNodes decides.
	nodeIndexes   []int
	isOrdered     bool
	needsNearNode bool
	// isAcceptable is set if the present connection works and the search only seeks a better one.
	// Such a search dials each node once. Any other accepts any node and dials until cancelled.
	isAcceptable func(firstReply *nerovav1.MultiplexResponse) bool
	cancel       context.CancelFunc
	untriedCount int   // Nodes that have not failed yet.
	fatalError   error // An error that retrying cannot fix, from any node.
}

func (c *Client) stopSearchLocked() {
	if c.search != nil {
		c.search.cancel()
		c.search = nil
	}
}

func (c *Client) startSearchLocked(started *search) {
	c.stopSearchLocked()
	ctx, cancel := context.WithCancel(c.lifetime)
	started.profile, started.cancel = c.profile, cancel
	started.startTime = time.Now()
	c.search = started
	go c.runSearch(ctx, started, c.failedAddress)
}

// runSearch dials the nodes in order. Each is dialed when its predecessor has failed or has
// not responded for dialStagger.
func (c *Client) runSearch(ctx context.Context, running *search, failedAddress string) {
	// An idle Client has no monitor, so its profile can be old. A change cancels ctx.
	c.refreshProfile()
	known := getTopology(running.profile.Nodes)
	if failedAddress != "" && running.isAcceptable == nil {
		known.reportFailure()
	}
	ranked, nearCount := running.rankNodes(ctx)
	var nodeIndexes, failedIndexes []int
	for _, index := range known.preferAnsweringNodes(ranked, nearCount) {
		if running.profile.Nodes[index].GRPCAddress == failedAddress {
			failedIndexes = append(failedIndexes, index)
		} else {
			nodeIndexes = append(nodeIndexes, index)
		}
	}
	c.mutex.Lock()
	running.untriedCount = len(ranked)
	if len(ranked) == 0 && c.search == running {
		c.stopSearchLocked()
	}
	c.mutex.Unlock()
	for _, nodeIndex := range append(nodeIndexes, failedIndexes...) {
		if ctx.Err() != nil {
			return
		}
		failed, isDistant := make(chan struct{}), slices.Index(ranked, nodeIndex) >= nearCount
		go c.dialUntilAccepted(ctx, running, nodeIndex, isDistant, sync.OnceFunc(func() { close(failed) }))
		select {
		case <-failed:
		case <-time.After(dialStagger):
			for range handshakeRoundTripCount {
				waitForRunQueue()
			}
		case <-ctx.Done():
		}
	}
}

func (c *Client) dialUntilAccepted(
	ctx context.Context, running *search, nodeIndex int, isDistant bool, reportFailure func(),
) {
	for attemptCount := 1; ; attemptCount++ {
		candidate, err := c.openConnection(ctx, running.profile, nodeIndex)
		if candidate != nil && c.offerConnection(running, candidate, isDistant) {
			return
		}
		c.recordDialFailure(running, err, attemptCount == 1)
		reportFailure()
		if running.isAcceptable != nil || !timing.Sleep(ctx, computeBackoff(attemptCount+2)) {
			return
		}
	}
}

// offerConnection installs candidate if the search is still running and accepts it. Otherwise it
// closes candidate.
func (c *Client) offerConnection(running *search, candidate *connection, isDistant bool) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.search != running || running.isAcceptable != nil && !running.isAcceptable(candidate.firstReply) {
		candidate.close()
		return false
	}
	if running.isAcceptable == nil && c.connection != nil {
		c.silenceDoublingCount = min(c.silenceDoublingCount+1, maxSilenceDoublings)
	}
	candidate.placement.isDistant = isDistant
	c.hasConnected = true
	c.replaceConnectionLocked(candidate)
	c.observeNodeLocked(candidate, candidate.firstReply)
	go c.runSender(candidate)
	go c.runReceiver(candidate)
	return true
}

// recordDialFailure notes that a node failed with err, or was not accepted if err is nil. Once every
// node has failed and one of the errors is fatal, it fails all operations.
func (c *Client) recordDialFailure(running *search, err error, isFirstAttempt bool) {
	c.mutex.Lock()
	if c.search != running {
		c.mutex.Unlock()
		return
	}
	if isFirstAttempt {
		running.untriedCount--
	}
	if err != nil && running.isFatalError(err, c.hasConnected) {
		running.fatalError = err
	}
	var failures []completion
	switch {
	case running.isAcceptable != nil:
		if running.untriedCount == 0 {
			c.stopSearchLocked()
		}
	case running.untriedCount == 0 && running.fatalError != nil:
		c.connectError = running.fatalError
		c.fatalErrorCount++
		c.replaceConnectionLocked(nil)
		failures = c.removeCallsLocked(func(*call) error { return running.fatalError })
	default:
		c.connectError = err
	}
	c.mutex.Unlock()
	reportFailures(failures)
}

// isFatalError reports whether err shows a wrong profile rather than an outage. While DNS is out of
// date, an address can present the certificate of another node, or of another company.
func (s *search) isFatalError(err error, hasConnected bool) bool {
	if code := status.Code(err); code == codes.Unauthenticated || code == codes.PermissionDenied {
		return true
	}
	_, isUnverified := errors.AsType[*tls.CertificateVerificationError](err)
	_, isOtherName := errors.AsType[x509.HostnameError](err)
	return isUnverified && (!isOtherName && !hasConnected || time.Since(s.startTime) > staleAddressTimeout)
}
