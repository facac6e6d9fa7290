package contract

import "github.com/nerova-freight/ledger/consortium"

// MaxViewRecordBytes limits the output and the rows of a shared transaction that a view member receives. One that
// exceeds it is rejected with CodeMalformed.
const MaxViewRecordBytes = 1 << 20

// Audience collects who receives the record of one shared transaction, and which rows that record holds. A view member
// receives only the entries in whose audience it is, and executes nothing.
//
// The sender is always in the audience. If the transaction is rejected, or its atomic request aborts, the record goes
// to the sender alone, without rows or references. No method retains its arguments.
type Audience interface {
	// AddMember adds the company called name, and reports whether it is a view member. It ignores any other name.
	AddMember(name string) (isViewMember bool)
	// AddMemberID is AddMember for the company with id.
	AddMemberID(id consortium.MemberID) (isViewMember bool)
	// Publish sends the record to the public log instead, which every view member receives.
	Publish()
	// IsEmpty reports whether no view member, the sender included, receives the record so far. The record of an empty
	// audience is not stored, so it needs no rows.
	IsEmpty() bool
	// AddRow adds the row with key to the record, as the transaction leaves it: its value, or that it is absent. No write
	// is added without it. Every member of the audience receives every row.
	AddRow(key []byte)
	// AddDerivedRow adds a row whose value differs from the state's, and which only the contract can apply to a view.
	// AddRow must not get its key.
	AddDerivedRow(key, value []byte)
	// AddReference lets the audience fetch the earlier shared entry at index. The index must come from the contract's
	// state: one from the payload would let the sender read any entry.
	AddReference(index uint64)
	// VisitWrittenKeys yields the key of each Put and Delete of the transaction so far. A key can repeat.
	VisitWrittenKeys(yield func(key []byte) bool)
	// GetPreviousRow is Reader.Get on the state before the transaction.
	GetPreviousRow(key []byte) (value []byte, found bool)
	// PutUnconditionally writes a row even if the transaction is rejected or its atomic request aborts, as a quota on
	// rejections needs. Context.State reads the row, but must never write it.
	PutUnconditionally(key, value []byte)
}

// PublicRowLister is an optional interface of the custody contract, which alone gets a Context.Audience. Each committed
// transaction of governance, of evidence or of a custom contract goes to the public log with all its writes.
type PublicRowLister interface {
	// ListPublicPrefixes returns constants in ascending order, of which none starts another: the prefixes of the rows that
	// only published transactions write. A new view member starts with an image of those rows.
	ListPublicPrefixes() []string
}
