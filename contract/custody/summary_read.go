package custody

import (
	"errors"
	"math"
	"slices"
)

// ReadSummary returns the Summary of container number after the entry of its history at lastIndex. It decrypts only the
// entries of the latest move, since the others' public fields suffice.
func (r *HistoryReader) ReadSummary(number string, lastIndex uint64) (Summary, error) {
	public := r.getPublicReader()
	projection, err := public.projectCustody(number, lastIndex, math.MaxInt64)
	if err != nil {
		return Summary{}, err
	}
	// Each tenure that committed after the claimed start of this one can limit that start.
	if claimedTime, isLimited := projection.findClaimedStart(); isLimited {
		switch longer, err := public.projectCustody(number, lastIndex, claimedTime); {
		case err == nil:
			projection = longer
		case !errors.Is(err, ErrHistoryTooLong): // A previous holder's long custody must not hide this one.
			return Summary{}, err
		}
	}
	return r.openSummary(projection)
}

// projectCustody returns a projection with the right Summary if the last custody began at unixMilli or later.
func (r *HistoryReader) projectCustody(number string, lastIndex uint64, unixMilli int64) (*Projection, error) {
	if r.Outline != nil {
		projection, err := r.projectOutlinedCustody(number, lastIndex, newTenureSearch(unixMilli, 0))
		if !errors.Is(err, errNoOutline) {
			return projection, err
		}
	}
	return r.project(number, lastIndex, math.MaxInt64, newTenureSearch(unixMilli, 0))
}

// findClaimedStart returns the claimed start of the last tenure, and whether an earlier tenure can limit it.
func (p *Projection) findClaimedStart() (claimedTime int64, isLimited bool) {
	if len(p.tenures) == 0 {
		return 0, false
	}
	current := &p.tenures[len(p.tenures)-1]
	if giver, _ := current.holderChange.GetParties(); current.isAnnulment() || (giver == "" && len(p.tenures) == 1) {
		return 0, false
	}
	claimedTime = p.getClaimedStart(current.holderChange)
	if first := current.findFirstMovement(); p.getClaimedTime(current.holderChange) == 0 && first != nil {
		claimedTime = current.holderChange.limitTime(first.Event.Time.UnixMilli)
	}
	// An earlier tenure can have followed a corrected time beyond the commit time.
	isCorrected := p.findDatingRecord(current.holderChange).timeCorrection != nil
	return claimedTime, isCorrected || claimedTime != current.holderChange.Time
}

// openSummary returns the Summary of projection, whose entries are not decrypted, with the details of its latest move.
func (r *HistoryReader) openSummary(projection *Projection) (Summary, error) {
	summary := projection.GetSummary()
	if r.Open == nil || summary.Access != AccessConfidential {
		return summary, nil
	}
	holderChange := projection.tenures[len(projection.tenures)-1].holderChange
	indexes := []uint64{summary.MoveIndex}
	move := projection.getRecord(summary.MoveIndex)
	if move.Output.Action != ActionMoved && holderChange.Output.Action == ActionAccepted {
		indexes = append(indexes, holderChange.Index, holderChange.Output.Reference)
	}
	for _, index := range move.CorrectedBy {
		indexes = append(indexes, index, projection.getRecord(index).Operation.Reference)
	}
	slices.Sort(indexes)
	var entries []HistoryEntry
	for _, index := range slices.Compact(indexes) {
		if record := projection.FindRecord(index); record != nil {
			entries = append(entries, record.HistoryEntry)
			if err := r.openEntry(&entries[len(entries)-1]); err != nil {
				return Summary{}, err
			}
		}
	}
	move = Project(entries, r.Clock).getRecord(summary.MoveIndex)
	summary.setMove(move.Index, &move.Event, move.EventAccess, move.OutsideParty)
	return summary, nil
}
