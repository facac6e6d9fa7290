package custody

import (
	"cmp"
	"maps"
	"math"
	"slices"
)

// This file selects the entries that decide a query from an Outline. Project alone interprets them.

// projectSelection projects the entries in isSelected and the holder changes in rows, with the entries in rows that
// amend one of those. It also returns all corrections of each event of whose corrections it can leave some out.
func (r *HistoryReader) projectSelection(
	number string, rows []outlineRow, isSelected map[uint64]bool,
) (_ *Projection, corrections map[uint64][]*outlineRow, _ error) {
	corrections = map[uint64][]*outlineRow{}
	var boundaries []uint64
	isRegistration := map[uint64]bool{}
	confirmations := confirmationRuns{byTransfer: map[uint64][][]*outlineRow{}}
	for position := range rows {
		row := &rows[position]
		if row.action.IsHolderChange() || row.kind == KindConfirmCorrection {
			boundaries = append(boundaries, row.index)
		}
		earlier, isFiltered := corrections[row.reference]
		switch {
		case confirmations.addRow(row):
		case row.action == ActionCorrectionProposed || row.action == ActionCorrectionDeclined:
			// These change no event. A selected confirmation or reversal adds its own proposal.
		case row.action == ActionRegistered:
			isSelected[row.index], isRegistration[row.index], corrections[row.index] = true, true, nil
		case row.action == ActionMoved || row.action == ActionRemarked:
			if isSelected[row.index] {
				corrections[row.index] = nil
			}
		case isFiltered && row.action == ActionCorrected && row.kind == KindCorrect:
			corrections[row.reference] = append(earlier, row)
		case row.action.IsHolderChange(),
			row.kind != KindMovement && row.action != ActionDisclosed && isSelected[row.reference]:
			isSelected[row.index] = true
		}
	}
	for index, eventCorrections := range corrections {
		var err error
		if isRegistration[index] {
			err = r.selectRegistrationCorrections(number, eventCorrections, boundaries, isSelected)
		} else {
			err = r.selectCorrections(number, eventCorrections, isSelected)
		}
		if err != nil {
			return nil, nil, err
		}
	}
	for index, runs := range confirmations.byTransfer {
		isFiltered, err := r.selectConfirmations(number, index, runs, isSelected)
		if err != nil {
			return nil, nil, err
		}
		if isFiltered {
			corrections[index] = slices.Concat(runs...)
		}
	}
	projection, err := r.projectIndexes(number, isSelected, rows[len(rows)-1].index)
	return projection, corrections, err
}

// projectIndexes projects the entries in isSelected, and those before lastIndex that they depend on.
func (r *HistoryReader) projectIndexes(
	number string, isSelected map[uint64]bool, lastIndex uint64,
) (*Projection, error) {
	if len(isSelected) > MaxScannedEntryCount {
		return nil, errNoOutline
	}
	var entries []HistoryEntry
	meter := projectionMeter{reader: r, number: number}
	for _, index := range slices.Sorted(maps.Keys(isSelected)) {
		entry, err := readHistoryEntry(meter.readEntry, number, index)
		if err = cmp.Or(err, meter.keepLastEntry()); err != nil {
			return nil, err
		}
		entries = append(entries, entry)
	}
	return r.projectClosure(&meter, entries, lastIndex, isSelected)
}

// projectOutlinedChange is ReadChangeProjection for a correction, a retraction or a disclosure.
func (r *HistoryReader) projectOutlinedChange(container *Container, entry *HistoryEntry) (*Projection, error) {
	// subjects is ascending, and loses each index that the walk reaches.
	subjects := []uint64{entry.Output.Reference, entry.Index}
	for _, key := range entry.Operation.DisclosedKeys {
		subjects = append(subjects, key.Index)
	}
	slices.Sort(subjects)
	isSelected := map[uint64]bool{}
	rows, err := r.walkOutline(container.Number, entry.Index, func(row *outlineRow) bool {
		for len(subjects) > 0 && subjects[len(subjects)-1] >= row.index {
			isSubject := subjects[len(subjects)-1] == row.index
			if subjects = subjects[:len(subjects)-1]; !isSubject {
				continue
			}
			isSelected[row.index] = true
			if (row.action == ActionCorrected || row.action == ActionCorrectionProposed) && row.reference < row.index {
				position, _ := slices.BinarySearch(subjects, row.reference)
				subjects = slices.Insert(subjects, position, row.reference)
			}
		}
		return len(subjects) > 0
	})
	if err != nil {
		return nil, err
	}
	projection, corrections, err := r.projectSelection(container.Number, rows, isSelected)
	if err != nil {
		return nil, err
	}
	for index, eventCorrections := range corrections {
		if len(eventCorrections) > maxUnfilteredCorrectionCount {
			projection.getRecord(index).CorrectedBy = listRowIndexes(eventCorrections)
		}
	}
	return r.addEarlierWithdrawals(projection, container, rows[0].index)
}

// projectOutlinedCustody returns a projection with the Summary that the entries back to isOldest give.
func (r *HistoryReader) projectOutlinedCustody(
	number string, lastIndex uint64, isOldest func(*HistoryEntry) bool,
) (*Projection, error) {
	selector := newMovementSelector(map[uint64]bool{}, moveOrder{})
	var stub HistoryEntry
	var walkErr error
	rowCount, payloadBytes, hasTimeCorrections := 0, 0, len(r.Clock.Config.TimeCorrections) > 0
	rows, err := r.walkOutline(number, lastIndex, func(row *outlineRow) bool {
		rowCount, payloadBytes = rowCount+1, payloadBytes+int(row.payloadBytes)
		switch {
		case rowCount > MaxScannedEntryCount || payloadBytes > MaxScannedBytes:
			walkErr = ErrHistoryTooLong
		case hasTimeCorrections && r.Clock.getCorrectedTime(row.index, row.commitTime) != row.commitTime:
			walkErr = errNoOutline // Such an entry's effective time depends on all later entries.
		case row.action == ActionMoved:
			selector.addMovement(row)
			return true
		default:
			selector.addOtherEntry(row)
			stub.Index, stub.Time, stub.Operation.Kind = row.index, row.commitTime, row.kind
			stub.Operation.Event.Time.UnixMilli = row.eventTime
			stub.Output.Action, stub.Output.Reference = row.action, row.reference
			return !isOldest(&stub)
		}
		return false
	})
	if err = cmp.Or(err, walkErr); err != nil {
		return nil, err
	}
	projection, _, err := r.projectSelection(number, rows, selector.isSelected)
	if err != nil || len(projection.tenures) == 0 {
		return projection, err
	}
	// Only the projection shows which groups form the last tenure, and thus which departure is its last.
	departure, _ := findLastDeparture(projection.listTimedMoves(&projection.tenures[len(projection.tenures)-1]))
	if !slices.ContainsFunc(selector.arrivals, func(arrival moveOrder) bool { return !arrival.isAfter(departure) }) {
		return projection, nil
	}
	selectedCount := len(selector.isSelected)
	selector = newMovementSelector(selector.isSelected, departure)
	for position := range slices.Backward(rows) {
		if row := &rows[position]; row.action == ActionMoved {
			selector.addMovement(row)
		} else {
			selector.addOtherEntry(row)
		}
	}
	if len(selector.isSelected) > selectedCount {
		projection, _, err = r.projectSelection(number, rows, selector.isSelected)
	}
	return projection, err
}

// movementSelector finds the movements that decide Projection.findLatestMove, Projection.findYardEntryTime and
// tenure.findFirstMovement. It gets the rows newest first. The movements between two holder changes that have one
// ending transfer belong to one tenure, and a reversal or an annulment withdraws all of them or none.
type movementSelector struct {
	isSelected map[uint64]bool
	amendments map[uint64]movementAmendment
	groups     []movementGroup
	// minDeparture is the departure with which each group starts.
	minDeparture moveOrder
	// arrivals holds that of each complete group that has one.
	arrivals []moveOrder
}

func newMovementSelector(isSelected map[uint64]bool, minDeparture moveOrder) *movementSelector {
	return &movementSelector{
		isSelected: isSelected, amendments: map[uint64]movementAmendment{}, minDeparture: minDeparture,
	}
}

// movementAmendment is what the later entries have made of a movement.
type movementAmendment struct {
	isRetracted bool
	// eventTime, unless 0, is the corrected time. commitTime is that of the entry which has changed the time to it, unless
	// an earlier entry has stated it too. hasOtherTime excludes that.
	eventTime, commitTime int64
	hasOtherTime          bool
	departure             departureFields
}

func (a *movementAmendment) addEarlierTime(row *outlineRow) {
	a.eventTime = cmp.Or(a.eventTime, row.eventTime)
	if a.hasOtherTime = a.hasOtherTime || a.eventTime != row.eventTime; !a.hasOtherTime {
		a.commitTime = row.commitTime
	}
}

type movementGroup struct {
	endingTransfer, latestIndex, firstIndex uint64
	latestSecond                            uint32
	firstTime                               int64
	// departure is the last one so far. arrival is the earliest movement that followed departure when it was added. If
	// it also follows the tenure's last departure, no other movement of the group can be the first to do so.
	departure moveOrder
	arrival   timedMove
}

func (s *movementSelector) addOtherEntry(row *outlineRow) {
	switch {
	case row.action == ActionRetracted:
		s.amendments[row.reference] = movementAmendment{isRetracted: true}
	case row.action == ActionCorrected && row.kind == KindCorrect:
		amendment := s.amendments[row.reference]
		if amendment.departure = amendment.departure.completeWith(row.departure); row.eventTime != 0 {
			amendment.addEarlierTime(row)
		}
		s.amendments[row.reference] = amendment
	case row.action.IsHolderChange():
		for _, group := range s.groups {
			s.isSelected[group.latestIndex], s.isSelected[cmp.Or(group.firstIndex, group.latestIndex)] = true, true
			if group.departure != s.minDeparture {
				s.isSelected[group.departure.index] = true
			}
			if group.arrival.index != 0 {
				s.isSelected[group.arrival.index], s.arrivals = true, append(s.arrivals, group.arrival.moveOrder)
			}
		}
		s.groups = s.groups[:0]
	}
}

func (s *movementSelector) addMovement(row *outlineRow) {
	movement := s.amendments[row.index]
	if movement.isRetracted {
		return
	}
	movement.addEarlierTime(row)
	moveTime := getEffectiveTime(movement.eventTime, movement.commitTime)
	second := convertToSecond(moveTime)
	position := slices.IndexFunc(s.groups, func(group movementGroup) bool { return group.endingTransfer == row.reference })
	if position < 0 {
		position = len(s.groups)
		s.groups = append(s.groups, movementGroup{
			endingTransfer: row.reference, latestIndex: row.index, latestSecond: second, firstTime: math.MaxInt64,
			departure: s.minDeparture,
		})
	}
	group := &s.groups[position]
	switch order := (moveOrder{second, row.index}); {
	case !order.isAfter(group.departure):
	case movement.departure.completeWith(row.departure).isDeparture():
		group.departure = order
	case group.arrival.index == 0 || moveTime < group.arrival.time:
		group.arrival = timedMove{moveOrder: order, time: moveTime}
	}
	if second > group.latestSecond {
		group.latestIndex, group.latestSecond = row.index, second
	}
	if movement.eventTime != 0 && movement.eventTime <= group.firstTime {
		group.firstIndex, group.firstTime = row.index, movement.eventTime
	}
}
