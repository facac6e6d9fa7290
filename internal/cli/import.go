package cli

import (
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/internal/importer/importfile"
)

const maxInputFileBytes = 512 << 20

func newImportCommand(flags *globalFlags) *cobra.Command {
	request := &nerovav1.ImportRequest{}
	var reportPath string
	command := &cobra.Command{
		Use:   "import FILE",
		Short: "Record the moves in a CSV or EDIFACT file",
		Long: `Record the moves in a CSV file, or in EDIFACT CODECO and COARRI messages.

A CSV file needs the column container, and may have to, event_type, event_time, location and seal. With
to it hands off. With event_type or event_time but no to, it records movements. Any other file needs --mode.
The other columns and EDIFACT's references stay in this company's private records, under import/CONTAINER/.

Importing a file again moves nothing twice, and a changed row corrects its move. The exit code is 0 only
if every move of the file is reconciled. A row that the sender's --identity rule cannot assign to a move
is WAITING, with its cause and the command that decides it.

Copies of another company's reports need --kind copy, and are then only compared with the ledger.`,
		Example: `  nerova import gate-out.csv --event-type GTOT --column 'container=Container No' --dry-run
  nerova import discharge.edi --identity document --timezone Europe/Amsterdam --party MSK=carrier1
  nerova import from-terminal.edi --kind copy --identity document --timezone Europe/Amsterdam
  nerova import fleet.csv --mode register
  nerova import --waiting`,
		Args: func(command *cobra.Command, arguments []string) error {
			if request.Waiting {
				return cobra.ExactArgs(0)(command, arguments)
			}
			return cobra.ExactArgs(1)(command, arguments)
		},
	}
	setClientRun(flags, command, func(ctx context.Context, call *clientCall, arguments []string) error {
		return runImport(ctx, call, request, strings.Join(arguments, ""), reportPath)
	})
	set := command.Flags()
	addFileFlags(set, request, &reportPath)
	set.BoolVar(&request.DryRun, "dry-run", false, "check every row against the ledger and write nothing")
	set.BoolVar(&request.Waiting, "waiting", false, "instead of a file, run and list the rows that wait")
	set.StringArrayVar(&request.PrivateColumn, "private-column", nil, "keep the column with this `HEADER` private")
	set.StringArrayVar(&request.Pattern, "pattern", nil,
		"the values that a shared CSV column of free text may have, as `FIELD=REGEXP` or FIELD=any")
	set.StringArrayVar(&request.LocationCode, "location-code", nil,
		"the place for a sender's own location code, as `CODE=UN/LOCODE`")
	set.StringVar(&request.Timezone, "timezone", "",
		"the `ZONE` of times without an offset, such as Europe/Amsterdam or +02:00")
	set.StringVar(&request.DateOrder, "date-order", "",
		"the `ORDER` in dates such as 01/07/2026 or 27-Jan-05: dmy, mdy or ymd")
	set.StringVar(&request.Mode, "mode", "", "the `MODE` of a CSV file: register, handoff or movement")
	set.StringVar(&request.EventType, "event-type", "", "the event `TYPE` of CSV rows without one")
	set.StringVar(&request.To, "to", "",
		"the receiving `MEMBER` of CSV rows without one, and of EDIFACT loads with an unknown operator")
	set.StringArrayVar(&request.Party, "party", nil, "the member for an EDIFACT operator's code, as `CODE=MEMBER`")
	set.BoolVar(&request.AsMarked, "as-marked", false, "accept markings that are not valid ISO 6346 or ILU numbers")
	set.StringVar(&request.Batch, "batch", "",
		"treat rows without a time of day as new moves, even if they equal rows imported under another `NAME`")
	set.StringVar(&request.Source, "source", "",
		"use and extend the stored options of the source `NAME` (default: an EDIFACT file's UNB sender)")
	set.StringVar(&request.Kind, "kind", "",
		"the `KIND` of the source: copy, for another company's reports, which are only compared, or own")
	set.StringVar(&request.Identity, "identity", "",
		"the `RULE` that identifies the source's moves: document, event, reference:QUALIFIER or column:HEADER")
	set.StringVar(&request.RevisionColumn, "revision-column", "",
		"order the versions of a CSV row by the integer or time in the column with this `HEADER`")
	command.AddCommand(newImportResolveCommand(flags), newImportSourceCommand(flags))
	return command
}

// addFileFlags adds the flags that import and reconcile share.
func addFileFlags(set *pflag.FlagSet, request *nerovav1.ImportRequest, reportPath *string) {
	set.StringArrayVar(&request.Column, "column", nil, "fill a field from a CSV column, as `FIELD=HEADER`")
	set.StringArrayVar(&request.IgnoreRows, "ignore-rows", nil, "skip CSV rows without a container that match `REGEXP`")
	set.StringVar(&request.Encoding, "encoding", "",
		"the file's text `ENCODING`, such as windows-1252 (default UTF-8, or what the file declares)")
	set.StringVar(reportPath, "report", "", "write the results to this CSV `FILE`")
}

// parseInputFile reads the file at path, or standard input for "-", under the options of request.
func parseInputFile(
	call *clientCall, path string, request *nerovav1.ImportRequest,
	parse func(*nerovav1.ImportRequest) (*importfile.File, error),
) (*importfile.File, error) {
	input := call.command.InOrStdin()
	if path != "-" {
		opened, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		defer opened.Close()
		input = opened
	}
	data, err := io.ReadAll(io.LimitReader(input, maxInputFileBytes+1))
	if err != nil {
		return nil, err
	}
	if len(data) > maxInputFileBytes {
		return nil, fmt.Errorf("%s has more than %d bytes; split it", path, maxInputFileBytes)
	}
	request.File, request.FileName = data, strings.ToValidUTF8(filepath.Base(path), "?")
	file, err := parse(request)
	request.File = nil
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return file, nil
}

func runImport(ctx context.Context, call *clientCall, request *nerovav1.ImportRequest, path, reportPath string) error {
	file := &importfile.File{}
	var err error
	if !request.Waiting {
		file, err = parseInputFile(call, path, request, func(request *nerovav1.ImportRequest) (*importfile.File, error) {
			return importfile.Parse(ctx, request, func(name string) (*importfile.Source, error) {
				return readImportSource(ctx, call.Client, name)
			}, func(int) error { return nil })
		})
	}
	if err != nil {
		return err
	}
	writeReport, err := openReportFile(reportPath, path)
	if err != nil {
		return err
	}
	var response *nerovav1.ImportResponse
	if request.Waiting {
		reportUnusedFileFlags(call.command)
		response, err = importAllPages(ctx, call.Client, request)
	} else {
		if !call.flags.isJSON {
			printImportPlan(call.command.OutOrStdout(), file, request.DryRun)
		}
		response, err = importRows(ctx, call.Client, request, file.Rows)
	}
	report := newImportReport(file.Layout, response, request.DryRun)
	printErr := call.flags.printResult(call.command, report, report.printText)
	return errors.Join(err, printErr, writeReport(report.listCSVRows), report.checkRows())
}

// reportUnusedFileFlags names each flag of command that says how to read a file, since --waiting reads none.
func reportUnusedFileFlags(command *cobra.Command) {
	command.LocalNonPersistentFlags().VisitAll(func(flag *pflag.Flag) {
		if flag.Changed && !slices.Contains([]string{"waiting", "dry-run", "report", "timeout", "node"}, flag.Name) {
			command.PrintErrf("--%s has no effect with --waiting; import the file again with it.\n", flag.Name)
		}
	})
}

// openReportFile creates the file of --report, unless path is empty. A report must neither replace the input nor fail
// after the work is done. write closes the file.
func openReportFile(path, inputPath string) (write func(listRows func() [][]string) error, err error) {
	if path == "" {
		return func(func() [][]string) error { return nil }, nil
	}
	output, err := createOutputFile(path, inputPath)
	return func(listRows func() [][]string) error {
		rows := listRows()
		for index, row := range rows {
			rows[index] = escapeFormulas(row)
		}
		return errors.Join(csv.NewWriter(output).WriteAll(rows), output.Close())
	}, err
}

// createOutputFile creates path, readable by its owner only, unless it is the file at inputPath.
func createOutputFile(path, inputPath string) (*os.File, error) {
	output, outputErr := os.Stat(path)
	input, inputErr := os.Stat(inputPath)
	if outputErr == nil && inputErr == nil && os.SameFile(output, input) {
		return nil, fmt.Errorf("%s is the input file", path)
	}
	return os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
}
