package sharedlane

import (
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/company/disclosureindex"
	"github.com/nerova-freight/ledger/ledger"
)

// indexDisclosures adds the transaction entry at index to the company's disclosureindex. Before rule version 6, the
// shared state has those keys.
func (l *Lane) indexDisclosures(index uint64, entry *ledger.Entry) {
	if l.position.Config.HasRuleVersion(consortium.RuleVersion6) {
		disclosureindex.AddEntry(l.options.Company, index, entry, l.writes.Put)
	}
}

// markDisclosuresSkipped must accompany the load of snapshot, whose entries the lane has not executed.
func (l *Lane) markDisclosuresSkipped(snapshot *SnapshotReader) {
	if position := &snapshot.Position; position.Config.HasRuleVersion(consortium.RuleVersion6) {
		disclosureindex.MarkSkipped(position.Checkpoint.Size, l.writer.State.Put)
	}
}
