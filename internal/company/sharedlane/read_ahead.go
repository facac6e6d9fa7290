package sharedlane

import (
	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/company/lane"
	"github.com/nerova-freight/ledger/internal/storage/state"
	"github.com/nerova-freight/ledger/ledger"
)

const (
	// maxSerialReadCount disk reads during one window start the loading of its other rows. Most windows need none.
	maxSerialReadCount = 4
	// maxDryRunCount is the longest chain of dependent rows that dry runs load.
	maxDryRunCount = 3
)

// readCounter is a contract.State that counts its disk reads.
type readCounter struct {
	*state.Store
	readCount int
}

func (c *readCounter) Get(key []byte) (value []byte, found bool) {
	if value, found, isKnown := c.GetCached(key); isKnown {
		return value, found
	}
	c.readCount++
	return c.Store.Get(key)
}

// dryRunState is custody's state without writes. A row that needs a disk read is requested, and counts as absent.
type dryRunState struct {
	writer *lane.Writer
	prefix []byte
	key    []byte
	// hasRequestedRow reports that a row has been requested.
	hasRequestedRow bool
}

func (s *dryRunState) Get(key []byte) (value []byte, found bool) {
	s.key = append(append(s.key[:0], s.prefix...), key...)
	value, found, isKnown := s.writer.State.GetCached(s.key)
	if !isKnown {
		s.writer.RequestRow(s.key)
		s.hasRequestedRow = true
	}
	return value, found
}

func (*dryRunState) Put(_, _ []byte) {}
func (*dryRunState) Delete([]byte)   {}

// loadRows loads, in parallel, the rows that list reads. Custody's keys depend on the sender and on other rows, so
// only a dry run finds them all. entry holds the sender and the commit time.
func (l *Lane) loadRows(entry *ledger.Entry, list []byte) {
	rows := &dryRunState{writer: l.writer, prefix: l.options.Contracts.GetKeyPrefix(custody.Name), hasRequestedRow: true}
	ctx := &contract.Context{
		Origin: entry.Origin, Index: l.writer.GetNextIndex(), Time: entry.Time, Config: l.position.Config,
		State: rows, Scratch: make([]byte, 0, 1024),
	}
	l.writer.RequestDeclaredRows(list)
	for runCount := 0; runCount < maxDryRunCount && rows.hasRequestedRow; runCount++ {
		rows.hasRequestedRow = false
		for reader := codec.NewReader(list); reader.Len() > 0; {
			if name, payload := ledger.ReadTransaction(reader); string(name) == custody.Name {
				applyIgnoringPanic(ctx, payload)
			}
		}
		l.writer.State.InstallRows(l.writer.LoadRequestedRows())
	}
}

// applyIgnoringPanic ends at a requested row that must exist, and at the first use of the nil ctx.Host.
func applyIgnoringPanic(ctx *contract.Context, payload []byte) {
	defer func() { _ = recover() }()
	custody.Contract{}.Apply(ctx, payload)
}
