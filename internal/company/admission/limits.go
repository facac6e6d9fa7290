// Package admission decides which calls and writes a node takes. Every refusal is the OverloadError of one Limit in
// this file. A Policy holds the usage of all calls, memory and processors. The package performs no I/O.
//
// Work that can wait for other companies has a lower limit on the same counter, or a counter of its own, so it never
// takes what private writes need.
package admission

import (
	"errors"
	"fmt"
	"runtime"
	"sync/atomic"
	"time"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/internal/company/replica"
)

// The limits of calls. An idle call waits for its client: it is a Multiplex stream, or its request has not arrived.
var (
	Connections         = Limit{16_384, "connections with a call"}
	Calls               = Limit{65_536, "concurrent calls"}
	SharedWaitCalls     = Limit{63_488, "concurrent calls for a request that can wait for other companies"}
	SharedWriteCalls    = Limit{61_440, "concurrent calls for a shared write or an import"}
	IdleCalls           = Limit{32_768, "idle calls"}
	Streams             = Limit{28_672, "idle calls for a new stream"}
	CredentialIdleCalls = Limit{24_576, "idle calls of one credential"}
	CredentialStreams   = Limit{20_480, "idle calls of one credential for a new stream"}
	ReservedCalls       = Limit{256, "calls in the administrators' reserve"}
	// A credential within SmallCredentialCalls passes a full limit of the node through SmallCredentialReserve.
	SmallCredentialCalls   = Limit{32, "calls of a credential that uses the reserve"}
	SmallCredentialReserve = Limit{1024, "calls in the reserve for credentials with few calls"}
	// The second half of the reserves of calls, watches and connections is only for a credential within FirstCalls, which
	// are enough for a stream and a watch.
	FirstCalls = Limit{2, "calls of a credential that uses the second half of the reserve"}
	// ImportHandlers is below gRPC's limit for a connection, since a cancelled import keeps its handler.
	ImportHandlers = Limit{3584, "concurrent calls of a connection with an import"}
	// AbandonedWrites counts a cancelled call as 4. It and ImportHandlers refuse only imports and ordinary shared writes.
	AbandonedWrites        = Limit{8192, "pending writes of ended streams and cancelled calls"}
	PrivateReads           = Limit{36_864, "concurrent reads"}
	SharedReads            = Limit{32_768, "concurrent reads"}
	PrivateScans           = Limit{80, "concurrent scans"}
	SharedScans            = Limit{64, "concurrent scans"}
	Watches                = Limit{nerovav1.MaxWatchCount, "watches"}
	SmallCredentialWatches = Limit{1280, "watches"}
)

// One connection in ReservedConnectionDivisor is for the reserves, one in FirstCallConnectionDivisor for administrators
// and FirstCalls, and one in AdminConnectionDivisor only for administrators. While a write is abandoned, shared writes
// leave one in PrivateConnectionDivisor to other calls.
const (
	ReservedConnectionDivisor  = 32
	FirstCallConnectionDivisor = 64
	AdminConnectionDivisor     = 256
	PrivateConnectionDivisor   = 8
)

// The limits of writes. Governance may use twice PendingBytes and the outbox, and no delay refuses it.
var (
	PendingBytes   = Limit{32 << 20, "bytes of unanswered requests"}
	OutboxBytes    = Limit{32 << 20, "bytes that wait for the other companies"}
	OutboxBatches  = Limit{20_000, "batches that wait for the other companies"}
	PreparedBytes  = Limit{64 << 20, "bytes of custody operations that wait for the shared state"}
	QueuedBytes    = Limit{128 << 20, "bytes in a queue of the leader"}
	ProcessorDelay = Limit{400, "ms that small requests wait for a processor"}
	PrivateDelay   = Limit{400, "ms that private writes have waited"}
	SharedDelay    = Limit{1000, "ms that shared writes have waited"}
	// QuotaDebt is short because a company's batches are ordered in sequence, so its governance waits behind the debt.
	QuotaDebt = Limit{3000, "ms for which the company has used its quota"}
	// The leader holds the requests that several nodes have admitted beyond QuotaDebt, and drops them past HeldQuotaDebt.
	HeldQuotaDebt = Limit{5000, "ms of quota debt beyond its limit"}
)

// The parts of the memory budget. HTTPBodyMemory is within ReceiveMemory, and SharedPageMemory within PageMemory.
//
// Beyond ReceiveMemory, an HTTP body over 8 KiB is refused, and the gRPC connection with the most unread bytes is
// closed. HeaderMemory counts the bytes beyond 2 KiB a call. Beyond AnonymousMemory, the stream or connection is reset,
// but one small request on each connection is exempt. A large request waits for DecodingMemory. Pages, watches, history
// receipts and imports wait for up to 20 s. HistoryMemory counts histories of over about 150 entries, and the oldest
// call that holds one waits for up to 10 s. The outcomes of earlier requests have a further 32 MiB, for which a
// repeated request or GetRequest waits.
var (
	ReceiveMemory       = Limit{208 << 20, "bytes of arriving requests"}
	HTTPBodyMemory      = Limit{128 << 20, "bytes of request bodies"}
	HeaderMemory        = Limit{16 << 20, "bytes for large headers"}
	AnonymousMemory     = Limit{8 << 20, "bytes for requests without a credential"}
	DecodingMemory      = Limit{128 << 20, "bytes for requests being decoded"}
	PrivateWriteMemory  = Limit{96 << 20, "bytes for private writes"}
	SharedWriteMemory   = Limit{96 << 20, "bytes for shared writes"}
	PointReadMemory     = Limit{128 << 20, "bytes for point reads"}
	PageMemory          = Limit{136 << 20, "bytes for pages"}
	SharedPageMemory    = Limit{124 << 20, "bytes for pages of shared data"}
	ForwardedPageMemory = Limit{24 << 20, "bytes for pages for other nodes"}
	HistoryMemory       = Limit{replica.QueryMemoryBytes, "bytes for long histories"}
	ReceiptMemory       = Limit{256 << 20, "bytes for receipts"}
	ImportMemory        = Limit{192 << 20, "bytes for imports"}
	WaitingImportMemory = Limit{24 << 20, "bytes for waiting imports"}
)

// The shares of the processors. A read waits for its share, except a container read over Multiplex.
var (
	SmallWriteShare  = ProcessorShare{0.5, 0}
	PointReadShare   = ProcessorShare{0.75, 2 * time.Millisecond}
	PageReadShare    = ProcessorShare{0.75, 100 * time.Millisecond}
	PreparationShare = ProcessorShare{0.25, 5 * time.Millisecond}
	WatchSendShare   = ProcessorShare{0.125, 0}
)

// ProcessorShare bounds the processors that one kind of work occupies.
type ProcessorShare struct {
	Fraction float64
	// Lease, unless 0, is the longest time that one job counts. A longer one probably waits, as for the archive, and must
	// not block the others.
	Lease time.Duration
}

// GetProcessorCount returns the share as a number of processors.
func (s ProcessorShare) GetProcessorCount() float64 {
	return s.Fraction * float64(runtime.GOMAXPROCS(0))
}

// Limit bounds the use of a resource.
type Limit struct {
	Max      int
	Resource string
}

// CheckUsage returns an OverloadError if usage exceeds the limit.
func (l Limit) CheckUsage(usage int) error {
	if usage > l.Max {
		return OverloadError{l, usage}
	}
	return nil
}

// CheckDuration is CheckUsage for a limit in milliseconds.
func (l Limit) CheckDuration(usage time.Duration) error {
	return l.CheckUsage(int(usage.Milliseconds()))
}

// GetDuration returns a limit in milliseconds.
func (l Limit) GetDuration() time.Duration { return time.Duration(l.Max) * time.Millisecond }

// ErrOverloaded matches each OverloadError.
var ErrOverloaded = errors.New("node is overloaded")

// OverloadError refuses a call that has written nothing, and may pass later.
type OverloadError struct {
	Limit Limit
	// Usage is 0 if it is not known.
	Usage int
}

func (e OverloadError) Error() string {
	if e.Usage > 0 {
		return fmt.Sprintf("%v: %d %s, limit %d", ErrOverloaded, e.Usage, e.Limit.Resource, e.Limit.Max)
	}
	return fmt.Sprintf("%v: the limit of %d %s is reached", ErrOverloaded, e.Limit.Max, e.Limit.Resource)
}

func (OverloadError) Unwrap() error { return ErrOverloaded }

// Counter holds the usage of a resource. The zero value is ready, and it is safe for concurrent use.
type Counter struct{ usage atomic.Int64 }

// GetUsage returns the sum of the added amounts.
func (c *Counter) GetUsage() int { return int(c.usage.Load()) }

// AddUsage adds amount, which may be negative, and returns the new usage.
func (c *Counter) AddUsage(amount int) int { return int(c.usage.Add(int64(amount))) }

// AcquireUsage adds amount until release, unless the usage would exceed limit.
func (c *Counter) AcquireUsage(amount int, limit Limit) (release func(), err error) {
	for {
		usage := c.GetUsage()
		if err := limit.CheckUsage(usage + amount); err != nil {
			return nil, err
		}
		if c.usage.CompareAndSwap(int64(usage), int64(usage+amount)) {
			return func() { c.AddUsage(-amount) }, nil
		}
	}
}
