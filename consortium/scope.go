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

// GetIDLimit returns the highest ID of a row plus 1, or 0 for the empty table.
func (p *Participants) GetIDLimit() int { return len(p.getRows()) }
