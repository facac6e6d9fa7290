package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/nerova-freight/ledger/internal/config/token"
	"github.com/nerova-freight/ledger/internal/founding"
	"github.com/nerova-freight/ledger/internal/platform/timetext"
)

const distributeTokensMessage = "Copy " + founding.TokensFileName + " to every node; it takes effect within a second."

func newTokenCommand(global *globalFlags) *cobra.Command {
	flags := &companyFlags{globalFlags: global}
	command := newGroupCommand("token", "Issue, list and revoke the credentials of a company's clients",
		newTokenIssueCommand(flags), newTokenListCommand(flags),
		flags.newEditCommand("revoke NAME", "Revoke a token or client certificate", 1,
			func(company *founding.Company, arguments []string) (string, error) {
				return "Revoked. " + distributeTokensMessage, token.Revoke(company.GetPath(founding.TokensFileName), arguments[0])
			}))
	flags.register(command)
	return command
}

func newTokenIssueCommand(flags *companyFlags) *cobra.Command {
	var levelName, outputFile, expiryText string
	var isCertificate bool
	var scope token.Scope
	var command *cobra.Command
	command = flags.newEditCommand("issue NAME", "Issue a token, and write a client profile that holds it", 1,
		func(company *founding.Company, arguments []string) (string, error) {
			level, err := token.ParseLevel(levelName)
			if err != nil {
				return "", err
			}
			if _, err := os.Stat(outputFile); err == nil {
				return "", errors.New("--output " + outputFile + " already exists")
			}
			issue := company.IssueToken
			if isCertificate {
				issue = company.IssueClientCertificate
			}
			grant := token.Grant{Name: arguments[0], Level: level, Scope: scope}
			if command.Flags().Changed("expires") {
				if grant.Expiry, err = parseTokenExpiry(expiryText); err != nil {
					return "", err
				}
			}
			return fmt.Sprintf("Wrote %s. %s", outputFile, distributeTokensMessage), issue(grant, outputFile)
		})
	command.Flags().StringVar(&levelName, "level", "read", "access level: read, write, admin")
	command.Flags().StringVar(&outputFile, "output", "", "`FILE` to write the profile or certificate to")
	command.Flags().BoolVar(&isCertificate, "certificate", false,
		"write a client certificate with its key instead of a profile")
	command.Flags().StringVar(&expiryText, "expires", "",
		"expire after a `DURATION` such as 90d or 12h, or at a time such as 2030-01-31T12:00:00Z (default never)")
	addScopeFlags(command, &scope)
	requireFlags(command, "output")
	return command
}

func parseTokenExpiry(text string) (*time.Time, error) {
	expiry, err := timetext.ParseWithOffset(text)
	if duration, durationErr := timetext.ParseDuration(text); durationErr == nil {
		expiry, err = time.Now().Add(duration), nil
	}
	if err != nil || !expiry.After(time.Now()) {
		return nil, fmt.Errorf("--expires is %q, expected a positive duration such as 90d, or a future time with a "+
			"UTC offset", text)
	}
	return new(expiry.UTC().Round(time.Second)), nil
}

func addScopeFlags(command *cobra.Command, scope *token.Scope) {
	command.Flags().StringArrayVar(&scope.Prefixes, "prefix", nil,
		"allow only the records whose keys start with `PREFIX`; may be repeated")
	command.Flags().StringSliceVar(&scope.Operations, "operations", nil,
		"allow only this comma-separated `LIST` of: "+strings.Join(token.ListOperations(), ", "))
}

func newTokenListCommand(flags *companyFlags) *cobra.Command {
	return &cobra.Command{
		Use:   "list",
		Short: "List the names, levels, scopes and expiry times of the credentials",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			company, err := founding.OpenCompany(flags.directory)
			if err != nil {
				return err
			}
			entries, err := token.ReadEntries(company.GetPath(founding.TokensFileName))
			if err != nil {
				return err
			}
			return flags.printResult(command, map[string]any{"tokens": entries}, func(output io.Writer) {
				fmt.Fprintln(output, "NAME\tLEVEL\tOPERATIONS\tPREFIXES\tEXPIRES")
				for _, entry := range entries {
					fmt.Fprintf(output, "%s\t%s\t%s\t%s\t%s\n", entry.Name, entry.Level,
						cmp.Or(strings.Join(entry.Operations, ","), "all"), cmp.Or(strings.Join(entry.Prefixes, " "), "all"),
						(&token.Grant{Expiry: entry.Expiry}).FormatExpiry())
				}
			})
		},
	}
}
