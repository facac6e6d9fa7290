package cli

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/config"
	"github.com/nerova-freight/ledger/internal/founding"
	"github.com/nerova-freight/ledger/internal/network/pki"
)

// companyFlags holds the flags of the commands that edit a company directory. They contact no node.
type companyFlags struct {
	*globalFlags
	directory string
}

func (f *companyFlags) register(command *cobra.Command) {
	command.PersistentFlags().StringVar(&f.directory, "dir", ".", "company `DIRECTORY`")
}

// printMessage prints a sentence for the operator, or {"message": ...} under --json.
func (f *globalFlags) printMessage(command *cobra.Command, message string) error {
	return f.printResult(command, map[string]string{"message": message}, func(output io.Writer) {
		fmt.Fprintln(output, message)
	})
}

// newEditCommand returns a command that runs edit on the company directory and prints the message that it returns.
func (f *companyFlags) newEditCommand(
	usage, summary string, argumentCount int, edit func(*founding.Company, []string) (string, error),
) *cobra.Command {
	return &cobra.Command{
		Use:   usage,
		Short: summary,
		Args:  cobra.ExactArgs(argumentCount),
		RunE: func(command *cobra.Command, arguments []string) error {
			company, err := founding.OpenCompany(f.directory)
			if err != nil {
				return err
			}
			message, err := edit(company, arguments)
			if err != nil {
				return err
			}
			return f.printMessage(command, message)
		},
	}
}

func newCompanyCommand(global *globalFlags) *cobra.Command {
	flags := &companyFlags{globalFlags: global}
	command := newGroupCommand("company", "Create and maintain a company's keys and node configurations",
		newCompanyInitCommand(flags), newCompanyJoinCommand(flags), newCompanyAddNodeCommand(flags),
		newCompanyPromoteNodeCommand(flags),
		newCompanyRemoveNodeCommand(flags),
		newRotateCommand(flags),
		newCompanyRenewCommand(flags), newRotateKeyCommand(flags), newAddKeysCommand(flags), newRotateAuthorityCommand(flags))
	flags.register(command)
	return command
}

func newCompanyInitCommand(flags *companyFlags) *cobra.Command {
	var settings founding.Settings
	var terms consortium.Member
	var nodes []string
	command := &cobra.Command{
		Use:     "init NAME",
		Short:   "Generate a company's keys, node configurations and public member file",
		Example: "  nerova company init carrier1 --dir carrier1 --node a=10.0.0.1 --node b=10.0.0.2 --node c=10.0.0.3",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			settings.Name = arguments[0]
			for _, text := range nodes {
				node, err := founding.ParseNode(text)
				if err != nil {
					return err
				}
				settings.Nodes = append(settings.Nodes, node)
			}
			for index, prefix := range terms.Prefixes {
				terms.Prefixes[index] = strings.ToUpper(prefix)
			}
			company, err := founding.CreateCompany(flags.directory, settings, terms)
			if err != nil {
				return err
			}
			return flags.printMessage(command,
				fmt.Sprintf("Created %s. Publish %s, and keep every other file inside the company.",
					company.Name, company.GetPath(founding.MemberFileName)))
		},
	}
	command.Flags().StringSliceVar(&nodes, "node", nil,
		fmt.Sprintf("a node as `NAME=HOST[:PORT]`; it uses %d ports from PORT (default %d)", founding.PortCount,
			founding.DefaultPort))
	command.Flags().StringVar(&settings.LocalEngine, "local-engine", "raft", "local engine: raft, paxos")
	command.Flags().StringVar(&settings.DataRoot, "data-root", "",
		"keep each node's data in `DIRECTORY`/COMPANY/NODE instead of the node's directory")
	command.Flags().StringSliceVar(&terms.Roles, "role", nil, "roles, such as customs")
	command.Flags().StringSliceVar(&terms.Prefixes, "prefix", nil, "container prefixes that only this company registers")
	command.Flags().IntVar(&terms.Quota, "quota", 0,
		"handoffs per second, or other work of equal cost (0 means the consortium's default)")
	command.Flags().StringSliceVar(&terms.AcceptsFrom, "accept-from", nil,
		"`COMPANIES` whose handoffs are accepted under a standing agreement; from rule version 4 on also * or role:NAME")
	addCertificateHostFlag(command, &settings.CertificateHosts)
	requireFlags(command, "node")
	return command
}

func newCompanyJoinCommand(flags *companyFlags) *cobra.Command {
	var expectedID string
	command := flags.newEditCommand("join GENESIS_FILE",
		"Check a genesis file against the agreed ID and this company's member file, and install it", 1,
		func(company *founding.Company, arguments []string) (string, error) {
			genesis, err := config.ReadGenesis(arguments[0])
			if err != nil {
				return "", err
			}
			isFounder, err := company.InstallGenesis(genesis, expectedID)
			if !isFounder {
				return fmt.Sprintf("Installed the genesis of %s. It does not list %s, which the members must add with \"nerova "+
					"governance add-company\".", genesis.Name, company.Name), err
			}
			return fmt.Sprintf("Installed the genesis of %s. It lists %s exactly as published.", genesis.Name, company.Name), err
		})
	command.Flags().StringVar(&expectedID, "id", "", "the consortium `ID` that the companies confirmed to each other")
	requireFlags(command, "id")
	return command
}

func newCompanyAddNodeCommand(flags *companyFlags) *cobra.Command {
	var isReadOnly bool
	command := flags.newEditCommand("add-node NAME=HOST[:PORT]",
		"Generate the configuration and certificate of a new node", 1,
		func(company *founding.Company, arguments []string) (string, error) {
			node, err := founding.ParseNode(arguments[0])
			if err != nil {
				return "", err
			}
			message := fmt.Sprintf("Created %s. Start the node, and then run: nerova node add %s %s",
				company.GetConfigFile(node.Name), node.Name, node.GetCompanyAddress())
			if isReadOnly {
				return message + " --read-only", company.AddReadReplica(node)
			}
			return message, company.AddNode(node)
		})
	command.Flags().BoolVar(&isReadOnly, "read-only", false, "the node will be a read replica")
	return command
}

func newCompanyPromoteNodeCommand(flags *companyFlags) *cobra.Command {
	return flags.newEditCommand("promote-node NAME", "Record in the company's files that a read replica will vote", 1,
		func(company *founding.Company, arguments []string) (string, error) {
			return fmt.Sprintf("Recorded %[1]s as a voter. Now run: nerova node promote %[1]s", arguments[0]),
				company.PromoteNode(arguments[0])
		})
}

func newCompanyRemoveNodeCommand(flags *companyFlags) *cobra.Command {
	var command *cobra.Command
	command = flags.newEditCommand("remove-node NAME", "Remove a node from the admin profile and the member file", 1,
		func(company *founding.Company, arguments []string) (string, error) {
			if running := findServingCompany(command.Context(), company); running != nil {
				company.AdoptReadReplicas(func(name string) bool { return running.findMember(name).GetReadOnly() })
			}
			return fmt.Sprintf("Removed %s from the company's files. Its directory was not deleted.", arguments[0]),
				company.RemoveNode(arguments[0])
		})
	return command
}

func newCompanyRenewCommand(flags *companyFlags) *cobra.Command {
	var dayCount uint16
	var hosts []string
	command := flags.newEditCommand("renew", "Renew the TLS certificates of all nodes", 0,
		func(company *founding.Company, _ []string) (string, error) {
			if dayCount == 0 {
				return "", errors.New("--days is 0, expected at least 1")
			}
			if hosts != nil {
				if err := company.SetCertificateHosts(hosts); err != nil {
					return "", err
				}
			}
			expiry := time.Now().AddDate(0, 0, int(dayCount))
			isAuthorityRenewed, err := company.RenewCertificates(expiry)
			message := fmt.Sprintf("Renewed until %s. Copy each NODE/node.pem to its node; no restart is needed.",
				expiry.Format(time.DateOnly))
			if isAuthorityRenewed {
				message += "\nThe CA certificate was extended too. Copy common/ca.pem to all clients."
			}
			return message, err
		})
	command.Flags().Uint16Var(&dayCount, "days", uint16(pki.DefaultValidity.Hours()/24), "validity in days")
	addCertificateHostFlag(command, &hosts)
	return command
}

func newRotateKeyCommand(flags *companyFlags) *cobra.Command {
	var kind string
	command := flags.newSigningKeyCommand("rotate-key", "Generate a new key for governance to approve",
		func(company *founding.Company) (string, error) {
			addKey, instruction := company.AddSigningKey, "Copy %s to every node."
			switch kind {
			case "signing":
			case "encryption":
				addKey, instruction = company.AddEncryptionKey, "Copy %s to every node, and keep the earlier keys for good."
			case "recovery":
				addKey, instruction = company.AddRecoveryKey, "Keep %s offline, and back it up. Copy common/ to every node."
			default:
				return "", fmt.Errorf("--kind is %q, expected signing, encryption or recovery", kind)
			}
			path, err := addKey()
			return fmt.Sprintf(instruction+` Then publish %s for "nerova governance update-company".`,
				path, company.GetPath(founding.MemberFileName)), err
		})
	command.Flags().StringVar(&kind, "kind", "signing", "the key to replace: signing, encryption, recovery")
	return command
}

func newAddKeysCommand(flags *companyFlags) *cobra.Command {
	return flags.newEditCommand("add-keys", "Generate the keys of rule version 2 that the member file lacks", 0,
		func(company *founding.Company, _ []string) (string, error) {
			paths, err := company.AddMissingKeys()
			return fmt.Sprintf("Generated %d keys. Copy common/ to every node, and back up the company directory. "+
				`Then publish %s for "nerova governance upgrade-rules".`,
				len(paths), company.GetPath(founding.MemberFileName)), err
		})
}

func newRotateAuthorityCommand(flags *companyFlags) *cobra.Command {
	newStepCommand := func(name, summary, nextAction string, step func(*founding.Company) error) *cobra.Command {
		return flags.newEditCommand(name, summary, 0, func(company *founding.Company, _ []string) (string, error) {
			return nextAction, step(company)
		})
	}
	return newGroupCommand("rotate-ca", "Replace the company's CA in three steps",
		newStepCommand("prepare", "Step 1: generate a CA and trust it beside the current one",
			"Copy common/ca.pem to all nodes and clients, and have governance approve member.json. Then run \"activate\".",
			(*founding.Company).PrepareAuthority),
		newStepCommand("activate", "Step 2: reissue the node certificates under the new CA",
			"Copy each NODE/node.pem to its node, and reissue any client certificates. Then run \"retire\".",
			(*founding.Company).ActivateAuthority),
		newStepCommand("retire", "Step 3: stop trusting the old CA",
			"Copy common/ca.pem to all nodes and clients, and have governance approve member.json.",
			(*founding.Company).RetireAuthorities))
}
