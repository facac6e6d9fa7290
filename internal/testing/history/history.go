// Package history records what clients send to a consortium and get back while
// faults occur, and checks the record against each promise of the ledger.
//
// Recording and checking are separate: Check reads only the file.
package history

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/nerova-freight/ledger/internal/testing/bench"
)

const (
	formatVersion = 1
	maxLineBytes  = 64 << 20
	// maxCounter is small, so that increments often meet both bounds.
	maxCounter = 4
)

// line is one line of a history file, which is JSON Lines. Exactly one field
// is set. The first line is a Header, and the last an End. Times are
// nanoseconds since the recording started, on the recorder's monotonic clock.
type line struct {
	Header    *Header    `json:"header,omitempty"`
	Operation *Operation `json:"operation,omitempty"`
	Fault     *Fault     `json:"fault,omitempty"`
	Ledger    *Ledger    `json:"ledger,omitempty"`
	End       *End       `json:"end,omitempty"`
}

// History is a decoded history file.
type History struct {
	Header     Header
	Operations []*Operation
	Faults     []*Fault
	Ledgers    []*Ledger
	End        End
}

// Header describes the consortium at the start.
type Header struct {
	Version int    `json:"version"`
	Seed    uint64 `json:"seed"`
	// FaultCount is f.
	FaultCount int `json:"fault_count"`
	// Companies are those whose clients were recorded.
	Companies []string `json:"companies"`
	// Participants are the members without a vote. They count toward neither n nor f.
	Participants []string `json:"participants,omitempty"`
	// Agreements maps a receiver to the givers that it has a standing agreement with.
	Agreements map[string][]string `json:"agreements"`
	// ReportAgreements maps a giver to the receivers whose reports it accepts.
	ReportAgreements map[string][]string `json:"report_agreements,omitempty"`
	// Customs are the companies that can place holds.
	Customs []string `json:"customs,omitempty"`
}

// Kind names what an Operation does.
type Kind string

// The kinds of Operation.
const (
	KindPut          Kind = "put"
	KindIncrement    Kind = "increment"
	KindRegister     Kind = "register"
	KindHandoff      Kind = "handoff"
	KindAccept       Kind = "accept"
	KindReceive      Kind = "receive"
	KindMovement     Kind = "movement"
	KindHold         Kind = "hold"
	KindRelease      Kind = "release"
	KindGetRequest   Kind = "get_request"
	KindGetRecord    Kind = "get_record"
	KindGetContainer Kind = "get_container"
	KindGetEntry     Kind = "get_entry"
)

// custodyKinds have the names of the API's operations.
var custodyKinds = []Kind{KindRegister, KindHandoff, KindAccept, KindReceive, KindMovement, KindHold, KindRelease}

func (k Kind) isSharedWrite() bool {
	return slices.Contains(custodyKinds, k)
}

func (k Kind) isWrite() bool { return k == KindPut || k == KindIncrement || k.isSharedWrite() }

// Status classifies an answer.
type Status string

// The values of Status.
const (
	// StatusOK is a committed write, or a read that found something.
	StatusOK       Status = "ok"
	StatusRejected Status = "rejected"
	StatusNotFound Status = "not_found"
	// StatusRefused promises that nothing was written.
	StatusRefused Status = "refused"
	StatusUnknown Status = "unknown"
)

func (s Status) isFinal() bool { return s == StatusOK || s == StatusRejected }

// Outcome is the part of an answer that must never change.
type Outcome struct {
	Status   Status `json:"status"`
	Position string `json:"position,omitempty"`
	Version  uint64 `json:"version,omitempty"`
	Holder   string `json:"holder,omitempty"`
	// Number is the counter after an increment.
	Number int64 `json:"number,omitempty"`
}

// Operation is one call to one node. A retry is another Operation with the same RequestID.
type Operation struct {
	Company string        `json:"company"`
	Node    string        `json:"node"`
	Start   time.Duration `json:"start_ns"`
	End     time.Duration `json:"end_ns"`

	Kind      Kind   `json:"kind"`
	RequestID string `json:"request_id,omitempty"`
	// Key is a record's key, a container number, or the position of KindGetEntry.
	Key string `json:"key,omitempty"`
	// Token is unique to a write: the value of a put (each increment has one beside it), or a custody
	// operation's remark. For KindGetRecord it is the value that was read.
	Token string `json:"token,omitempty"`
	// ExpectedVersion, unless nil, is a put's condition.
	ExpectedVersion *uint64 `json:"expected_version,omitempty"`
	// By is what an increment adds to a counter, whose bounds are 0 and maxCounter.
	By        int64  `json:"by,omitempty"`
	Receiver  string `json:"receiver,omitempty"`
	EventType string `json:"event_type,omitempty"`
	// readers can decrypt the Token of a custody operation.
	readers        []string
	IsLinearizable bool `json:"linearizable,omitempty"`

	Outcome
	// Digest is the hash of the entry that KindGetEntry returned.
	Digest string `json:"digest,omitempty"`
	// NodePosition is the end of the node's company ledger in its answer.
	NodePosition string `json:"node_position,omitempty"`
	Error        string `json:"error,omitempty"`
}

func (o *Operation) String() string {
	return fmt.Sprintf("%s of %s at %s (%.3f s to %.3f s, request %q)", o.Kind, o.Key, o.Node, o.Start.Seconds(),
		o.End.Seconds(), o.RequestID)
}

// getWrittenValue returns the value that a committed put or increment gave the record Key.
func (o *Operation) getWrittenValue() string {
	if o.Kind == KindIncrement {
		return strconv.FormatInt(o.Number, 10)
	}
	return o.Token
}

// Fault is one injected fault, in force from Start to End.
type Fault struct {
	Name  string        `json:"name"`
	Nodes []string      `json:"nodes,omitempty"`
	Start time.Duration `json:"start_ns"`
	End   time.Duration `json:"end_ns"`
	// PrivateCompanies and SharedCompanies must complete a write of that scope while it is in force.
	PrivateCompanies []string `json:"private_companies,omitempty"`
	SharedCompanies  []string `json:"shared_companies,omitempty"`
	// RecoveryError, unless empty, says which node did not vote again after the fault had ended.
	RecoveryError string `json:"recovery_error,omitempty"`
}

// Ledger is what one node held after the faults had ended.
type Ledger struct {
	Company string `json:"company"`
	Node    string `json:"node"`
	// Digests maps the last position of each run of entries to the hash of that run.
	Digests map[string]string `json:"digests"`
	// Writes are the entries with a recorded client's token. One node of each company lists them.
	Writes []LedgerWrite `json:"writes,omitempty"`
	// LeakedPositions are entries that contain private data of another company, or shared entries that contain any.
	LeakedPositions []string `json:"leaked_positions,omitempty"`
	Error           string   `json:"error,omitempty"`
}

// LedgerWrite is a recorded client's write as a ledger holds it.
type LedgerWrite struct {
	Token  string `json:"token"`
	Origin string `json:"origin"`
	Outcome
}

// End closes a history.
type End struct {
	// DishonestCompanies were made to misbehave, or were proven dishonest before the recording.
	DishonestCompanies []string `json:"dishonest_companies,omitempty"`
	// AccusedCompanies are named by evidence on the shared chain.
	AccusedCompanies []string `json:"accused_companies,omitempty"`
	// Load is the report of the background load, if there was any.
	Load *bench.Report `json:"load,omitempty"`
}

// writer appends lines to a history file. It is safe for concurrent use.
type writer struct {
	mutex  sync.Mutex
	buffer *bufio.Writer
	err    error
}

func (w *writer) writeLine(next line) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.err == nil {
		w.err = json.NewEncoder(w.buffer).Encode(next)
	}
}

// flush returns the first error of any write.
func (w *writer) flush() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return errors.Join(w.err, w.buffer.Flush())
}

// Read decodes a history file.
func Read(input io.Reader) (*History, error) {
	history, hasEnd := &History{}, false
	scanner := bufio.NewScanner(input)
	scanner.Buffer(nil, maxLineBytes)
	for lineNumber := 1; scanner.Scan(); lineNumber++ {
		var next line
		if err := json.Unmarshal(scanner.Bytes(), &next); err != nil {
			return nil, fmt.Errorf("history line %d: %w", lineNumber, err)
		}
		switch {
		case lineNumber == 1 && (next.Header == nil || next.Header.Version != formatVersion):
			return nil, fmt.Errorf("history line 1 is not a header of version %d", formatVersion)
		case lineNumber == 1:
			history.Header = *next.Header
		case next.Operation != nil:
			history.Operations = append(history.Operations, next.Operation)
		case next.Fault != nil:
			history.Faults = append(history.Faults, next.Fault)
		case next.Ledger != nil:
			history.Ledgers = append(history.Ledgers, next.Ledger)
		case next.End != nil:
			history.End, hasEnd = *next.End, true
		default:
			return nil, fmt.Errorf("history line %d is not an operation, fault, ledger or end", lineNumber)
		}
	}
	if err := scanner.Err(); err != nil {
		return nil, fmt.Errorf("read the history: %w", err)
	}
	if !hasEnd {
		return nil, errors.New("history has no end line: the recording was interrupted")
	}
	return history, nil
}
