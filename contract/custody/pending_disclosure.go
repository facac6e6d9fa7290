package custody

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/contract"
)

// A batch is broadcast before it is ordered, so whoever a payload names as a reader can decrypt it, whatever its
// outcome. From rule version 4 on, an operation that commits under any holder therefore has no reader from the state.
// From version 5 on, no operation has the prefix's owner as such a reader, since governance can replace that owner.
// The contract stores a PendingDisclosure for each of those, and the sender's leader sends the entry's key.

// ReaderRole says why a company is the recipient of a PendingDisclosure.
type ReaderRole uint8

const (
	// RoleParty is the holder or, for the holder's own remark, the company that handed it the container.
	RoleParty ReaderRole = iota + 1
	// RolePrefixOwner is the member for which the container's prefix is reserved or, from rule version 6 on, the result
	// of GetOperator.
	RolePrefixOwner
)

// PendingDisclosure is a disclosure that the sender of the entry at Index has yet to send.
type PendingDisclosure struct {
	Index     uint64
	Role      ReaderRole
	Container string
	// Recipient is empty if it is the holder's giver and a reversal has removed that from the container's row.
	Recipient string

	isExcessRemark bool
	// correctedIndex is the entry that the correction at Index concerns, or 0 for another kind.
	correctedIndex uint64
}

// IsDisclosedAfterCommit reports whether, from rule version 4 on, an operation of this kind gets the readers that its
// sender does not name by a PendingDisclosure.
func (k Kind) IsDisclosedAfterCommit() bool {
	return k == KindHold || k == KindRelease || k == KindRemark || k == KindAnnul || k == KindExtension
}

// queueDisclosures stores the pending disclosures of the committed operation. holder had the container before it.
func (e *execution) queueDisclosures(holder string) {
	operation, container := &e.operation, &e.container
	if !e.isVersion4 || !operation.Envelope.IsPresent() {
		return
	}
	if !operation.Kind.IsDisclosedAfterCommit() {
		e.queueOwnerDisclosure()
		return
	}
	party := holder
	if holder != e.Origin {
		e.storePendingDisclosure(RoleParty, party)
	} else if operation.Kind == KindRemark && operation.DisclosesToInvolved {
		if party = container.GetGiver(); e.excludesGiver(party) {
			party = ""
		} else if party != "" || container.IsAfterReversal() {
			e.storePendingDisclosure(RoleParty, party)
		}
	}
	owner := e.findOperator()
	if operation.DisclosesToInvolved && owner != "" && owner != party && owner != e.Origin {
		e.storePendingDisclosure(RolePrefixOwner, owner)
	}
}

// queueOwnerDisclosure stores the pending disclosure for the owner of the prefix, unless that is a reader already.
func (e *execution) queueOwnerDisclosure() {
	operation := &e.operation
	if !operation.DisclosesToInvolved {
		return
	}
	owner := e.findOperator()
	if operation.isThirdParty(owner, e.Origin) && e.Config.GetMemberID(owner) != operation.PrefixOwnerID {
		e.storePendingDisclosure(RolePrefixOwner, owner)
	}
}

// EncodePendingDisclosureKey returns the state key that exists until sender has sent that disclosure.
func EncodePendingDisclosureKey(sender string, index uint64, role ReaderRole) []byte {
	return append(encodeCompanyIndexKey(pendingDisclosurePrefix, sender, index), byte(role))
}

// storePendingDisclosure stores rowFormat2, Container, Recipient, isExcessRemark, and correctedIndex unless it is 0.
func (e *execution) storePendingDisclosure(role ReaderRole, recipient string) {
	value := codec.AppendString(codec.AppendString(append(e.scratch, rowFormat2), e.container.Number), recipient)
	if value = codec.AppendBool(value, e.output.IsExcessRemark); e.operation.Kind == KindCorrect {
		value = codec.AppendUint(value, e.output.Reference)
	}
	e.State.Put(EncodePendingDisclosureKey(e.Origin, e.Index, role), value)
	e.storeLastWrite(pendingDisclosurePrefix)
	if role == RoleParty {
		e.disclosedParty = recipient
	}
}

// GetLastQueuedDisclosure returns the Index of the newest PendingDisclosure that sender has or had, or 0. Unlike
// ListPendingDisclosures, it needs no scan.
func GetLastQueuedDisclosure(state contract.Reader, sender string) uint64 {
	return loadLastWrite(state, sender, pendingDisclosurePrefix)
}

func decodePendingDisclosure(index uint64, role ReaderRole, value []byte) (PendingDisclosure, error) {
	reader := codec.NewReader(bytes.Clone(value))
	reader.ReadVersion("pending disclosure row", rowFormat2)
	pending := PendingDisclosure{index, role, readText(reader), readText(reader), reader.ReadBool(), 0}
	if reader.Len() > 0 {
		pending.correctedIndex = reader.ReadUint()
	}
	return pending, reader.Finish()
}

// LoadPendingDisclosures returns the disclosures of entry that its sender has yet to send.
func LoadPendingDisclosures(state contract.Reader, entry *HistoryEntry) (queued []PendingDisclosure, _ error) {
	for _, role := range []ReaderRole{RoleParty, RolePrefixOwner} {
		if value, isPending := state.Get(EncodePendingDisclosureKey(entry.Origin, entry.Index, role)); isPending {
			pending, err := decodePendingDisclosure(entry.Index, role, value)
			if err != nil {
				return nil, err
			}
			queued = append(queued, pending)
		}
	}
	return queued, nil
}

// IsDisclosedBySender reports whether the sender of entry has disclosed it to recipient, or has yet to.
func (f *Forecast) IsDisclosedBySender(entry *HistoryEntry, recipient string) (bool, error) {
	queued, err := LoadPendingDisclosures(f.state, entry)
	isForRecipient := func(pending PendingDisclosure) bool { return pending.Recipient == recipient }
	if err != nil || slices.ContainsFunc(queued, isForRecipient) {
		return err == nil, err
	}
	container, err := f.GetContainer(entry.Operation.Container)
	if err != nil {
		return false, err
	}
	return f.HasDisclosed(&container, entry.Index, entry.Origin, recipient)
}

// HasDisclosed reports whether discloser has sent recipient a key for the entry at index of the history of container.
func (f *Forecast) HasDisclosed(container *Container, index uint64, discloser, recipient string) (bool, error) {
	disclosures, err := f.listDisclosures(container, index)
	return slices.ContainsFunc(disclosures, func(disclosure Disclosure) bool {
		return disclosure.Discloser == discloser && disclosure.Recipient == recipient
	}), err
}

// completePendingDisclosure executes a disclosure with a ReaderRole. It uses no allowance, because its entry has used
// one. It has no key if the recipient is no member any more, or if there is none. Each member can send the key once
// for a removed sender. The row then stays, because the contract cannot tell a reader from a liar.
func (e *execution) completePendingDisclosure() contract.Outcome {
	operation, sender := &e.operation, e.Origin
	if operation.RemovedSenderID != 0 {
		if sender = e.Config.GetMemberName(operation.RemovedSenderID); sender == "" || e.Config.GetAnyMember(sender) != nil {
			return contract.Reject(CodeNotDisclosable, "%d is not the id of a removed company", operation.RemovedSenderID)
		}
	}
	key := EncodePendingDisclosureKey(sender, operation.Reference, operation.ReaderRole)
	value, isPending := e.State.Get(key)
	if !isPending {
		return e.rejectRepeatedDisclosure()
	}
	pending, err := decodePendingDisclosure(operation.Reference, operation.ReaderRole, value)
	contract.FailOnCorruptState(err)
	switch {
	case pending.Container != operation.Container || (pending.Recipient != "" && pending.Recipient != operation.Company):
		return contract.Reject(CodeNotDisclosable, "the pending disclosure of %s has another container or recipient",
			e.getPosition(operation.Reference))
	case len(operation.DisclosedKeys) > 0 && e.Config.GetAnyMember(operation.Company) == nil:
		return rejectNonMember(operation.Company)
	}
	hasNewKey := len(operation.DisclosedKeys) > 0
	if !e.isVersion6 || sender != e.Origin {
		hasNewKey = e.storeDisclosedKeys()
	} else if hasNewKey {
		e.storeKeyMarker(operation.Company, operation.ReaderRole, operation.Container)
	}
	if sender == e.Origin {
		e.State.Delete(key)
	} else if !hasNewKey {
		return e.rejectRepeatedDisclosure()
	}
	e.output.Reference = cmp.Or(pending.correctedIndex, operation.Reference) // Feeds read the event from there on.
	e.isOutsideHistory = !hasNewKey || pending.isExcessRemark
	e.output.IsExcessRemark = e.isVersion6 && hasNewKey && pending.isExcessRemark
	return e.commit(ActionDisclosed)
}

// ListPendingDisclosures returns up to limit disclosures that sender has yet to send, oldest first. cursor is empty, or
// the nextCursor of an earlier call.
func ListPendingDisclosures(
	scan contract.ScanFunc, sender, cursor string, limit int,
) (_ []PendingDisclosure, nextCursor string, _ error) {
	prefix, nextCursor := string(appendPairKey(nil, pendingDisclosurePrefix, sender, "")), cursor
	scanRows := func(visit rowVisitor) error { return scan.ScanPrefix(prefix, cursor, visit) }
	page, err := listPage(scanRows, limit, func(suffix, value []byte) (PendingDisclosure, bool, error) {
		nextCursor = string(suffix)
		role := ReaderRole(suffix[len(suffix)-1])
		pending, err := decodePendingDisclosure(binary.BigEndian.Uint64(suffix), role, value)
		return pending, true, err
	})
	return page.Items, nextCursor, err
}

// FindPendingDisclosureAfter returns the first entry after startIndex that sender has yet to disclose, or 0.
func FindPendingDisclosureAfter(
	state contract.Reader, scan contract.ScanFunc, sender string, startIndex uint64,
) (uint64, error) {
	if GetLastQueuedDisclosure(state, sender) <= startIndex {
		return 0, nil
	}
	pending, _, err := ListPendingDisclosures(scan, sender, string(binary.BigEndian.AppendUint64(nil, startIndex+1)), 1)
	if len(pending) == 0 {
		return 0, err
	}
	return pending[0].Index, err
}
