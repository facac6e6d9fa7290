package custodyquery

import (
	"slices"

	"github.com/nerova-freight/ledger/contract/custody"
)

// A feed selects each upsert by the owner at the time of the read. A copy that lags can thus have a row if its company
// has owned the container at any time from that row's entry until the present.

// isFormerOwner reports whether a copy of the containers of company can have a row that entry deletes.
func (s *Source) isFormerOwner(
	company string, container *custody.Container, entry *custody.HistoryEntry, cache *SummaryCache,
) (bool, error) {
	subjectIndex, isAnnulment := entry.Output.Reference, entry.Output.Action == custody.ActionAnnulled
	if isAnnulment {
		subjectIndex = entry.Index
	}
	if wasOperator, err := s.wasReplacedAsOperator(company, container.Number, entry); err != nil || wasOperator {
		return err == nil, err
	}
	registrations, isComplete, err := s.listRegistrationsSince(container, subjectIndex, isAnnulment, cache)
	if err != nil || !isComplete {
		return err == nil, err // The deletion of a missing row changes no copy.
	}
	if slices.ContainsFunc(registrations, func(listed registration) bool { return listed.company == company }) {
		return true, nil
	}
	if len(registrations) == 0 {
		if registrant, err := s.FindRegistrant(s.state, container); err != nil || registrant == company {
			return err == nil, err
		}
	} else if isAnnulment {
		subjectIndex = registrations[len(registrations)-1].index
	}
	hasLostPrefix, isKnown, err := s.hasLostPrefixAsParticipant(company, container.Number, subjectIndex, cache)
	if err != nil || hasLostPrefix {
		return err == nil, err
	}
	progress := s.Query.GetProgress()
	firstEpoch := progress.GetEpoch(subjectIndex)
	if !isKnown {
		isReserved, err := s.prefixes.isReservedSince(s.Query.GetEpochConfig, progress.Keyring.Config, container.Number,
			firstEpoch, subjectIndex)
		return err == nil && !isReserved, err
	}
	return s.prefixes.hadPrefix(s.Query.GetEpochConfig, company, container.Number, firstEpoch,
		progress.Keyring.Config.Epoch)
}

// maxOperatorChangeCount limits the changes of the operator that are read for one deletion.
const maxOperatorChangeCount = 16

// wasReplacedAsOperator reports whether company has been the operator of container number since the subject of the
// deleting entry, and has been replaced. It is true if there are too many changes to tell.
func (s *Source) wasReplacedAsOperator(
	company, number string, entry *custody.HistoryEntry,
) (wasReplaced bool, _ error) {
	changeCount := 0
	// The reference of an annulment is 0.
	_, err := s.FindOperatorAt(s.state, number, entry.Output.Reference, func(replaced string) bool {
		changeCount++
		wasReplaced = replaced == company || changeCount == maxOperatorChangeCount
		return !wasReplaced
	})
	return wasReplaced, err
}
