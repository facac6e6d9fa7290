package cli

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/node"
)

// draftVariable, set to 1, lets a consortium start an unfinished rule version. It is off because no other release
// opens a draft's data. Set it only in a sandbox or a test (journal/rule-versions.md).
const draftVariable = "NEROVA_DRAFT_RULES"

func checkDraftEnabled(ruleVersion int) error {
	if consortium.GetDraft(ruleVersion) != 0 && os.Getenv(draftVariable) != "1" {
		return fmt.Errorf("rule version %d is a draft, whose data no later release opens; set %s=1 to use it",
			ruleVersion, draftVariable)
	}
	return nil
}

func getDefaultRuleVersion() int {
	if checkDraftEnabled(consortium.LatestRuleVersion) != nil {
		return consortium.LatestRuleVersion - 1
	}
	return consortium.LatestRuleVersion
}

// addContractsFlag adds a flag whose default is version 1 of each custom shared contract in the executable.
func addContractsFlag(command *cobra.Command, target *map[string]int, extensions node.Extensions) {
	versions := map[string]int{}
	for _, implementation := range extensions.Contracts {
		if implementation.Scope() == contract.Shared {
			versions[implementation.Name()] = 1
		}
	}
	command.Flags().StringToIntVar(target, "contracts", versions, "custom shared contracts as `NAME=VERSION`")
}

func addLimitFlags(command *cobra.Command, limits *consortium.Limits) {
	addFlag := func(target *int, name, usage string, defaultValue int) {
		command.Flags().
			IntVar(target, name, 0, fmt.Sprintf("%s, from rule version 2 (0 means %d)", usage, defaultValue))
	}
	addFlag(&limits.LinkMbitPerSecond, "link-mbit-per-second", "rate of the links between companies",
		consortium.DefaultLinkMbitPerSecond)
	addFlag(&limits.Quota, "quota", "each company's handoffs per second, or other work of equal cost",
		consortium.DefaultStandardQuota)
	addFlag(&limits.RegistrationLimit, "registration-limit", "containers that each company may register",
		consortium.DefaultRegistrationLimit)
}
