package custody

import (
	"bytes"
	"slices"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/ledger"
)

// From rule version 6 on, the key of an automatic disclosure is only in its entry, which is in the container's history.
// The state has a marker, whose number is bounded by the members and the fleet, so that a recipient looks for no other
// entry's key. See journal/bounded-custody-state.md.

// MaxPrunedKeyCount limits Operation.PrunedKeys.
const MaxPrunedKeyCount = 16

// roleExpired marks the keys whose rows have expired at the horizon.
const roleExpired ReaderRole = 0

// KeyLocation says that the disclosure at DisclosureIndex has the key of the entry at Index of Container.
type KeyLocation struct {
	Container              string
	Index, DisclosureIndex uint64
	Role                   ReaderRole
}

func appendKeyLocation(buffer []byte, location KeyLocation) []byte {
	buffer = codec.AppendUint(codec.AppendString(buffer, location.Container), location.Index)
	return append(codec.AppendUint(buffer, location.DisclosureIndex-location.Index), byte(location.Role))
}

func readKeyLocation(reader *codec.Reader) KeyLocation {
	location := KeyLocation{Container: readText(reader), Index: reader.ReadUint()}
	location.DisclosureIndex, location.Role = location.Index+reader.ReadUint(), ReaderRole(reader.ReadUint8())
	if !isMarking(location.Container) || (location.Role != RoleParty && location.Role != RolePrefixOwner) {
		reader.Fail("pruned key has the invalid container %+.32q or role %d", location.Container, location.Role)
	}
	return location
}

// encodeKeyMarker returns the key of the marker for the keys of container number that recipient has in role.
func encodeKeyMarker(recipient string, role ReaderRole, number string) []byte {
	switch role {
	case RoleParty:
		number = ""
	case RolePrefixOwner:
		number = number[:min(len(number), maxPrefixLength)]
	}
	return append(append(appendPairKey(nil, keyMarkerPrefix, recipient, ""), byte(role)), number...)
}

func (e *execution) storeKeyMarker(recipient string, role ReaderRole, number string) {
	key := encodeKeyMarker(recipient, role, number)
	if _, exists := e.State.Get(key); !exists {
		e.State.Put(key, markerRow)
	}
}

// markExpiredKeys follows the deletion of the row receivedKeysPrefix + suffix, for the entry at index.
func (e *execution) markExpiredKeys(index uint64, suffix []byte) {
	recipient, indexAndNumber, _ := bytes.Cut(suffix, []byte{0})
	e.storeKeyMarker(string(recipient), roleExpired, string(indexAndNumber[8:]))
	e.State.Delete(encodeBitmapKey(string(recipient), index))
}

// pruneKeys executes KindPrune. A false location can harm only its sender.
func (e *execution) pruneKeys() contract.Outcome {
	for _, location := range e.operation.PrunedKeys {
		rowKey := encodeReceivedKeysKey(e.Origin, location.Container, location.Index)
		keys, err := loadReceivedKeys(e.State, rowKey)
		contract.FailOnCorruptState(err)
		if len(keys) != 1 || keys[0].DisclosureIndex != location.DisclosureIndex {
			return contract.Reject(CodeNotDisclosable, "the state has not only the key of %s that %s has received in %s",
				e.getPosition(location.Index), e.Origin, e.getPosition(location.DisclosureIndex))
		}
		e.State.Delete(rowKey)
		e.storeKeyMarker(e.Origin, location.Role, location.Container)
		e.setDisclosedBit(e.Origin, location.Index, false)
		e.State.Delete(encodeBitmapKey(anyRecipient, location.Index))
	}
	return e.commit(ActionPruned)
}

// ListPrunableKeys visits up to limit rows of keys that recipient has received, and returns those for a KindPrune.
// cursor is empty, or the nextCursor of an earlier call, which is empty after the last row.
func ListPrunableKeys(
	scan contract.ScanFunc, readEntry contract.EntryFunc, recipient, cursor string, limit int,
) (locations []KeyLocation, nextCursor string, _ error) {
	prefix := string(appendPairKey(nil, receivedKeysPrefix, recipient, ""))
	scanRows := func(visit rowVisitor) error { return scan.ScanPrefix(prefix, cursor, visit) }
	page, err := listPage(scanRows, limit, func(_, value []byte) ([]ReceivedKey, bool, error) {
		keys, err := decodeReceivedKeys(value)
		return keys, true, err
	})
	if err != nil {
		return nil, "", err
	}
	for _, keys := range page.Items {
		stored, err := readEntry(keys[0].DisclosureIndex)
		if err != nil {
			return nil, "", err
		}
		if len(keys) == 1 {
			locations = append(locations, ListKeyLocations(keys[0].DisclosureIndex, &stored, recipient)...)
		}
	}
	return locations, page.Next, nil
}

// ListKeyLocations returns the automatic disclosures to recipient that the shared entry at index keeps out of the
// state under rule version 6, or removes from it. It allocates nothing for other kinds.
func ListKeyLocations(index uint64, entry *ledger.Entry, recipient string) []KeyLocation {
	payload := entry.Transaction.Payload
	if len(payload) < 2 || (Kind(payload[1]) != KindDisclose && Kind(payload[1]) != KindPrune) ||
		(entry.Origin != recipient && !bytes.Contains(payload, []byte(recipient))) {
		return nil
	}
	decoded, err := DecodeHistoryEntry(index, entry)
	operation := &decoded.Operation
	switch {
	case err != nil:
	case operation.Kind == KindPrune && entry.Origin == recipient:
		return operation.PrunedKeys
	case decoded.IsAutomaticDisclosure() && operation.Company == recipient:
		return []KeyLocation{{operation.Container, operation.Reference, index, operation.ReaderRole}}
	}
	return nil
}

// IsAutomaticDisclosure reports whether the committed entry has the key of a PendingDisclosure of its own sender, and
// is in the container's history or in its excess remarks.
func (h *HistoryEntry) IsAutomaticDisclosure() bool {
	return h.Operation.ReaderRole != 0 && h.Operation.RemovedSenderID == 0 && h.Output.PreviousIndex != 0
}

// FindReceivedKey returns the first key that the disclosure has for the entry at index.
func (h *HistoryEntry) FindReceivedKey(index uint64) (_ ReceivedKey, found bool) {
	position := slices.IndexFunc(h.Operation.DisclosedKeys, func(key DisclosedKey) bool { return key.Index == index })
	if position < 0 {
		return ReceivedKey{}, false
	}
	return ReceivedKey{h.Index, h.Origin, h.Operation.DisclosedKeys[position].Wrapped}, true
}

// Disclosure describes the entry at Index, which has a key for Recipient.
type Disclosure struct {
	Index                uint64
	Discloser, Recipient string
}

// DisclosureSearch finds disclosures in a container's history or excess remarks. It reads each entry of that list
// once, until it is used for another container. The zero value is ready.
type DisclosureSearch struct {
	number string
	// It has read the list's entries after nextIndex, up to headIndex.
	headIndex, nextIndex uint64
	// disclosures is indexed by the disclosed entry.
	disclosures map[uint64][]Disclosure
}

// ListDisclosures returns the disclosures of the entry at index of container number. The first call lists them newest
// first. They include all up to headIndex, which is the newest entry of the list.
func (s *DisclosureSearch) ListDisclosures(
	readEntry contract.EntryFunc, number string, headIndex, index uint64,
) (_ []Disclosure, err error) {
	if s.number != number {
		*s = DisclosureSearch{number, headIndex, headIndex, map[uint64][]Disclosure{}}
	}
	if _, err = s.readEntries(readEntry, headIndex, s.headIndex); err == nil {
		s.headIndex = max(s.headIndex, headIndex)
		s.nextIndex, err = s.readEntries(readEntry, s.nextIndex, index)
	}
	if err != nil {
		*s = DisclosureSearch{}
	}
	return s.disclosures[index], err
}

// readEntries adds the disclosures from startIndex back to, and without, endIndex. It returns the first unread entry.
func (s *DisclosureSearch) readEntries(readEntry contract.EntryFunc, startIndex, endIndex uint64) (uint64, error) {
	for startIndex > endIndex {
		entry, err := readHistoryEntry(readEntry, s.number, startIndex)
		if err != nil {
			return 0, err
		}
		for _, key := range entry.Operation.DisclosedKeys {
			s.disclosures[key.Index] = append(s.disclosures[key.Index],
				Disclosure{entry.Index, entry.Origin, entry.Operation.Company})
		}
		startIndex = entry.Output.PreviousIndex
	}
	return startIndex, nil
}
