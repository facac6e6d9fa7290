package custody

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/ledger"
)

const (
	// MaxScannedRowCount limits the rows that one page of a filtered list
	// examines. Such a page can be short, or empty, and still have a next page.
	MaxScannedRowCount = 200_000
	// MaxScannedEntryCount limits the entries that FindEntryAt reads.
	MaxScannedEntryCount = 200_000
)

// GetContainer returns the container with the normalised identifier number.
// found is also true for an annulled claim, whose Holder is empty.
func GetContainer(state contract.Reader, number string) (container Container, found bool, err error) {
	row, found := state.Get(appendContainerKey(make([]byte, 0, 1+len(number)), number))
	if !found {
		return Container{}, false, nil
	}
	container, err = copyContainer(number, row)
	return container, err == nil, err
}

// GetHolder returns the holder of the container with the normalised identifier
// number, or "" if it has none. Another contract's transaction can call it.
func GetHolder(host contract.Host, number string) string {
	container, _, err := GetContainer(host.GetSharedState(Name), number)
	assertDecoded(err)
	return container.Holder
}

func copyContainer(number string, row []byte) (Container, error) {
	container := Container{Number: number}
	err := decodeContainer(bytes.Clone(row), &container)
	return container, err
}

// DescribeUnknown explains that the normalised identifier number is not
// registered, and names the expected check digit if it is wrong.
func DescribeUnknown(number string) string {
	if hasNumberShape(number) && (len(number) < NumberLength || number[NumberLength-1] != ComputeCheckDigit(number)) {
		return fmt.Sprintf("%s is not registered, and its check digit is wrong or missing: expected %c", number, ComputeCheckDigit(number))
	}
	return number + " is not registered"
}

// HasAgreement reports whether receiver has a standing agreement to receive from giver.
func HasAgreement(state contract.Reader, config *consortium.Config, receiver, giver string) bool {
	member := config.GetMember(receiver)
	if member == nil || receiver == giver || config.FindMember(giver) < 0 {
		return false
	}
	if row, found := state.Get(appendPairKey(nil, agreementPrefix, receiver, giver)); found {
		return bytes.Equal(row, agreedRow)
	}
	return slices.Contains(member.AcceptsFrom, giver)
}

// Page is one page of a list. Next is the after argument that continues it,
// and is empty on the last page.
type Page[Item any] struct {
	Items []Item
	Next  string
}

// listPage collects the rows under prefix that decode accepts.
func listPage[Item any](scan contract.ScanFunc, prefix, after string, limit int, decode func(suffix, row []byte) (Item, bool, error)) (Page[Item], error) {
	var page Page[Item]
	var decodeErr error
	var lastSuffix []byte
	limit, rowCount := contract.ClampPageSize(limit), 0
	err := scan.ScanPrefix(prefix, after, func(suffix, row []byte) bool {
		if len(page.Items) == limit || rowCount == MaxScannedRowCount {
			page.Next = string(lastSuffix)
			return false
		}
		lastSuffix, rowCount = append(lastSuffix[:0], suffix...), rowCount+1
		item, isMatch, err := decode(suffix, row)
		if decodeErr = err; isMatch && err == nil {
			page.Items = append(page.Items, item)
		}
		return err == nil
	})
	return page, cmp.Or(err, decodeErr)
}

// ListContainers returns the containers that holder has, or all if holder is
// empty, in the order of their numbers.
func ListContainers(scan contract.ScanFunc, holder, after string, limit int) (Page[Container], error) {
	return listPage(scan, containerPrefix, after, limit, func(number, row []byte) (Container, bool, error) {
		var aliased Container
		if err := decodeContainer(row, &aliased); err != nil || aliased.Holder == "" || (holder != "" && aliased.Holder != holder) {
			return Container{}, false, err
		}
		container, err := copyContainer(string(number), row)
		return container, true, err
	})
}

// ListOffers returns the containers whose offer to receiver is open at now, in
// Unix milliseconds. Each is as it was when offered.
func ListOffers(scan contract.ScanFunc, receiver string, now int64, after string, limit int) (Page[Container], error) {
	prefix := string(appendPairKey(nil, offerPrefix, receiver, ""))
	return listPage(scan, prefix, after, limit, func(number, row []byte) (Container, bool, error) {
		container, err := copyContainer(string(number), row)
		return container, container.Offer.IsOpen(now), err
	})
}

// ListCorrections returns the corrections, open at now, that company proposed
// or must answer. Page.Next is binary.
func ListCorrections(scan contract.ScanFunc, company string, now int64, after string, limit int) (Page[Correction], error) {
	return listPage(scan, correctionPrefix, after, limit, func(_, row []byte) (Correction, bool, error) {
		correction, err := decodeCorrection(row)
		return correction, now <= correction.Expiry && (correction.Proposer == company || correction.Counterparty == company), err
	})
}

// HistoryEntry is a committed custody entry, decoded.
type HistoryEntry struct {
	Index uint64
	// Origin sent the operation, and Time is its commit time in Unix milliseconds.
	Origin    string
	Time      int64
	Operation Operation
	Output    Output
}

// GetParties returns the giver and the receiver of the transfer or the offer
// that the entry concerns. Both are empty for other actions.
func (h *HistoryEntry) GetParties() (giver, receiver string) {
	switch h.Output.Action {
	case ActionTransferred, ActionOffered:
		return h.Origin, h.Operation.Company
	case ActionAccepted, ActionDeclined:
		return h.Output.Counterparty, h.Origin
	case ActionCancelled:
		return h.Origin, h.Output.Counterparty
	case ActionReversed:
		if h.Output.Holder == h.Origin {
			return h.Output.Counterparty, h.Origin
		}
		return h.Origin, h.Output.Counterparty
	default:
		return "", ""
	}
}

// DecodeHistoryEntry decodes the committed custody entry at index of the shared chain.
func DecodeHistoryEntry(index uint64, entry *ledger.Entry) (HistoryEntry, error) {
	if entry.Kind != ledger.KindShared || entry.Transaction.Contract != Name || !entry.Outcome.IsCommitted() {
		return HistoryEntry{}, fmt.Errorf("shared:%d is not a committed custody entry", index)
	}
	operation, operationErr := DecodeOperation(entry.Transaction.Payload)
	output, outputErr := DecodeOutput(entry.Outcome.Output)
	if err := cmp.Or(operationErr, outputErr); err != nil {
		return HistoryEntry{}, fmt.Errorf("shared:%d: %w", index, err)
	}
	return HistoryEntry{Index: index, Origin: entry.Origin, Time: entry.Time, Operation: operation, Output: output}, nil
}

// walkHistory visits the entries of container number from startIndex backwards, until visit returns false.
func walkHistory(readEntry contract.EntryFunc, number string, startIndex uint64, visit func(HistoryEntry) bool) error {
	for index := startIndex; index != 0; {
		entry, err := readEntry(index)
		if err != nil {
			return err
		}
		decoded, err := DecodeHistoryEntry(index, &entry)
		if err != nil {
			return err
		}
		if decoded.Operation.Container != number || decoded.Output.PreviousIndex >= index {
			return fmt.Errorf("shared:%d is not in the history of %s", index, number)
		}
		if !visit(decoded) {
			break
		}
		index = decoded.Output.PreviousIndex
	}
	return nil
}

// ReadHistory returns up to limit entries of container number, newest first,
// from startIndex: Container.LastIndex, or the nextIndex of the previous page.
// nextIndex is 0 on the last page.
func ReadHistory(readEntry contract.EntryFunc, number string, startIndex uint64, limit int) (entries []HistoryEntry, nextIndex uint64, err error) {
	limit = contract.ClampPageSize(limit)
	err = walkHistory(readEntry, number, startIndex, func(entry HistoryEntry) bool {
		entries, nextIndex = append(entries, entry), entry.Output.PreviousIndex
		return len(entries) < limit
	})
	return entries, nextIndex, err
}

// FindEntryAt returns the container's last entry with a commit time of at most
// unixMilli. Its Output.Holder is the holder at that time. found is false if the
// container was registered later.
func FindEntryAt(readEntry contract.EntryFunc, container *Container, unixMilli int64) (entry HistoryEntry, found bool, err error) {
	entryCount := 0
	err = walkHistory(readEntry, container.Number, container.LastIndex, func(candidate HistoryEntry) bool {
		if found = candidate.Time <= unixMilli; found {
			entry = candidate
		}
		entryCount++
		return !found && entryCount <= MaxScannedEntryCount
	})
	if err == nil && !found && entryCount > MaxScannedEntryCount {
		err = fmt.Errorf("%s has over %d entries after %s; page through its history instead", container.Number, MaxScannedEntryCount, formatTime(unixMilli))
	}
	return entry, found, err
}
