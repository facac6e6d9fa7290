package consortium

import "fmt"

// Scope says which part of the shared chain a participant receives.
type Scope string

const (
	// ScopeFull is the whole chain. A row stores it as the empty Scope.
	ScopeFull Scope = "full"
	// ScopeView is the entries that concern the participant, and the public ones. It needs RuleVersion6.
	ScopeView Scope = "view"
)

// Validate returns an error unless s is one of the constants.
func (s Scope) Validate() error {
	if s != ScopeFull && s != ScopeView {
		return fmt.Errorf("scope is %+.40q, expected %s or %s", string(s), ScopeFull, ScopeView)
	}
	return nil
}

// HasViewScope reports whether the row, which may be nil, has ScopeView. A removed participant keeps its scope.
func (p *Participant) HasViewScope() bool { return p != nil && p.Scope == ScopeView }

// IsViewMember reports whether the row, which may be nil, is active and has ScopeView.
func (p *Participant) IsViewMember() bool { return p.HasViewScope() && p.IsActive() }

// HasViewRows reports whether any row has ScopeView. Only then do the voters keep view logs.
func (p *Participants) HasViewRows() bool { return p != nil && p.hasViewRows }

// NewViewScopeError explains why a node of the company called name gets no entries.
func NewViewScopeError(name string) error {
	return fmt.Errorf(`%s has the scope view, and this release runs only nodes with the scope full; the voters can run `+
		`"nerova governance set %s --scope full"`, name, name)
}

// DefaultInspectQuota is the number of containers outside its view that a member may inspect in a day.
const DefaultInspectQuota = 1000

// GetInspectQuota returns Participant.InspectQuota of the company called name, or else DefaultInspectQuota.
func (c *Config) GetInspectQuota(name string) int {
	if row := c.GetParticipant(name); row != nil && row.InspectQuota > 0 {
		return row.InspectQuota
	}
	return DefaultInspectQuota
}
