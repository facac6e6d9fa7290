package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
)

func newAgreementCommand(flags *globalFlags) *cobra.Command {
	list := &cobra.Command{
		Use: "list", Short: "List the agreements that this company gives or has been given", Args: cobra.NoArgs,
	}
	grant := &cobra.Command{Use: "grant COMPANY", Short: "Accept every future handoff from a company"}
	revoke := &cobra.Command{
		Use: "revoke COMPANY", Short: "Make a company's future handoffs to this company offers again",
	}
	return newGroupCommand("agreement", "Manage standing agreements, under which a move needs no acceptance",
		newAgreementChangeCommand(flags, grant, client.Agree),
		newAgreementChangeCommand(flags, revoke, client.Revoke),
		newReadCommand(flags, list, listAgreements))
}

func newAgreementChangeCommand(
	flags *globalFlags, command *cobra.Command, newTransaction func(*client.Custody) *nerovav1.Transaction,
) *cobra.Command {
	command.Args = cobra.ExactArgs(1)
	command.Long = command.Short + `.

COMPANY can also be '*' (in quotes) for all members, or role:NAME for those with a role. The
revocation of a company overrides both, and that of a role overrides '*'.`
	receiverReports := command.Flags().Bool("receiver-reports", false,
		"apply instead to the company's reports that it received containers from this one")
	return newWriteCommand(flags, command, func(ctx context.Context, call *clientCall, arguments []string) error {
		agreement := &client.Custody{Company: arguments[0], ReceiverReports: *receiverReports}
		return call.submit(ctx, newTransaction(agreement))
	})
}

func listAgreements(ctx context.Context, call *clientCall, _ []string) error {
	response, err := call.ListAgreements(ctx, &nerovav1.ListAgreementsRequest{
		MinimumPosition: call.minimumPosition, Linearizable: !call.isLocal,
	})
	if err != nil {
		return err
	}
	return call.printMessage(response, func(output io.Writer) {
		fmt.Fprintln(output, "GIVER\tRECEIVER\tREPORTED BY")
		for _, group := range response.Groups {
			fmt.Fprintf(output, "%s\t(this company)\tgiver\n", group)
		}
		for _, agreement := range response.Agreements {
			fmt.Fprintf(output, "%s\t%s\tgiver\n", agreement.Giver, agreement.Receiver)
		}
		for _, agreement := range response.ReportAgreements {
			fmt.Fprintf(output, "%s\t%s\treceiver\n", agreement.Giver, agreement.Receiver)
		}
	})
}
