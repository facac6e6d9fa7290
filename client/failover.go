package client

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"runtime"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/internal/platform/configfile"
	"github.com/nerova-freight/ledger/internal/platform/timing"
)

const (
	// dialStagger is how long one node has to respond before the next is dialed as well.
	dialStagger = 200 * time.Millisecond
	// handshakeRoundTripCount counts those of TCP, TLS, HTTP/2 and the first ping.
	handshakeRoundTripCount = 4
	// staleAddressTimeout is how long a wrong certificate may be due to an outdated DNS record.
	staleAddressTimeout = 10 * time.Second
	// ticksPerSilenceTimeout sets the monitor's period. Counting ticks instead of comparing times
	// keeps a pause of the client process from being taken for a silent node.
	ticksPerSilenceTimeout = 6
	silentTicksBeforePing  = 2
	pingInterval           = 250 * time.Millisecond
	// maxSilenceDoublings bounds the growth of the silence timeout.
	maxSilenceDoublings = 6
	// minProgressBytes from a node end a silence. HTTP/2 control frames alone, which a hung node can send, are smaller.
	minProgressBytes = 1 << 10
	// yieldsPerTick is about the number of goroutines that a ping and its reply pass.
	yieldsPerTick = 4
)

// failover is the part of a Client's state that selects the node. The Client's mutex guards it.
type failover struct {
	profile    *Profile // The latest contents of the profile. Node indexes refer to it.
	credential string   // The latest result of credentialSource.getIdentity.

	connection        *connection   // Nil while disconnected.
	connectionChanged chan struct{} // Closed and replaced with connection, and after a fatal error.
	connectError      error         // Why there is no connection.
	fatalErrorCount   int           // Searches that failed for a reason that retrying cannot fix.
	failedAddress     string        // The node that was left last because it failed. A search dials it last.
	hasConnected      bool          // A node has accepted the present profile.

	// drainingConnection gets no new calls, and stays open for the replies to those in flight. It is usually nil.
	drainingConnection *connection

	search            *search // Nil unless a search is running.
	importCount       int     // Running calls of Import, which a move would cancel.
	refusalBackoff    time.Duration
	nextRefusalSearch time.Time
	writeCount        int // Answered submits.
	// leaderMoveDelay precedes a move to a leader with spare capacity. It grows each time that capacity runs out.
	leaderMoveDelay time.Duration

	monitorTimer *time.Timer
	isMonitoring bool
	lastTickTime time.Time
	// silenceDoublingCount counts the failovers from silent nodes since the last completed call or
	// timely ping.
	// Without it, a frame that takes longer than SilenceTimeout to upload would never arrive.
	silenceDoublingCount int
}

// search is an attempt to replace the connection.
type search struct {
	startTime time.Time
	profile   *Profile
	// nodeIndexes are dialed in their order if isOrdered, and otherwise as rankNodes decides.
	nodeIndexes   []int
	isOrdered     bool
	needsNearNode bool
	// minStagger replaces a shorter dialStagger.
	minStagger time.Duration
	// isAcceptable is set if the present connection works and the search only seeks a better one.
	// Such a search dials each node once. Any other accepts any node and dials until cancelled.
	isAcceptable func(firstReply *nerovav1.MultiplexResponse) bool
	// shouldDrain keeps the present connection open after the move, until its calls are answered. Only one
	// connection drains at a time.
	shouldDrain  bool
	cancel       context.CancelFunc
	untriedCount int   // Nodes that have not failed yet.
	fatalError   error // An error that retrying cannot fix, from any node.
}

// isBusyLocked reports whether any operation is unfinished.
func (c *Client) isBusyLocked() bool {
	return len(c.calls) > 0 || c.unaryCount > 0 || c.hasUnsent
}

// ensureProgressLocked connects and starts the monitor, if an operation needs them.
func (c *Client) ensureProgressLocked() {
	if c.isClosed || !c.isBusyLocked() {
		return
	}
	if !c.isMonitoring {
		c.isMonitoring = true
		if period := c.options.SilenceTimeout / ticksPerSilenceTimeout; c.monitorTimer == nil {
			c.monitorTimer = time.AfterFunc(period, c.runMonitorTick)
		} else {
			c.monitorTimer.Reset(period)
		}
		// An idle Client has no monitor, so its profile can be old.
		if time.Since(c.lastTickTime) >= configfile.ReloadInterval {
			c.setProfileLocked(c.initialProfile.GetLatest(), c.credentialSource.getIdentity())
		}
	}
	if c.connection == nil && c.search == nil {
		c.startFailoverLocked()
	}
}

func (c *Client) startFailoverLocked() {
	c.startSearchLocked(&search{nodeIndexes: c.listNodeIndexes(0), isOrdered: c.isProfileOrdered()})
}

// moveToNextNodeLocked leaves the present node at once, for the next one in the profile that responds.
func (c *Client) moveToNextNodeLocked() {
	nodeIndexes := c.listNodeIndexes(c.connection.nodeIndex + 1)
	c.failedAddress = c.connection.address
	c.replaceConnectionLocked(nil)
	// The present node responds, so it would win against a slow handshake, and its refusal would count twice.
	c.startSearchLocked(&search{nodeIndexes: nodeIndexes, isOrdered: true, minStagger: c.options.SilenceTimeout})
}

// leaveOutdatedNode moves on from a node that does not know a request. It returns false if there is no node
// left to try, after unsupportedCount such refusals.
func (c *Client) leaveOutdatedNode(outdated *connection, unsupportedCount int) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	hasOtherNode := unsupportedCount < len(c.profile.Nodes)
	if hasOtherNode && c.connection == outdated {
		c.moveToNextNodeLocked()
	}
	return hasOtherNode
}

// listNodeIndexes returns every node's index, rotated to begin at firstIndex.
func (c *Client) listNodeIndexes(firstIndex int) []int {
	indexes := make([]int, len(c.profile.Nodes))
	for offset := range indexes {
		indexes[offset] = (firstIndex + offset) % len(c.profile.Nodes)
	}
	return indexes
}

// refreshProfile follows the profile's files as they were at most a second ago.
func (c *Client) refreshProfile() {
	latest, credential := c.initialProfile.GetLatest(), c.credentialSource.getIdentity()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.setProfileLocked(latest, credential)
}

// refreshRefusedCredential reads the profile's files at once if err refuses a credential, which may have been
// replaced within the last second.
func (c *Client) refreshRefusedCredential(err error) {
	if status.Code(err) == codes.Unauthenticated {
		c.initialProfile.Refresh()
		c.credentialSource.reloadFiles()
		c.refreshProfile()
	}
}

// setProfileLocked reconnects if the profile or its credential has changed, since a stream keeps the credential with
// which it started. The calls in flight are sent again.
func (c *Client) setProfileLocked(latest *Profile, credential string) {
	if !latest.Equal(c.profile) || credential != c.credential {
		c.profile, c.credential, c.hasConnected = latest, credential, false
		c.replaceConnectionLocked(nil)
		c.ensureProgressLocked()
	}
}

// stopIdleMonitorLocked saves the wake-up for a tick that would find no call, unless that tick is due to
// refresh the profile.
func (c *Client) stopIdleMonitorLocked() {
	if !c.isBusyLocked() && c.search == nil && time.Since(c.lastTickTime) < configfile.ReloadInterval &&
		c.monitorTimer.Stop() {
		c.isMonitoring = false
	}
}

// waitForRunQueue returns at once unless the process is short of CPU. A timer's goroutine skips the run queue
// and one that the network wakes does not, so without this wait an unread reply would look like silence.
func waitForRunQueue() {
	for range yieldsPerTick {
		runtime.Gosched()
	}
}

func (c *Client) isAwaitingPing() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.connection != nil && c.connection.silentTickCount >= silentTicksBeforePing
}

// runMonitorTick expires calls and detects a silent node. It runs only while the Client is busy.
func (c *Client) runMonitorTick() {
	c.refreshProfile()
	if c.isAwaitingPing() {
		waitForRunQueue()
	}
	now := time.Now()
	c.mutex.Lock()
	c.isMonitoring, c.lastTickTime = false, now
	failures := c.removeCallsLocked(func(unfinished *call) error {
		if now.Before(unfinished.deadline) {
			return nil
		}
		return context.DeadlineExceeded
	})
	switch {
	case c.isBusyLocked() && c.connection != nil:
		c.checkSilenceLocked(c.connection)
		c.checkStandbyLocked()
	case !c.isBusyLocked() && c.search != nil && c.search.isAcceptable == nil:
		c.stopSearchLocked()
	}
	c.ensureProgressLocked()
	c.mutex.Unlock()
	reportFailures(failures)
}

func (c *Client) checkSilenceLocked(current *connection) {
	// A large response delays the frames behind it on a slow link.
	if current.sockets.receivedBytes.Load() >= current.countedBytes+minProgressBytes {
		c.endSilenceLocked(current)
	}
	current.silentTickCount++
	// Only a reply starts a planned move.
	if current.silentTickCount == silentTicksBeforePing || current.placement.condition >= conditionSlow {
		current.needsPing = true
		current.wakeSender()
	}
	isSilent := current.silentTickCount > ticksPerSilenceTimeout<<c.silenceDoublingCount
	if isSilent && (c.search == nil || c.search.isAcceptable != nil) {
		c.failedAddress = current.address
		c.startFailoverLocked()
	}
}

// observeNodeLocked reacts to a frame from the present node.
func (c *Client) observeNodeLocked(current *connection, frame *nerovav1.MultiplexResponse) {
	// The timely reply to a ping shows that no slow upload is ahead of it.
	if frame != current.firstReply && len(c.calls) == 0 && current.silentTickCount <= ticksPerSilenceTimeout {
		c.silenceDoublingCount = 0
	}
	current.lastFrameTime, current.slowNodes = time.Now(), frame.SlowNodes
	c.endSilenceLocked(current)
	c.considerMoveLocked(current, frame)
}

func (c *Client) endSilenceLocked(current *connection) {
	current.silentTickCount, current.countedBytes = 0, current.sockets.receivedBytes.Load()
	if c.search != nil && c.search.isAcceptable == nil {
		c.stopSearchLocked()
	}
}

// pingIfDueLocked asks the node for its condition if the last frame is old. Only frames report that, and the monitor
// sends no ping during short unary calls or a busy watch.
func (c *Client) pingIfDueLocked() {
	if current := c.connection; current != nil && time.Since(current.lastFrameTime) > pingInterval {
		current.needsPing = true
		current.wakeSender()
	}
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
	// A change cancels ctx.
	c.refreshProfile()
	ranked, nearCount := running.rankNodes(ctx)
	var nodeIndexes, failedIndexes []int
	for _, index := range ranked {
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
		case <-time.After(max(dialStagger, running.minStagger)):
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
	if c.search != running || running.shouldDrain && c.drainingConnection != nil ||
		running.isAcceptable != nil && !running.isAcceptable(candidate.firstReply) {
		candidate.close()
		return false
	}
	if running.isAcceptable == nil && c.connection != nil {
		c.silenceDoublingCount = min(c.silenceDoublingCount+1, maxSilenceDoublings)
	}
	candidate.placement.isDistant = isDistant
	c.hasConnected = true
	if running.shouldDrain {
		c.startDrainingLocked()
	}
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

// handleConnectionError starts a failover if broken is still the present connection.
func (c *Client) handleConnectionError(broken *connection, err error) {
	c.refreshRefusedCredential(err)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.standby == broken {
		c.closeStandbyLocked()
	}
	if c.connection != broken {
		c.stopDrainingLocked(broken)
		return
	}
	if c.isBusyLocked() { // A healthy node ends an idle stream.
		c.connectError, c.failedAddress = err, broken.address
	}
	c.replaceConnectionLocked(nil)
	c.ensureProgressLocked()
}

// replaceConnectionLocked makes next, which may be nil, the present connection. It ends the search
// and queues the calls that were in flight again.
func (c *Client) replaceConnectionLocked(next *connection) {
	c.stopSearchLocked()
	c.closeStandbyLocked()
	if c.connection != nil {
		c.closeConnectionLocked(c.connection)
	}
	if c.connection = next; next != nil {
		c.connectError = nil
	}
	close(c.connectionChanged)
	c.connectionChanged = make(chan struct{})
}

// waitForConnection returns the present connection and the minimum position for a read on it. The
// caller must be counted in unaryCount.
func (c *Client) waitForConnection(ctx context.Context) (*connection, string, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for initialFatalCount := c.fatalErrorCount; ; {
		switch {
		case c.isClosed:
			return nil, "", ErrClosed
		case ctx.Err() != nil:
			return nil, "", joinLastError(ctx.Err(), c.connectError)
		case c.connection != nil:
			return c.connection, c.observedPositionText, nil
		case c.fatalErrorCount != initialFatalCount && c.connectError != nil:
			return nil, "", c.connectError
		}
		c.ensureProgressLocked()
		changed := c.connectionChanged
		c.mutex.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
		}
		c.mutex.Lock()
	}
}
