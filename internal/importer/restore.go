package importer

import (
	"cmp"
	"slices"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/company/custodyquery"
)

// Only its fact identifies the entry of a CSV row without a time. A restore loses the facts that followed its backup,
// but not their shared entries, so the reconciler adopts an equal entry of that period.

// readBackupSize sets backupSize, if the company has been restored.
func (r *runner) readBackupSize(source *custodyquery.Source) error {
	starts := source.Query.GetProgress().GenerationStarts
	if len(starts) < 2 {
		return nil
	}
	opening, err := source.Query.GetEntry(contract.Private, starts[1])
	r.backupSize = new(source.Query.GetProgress().Rewinds.GetKeptSize(starts[1], opening.SharedSize))
	return err
}

func (c *containerImport) hasUndatedRow() bool {
	return slices.ContainsFunc(c.rows, func(next *row) bool { return next.eventTime.IsZero() && next.Report == nil })
}

// followsBackup reports whether the shared entry at index follows a restored backup.
func (r *runner) followsBackup(index uint64) bool {
	return r.backupSize != nil && index >= *r.backupSize
}

// newRestoreCheck returns nil if the company has not been restored, or else a function that reports whether it sent an
// entry after the backup and before a restore. That function stores its first failed read in readErr.
func (r *runner) newRestoreCheck(source reader, readErr *error) func(*custody.Record) bool {
	if r.backupSize == nil {
		return nil
	}
	return func(record *custody.Record) bool {
		config, err := source.GetConfig(record.Index)
		*readErr = cmp.Or(*readErr, err)
		return err == nil && r.followsBackup(record.Index) && source.Query.MayPrecedeRestore(config, record.Index)
	}
}
