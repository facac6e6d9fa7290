package execution

import (
	"bytes"
	"slices"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/commitment"
	"github.com/nerova-freight/ledger/ledger"
)

// audienceContractName is the only contract that names the audiences of its transactions.
const audienceContractName = "custody"

// isPublicContract reports whether view members receive all transactions and rows of the shared contract called name.
// It must not depend on the node's build, which may lack an inactive contract that has rows.
func isPublicContract(name string) bool {
	return name != audienceContractName && name != commitment.Name
}

// audience is the contract.Audience of the running transaction.
type audience struct {
	buffer *writeBuffer
	// store is the executor's, also during an atomic group.
	store contract.State
	table *consortium.Participants
	// senderID is 0 unless the sender is a view member.
	senderID   consortium.MemberID
	isPublic   bool
	memberIDs  []consortium.MemberID
	references []uint64
	// rowKeys are parts of keyData.
	rowKeys      [][]byte
	keyData, key []byte
	// derivedRows has the values of AddDerivedRow, which are parts of keyData too.
	derivedRows []ledger.Row
	// encoded and senderPart are the memory of the results of encodeCommit and encodeRejection.
	encoded, senderPart []byte
}

// start prepares for a transaction of sender.
func (a *audience) start(table *consortium.Participants, sender string) {
	a.table, a.senderID, a.isPublic = table, 0, false
	a.memberIDs, a.references, a.rowKeys, a.keyData = a.memberIDs[:0], a.references[:0], a.rowKeys[:0], a.keyData[:0]
	a.derivedRows = a.derivedRows[:0]
	if a.AddMember(sender) {
		a.senderID = a.memberIDs[0]
	}
}

func (a *audience) addParticipant(row *consortium.Participant) (isViewMember bool) {
	if isViewMember = row.IsViewMember(); isViewMember {
		a.memberIDs = append(a.memberIDs, row.ID)
	}
	return isViewMember
}

func (a *audience) AddMember(name string) bool { return a.addParticipant(a.table.Find(name)) }

func (a *audience) AddMemberID(id consortium.MemberID) bool {
	return a.addParticipant(a.table.FindByID(id))
}

func (a *audience) Publish() { a.isPublic = true }

func (a *audience) IsEmpty() bool { return !a.isPublic && len(a.memberIDs) == 0 }

func (a *audience) AddRow(key []byte) {
	a.keyData = append(a.keyData, key...)
	a.rowKeys = append(a.rowKeys, a.keyData[len(a.keyData)-len(key):])
}

func (a *audience) AddDerivedRow(key, value []byte) {
	a.AddRow(key)
	a.keyData = append(a.keyData, value...)
	a.derivedRows = append(a.derivedRows,
		ledger.Row{Key: a.rowKeys[len(a.rowKeys)-1], Value: a.keyData[len(a.keyData)-len(value):], Exists: true})
}

// getRow returns the row with key as the record has it.
func (a *audience) getRow(key []byte) ledger.Row {
	for _, row := range a.derivedRows {
		if bytes.Equal(row.Key, key) {
			return row
		}
	}
	value, found := a.buffer.Get(key)
	return ledger.Row{Key: key, Value: value, Exists: found}
}

func (a *audience) AddReference(index uint64) { a.references = append(a.references, index) }

func (a *audience) VisitWrittenKeys(yield func([]byte) bool) {
	for index := range a.buffer.writes {
		if !yield(a.buffer.getKey(index)[len(a.buffer.prefix):]) {
			return
		}
	}
}

func (a *audience) makeStoreKey(key []byte) []byte {
	a.key = append(append(a.key[:0], a.buffer.prefix...), key...)
	return a.key
}

func (a *audience) GetPreviousRow(key []byte) ([]byte, bool) {
	return a.buffer.readStore(a.makeStoreKey(key))
}

func (a *audience) PutUnconditionally(key, value []byte) { a.store.Put(a.makeStoreKey(key), value) }

// encodeCommit returns the part of the transaction that called has committed, whose writes are still buffered. It is
// valid until the next call.
func (a *audience) encodeCommit(called *binding) ledger.ViewPart {
	if called.isPublic {
		a.Publish()
		for key := range a.VisitWrittenKeys {
			a.AddRow(key)
		}
	}
	if a.IsEmpty() {
		return nil
	}
	if a.isPublic {
		a.memberIDs = append(a.memberIDs[:0], ledger.PublicLogID)
	}
	slices.Sort(a.memberIDs)
	slices.Sort(a.references)
	slices.SortFunc(a.rowKeys, bytes.Compare)
	a.encoded = ledger.AppendViewPart(a.encoded[:0], slices.Compact(a.memberIDs), slices.Compact(a.references))
	for _, key := range slices.CompactFunc(a.rowKeys, bytes.Equal) {
		a.encoded = ledger.AppendRow(a.encoded, a.getRow(key))
	}
	return a.encoded
}

// encodeRejection returns the part of a rejected transaction. It is valid until the next call.
func (a *audience) encodeRejection() ledger.ViewPart {
	if a.senderID == 0 {
		return nil
	}
	a.senderPart = ledger.AppendViewPart(a.senderPart[:0], []consortium.MemberID{a.senderID}, nil)
	return a.senderPart
}

// KeyRange is the store keys from Start up to End.
type KeyRange = struct{ Start, End []byte }

func newPrefixRange(prefix []byte) KeyRange {
	return KeyRange{prefix, contract.GetPrefixEnd(string(prefix))}
}

// ListPublicRanges returns the rows that only the transactions of the public log write, in ascending order.
func (e *Executor) ListPublicRanges() []KeyRange {
	commitmentRange := newPrefixRange(Registry(nil).GetKeyPrefix(commitment.Name))
	audienceRange := newPrefixRange(Registry(nil).GetKeyPrefix(audienceContractName))
	ranges := []KeyRange{{[]byte{SharedKeyPrefix}, commitmentRange.Start}, {commitmentRange.End, audienceRange.Start}}
	if called := e.findBinding(contract.Shared, []byte(audienceContractName)); called != nil {
		if lister, hasPublicRows := called.contract.(contract.PublicRowLister); hasPublicRows {
			for _, prefix := range lister.ListPublicPrefixes() {
				ranges = append(ranges, newPrefixRange(slices.Concat(called.prefix, []byte(prefix))))
			}
		}
	}
	return append(ranges, KeyRange{audienceRange.End, []byte{SharedKeyPrefix + 1}})
}
