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

// restoreCheck finds the entries whose facts a restore can have lost. err is its first failed read.
type restoreCheck struct {
	*runner
	source reader
	err    error
}

// newRestoreCheck returns nil if the company has not been restored.
func (c *containerImport) newRestoreCheck(source reader) *restoreCheck {
	if c.backupSize == nil {
		return nil
	}
	return &restoreCheck{runner: c.runner, source: source}
}

// followsBackup reports whether the shared entry at index follows a restored backup. r may be nil.
func (r *restoreCheck) followsBackup(index uint64) bool { return r != nil && index >= *r.backupSize }

// mayLackFact reports whether the company sent record after the backup and before a restore.
func (r *restoreCheck) mayLackFact(record *custody.Record) bool {
	config, err := r.source.GetConfig(record.Index)
	r.err = cmp.Or(r.err, err)
	return err == nil && r.followsBackup(record.Index) && r.source.Query.MayPrecedeRestore(config)
}
