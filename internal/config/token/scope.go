package token

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
)

// ErrDenied is wrapped by each error of a Grant's checks.
var ErrDenied = errors.New("permission denied")

// Names of operations. Each field of a Transaction is one too, except update, which needs Put, Delete or Increment.
const (
	// ReadStatus covers the node's status and metrics.
	ReadStatus = "read_status"
	// ReadRecords covers getting and listing records, their versions and their changes.
	ReadRecords = "read_records"
	// ReadShared covers the shared chain and its state, with the details that the company may read.
	ReadShared = "read_shared"
	// ReadAll includes the other reads, and covers the private chain and audits.
	ReadAll = "read_all"
	// Administer covers node changes and profiling.
	Administer = "administer"
	Put        = "put"
	Delete     = "delete"
	Increment  = "increment"
	// Call covers custom contracts.
	Call = "call"
)

const maxListedPrefixBytes = 200

// Scope narrows what a level allows. An empty list is no limit.
type Scope struct {
	// Prefixes limits the keys of the records that a credential reads, writes or names in a condition.
	Prefixes []string `toml:"prefixes,omitempty" json:"prefixes,omitempty"`
	// Operations has names from ListOperations.
	Operations []string `toml:"operations,omitempty" json:"operations,omitempty"`
}

// ListOperations returns the names of all operations.
func ListOperations() []string {
	names := []string{ReadStatus, ReadRecords, ReadShared, ReadAll, Administer}
	fields := (&nerovav1.Transaction{}).ProtoReflect().Descriptor().Oneofs().ByName("operation").Fields()
	for index := range fields.Len() {
		if name := string(fields.Get(index).Name()); name != "update" {
			names = append(names, name)
		}
	}
	return names
}

// validate refuses a scope that would allow more or less than its author expects.
func (s *Scope) validate() error {
	if s.Prefixes != nil && len(s.Prefixes) == 0 || s.Operations != nil && len(s.Operations) == 0 {
		return errors.New("prefixes or operations is an empty list; omit it to allow all")
	}
	if slices.Contains(s.Prefixes, "") {
		return errors.New("a prefix is empty, and would match every key")
	}
	for _, operation := range s.Operations {
		if known := ListOperations(); !slices.Contains(known, operation) {
			return fmt.Errorf("operation is %q, expected one of %s", operation, strings.Join(known, ", "))
		}
		if len(s.Prefixes) > 0 && (operation == ReadAll || operation == Administer) {
			return fmt.Errorf("operation %s shows every record, so it cannot be combined with prefixes", operation)
		}
	}
	return nil
}

func (s *Scope) isEqual(other Scope) bool {
	return isSameSet(s.Prefixes, other.Prefixes) && isSameSet(s.Operations, other.Operations)
}

func isSameSet(left, right []string) bool {
	isSubset := func(part, whole []string) bool {
		return !slices.ContainsFunc(part, func(value string) bool { return !slices.Contains(whole, value) })
	}
	return slices.Equal(left, right) || isSubset(left, right) && isSubset(right, left)
}

// IsScoped reports whether the scope has any limit.
func (s *Scope) IsScoped() bool { return len(s.Prefixes)+len(s.Operations) > 0 }

// Allows reports whether the scope includes operation.
func (s *Scope) Allows(operation string) bool {
	if len(s.Operations) == 0 {
		// Prefixes could not limit what these show or change.
		return len(s.Prefixes) == 0 || operation != ReadAll && operation != Administer && operation != Call
	}
	return slices.Contains(s.Operations, operation) ||
		strings.HasPrefix(operation, "read_") && slices.Contains(s.Operations, ReadAll)
}

// CheckLevel returns an error unless the grant has at least level.
func (g *Grant) CheckLevel(level Level) error {
	if g.Level < level {
		return fmt.Errorf("%w: credential %q has level %s, and this call needs %s", ErrDenied, g.Name, g.Level, level)
	}
	return nil
}

// CheckOperation returns an error unless the grant's scope includes operation.
func (g *Grant) CheckOperation(operation string) error {
	if !g.Allows(operation) {
		return fmt.Errorf("%w: the scope of credential %q lacks the operation %s", ErrDenied, g.Name, operation)
	}
	return nil
}

// CheckKey returns an error unless the grant's scope includes every record whose key starts with key.
func (g *Grant) CheckKey(key string) error {
	isMatch := func(prefix string) bool { return strings.HasPrefix(key, prefix) }
	if len(g.Prefixes) > 0 && !slices.ContainsFunc(g.Prefixes, isMatch) {
		// The trailers of a unary call have this text four times, and some clients accept only 8 KiB.
		prefixes := fmt.Sprintf("%q", g.Prefixes)
		if len(prefixes) > maxListedPrefixBytes {
			prefixes = strings.ToValidUTF8(prefixes[:maxListedPrefixBytes], "") + "...]"
		}
		return fmt.Errorf("%w: %.80q is outside the prefixes %s of credential %q", ErrDenied, key, prefixes, g.Name)
	}
	return nil
}
