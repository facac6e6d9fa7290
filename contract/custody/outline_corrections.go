package custody

import (
	"cmp"
	"math"
	"slices"
	"sort"
)

// This file leaves out the corrections that later ones have replaced.

// maxUnfilteredCorrectionCount corrections of one event are read without a filter.
const maxUnfilteredCorrectionCount = 4

// Bits of correctionEffect.fields beyond those of Fields.
const (
	effectType = 1 << (8 + iota)
	effectTime
)

// correctionEffect is what Record.overlay takes from a correction, without the values.
type correctionEffect struct {
	fields      uint16
	access      Access
	disclosedBy uint64
	// sourceIndex is the entry with the values, which for a confirmation is its proposal. eventTime is among those.
	sourceIndex uint64
	eventTime   int64
	// isVoid marks a confirmation with StateVoid.
	isVoid bool
	// lastIndex ended the container's history when access was determined. A later entry may disclose the correction.
	lastIndex uint64
}

// outlineAccess determines which corrections one query can decrypt.
type outlineAccess struct {
	open      func(*HistoryEntry) error
	lastIndex uint64
	// unreadable has the access to each selected correction that stands for other unreadable ones. The query must not
	// open it, even if its key has arrived since.
	unreadable map[uint64]Access
}

// SetOutline makes ReadSummary and ReadChangeProjection use outline, or none if it is nil. It is that of the one
// container which is read, whose history now ends at lastIndex, and is valid only for the present keys of Open.
func (r *HistoryReader) SetOutline(outline *Outline, lastIndex uint64) {
	if r.Outline, r.outlineAccess = outline, (outlineAccess{}); outline != nil {
		r.outlineAccess = outlineAccess{r.Open, lastIndex, map[uint64]Access{}}
	}
}

// readCorrectionEffect reads the correction at index only if the outline lacks its present effect.
func (r *HistoryReader) readCorrectionEffect(number string, index uint64) (correctionEffect, error) {
	o := r.Outline
	o.mutex.Lock()
	effect, isCached := o.effects[index]
	o.mutex.Unlock()
	if isCached && (effect.access.IsReadable() ||
		(effect.access != AccessUnavailable && effect.lastIndex == r.outlineAccess.lastIndex)) {
		return effect, nil
	}
	opener := HistoryReader{ReadEntry: r.ReadEntry, Open: r.outlineAccess.open}
	entry, err := opener.GetEntry(number, index)
	isVoid := false
	if confirmer := entry.Origin; err == nil && entry.Operation.Kind == KindConfirmCorrection {
		var transfer HistoryEntry
		if transfer, err = readHistoryEntry(r.ReadEntry, number, entry.Output.Reference); err == nil {
			entry, err = opener.GetEntry(number, entry.Operation.Reference)
		}
		isVoid = !transfer.isTransferOf(confirmer, entry.Origin)
	}
	if err != nil {
		return effect, err
	}
	operation := &entry.Operation
	effect = correctionEffect{
		fields: uint16(operation.Event.getDetailFields() | operation.ClearedFields), access: entry.Access,
		disclosedBy: entry.DisclosedBy, sourceIndex: entry.Index, eventTime: operation.Event.Time.UnixMilli,
		isVoid: isVoid, lastIndex: r.outlineAccess.lastIndex,
	}
	if operation.HasOutsideParty() {
		effect.fields |= uint16(FieldOutsideParty)
	}
	if operation.Event.Type != "" {
		effect.fields |= effectType
	}
	if !operation.Event.Time.IsZero() {
		effect.fields |= effectTime
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.effects == nil {
		o.effects = map[uint64]correctionEffect{}
	}
	o.effects[index] = effect
	return effect, nil
}

// selectRegistrationCorrections is selectCorrections for a registration, whose time can limit the start of later
// custodies. boundaries has the ascending indexes of the other entries that move such a start. Between two of them,
// those custodies only follow the registration to its earliest time.
func (r *HistoryReader) selectRegistrationCorrections(
	number string, corrections []*outlineRow, boundaries []uint64, isSelected map[uint64]bool,
) error {
	for len(corrections) > 0 {
		run := corrections
		if position, _ := slices.BinarySearch(boundaries, run[0].index); position < len(boundaries) {
			run = run[:sort.Search(len(run), func(other int) bool { return run[other].index > boundaries[position] })]
		}
		corrections = corrections[len(run):]
		earliest := slices.MinFunc(run, func(a, b *outlineRow) int {
			return cmp.Compare(a.getCorrectedTime(), b.getCorrectedTime())
		})
		isSelected[run[0].index], isSelected[earliest.index] = true, true
		if err := r.selectCorrections(number, run, isSelected); err != nil {
			return err
		}
	}
	return nil
}

// getCorrectedTime returns the effective time that the correction gives its event, or math.MaxInt64 if it has none.
func (r *outlineRow) getCorrectedTime() int64 {
	if r.eventTime == 0 {
		return math.MaxInt64
	}
	return getEffectiveTime(r.eventTime, r.commitTime)
}

// selectCorrections adds to isSelected those of corrections that decide their event. They are oldest first.
func (r *HistoryReader) selectCorrections(number string, corrections []*outlineRow, isSelected map[uint64]bool) error {
	if len(corrections) <= maxUnfilteredCorrectionCount {
		for _, row := range corrections {
			isSelected[row.index] = true
		}
		return nil
	}
	isSelected[corrections[len(corrections)-1].index] = true
	var later correctionEffect
	// timeChange is the oldest of the last corrections with equal times.
	var timeChange *outlineRow
	hasOtherTime := false
	for _, row := range slices.Backward(corrections) {
		effect, err := r.readCorrectionEffect(number, row.index)
		if err != nil {
			return err
		}
		if effect.fields&^later.fields != 0 || effect.access > later.access || effect.disclosedBy > later.disclosedBy {
			if isSelected[row.index] = true; !effect.access.IsReadable() {
				r.outlineAccess.unreadable[effect.sourceIndex] = effect.access
			}
			later.fields, later.access = later.fields|effect.fields, max(later.access, effect.access)
			later.disclosedBy = max(later.disclosedBy, effect.disclosedBy)
		}
		switch {
		case effect.fields&effectTime == 0 || hasOtherTime:
		case timeChange == nil || timeChange.eventTime == row.eventTime:
			timeChange = row
		default:
			isSelected[row.index], hasOtherTime = true, true
		}
	}
	if timeChange != nil {
		isSelected[timeChange.index] = true
	}
	return nil
}

func listRowIndexes(rows []*outlineRow) []uint64 {
	indexes := make([]uint64, len(rows))
	for position, row := range rows {
		indexes[position] = row.index
	}
	return indexes
}
