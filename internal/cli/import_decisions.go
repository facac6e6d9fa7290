package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/importer"
	"github.com/nerova-freight/ledger/internal/importer/importfile"
)

func newImportResolveCommand(flags *globalFlags) *cobra.Command {
	request := &nerovav1.ImportRequest{}
	command := &cobra.Command{
		Use:   "resolve FACT",
		Short: "Decide what a held row means",
		Long: `Store a decision about an imported row, and reconcile its container.

"nerova import --waiting" lists each held row with its FACT, its cause and the command that decides it.`,
		Example: "  nerova import resolve NRVU0000070/5c1f0e9a7b3d2c4e6f8a9b0c --new-move",
		Args:    cobra.ExactArgs(1),
	}
	setClientRun(flags, command, func(ctx context.Context, call *clientCall, arguments []string) error {
		if request.Resolve = arguments[0]; request.Resolve == "" {
			return errors.New("FACT is empty, expected CONTAINER/DIGEST")
		}
		response, err := call.Import(ctx, request)
		if err != nil {
			return err
		}
		report := newImportReport(nil, response, request.DryRun)
		return errors.Join(call.flags.printResult(call.command, report, report.printText), report.checkRows())
	})
	set := command.Flags()
	set.StringVar(&request.SameAs, "same-as", "", "the row is a later version of the move of this `FACT`")
	set.BoolVar(&request.NewMove, "new-move", false, "the row is a move of its own")
	set.StringVar(&request.After, "after", "", "the row follows this `FACT` of the same move")
	set.BoolVar(&request.Discard, "discard", false, "the row is wrong; this also undoes its effect on the ledger")
	set.BoolVar(&request.Apply, "apply", false,
		"send the row's move once, although it was corrected, withdrawn or declined, or an earlier move is missing")
	set.BoolVar(&request.DryRun, "dry-run", false, "print the decision's effect and write nothing")
	return command
}

func newImportSourceCommand(flags *globalFlags) *cobra.Command {
	request := &nerovav1.ImportRequest{SetSource: true}
	command := &cobra.Command{
		Use:   "set NAME FILE",
		Short: "Store a sender's options from a TOML file",
		Long: `Store the options of the source NAME, which is a UNB sender or a value of --source.

FILE may have kind, identity, revision_column, timezone, date_order, private_columns and ignore_rows, and
the tables parties, location_codes, columns and patterns. A change of a stored source prints the operations
that result from it, and needs --apply. "nerova record list import-source/" lists the sources.`,
		Args: cobra.ExactArgs(2),
	}
	setClientRun(flags, command, func(ctx context.Context, call *clientCall, arguments []string) (err error) {
		request.Source, request.FileName = arguments[0], filepath.Base(arguments[1])
		if request.File, err = os.ReadFile(arguments[1]); err != nil {
			return err
		}
		response, err := importAllPages(ctx, call.Client, request)
		if err != nil && len(response.Rows) == 0 {
			return err
		}
		report := newImportReport(nil, response, !request.Apply)
		report.IsSourceStored = response.SourceStored
		err = errors.Join(err, call.flags.printResult(call.command, report, report.printText))
		switch {
		case request.Apply:
			return errors.Join(err, report.checkRows())
		case !response.SourceStored:
			return errors.Join(err, fmt.Errorf("the source %s is unchanged; add --apply to store it", request.Source))
		}
		return err
	})
	command.Flags().BoolVar(&request.Apply, "apply", false, "store a changed source, and run the resulting operations")
	return newGroupCommand("source", "Declare how a sender's files are read", command)
}

// readImportSource returns the source called name, which has no options if it is not stored.
func readImportSource(ctx context.Context, reader *client.Client, name string) (*importfile.Source, error) {
	key := importer.GetSourceKey(name)
	record, err := reader.GetRecord(ctx, &nerovav1.GetRecordRequest{Key: key, Linearizable: true})
	if err != nil && !errors.Is(err, client.ErrNotFound) {
		return nil, err
	}
	return importer.DecodeSource(key, record.GetValue())
}
