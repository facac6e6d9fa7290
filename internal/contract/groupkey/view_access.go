package groupkey

import (
	"errors"
	"slices"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/ledger"
)

// maxAccessReadCount limits the entries that MayFetchEntry reads to follow a chain of disclosures.
const maxAccessReadCount = 1024

var errChainTooLong = errors.New("the chain of disclosures needs too many reads")

// ListReaderIDs returns the custody.Operation.ReaderIDs of an operation of sender that concerns readers. It includes
// the full participants, since governance can convert one before the commit.
func ListReaderIDs(
	config *consortium.Config, sender string, operation *custody.Operation, readers []string,
) (ids []consortium.MemberID) {
	if !config.HasRuleVersion(consortium.RuleVersion6) {
		return nil
	}
	for _, name := range readers {
		if row := config.GetParticipant(name); row != nil && name != sender && name != operation.Company &&
			!slices.Contains(ids, row.ID) && len(ids) < custody.MaxReaderIDCount {
			ids = append(ids, row.ID)
		}
	}
	return ids
}

// MayFetchEntry reports whether a view member may fetch the shared entry at index, which is in none of its logs. It may
// if the entry's grant names it, or if the entry at referrerIndex discloses it to the member, and its sender could
// fetch it too. The contract can check neither. Both indexes must be in the chain.
func MayFetchEntry(
	config *consortium.Config, readEntry contract.EntryFunc, member consortium.MemberID, index, referrerIndex uint64,
) (bool, error) {
	stored, err := readEntry(index)
	if err != nil {
		return false, err
	}
	entry, _ := custody.DecodeEntry(index, &stored) // Any other entry has no grant and no container.
	name := config.GetMemberName(member)
	if namesReader(entry.Operation.Envelope.Grant, name) {
		return true, nil
	}
	if referrerIndex <= index || entry.Output.Action == 0 || !entry.Operation.Envelope.IsPresent() {
		return false, nil
	}
	storedReferrer, err := readEntry(referrerIndex)
	referrer, _ := custody.DecodeHistoryEntry(referrerIndex, &storedReferrer)
	if _, hasKey := referrer.FindReceivedKey(index); err != nil || !hasKey || referrer.Operation.Company != name ||
		referrer.Operation.Container != entry.Operation.Container {
		return false, err
	}
	return couldDisclose(config, readEntry, &stored, index, &referrer)
}

func namesReader(grant []byte, name string) bool {
	return slices.ContainsFunc(decodeGrant(grant), func(wrapped wrappedKey) bool { return wrapped.reader == name })
}

// couldDisclose reports whether the sender of disclosure has the entry stored at index, or got it by a chain of
// earlier disclosures from a company that has.
func couldDisclose(
	config *consortium.Config, readEntry contract.EntryFunc, stored *ledger.Entry, index uint64,
	disclosure *custody.HistoryEntry,
) (bool, error) {
	hasEntry := func(name string) bool {
		row := config.Participants.Find(name)
		return !row.HasViewScope() || index <= row.ConversionIndex || stored.ViewPart.IsInLog(row.ID)
	}
	if hasEntry(disclosure.Origin) {
		return true, nil
	}
	readCount := 0
	readLimited := func(index uint64) (ledger.Entry, error) {
		if readCount++; readCount > maxAccessReadCount {
			return ledger.Entry{}, errChainTooLong
		}
		return readEntry(index)
	}
	var search custody.DisclosureSearch
	earlier, err := search.ListDisclosures(readLimited, disclosure.Operation.Container, disclosure.Index, index)
	if errors.Is(err, errChainTooLong) {
		return false, nil
	}
	// The list is newest first, so each step of a chain follows the one that depends on it.
	disclosers := []string{disclosure.Origin}
	for _, step := range earlier {
		if slices.Contains(disclosers, step.Recipient) {
			disclosers = append(disclosers, step.Discloser)
		}
	}
	return slices.ContainsFunc(disclosers, hasEntry), err
}
