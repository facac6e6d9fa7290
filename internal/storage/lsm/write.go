package lsm

import (
	"time"

	"github.com/nerova-freight/ledger/internal/platform/timing"
	"github.com/nerova-freight/ledger/internal/storage/blob"
	"github.com/nerova-freight/ledger/internal/storage/table"
)

// A merge at full speed would delay commits for its duration, so it takes minMergeBusyFraction of a processor, and
// more for each run that shows a backlog.
const (
	minMergeBusyFraction = 0.25
	usualRunCount        = 12
	busyFractionPerRun   = 0.1
)

// getCommitBusyFraction returns the share of a processor for a commit that began at startTime. It rises, so that
// pausing delays no commit by more than about a second.
func getCommitBusyFraction(startTime time.Time) float64 {
	const initialFraction, fractionPerSecond = 0.25, 0.25
	return initialFraction + fractionPerSecond*time.Since(startTime).Seconds()
}

// fileWriter creates the files of one commit or merge, one at a time.
type fileWriter struct {
	tree *Tree
	// output is the unfinished file, or nil.
	output   *blob.Writer
	number   uint64
	finished []*file
	// commitTime is when the commit began, or zero in a merge.
	commitTime time.Time
	dutyCycle  timing.DutyCycle
}

// getBusyFraction returns the share of a processor that writing the keyspace of key may take.
func (w *fileWriter) getBusyFraction(key []byte) float64 {
	if w.tree.options.DisableBackgroundWork {
		return 1
	}
	if !w.commitTime.IsZero() {
		return getCommitBusyFraction(w.commitTime)
	}
	runCount := len(w.tree.GetManifest().keyspaces[GetKeyspace(key)].runs)
	return minMergeBusyFraction + float64(max(0, runCount-usualRunCount))*busyFractionPerRun
}

// Write writes an attachment's data to the unfinished file.
func (w *fileWriter) Write(data []byte) (int, error) {
	w.dutyCycle.YieldProcessor(w.getBusyFraction(nil))
	return w.output.Write(data)
}

func (w *fileWriter) startFile() (err error) {
	w.number = w.tree.nextFileNumber.Add(1) - 1
	w.output, err = w.tree.files.CreateBlob(w.number)
	return err
}

func (w *fileWriter) finishFile() (*file, error) {
	descriptor, err := w.output.Finish()
	w.output = nil
	if err != nil {
		return nil, err
	}
	finished := &file{Descriptor: descriptor, set: w.tree.files}
	w.finished = append(w.finished, finished)
	return finished, nil
}

// removeFiles frees the space of files that no manifest names.
func (w *fileWriter) removeFiles() {
	if w.output != nil {
		_ = w.output.Abort() // The next Open removes what is left.
	}
	for _, finished := range w.finished {
		finished.markObsolete()
	}
	w.tree.files.removeObsoleteFiles()
}

// runWriter writes the ascending rows of one keyspace as tables.
type runWriter struct {
	*fileWriter
	isExpiring bool
	tables     []*tableFile
	// rows is the unfinished table, or nil.
	rows    *table.Writer
	sampler bucketSampler
}

func (w *runWriter) addRow(row table.Row) error {
	if w.rows == nil {
		if err := w.startFile(); err != nil {
			return err
		}
		w.rows, w.sampler = table.NewWriter(w.output, w.number), bucketSampler{}
	}
	if w.isExpiring {
		w.sampler.addRow(row)
	}
	if err := w.rows.AddRow(row); err != nil {
		return err
	}
	if w.rows.GetRowCount()%yieldRowCount == 0 {
		w.dutyCycle.YieldProcessor(w.getBusyFraction(row.Key))
	}
	if w.rows.GetWrittenBytes() >= w.tree.options.TableBytes || w.rows.GetRowCount() >= maxTableRowCount {
		return w.finishTable()
	}
	return nil
}

// finishTable ends the unfinished table, if any.
func (w *runWriter) finishTable() error {
	if w.rows == nil {
		return nil
	}
	layout, err := w.rows.Finish()
	if err != nil {
		return err
	}
	finished, err := w.finishFile()
	if err != nil {
		return err
	}
	written := newTableFile(finished, layout)
	written.bucketSummary = w.sampler.summarizeBuckets()
	w.rows, w.tables = nil, append(w.tables, written)
	return nil
}
