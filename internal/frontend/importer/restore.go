package importer

import (
	"cmp"
	"slices"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/company/custodyquery"
	"github.com/nerova-freight/ledger/internal/frontend/importfile"
)

// Only its private record identifies a CSV row without a time. A restore loses the records that followed its backup,
// but not their shared entries, so an equal entry of that period stands in for the record.

// readBackupSize sets backupSize, if the company has been restored and the request has a row without a time.
func (r *runner) readBackupSize(source *custodyquery.Source, rows []*row) error {
	starts := source.Query.GetProgress().GenerationStarts
	if len(starts) < 2 || !slices.ContainsFunc(rows, (*row).isIdentifiedOnlyByRecord) {
		return nil
	}
	opening, err := source.Query.GetEntry(contract.Private, starts[1])
	r.backupSize = &opening.SharedSize
	return err
}

func (r *row) isIdentifiedOnlyByRecord() bool {
	return r.result == nil && !r.isDated() && r.Report == nil && r.Mode != importfile.ModeRegister
}

// mayNeedLostRecord reports whether the shared entry at index can be the statement's move, although no record says so.
func (p *planner) mayNeedLostRecord(index uint64) bool {
	return p.backupSize != nil && index >= *p.backupSize && p.isIdentifiedOnlyByRecord() && !p.record.hasCommittedEntry()
}

// findEntryWithLostRecord returns the newest entry that equals the statement and whose record a restore may have
// lost, or nil. No entry shows its batch, so a row of a batch is compared only with the newest equal one.
func (p *planner) findEntryWithLostRecord() (*custody.Record, error) {
	for index := range slices.Backward(p.dryRun.Projection.Records) {
		entry := &p.dryRun.Projection.Records[index]
		if !p.mayNeedLostRecord(entry.Index) {
			break
		}
		if entry.Origin != p.company || entry.Output.Action == custody.ActionRegistered || !p.canBeMove(entry) ||
			!p.hasHadRowKey(entry) {
			continue
		}
		switch isLost, err := p.hasFormerSigningKey(entry); {
		case err != nil:
			return nil, err
		case isLost:
			return p.followAcceptance(entry), nil
		case p.batch != "":
			return nil, nil
		}
	}
	return nil, nil
}

// hasHadRowKey reports whether entry has the statement's key as it was sent, as it is now, or with a correction that
// was made or proposed.
func (p *planner) hasHadRowKey(entry *custody.Record) bool {
	source, key := *p.row, p.computeKey(KeyPrefix, p.Mode)
	hasRowKey := func(event custody.Event) bool {
		source.event = event
		return source.computeKey(KeyPrefix, p.Mode) == key
	}
	event, target := entry.Operation.Event, p.findCorrectionTarget(entry)
	if hasRowKey(entry.Event) || hasRowKey(event) {
		return true
	}
	for index := range p.dryRun.Projection.Records {
		correction := &p.dryRun.Projection.Records[index]
		if !isCorrectionOf(correction, target) {
			continue
		}
		corrected := &correction.Operation.Event
		event.Location = cmp.Or(corrected.Location, event.Location)
		event.OutsideParty = cmp.Or(corrected.OutsideParty, event.OutsideParty)
		if len(corrected.Seals) > 0 {
			event.Seals = corrected.Seals
		}
		if hasRowKey(event) {
			return true
		}
	}
	return false
}

// hasFormerSigningKey reports whether the company sent entry with a key that it no longer uses. Each restore retires
// the key, so no other entry precedes a restore.
func (p *planner) hasFormerSigningKey(entry *custody.Record) (bool, error) {
	config, err := p.source.GetConfig(entry.Index)
	if err != nil {
		return false, err
	}
	return p.source.Query.MayPrecedeRestore(config), nil
}
