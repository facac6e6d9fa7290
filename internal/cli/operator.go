package cli

import (
	"github.com/spf13/cobra"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
)

var operatorCommands = []custodyCommand{
	{
		"assign", "Offer the company --to, such as a lessee, to become the operator of containers",
		client.AssignOperator, "expected-version deadline", "to",
	},
	{
		"accept", "Become the operator of containers that were assigned to this company in the last 7 days",
		client.AcceptOperator, "company expected-version deadline", "",
	},
	{"cancel", "Withdraw or decline open assignments", client.CancelOperator, "expected-version deadline", ""},
	{
		"end", "Return containers to their owner as the operator; the owner can only while it holds them",
		client.EndOperator, "expected-version deadline", "",
	},
}

func newOperatorCommand(flags *globalFlags) *cobra.Command {
	list := &cobra.Command{Use: "assignments", Short: "List the assignments that await this company"}
	group := newGroupCommand("operator", "Let a lessee read and list containers in their owner's place",
		newAwaitingListCommand(flags, list, func(company string) *nerovav1.ListContainersRequest {
			return &nerovav1.ListContainersRequest{AssignedTo: company}
		}))
	return addCustodyCommands(flags, group, operatorCommands)
}
