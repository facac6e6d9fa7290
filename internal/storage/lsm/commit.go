package lsm

import (
	"fmt"
	"io"
	"iter"
	"slices"
	"time"

	"github.com/nerova-freight/ledger/internal/platform/background"
	"github.com/nerova-freight/ledger/internal/storage/table"
)

// Attachment is a file that is committed together with a lane's rows.
type Attachment struct {
	Name string
	// Write produces the file's content during Commit. If it is nil, the committed file of that name is kept.
	Write func(io.Writer) error
}

// NoLane is the LaneIndex of a batch that changes no metadata and no attachments.
const NoLane = -1

// Batch is what one lane commits.
type Batch struct {
	LaneIndex int
	// Metadata replaces the lane's. The tree retains it.
	Metadata []byte
	// Attachments replaces all the lane's attachments.
	Attachments []Attachment
	// Rows yields distinct keys in ascending order, or an error that fails the commit.
	Rows iter.Seq2[table.Row, error]
	// Expiries raises the expiry of each keyspace.
	Expiries [keyspaceCount]Expiry
}

// writtenBatch is a batch whose files are complete.
type writtenBatch struct {
	*Batch
	runs        [keyspaceCount]*runWriter
	attachments []attachmentFile
}

// Commit makes batches durable in one atomic step. Calls for different lanes write their files in parallel. A
// failure sets Err.
func (t *Tree) Commit(batches ...*Batch) error {
	if err := t.addWriter(); err != nil {
		return err
	}
	defer t.writers.Done()
	if err := t.Err(); err != nil {
		return err
	}
	startTime, written := time.Now(), make([]writtenBatch, len(batches))
	files := t.newFileWriter(func() float64 { return background.GetRisingShare(startTime, commitUrgentAfter) })
	for index, batch := range batches {
		written[index].Batch = batch
		if err := written[index].writeFiles(files); err != nil {
			files.removeFiles()
			return t.SetError(fmt.Errorf("commit flush: %w", err))
		}
	}
	err := t.editManifest(func(manifest *Manifest) (err error) {
		for index := 0; index < len(written) && err == nil; index++ {
			err = written[index].addToManifest(manifest)
		}
		return err
	})
	if err == nil {
		t.scheduleMaintenance()
	}
	return err
}

func (b *writtenBatch) writeFiles(files *fileWriter) error {
	current := &runWriter{}
	for row, err := range b.Rows {
		if keyspace := GetKeyspace(row.Key); err == nil && b.runs[keyspace] == nil {
			err = current.finishTable()
			current = &runWriter{fileWriter: files, isExpiring: b.Expiries[keyspace] != 0}
			b.runs[keyspace] = current
		}
		if err == nil {
			err = current.addRow(row)
		}
		if err != nil {
			return err
		}
	}
	err := current.finishTable()
	for index := 0; index < len(b.Attachments) && err == nil; index++ {
		err = b.writeAttachment(files, b.Attachments[index])
	}
	return err
}

func (b *writtenBatch) writeAttachment(files *fileWriter, attachment Attachment) (err error) {
	written := attachmentFile{name: attachment.Name}
	if attachment.Write != nil {
		if err := files.startFile(); err != nil {
			return err
		}
		if err := attachment.Write(files); err != nil {
			return fmt.Errorf("attachment %q: %w", attachment.Name, err)
		}
		written.file, err = files.finishFile()
	}
	b.attachments = append(b.attachments, written)
	return err
}

func (b *writtenBatch) addToManifest(manifest *Manifest) (err error) {
	for index, attachment := range b.attachments {
		if attachment.file == nil && err == nil {
			b.attachments[index], err = manifest.lanes[b.LaneIndex].findAttachment(attachment.name)
		}
	}
	if b.LaneIndex != NoLane {
		manifest.lanes[b.LaneIndex] = lane{metadata: b.Metadata, attachments: b.attachments}
	}
	for index, written := range b.runs {
		keyspace := &manifest.keyspaces[index]
		keyspace.expiry = max(keyspace.expiry, b.Expiries[index])
		if written != nil {
			keyspace.runs = slices.Concat([]*run{newRun(written.tables)}, keyspace.runs)
		}
	}
	return err
}
