// Package client is the Go SDK for a nerova company's nodes.
//
// A Client multiplexes writes and point reads on one gRPC stream to a near node: the leader if the Client
// keeps writing and the leader has spare capacity, and otherwise a random follower. It retries a request under the same
// request id until the outcome is final, so a retry never applies it twice. It repeats up to 5% of its calls at
// a second node when they are late. It moves when its node disconnects, stops responding, is slow or has no leader, and
// a read never shows an older ledger than one that the same Client has already seen.
//
// Writes take one of two forms. Submit sends the caller's transactions as one request. Enqueue and
// Start merge many callers' transactions into requests. An idle Client sends at once; a busy one
// sends when a commit is acknowledged, or after Options.BatchInterval.
//
// Every method copies its transactions or request, so the caller may reuse them when it returns.
//
// Transactions that are in flight at the same time may commit in any order. To order two
// transactions, put them in one Submit or wait for the first result.
package client

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nerova-freight/ledger/ledger"
)

// Defaults for Options.
const (
	DefaultRequestTimeout  = 30 * time.Second
	DefaultBatchInterval   = time.Millisecond
	DefaultSilenceTimeout  = 750 * time.Millisecond
	DefaultMaxPendingBytes = 64 << 20
)

// Options tunes a Client. A zero field selects its default.
type Options struct {
	// RequestTimeout bounds an operation, with all of its retries, if its context has no deadline.
	RequestTimeout time.Duration
	// BatchInterval is the time between two messages while earlier calls are unanswered. The result of a
	// private write halves it. Commits that take over eight intervals lengthen it up to four times. A longer
	// interval saves CPU and adds half of its length to the average latency.
	BatchInterval time.Duration
	// SilenceTimeout is how long a node may leave calls and pings unanswered before the Client
	// tries another node. A fiftieth of it is the least time after which a call counts as late.
	SilenceTimeout time.Duration
	// MaxPendingBytes bounds the memory held by unfinished operations. It applies separately to
	// private writes, shared writes and reads, so that a stall of one does not block the others.
	MaxPendingBytes int
	// PreferLeader moves the Client to the company's leader even if that is busy, which saves each write one round
	// trip between nodes. It is off because the leader then does all clients' work, and all of them reconnect
	// when it fails. Set it for a few light clients that need the lowest latency (journal/client-placement.md).
	PreferLeader bool
	// DisableLeaderPreference keeps the Client on the first node in its profile that responds and has a
	// leader, whatever its role or speed, and repeats no late call. It is off because clients then do not spread over
	// the nodes. Set it to place a client by hand (journal/client-placement.md).
	DisableLeaderPreference bool
}

func (o Options) withDefaults() Options {
	if o.RequestTimeout <= 0 {
		o.RequestTimeout = DefaultRequestTimeout
	}
	if o.BatchInterval <= 0 {
		o.BatchInterval = DefaultBatchInterval
	}
	if o.SilenceTimeout <= 0 {
		o.SilenceTimeout = DefaultSilenceTimeout
	}
	if o.MaxPendingBytes <= 0 {
		o.MaxPendingBytes = DefaultMaxPendingBytes
	}
	return o
}

// Client is a connection to one company's nodes. It is safe for concurrent use.
type Client struct {
	options Options
	// initialProfile is the argument of New. failover.profile follows its file.
	initialProfile   Profile
	credentialSource *credentialSource

	lifetime context.Context
	cancel   context.CancelFunc

	mutex    sync.Mutex
	isClosed bool
	isPaused bool

	lanes      [laneCount]lane
	calls      map[uint64]*call // Every unfinished call, by id.
	readyCalls []*call          // Calls that wait for the next frame.
	lastCallID uint64
	hasUnsent  bool // The sender has been told about readyCalls or an open batch.
	unaryCount int  // Unary calls and watches in progress.
	// acceptedNames has the readers and the called contracts of the batches that have run.
	acceptedNames map[string]bool
	// minRequestIDTime is the highest min_request_id_time_ms of any error. It is read without the mutex.
	minRequestIDTime atomic.Int64
	// watchStreamCount counts the open Watch streams, so it omits a refused watch until its retry. It is used
	// without the mutex.
	watchStreamCount atomic.Int64
	// servedWatchCount counts those of them that have received a page.
	servedWatchCount atomic.Int64
	fullNodes        fullNodeHistory

	// observedPosition is the end of the longest company ledger that any response has shown.
	observedPosition     ledger.Position
	observedPositionText string

	failover
	hedging
}

// New returns a Client for the profile's nodes. It connects when the first operation starts. It
// follows changes to the profile's file, CA file, certificate file and token file without a restart.
func New(profile *Profile, options Options) (*Client, error) {
	if err := profile.Validate(); err != nil {
		return nil, err
	}
	initialProfile := *profile
	credentialSource, err := initialProfile.openCredentialSource()
	if err != nil {
		return nil, err
	}
	lifetime, cancel := context.WithCancel(context.Background())
	return &Client{
		options:          options.withDefaults(),
		initialProfile:   initialProfile,
		lifetime:         lifetime,
		cancel:           cancel,
		calls:            make(map[uint64]*call),
		credentialSource: credentialSource,
		hedging:          hedging{repeatCredit: initialRepeatCredit},
		failover: failover{
			profile: &initialProfile, credential: credentialSource.getIdentity(), connectionChanged: make(chan struct{}),
			leaderMoveDelay: minLeaderMoveDelay,
		},
	}, nil
}

// Open returns a Client with default options for the profile file at profilePath.
func Open(profilePath string) (*Client, error) {
	profile, err := LoadProfile(profilePath)
	if err != nil {
		return nil, err
	}
	return New(profile, Options{})
}

// GetCompany returns the company name in the Client's profile.
func (c *Client) GetCompany() string { return c.initialProfile.Company }

// GetObservedPosition returns the end of the longest company ledger that the Client has seen, or ""
// before the first response. Passed as another Client's minimum position, it makes that Client see
// all that this one wrote and read.
func (c *Client) GetObservedPosition() string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.observedPositionText
}

// Close disconnects. Unfinished operations fail with ErrClosed, inside a PendingError if they may
// have been written.
func (c *Client) Close() error {
	c.mutex.Lock()
	if c.isClosed {
		c.mutex.Unlock()
		return nil
	}
	c.isClosed = true
	c.replaceConnectionLocked(nil)
	failures := c.removeCallsLocked(func(*call) error { return ErrClosed })
	c.mutex.Unlock()
	c.cancel()
	reportFailures(failures)
	return nil
}

// observePositionLocked raises the minimum position of later reads to text.
func (c *Client) observePositionLocked(text string) {
	if text == "" || text == c.observedPositionText {
		return
	}
	position, err := ledger.ParsePosition(text)
	if err != nil {
		return
	}
	previous := c.observedPosition
	if c.observedPositionText == "" || position.Generation > previous.Generation ||
		position.Generation == previous.Generation && position.Index > previous.Index {
		c.observedPosition, c.observedPositionText = position, text
	}
}

// getDeadline returns the deadline of an operation that starts now under ctx.
func (c *Client) getDeadline(ctx context.Context) time.Time {
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		return deadline
	}
	return time.Now().Add(c.options.RequestTimeout)
}
