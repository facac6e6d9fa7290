package cli

import (
	"bytes"
	"cmp"
	"context"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/internal/api/apijson"
	"github.com/nerova-freight/ledger/internal/platform/atomicfile"
	"github.com/nerova-freight/ledger/internal/platform/tuning"
	"github.com/nerova-freight/ledger/ledger"
)

var exportColumns = []string{
	"position", "commit_time", "origin", "operation", "status", "action", "code", "reason", "version",
	"container", "holder", "giver", "receiver", "event_type", "event_time", "location", "load", "seal", "remark",
	"outside_party",
	"key", "vessel", "voyage", "facility", "details_access", "json",
}

type exportFlags struct {
	selection  viewFlags
	format     string
	outputFile string
	includeRaw bool
}

func newExportCommand(flags *globalFlags) *cobra.Command {
	var values exportFlags
	command := &cobra.Command{
		Use:   "export",
		Short: "Write the company's ledger as JSON Lines or CSV",
		Long: `Write the company's ledger, as it is when the command starts, as JSON Lines or CSV.

The export includes private records. A CSV row has the common fields in columns, and the whole
transaction in the column json. In the other columns, ' precedes what a spreadsheet would run as a formula.`,
		Args: cobra.NoArgs,
	}
	command.Flags().StringVar(&values.format, "format", "",
		"jsonl or csv (default: csv if --output ends in .csv, otherwise jsonl)")
	command.Flags().StringVarP(&values.outputFile, "output", "o", "",
		"write to `FILE`, which appears only when complete (default: standard output)")
	command.Flags().BoolVar(&values.includeRaw, "raw", false, "add each entry's stored bytes to JSON Lines")
	return values.selection.register(newReadCommand(flags, command,
		func(ctx context.Context, call *clientCall, _ []string) error {
			if values.format = strings.ToLower(values.format); values.format == "" {
				switch extension := strings.ToLower(filepath.Ext(values.outputFile)); extension {
				case ".csv":
					values.format = "csv"
				case ".xlsx", ".xls", ".ods", ".tsv":
					return fmt.Errorf("--output ends in %s, but the formats are jsonl and csv; a spreadsheet opens a .csv file",
						extension)
				}
			}
			if values.format != "" && values.format != "jsonl" && values.format != "csv" {
				return fmt.Errorf("--format is %q, expected jsonl or csv", values.format)
			}
			if strings.EqualFold(values.selection.viewName, "events") {
				return errors.New(`--view is "events", expected ledger, shared or private; "nerova watch" has that view`)
			}
			if values.outputFile == "" {
				return values.export(ctx, call, command.OutOrStdout())
			}
			return values.exportToFile(ctx, call)
		}))
}

func (f *exportFlags) exportToFile(ctx context.Context, call *clientCall) error {
	if info, err := os.Lstat(f.outputFile); err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("--output %s is not a regular file; redirect standard output instead", f.outputFile)
	}
	return atomicfile.Write(f.outputFile, 0o600, func(output io.Writer) error { return f.export(ctx, call, output) })
}

// exportWorkerCount pages of exportPageBytes are formatted at once.
const (
	exportWorkerCount = 4
	exportPageBytes   = 128 << 10
)

func (f *exportFlags) export(ctx context.Context, call *clientCall, output io.Writer) error {
	tuning.AllocateBallast()
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(exportWorkerCount)
	// lastWrite is closed once the previous page is written, and is nil before the first page.
	var lastWrite chan struct{}
	err := f.visitPages(ctx, call, func(entries []*nerovav1.Entry) {
		previousWrite, write := lastWrite, make(chan struct{})
		lastWrite = write
		workers.Go(func() error {
			text, err := f.formatPage(entries, previousWrite == nil)
			if err == nil && previousWrite != nil {
				select {
				case <-previousWrite:
				case <-ctx.Done():
					err = ctx.Err()
				}
			}
			if err == nil {
				_, err = output.Write(text)
			}
			if err == nil {
				close(write)
			}
			return err
		})
	})
	return cmp.Or(workers.Wait(), err)
}

func (f *exportFlags) formatPage(entries []*nerovav1.Entry, isFirst bool) ([]byte, error) {
	text := bytes.NewBuffer(make([]byte, 0, len(entries)<<10))
	table := csv.NewWriter(text)
	if f.format == "csv" && isFirst {
		_ = table.Write(exportColumns) // Error reports a failure.
	}
	for _, entry := range entries {
		switch {
		case entry.Transaction == nil && !f.selection.includeAll:
		case f.format == "csv":
			_ = table.Write(escapeFormulas(formatExportRow(entry))) // Error reports a failure.
		default:
			if err := apijson.WriteLine(text, entry); err != nil {
				return nil, err
			}
		}
	}
	table.Flush()
	return text.Bytes(), table.Error()
}

// visitPages visits the view's entries, up to its end at the time of the first page. Following
// the end instead would never finish on a busy ledger.
func (f *exportFlags) visitPages(ctx context.Context, call *clientCall, visit func([]*nerovav1.Entry)) error {
	view, err := f.selection.getView()
	if err != nil {
		return err
	}
	request := &nerovav1.ListEntriesRequest{
		View: view, After: f.selection.after, IncludeRaw: f.includeRaw, PageSize: nerovav1.MaxPageSize,
		MinimumPosition: call.minimumPosition, Linearizable: !call.isLocal,
	}
	page, err := call.ListEntries(ctx, request)
	if err != nil {
		return err
	}
	lastPosition, err := findLastPosition(ctx, call, view, page.NodePosition)
	if err != nil || request.After == lastPosition {
		return err
	}
	last, err := ledger.ParsePosition(lastPosition)
	isLast := func(entry *nerovav1.Entry) bool {
		// The node has formatted the position. Its index alone is parsed much faster.
		_, indexText, _ := strings.Cut(entry.Position, ":")
		if index, _ := strconv.ParseUint(indexText, 10, 64); index < last.Index {
			return false
		}
		position, _ := ledger.ParsePosition(entry.Position)
		return position.IsShared() == last.IsShared()
	}
	if lastIndex := slices.IndexFunc(page.Entries, isLast); lastIndex >= 0 {
		page.Entries, page.AtEnd = page.Entries[:lastIndex+1], true
	}
	if visit(page.Entries); err != nil || page.AtEnd {
		return err
	}
	// Unlike a list, a watch lets the node read a page while the previous one is transferred and decoded.
	watchRequest := &nerovav1.WatchRequest{View: view, After: page.Cursor, IncludeRaw: f.includeRaw}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	err = visitWatchedPages(call.Watch(ctx, watchRequest), call.timeout, cancel, isLast, visit)
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	return nil
}

// visitWatchedPages visits the entries of watch up to the last one. A watch reconnects without a limit, so it is
// cancelled once a page has taken timeout.
func visitWatchedPages(
	watch iter.Seq2[*nerovav1.Entry, error], timeout time.Duration, cancel context.CancelCauseFunc,
	isLast func(*nerovav1.Entry) bool, visit func([]*nerovav1.Entry),
) error {
	timer := time.AfterFunc(timeout, func() { cancel(context.DeadlineExceeded) })
	defer timer.Stop()
	var entries []*nerovav1.Entry
	byteCount := 0
	for entry, err := range watch {
		if err != nil {
			return err
		}
		if entries = append(entries, entry); isLast(entry) {
			break
		}
		if byteCount += entry.SizeVT(); byteCount >= exportPageBytes {
			timer.Stop()
			visit(entries)
			entries, byteCount = nil, 0
			timer.Reset(timeout)
		}
	}
	visit(entries)
	return nil
}

// findLastPosition returns the last position of view in the company ledger that ends at nodePosition.
func findLastPosition(ctx context.Context, call *clientCall, view nerovav1.View, nodePosition string) (string, error) {
	if view != nerovav1.View_SHARED {
		return nodePosition, nil
	}
	entry, err := call.GetEntry(ctx, &nerovav1.GetEntryRequest{Position: nodePosition})
	return cmp.Or(entry.FindLink(nerovav1.RelationShared), "shared:0"), err
}

func formatExportRow(entry *nerovav1.Entry) []string {
	transaction, result := entry.Transaction, entry.Result
	commitTime, operation, status, version := "", strings.ToLower(entry.Kind.String()), "", ""
	if entry.Time != nil {
		commitTime = apijson.FormatTime(entry.Time)
	}
	if result.GetVersion() != 0 {
		version = strconv.FormatUint(result.Version, 10)
	}
	var document proto.Message = entry
	if transaction != nil {
		operation, status, document = transaction.GetOperationName(), result.Status.String(), transaction
	}
	var detailsAccess string
	if entry.DetailsAccess != nerovav1.DetailsAccess_DETAILS_ACCESS_UNSPECIFIED {
		detailsAccess = entry.DetailsAccess.String()
	}
	_, custody := transaction.GetCustody()
	return []string{
		entry.Position, commitTime, entry.Origin, operation, status, result.GetAction(), result.GetCode(),
		result.GetReason(), version,
		custody.GetContainer(), result.GetHolder(), entry.Giver, entry.Receiver, custody.GetEventType(),
		custody.GetEventTime(),
		custody.GetLocation(), custody.GetLoad(), strings.Join(custody.GetSeals(), ";"), custody.GetRemark(),
		custody.GetOutsideParty(),
		getRecordKey(transaction),
		custody.GetVessel(), custody.GetVoyage(), custody.GetFacility(), detailsAccess, formatJSONCell(document),
	}
}

// formulaPattern matches the start of a formula in a cell. A spreadsheet whose delimiter is a semicolon or a
// tab, as in most of Europe, ignores the file's quotes, and also starts a cell after those and after a line break.
var formulaPattern = regexp.MustCompile(`(^|[;\t\r\n])((?:"|[^\S\t\r\n]|\pZ)*[-=+@])`)

// mayContainFormula is true for every match of formulaPattern, and far cheaper.
func mayContainFormula(cell string) bool {
	if cell == "" {
		return false
	}
	first := rune(cell[0])
	isPlainStart := first == '{' || first < utf8.RuneSelf && (unicode.IsLetter(first) || unicode.IsDigit(first))
	return !isPlainStart || strings.ContainsAny(cell, ";\t\r\n")
}

// escapeFormulas puts ' before all that a spreadsheet would evaluate. Other companies write some of the cells.
func escapeFormulas(cells []string) []string {
	for index, cell := range cells {
		if mayContainFormula(cell) && formulaPattern.MatchString(cell) {
			cells[index] = formulaPattern.ReplaceAllString(cell, "$1'$2")
		}
	}
	return cells
}

// formatJSONCell returns the JSON form of message without the characters after which a spreadsheet starts a
// cell, so that escapeFormulas leaves it unchanged.
func formatJSONCell(message proto.Message) string {
	document := apijson.Marshal(message)
	if bytes.ContainsAny(document, "\t\r\n") {
		var compact bytes.Buffer
		_ = json.Compact(&compact, document) // Marshal returns valid JSON.
		document = compact.Bytes()
	}
	return strings.ReplaceAll(string(document), ";", `\u003b`)
}
