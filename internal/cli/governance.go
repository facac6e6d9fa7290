package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/governance"
	"github.com/nerova-freight/ledger/internal/founding"
	"github.com/nerova-freight/ledger/internal/platform/configfile"
)

func newGovernanceCommand(flags *globalFlags) *cobra.Command {
	command := newGroupCommand("governance", "Propose and approve changes of the consortium's configuration",
		newGovernanceShowCommand(flags), newAddCompanyCommand(flags), newRemoveCompanyCommand(flags), newUpdateCompanyCommand(flags),
		newSetTermsCommand(flags),
		flags.newProposeCommand("set-fault-count", "Propose a new --fault-count alone", 0,
			func([]string, *consortium.Config) (governance.Change, error) { return governance.Change{}, nil }),
		flags.newProposalCommand("approve", "Approve an open proposal", func(operation *nerovav1.GovernanceOperation) *nerovav1.Transaction {
			return &nerovav1.Transaction{Operation: &nerovav1.Transaction_Approve{Approve: operation}}
		}),
		flags.newProposalCommand("withdraw", "Withdraw this company's approval", func(operation *nerovav1.GovernanceOperation) *nerovav1.Transaction {
			return &nerovav1.Transaction{Operation: &nerovav1.Transaction_Withdraw{Withdraw: operation}}
		}))
	command.Long = "A change takes effect when n - f companies approve it. A company approves by proposing the same change,\n" +
		"or with \"approve PROPOSAL_ID\". An enacted change starts a new epoch and closes all other proposals,\n" +
		"so approve one change at a time. \"nerova governance show\" tells whether a change is in effect, open or closed."
	return command
}

// fetchConfiguration returns the consortium's current configuration, as a message and parsed.
func (c *clientCall) fetchConfiguration(ctx context.Context) (*nerovav1.Configuration, *consortium.Config, error) {
	message, err := c.GetConfiguration(ctx, &nerovav1.GetConfigurationRequest{Linearizable: !c.isLocal, MinimumPosition: c.minimumPosition})
	if err != nil {
		return nil, nil, err
	}
	config, err := consortium.ParseConfig(message.GetConfig())
	return message, config, err
}

func (f *globalFlags) newProposalCommand(name, summary string, buildTransaction func(*nerovav1.GovernanceOperation) *nerovav1.Transaction) *cobra.Command {
	command := &cobra.Command{Use: name + " PROPOSAL_ID", Short: summary, Args: cobra.ExactArgs(1)}
	return newWriteCommand(f, command, func(ctx context.Context, call *clientCall, arguments []string) error {
		_, config, err := call.fetchConfiguration(ctx)
		if err != nil {
			return err
		}
		return call.submit(ctx, buildTransaction(&nerovav1.GovernanceOperation{Epoch: config.Epoch, ProposalId: arguments[0]}))
	})
}

// changeBuilder returns the change that a command's arguments describe, given the current configuration.
type changeBuilder func(arguments []string, current *consortium.Config) (governance.Change, error)

func (f *globalFlags) newProposeCommand(usage, summary string, argumentCount int, build changeBuilder) *cobra.Command {
	command := &cobra.Command{Use: usage, Short: summary, Args: cobra.ExactArgs(argumentCount)}
	faultCount := command.Flags().Int("fault-count", 0, "set the number of companies that may misbehave (default: unchanged)")
	return newWriteCommand(f, command, func(ctx context.Context, call *clientCall, arguments []string) error {
		_, config, err := call.fetchConfiguration(ctx)
		if err != nil {
			return err
		}
		change, err := build(arguments, config)
		if err != nil {
			return err
		}
		if command.Flags().Changed("fault-count") {
			change.FaultCount = faultCount
		}
		if err := checkChange(&change, config); err != nil {
			return err
		}
		operation := &nerovav1.GovernanceOperation{Epoch: config.Epoch}
		if operation.Change, err = json.Marshal(change); err != nil {
			return err
		}
		return call.submit(ctx, &nerovav1.Transaction{Operation: &nerovav1.Transaction_Propose{Propose: operation}})
	})
}

// checkChange refuses an invalid change, and one without effect, which is what a company proposes when it approves
// after the others have enacted the change.
func checkChange(change *governance.Change, current *consortium.Config) error {
	next, err := change.BuildConfig(current)
	if err != nil {
		return err
	}
	if err := next.Validate(); err != nil {
		return err
	}
	if next.Epoch = current.Epoch; slices.Equal(next.Encode(), current.Encode()) {
		return fmt.Errorf("the configuration of epoch %d already has this change", current.Epoch)
	}
	return nil
}

func newAddCompanyCommand(flags *globalFlags) *cobra.Command {
	var isSameCompany bool
	command := flags.newProposeCommand("add-company MEMBER_FILE", "Propose to add a company", 1,
		func(arguments []string, current *consortium.Config) (governance.Change, error) {
			member, err := founding.ReadMember(arguments[0])
			if err != nil {
				return governance.Change{}, err
			}
			member.ID = current.GetMemberID(member.Name)
			if member.ID != 0 && current.GetAnyMember(member.Name) == nil && !isSameCompany {
				return governance.Change{}, fmt.Errorf("%s is the name of a removed company, whose containers it would "+
					"receive; pass --same-company if that company returns, or else choose another name", member.Name)
			}
			if !current.HasRuleVersion(consortium.RuleVersion2) {
				member = member.ConvertToVersion1()
			}
			return governance.Change{Add: []consortium.Member{member}}, nil
		})
	command.Flags().BoolVar(&isSameCompany, "same-company", false, "state that it is the removed company of that name")
	return command
}

func newRemoveCompanyCommand(flags *globalFlags) *cobra.Command {
	return flags.newProposeCommand("remove-company NAME", "Propose to remove a company", 1,
		func(arguments []string, _ *consortium.Config) (governance.Change, error) {
			return governance.Change{Remove: arguments}, nil
		})
}

func newUpdateCompanyCommand(flags *globalFlags) *cobra.Command {
	return flags.newProposeCommand("update-company MEMBER_FILE", "Propose a company's new signing key, CAs or addresses", 1,
		func(arguments []string, _ *consortium.Config) (governance.Change, error) {
			member, err := founding.ReadMember(arguments[0])
			return governance.Change{Update: []governance.Update{{
				Name: member.Name, SigningKey: member.SigningKey, CACertificates: member.CACertificates, Addresses: member.Addresses,
			}}}, err
		})
}

func newSetTermsCommand(flags *globalFlags) *cobra.Command {
	var roles, prefixes []string
	var quota int
	var command *cobra.Command
	command = flags.newProposeCommand("set NAME", "Propose a company's new roles, prefixes or quota", 1,
		func(arguments []string, _ *consortium.Config) (governance.Change, error) {
			update := governance.Update{Name: arguments[0]}
			// The lists are sorted, so that companies that type them in another order approve the same proposal.
			if command.Flags().Changed("roles") {
				update.Roles = new(normalizeList(roles, strings.ToLower))
			}
			if command.Flags().Changed("prefixes") {
				update.Prefixes = new(normalizeList(prefixes, strings.ToUpper))
			}
			if command.Flags().Changed("quota") {
				update.Quota = &quota
			}
			if update.Roles == nil && update.Prefixes == nil && update.Quota == nil {
				return governance.Change{}, errors.New("pass at least one of --roles, --prefixes and --quota")
			}
			return governance.Change{Update: []governance.Update{update}}, nil
		})
	command.Flags().StringSliceVar(&roles, "roles", nil, `all its roles; "" for none`)
	command.Flags().StringSliceVar(&prefixes, "prefixes", nil, `all its reserved container prefixes; "" for none`)
	command.Flags().IntVar(&quota, "quota", 0, fmt.Sprintf("its shared transactions per second (0 means %d)", consortium.DefaultQuota))
	return command
}

// normalizeList never returns nil, which JSON would encode as an absent field.
func normalizeList(values []string, changeCase func(string) string) []string {
	normalized := []string{}
	for _, value := range values {
		normalized = append(normalized, changeCase(strings.TrimSpace(value)))
	}
	slices.Sort(normalized)
	return slices.Compact(normalized)
}

func newGovernanceShowCommand(flags *globalFlags) *cobra.Command {
	command := &cobra.Command{Use: "show", Short: "Show the current configuration and the open proposals", Args: cobra.NoArgs}
	outputFile := command.Flags().String("output", "", "also write the configuration to `FILE`, for use as another company's contacts.json")
	return newReadCommand(flags, command, func(ctx context.Context, call *clientCall, _ []string) error {
		message, config, err := call.fetchConfiguration(ctx)
		if err == nil && *outputFile != "" {
			err = configfile.Write(*outputFile, message.GetConfig(), 0o644)
		}
		if err != nil {
			return err
		}
		return call.printMessage(message, func(output io.Writer) {
			printConfiguration(output, config)
			for _, proposal := range message.GetProposals() {
				fmt.Fprintf(output, "\nProposal %s by %s has %d of %d approvals (%s):\n%s\n", proposal.GetProposalId(), proposal.GetProposer(),
					len(proposal.GetApprovers()), message.GetRequiredApprovalCount(), strings.Join(proposal.GetApprovers(), ", "), escapeText(string(proposal.GetChange())))
			}
		})
	})
}
