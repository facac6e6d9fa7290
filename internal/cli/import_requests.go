package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/schollz/progressbar/v3"
	"golang.org/x/sync/errgroup"
	"golang.org/x/term"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/importer/reconciler"
)

// A request of an import takes no further container once it has importPartRowCount rows or importPartBytes.
const (
	importPartRowCount    = 2500
	importPartBytes       = 1 << 20
	maxImportRequestCount = 4
)

// splitRows returns the row indexes of each request. All rows of a container are in one.
func splitRows(rows []*nerovav1.ImportRow) (parts [][]int) {
	var groups [][]int
	groupIndexes := map[string]int{}
	for index, row := range rows {
		groupIndex, isKnown := groupIndexes[row.Shared.Container]
		if !isKnown || row.Error != "" {
			groupIndex, groups = len(groups), append(groups, nil)
		}
		if row.Error == "" {
			groupIndexes[row.Shared.Container] = groupIndex
		}
		groups[groupIndex] = append(groups[groupIndex], index)
	}
	for len(groups) > 0 {
		var part []int
		for byteCount := 0; len(groups) > 0 && len(part) < importPartRowCount && byteCount < importPartBytes; {
			for _, index := range groups[0] {
				byteCount += rows[index].SizeVT()
			}
			part, groups = append(part, groups[0]...), groups[1:]
		}
		parts = append(parts, part)
	}
	return parts
}

// importRows sends rows with the options of template. The response has a result for every row, also after an error,
// which stops the import so that an outage costs one timeout.
func importRows(
	ctx context.Context, sender *client.Client, template *nerovav1.ImportRequest, rows []*nerovav1.ImportRow,
) (*nerovav1.ImportResponse, error) {
	bar := progressbar.NewOptions(max(len(rows), 1),
		progressbar.OptionSetWriter(os.Stderr), progressbar.OptionSetVisibility(term.IsTerminal(int(os.Stderr.Fd()))),
		progressbar.OptionShowCount(), progressbar.OptionThrottle(100*time.Millisecond),
		progressbar.OptionClearOnFinish())
	parts := splitRows(rows)
	results, resumed := make([]*nerovav1.ImportResult, len(rows)), make([][]*nerovav1.ImportResult, len(parts))
	var requests errgroup.Group
	var isStopped atomic.Bool
	requests.SetLimit(maxImportRequestCount)
	for partIndex, part := range parts {
		requests.Go(func() error {
			request := proto.CloneOf(template)
			for _, index := range part {
				request.Rows = append(request.Rows, rows[index])
			}
			response, err := importPart(ctx, sender, request, &isStopped)
			for offset, index := range part {
				results[index] = response.Rows[offset]
			}
			resumed[partIndex] = response.ResumedRows
			_ = bar.Add(len(part)) // A failure to draw the bar is no failure of the import.
			return err
		})
	}
	err := requests.Wait()
	_ = bar.Finish()
	return &nerovav1.ImportResponse{Rows: results, ResumedRows: slices.Concat(resumed...)}, err
}

// importPart returns a result for each row of request, also with an error.
func importPart(
	ctx context.Context, sender *client.Client, request *nerovav1.ImportRequest, isStopped *atomic.Bool,
) (*nerovav1.ImportResponse, error) {
	if isStopped.Load() {
		return failRows(request, reconciler.StatusFailed, "not submitted, because the import stopped"), nil
	}
	response, err := sender.Import(ctx, request)
	if err == nil && len(response.Rows) != len(request.Rows) {
		err = fmt.Errorf("the node returned %d results for %d rows", len(response.Rows), len(request.Rows))
	}
	if err != nil || response.StopReason != "" {
		isStopped.Store(true)
	}
	switch code := status.Code(err); {
	case err == nil:
		return response, nil
	case errors.Is(err, client.ErrPending):
	case request.DryRun || code == codes.InvalidArgument || code == codes.PermissionDenied ||
		code == codes.Unauthenticated || code == codes.Unimplemented || code == codes.FailedPrecondition:
		return failRows(request, reconciler.StatusFailed, err.Error()), err
	}
	return failRows(request, reconciler.StatusPending, err.Error()), err
}

func failRows(request *nerovav1.ImportRequest, rowStatus, reason string) *nerovav1.ImportResponse {
	response := &nerovav1.ImportResponse{}
	for _, row := range request.Rows {
		result := &nerovav1.ImportResult{
			Line: row.Line, Segment: row.Segment, Container: row.Shared.Container, Status: rowStatus, Reason: reason,
		}
		if row.Error != "" {
			result.Status, result.Reason = reconciler.StatusInvalid, row.Error
		}
		response.Rows = append(response.Rows, result)
	}
	return response
}

// importAllPages returns the results of all pages, or of those before an error.
func importAllPages(
	ctx context.Context, sender *client.Client, request *nerovav1.ImportRequest,
) (*nerovav1.ImportResponse, error) {
	merged := &nerovav1.ImportResponse{}
	for {
		page, err := sender.Import(ctx, request)
		merged.Rows, merged.SourceStored = append(merged.Rows, page.GetRows()...), page.GetSourceStored()
		if page.GetStopReason() != "" {
			err = fmt.Errorf("the import stopped: %s", page.StopReason)
		}
		if err != nil || page.NextContainer == "" {
			return merged, err
		}
		request.StartContainer = page.NextContainer
	}
}
