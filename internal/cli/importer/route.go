package importer

import (
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/contract/custody"
)

const codeAmbiguousRow = "ambiguous_row"

// maxCommitTime is after every entry, whatever this machine's clock says.
var maxCommitTime = time.Date(9999, time.January, 1, 0, 0, 0, 0, time.UTC)

// findCommittedRowOnRoute returns the record of another row with the route of row that has committed, or nil.
func (r *runner) findCommittedRowOnRoute(ctx context.Context, row *Row) (*rowRecord, error) {
	pointer, err := r.client.GetRecord(ctx, &nerovav1.GetRecordRequest{Key: routePrefix + row.route})
	if errors.Is(err, client.ErrNotFound) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	earlier, err := r.readRowRecord(ctx, string(pointer.Value))
	if err != nil || earlier.Status == StatusCommitted {
		return earlier, err
	}
	if _, isCommitted, err := r.findCommit(ctx, row, earlier.ContainerVersion); !isCommitted {
		return nil, err
	}
	return earlier, nil
}

// checkPossibleRepeat rejects row if it can be a changed copy of an imported move on its route, such as earlier.
// Each of those took place before the container last came back, so only a later event time shows a new move.
func (r *runner) checkPossibleRepeat(ctx context.Context, row *Row, earlier *rowRecord) (rejection RowResult, isAmbiguous bool, err error) {
	earlierRow := fmt.Sprintf("line %d of %s", earlier.Line, earlier.File)
	if row.eventTime.IsZero() {
		return describeAmbiguousRow(earlierRow), true, nil
	}
	holder, err := r.client.GetHolder(ctx, &nerovav1.GetHolderRequest{Container: row.Arguments.Container, Time: timestamppb.New(maxCommitTime)})
	if err != nil || holder.Entry.GetResult().GetAction() == custody.ActionRegistered.String() {
		return rejection, false, err
	}
	_, arguments := holder.Entry.GetTransaction().GetCustody()
	returnTime, parseErr := time.Parse(time.RFC3339Nano, arguments.GetEventTime())
	if parseErr != nil { // The entry has no event time.
		returnTime = holder.Entry.Time.AsTime()
	}
	return RowResult{
		Status: StatusRejected, Code: codeAmbiguousRow,
		Reason: fmt.Sprintf("the event_time is not after %s, when the container was last received (%s), so the row may correct an imported move such as %s; "+
			"correct that handoff instead, or if this is a new move, import the row alone with --batch NAME",
			returnTime.Format(time.RFC3339), holder.Entry.Position, earlierRow),
	}, !row.eventTime.After(returnTime), nil
}

func describeAmbiguousRow(earlierRow string) RowResult {
	return RowResult{
		Status: StatusRejected, Code: codeAmbiguousRow,
		Reason: "the row has no event_time, and may be a changed copy of " + earlierRow + "; if it is a new move, give it an event_time or import it with --batch NAME",
	}
}
