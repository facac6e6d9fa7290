package sharedlane

import (
	"io"
	"sync/atomic"

	"github.com/nerova-freight/ledger/contract/commitment"
	"github.com/nerova-freight/ledger/internal/storage/rowtable"
	"github.com/nerova-freight/ledger/internal/storage/state"
)

// Capture is the shared state at a point. Its receiver closes it.
type Capture struct {
	Point commitment.Point
	// Rows is the container table.
	Rows *rowtable.Snapshot
	// Position and View, which holds the other rows, are set for commitment.KindSnapshot.
	Position Position
	View     *state.PinnableView
	// IsServed reports that the node keeps the snapshot for companies that join or skip.
	IsServed bool
	// Expected is set if Rows was captured after Point. Rows is that point's table only if it has this digest.
	Expected *commitment.Claim

	isClosed atomic.Bool
}

func (l *Lane) captureState(point commitment.Point) *Capture {
	capture := &Capture{Point: point, Rows: l.writer.State.GetResidentTable().TakeSnapshot()}
	if point.Kind == commitment.KindSnapshot {
		capture.Position, capture.View = l.GetPosition(), l.writer.State.NewPinnableView()
		capture.IsServed = l.position.Config.GetParticipant(l.options.Company) == nil
	} else {
		l.capturedTableSize.Store(point.Size)
	}
	return capture
}

// RecaptureTable passes the current container table to Options.HandleCapture as that of expected, unless the lane has
// captured that point or a later one since Open.
func (l *Lane) RecaptureTable(expected commitment.Claim) {
	if l.capturedTableSize.Load() < expected.Size {
		capture := l.captureState(expected.Point)
		capture.Expected = &expected
		l.options.HandleCapture(capture)
	}
}

// Close releases the captured state, and makes a running VisitRecords or Pin fail.
func (c *Capture) Close() {
	c.isClosed.Store(true)
	c.Rows.Release()
	if c.View != nil {
		c.View.Close()
	}
}

// WriteSnapshot writes the whole snapshot that a claim of commitment.KindSnapshot describes.
func (c *Capture) WriteSnapshot(destination io.Writer) error {
	return c.VisitRecords(SnapshotCursor{}, func(_ SnapshotCursor, record []byte) error {
		_, err := destination.Write(record)
		return err
	})
}

// VisitRecords implements SnapshotSource.
func (c *Capture) VisitRecords(start SnapshotCursor, visit func(SnapshotCursor, []byte) error) error {
	var page []byte
	encoder := snapshotEncoder{
		header: c.encodeHeader(), pageCount: c.Rows.GetPageCount(), newIterator: c.View.NewIterator,
		readPage: func(pageIndex int) (_ []byte, err error) {
			page, err = c.Rows.ReadPage(page[:0], pageIndex)
			return page, err
		},
	}
	return encoder.visitRecords(start, func(cursor SnapshotCursor, record []byte) error {
		if c.isClosed.Load() {
			return state.ErrClosed
		}
		return visit(cursor, record)
	})
}

func (c *Capture) encodeHeader() []byte { return AppendPosition([]byte{snapshotVersion}, &c.Position) }

// Pin stores the snapshot in the new directory, for OpenPinnedSnapshot. See state.PinnableView.Pin.
func (c *Capture) Pin(directory string) error {
	return c.View.Pin(directory, snapshotKeyspaces, c.encodeHeader())
}
