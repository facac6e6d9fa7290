package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/governance"
	"github.com/nerova-freight/ledger/internal/platform/configfile"
	"github.com/nerova-freight/ledger/internal/platform/timing"
	"github.com/nerova-freight/ledger/node"
)

// waitFlag names how long the last approval waits for the readiness statements.
const waitFlag = "wait"

func newGovernanceCommand(flags *globalFlags, extensions node.Extensions) *cobra.Command {
	command := newGroupCommand("governance", "Propose and approve changes of the consortium's configuration",
		newGovernanceShowCommand(flags), newAddCompanyCommand(flags), newPromoteCommand(flags), newDemoteCommand(flags),
		newRemoveCompanyCommand(flags), newUpdateCompanyCommand(flags), newSetTermsCommand(flags),
		newSetLimitsCommand(flags), newSetContractCommand(flags), newCorrectTimeCommand(flags),
		newSetEngineCommand(flags), addAllowDraftFlag(newUpgradeRulesCommand(flags, extensions)),
		flags.newProposeCommand("set-fault-count", "Propose a new --fault-count alone", 0,
			func(context.Context, changeRequest) (governance.Change, error) { return governance.Change{}, nil }),
		newApproveCommand(flags),
		flags.newProposalCommand("withdraw", "Withdraw this company's approval",
			func(operation *nerovav1.GovernanceOperation) *nerovav1.Transaction {
				return &nerovav1.Transaction{Operation: &nerovav1.Transaction_Withdraw{Withdraw: operation}}
			}))
	command.PersistentFlags().Duration(waitFlag, 5*time.Second,
		"how long the last approval waits for a quorum to be ready")
	command.Long = `A change takes effect when n - f companies approve it. A company approves by proposing the same
change, or with "approve PROPOSAL_ID", and names each role and prefix that it grants. A change of members, keys,
addresses or contracts also waits until a quorum of the companies is ready for it, and "withdraw" cancels it meanwhile.
An enacted change starts a new epoch and closes all other proposals, so approve one change at a time. A change of
participants alone does neither. "nerova governance show" tells whether a change is in effect, open or closed.`
	return command
}

// fetchConfiguration returns the consortium's current configuration, as a message and parsed.
func (c *clientCall) fetchConfiguration(ctx context.Context) (*nerovav1.Configuration, *consortium.Config, error) {
	request := &nerovav1.GetConfigurationRequest{Linearizable: !c.isLocal, MinimumPosition: c.minimumPosition}
	message, err := c.GetConfiguration(ctx, request)
	if err != nil {
		return nil, nil, err
	}
	config, err := client.ParseConfiguration(message)
	return message, config, err
}

func (c *clientCall) fetchEpochConfig(ctx context.Context, epoch uint64) (*consortium.Config, error) {
	message, err := c.GetConfiguration(ctx, &nerovav1.GetConfigurationRequest{Epoch: &epoch, Linearizable: true})
	if err != nil {
		return nil, err
	}
	return consortium.ParseConfig(message.GetConfig())
}

// parseChange returns the change of proposal, or an empty one for nil.
func parseChange(proposal *nerovav1.Proposal) (change governance.Change) {
	_ = json.Unmarshal(proposal.GetChange(), &change) // The node encoded it from a Change.
	return change
}

func newApproveCommand(flags *globalFlags) *cobra.Command {
	var named governance.Privileges
	command := flags.newProposalCommand("approve", "Approve an open proposal",
		func(operation *nerovav1.GovernanceOperation) *nerovav1.Transaction {
			setPrivileges(operation, named) // The node compares them with the proposal.
			return &nerovav1.Transaction{Operation: &nerovav1.Transaction_Approve{Approve: operation}}
		})
	addPrivilegeFlags(command, &named)
	return addAbandonDisclosuresFlag(addAllowDraftFlag(command))
}

func (f *globalFlags) newProposalCommand(
	name, summary string, buildTransaction func(*nerovav1.GovernanceOperation) *nerovav1.Transaction,
) *cobra.Command {
	command := &cobra.Command{Use: name + " PROPOSAL_ID", Short: summary, Args: cobra.ExactArgs(1)}
	return newWriteCommand(f, command, func(ctx context.Context, call *clientCall, arguments []string) error {
		message, config, err := call.fetchConfiguration(ctx)
		if err != nil {
			return err
		}
		var change governance.Change
		for _, proposal := range message.GetProposals() {
			if strings.EqualFold(proposal.GetProposalId(), arguments[0]) {
				change = parseChange(proposal)
			}
		}
		operation := &nerovav1.GovernanceOperation{Epoch: config.Epoch, ProposalId: arguments[0]}
		transaction := buildTransaction(operation)
		if transaction.GetApprove() != nil {
			if err := checkDraftAllowed(command, &change); err != nil {
				return err
			}
		}
		return call.submitGovernance(ctx, config, &change, transaction)
	})
}

// changeRequest is one run of a command that proposes a change.
type changeRequest struct {
	call      *clientCall
	arguments []string
	current   *consortium.Config
	message   *nerovav1.Configuration
}

func (f *globalFlags) newProposeCommand(
	usage, summary string, argumentCount int,
	buildChange func(context.Context, changeRequest) (governance.Change, error),
) *cobra.Command {
	command := &cobra.Command{Use: usage, Short: summary, Args: cobra.ExactArgs(argumentCount)}
	faultCount := command.Flags().Int("fault-count", 0,
		"set the number of companies that may misbehave (default: unchanged)")
	return newWriteCommand(f, command, func(ctx context.Context, call *clientCall, arguments []string) error {
		message, config, err := call.fetchConfiguration(ctx)
		if err != nil {
			return err
		}
		request := changeRequest{call: call, arguments: arguments, current: config, message: message}
		change, err := buildChange(ctx, request)
		if err != nil {
			return err
		}
		change.FaultCount = getFlagValue(request, "fault-count", *faultCount)
		change.RowVersions = change.GetRowVersions(config)
		if err := cmp.Or(checkChange(&change, config), checkDraftAllowed(command, &change)); err != nil {
			return err
		}
		transactions, err := newProposals(config, change)
		if err != nil {
			return err
		}
		return call.submitGovernance(ctx, config, &change, transactions...)
	})
}

// newProposals returns the transaction that proposes change, or several for an admission that exceeds one.
func newProposals(current *consortium.Config, change governance.Change) ([]*nerovav1.Transaction, error) {
	parts := []governance.Change{change}
	if len(change.AddParticipants) > 0 && change.FaultCount == nil {
		parts = governance.NewAdmissions(current, change.AddParticipants)
		for index := range parts {
			parts[index].SetAddedScope(cmp.Or(change.Scopes[change.AddParticipants[0].Name], consortium.ScopeFull))
		}
	}
	if len(parts) > governance.MaxProposalCount {
		return nil, fmt.Errorf("%d member files need %d proposals, but a company may have %d open; pass fewer files",
			len(change.AddParticipants), len(parts), governance.MaxProposalCount)
	}
	transactions := make([]*nerovav1.Transaction, len(parts))
	for index, part := range parts {
		encoded, err := json.Marshal(part)
		if err != nil {
			return nil, err
		}
		operation := &nerovav1.GovernanceOperation{Epoch: current.Epoch, Change: encoded}
		setPrivileges(operation, governance.ListPrivileges(part.ListAddedMembers())) // add-company has checked them.
		transactions[index] = &nerovav1.Transaction{Operation: &nerovav1.Transaction_Propose{Propose: operation}}
	}
	return transactions, nil
}

// checkChange refuses an invalid change, and one without effect, which is what a company proposes when it approves
// after the others have enacted the change.
func checkChange(change *governance.Change, current *consortium.Config) error {
	if err := change.CheckRuleVersion(current); err != nil {
		return fmt.Errorf(`%w; see "nerova governance upgrade-rules"`, err)
	}
	next, err := change.BuildConfig(current)
	if err != nil {
		return err
	}
	if err := cmp.Or(checkParticipantTableSize(change, current, next), next.Validate()); err != nil {
		return err
	}
	if change.SharedTime == 0 && haveSameTerms(next, current) && haveSameRows(next, current, change) {
		return fmt.Errorf("the configuration of epoch %d already has this change", current.Epoch)
	}
	return nil
}

// haveSameTerms reports whether two configurations differ at most in their epochs and time corrections.
func haveSameTerms(first, second *consortium.Config) bool {
	adjusted := *first
	adjusted.Epoch, adjusted.TimeCorrections = second.Epoch, second.TimeCorrections
	return slices.Equal(adjusted.Encode(), second.Encode())
}

// haveSameRows reports whether the participant rows that change names differ at most in their versions.
func haveSameRows(first, second *consortium.Config, change *governance.Change) bool {
	encodeRows := func(config *consortium.Config) []byte {
		var rows []consortium.Participant
		for _, name := range change.ListCompanies() {
			if row := config.Participants.Find(name); row != nil {
				rows = append(rows, consortium.Participant{
					Member: row.Member, Status: row.Status, Scope: row.Scope, InspectQuota: row.InspectQuota,
				})
			}
		}
		return consortium.EncodeConfigAndRows(nil, rows)
	}
	return slices.Equal(encodeRows(first), encodeRows(second))
}

// submitGovernance submits transactions about change. If that completes its approvals, it briefly waits for the
// readiness statements, so that the output says whether the change is in effect.
func (c *clientCall) submitGovernance(
	ctx context.Context, current *consortium.Config, change *governance.Change, transactions ...*nerovav1.Transaction,
) error {
	abandonsDisclosures, _ := c.command.Flags().GetBool(abandonDisclosuresFlag) // Other commands remove no company.
	for _, transaction := range transactions {
		if operation := cmp.Or(transaction.GetPropose(), transaction.GetApprove()); operation != nil {
			operation.AbandonDisclosures = abandonsDisclosures
		}
	}
	response, err := c.sendRequest(ctx, transactions...)
	if err != nil {
		return err
	}
	for _, result := range response.Results {
		if result.Action != nerovav1.ActionApproved {
			continue
		}
		if c.waitForEnactment(ctx, current, change) {
			result.Action = nerovav1.ActionEnacted
		} else {
			c.command.PrintErrln(`The change takes effect once a quorum is ready. "nerova governance show" lists who ` +
				`is, and "nerova status" at another company says why it is not.`)
		}
	}
	return c.printResponse(response, transactions)
}

func (c *clientCall) waitForEnactment(ctx context.Context, current *consortium.Config, change *governance.Change) bool {
	expected, err := change.BuildConfig(current)
	if err != nil {
		return false
	}
	timeout, _ := c.command.Flags().GetDuration(waitFlag) // Every governance command has it.
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for timing.Sleep(ctx, outcomePollInterval) {
		if expected.Epoch == current.Epoch {
			if _, next, err := c.fetchConfiguration(ctx); err != nil || haveSameRows(expected, next, change) {
				return err == nil
			}
		} else if next, err := c.fetchEpochConfig(ctx, expected.Epoch); !errors.Is(err, client.ErrNotFound) {
			return err == nil && haveSameTerms(expected, next)
		}
	}
	return false
}

func newGovernanceShowCommand(flags *globalFlags) *cobra.Command {
	command := &cobra.Command{
		Use: "show", Short: "Show the current configuration and the open proposals", Args: cobra.NoArgs,
	}
	outputFile := command.Flags().String("output", "",
		"also write the configuration to `FILE`, for use as another company's contacts.json")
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
				printProposal(output, proposal, config)
			}
		})
	})
}

func printProposal(output io.Writer, proposal *nerovav1.Proposal, current *consortium.Config) {
	fmt.Fprintf(output, "\nProposal %s by %s has %d of %d approvals (%s):\n%s\n",
		proposal.GetProposalId(), proposal.GetProposer(), len(proposal.GetApprovers()), current.GetQuorum(),
		strings.Join(proposal.GetApprovers(), ", "), escapeText(string(proposal.GetChange())))
	change := parseChange(proposal)
	printGrantees(output, &change)
	if proposal.GetSuperseded() {
		fmt.Fprintln(output, `A later change of a participant has superseded it. Close it with "withdraw".`)
	} else if proposal.GetAwaitsReadiness() {
		fmt.Fprintf(output, "It awaits readiness statements. Not ready yet: %s.\n",
			strings.Join(proposal.GetUnreadyCompanies(), ", "))
	}
}
