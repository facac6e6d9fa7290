package governance

import (
	"fmt"
	"slices"
	"strings"

	"github.com/nerova-freight/ledger/consortium"
)

// maxListedMismatchCount limits the companies that the error of Privileges.Check describes.
const maxListedMismatchCount = 20

// Privileges is what an approver states that it grants. An applicant writes its own member file, so nothing in that
// file may take effect unless the approver repeats it here. Each element is COMPANY=VALUE, or VALUE for every company
// of the change. The node of the approver checks it, and it is no part of a transaction.
type Privileges struct {
	Roles, Prefixes []string
	// Limits has the values quota:N, byte-quota:N and registration-limit:N.
	Limits []string
}

// privilegeKind describes one field of Privileges.
type privilegeKind struct {
	name       string
	getField   func(*Privileges) *[]string
	listValues func(*consortium.Member) []string
	normalize  func(string) string
}

var privilegeKinds = []privilegeKind{
	{
		"roles", func(p *Privileges) *[]string { return &p.Roles },
		func(m *consortium.Member) []string { return m.Roles }, strings.ToLower,
	},
	{
		"prefixes", func(p *Privileges) *[]string { return &p.Prefixes },
		func(m *consortium.Member) []string { return m.Prefixes }, strings.ToUpper,
	},
	{"limits", func(p *Privileges) *[]string { return &p.Limits }, listLimits, strings.ToLower},
}

func listLimits(member *consortium.Member) (limits []string) {
	for index, value := range []int{member.Quota, member.ByteQuota, member.RegistrationLimit} {
		if value != 0 {
			limits = append(limits, fmt.Sprintf("%s:%d", []string{"quota", "byte-quota", "registration-limit"}[index], value))
		}
	}
	return limits
}

// ListAddedMembers returns the companies that the change adds, with or without a vote.
func (c *Change) ListAddedMembers() []consortium.Member {
	return slices.Concat(c.Add, c.AddNonVoting, c.AddParticipants)
}

// ListGrantees returns ListAddedMembers, and the name, roles and prefixes of each update that sets a role or prefix.
func (c *Change) ListGrantees() []consortium.Member {
	grantees := c.ListAddedMembers()
	for _, update := range c.Update {
		grantee := consortium.Member{Name: update.Name}
		if update.Roles != nil {
			grantee.Roles = *update.Roles
		}
		if update.Prefixes != nil {
			grantee.Prefixes = *update.Prefixes
		}
		if len(grantee.Roles)+len(grantee.Prefixes) > 0 {
			grantees = append(grantees, grantee)
		}
	}
	return grantees
}

// ListPrivileges returns the Privileges that match grantees.
func ListPrivileges(grantees []consortium.Member) (privileges Privileges) {
	for _, kind := range privilegeKinds {
		field := kind.getField(&privileges)
		for index := range grantees {
			for _, value := range kind.listValues(&grantees[index]) {
				*field = append(*field, grantees[index].Name+"="+value)
			}
		}
	}
	return privileges
}

// DescribePrivileges returns a text such as "the roles customs,terminal and the prefixes TCNU".
func DescribePrivileges(grantee *consortium.Member) string {
	var parts []string
	for _, kind := range privilegeKinds {
		if values := kind.listValues(grantee); len(values) > 0 {
			parts = append(parts, fmt.Sprintf("the %s %s", kind.name, strings.Join(values, ",")))
		}
	}
	if len(parts) == 0 {
		return "no role, prefix or limit"
	}
	return strings.Join(parts, " and ")
}

// Check returns an error unless p names exactly the roles, prefixes and limits of each of grantees.
func (p Privileges) Check(grantees []consortium.Member) error {
	isMismatched := make([]bool, len(grantees))
	for _, kind := range privilegeKinds {
		valuesByCompany, err := kind.groupValues(*kind.getField(&p), grantees)
		if err != nil {
			return err
		}
		for index := range grantees {
			named := slices.Concat(valuesByCompany[""], valuesByCompany[grantees[index].Name])
			if !slices.Equal(sortDistinct(named), sortDistinct(kind.listValues(&grantees[index]))) {
				isMismatched[index] = true
			}
		}
	}
	var descriptions []string
	for index := range grantees {
		if isMismatched[index] {
			descriptions = append(descriptions, grantees[index].Name+" asks for "+DescribePrivileges(&grantees[index]))
		}
	}
	if len(descriptions) == 0 {
		return nil
	}
	if omittedCount := len(descriptions) - maxListedMismatchCount; omittedCount > 0 {
		descriptions = append(descriptions[:maxListedMismatchCount], fmt.Sprintf("%d more companies differ", omittedCount))
	}
	return fmt.Errorf("%s. To grant that, name exactly those values in --roles, --prefixes and --limits (the fields of "+
		"those names in the API), as COMPANY=VALUE, or as VALUE for all companies", strings.Join(descriptions, "; "))
}

// groupValues returns the values of elements by company. Those for every company have the key "".
func (k *privilegeKind) groupValues(elements []string, grantees []consortium.Member) (map[string][]string, error) {
	valuesByCompany := map[string][]string{}
	for index := range grantees {
		valuesByCompany[""], valuesByCompany[grantees[index].Name] = nil, nil
	}
	for _, element := range elements {
		company, value, hasCompany := strings.Cut(element, "=")
		if !hasCompany {
			company, value = "", element
		}
		company = strings.ToLower(strings.TrimSpace(company))
		values, isGrantee := valuesByCompany[company]
		if !isGrantee {
			return nil, fmt.Errorf("%s has %.80q, which the change does not grant", k.name, element)
		}
		valuesByCompany[company] = append(values, k.normalize(strings.TrimSpace(value)))
	}
	for company, values := range valuesByCompany {
		valuesByCompany[company] = sortDistinct(values)
	}
	return valuesByCompany, nil
}

func sortDistinct(values []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(values)))
}
