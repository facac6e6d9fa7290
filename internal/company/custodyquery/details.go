package custodyquery

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/contract/groupkey"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/ledger"
)

// maxDisclosureWait is the age of an entry up to which a client's read waits for its disclosure to the operator.
const maxDisclosureWait = 3 * time.Second

func (s *Source) resetReceivedKeys() {
	s.receivedKeys = custody.ReceivedKeyReader{State: s.state, Recipient: s.receivedKeys.Recipient}
}

// GetKeyDigest is groupkey.Opener.GetKeyDigest.
func (s *Source) GetKeyDigest() ledger.Hash { return s.opener.GetKeyDigest() }

// RequireGrants makes the failed read of a distant grant fail the query. A feed needs that, because its cursor never
// returns to an entry. A grant from before the company's snapshot is exempt, since none of those names the company.
func (s *Source) RequireGrants() {
	s.isRetried = func(err error) bool { return !errors.Is(err, chain.ErrPrefixUnavailable) }
}

func (s *Source) getChain() groupkey.Chain {
	return groupkey.Chain{
		ReadEntry: s.ReadEntry, IsLocal: s.Query.IsSharedEntryLocal, IsRetried: s.isRetried,
		CountArchiveRead: func() { s.scannedBytes += archiveReadBytes },
	}
}

// OpenDetails decrypts the details of entry, which has an envelope, with its group key or a disclosed key. It sets
// entry.Access, and returns the entry's key if that is custody.AccessDecrypted.
func (s *Source) OpenDetails(entry *custody.HistoryEntry) (*custody.EntryKey, error) {
	key, err := s.opener.Open(s.getChain(), entry)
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
	if err != nil || entry.Access != custody.AccessConfidential {
		return key, err
	}
	if !entry.Operation.Kind.IsDisclosedAfterCommit() {
		return s.openAsOperator(entry)
	}
	isHolder := cmp.Or(entry.Output.Holder, entry.Output.Counterparty) == s.opener.Company
	if !isHolder && !entry.Operation.DisclosesToInvolved {
		return nil, nil
	}
	config, err := s.GetConfig(entry.Index)
	if err != nil || !config.HasRuleVersion(consortium.RuleVersion4) {
		return nil, err
	}
	if isPending, err := s.isDisclosurePending(entry); isPending || err != nil {
		entry.Access = s.getPendingAccess(entry)
		return nil, err
	}
	// The disclosure can have completed since receivedKeys was read. It has no key if its recipient was no member then.
	s.resetReceivedKeys()
	if isHolder {
		entry.Access = custody.AccessUndecryptable
	}
	return s.openWithReceivedKeys(entry)
}

// openAsOperator is OpenDetails for an entry whose key the company can only get by a pending disclosure, as the
// operator. A client's read waits for a recent one, so that it sees the entry once, with its details.
func (s *Source) openAsOperator(entry *custody.HistoryEntry) (*custody.EntryKey, error) {
	config, number := s.Clock.Config, entry.Operation.Container
	if !entry.Operation.DisclosesToInvolved ||
		(custody.FindPrefixOwner(config, number) != s.opener.Company && !custody.HasHadOperator(s.state, config, number)) {
		return nil, nil
	}
	for deadline := s.getDisclosureDeadline(entry); ; {
		size := s.Query.GetProgress().Applied.Size
		isPending, err := s.isDisclosurePending(entry)
		if err == nil && !isPending {
			s.resetReceivedKeys()
			return s.openWithReceivedKeys(entry)
		}
		if err != nil || !time.Now().Before(deadline) || !s.Query.WaitForSharedSize(size+1, deadline) {
			entry.Access = s.getPendingAccess(entry)
			return nil, err
		}
	}
}

// getPendingAccess returns the access to entry while its disclosure is pending. That is final once no member is left
// that has the key.
func (s *Source) getPendingAccess(entry *custody.HistoryEntry) custody.Access {
	isMember := func(name string) bool { return s.Clock.Config.GetAnyMember(name) != nil }
	if isMember(entry.Origin) || slices.ContainsFunc(entry.Operation.Readers, isMember) {
		return custody.AccessUnavailable
	}
	return custody.AccessUndecryptable
}

// getDisclosureDeadline returns when a client's read stops waiting for the disclosure of entry.
func (s *Source) getDisclosureDeadline(entry *custody.HistoryEntry) time.Time {
	// Clock.Time can be the shared time, which stands still while the consortium is idle.
	age := time.Duration(max(s.Clock.Time, s.viewStartTime.UnixMilli(), entry.Time)-entry.Time) * time.Millisecond
	return s.viewStartTime.Add(maxDisclosureWait - age)
}

// isDisclosurePending reports whether the sender of entry has yet to disclose it to the company.
func (s *Source) isDisclosurePending(entry *custody.HistoryEntry) (bool, error) {
	queued, err := custody.LoadPendingDisclosures(s.state, entry)
	for _, pending := range queued {
		if recipient, err := s.FindRecipient(pending); err != nil || recipient == s.opener.Company {
			return err == nil, err
		}
	}
	return false, err
}

// FindRecipient returns the recipient of pending, or "" if it has none.
func (s *Source) FindRecipient(pending custody.PendingDisclosure) (string, error) {
	if pending.Recipient != "" {
		return pending.Recipient, nil
	}
	container, _, err := s.GetContainer(pending.Container)
	if err != nil {
		return "", err
	}
	holderChange, err := s.FindHolderChange(&container, pending.Index)
	giver, _ := holderChange.GetParties()
	return giver, err
}

func (s *Source) openWithReceivedKeys(entry *custody.HistoryEntry) (*custody.EntryKey, error) {
	received, err := s.listReceivedKeys(entry)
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
		stored, isAvailable, err := s.opener.ReadEarlierEntry(s.getChain(), disclosure, key.Index)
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
