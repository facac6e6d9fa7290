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
	"strconv"
	"strings"
	"time"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/nerova-freight/ledger/internal/cli/importer"
	"github.com/nerova-freight/ledger/internal/platform/timetext"
)

// maxListedRowCount is the size up to which the text output lists the successful rows too.
const maxListedRowCount = 50

type importFlags struct {
	parse               importer.ParseOptions
	run                 importer.RunOptions
	columns             []string
	timezone, dateOrder string
	reportFile          string
}

// importReport is the JSON output of nerova import.
type importReport struct {
	Mode           importer.Mode             `json:"mode"`
	IsDryRun       bool                      `json:"dry_run"`
	SharedColumns  map[importer.Field]string `json:"shared_columns"`
	PrivateColumns []string                  `json:"private_columns"`
	Counts         map[importer.Status]int   `json:"counts"`
	Rows           []importer.RowResult      `json:"rows"`
}

func newImportCommand(flags *globalFlags) *cobra.Command {
	var values importFlags
	command := &cobra.Command{
		Use:   "import FILE",
		Short: "Register or hand off the containers in a CSV file",
		Long: `Register or hand off the containers in a CSV file.

The file needs the column container, and may have to, event_type, event_time, location and seal. A file
with a to column hands off; any other registers. Every member sees those columns. All other columns stay
in this company's private records, under import/CONTAINER/.

Importing a file again moves nothing twice. The exit code is 0 only if every row is in the ledger.`,
		Example: "  nerova import gate-out.csv --column container='Box No' --column to=Receiver --timezone Europe/Amsterdam --dry-run",
		Args:    cobra.ExactArgs(1),
	}
	setClientRun(flags, command, func(ctx context.Context, call *clientCall, arguments []string) error {
		return values.importFile(ctx, call, arguments[0])
	})
	set := command.Flags()
	set.BoolVar(&values.run.IsDryRun, "dry-run", false, "check every row against the ledger and write nothing")
	set.StringArrayVar(&values.columns, "column", nil, "fill a shared field from a column with another name, as `FIELD=HEADER`; load, remark and outside_party are filled only this way")
	set.StringVar(&values.timezone, "timezone", "", "the `ZONE` of event times without an offset, such as Europe/Amsterdam or +02:00")
	set.StringVar(&values.dateOrder, "date-order", "", "the `ORDER` in dates such as 01/07/2026: dmy or mdy")
	set.StringVar(&values.parse.Encoding, "encoding", "", "the file's text `ENCODING`, such as windows-1252 (default UTF-8, or what a byte order mark says)")
	set.BoolVar(&values.parse.AsMarked, "as-marked", false, "register markings that are not valid ISO 6346 or ILU numbers")
	set.StringVar(&values.parse.Batch, "batch", "", "treat rows as new moves even if they equal rows imported under another `NAME`")
	set.BoolVar(&values.run.RetryRejected, "retry-rejected", false, "run rows that an earlier import rejected, even if their containers have changed since")
	set.StringVar(&values.reportFile, "report", "", "write every row's result to this CSV `FILE`")
	return command
}

func (f *importFlags) parseOptions() (err error) {
	f.parse.ColumnNames = map[importer.Field]string{}
	for _, mapping := range f.columns {
		field, header, _ := strings.Cut(mapping, "=")
		if header == "" || !slices.Contains(importer.Fields, importer.Field(field)) {
			return fmt.Errorf("--column is %q, expected FIELD=HEADER with FIELD one of %v", mapping, importer.Fields)
		}
		f.parse.ColumnNames[importer.Field(field)] = header
	}
	order := timetext.DateOrder(strings.ToLower(f.dateOrder))
	if order != "" && order != timetext.DayFirst && order != timetext.MonthFirst {
		return fmt.Errorf("--date-order is %q, expected dmy or mdy", f.dateOrder)
	}
	if f.parse.Times.DateOrder = order; f.timezone != "" {
		if f.parse.Times.Location, err = timetext.ParseLocation(f.timezone); err != nil {
			return fmt.Errorf("--timezone: %w", err)
		}
	}
	return nil
}

func (f *importFlags) parseFile(input io.Reader, path string) (*importer.File, error) {
	if err := f.parseOptions(); err != nil {
		return nil, err
	}
	if path != "-" {
		opened, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		defer opened.Close()
		input = opened
	}
	file, err := importer.Parse(input, f.parse)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return file, nil
}

func (f *importFlags) importFile(ctx context.Context, call *clientCall, path string) error {
	file, err := f.parseFile(call.command.InOrStdin(), path)
	if err != nil {
		return err
	}
	var reportFile *os.File
	if f.reportFile != "" {
		// The report must neither replace the input nor fail after the rows have been written.
		if reportFile, err = createOutputFile(f.reportFile, path); err != nil {
			return err
		}
		defer reportFile.Close()
	}
	if !call.flags.isJSON {
		printImportPlan(call.command.OutOrStdout(), file, f.run.IsDryRun)
	}
	bar := progressbar.NewOptions(max(len(file.Rows), 1),
		progressbar.OptionSetWriter(os.Stderr), progressbar.OptionSetVisibility(term.IsTerminal(int(os.Stderr.Fd()))),
		progressbar.OptionShowCount(), progressbar.OptionThrottle(100*time.Millisecond), progressbar.OptionClearOnFinish())
	f.run.FileName, f.run.OnRowDone = filepath.Base(path), func() { _ = bar.Add(1) }
	results, err := importer.Run(ctx, call.Client, file, f.run)
	_ = bar.Finish() // A failure to draw the bar is no failure of the import.
	if err != nil {
		return err
	}
	report := importReport{
		Mode: file.Mode, IsDryRun: f.run.IsDryRun, SharedColumns: file.SharedColumns,
		PrivateColumns: append([]string{}, file.PrivateColumns...), Counts: map[importer.Status]int{}, Rows: results,
	}
	for _, status := range importer.Statuses {
		report.Counts[status] = 0
	}
	failureCount := 0
	for _, result := range results {
		if report.Counts[result.Status]++; !result.Status.IsSuccess() {
			failureCount++
		}
	}
	err = call.flags.printResult(call.command, report, report.printText)
	if reportFile != nil {
		err = errors.Join(err, writeImportReport(reportFile, results), reportFile.Close())
	}
	if failureCount > 0 {
		err = errors.Join(err, fmt.Errorf("%d of %s failed; importing the file again is safe", failureCount, formatRowCount(len(results))))
	}
	return err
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

func printImportPlan(output io.Writer, file *importer.File, isDryRun bool) {
	if isDryRun {
		fmt.Fprint(output, "Dry run, nothing is written. ")
	}
	if file.Mode == importer.ModeHandoff {
		fmt.Fprintf(output, "Handing off the containers in %s, because the file has a to column.\n", formatRowCount(len(file.Rows)))
	} else {
		fmt.Fprintf(output, "Registering the containers in %s, because the file has no to column.\n", formatRowCount(len(file.Rows)))
	}
	var shared []string
	for _, field := range importer.Fields {
		if header, isFilled := file.SharedColumns[field]; isFilled {
			shared = append(shared, fmt.Sprintf("%s=%q", field, header))
		}
	}
	fmt.Fprintf(output, "Shared with all members: %s\n", strings.Join(shared, ", "))
	if len(file.PrivateColumns) > 0 {
		fmt.Fprintf(output, "Kept private: %s\n", escapeText(strings.Join(file.PrivateColumns, ", ")))
		if file.Mode == importer.ModeRegister {
			fmt.Fprintln(output, "If one of these names the receiver, hand off with --column to=HEADER.")
		}
	}
	if file.SharedColumns[importer.FieldEventType] != "" && file.SharedColumns[importer.FieldLoad] == "" {
		fmt.Fprintln(output, "The DCSA feed omits events without laden or empty; share that with --column load=HEADER.")
	}
}

func formatRowCount(rowCount int) string {
	if rowCount == 1 {
		return "1 row"
	}
	return fmt.Sprintf("%d rows", rowCount)
}

func (r importReport) printText(output io.Writer) {
	for _, row := range r.Rows {
		if len(r.Rows) <= maxListedRowCount || !row.Status.IsSuccess() || row.Code != "" {
			details := appendLabeled(appendLabeled(appendLabeled(nil, "", row.Action), "", row.Position), "", row.Reason)
			fmt.Fprintf(output, "line %d\t%s\t%s\t%s\n", row.Line, escapeText(fmt.Sprintf("%.32s", row.Container)), row.Status, strings.Join(details, ", "))
		}
	}
	counts := []string{formatRowCount(len(r.Rows))}
	for _, status := range importer.Statuses {
		if r.Counts[status] > 0 {
			counts = append(counts, fmt.Sprintf("%d %s", r.Counts[status], strings.ToLower(string(status))))
		}
	}
	fmt.Fprintln(output, strings.Join(counts, ", "))
	if r.Mode == importer.ModeHandoff && r.Counts[importer.StatusSkipped] > 0 {
		fmt.Fprintln(output, "Skipped rows were imported before. If they are new moves, give them an event_time or add --batch NAME.")
	}
}

func writeImportReport(output io.Writer, results []importer.RowResult) error {
	rows := [][]string{{"line", "container", "status", "action", "position", "code", "reason"}}
	for _, row := range results {
		rows = append(rows, escapeFormulas([]string{strconv.Itoa(row.Line), row.Container, string(row.Status), row.Action, row.Position, row.Code, row.Reason}))
	}
	return csv.NewWriter(output).WriteAll(rows)
}
