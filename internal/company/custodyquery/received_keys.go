package custodyquery

import (
	"cmp"
	"slices"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/company/disclosureindex"
)

// listReceivedKeys returns the keys that were disclosed to the company for the committed entry, oldest first.
func (s *Source) listReceivedKeys(entry *custody.HistoryEntry) ([]custody.ReceivedKey, error) {
	keys, err := s.receivedKeys.ListKeys(entry.Operation.Container, entry.Index)
	if err != nil || !s.mayStateLackKeys() {
		return keys, err
	}
	disclosureIndexes, err := s.listDisclosureIndexes(entry)
	if err != nil {
		return nil, err
	}
	for _, index := range disclosureIndexes {
		if slices.ContainsFunc(keys, func(key custody.ReceivedKey) bool { return key.DisclosureIndex == index }) {
			continue
		}
		stored, err := s.ReadEntry(index)
		if err != nil {
			return nil, err
		}
		disclosure, err := custody.DecodeHistoryEntry(index, &stored)
		if err != nil {
			return nil, err
		}
		if key, found := disclosure.FindReceivedKey(entry.Index); found {
			keys = append(keys, key)
		}
	}
	slices.SortFunc(keys, func(a, b custody.ReceivedKey) int { return cmp.Compare(a.DisclosureIndex, b.DisclosureIndex) })
	return keys, nil
}

// mayStateLackKeys reports whether rule version 6 applies. An upgrade can take effect during the query.
func (s *Source) mayStateLackKeys() bool {
	return s.Clock.Config.HasRuleVersion(consortium.RuleVersion6) ||
		cmp.Or(s.Query.GetProgress().AppliedConfig, s.Clock.Config).HasRuleVersion(consortium.RuleVersion6)
}

// listDisclosureIndexes returns at least the disclosures of entry to the company whose keys the shared state lacks.
func (s *Source) listDisclosureIndexes(entry *custody.HistoryEntry) (indexes []uint64, _ error) {
	if s.receivedKeys.MayHaveExpiredKey(entry) {
		return s.searchHistory(entry)
	}
	for _, role := range []custody.ReaderRole{custody.RoleParty, custody.RolePrefixOwner} {
		if !s.receivedKeys.MayHaveAutomaticKey(entry, role) {
			continue
		}
		index, isKnown := disclosureindex.FindDisclosure(s.Query.GetDisclosureIndex(), entry.Index, role)
		if !isKnown {
			return s.searchHistory(entry)
		}
		if index != 0 {
			indexes = append(indexes, index)
		}
	}
	return indexes, nil
}

// searchHistory returns all disclosures of entry to the company. It reads the later entries of its container.
func (s *Source) searchHistory(entry *custody.HistoryEntry) (indexes []uint64, _ error) {
	container, _, err := s.GetContainer(entry.Operation.Container)
	if err != nil {
		return nil, err
	}
	search, headIndex := &s.historySearch, container.LastIndex
	if entry.Output.IsExcessRemark {
		search, headIndex = &s.excessRemarkSearch, container.ExcessRemarkIndex
	}
	disclosures, err := search.ListDisclosures(s.ReadEntry, container.Number, headIndex, entry.Index)
	for _, disclosure := range disclosures {
		if disclosure.Recipient == s.opener.Company {
			indexes = append(indexes, disclosure.Index)
		}
	}
	return indexes, err
}
