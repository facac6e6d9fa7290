package governance

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
)

func TestPrivilegesMustMatchEachGranteeExactly(t *testing.T) {
	grantees := []consortium.Member{
		{Name: "customs1", Roles: []string{"customs", "agency"}},
		{Name: "lessor1", Roles: []string{"agency"}, Prefixes: []string{"TCNU"}, RegistrationLimit: 7},
	}
	require.NoError(t, ListPrivileges(grantees).Check(grantees))
	getValid := func() Privileges {
		return Privileges{
			Roles: []string{" Customs1 = CUSTOMS", "agency"}, Prefixes: []string{"lessor1=tcnu"},
			Limits: []string{"lessor1=registration-limit:7"},
		}
	}
	require.NoError(t, getValid().Check(grantees))

	const lessorRequest = "lessor1 asks for the roles agency and the prefixes TCNU and the limits registration-limit:7."
	for name, test := range map[string]struct {
		edit     func(*Privileges)
		expected string
	}{
		"a missing role":    {func(p *Privileges) { p.Roles = p.Roles[1:] }, "customs1 asks for the roles customs,agency."},
		"a role for all":    {func(p *Privileges) { p.Roles[0] = "customs" }, lessorRequest},
		"another's prefix":  {func(p *Privileges) { p.Prefixes[0] = "customs1=TCNU" }, lessorRequest},
		"a shorter prefix":  {func(p *Privileges) { p.Prefixes[0] = "lessor1=TCN" }, lessorRequest},
		"a missing limit":   {func(p *Privileges) { p.Limits = nil }, lessorRequest},
		"another limit":     {func(p *Privileges) { p.Limits[0] = "lessor1=quota:7" }, lessorRequest},
		"a misspelled name": {func(p *Privileges) { p.Roles[0] = "custom1=customs" }, `roles has "custom1=customs"`},
	} {
		named := getValid()
		test.edit(&named)
		require.ErrorContains(t, named.Check(grantees), test.expected, name)
	}
	require.ErrorContains(t, Privileges{Roles: []string{"customs"}}.Check(nil), "which the change does not grant")
}

func TestErrorOfPrivilegesIsBounded(t *testing.T) {
	grantees := make([]consortium.Member, 1200)
	for index := range grantees {
		grantees[index] = consortium.Member{Name: fmt.Sprint("trucker", index), Roles: []string{"haulier"}}
	}
	require.NoError(t, Privileges{Roles: []string{"haulier"}}.Check(grantees))
	require.ErrorContains(t, Privileges{}.Check(grantees), "trucker19 asks for the roles haulier; 1180 more companies")
}

func TestGranteesIncludeEveryAdditionAndEachUpdateOfRolesOrPrefixes(t *testing.T) {
	roles, prefixes, quota := []string{"customs"}, []string{"TCNU"}, 5
	change := Change{
		Add:             []consortium.Member{{Name: "voter", Roles: roles}},
		AddNonVoting:    []consortium.Member{{Name: "observer", Prefixes: prefixes}},
		AddParticipants: []consortium.Member{{Name: "participant", Quota: quota}},
		Update: []Update{
			{Name: "port1", Roles: &roles, Addresses: []string{"port1:7403"}}, {Name: "port2", Prefixes: &prefixes},
			{Name: "port3", Roles: &[]string{}, Quota: &quota},
		},
	}
	require.Equal(t, Privileges{
		Roles: []string{"voter=customs", "port1=customs"}, Prefixes: []string{"observer=TCNU", "port2=TCNU"},
		Limits: []string{"participant=quota:5"},
	}, ListPrivileges(change.ListGrantees()))
}
