package preparation

import (
	"fmt"
	"log/slog"
	"maps"
	"slices"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/company/custodyquery"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/internal/contract/groupkey"
	"github.com/nerova-freight/ledger/internal/platform/timing"
)

// A removed company cannot send its pending disclosures. The leader of each other reader of such an entry sends the key
// instead.

// runOrphanedDisclosures sends those disclosures while this node leads, until Lifetime ends.
func (p *Preparer) runOrphanedDisclosures(logger *slog.Logger) {
	// checkedConfig is the last configuration whose removed companies are all checked.
	var checkedConfig *consortium.Config
	// checkedVersions holds the rule version under which each was checked, since a later one can accept more.
	checkedVersions := map[string]int{}
	for timing.Sleep(p.Lifetime, retryInterval) {
		config := p.Service.GetProgress().Keyring.Config
		if config == checkedConfig {
			continue
		}
		// A company can return, and be removed again.
		removedNames := config.ListRemovedNames()
		maps.DeleteFunc(checkedVersions, func(name string, _ int) bool { return !slices.Contains(removedNames, name) })
		if !p.maySendDisclosures() || config.GetAnyMember(p.Opener.Company) == nil {
			continue
		}
		checkedConfig = config
		for _, sender := range removedNames {
			if checkedVersions[sender] == config.Version {
				continue
			}
			if err := p.sendOrphanedDisclosures(sender, logger); err != nil {
				logger.Debug("the disclosures of a removed company are delayed", "sender", sender, "error", err)
				checkedConfig = nil
			} else {
				checkedVersions[sender] = config.Version
			}
		}
		if checkedConfig == nil {
			timing.Sleep(p.Lifetime, disclosureRetryInterval)
		}
	}
}

// sendOrphanedDisclosures sends each pending disclosure of the removed sender for which the company has the key.
func (p *Preparer) sendOrphanedDisclosures(sender string, logger *slog.Logger) (lastFailure error) {
	encode := func(source *custodyquery.Source, pending custody.PendingDisclosure) ([]byte, error) {
		payload, err := p.encodeOrphanedDisclosure(source, pending)
		if err != nil {
			lastFailure = err
		}
		return payload, err
	}
	var window requestWindow
	for cursor := ""; ; {
		var pending []custody.PendingDisclosure
		err := p.Service.Query(p.Lifetime, service.Consistency{}, func(query *replica.Query) (err error) {
			if custody.GetLastQueuedDisclosure(query.GetState(custody.Name), sender) != 0 {
				scan := query.GetScan(custody.Name)
				pending, cursor, err = custody.ListPendingDisclosures(scan, sender, cursor, maxDisclosureCount)
			}
			return err
		})
		if err == nil && len(pending) > 0 {
			err = p.sendDisclosures(pending, encode, &window, logger)
		}
		if err == nil {
			err = window.waitForRequests(p.Lifetime, 0)
		}
		if err != nil {
			return err
		}
		if len(pending) == 0 {
			return lastFailure
		}
	}
}

// encodeOrphanedDisclosure returns nil unless the company is in the grant of the entry of pending, and has not sent
// its key to the recipient. Another reader's key does not count, because only the recipient can check it.
func (p *Preparer) encodeOrphanedDisclosure(
	source *custodyquery.Source, pending custody.PendingDisclosure,
) ([]byte, error) {
	keyring := source.Query.GetProgress().Keyring
	recipient, err := source.FindRecipient(pending)
	if err != nil || keyring.Config.GetAnyMember(recipient) == nil {
		return nil, err
	}
	entry, err := source.GetEntry(pending.Container, pending.Index)
	if err != nil {
		return nil, err
	}
	key, err := source.OpenDetails(&entry)
	readers := entry.Operation.Readers
	if err == nil && entry.Access == custody.AccessUnavailable && len(readers) == 0 {
		err = fmt.Errorf("%w: the grant of entry %d cannot be read at present", service.ErrUnavailable, entry.Index)
	}
	if key == nil || entry.DisclosedBy != 0 || slices.Contains(readers, recipient) {
		return nil, err
	}
	receivedKeys := custody.ReceivedKeyReader{State: source.Query.GetState(custody.Name), Recipient: recipient}
	received, err := receivedKeys.ListKeys(pending.Container, pending.Index)
	isOwn := func(sent custody.ReceivedKey) bool { return sent.Discloser == p.Opener.Company }
	if err != nil || slices.ContainsFunc(received, isOwn) {
		return nil, err
	}
	wrapped, err := groupkey.WrapEntryKey(keyring, p.Opener.Company, recipient, pending.Index, key)
	if err != nil {
		return nil, err
	}
	operation := custody.Operation{
		Kind: custody.KindDisclose, Container: pending.Container, Company: recipient,
		DisclosedKeys: []custody.DisclosedKey{wrapped},
		ReaderRole:    pending.Role, RemovedSenderID: keyring.Config.GetMemberID(entry.Origin),
	}
	operation.SetDefaultReference(keyring.Config, pending.Index)
	return operation.Encode()
}
