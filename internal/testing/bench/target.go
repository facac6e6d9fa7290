package bench

import (
	"context"
	"time"
)

// Target is the system under test.
type Target interface {
	// Send starts operation without blocking, and calls its Finish method
	// exactly once, from any goroutine. It is called concurrently. The
	// contents of operation.Value are valid only until Send returns.
	Send(operation *Operation)
}

// Scanner is implemented by a Target that keeps each write, committed or
// rejected, as one entry at its own Result.Index. Runner.Verify needs it.
type Scanner interface {
	// ScanChain visits, in order, the puts of company's private chain or the
	// handoffs of its copy of the shared chain, from after afterIndex through at
	// least minimumIndex. visit does not retain its arguments.
	ScanChain(ctx context.Context, company int, isShared bool, afterIndex, minimumIndex uint64,
		visit func(*Request, Result)) error
}

// PrefixReserver is implemented by a Target that can reserve a prefix of container numbers for a company.
type PrefixReserver interface {
	// ReservePrefixes reserves each key of ownerByPrefix for the company that it maps to. If a prefix is reserved
	// already, it stores the existing owner in ownerByPrefix instead.
	ReservePrefixes(ctx context.Context, ownerByPrefix map[string]int) error
}

// Kind selects what a Request does.
type Kind uint8

const (
	// KindPut writes the private record Key with Value.
	KindPut Kind = iota
	// KindHandoff moves the container Key from Company to Receiver.
	KindHandoff
	// KindReadContainer returns the holder and version of the container Key.
	KindReadContainer
	// KindRegister gives the new container Key to Company, at version 1. Only Runner.Load sends it.
	KindRegister
	// KindReadRecord returns the value and version of the record Key.
	KindReadRecord
)

// NoCompany stands for a company that is not in Config.Companies.
const NoCompany = -1

// Request is the contents of one operation. Companies are indexes into Config.Companies.
type Request struct {
	Kind    Kind
	Company int
	Key     string
	Value   []byte
	// ExpectedVersion, unless 0, is the version that the record or container must have.
	ExpectedVersion uint64
	// ExpectsAbsent makes a put conditional on the record not existing.
	ExpectsAbsent bool
	Receiver      int
	// IsSealConfidential is set by a Scanner for a handoff between two other companies.
	IsSealConfidential bool
	// Seal is the random number of a handoff's seal, and Time its event time in Unix milliseconds.
	Seal uint32
	Time int64
	// ID, unless empty, makes the write a request of its own with this id. A
	// second write with the same ID must return the first one's result.
	ID string
	// MinimumIndex is a shared-chain index that a read must reflect. Unless
	// IsUnobserved is set, an earlier answer to Company has reflected it.
	MinimumIndex uint64
	IsUnobserved bool
}

// IsConditional reports whether the request has a condition.
func (r *Request) IsConditional() bool { return r.ExpectedVersion != 0 || r.ExpectsAbsent }

// Status classifies a Result.
type Status uint8

const (
	// StatusUnknown means that a write may still take effect.
	StatusUnknown Status = iota
	// StatusRefused means that nothing was written or read.
	StatusRefused
	// StatusOK is a committed write or a read that found its key.
	StatusOK
	// StatusRejected is a rejected write or a read that found nothing.
	StatusRejected
)

func (s Status) isFinal() bool { return s >= StatusOK }

// Result is the answer to a Request.
type Result struct {
	Status Status
	// Index is a write's index in the company's private chain or in the shared chain.
	Index uint64
	// Version is the version of the record or container. A record's versions
	// only have to grow; a container's count from 1.
	Version uint64
	Holder  int
	Value   []byte
	// Reason describes any Status but StatusOK.
	Reason string
}

// Operation is a Request in flight.
type Operation struct {
	Request

	result   Result
	onFinish func(*Operation)
	// series is where the latency is recorded, counted from intendedTime since the run's start.
	series       series
	intendedTime time.Duration
	// rank is the popularity rank of the record or container.
	rank int32
	// serial identifies the key of a put.
	serial uint64
	// writeCount is the record's number of started writes, this one included.
	writeCount uint32
	// minimumVersion is the version that the model held when the operation started.
	minimumVersion uint64
	// isStale marks a put whose condition is false on purpose.
	isStale bool
	pair    *pair
	// requestHash is hashRequest of a write.
	requestHash uint64
}

// Finish delivers the operation's result. It does not block.
func (o *Operation) Finish(result Result) {
	o.result = result
	o.onFinish(o)
}
