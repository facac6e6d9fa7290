package preparation

import (
	"slices"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/contract/groupkey"
)

// A view member receives only the entries that concern it. The contract knows neither the readers of an entry, nor
// those of the event that it edits, so the payload lists them.

func mayHaveViewMembers(config *consortium.Config) bool {
	return config.HasRuleVersion(consortium.RuleVersion6) && config.Participants != nil
}

// setReaderIDs lists readers and next.audience in the operation that sender sends.
func setReaderIDs(next *item, config *consortium.Config, sender string, readers []string) {
	if mayHaveViewMembers(config) {
		next.operation.ReaderIDs = groupkey.ListReaderIDs(config, sender, &next.operation,
			slices.Concat(readers, next.audience))
	}
}

// listEventAudience returns the companies that read a part of the event of target.
func (p *pass) listEventAudience(
	container *custody.Container, target *custody.HistoryEntry,
) (audience []string, _ error) {
	sources, err := p.forecast.ReadEditedSources(container, target)
	for position := 0; err == nil && position < len(sources); position++ {
		if source := &sources[position]; hasSealedDetails(source) {
			var readers []string
			readers, err = p.listEntryReaders(container, source)
			audience = append(audience, readers...)
		}
	}
	return audience, err
}
