package cli

import (
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/governance"
)

// addPrivilegeFlags adds the flags with which an approver names what it grants.
func addPrivilegeFlags(command *cobra.Command, named *governance.Privileges) {
	const syntax = ", as COMPANY=VALUE, or as VALUE for all companies"
	command.Flags().StringSliceVar(&named.Roles, "roles", nil, "every role that you grant"+syntax)
	command.Flags().StringSliceVar(&named.Prefixes, "prefixes", nil, "every container prefix that you reserve"+syntax)
	command.Flags().StringSliceVar(&named.Limits, "limits", nil,
		"every quota:N, byte-quota:N and registration-limit:N of a member file"+syntax)
}

func setPrivileges(operation *nerovav1.GovernanceOperation, named governance.Privileges) {
	operation.Roles, operation.Prefixes, operation.Limits = named.Roles, named.Prefixes, named.Limits
}

// printGrantees prints what change gives to each company that it adds, or whose roles or prefixes it sets.
func printGrantees(output io.Writer, change *governance.Change) {
	for _, grantee := range change.ListGrantees() {
		fmt.Fprintln(output, escapeText(grantee.Name+" gets "+governance.DescribePrivileges(&grantee)+"."))
	}
}

// warnOfIgnoredPrivileges tells the approver of an update that the file's further roles and prefixes have no effect.
func warnOfIgnoredPrivileges(command *cobra.Command, member *consortium.Member, current *consortium.Config) {
	listed := current.GetAnyMember(member.Name)
	if listed == nil {
		return
	}
	isHeld := func(value string) bool { return listed.HasRole(value) || slices.Contains(listed.Prefixes, value) }
	ignored := consortium.Member{
		Roles:    slices.DeleteFunc(slices.Clone(member.Roles), isHeld),
		Prefixes: slices.DeleteFunc(slices.Clone(member.Prefixes), isHeld),
	}
	if len(ignored.Roles)+len(ignored.Prefixes) > 0 {
		command.PrintErrf("The file also asks for %s, which only \"nerova governance set\" grants.\n",
			governance.DescribePrivileges(&ignored))
	}
}
