package custodyquery

import (
	"slices"
	"strings"

	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/contract/governance"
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
	if hasLostPrefix, err := s.hasLostPrefixAsParticipant(company, container.Number, subjectIndex); err != nil ||
		hasLostPrefix {
		return err == nil, err
	}
	progress := s.Query.GetProgress()
	return s.prefixes.hadPrefix(s.Query.GetEpochConfig, company, container.Number,
		progress.GetEpoch(subjectIndex), progress.Keyring.Config.Epoch)
}

// hasLostPrefixAsParticipant reports whether the last change of the participant row of company follows startIndex, and
// has taken the prefix of number from it. No epoch's configuration has those prefixes.
func (s *Source) hasLostPrefixAsParticipant(company, number string, startIndex uint64) (bool, error) {
	row := s.Clock.Config.Participants.Find(company)
	if row == nil || row.Version <= startIndex {
		return false, nil
	}
	stored, err := s.ReadEntry(row.Version)
	if err != nil || stored.Transaction.Contract != governance.Name {
		return false, err
	}
	output, err := governance.DecodeOutput(stored.Outcome.Output)
	for prefix, owner := range output.PreviousPrefixOwners {
		if prefix == "" || (owner == company && strings.HasPrefix(number, prefix)) {
			return true, nil
		}
	}
	return false, err
}
