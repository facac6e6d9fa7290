package sharedlane

import (
	"bufio"
	"errors"
	"io"
	"sync/atomic"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/contract/commitment"
	"github.com/nerova-freight/ledger/internal/contract/execution"
	"github.com/nerova-freight/ledger/internal/storage/rowtable"
	"github.com/nerova-freight/ledger/internal/storage/state"
)

const snapshotVersion = 1

// Capture is the shared state at a point. Its receiver closes it.
type Capture struct {
	Point commitment.Point
	// Rows is the container table.
	Rows *rowtable.Snapshot
	// Position and View, which holds the other rows, are set for commitment.KindSnapshot.
	Position Position
	View     *state.View
	// IsServed reports that the node keeps the snapshot for companies that join or skip.
	IsServed bool
	// Expected is set if Rows was captured after Point. Rows is that point's table only if it has this digest.
	Expected *commitment.Claim

	isClosed atomic.Bool
}

func (l *Lane) captureState(point commitment.Point) *Capture {
	capture := &Capture{Point: point, Rows: l.writer.State.GetResidentTable().TakeSnapshot()}
	if point.Kind == commitment.KindSnapshot {
		capture.Position, capture.View = l.GetPosition(), l.NewView()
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

// Close releases the captured state, and makes a running WriteSnapshot fail.
func (c *Capture) Close() {
	c.isClosed.Store(true)
	c.Rows.Release()
	if c.View != nil {
		c.View.Close()
	}
}

// WriteSnapshot writes the snapshot that a claim of commitment.KindSnapshot describes. It is a sequence of
// length-prefixed items: the version byte with the position; each page of the container table; an empty item; and the
// key and the value of each other shared row, in the order of the keys.
func (c *Capture) WriteSnapshot(destination io.Writer) error {
	writer := bufio.NewWriter(destination)
	writeItem := func(item []byte) error {
		if c.isClosed.Load() {
			return state.ErrClosed
		}
		_, err := writer.Write(codec.AppendBytes(writer.AvailableBuffer(), item))
		return err
	}
	err := writeItem(AppendPosition([]byte{snapshotVersion}, &c.Position))
	var page []byte
	for pageIndex := 0; err == nil && pageIndex < c.Rows.GetPageCount(); pageIndex++ {
		if page, err = c.Rows.ReadPage(page[:0], pageIndex); err == nil {
			err = writeItem(page)
		}
	}
	err = errors.Join(err, writeItem(nil))
	for _, keyspace := range []byte{execution.RateLimitKeyPrefix, execution.SharedKeyPrefix} {
		if err == nil {
			err = visitRows(c.View, keyspace, writeItem)
		}
	}
	return errors.Join(err, writer.Flush())
}

// visitRows calls visit with the key and then the value of each row of a keyspace.
func visitRows(view *state.View, keyspace byte, visit func([]byte) error) (err error) {
	iterator := view.NewIterator([]byte{keyspace}, []byte{keyspace + 1})
	for err == nil && iterator.Next() {
		if err = visit(iterator.Key()); err == nil {
			err = visit(iterator.Value())
		}
	}
	return errors.Join(err, iterator.Close())
}
