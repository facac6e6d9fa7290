package cli

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/backup"
	"github.com/nerova-freight/ledger/internal/backup/continuous"
	"github.com/nerova-freight/ledger/node"
)

func newBackupCommand(flags *globalFlags, extensions node.Extensions) *cobra.Command {
	return newGroupCommand("backup", "Back up a running company, verify a backup, or restore from one",
		newBackupCreateCommand(flags, extensions), newBackupVerifyCommand(flags, extensions),
		newBackupListCommand(flags, extensions), newBackupWritesCommand(extensions),
		newBackupRestoreCommand(flags, extensions))
}

func newBackupCreateCommand(flags *globalFlags, extensions node.Extensions) *cobra.Command {
	var configFile string
	command := &cobra.Command{
		Use:   "create --config FILE DIRECTORY",
		Short: "Copy the company's ledger from its running nodes; a repeat transfers only the difference",
		Long: "Copy the company's ledger from its running nodes, with the credentials of the node of --config.\n" +
			"The backup holds private records unencrypted. It holds no keys and no archived segments.",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			description, err := backup.Create(command.Context(), configFile, extensions, arguments[0])
			if err != nil {
				return err
			}
			return flags.printResult(command, description, func(output io.Writer) {
				contents := "every write"
				if len(description.DamagedSegmentDigests)+description.LostSegmentCount > 0 {
					contents = "only the still readable writes"
				}
				fmt.Fprintf(output, "%s holds %s that %s acknowledged before %s.\n", arguments[0], contents, description.Company,
					description.Time.Format(time.RFC3339))
				printBackupContents(output, description)
				fmt.Fprintf(output, "bytes transferred\t%d\n", description.DownloadedBytes)
			})
		},
	}
	command.Flags().StringVar(&configFile, "config", "", "the configuration `FILE` of any of the company's nodes")
	requireFlags(command, "config")
	return command
}

func newBackupVerifyCommand(flags *globalFlags, extensions node.Extensions) *cobra.Command {
	options := backup.VerifyOptions{Extensions: extensions}
	var archive archiveFlags
	command := &cobra.Command{
		Use:   "verify --config FILE {DIRECTORY | --from-archive [--until TIME]}",
		Short: "Prove that a backup can be restored, without contacting any node",
		Long: "Restore the backup in a temporary directory, check all that a restore needs and open the ledger.\n" +
			"The command does not change the backup, and is safe while the company runs.\n\n" +
			"Once in each archive.base_backup_interval, the leader reads back each chain's newest 16 archived segments\n" +
			"and 16 older ones that it still holds, and replaces corrupt ones. If this command names another, delete its\n" +
			"object while the leader holds that segment; the next base backup uploads it.",
		Args: cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			if archive.isSelected == (len(arguments) == 1) {
				return errors.New("expected either a backup DIRECTORY or --from-archive")
			}
			if options.Archive, err = archive.parseSource(command); err != nil {
				return err
			} else if options.Archive == nil {
				options.Directory = arguments[0]
			}
			description, err := backup.Verify(command.Context(), options)
			if err != nil {
				return err
			}
			return flags.printResult(command, description, func(output io.Writer) {
				subject, condition := options.Directory, "is intact"
				if options.Archive != nil {
					subject = "The continuous backup up to " + continuous.FormatTime(description.Time)
				}
				if description.LostSegmentCount > 0 {
					condition = fmt.Sprintf("lacks %d of its archived segments", description.LostSegmentCount)
				} else if len(description.DamagedSegmentDigests) > 0 {
					condition = "lacks only the blocks that no reachable node had"
				}
				fmt.Fprintf(output, "%s %s, and %s can be restored from it.\n", subject, condition, description.Company)
				printBackupContents(output, description)
			})
		},
	}
	addVerifyFlags(command, &options)
	archive.addFlags(command, &options.AcceptsLostSegments)
	command.Flags().BoolVar(&options.ShouldAudit, "audit", false,
		"also execute every entry again, archived ones included, and compare the state")
	return command
}

func addVerifyFlags(command *cobra.Command, options *backup.VerifyOptions) {
	command.Flags().StringVar(&options.ConfigFile, "config", "", "the configuration `FILE` of any of the company's nodes")
	command.Flags().StringVar(&options.WorkDirectory, "work-directory", "",
		"a `DIRECTORY` with room for a copy of the backup (default: the backup's parent, or the current directory)")
	requireFlags(command, "config")
}

func printBackupContents(output io.Writer, description backup.Description) {
	fmt.Fprintf(output, "generation\t%d\nprivate entries\t%d\nshared entries\t%d\n",
		description.Generation, description.PrivateSize, description.SharedSize)
	if count := len(description.DamagedSegmentDigests); count > 0 {
		fmt.Fprintf(output, "damaged segments\t%d\n", count)
	}
	if description.LostSegmentCount > 0 {
		fmt.Fprintf(output, "lost segments\t%d\n", description.LostSegmentCount)
	}
	if description.LacksHistory {
		fmt.Fprintln(output, "shared entries before the snapshot\tincomplete")
	}
}

func newBackupRestoreCommand(flags *globalFlags, extensions node.Extensions) *cobra.Command {
	options := backup.RestoreOptions{Extensions: extensions}
	var archive archiveFlags
	command := &cobra.Command{
		Use:   "restore --config FILE {--from DIRECTORY | --from-archive | --without-backup | --restore-id ID}",
		Short: "Prepare a node of a company that has lost every node",
		Long: "Run this with --from or --from-archive on the node whose name sorts first, which prints a restore id.\n" +
			"Then run it with that --restore-id on each other node.\n" +
			"Private writes made after the backup are lost. " +
			"If a majority of the nodes still have their data, do not restore.\n" +
			"To test a backup, use \"nerova backup verify\" instead.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if options.Archive, err = archive.parseSource(command); err != nil {
				return err
			}
			id, err := backup.Restore(command.Context(), options)
			if err != nil {
				return err
			}
			return archive.printRestoreMessage(flags, command, id)
		},
	}
	command.Flags().StringVar(&options.ConfigFile, "config", "", "the node's configuration `FILE`")
	command.Flags().StringVar(&options.Directory, "from", "",
		"the backup `DIRECTORY`, or the ledger or discarded-N directory of a stopped node that survived")
	command.Flags().Uint64Var(&options.Generation, "generation", 0,
		"a lower bound for the new generation; the same number on all nodes can replace --restore-id")
	addRestoreIDFlag(command, &options.RestoreID, "on the other nodes, the `ID` that the first node has printed")
	command.Flags().BoolVar(&options.HasNoBackup, "without-backup", false,
		"in place of --from, if no backup exists: start with no private records, and replay the shared chain")
	archive.addFlags(command, &options.AcceptsLostSegments)
	command.MarkFlagsMutuallyExclusive("from", "from-archive", "without-backup")
	requireFlags(command, "config")
	return command
}

func describeRestore(id consortium.RestoreID) string {
	subject := fmt.Sprintf("restore %s. Each other node needs --restore-id %[1]s", id)
	if id.IsWildcard() {
		subject = fmt.Sprint("generation ", id.GetGeneration())
	}
	return "The node is ready to start in " + subject + ".\nStart the nodes, run \"nerova company rotate-key\" and have " +
		"governance approve the new key. Shared writes and linearizable reads of shared data wait until then."
}
