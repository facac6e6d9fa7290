package cli

import (
	"crypto/sha256"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/governance"
	"github.com/nerova-freight/ledger/internal/config"
	"github.com/nerova-freight/ledger/internal/founding"
	"github.com/nerova-freight/ledger/node"
)

func newGenesisCommand(flags *globalFlags, extensions node.Extensions) *cobra.Command {
	return newGroupCommand(
		"genesis",
		"Assemble or inspect a genesis file",
		newGenesisCreateCommand(flags, extensions),
		&cobra.Command{
			Use:   "show GENESIS_FILE",
			Short: "Print a genesis file's consortium ID and members",
			Args:  cobra.ExactArgs(1),
			RunE: func(command *cobra.Command, arguments []string) error {
				genesis, err := config.ReadGenesis(arguments[0])
				if err != nil {
					return err
				}
				return printGenesis(command, flags, genesis)
			},
		},
	)
}

func newGenesisCreateCommand(flags *globalFlags, extensions node.Extensions) *cobra.Command {
	var engineName, outputFile string
	var terms consortium.Config
	var named governance.Privileges
	command := &cobra.Command{
		Use:   "create MEMBER_FILE...",
		Short: "Assemble a genesis file from the companies' public member files",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, memberFiles []string) error {
			engine, err := extensions.FindGlobalEngine(engineName)
			if err != nil {
				return err
			}
			if !command.Flags().Changed("fault-count") {
				terms.FaultCount = founding.GetMaxFaultCount(engine, len(memberFiles))
			}
			genesis, err := founding.AssembleGenesis(terms, engine, memberFiles)
			if err != nil {
				return err
			}
			if err := named.Check(genesis.Members); err != nil {
				return err
			}
			if err := founding.WriteGenesis(outputFile, genesis); err != nil {
				return err
			}
			return printGenesis(command, flags, genesis)
		},
	}
	command.Flags().StringVar(&terms.Name, "name", "", "name of the consortium")
	command.Flags().StringVar(&engineName, "global-engine", "pbft", "global engine: pbft, fastbft")
	command.Flags().
		IntVar(&terms.FaultCount, "fault-count", 0,
			"number of companies that may misbehave (default: the most that the engine tolerates)")
	command.Flags().StringVar(&outputFile, "output", "genesis.json", "`FILE` to write")
	command.Flags().IntVar(&terms.Version, "rule-version", consortium.DefaultRuleVersion, "version of the shared rules")
	command.Flag("rule-version").Hidden = true // Only the sandbox and tests found a consortium under another version.
	command.Flags().IntVar(&terms.EditHorizonSeconds, "edit-horizon-seconds", 0, "age up to which entries can be edited")
	command.Flag("edit-horizon-seconds").Hidden = true // Only a test of a scaled year shortens it.
	addContractsFlag(command, &terms.Contracts, extensions)
	addLimitFlags(command, &terms.Limits)
	addPrivilegeFlags(command, &named)
	requireFlags(command, "name")
	return command
}

func printGenesis(command *cobra.Command, flags *globalFlags, genesis *consortium.Config) error {
	id := genesis.ComputeID().String()
	return flags.printResult(command, map[string]any{"id": id, "genesis": genesis}, func(output io.Writer) {
		fmt.Fprintf(output, "Consortium ID: %s\n", id)
		printConfiguration(output, genesis)
	})
}

func printConfiguration(output io.Writer, configuration *consortium.Config) {
	fmt.Fprintf(output, "%s, epoch %d: %s with %d companies, of which %d may misbehave. Rule version %d.\n\n",
		configuration.Name, configuration.Epoch, configuration.GlobalEngine, len(configuration.Members),
		configuration.FaultCount, configuration.Version)
	if configuration.Draft != 0 {
		fmt.Fprintf(output, "This is draft %d of that version. No later release opens its data.\n\n", configuration.Draft)
	}
	fmt.Fprintln(output, "COMPANY\tSIGNING KEY\tCA SHA-256\tROLES\tPREFIXES\tQUOTA\tADDRESSES")
	for index, member := range append(configuration.ListAllMembers(), configuration.ListParticipants()...) {
		name := member.Name
		if row := configuration.GetParticipant(name); row.HasViewScope() {
			name += " (participant, view)"
		} else if row != nil {
			name += " (participant)"
		} else if index >= len(configuration.Members) {
			name += " (non-voting)"
		}
		fmt.Fprintf(output, "%s\t%.8x\t%.8x\t%s\t%s\t%d\t%q\n", name, []byte(member.SigningKey),
			sha256.Sum256([]byte(member.CACertificates)), strings.Join(member.Roles, ","),
			strings.Join(member.Prefixes, ","), configuration.GetQuota(&member), member.Addresses)
	}
	for _, name := range slices.Sorted(maps.Keys(configuration.Contracts)) {
		fmt.Fprintf(output, "\nThe shared contract %s has version %d.\n", name, configuration.Contracts[name])
	}
}
