package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/backup"
	"github.com/nerova-freight/ledger/internal/backup/continuous"
	"github.com/nerova-freight/ledger/internal/platform/timetext"
	"github.com/nerova-freight/ledger/node"
)

// archiveFlags select a time in the continuous backup.
type archiveFlags struct {
	isSelected bool
	until      string
	source     backup.ArchiveSource
}

func (f *archiveFlags) addFlags(command *cobra.Command, acceptsLostSegments *bool) {
	flags := command.Flags()
	flags.BoolVar(&f.isSelected, "from-archive", false, "use the continuous backup in the node's archive")
	flags.StringVar(&f.until, "until", "",
		"with --from-archive, leave out the writes after `TIME`, such as 2026-03-01T14:30:00Z")
	flags.StringVar(&f.source.Target.TimelineID, "timeline", "",
		"with --from-archive, the `ID` of a timeline that \"nerova backup list\" prints (default: the latest)")
	flags.BoolVar(acceptsLostSegments, "accept-lost-segments", false,
		"go on although an archived segment is missing or corrupt")
}

// parseSource returns nil without --from-archive.
func (f *archiveFlags) parseSource(command *cobra.Command) (_ *backup.ArchiveSource, err error) {
	if !f.isSelected {
		for _, name := range []string{"until", "timeline"} {
			if command.Flags().Changed(name) {
				err = fmt.Errorf("--%s requires --from-archive", name)
			}
		}
		return nil, err
	}
	if command.Flags().Changed("until") {
		if f.source.Target.Until, err = timetext.ParseWithOffset(f.until); err != nil {
			return nil, fmt.Errorf("--until: %w", err)
		} else if f.source.Target.Until.IsZero() { // Target takes it for no limit.
			return nil, fmt.Errorf("--until is %s, which precedes the first base backup", f.until)
		}
	}
	return &f.source, nil
}

// printRestoreMessage describes the restore id, after the last restored time if the command has read the archive.
func (f *archiveFlags) printRestoreMessage(flags *globalFlags, command *cobra.Command, id consortium.RestoreID) error {
	message := describeRestore(id)
	document := map[string]string{"message": message}
	if !id.IsWildcard() {
		document["restore_id"] = id.String()
	}
	if result := f.source.Result; !result.LastTime.IsZero() {
		lastTime := continuous.FormatTime(result.LastTime)
		document["timeline"], document["last_restored_time"] = result.TimelineID, lastTime
		message = fmt.Sprintf("The last restored time is %s, on timeline %s.\n%s", lastTime, result.TimelineID, message)
	}
	return flags.printResult(command, document, func(output io.Writer) { fmt.Fprintln(output, message) })
}

func newBackupListCommand(flags *globalFlags, extensions node.Extensions) *cobra.Command {
	var configFile string
	command := &cobra.Command{
		Use:   "list --config FILE",
		Short: "List the times to which the archive can restore the company",
		Long: "List the timelines of the continuous backup. A restore, a rollback and a long outage of the archive\n" +
			"each start one. The command contacts only the archive.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			contents, err := backup.ListArchive(command.Context(), configFile, extensions)
			if err != nil {
				return err
			}
			return flags.printResult(command, contents, func(output io.Writer) { printArchiveContents(output, contents) })
		},
	}
	command.Flags().StringVar(&configFile, "config", "", "the configuration `FILE` of any of the company's nodes")
	requireFlags(command, "config")
	return command
}

func printArchiveContents(output io.Writer, contents continuous.Contents) {
	if len(contents.Timelines) == 0 {
		fmt.Fprintln(output, "The archive holds no base backup of the company.")
	} else {
		fmt.Fprintln(output, "TIMELINE\tFROM\tTO\tBASE BACKUPS")
	}
	for _, timeline := range contents.Timelines {
		fmt.Fprintf(output, "%s\t%s\t%s\t%d\n", timeline.ID, continuous.FormatTime(timeline.Start),
			continuous.FormatTime(timeline.End), len(timeline.BaseTimes))
	}
	if !contents.UnreachableEnd.IsZero() {
		fmt.Fprintf(output, "Later writes, up to %s, lack a base backup or a log object that leads to them.\n",
			continuous.FormatTime(contents.UnreachableEnd))
	}
}

// printBackupStatus prints nothing for a node without a continuous backup.
func printBackupStatus(output io.Writer, status *nerovav1.BackupStatus) {
	if status == nil {
		return
	}
	fmt.Fprintf(output, "Continuous backup: the archive lags by %.1f s", status.GetLagSeconds())
	if baseTime := status.GetBaseTime(); baseTime != nil {
		fmt.Fprintf(output, ", last base backup %s", continuous.FormatTime(baseTime.AsTime()))
	}
	fmt.Fprintln(output, ".")
}
