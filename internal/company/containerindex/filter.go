package containerindex

import (
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/nerova-freight/ledger/contract/custody"
)

// Filter selects containers. The zero value selects all that have a holder.
type Filter struct {
	custody.Filter
	Owner string
	State custody.LocationState
	// Location, Facility, Vessel and Voyage are the labels of the latest move. Case and outer spaces are ignored.
	Location, Facility, Vessel, Voyage string
	// HeldBefore, unless 0, selects the containers whose custody.Summary.HeldSince is earlier.
	HeldBefore int64
	// InYardBefore, unless 0, selects those that have a custody.Summary.InYardSince, and an earlier one.
	InYardBefore int64
}

// HasTimeLimit reports whether HeldBefore or InYardBefore is set.
func (f *Filter) HasTimeLimit() bool { return f.HeldBefore != 0 || f.InYardBefore != 0 }

// excludes applies State and the time limits.
func (f *Filter) excludes(state custody.LocationState, times startTimes) bool {
	return (f.State != 0 && f.State != state) || (f.HeldBefore != 0 && times.heldSince >= f.HeldBefore) ||
		(f.InYardBefore != 0 && (state != custody.LocationInYard || times.inYardSince >= f.InYardBefore))
}

// Row is one container of a list.
type Row struct {
	Container custody.Container
	Owner     string
	// Summary has only an Access, and no Holder, if the history is too long or unavailable.
	Summary custody.Summary
}

const labelCount = 4

// labels holds a location, a facility, a vessel and a voyage in the form in which they are compared.
type labels [labelCount]string

// labelHashes has 0 for each empty label.
type labelHashes [labelCount]uint32

func newLabels(location, facility, vessel, voyage string) labels {
	if number, isNumber := custody.ParseIMONumber(strings.TrimSpace(vessel)); isNumber {
		vessel = number
	}
	normalized := labels{location, facility, vessel, voyage}
	for index, label := range normalized {
		normalized[index] = strings.ToUpper(strings.TrimSpace(label))
	}
	return normalized
}

func getMoveLabels(move *custody.MoveDetails) labels {
	return newLabels(move.Location, move.Facility, move.Vessel, move.Voyage)
}

func (l *labels) computeHashes() (hashes labelHashes) {
	for index, label := range l {
		if label != "" {
			hashes[index] = max(1, uint32(xxhash.Sum64String(label)>>index))
		}
	}
	return hashes
}

// containsLabels reports whether actual has each element of selected that is not zero.
func containsLabels[Label comparable](actual, selected []Label) bool {
	var zero Label
	for index, label := range selected {
		if label != zero && label != actual[index] {
			return false
		}
	}
	return true
}

// verdict is the result of a filter for one container.
type verdict uint8

const (
	verdictExcluded verdict = iota
	verdictSelected
	// verdictUnreadable means that the result depends on values which the company cannot read.
	verdictUnreadable
)

// matcher is a Filter with its labels.
type matcher struct {
	*Filter
	labels    labels
	hasLabels bool
}

func newMatcher(filter *Filter) *matcher {
	selected := newLabels(filter.Location, filter.Facility, filter.Vessel, filter.Voyage)
	return &matcher{filter, selected, selected != labels{}}
}

func (m *matcher) needsSummary() bool { return m.hasLabels || m.State != 0 || m.HasTimeLimit() }

func matchesCompany(selected, actual string) bool { return selected == "" || selected == actual }

// matchSummary applies the filters other than the holder and the owner.
func (m *matcher) matchSummary(summary *custody.Summary) verdict {
	switch {
	case summary.Holder == "" && m.needsSummary():
		return verdictUnreadable
	case m.excludes(summary.GetLocationState(), getStartTimes(summary)):
		return verdictExcluded
	case !m.hasLabels:
		return verdictSelected
	case !summary.Access.IsReadable():
		return verdictUnreadable
	}
	if actual := getMoveLabels(&summary.MoveDetails); containsLabels(actual[:], m.labels[:]) {
		return verdictSelected
	}
	return verdictExcluded
}
