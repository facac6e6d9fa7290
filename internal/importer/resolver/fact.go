// Package resolver derives the desired moves of one container from the set of its imported facts. It reads no ledger
// and no clock, and neither the order nor a repetition of the facts changes its result.
package resolver

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/importer/importfile"
	"github.com/nerova-freight/ledger/internal/platform/timetext"
)

// The identity rules. The two prefixes precede an RFF qualifier and a CSV header.
const (
	IdentityDocument        = "document"
	IdentityEvent           = "event"
	IdentityReferencePrefix = "reference:"
	IdentityColumnPrefix    = "column:"
)

// The values of Hold.Code.
const (
	CodeIdentityUndeclared = "identity_undeclared"
	CodeMissingKey         = "missing_key"
	CodeMissingOriginal    = "missing_original"
	CodeInvalidSequence    = "invalid_sequence"
	CodeInvalidTime        = "invalid_time"
	CodeUnordered          = "unordered"
	CodeConflict           = "conflict"
	CodeRepeatedEvent      = "repeated_event"
	CodeLegacyConflict     = "legacy_conflict"
	CodeKindUndeclared     = "kind_undeclared"
)

// The values of Fact.Legacy.
const (
	// LegacyState is the last state of a move in a record of format 1 or 2.
	LegacyState = "state"
	// LegacyRejected is a LegacyState that the ledger has not accepted.
	LegacyRejected = "rejected"
	// LegacyAlias is an earlier report or ledger version of such a move. It only identifies the move.
	LegacyAlias = "alias"
)

// Fact is one CSV row or EQD group without its private cells. It is comparable, and its JSON is a stored format.
type Fact struct {
	// ID is "CONTAINER/DIGEST".
	ID string `json:"id"`
	// Sequence numbers the container's imports. It is that of the first import with the fact, except that the
	// latest reading of a CSV row has the highest of its readings.
	Sequence int    `json:"sequence"`
	Source   string `json:"source,omitempty"`
	Mode     string `json:"mode"`
	// Function is that of an EDIFACT message, and empty for a CSV row.
	Function         string `json:"function,omitempty"`
	Document         string `json:"document,omitempty"`
	PreviousDocument string `json:"previous_document,omitempty"`
	IssueTime        string `json:"issue_time,omitempty"`
	OperatorCode     string `json:"operator_code,omitempty"`
	// Sender is that in UNB, or the member that a flag has named for it. Release 0.5.0 has not stored it.
	Sender string `json:"sender,omitempty"`
	// Receiver is that of a row in handoff mode.
	Receiver string `json:"receiver,omitempty"`
	Values   Values `json:"values"`
	// ClearedFields names the fields that a change removes, separated by spaces. See also HasPrivateTrucker.
	ClearedFields string `json:"cleared_fields,omitempty"`
	// Operations, unless empty, lists those that the fact's credential may send, separated by spaces.
	Operations string   `json:"operations,omitempty"`
	Options    Options  `json:"options,omitzero"`
	Labels     Labels   `json:"labels,omitzero"`
	Decision   Decision `json:"decision,omitzero"`
	// Baseline is the ID of the legacy state that has the fact's key or fingerprint.
	Baseline string `json:"baseline,omitempty"`
	Legacy   string `json:"legacy,omitempty"`
}

// Options holds the flags of a fact's import that no stored source has.
type Options struct {
	Kind           string `json:"kind,omitempty"`
	Identity       string `json:"identity,omitempty"`
	RevisionColumn string `json:"revision_column,omitempty"`
	Timezone       string `json:"timezone,omitempty"`
	// DateOrder applies only to the revision, since the event time is stored as it was parsed.
	DateOrder       string `json:"date_order,omitempty"`
	Operator        string `json:"operator,omitempty"`
	DefaultReceiver string `json:"default_receiver,omitempty"`
	Batch           string `json:"batch,omitempty"`
	AsMarked        bool   `json:"as_marked,omitempty"`
}

// Labels holds what is derived from a fact's private cells.
type Labels struct {
	// Rule names the identity, the revision column and the date order under which Key and Revision were read.
	Rule     string `json:"rule,omitempty"`
	Key      string `json:"key,omitempty"`
	Revision int64  `json:"revision,omitempty"`
	// HasLocalRevision means that Revision is a time without a UTC offset, in Unix milliseconds as if it were in UTC.
	HasLocalRevision bool `json:"local_revision,omitempty"`
	// TextDigest covers all cells of a CSV row, whatever options it is read with.
	TextDigest string `json:"text_digest,omitempty"`
	// LineDigest covers the file name, the line and the private cells of a CSV row, if those have a digit.
	LineDigest string `json:"line_digest,omitempty"`
	// KeyOriginal is the ID of an earlier CSV row with the same value in the id column, to which Key does not join this
	// one, because that row has another source, an earlier release has imported it, or this one has no key.
	KeyOriginal string `json:"key_original,omitempty"`
}

// getRevisionColumn returns the column from which Revision was read.
func (l *Labels) getRevisionColumn() string {
	_, rest, _ := strings.Cut(l.Rule, "\n")
	column, _, _ := strings.Cut(rest, "\n")
	return column
}

// Decision is the sum of an operator's decisions about a fact.
type Decision struct {
	// Sequence is that of the latest decision, and ApplySequence that of the latest --apply.
	Sequence      int    `json:"sequence"`
	ApplySequence int    `json:"apply_sequence,omitempty"`
	SameAs        string `json:"same_as,omitempty"`
	After         string `json:"after,omitempty"`
	IsNewMove     bool   `json:"new_move,omitempty"`
	IsDiscarded   bool   `json:"discarded,omitempty"`
	// RequestDigests has those of the ids of the latest decisions, newest first, separated by spaces.
	RequestDigests string `json:"request_digests,omitempty"`
}

// IsMessage reports whether the fact is from an EDIFACT message.
func (f *Fact) IsMessage() bool { return f.Function != "" }

// IsAmendment reports whether the fact changes, replaces or cancels another message.
func (f *Fact) IsAmendment() bool {
	return f.IsMessage() && f.Function != importfile.FunctionOriginal && f.Function != importfile.FunctionDuplicate
}

// IsCancellation reports whether the fact cancels another message.
func (f *Fact) IsCancellation() bool { return f.Function == importfile.FunctionCancellation }

// HasPrivateTrucker reports whether the fact is a CSV row that both states and clears its outside party. That value
// identifies the row and its move, but is not sent in an arrival.
func (f *Fact) HasPrivateTrucker() bool {
	return !f.IsMessage() && f.Values.OutsideParty != "" && f.ClearedFields == "outside_party"
}

// factFields is a Fact without its JSON methods.
type factFields Fact

// storedFact is the JSON of a Fact. Its values are only those that any reader of the format may send.
type storedFact struct {
	factFields
	PrivateTrucker string `json:"private_trucker,omitempty"`
}

// MarshalJSON implements json.Marshaler.
func (f *Fact) MarshalJSON() ([]byte, error) {
	stored := storedFact{factFields: factFields(*f)}
	if f.HasPrivateTrucker() {
		stored.PrivateTrucker, stored.Values.OutsideParty = f.Values.OutsideParty, ""
	}
	return json.Marshal(&stored)
}

// UnmarshalJSON implements json.Unmarshaler.
func (f *Fact) UnmarshalJSON(data []byte) error {
	var stored storedFact
	err := json.Unmarshal(data, &stored)
	*f = Fact(stored.factFields)
	f.Values.OutsideParty = cmp.Or(stored.PrivateTrucker, f.Values.OutsideParty)
	return err
}

func (f *Fact) isLegacyState() bool { return f.Legacy == LegacyState || f.Legacy == LegacyRejected }

// IsReadingOf reports whether the fact and other are one event of one CSV row, under any options. A row can hold two.
func (f *Fact) IsReadingOf(other *Fact) bool {
	eventType, otherType := f.Values.EventType, other.Values.EventType
	return f.Labels.TextDigest != "" && f.Labels.TextDigest == other.Labels.TextDigest && f.Mode == other.Mode &&
		f.Receiver == other.Receiver && f.Options.Batch == other.Options.Batch &&
		(eventType == otherType || eventType == "" || otherType == "")
}

// isAssigned reports whether a decision replaces the identity rule.
func (f *Fact) isAssigned() bool { return f.Decision.IsNewMove || f.Decision.SameAs != "" }

// AllowsOperation reports whether the fact's credential may send kind.
func (f *Fact) AllowsOperation(kind custody.Kind) bool {
	return f.Operations == "" || slices.Contains(strings.Fields(f.Operations), kind.String())
}

// Hold says why a move is not sent, and which command decides it.
type Hold struct {
	Code, Reason string
	// Original, unless nil, is the fact of which the move may be an edited copy.
	Original *Fact
}

func newHold(code, format string, values ...any) *Hold {
	return &Hold{Code: code, Reason: fmt.Sprintf(format, values...)}
}

// FormatCommand returns the quoted command that stores the decision flags about fact.
func FormatCommand(fact *Fact, flags string) string {
	return `"nerova import resolve ` + fact.ID + " " + flags + `"`
}

// node is a fact under the rules of its source.
type node struct {
	*Fact
	identity  string
	state     State
	time      custody.EventTime
	issueTime importfile.IssueTime
	// location is the fact's time zone, or nil.
	location *time.Location
	// hold, unless nil, keeps the fact out of every other fact's group.
	hold *Hold
	// isObsolete means that a legacy state includes the fact's effect.
	isObsolete bool
	// parent is the next node towards the root of its disjoint set, or nil.
	parent *node
}

func (n *node) isEffective() bool {
	return !n.isObsolete && !n.Decision.IsDiscarded && n.Legacy != LegacyAlias
}

// locations caches the IANA zones, because loading one reads a file.
var locations sync.Map

func loadLocation(name string) (*time.Location, error) {
	if cached, isCached := locations.Load(name); isCached {
		return cached.(*time.Location), nil
	}
	location, err := timetext.ParseLocation(name)
	if err == nil && location.String() == name {
		locations.Store(name, location)
	}
	return location, err
}

// LocalTimeLayout is that of an event time without a UTC offset.
const LocalTimeLayout = "2006-01-02T15:04:05.999"

func convertLocalTime(text string, location *time.Location) (time.Time, error) {
	wallClock, err := time.Parse(LocalTimeLayout, text)
	if err != nil || location == nil {
		return time.Time{}, cmp.Or(err, timetext.ErrNoOffset)
	}
	return timetext.ResolveWallClock(wallClock, location)
}

func newNode(fact *Fact, source *importfile.Source) *node {
	n := &node{Fact: fact, identity: cmp.Or(source.Identity, fact.Options.Identity)}
	n.state = State{
		Values: fact.Values, Receiver: cmp.Or(fact.Receiver, fact.Options.DefaultReceiver),
		OperatorCode: strings.ToUpper(fact.OperatorCode),
	}
	n.state.Operator = strings.ToLower(cmp.Or(source.Parties[n.state.OperatorCode], fact.Options.Operator))
	var location *time.Location
	var err error
	if zone := cmp.Or(fact.Options.Timezone, source.Timezone); zone != "" {
		location, err = loadLocation(zone)
	}
	n.time = ParseTime(fact.Values.EventTime)
	if fact.Values.EventTime != "" && n.time.IsZero() && err == nil {
		var converted time.Time
		if converted, err = convertLocalTime(fact.Values.EventTime, location); err == nil {
			n.time, n.state.Values.EventTime = custody.NewEventTime(converted), converted.Format(time.RFC3339Nano)
		}
	}
	if err != nil && !fact.Decision.IsDiscarded {
		n.hold = newHold(CodeInvalidTime, `event_time %s %v; give the source its timezone with "nerova import source set"`,
			fact.Values.EventTime, err)
	}
	n.location, n.issueTime = location, importfile.ParseIssueTime(fact.IssueTime, location)
	return n
}
