package cli

import (
	"fmt"
	"io"
	"slices"
	"strings"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/internal/importer"
	"github.com/nerova-freight/ledger/internal/importer/importfile"
	"github.com/nerova-freight/ledger/internal/importer/reconciler"
)

// maxListedRowCount is the size up to which the text output lists the successful rows too. A dry run lists all.
const maxListedRowCount = 50

var importModeDescriptions = map[string]string{
	importfile.ModeRegister: "Registering the containers", importfile.ModeHandoff: "Handing off the containers",
	importfile.ModeMovement: "Recording the movements",
}

// importReport is the JSON output of nerova import.
type importReport struct {
	Format         string                   `json:"format,omitempty"`
	Mode           string                   `json:"mode,omitempty"`
	IsDryRun       bool                     `json:"dry_run"`
	SharedColumns  map[string]string        `json:"shared_columns"`
	PrivateColumns []string                 `json:"private_columns"`
	Notes          []string                 `json:"notes,omitempty"`
	Counts         map[string]int           `json:"counts"`
	Rows           []*nerovav1.ImportResult `json:"rows"`
	ResumedRows    []*nerovav1.ImportResult `json:"resumed_rows,omitempty"`
	IsSourceStored bool                     `json:"source_stored,omitempty"`
}

func newImportReport(layout *nerovav1.ImportLayout, response *nerovav1.ImportResponse, isDryRun bool) *importReport {
	report := &importReport{
		Format: layout.GetFormat(), Mode: layout.GetMode(), IsDryRun: isDryRun, SharedColumns: map[string]string{},
		PrivateColumns: append([]string{}, layout.GetPrivateColumns()...), Notes: layout.GetNotes(),
		Counts: map[string]int{}, Rows: append([]*nerovav1.ImportResult{}, response.Rows...),
		ResumedRows: response.ResumedRows,
	}
	for _, column := range layout.GetSharedColumns() {
		report.SharedColumns[column.Name] = column.Value
	}
	for _, status := range importer.Statuses {
		report.Counts[status] = 0
	}
	for _, result := range report.Rows {
		report.Counts[result.Status]++
	}
	return report
}

func printImportPlan(output io.Writer, file *importfile.File, isDryRun bool) {
	if isDryRun {
		fmt.Fprint(output, "Dry run, nothing is written. ")
	}
	layout := file.Layout
	fmt.Fprintf(output, "%s in %s of %s.\n",
		importModeDescriptions[layout.Mode], formatRowCount(len(file.Rows)), strings.ToUpper(layout.Format))
	var shared []string
	for _, column := range layout.SharedColumns {
		shared = append(shared, fmt.Sprintf("%s=%q", column.Name, column.Value))
	}
	if len(shared) > 0 {
		fmt.Fprintf(output, "In the shared entries: %s\n", strings.Join(shared, ", "))
	}
	if len(layout.PrivateColumns) > 0 {
		fmt.Fprintf(output, "Kept private: %s\n", escapeText(strings.Join(layout.PrivateColumns, ", ")))
	}
	for _, note := range layout.Notes {
		fmt.Fprintln(output, note)
	}
}

func formatRowCount(rowCount int) string {
	if rowCount == 1 {
		return "1 row"
	}
	return fmt.Sprintf("%d rows", rowCount)
}

func printImportResults(output io.Writer, results []*nerovav1.ImportResult) {
	for _, row := range results {
		if len(results) > maxListedRowCount && importer.IsSuccess(row.Status) && row.Code == "" && row.Shared == nil {
			continue
		}
		source := appendLabeled([]string{importer.FormatLocation(row.Line, row.Segment)}, "of ", row.File)
		details := appendLabeled(appendLabeled(appendLabeled(nil, "", row.Action), "", row.Position), "", row.Code)
		details = appendLabeled(details, "", row.Reason)
		details = appendLabeled(details, "read as: ", formatParsedValues(row.Shared))
		fmt.Fprintf(output, "%s\t%s\t%s\t%s\n", strings.Join(source, " "),
			escapeText(fmt.Sprintf("%.32s", row.Container)), row.Status, strings.Join(details, ", "))
	}
}

// formatParsedValues returns "" if shared is nil.
func formatParsedValues(shared *nerovav1.CustodyOperation) string {
	parties := appendLabeled(appendLabeled(nil, "to ", shared.GetTo()), "operator ", shared.GetCompany())
	event := listEventParts(shared, false, nerovav1.DetailsAccess(0))
	return strings.Join(slices.Concat(parties, event), ", ")
}

func (r *importReport) printText(output io.Writer) {
	if r.IsSourceStored {
		fmt.Fprintln(output, "The source is stored.")
	}
	printImportResults(output, r.Rows)
	if len(r.ResumedRows) > 0 {
		fmt.Fprintf(output, "Also ran %s that earlier files left waiting.\n", formatRowCount(len(r.ResumedRows)))
		printImportResults(output, r.ResumedRows)
	}
	counts := []string{formatRowCount(len(r.Rows))}
	for _, status := range importer.Statuses {
		if r.Counts[status] > 0 {
			counts = append(counts, fmt.Sprintf("%d %s", r.Counts[status], strings.ToLower(status)))
		}
	}
	fmt.Fprintln(output, strings.Join(counts, ", "))
}

func (r *importReport) listCSVRows() [][]string {
	rows := [][]string{{"line", "container", "status", "action", "position", "code", "reason", "segment", "file", "fact"}}
	for _, row := range slices.Concat(r.Rows, r.ResumedRows) {
		rows = append(rows, []string{
			formatUnlessZero(row.Line), row.Container, row.Status, row.Action, row.Position, row.Code, row.Reason,
			formatUnlessZero(row.Segment), row.File, row.Fact,
		})
	}
	return rows
}

func formatUnlessZero(number uint32) string {
	if number == 0 {
		return ""
	}
	return fmt.Sprint(number)
}

// checkRows fails unless the ledger says what every row says.
func (r *importReport) checkRows() error {
	waitingCount, failureCount := r.Counts[reconciler.StatusWaiting], 0
	for status, count := range r.Counts {
		if !importer.IsSuccess(status) && status != reconciler.StatusWaiting {
			failureCount += count
		}
	}
	switch total := formatRowCount(len(r.Rows)); {
	case failureCount > 0:
		return fmt.Errorf("%d of %s failed, and %d committed; importing the file again is safe", failureCount, total,
			r.Counts[reconciler.StatusCommitted])
	case waitingCount > 0:
		return fmt.Errorf("%d of %s must wait for another company, a move or a decision; repeat the command to check",
			waitingCount, total)
	}
	return nil
}
