package lsm

import (
	"time"

	"github.com/nerova-freight/ledger/internal/platform/background"
	"github.com/nerova-freight/ledger/internal/storage/blob"
	"github.com/nerova-freight/ledger/internal/storage/table"
)

// The least shares of the background budget.
const (
	// A merge gets sharePerRun for each run above usualRunCount, since those show a backlog.
	usualRunCount = 10
	sharePerRun   = 0.1
	// A commit runs without pauses from commitUrgentAfter on, because unflushed rows take memory.
	commitUrgentAfter = 1500 * time.Millisecond
	filterShare       = 0.125
)

// fileWriter creates the files of one commit or merge, one at a time.
type fileWriter struct {
	tree *Tree
	// output is the unfinished file, or nil.
	output   *blob.Writer
	number   uint64
	finished []*file
	job      background.Job
	// getMinShare returns the least share of the background budget at present.
	getMinShare func() float64
}

func (t *Tree) newFileWriter(getMinShare func() float64) *fileWriter {
	return &fileWriter{tree: t, job: t.options.Budget.NewJob(), getMinShare: getMinShare}
}

// getMergeShare returns the least share of a merge in the keyspace with keyspaceIndex.
func (t *Tree) getMergeShare(keyspaceIndex byte) float64 {
	return float64(len(t.GetManifest().keyspaces[keyspaceIndex].runs)-usualRunCount) * sharePerRun
}

func (w *fileWriter) yieldToCommits() { w.job.Yield(w.getMinShare()) }

// Write writes an attachment's data to the unfinished file.
func (w *fileWriter) Write(data []byte) (int, error) {
	w.yieldToCommits()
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
		w.yieldToCommits()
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
