package consortium

import "strings"

// From RuleVersion4 on, a standing agreement to receive can name a group of members instead of a company.
const (
	// AllMembers is the group of all active members, including later ones.
	AllMembers = "*"
	// RoleGroupPrefix, followed by a role, is the group of the members that have the role at the time of a handoff.
	RoleGroupPrefix = "role:"
	// maxGroupBytes is the limit of a company name, whose field holds the group in a transaction.
	maxGroupBytes = 32
)

// IsGroup reports whether name is AllMembers or the valid group of a role.
func IsGroup(name string) bool {
	role, isRole := strings.CutPrefix(name, RoleGroupPrefix)
	return name == AllMembers || isRole && len(name) <= maxGroupBytes && namePattern.MatchString(role)
}
