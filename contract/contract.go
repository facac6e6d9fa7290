// Package contract is the interface between the ledger and the deterministic
// code that gives transactions their meaning.
package contract

import (
	"fmt"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/ledger"
)

// Scope says which chain a contract's transactions go to.
type Scope uint8

const (
	// Private contracts run on one company's nodes and may read shared state.
	Private Scope = iota + 1
	// Shared contracts run on every node of every company.
	Shared
)

// Rejection codes that the host or any contract gives.
const (
	CodeMalformed       = "malformed"
	CodeUnknownContract = "unknown_contract"
)

// Limits of the rows that a contract may write. A transaction that exceeds one is rejected with CodeMalformed.
const (
	MaxKeyBytes   = 2048
	MaxValueBytes = 64 << 20
)

// Contract executes transactions. Apply must depend only on its arguments: no
// clock, randomness, I/O or map iteration order. A shared payload may come
// from a dishonest company, so Apply must return quickly for any bytes. A panic
// becomes a rejection with CodePanic.
// One value may serve several replicas at once, so it holds no mutable fields.
type Contract interface {
	// Name is at most ledger.MaxContractNameBytes of lower-case letters.
	Name() string
	Scope() Scope
	// Apply executes payload. The host discards the writes of a transaction
	// that is rejected. It must not retain ctx or payload.
	Apply(ctx *Context, payload []byte) Outcome
}

// Outcome is the result of a transaction; the zero value is a commit.
type Outcome = ledger.Outcome

// Reject returns a rejection with code and a formatted reason. Both become
// part of the entry, so they must be the same on every node and release.
// Quote a caller's text with %+q: %q depends on the Unicode tables of the Go
// release. Do not include the text of another library's error.
func Reject(code, format string, arguments ...any) Outcome {
	return Outcome{Code: code, Reason: fmt.Sprintf(format, arguments...)}
}

// Reader reads one contract's state.
type Reader interface {
	// Get returns the value of key. The value must not be modified, and is
	// valid until the next write, or the end of the transaction or query.
	Get(key []byte) (value []byte, found bool)
}

// State is one contract's state during a transaction. Reads see the
// transaction's earlier writes. Put and Delete copy their arguments.
type State interface {
	Reader
	Put(key, value []byte)
	Delete(key []byte)
}

// ScanFunc visits one contract's keys in [start, end) in ascending order until
// visit returns false. A nil end is unbounded. Only queries scan.
type ScanFunc func(start, end []byte, visit func(key, value []byte) bool) error

// Host gives a transaction what lies outside its contract's state.
type Host interface {
	// GetSharedState returns the state of the shared contract called name, at
	// this transaction's position. A private contract must implement SharedReader.
	GetSharedState(name string) Reader
	// GetKeyring returns the keys of the current epoch.
	GetKeyring() *consortium.Keyring
	// CheckConfig returns an error unless next can follow the current epoch:
	// it is valid, has the next epoch number and is within the engine's bound.
	CheckConfig(next *consortium.Config) error
	// Reconfigure ends the epoch with this slot, if the transaction commits.
	// It fails as CheckConfig does, in a private transaction, or if the slot
	// has changed the configuration already.
	Reconfigure(next *consortium.Config) error
	// IsEpochEnding reports whether an earlier transaction of this slot has
	// changed the configuration. It is false in a private transaction.
	IsEpochEnding() bool
}

// Context is the environment of one transaction.
type Context struct {
	// Origin is the company that sent the transaction.
	Origin string
	// Index is the index of the transaction's entry in its chain.
	Index uint64
	// Generation is that of the entry's position, in a private transaction. It is below 2^63. After a restore or a
	// rollback, Index repeats and the pair does not. It is 0 on the shared chain, and in the entries of release 0.1.0.
	Generation uint64
	// Time is the commit time in Unix milliseconds. On the shared chain it
	// never decreases.
	Time int64
	// Version is the active version of the contract, which Apply must follow.
	Version int
	Config  *consortium.Config
	State   State
	Host    Host
	// Audience is nil unless the consortium has view members and the contract is custody.
	Audience Audience
	// Scratch is an empty buffer with spare capacity, for building keys, rows
	// and Outcome.Output without allocating.
	Scratch []byte
}
