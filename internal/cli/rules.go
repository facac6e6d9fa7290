package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/node"
)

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
	addFlag(&limits.LinkMbitPerSecond, "link-mbit-per-second", "rate of each voter's link to all others together",
		consortium.DefaultLinkMbitPerSecond)
	addFlag(&limits.Quota, "quota", "each company's handoffs per second, or other work of equal cost",
		consortium.DefaultStandardQuota)
	addFlag(&limits.RegistrationLimit, "registration-limit", "containers that each company may register",
		consortium.DefaultRegistrationLimit)
}
