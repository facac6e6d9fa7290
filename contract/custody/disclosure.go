package custody

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/custody/horizon"
)

const (
	// WrappedKeyBytes is the length of an X25519 encapsulation, a key of 32 bytes and an AES-GCM tag.
	WrappedKeyBytes = 32 + 32 + 16
	// MaxDisclosedKeyCount limits the keys of one disclosure: those of an entry, its offer and its corrections.
	MaxDisclosedKeyCount = 64
	// bitmapEntryCount is the number of consecutive entries that one row under disclosureBitmapPrefix covers.
	bitmapEntryCount = 1024
)

// DisclosedKey is the EntryKey of the entry at Index, encrypted for the recipient of a disclosure. The contract cannot
// check it. The recipient does, since no other key opens that entry.
type DisclosedKey struct {
	Index   uint64
	Wrapped [WrappedKeyBytes]byte
}

// ReceivedKey is a DisclosedKey as the state stores it for its recipient.
type ReceivedKey struct {
	// DisclosureIndex is the entry in which Discloser sent the key.
	DisclosureIndex uint64
	Discloser       string
	Wrapped         [WrappedKeyBytes]byte
}

func appendDisclosedKey(buffer []byte, key DisclosedKey) []byte {
	return append(codec.AppendUint(buffer, key.Index), key.Wrapped[:]...)
}

func readDisclosedKeys(reader *codec.Reader) []DisclosedKey {
	keys := make([]DisclosedKey, reader.ReadCount(MaxDisclosedKeyCount))
	for position := range keys {
		keys[position].Index = reader.ReadUint()
		reader.ReadInto(keys[position].Wrapped[:])
	}
	return keys
}

func (o *Operation) validateDisclosure() error {
	isOtherEntry := func(key DisclosedKey) bool { return key.Index != o.Reference }
	switch {
	case len(o.DisclosedKeys) > MaxDisclosedKeyCount:
		return fmt.Errorf("disclose needs the keys of %d entries, limit is %d; disclose them in a receipt",
			len(o.DisclosedKeys), MaxDisclosedKeyCount)
	case o.ReaderRole > RolePrefixOwner:
		return fmt.Errorf("reader role %d is unknown", o.ReaderRole)
	case o.RemovedSenderID != 0 && (o.ReaderRole == 0 || len(o.DisclosedKeys) == 0):
		return errors.New("disclose with a removed sender requires a reader role and a key")
	case o.ReaderRole != 0 && slices.ContainsFunc(o.DisclosedKeys, isOtherEntry):
		return errors.New("disclose with a reader role takes only the key of its reference")
	}
	return nil
}

// disclose executes KindDisclose. The first key that a company sends for an entry and a recipient is final, so no
// company can revoke a disclosure, or replace another company's key with a wrong one.
func (e *execution) disclose() contract.Outcome {
	operation, container := &e.operation, &e.container
	e.output.Reference = operation.Reference
	if operation.ReaderRole != 0 {
		return e.completePendingDisclosure()
	}
	lastIndex := container.LastIndex
	isUnknown := func(key DisclosedKey) bool { return key.Index == 0 || key.Index > lastIndex }
	switch {
	case operation.Company == e.Origin:
		return contract.Reject(CodeSameCompany, "%s cannot disclose an entry to itself", e.Origin)
	case e.Config.GetAnyMember(operation.Company) == nil:
		return rejectNonMember(operation.Company)
	case operation.IsRepeated:
		return e.rejectRepeatedDisclosure()
	case len(operation.DisclosedKeys) == 0 || operation.Reference > lastIndex ||
		slices.ContainsFunc(operation.DisclosedKeys, isUnknown):
		return contract.Reject(CodeNotDisclosable,
			"%s is not in the history of %s, or has no encrypted details that %s can read",
			e.getPosition(operation.Reference), container.Number, e.Origin)
	case !e.storeDisclosedKeys():
		return e.rejectRepeatedDisclosure()
	}
	e.countDisclosure()
	e.output.Action = ActionDisclosed
	return e.useDisclosureAllowance()
}

// countDisclosure counts the operation once for its reference, and for each entry of which it has a key.
func (e *execution) countDisclosure() {
	indexes := []uint64{e.operation.Reference}
	for _, key := range e.operation.DisclosedKeys {
		if !slices.Contains(indexes, key.Index) {
			indexes = append(indexes, key.Index)
		}
	}
	for _, index := range indexes {
		e.addEdits(index, entryEdits{disclosureCount: 1})
	}
}

func (e *execution) rejectRepeatedDisclosure() contract.Outcome {
	return contract.Reject(CodeAlreadyDisclosed, "%s has disclosed %s to %s already",
		e.Origin, e.getPosition(e.operation.Reference), e.operation.Company)
}

// storeDisclosedKeys reports whether the sender had not sent one of the keys to the recipient before.
func (e *execution) storeDisclosedKeys() (hasNewKey bool) {
	discloser, recipient := e.Origin, e.operation.Company
	for _, key := range e.operation.DisclosedKeys {
		rowKey := encodeReceivedKeysKey(recipient, e.container.Number, key.Index)
		received, err := loadReceivedKeys(e.State, rowKey)
		contract.FailOnCorruptState(err)
		if slices.ContainsFunc(received, func(stored ReceivedKey) bool { return stored.Discloser == discloser }) {
			continue
		}
		hasNewKey = true
		received = append(received, ReceivedKey{DisclosureIndex: e.Index, Discloser: discloser, Wrapped: key.Wrapped})
		e.putEntryRow(key.Index, rowKey, codec.AppendList([]byte{rowFormat2}, received, appendReceivedKey))
		if !e.isVersion6 {
			e.setDisclosedBit(anyRecipient, key.Index, true)
		}
		if !e.isVersion6 || hasBitmap(key.Index, horizon.LoadClosedIndex(e.State)) {
			e.setDisclosedBit(recipient, key.Index, true)
		}
	}
	return hasNewKey
}

// anyRecipient names the union of all recipients' bitmaps.
const anyRecipient = ""

// hasBitmap reports whether the bitmaps cover the entry at index. Those of the closed entries are deleted.
func hasBitmap(index, closedIndex uint64) bool {
	return closedIndex == 0 || index/bitmapEntryCount > closedIndex/bitmapEntryCount
}

func (e *execution) setDisclosedBit(recipient string, index uint64, isSet bool) {
	bitmapKey := encodeBitmapKey(recipient, index)
	bitmap := loadBitmap(e.State, bitmapKey)
	offset, mask := locateBit(index)
	if bitmap[offset] &^= mask; isSet {
		bitmap[offset] |= mask
	}
	if bitmap == (disclosureBitmap{}) {
		e.State.Delete(bitmapKey)
	} else {
		e.State.Put(bitmapKey, append([]byte{rowFormat2}, bitmap[:]...))
	}
}

func encodeCompanyIndexKey(prefix, company string, index uint64) []byte {
	return binary.BigEndian.AppendUint64(appendPairKey(nil, prefix, company, ""), index)
}

func encodeReceivedKeysKey(recipient, number string, index uint64) []byte {
	return append(encodeCompanyIndexKey(receivedKeysPrefix, recipient, index), number...)
}

func appendReceivedKey(buffer []byte, key ReceivedKey) []byte {
	return append(codec.AppendString(codec.AppendUint(buffer, key.DisclosureIndex), key.Discloser), key.Wrapped[:]...)
}

func loadReceivedKeys(state contract.Reader, rowKey []byte) ([]ReceivedKey, error) {
	value, found := state.Get(rowKey)
	if !found {
		return nil, nil
	}
	return decodeReceivedKeys(value)
}

func decodeReceivedKeys(value []byte) ([]ReceivedKey, error) {
	reader := codec.NewReader(bytes.Clone(value))
	reader.ReadVersion("received keys row", rowFormat2)
	keys := codec.ReadList(reader, reader.Len(), func(reader *codec.Reader) ReceivedKey {
		key := ReceivedKey{DisclosureIndex: reader.ReadUint(), Discloser: readText(reader)}
		reader.ReadInto(key.Wrapped[:])
		return key
	})
	return keys, reader.Finish()
}

// disclosureBitmap has a bit for each of bitmapEntryCount entries, which is set if a company has received its key.
type disclosureBitmap [bitmapEntryCount / 8]byte

func locateBit(index uint64) (offset uint64, mask byte) {
	return index % bitmapEntryCount / 8, 1 << (index % 8)
}

func encodeBitmapKey(recipient string, index uint64) []byte {
	return encodeCompanyIndexKey(disclosureBitmapPrefix, recipient, index/bitmapEntryCount)
}

func loadBitmap(state contract.Reader, key []byte) (bitmap disclosureBitmap) {
	value, _ := state.Get(key)
	copy(bitmap[:], value[min(1, len(value)):])
	return bitmap
}

// ReceivedKeyReader finds the keys that were disclosed to Recipient. It serves one query. A feed asks for every entry
// that its company cannot read, and needs one read of State for bitmapEntryCount of them.
type ReceivedKeyReader struct {
	State     contract.Reader
	Recipient string

	// bitmap covers the bitmapEntryCount entries before bitmapEnd.
	bitmap                 disclosureBitmap
	bitmapEnd, closedIndex uint64
}

// loadBitmap makes bitmap cover the entry at index, and sets closedIndex.
func (r *ReceivedKeyReader) loadBitmap(index uint64) {
	if end := index - index%bitmapEntryCount + bitmapEntryCount; end != r.bitmapEnd {
		r.bitmap, r.bitmapEnd = loadBitmap(r.State, encodeBitmapKey(r.Recipient, index)), end
		r.closedIndex = horizon.LoadClosedIndex(r.State)
	}
}

// ListKeys returns the keys that the state has for the entry at index of container number, oldest first. Any of them
// can be wrong.
func (r *ReceivedKeyReader) ListKeys(number string, index uint64) ([]ReceivedKey, error) {
	r.loadBitmap(index)
	if offset, mask := locateBit(index); r.bitmap[offset]&mask == 0 && hasBitmap(index, r.closedIndex) {
		return nil, nil
	}
	keys, err := loadReceivedKeys(r.State, encodeReceivedKeysKey(r.Recipient, number, index))
	r.closedIndex = horizon.LoadClosedIndex(r.State) // The row can have expired since loadBitmap.
	return keys, err
}

// MayHaveAutomaticKey reports whether the state can lack the key of an automatic disclosure of entry in role. It must
// follow ListKeys, because a key can leave the state between the two.
func (r *ReceivedKeyReader) MayHaveAutomaticKey(entry *HistoryEntry, role ReaderRole) bool {
	if role == RoleParty {
		return entry.Operation.Kind.IsDisclosedAfterCommit() && r.hasMarker(role, entry)
	}
	return entry.Operation.DisclosesToInvolved && r.hasMarker(role, entry)
}

// MayHaveExpiredKey is MayHaveAutomaticKey for any other disclosure.
func (r *ReceivedKeyReader) MayHaveExpiredKey(entry *HistoryEntry) bool {
	return entry.Index <= r.closedIndex && r.hasMarker(roleExpired, entry)
}

func (r *ReceivedKeyReader) hasMarker(role ReaderRole, entry *HistoryEntry) bool {
	_, found := r.State.Get(encodeKeyMarker(r.Recipient, role, entry.Operation.Container))
	return found
}

// listDisclosures returns the disclosures of the entry at index, which is in the history of container.
func (f *Forecast) listDisclosures(container *Container, index uint64) (disclosures []Disclosure, _ error) {
	if f.Clock.Config.HasRuleVersion(consortium.RuleVersion6) {
		search := f.cache.disclosures[container.Number]
		if search == nil {
			search = &DisclosureSearch{}
			f.cache.disclosures[container.Number] = search
		}
		return search.ListDisclosures(f.ReadEntry, container.Number, container.LastIndex, index)
	}
	if offset, mask := locateBit(index); loadBitmap(f.state, encodeBitmapKey(anyRecipient, index))[offset]&mask == 0 {
		return nil, nil
	}
	for _, member := range slices.Concat(f.Clock.Config.ListAllMembers(), f.Clock.Config.ListParticipants()) {
		keys, err := loadReceivedKeys(f.state, encodeReceivedKeysKey(member.Name, container.Number, index))
		if err != nil {
			return nil, err
		}
		for _, key := range keys {
			disclosures = append(disclosures, Disclosure{key.DisclosureIndex, key.Discloser, member.Name})
		}
	}
	return disclosures, nil
}

// AppendRecipients appends the members to which one of readers, or of those members, has disclosed entry, in the
// entries up to container.LastIndex. It skips the disclosures by the entry's sender to one of ignored.
func (f *Forecast) AppendRecipients(
	readers []string, container *Container, entry *HistoryEntry, ignored []string,
) ([]string, error) {
	disclosures, err := f.listDisclosures(container, entry.Index)
	if err != nil {
		return nil, err
	}
	recipients := map[string][]string{}
	for _, disclosure := range disclosures {
		isIgnored := disclosure.Discloser == entry.Origin && slices.Contains(ignored, disclosure.Recipient)
		if disclosure.Index <= container.LastIndex && !isIgnored && f.Clock.Config.GetAnyMember(disclosure.Recipient) != nil {
			recipients[disclosure.Discloser] = append(recipients[disclosure.Discloser], disclosure.Recipient)
		}
	}
	for position := 0; position < len(readers); position++ {
		readers = append(readers, recipients[readers[position]]...)
		delete(recipients, readers[position])
	}
	return readers, nil
}

// addDisclosedRecords adds the events that reporter makes count to disclosures. That of an offer or a request counts
// from its acceptance on.
func (p *Projection) addDisclosedRecords(reporter *Record) {
	if action := reporter.Output.Action; action == ActionOffered || action == ActionRequested {
		return
	}
	for _, record := range []*Record{p.findSeparateOffer(reporter), reporter} {
		if record != nil && record.EventDisclosedBy > reporter.Index {
			p.disclosures[record.EventDisclosedBy] = append(p.disclosures[record.EventDisclosedBy], record)
		}
	}
}
