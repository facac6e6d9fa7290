package token

import (
	"iter"
	"slices"
)

// membership holds the grants of a JWT's groups, and the level of its call.
type membership struct {
	grants []Grant
	level  Level
}

// Authorize returns nil if check accepts g, or another grant that the groups of its JWT give for the call.
func (g *Grant) Authorize(check func(*Grant) error) error {
	err := check(g)
	if err == nil || g.groups.grants == nil {
		return err
	}
	for alternative := range g.groups.listAlternatives() {
		if check(&alternative) == nil {
			return nil
		}
	}
	return err
}

// listAlternatives yields each group with the call's level, alone and with those that share one list of its scope.
// A further group therefore removes no alternative, and narrows none.
func (m membership) listAlternatives() iter.Seq[Grant] {
	return func(yield func(Grant) bool) {
		for _, grant := range m.grants {
			combineWith := func(isSimilar func(Grant) bool) Grant {
				similar := []Grant{grant}
				for _, other := range m.grants {
					if other.Level >= m.level && isSimilar(other) {
						similar = append(similar, other)
					}
				}
				return combineGrants(similar, m.level)
			}
			if grant.Level >= m.level && (!yield(grant) ||
				!yield(combineWith(func(other Grant) bool { return isSameSet(grant.Operations, other.Operations) })) ||
				!yield(combineWith(func(other Grant) bool { return isSameSet(grant.Prefixes, other.Prefixes) }))) {
				return
			}
		}
	}
}

// IsAdmin reports whether the credential, or one of its groups, has LevelAdmin.
func (g *Grant) IsAdmin() bool {
	isAdmin := func(grant Grant) bool { return grant.Level == LevelAdmin }
	return isAdmin(*g) || slices.ContainsFunc(g.groups.grants, isAdmin)
}

// ListAllowedOperations returns the operations of g and of its JWT's groups with the call's level. It returns nil if
// one of them has no list.
func (g *Grant) ListAllowedOperations() []string {
	operations := g.Operations
	for _, grant := range g.groups.grants {
		if grant.Level >= g.groups.level {
			operations = slices.Compact(slices.Sorted(slices.Values(mergeLimits(operations, grant.Operations))))
		}
	}
	return operations
}

// selectGrant returns the grant of a JWT with grants for a call that needs level.
func selectGrant(grants []Grant, level Level) Grant {
	selected := combineGrants(grants, level)
	if len(grants) > 1 {
		selected.groups = membership{grants, level}
	}
	return selected
}

// combineGrants returns the widest Grant with level that allows nothing beyond grants. Two scopes are combined only if
// they differ in one list, because an operation of one must not apply to a prefix of the other.
func combineGrants(grants []Grant, level Level) Grant {
	best := grants[0]
	for _, next := range grants[1:] {
		switch {
		case min(next.Level, level) != min(best.Level, level):
			if next.Level > best.Level {
				best = next
			}
		case !next.IsScoped():
			if best.IsScoped() || next.Level > best.Level {
				best = next
			}
		case best.IsScoped() && isSameSet(best.Operations, next.Operations) && !best.isEqual(next.Scope):
			best.Level, best.Prefixes = min(best.Level, next.Level), mergeLimits(best.Prefixes, next.Prefixes)
		case best.isEqual(next.Scope):
			best.Level = max(best.Level, next.Level)
		case best.IsScoped() && isSameSet(best.Prefixes, next.Prefixes):
			best.Level, best.Operations = min(best.Level, next.Level), mergeLimits(best.Operations, next.Operations)
		}
	}
	return best
}

// mergeLimits returns the union of two lists of a Scope.
func mergeLimits(left, right []string) []string {
	if len(left) == 0 || len(right) == 0 {
		return nil
	}
	return slices.Concat(left, right)
}
