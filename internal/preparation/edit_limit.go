package preparation

import (
	"slices"

	"github.com/nerova-freight/ledger/contract/custody"
)

// addEditLimit lets next commit only after at most that many further corrections and disclosures of the entry at index,
// next included. It does nothing for an entry of the same request.
func (p *pass) addEditLimit(next *item, index uint64, correctionCount, disclosureCount int) error {
	if custody.IsForecastIndex(index) {
		return nil
	}
	operation := &next.operation
	added, err := p.forecast.NewEditLimit(operation.Container, index, correctionCount, disclosureCount)
	// The slice can belong to the request's original items, which a later pass starts from.
	operation.EditLimits = slices.Clone(operation.EditLimits)
	for position := range operation.EditLimits {
		if limit := &operation.EditLimits[position]; limit.Index == index {
			limit.MaxCorrectionCount = min(limit.MaxCorrectionCount, added.MaxCorrectionCount)
			limit.MaxDisclosureCount = min(limit.MaxDisclosureCount, added.MaxDisclosureCount)
			return err
		}
	}
	operation.EditLimits = append(operation.EditLimits, added)
	return err
}

// limitDisclosures lets next commit only after at most maxCount further disclosures of the event of sources. Each has
// the key of the first encrypted source, or refers to a source that is no correction.
func (p *pass) limitDisclosures(next *item, sources []custody.HistoryEntry, maxCount int) error {
	hasSealedSource := false
	for index := range sources {
		source := &sources[index]
		if !isCorrection(&source.Operation) || (!hasSealedSource && hasSealedDetails(source)) {
			if err := p.addEditLimit(next, source.Index, custody.UnlimitedEdits, maxCount); err != nil {
				return err
			}
		}
		hasSealedSource = hasSealedSource || hasSealedDetails(source)
	}
	return nil
}
