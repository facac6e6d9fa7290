package server

import (
	"context"
	"fmt"
	"strconv"
	"strings"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/ledger"
)

// generationSeparator joins a position and resumePoint.markerGeneration, as in "shared:42@2".
const generationSeparator = "@"

const (
	// changeSeparator joins a position and a changeOffset, as in "shared:42/1" or "shared:42/container-CSQU3054383".
	changeSeparator       = "/"
	containerOffsetPrefix = "container-"
)

// changeOffset is a point in one entry's changes in the view EVENTS: after the first count, or after those of container
// and the lower numbers.
type changeOffset struct {
	count     int
	container string
}

// parseChangeOffset returns the zero value if text is invalid.
func parseChangeOffset(text string) changeOffset {
	if number, isNumber := strings.CutPrefix(text, containerOffsetPrefix); isNumber {
		number, _ = custody.NormalizeMarking(number)
		return changeOffset{container: number}
	}
	if count, err := strconv.ParseUint(text, 10, 31); err == nil {
		return changeOffset{count: int(count)}
	}
	return changeOffset{}
}

// resumePoint is the value of the parameter after.
type resumePoint struct {
	ledger.Position
	// markerGeneration is the private generation of a shared entry's weave marker, or 0 if it is not given. After a
	// restore or a rollback, a company weaves shared entries again, at other indexes than before. For a private
	// entry that followed abandoned shared entries, it is the generation of the restore that removed them.
	markerGeneration uint64
	// offset is zero unless the client has only some of the entry's changes.
	offset changeOffset
}

func (p resumePoint) String() string {
	if p.offset.container != "" {
		return p.Position.String() + changeSeparator + containerOffsetPrefix + p.offset.container
	}
	if p.offset.count != 0 {
		return p.Position.String() + changeSeparator + strconv.Itoa(p.offset.count)
	}
	if p.markerGeneration == 0 {
		return p.Position.String()
	}
	return p.Position.String() + generationSeparator + strconv.FormatUint(p.markerGeneration, 10)
}

// parseAfter checks that view is known and contains the chain of the position after. It returns nil
// for the start of the view.
func (a *ledgerAPI) parseAfter(ctx context.Context, view nerovav1.View, after string) (*resumePoint, error) {
	if nerovav1.View_name[int32(view)] == "" {
		return nil, newInvalidArgument("view", fmt.Errorf("%d is not LEDGER, SHARED, PRIVATE or EVENTS", view))
	}
	if after == "" {
		return nil, nil
	}
	positionText, generationText, hasGeneration := strings.Cut(after, generationSeparator)
	var offset changeOffset
	if prefix, offsetText, _ := strings.Cut(after, changeSeparator); view == nerovav1.View_EVENTS {
		// An invalid offset fails with the position.
		if offset = parseChangeOffset(offsetText); offset != (changeOffset{}) {
			positionText = prefix
		}
	}
	position, err := a.parsePosition("after", positionText)
	if err != nil {
		return nil, err
	}
	if isSharedView(view) && !position.IsShared() || view == nerovav1.View_PRIVATE && position.IsShared() {
		return nil, newInvalidArgument("after", fmt.Errorf("%s is not in the view %s", position, view))
	}
	generation, err := strconv.ParseUint(generationText, 10, 63)
	if hasGeneration && (err != nil || generation == 0) {
		return nil, newInvalidArgument("after",
			fmt.Errorf("cursor %.80q is not of the form <position>@<generation>", after))
	}
	parsed := &resumePoint{position, generation, offset}
	if !hasGeneration || isSharedView(view) {
		return parsed, a.waitForLineage(ctx, position)
	}
	if err := a.waitForLineage(ctx, ledger.Position{Company: a.options.Company, Generation: generation}); err != nil {
		return nil, err
	}
	// Only the last lineage can still get the marker.
	progress := a.service.GetProgress()
	if position.IsShared() && position.Index >= progress.Applied.Size &&
		generation != progress.Lineages.GetLast().Generation {
		return nil, newInvalidArgument("after", progress.NewLossError("cursor "+parsed.String(), generation))
	}
	return parsed, nil
}

// findCursor returns the cursor that follows after, for which replica.Progress.IsPositionDecided must hold.
func findCursor(query *replica.Query, view nerovav1.View, after *resumePoint) (cursor viewCursor, err error) {
	if cursor.view = view; after == nil {
		return cursor, nil
	}
	if err := checkEntryExists(query, "after", after.Position); err != nil {
		return cursor, err
	}
	cursor.position = after.String()
	if !after.IsShared() {
		return findPrivateCursor(query, view, *after)
	}
	if after.offset != (changeOffset{}) {
		cursor.sharedIndex, cursor.offset = after.Index, after.offset
		return cursor, nil
	}
	if cursor.sharedIndex = after.Index + 1; isSharedView(view) {
		return cursor, nil
	}
	cursor.privateIndex, err = query.SearchChain(contract.Private, 0, query.GetProgress().PrivateSize,
		func(index uint64) (bool, error) {
			entry, err := query.GetEntry(contract.Private, index)
			return query.GetProgress().Rewinds.GetKeptSize(index, entry.SharedSize) > after.Index, err
		})
	if err != nil {
		return cursor, err
	}
	generation := query.GetPrivatePosition(cursor.privateIndex).Generation
	cursor.position = resumePoint{Position: after.Position, markerGeneration: generation}.String()
	return cursor, checkMarkerGeneration(query, *after, cursor.privateIndex)
}

// findPrivateCursor refuses after if its client has read abandoned shared entries before it.
func findPrivateCursor(query *replica.Query, view nerovav1.View, after resumePoint) (viewCursor, error) {
	progress := query.GetProgress()
	entry, err := query.GetEntry(contract.Private, after.Index)
	current := getPrivateResumePoint(&progress, view, after.Index, &entry)
	keptSize := progress.Rewinds.GetKeptSize(after.Index, entry.SharedSize)
	if current.markerGeneration != 0 && current.markerGeneration != after.markerGeneration {
		err = newInvalidArgument("after", ledger.NewRecoveryLossError("%s follows shared entries that an offline recovery "+
			"has abandoned; the last common position is %s", after, progress.GetPosition(contract.Shared, keptSize-1)))
	} else if view != nerovav1.View_PRIVATE && current.markerGeneration != after.markerGeneration && err == nil {
		err = newInvalidArgument("after", progress.NewLossError("cursor "+after.String(), after.markerGeneration))
	}
	return viewCursor{view: view, privateIndex: after.Index + 1, sharedIndex: keptSize, position: current.String()}, err
}

// getPrivateResumePoint returns that of the private entry at index.
func getPrivateResumePoint(
	progress *replica.Progress, view nerovav1.View, index uint64, entry *ledger.Entry,
) resumePoint {
	point := resumePoint{Position: progress.GetPosition(contract.Private, index)}
	for _, rewind := range progress.Rewinds {
		if view != nerovav1.View_PRIVATE && index < rewind.Start && entry.SharedSize > rewind.SharedSize {
			point.markerGeneration = progress.GetPosition(contract.Private, rewind.Start).Generation
		}
	}
	return point
}

// checkMarkerGeneration refuses after if a lost generation can have returned it. The client would keep the lost private
// entries, and miss the new ones before markerIndex.
func checkMarkerGeneration(query *replica.Query, after resumePoint, markerIndex uint64) error {
	progress := query.GetProgress()
	generation := progress.GetPosition(contract.Private, markerIndex).Generation
	marker := ledger.Position{Company: progress.Company, Generation: max(after.markerGeneration, 1), Index: markerIndex}
	if progress.Lineages.ContainsPosition(marker) {
		return nil
	}
	if after.markerGeneration != 0 {
		return newInvalidArgument("after", progress.NewLossError("cursor "+after.String(), after.markerGeneration))
	}
	config, err := query.GetEpochConfig(progress.GetEpoch(after.Index))
	if err != nil || !query.MayPrecedeRestore(config, after.Index) {
		return err
	}
	return newInvalidArgument("after", fmt.Errorf("%s is ambiguous in the view LEDGER since the restore of "+
		"generation %d: if you read it before that restore, discard your copy and read from the start; otherwise pass %s",
		after, generation, resumePoint{Position: after.Position, markerGeneration: generation}))
}
