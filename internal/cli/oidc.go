package cli

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/nerova-freight/ledger/internal/config/token"
	"github.com/nerova-freight/ledger/internal/founding"
)

func newOIDCCommand(global *globalFlags) *cobra.Command {
	flags := &companyFlags{globalFlags: global}
	var template token.Entry
	var mappings []string
	add := flags.newEditCommand("add", "Give the groups of an issuer's JWTs a level and a scope", 0,
		func(company *founding.Company, _ []string) (string, error) {
			entries, names := make([]token.Entry, len(mappings)), make([]string, len(mappings))
			_, issuerName, _ := strings.Cut(template.Issuer, "://")
			for index, mapping := range mappings {
				separator := strings.LastIndexByte(mapping, '=') // The name of an LDAP group has equals signs too.
				if separator < 0 {
					return "", fmt.Errorf("--group is %q, expected GROUP=LEVEL", mapping)
				}
				entry := template
				entry.Value, entry.Level = mapping[:separator], strings.ToLower(mapping[separator+1:])
				entry.Name = entry.Value + "@" + entry.Audience + "@" + issuerName
				entries[index], names[index] = entry, entry.Name
			}
			return fmt.Sprintf("Added %s. %s", strings.Join(names, ", "), distributeTokensMessage),
				token.AddEntries(company.GetPath(founding.TokensFileName), entries...)
		})
	add.Example = "  nerova oidc add --issuer https://login.example.com --audience nerova --group gate=write"
	add.Flags().StringVar(&template.Issuer, "issuer", "", "`URL` of the issuer, exactly as in the claim iss")
	add.Flags().StringVar(&template.Audience, "audience", "", "`VALUE` that the claim aud must include")
	add.Flags().StringArrayVar(&mappings, "group", nil, "`GROUP=LEVEL`, with read, write or admin; may be repeated")
	add.Flags().StringVar(&template.Claim, "groups-claim", "groups",
		"`NAME` of the claim with the groups, such as roles or realm_access.roles")
	addScopeFlags(add, &template.Scope)
	requireFlags(add, "issuer", "audience", "group")
	command := newGroupCommand("oidc", `Accept the JWTs of an OpenID Connect issuer; "token" lists and revokes groups`, add)
	flags.register(command)
	return command
}
