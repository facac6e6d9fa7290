package operator

import (
	"time"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/custody/extension"
)

// AssignmentLifetime is how long an assignment can be accepted.
const AssignmentLifetime = 7 * 24 * time.Hour

// The keys within the state of the extensions.
const (
	// rowPrefix + number: the container's Row.
	rowPrefix = "o"
	// assigneePrefix + assignee + 0 + number: present while the Row has an Assignment to that company.
	assigneePrefix = "a"

	rowFormat = 1
)

// Row is the state of a container that has ever had an assignment. It outlasts the operator and an annulment, so that
// the owner gets no correction of the operator's entries.
type Row struct {
	extension.Operator
	// Assignment is zero exactly if OpenIndex is.
	Assignment Assignment

	// assignmentCount counts the assignments by others than the holder in the custody that began at holderIndex.
	holderIndex, assignmentCount uint64
}

// Assignment is an unanswered offer to operate a container, which may have expired.
type Assignment struct {
	// Index is its entry, and Time its commit time in Unix milliseconds.
	Index              uint64
	Time               int64
	Assigner, Assignee string
}

// GetExpiry returns the last commit time that can accept the assignment, after any correction of the shared time.
func (a *Assignment) GetExpiry(config *consortium.Config) int64 {
	expiry, _ := a.correctExpiry(config, 0)
	return expiry
}

// HasExpired reports whether the shared time, now at sharedTime, has passed the expiry.
func (a *Assignment) HasExpired(config *consortium.Config, sharedTime int64) bool {
	_, isExpired := a.correctExpiry(config, sharedTime)
	return isExpired
}

func (a *Assignment) correctExpiry(config *consortium.Config, sharedTime int64) (expiry int64, isExpired bool) {
	lifetimeMs := AssignmentLifetime.Milliseconds()
	return config.CorrectExpiry(a.Index, a.Time+lifetimeMs, lifetimeMs, sharedTime)
}

// CanBeAccepted reports whether the assignment exists, has not expired at sharedTime, and is that of a member that is
// still the operator. owner is the owner of the container's prefix, or else its registrant.
func (r *Row) CanBeAccepted(config *consortium.Config, sharedTime int64, owner string) bool {
	assignment := &r.Assignment
	return config.IsActiveMember(assignment.Assigner) && (r.Name != "" || assignment.Assigner == owner) &&
		!assignment.HasExpired(config, sharedTime)
}

// GetAssigneePrefix returns the prefix of the keys that end with the numbers of the containers assigned to company.
func GetAssigneePrefix(company string) string { return assigneePrefix + company + "\x00" }

// EncodeRowKey returns the key of the Row of the container with number.
func EncodeRowKey(number string) []byte { return []byte(rowPrefix + number) }

// LoadRow returns the row of the container with number from the state of the extensions, or the zero Row.
func LoadRow(state contract.Reader, number string) (Row, error) {
	value, found := state.Get(EncodeRowKey(number))
	if !found {
		return Row{}, nil
	}
	reader := codec.NewReader(value)
	reader.ReadVersion("operator row", rowFormat)
	var row Row
	row.Name, row.StartIndex, row.StartTime = reader.ReadString(), reader.ReadUint(), reader.ReadInt()
	row.holderIndex, row.assignmentCount = reader.ReadUint(), reader.ReadUint()
	if reader.Len() > 0 {
		row.OpenIndex = reader.ReadUint()
		row.Assignment = Assignment{reader.ReadUint(), reader.ReadInt(), reader.ReadString(), reader.ReadString()}
	}
	return row, reader.Finish()
}

// encodeRow returns rowFormat, Name, StartIndex, StartTime, holderIndex and assignmentCount. With an assignment,
// OpenIndex and the fields of Assignment follow.
func encodeRow(row *Row) []byte {
	value := codec.AppendUint(codec.AppendString([]byte{rowFormat}, row.Name), row.StartIndex)
	value = codec.AppendUint(codec.AppendUint(codec.AppendInt(value, row.StartTime), row.holderIndex), row.assignmentCount)
	if row.OpenIndex == 0 {
		return value
	}
	assignment := &row.Assignment
	value = codec.AppendInt(codec.AppendUint(codec.AppendUint(value, row.OpenIndex), assignment.Index), assignment.Time)
	return codec.AppendString(codec.AppendString(value, assignment.Assigner), assignment.Assignee)
}

// encodeChange returns the output of an entry that replaces previous: subtype, and the Name and StartIndex of previous.
// The changes of a container thus form a list.
func encodeChange(subtype uint8, previous extension.Operator) []byte {
	return codec.AppendUint(codec.AppendString([]byte{subtype}, previous.Name), previous.StartIndex)
}

// DecodePreviousOperator returns the Name and StartIndex that an entry has replaced, from the extensions' output.
func DecodePreviousOperator(output string) (extension.Operator, error) {
	reader := codec.NewReader([]byte(output))
	reader.ReadUint8()
	return extension.Operator{Name: reader.ReadString(), StartIndex: reader.ReadUint()}, reader.Finish()
}
