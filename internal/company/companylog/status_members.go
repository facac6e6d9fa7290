package companylog

import "slices"

// HasMember reports whether the node called name is among the Members.
func (s Status) HasMember(name string) bool {
	return slices.ContainsFunc(s.Members, func(member MemberStatus) bool { return member.Name == name })
}
