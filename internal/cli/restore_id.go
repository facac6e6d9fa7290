package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/founding"
)

func addRestoreIDFlag(command *cobra.Command, id *consortium.RestoreID, usage string) {
	command.Flags().Func("restore-id", usage, func(text string) error { return id.UnmarshalText([]byte(text)) })
}

// newSigningKeyCommand is newEditCommand for an edit that can generate a signing key, which must name the company's
// last restore.
func (f *companyFlags) newSigningKeyCommand(
	usage, summary string, edit func(*founding.Company) (string, error),
) (command *cobra.Command) {
	var id consortium.RestoreID
	command = f.newEditCommand(usage, summary, 0, func(company *founding.Company, _ []string) (string, error) {
		var notice string
		company.FindRestoreID = func() consortium.RestoreID {
			if id == 0 {
				id = findRestoreID(command.Context(), company)
			}
			notice = describeKeyRestore(id)
			return id
		}
		message, err := edit(company)
		return message + notice, err
	})
	addRestoreIDFlag(command, &id, "the `ID` of the company's last restore (default: that of its nodes)")
	return command
}

func describeKeyRestore(id consortium.RestoreID) string {
	switch id {
	case 0:
		return "\nNo node answers. If the company has been restored since its last signing key was generated, " +
			"it cannot use this one: repeat the command with --restore-id."
	case consortium.FoundingRestoreID:
		return ""
	}
	return fmt.Sprintf("\nThe signing key is for the restore %s.", id)
}

// findRestoreID returns the restore ID of the running company, or else that of its stopped nodes, or 0.
func findRestoreID(ctx context.Context, company *founding.Company) consortium.RestoreID {
	running := findServingCompany(ctx, company)
	if running == nil {
		return company.ReadLocalRestoreID()
	}
	if id, err := consortium.ParseRestoreID(running.best.status.GetRestoreId()); err == nil {
		return id
	}
	return consortium.FoundingRestoreID
}

// findServingCompany returns the status that the admin profile of company obtains, or nil unless a node serves.
func findServingCompany(ctx context.Context, company *founding.Company) (running *companyStatus) {
	profile, err := client.LoadProfile(company.GetPath(founding.ProfileFileName))
	if err == nil {
		running, err = fetchProfileStatus(ctx, profile)
	}
	if err != nil || !running.best.status.GetServing() {
		return nil
	}
	return running
}
