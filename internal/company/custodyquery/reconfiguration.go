package custodyquery

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/contract/governance"
	"github.com/nerova-freight/ledger/ledger"
)

// ActionConfigured is the action of the changes that a Reconfiguration makes.
const ActionConfigured = "configured"

// maxReconfiguredCount limits the containers that one call of VisitReconfiguredContainers examines.
const maxReconfiguredCount = 20_000

// Reconfiguration is an entry by which governance changes the owners, the times or the rules of containers.
type Reconfiguration struct {
	index uint64
	// previousOwners is like governance.Output.PreviousPrefixOwners.
	previousOwners map[string]string
	correctsTime   bool
	// repeatsSummaries marks the start of rule version 5. From then on no node runs release 0.4.0, which derived other
	// summaries from the same entries, so each copy gets all of them again.
	repeatsSummaries bool
}

// FindReconfiguration returns nil unless the shared entry at index is a Reconfiguration whose action filter selects.
func (s *Source) FindReconfiguration(
	index uint64, entry *ledger.Entry, filter *ChangeFilter,
) (*Reconfiguration, error) {
	switch {
	case !filter.matchesAction(ActionConfigured):
	case entry.Kind == ledger.KindConfiguration && index > 0:
		previous, previousErr := s.GetConfig(index - 1)
		next, err := consortium.ParseConfig(entry.Config)
		if err = cmp.Or(previousErr, err); err != nil {
			return nil, err
		}
		owners := custody.ListChangedPrefixes(custody.ListPrefixOwners(previous.WithParticipants(nil)),
			custody.ListPrefixOwners(next))
		return &Reconfiguration{
			index: index, previousOwners: owners, correctsTime: len(next.TimeCorrections) > len(previous.TimeCorrections),
			repeatsSummaries: next.HasRuleVersion(consortium.RuleVersion5) && !previous.HasRuleVersion(consortium.RuleVersion5),
		}, nil
	case entry.Transaction.Contract == governance.Name && entry.Outcome.IsCommitted():
		if output, err := governance.DecodeOutput(entry.Outcome.Output); len(output.PreviousPrefixOwners) > 0 {
			return &Reconfiguration{index: index, previousOwners: output.PreviousPrefixOwners}, err
		}
	}
	return nil, nil
}

// VisitReconfiguredContainers examines the containers after the number after that reconfiguration can have changed. It
// calls visit for each, with a nil change unless filter selects one, until visit returns false.
func (s *Source) VisitReconfiguredContainers(
	reconfiguration *Reconfiguration, filter *ChangeFilter, after string, visit func(number string, change *Change) bool,
) (isComplete bool, err error) {
	prefixes, examinedCount := slices.Sorted(maps.Keys(reconfiguration.previousOwners)), 0
	if reconfiguration.correctsTime || reconfiguration.repeatsSummaries {
		prefixes = []string{""}
	}
	isComplete = true
	for _, prefix := range prefixes {
		if filter.Container != "" && !strings.HasPrefix(filter.Container, prefix) {
			continue
		}
		examine := func(number string) bool {
			var change *Change
			change, err = s.findReconfiguredRow(reconfiguration, filter, number)
			after, examinedCount = number, examinedCount+1
			isComplete = err == nil && visit(number, change) && examinedCount < maxReconfiguredCount &&
				!s.HasReachedScanLimit()
			return isComplete
		}
		scanErr := custody.VisitNumbers(s.Query.GetScan(custody.Name), cmp.Or(filter.Container, prefix), after, examine)
		if scanErr != nil || !isComplete {
			return false, cmp.Or(scanErr, err)
		}
	}
	return true, nil
}

// findReconfiguredRow returns nil unless reconfiguration has changed the container number, and filter selects that.
func (s *Source) findReconfiguredRow(
	reconfiguration *Reconfiguration, filter *ChangeFilter, number string,
) (*Change, error) {
	container, _, err := s.GetContainer(number)
	if err != nil || cmp.Or(filter.Container, number) != number {
		return nil, err
	}
	registrant, registrantErr := s.FindRegistrant(s.state, &container)
	owner, previousOwner := cmp.Or(custody.GetOperator(s.state, s.Clock.Config, &container), registrant), registrant
	for prefix, company := range reconfiguration.previousOwners {
		if company != "" && strings.HasPrefix(number, prefix) {
			previousOwner = company
		}
	}
	_, isPreviousUnknown := reconfiguration.previousOwners[""]
	// No prefix changes the owner of a container that has an operator.
	operator, err := s.FindOperatorAt(s.state, number, reconfiguration.index, nil)
	if errors.Is(err, custody.ErrHistoryTooLong) {
		err = nil // A repeated upsert changes no copy.
	}
	previousOwner, err = cmp.Or(operator, previousOwner), cmp.Or(registrantErr, err)
	isChanged := (operator == "" && (owner != previousOwner || isPreviousUnknown)) || reconfiguration.repeatsSummaries
	isOwned := slices.Contains([]string{"", owner, previousOwner}, filter.Owner) || isPreviousUnknown
	if err != nil || !isOwned || (!isChanged && !reconfiguration.correctsTime) {
		return nil, err
	}
	lastIndex, err := s.FindLastIndexBefore(&container, reconfiguration.index)
	if err != nil || lastIndex == 0 {
		return nil, err
	}
	last, err := s.GetEntry(number, lastIndex)
	if holder := last.Output.Holder; err != nil || holder == "" || cmp.Or(filter.Party, holder) != holder {
		return nil, err
	}
	summary, err := s.readFinalSummary(number, lastIndex)
	if err != nil || (!isChanged && !summary.DependsOnClock) {
		return nil, err
	}
	return &Change{Table: TableContainers, Summary: &summary, Holder: last.Output.Holder, Owner: owner}, nil
}
