package custody

import "slices"

// This file leaves out the confirmed corrections of a transfer that later ones have replaced.

// confirmationRuns groups the confirmations of each transfer, oldest first. Within one run, no other entry moves the
// start of a custody.
type confirmationRuns struct {
	byTransfer map[uint64][][]*outlineRow
	// openTransfer is the transfer whose last run can continue, or 0.
	openTransfer uint64
}

// addRow takes the rows oldest first, and reports whether row has joined a run.
func (c *confirmationRuns) addRow(row *outlineRow) bool {
	if row.action != ActionCorrected && !row.action.IsHolderChange() {
		return false
	}
	runs, isTransfer := c.byTransfer[row.reference]
	if row.action != ActionCorrected || row.kind != KindConfirmCorrection || !isTransfer {
		if c.openTransfer = 0; row.action.IsTransfer() && row.action != ActionReversed {
			c.byTransfer[row.index] = nil
		}
		return false
	}
	if c.openTransfer != row.reference {
		runs = append(runs, nil)
	}
	runs[len(runs)-1] = append(runs[len(runs)-1], row)
	c.byTransfer[row.reference], c.openTransfer = runs, row.reference
	return true
}

// selectConfirmations adds to isSelected those of runs that decide the transfer at transferIndex and the starts of the
// custodies. isFiltered is false if it has selected all, of which some may not correct that transfer's own event.
func (r *HistoryReader) selectConfirmations(
	number string, transferIndex uint64, runs [][]*outlineRow, isSelected map[uint64]bool,
) (isFiltered bool, err error) {
	var datedRuns [][]*outlineRow
	if slices.ContainsFunc(runs, func(run []*outlineRow) bool { return len(run) > maxUnfilteredCorrectionCount }) {
		if datedRuns, err = r.addProposedTimes(number, transferIndex, runs); err != nil {
			return false, err
		}
	}
	if datedRuns == nil {
		for _, row := range slices.Concat(runs...) {
			isSelected[row.index] = true
		}
		return false, nil
	}
	for _, run := range datedRuns {
		if err := r.selectCorrections(number, run, isSelected); err != nil {
			return false, err
		}
		selectLimitingTimes(run, isSelected)
	}
	return true, nil
}

// addProposedTimes returns a copy of runs whose rows have the event times of their proposals. It returns nil unless
// each corrects the event of the transfer at transferIndex: none is void, and no accepted offer is a separate event.
func (r *HistoryReader) addProposedTimes(
	number string, transferIndex uint64, runs [][]*outlineRow,
) (datedRuns [][]*outlineRow, _ error) {
	transfer, err := readHistoryEntry(r.ReadEntry, number, transferIndex)
	var offer HistoryEntry
	if err == nil && transfer.Output.Action == ActionAccepted {
		offer, err = readHistoryEntry(r.ReadEntry, number, transfer.Output.Reference)
	}
	if err != nil || areSeparateEvents(offer.Operation.Event.Type, transfer.Operation.Event.Type) {
		return nil, err
	}
	for _, run := range runs {
		copies, dated := make([]outlineRow, len(run)), make([]*outlineRow, len(run))
		for position, row := range run {
			effect, err := r.readCorrectionEffect(number, row.index)
			if err != nil || effect.isVoid {
				return nil, err
			}
			copies[position], dated[position] = *row, &copies[position]
			copies[position].eventTime = effect.eventTime
		}
		datedRuns = append(datedRuns, dated)
	}
	return datedRuns, nil
}

// selectLimitingTimes adds the corrections of run that decide the starts of the neighbouring custodies. One that the
// transfer limits only moves towards its own claimed time, so it follows the transfer's earliest or latest time.
func selectLimitingTimes(run []*outlineRow, isSelected map[uint64]bool) {
	// A repeated time keeps the commit time of its first statement, so that one must be selected with it.
	var changes []*outlineRow
	for _, row := range run {
		if row.eventTime == 0 {
			continue
		}
		if len(changes) == 0 || changes[len(changes)-1].eventTime != row.eventTime {
			changes = append(changes, row)
		}
		if isSelected[row.index] || len(changes) == 1 && changes[0] == row {
			isSelected[changes[len(changes)-1].index] = true
		}
	}
	if len(changes) < 2 {
		return
	}
	// The first can repeat a time from before the run. Each other is a change only after its predecessor.
	earliest, latest := 1, 1
	for position := 2; position < len(changes); position++ {
		if correctedTime := changes[position].getCorrectedTime(); correctedTime < changes[earliest].getCorrectedTime() {
			earliest = position
		} else if correctedTime > changes[latest].getCorrectedTime() {
			latest = position
		}
	}
	for _, position := range []int{earliest - 1, earliest, latest - 1, latest} {
		isSelected[changes[position].index] = true
	}
}
