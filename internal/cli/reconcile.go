package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/api/apijson"
	"github.com/nerova-freight/ledger/internal/importer/importfile"
	"github.com/nerova-freight/ledger/internal/importer/resolver"
)

// maxReconcileReadCount is the number of containers in progress. A node serves 64 such reads at once.
const maxReconcileReadCount = 24

// historyPageSize is small, because the latest move is usually the last entry.
const historyPageSize = 8

// maxEventTime is after every entry, whatever this machine's clock says.
var maxEventTime = timestamppb.New(time.Date(9999, time.January, 1, 0, 0, 0, 0, time.UTC))

// yardDifference is one point in which a yard list and the ledger disagree.
type yardDifference struct {
	// Line is 0 for a container that the list lacks.
	Line      uint32        `json:"line,omitempty"`
	Container string        `json:"container"`
	Code      string        `json:"code"`
	Reason    string        `json:"reason"`
	LastEntry *entrySummary `json:"last_entry,omitempty"`
}

type entrySummary struct {
	Position   string `json:"position"`
	CommitTime string `json:"commit_time"`
	Origin     string `json:"origin"`
	Action     string `json:"action"`
	EventType  string `json:"event_type,omitempty"`
	EventTime  string `json:"event_time,omitempty"`
}

// reconcileReport is the JSON output of nerova reconcile.
type reconcileReport struct {
	Holder   string `json:"holder"`
	RowCount int    `json:"row_count"`
	// ComparedColumns maps each compared field to its header, and IgnoredColumns has the other headers.
	ComparedColumns map[string]string `json:"compared_columns"`
	IgnoredColumns  []string          `json:"ignored_columns"`
	Differences     []yardDifference  `json:"differences"`
}

// yardReconciler compares one yard list with the ledger.
type yardReconciler struct {
	*clientCall
	holder string
	// location and facility, unless empty, select one of the holder's yards.
	location, facility string
}

func newReconcileCommand(flags *globalFlags) *cobra.Command {
	request, r := &nerovav1.ImportRequest{}, &yardReconciler{}
	var reportPath string
	command := &cobra.Command{
		Use:   "reconcile FILE",
		Short: "Compare a yard list with the ledger",
		Long: `Compare a CSV list of the containers in a yard with the ledger, and list each difference with the
container's last entry. Columns for seals and for laden or empty are compared too.

The ledger has a container in the yard if the company holds it, and its latest move is no departure.
Nothing is written. The exit code is 0 only if there is no difference.`,
		Example: "  nerova reconcile yard.csv --report differences.csv",
		Args:    cobra.ExactArgs(1),
	}
	setClientRun(flags, command, func(ctx context.Context, call *clientCall, arguments []string) error {
		file, err := parseInputFile(call, arguments[0], request, importfile.ParseYardList)
		if err != nil {
			return err
		}
		r.clientCall = call
		report, err := r.compareList(ctx, file.Rows)
		if err != nil {
			return err
		}
		columns := newImportReport(file.Layout, &nerovav1.ImportResponse{}, false)
		report.ComparedColumns, report.IgnoredColumns = columns.SharedColumns, columns.PrivateColumns
		writeReport, err := openReportFile(reportPath, arguments[0])
		if err == nil {
			err = writeReport(report.listCSVRows)
		}
		if count := len(report.Differences); count > 0 {
			err = errors.Join(err, fmt.Errorf("the list and the ledger have differences: %d", count))
		}
		return errors.Join(call.flags.printResult(call.command, report, report.printText), err)
	})
	set := command.Flags()
	addFileFlags(set, request, &reportPath)
	set.StringVar(&r.holder, "holder", "", "the `COMPANY` whose yard it is (default: this company)")
	set.StringVar(&r.location, "location", "", "the yard's `UN/LOCODE`, if the company has several")
	set.StringVar(&r.facility, "facility", "", "the yard's facility `CODE`, if the company has several")
	return command
}

func (r *yardReconciler) compareList(ctx context.Context, rows []*nerovav1.ImportRow) (*reconcileReport, error) {
	held, err := r.listHeldContainers(ctx)
	if err != nil {
		return nil, err
	}
	found := make([][]yardDifference, len(rows)+len(held))
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(maxReconcileReadCount)
	startComparison := func(index int, number string, row *nerovav1.ImportRow) {
		reads.Go(func() (err error) {
			found[index], err = r.compareContainer(ctx, number, row)
			return err
		})
	}
	firstLines, isListed := map[string]uint32{}, map[string]bool{}
	for index, row := range rows {
		if number, err := custody.NormalizeMarking(row.Shared.Container); err == nil {
			isListed[number] = true
		}
		switch number := row.Shared.Container; {
		case row.Error != "":
			found[index] = []yardDifference{{Line: row.Line, Container: number, Code: "invalid_row", Reason: row.Error}}
		case firstLines[number] != 0:
			reason := fmt.Sprintf("line %d lists it too", firstLines[number])
			found[index] = []yardDifference{{Line: row.Line, Container: number, Code: "repeated_row", Reason: reason}}
		default:
			firstLines[number] = row.Line
			startComparison(index, number, row)
		}
	}
	for index, container := range held {
		if !isListed[container.Container] && !container.WithOutsideParty {
			startComparison(len(rows)+index, container.Container, nil)
		}
	}
	err = reads.Wait()
	differences := append([]yardDifference{}, slices.Concat(found...)...)
	return &reconcileReport{Holder: r.holder, RowCount: len(rows), Differences: differences}, err
}

// listHeldContainers completes the options, and reads linearizably so that the client's later reads are current too.
func (r *yardReconciler) listHeldContainers(ctx context.Context) ([]*nerovav1.Container, error) {
	location, err := custody.ParseLocation(r.location)
	if err != nil {
		return nil, fmt.Errorf("--location: %w", err)
	}
	r.location, r.facility, r.holder = location, strings.TrimSpace(r.facility), strings.ToLower(r.holder)
	if r.holder == "" {
		if r.holder, err = r.getCompany(ctx); err != nil {
			return nil, err
		}
	}
	readPage := func(pageSize uint32, pageToken string) ([]*nerovav1.Container, string, error) {
		page, err := r.ListContainers(ctx, &nerovav1.ListContainersRequest{
			Holder: r.holder, PageSize: pageSize, PageToken: pageToken, Linearizable: true,
		})
		return page.GetContainers(), page.GetNextPageToken(), err
	}
	held, _, err := collectPages(&pagingFlags{}, readPage)
	return held, err
}

// compareContainer returns the differences of one container. row is nil if the list lacks it.
func (r *yardReconciler) compareContainer(
	ctx context.Context, number string, row *nerovav1.ImportRow,
) (differences []yardDifference, err error) {
	addDifference := func(code, format string, values ...any) {
		differences = append(differences,
			yardDifference{Line: row.GetLine(), Container: number, Code: code, Reason: fmt.Sprintf(format, values...)})
	}
	present, err := r.GetHolder(ctx, &nerovav1.GetHolderRequest{Container: number, Time: maxEventTime})
	if errors.Is(err, client.ErrNotFound) {
		addDifference(custody.CodeUnknownContainer, "%v", err)
		return differences, nil
	}
	if err != nil {
		return nil, err
	}
	code, reason := r.explainAbsence(present)
	needsDetails := r.location+r.facility+row.GetShared().GetLoad() != "" || len(row.GetShared().GetSeals()) > 0
	var isUnreadable bool
	if code == "" && needsDetails {
		if isUnreadable, err = r.hasUnreadableDetails(ctx, present); err != nil {
			return nil, err
		}
	}
	switch {
	case isUnreadable && (row != nil || r.location+r.facility != ""):
		addDifference("unreadable_details",
			"this company cannot read the location, the facility, the seals and the load of its latest move")
	case row == nil && code == "":
		addDifference("not_listed", "the ledger has it in the yard")
	case row == nil:
	case code != "":
		addDifference(code, "%s", reason)
	default:
		listedSeals, seals, load := row.Shared.Seals, present.Event.GetSeals(), present.Event.GetLoad()
		for _, field := range []struct {
			name, listed, recorded string
			isEqual                bool
		}{
			{"seals", resolver.FormatSeals(listedSeals), resolver.FormatSeals(seals), hasSameSeals(listedSeals, seals)},
			{"load", row.Shared.Load, load, row.Shared.Load == load},
		} {
			if field.listed != "" && field.recorded != "" && !field.isEqual {
				addDifference("other_"+field.name, "the list has %q, and the ledger %q", field.listed, field.recorded)
			}
		}
	}
	if differences == nil {
		return nil, nil
	}
	lastEntry, err := r.summarizeLastEntry(ctx, number)
	for index := range differences {
		differences[index].LastEntry = lastEntry
	}
	return differences, err
}

// hasSameSeals compares two lists of seals in any order and letter case. A slash can be part of a seal, so it separates
// seals only if that makes one list the other.
func hasSameSeals(left, right []string) bool {
	format := func(seals []string, separator string) string {
		var parts []string
		for _, seal := range seals {
			for part := range strings.SplitSeq(seal, separator) {
				parts = append(parts, strings.ToUpper(strings.TrimSpace(part)))
			}
		}
		return resolver.FormatSeals(parts)
	}
	wholeLeft, wholeRight := format(left, "\n"), format(right, "\n")
	return wholeLeft == wholeRight || format(left, "/") == wholeRight || wholeLeft == format(right, "/")
}

// hasUnreadableDetails reports whether the latest move has details that are encrypted for others. Only its entry in the
// history tells that from a move without details.
func (r *yardReconciler) hasUnreadableDetails(ctx context.Context, present *nerovav1.Holder) (bool, error) {
	event := present.Event
	if !proto.Equal(event, &nerovav1.CustodyOperation{EventType: event.GetEventType(), EventTime: event.GetEventTime()}) {
		return false, nil
	}
	for request := (&nerovav1.GetHistoryRequest{Container: present.Container, PageSize: historyPageSize}); ; {
		page, err := r.GetHistory(ctx, request)
		if err != nil {
			return false, err
		}
		for _, entry := range page.Entries {
			status := entry.CustodyStatus
			if status.GetEffective() && proto.Equal(status.Event, event) &&
				entry.GetResult().GetAction() != custody.ActionRemarked.String() {
				return !custody.Access(status.DetailsAccess).IsReadable(), nil
			}
		}
		if request.PageToken = page.NextPageToken; request.PageToken == "" {
			return true, nil
		}
	}
}

// explainAbsence returns why the ledger does not have a container in the yard, or "" if it does.
func (r *yardReconciler) explainAbsence(present *nerovav1.Holder) (code, reason string) {
	event := present.Event
	isOther := func(recorded, selected string) bool {
		recorded = strings.TrimSpace(recorded)
		return recorded != "" && selected != "" && !strings.EqualFold(recorded, selected)
	}
	switch {
	case present.Holder != r.holder:
		return "other_holder", "the ledger has it with " + cmp.Or(present.Holder, "no holder")
	case present.WithOutsideParty:
		return "departed", "the ledger has it with " + cmp.Or(present.OutsideParty, "an outside party")
	case (&custody.Event{Type: event.GetEventType()}).IsDeparture():
		return "departed", "its latest move is " + event.EventType
	case isOther(event.GetLocation(), r.location) || isOther(event.GetFacility(), r.facility):
		return "other_yard", "the ledger has it at " + strings.TrimSpace(event.Location+" "+event.Facility)
	}
	return "", ""
}

func (r *yardReconciler) summarizeLastEntry(ctx context.Context, number string) (*entrySummary, error) {
	page, err := r.GetHistory(ctx, &nerovav1.GetHistoryRequest{Container: number, PageSize: 1})
	if err != nil {
		return nil, err
	}
	entry := page.Entries[0]
	_, arguments := entry.GetTransaction().GetCustody()
	return &entrySummary{
		Position: entry.Position, CommitTime: apijson.FormatTime(entry.Time), Origin: entry.Origin,
		Action: entry.GetResult().GetAction(), EventType: arguments.GetEventType(), EventTime: arguments.GetEventTime(),
	}, nil
}

func (r *reconcileReport) printText(output io.Writer) {
	var compared []string
	for _, field := range slices.Sorted(maps.Keys(r.ComparedColumns)) {
		compared = append(compared, fmt.Sprintf("%s=%q", field, r.ComparedColumns[field]))
	}
	fmt.Fprintf(output, "Compared columns: %s\n", strings.Join(compared, ", "))
	if len(r.IgnoredColumns) > 0 {
		fmt.Fprintf(output, "Not compared: %s. Name a column with --column seal=HEADER or --column load=HEADER.\n",
			escapeText(strings.Join(r.IgnoredColumns, ", ")))
	}
	for _, difference := range r.Differences {
		var lastEntry []string
		if entry := difference.LastEntry; entry != nil {
			lastEntry = appendLabeled([]string{"last entry", entry.Position, entry.Action}, "", entry.EventType)
			lastEntry = append(lastEntry, "by", entry.Origin, "at", cmp.Or(entry.EventTime, entry.CommitTime))
		}
		line := strings.Join(appendLabeled(nil, "line ", formatUnlessZero(difference.Line)), "")
		fmt.Fprintf(output, "%s\t%s\t%s\t%s\t%s\n", line, escapeText(difference.Container), difference.Code,
			escapeText(difference.Reason), strings.Join(lastEntry, " "))
	}
	fmt.Fprintf(output, "%s, differences: %d\n", formatRowCount(r.RowCount), len(r.Differences))
}

func (r *reconcileReport) listCSVRows() [][]string {
	rows := [][]string{{
		"line", "container", "code", "reason",
		"position", "commit_time", "origin", "action", "event_type", "event_time",
	}}
	for _, difference := range r.Differences {
		entry := cmp.Or(difference.LastEntry, &entrySummary{})
		rows = append(rows, []string{
			formatUnlessZero(difference.Line), difference.Container, difference.Code, difference.Reason,
			entry.Position, entry.CommitTime, entry.Origin, entry.Action, entry.EventType, entry.EventTime,
		})
	}
	return rows
}
