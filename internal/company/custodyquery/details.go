package custodyquery

import (
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/ledger"
)

func (s *Source) resetReceivedKeys() {
	s.receivedKeys = custody.ReceivedKeyReader{State: s.state, Recipient: s.receivedKeys.Recipient}
}

// OpenDetails decrypts the details of entry, which has an envelope, with its group key or a disclosed key. It sets
// entry.Access, and returns the entry's key if that is custody.AccessDecrypted.
func (s *Source) OpenDetails(entry *custody.HistoryEntry) (*custody.EntryKey, error) {
	key, err := s.opener.Open(s.ReadEntry, entry)
	isRejected := entry.Output.Action == 0
	if key != nil || err != nil || isRejected || !s.Clock.Config.HasRuleVersion(consortium.RuleVersion4) {
		return key, err
	}
	// A read of the shared state would fail the query, although the chain stays readable.
	if s.isSharedLanePaused {
		entry.Access = custody.AccessUnavailable
		return nil, nil
	}
	key, err = s.openWithReceivedKeys(entry)
	if err != nil || entry.Access != custody.AccessConfidential || entry.Output.Holder != s.opener.Company ||
		!entry.Operation.Kind.IsDisclosedAfterCommit() {
		return key, err
	}
	config, err := s.GetConfig(entry.Index)
	if err != nil || !config.HasRuleVersion(consortium.RuleVersion4) {
		return nil, err
	}
	if _, isPending := s.state.Get(
		custody.EncodePendingDisclosureKey(entry.Origin, entry.Index, custody.RoleParty)); isPending {
		entry.Access = custody.AccessUnavailable
		return nil, nil
	}
	// The disclosure can have completed since receivedKeys was read. It has no key if its recipient was no member then.
	s.resetReceivedKeys()
	entry.Access = custody.AccessUndecryptable
	return s.openWithReceivedKeys(entry)
}

func (s *Source) openWithReceivedKeys(entry *custody.HistoryEntry) (*custody.EntryKey, error) {
	received, err := s.receivedKeys.ListKeys(entry.Operation.Container, entry.Index)
	if err != nil {
		return nil, err
	}
	return s.opener.OpenDisclosed(entry, received), nil
}

// VisitDisclosedEntries calls visit with each entry that the committed disclosure has made readable for the company.
// stored is nil if the entry is unavailable, so that the node cannot tell.
func (s *Source) VisitDisclosedEntries(
	disclosure *custody.HistoryEntry, visit func(index uint64, stored *ledger.Entry) error,
) error {
	if disclosure.Operation.Company != s.opener.Company {
		return nil
	}
	isVisited := map[uint64]bool{}
	for _, key := range disclosure.Operation.DisclosedKeys {
		if isVisited[key.Index] {
			continue
		}
		isVisited[key.Index] = true
		stored, isAvailable, err := s.opener.ReadEarlierEntry(s.ReadEntry, disclosure, key.Index)
		entry, _ := custody.DecodeHistoryEntry(key.Index, &stored) // The discloser can name any entry.
		if err == nil && entry.Access == custody.AccessConfidential {
			_, err = s.OpenDetails(&entry)
		}
		switch {
		case err != nil:
		case !isAvailable || entry.Access == custody.AccessUnavailable:
			err = visit(key.Index, nil)
		case entry.DisclosedBy == disclosure.Index:
			err = visit(key.Index, &stored)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
