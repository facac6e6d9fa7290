package cli

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
)

func newResumeCompanyCommand(flags *globalFlags) *cobra.Command {
	request, isConfirmed := &nerovav1.ResumeCompanyRequest{}, false
	command := flags.newAdminCommand("resume-company", "Start a new generation after all disks were rolled back",
		cobra.NoArgs, func(ctx context.Context, company *companyStatus, _ []string) (string, error) {
			if !isConfirmed {
				return "", errors.New("the private writes after the rollback point are lost; restore a newer backup if you " +
					"have one, and otherwise pass --accept-lost-writes")
			}
			leader, err := company.profile.SelectNode(company.best.status.GetLeader())
			if err == nil {
				err = callAdmin(ctx, leader, leader.Nodes[0], nerovav1.AdminClient.ResumeCompany, request)
			}
			return `The company has started a new generation. Run "nerova company rotate-key" and have governance ` +
				"approve the new key: the company neither votes nor sends shared writes until then.", err
		})
	command.Flags().BoolVar(&isConfirmed, "accept-lost-writes", false,
		"confirm that the company has no newer disk or backup")
	command.Flags().Bool("offline", false, "do not require other companies to confirm that the generation is unused")
	command.Flags().Uint64Var(&request.Generation, "generation", 0,
		"with --offline, a number above every generation that the company has used")
	command.MarkFlagsRequiredTogether("offline", "generation")
	return command
}
