package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/governance"
)

const allowDraftFlag = "allow-draft"

// addAllowDraftFlag adds the flag to a command that can approve an upgrade of the rules.
func addAllowDraftFlag(command *cobra.Command) *cobra.Command {
	command.Flags().Bool(allowDraftFlag, false, "accept a draft rule version, whose data no later release opens")
	command.Flag(allowDraftFlag).Hidden = true // Only the developers of the rules need it.
	return command
}

// checkDraftAllowed refuses a change that starts a draft rule version, unless command has --allow-draft.
func checkDraftAllowed(command *cobra.Command, change *governance.Change) error {
	isAllowed, _ := command.Flags().GetBool(allowDraftFlag) // A command without the flag does not allow it.
	if consortium.GetDraft(change.RuleVersion) != 0 && !isAllowed {
		return fmt.Errorf("rule version %d is a draft, whose data no later release opens; "+
			"pass --%s only in a consortium that you will discard", change.RuleVersion, allowDraftFlag)
	}
	return nil
}
