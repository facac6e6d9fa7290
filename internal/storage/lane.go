package storage

import (
	"errors"

	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/internal/storage/keyindex"
	"github.com/nerova-freight/ledger/internal/storage/state"
)

// Lane is a chain with the part of the state that is flushed with it. One goroutine writes to both and calls
// BeginFlush. The two lanes are written and flushed independently.
type Lane struct {
	State *state.Store
	Chain *chain.Chain
	// RecordIndex is nil in the shared lane.
	RecordIndex *keyindex.Index
}

// GetMetadata returns the metadata of the lane's last committed flush. It is empty if there is none.
func (l *Lane) GetMetadata() []byte {
	_, metadata := splitLaneMetadata(l.State.GetMetadata())
	return metadata
}

// Flush makes everything durable that was written to a lane before BeginFlush.
type Flush struct {
	chains []*chain.Flush
	states []*state.Flush
}

// BeginFlush captures the lane's state and chain without a sync. It needs the state's write lock. attachments
// replace those of the last flush. Each flush must be committed before the lane's next one begins.
func (l *Lane) BeginFlush(metadata []byte, attachments ...state.Attachment) *Flush {
	chainFlush := l.Chain.BeginFlush()
	stateFlush := l.State.BeginFlush(encodeLaneMetadata(chainFlush.Mark, metadata), attachments...)
	return &Flush{chains: []*chain.Flush{chainFlush}, states: []*state.Flush{stateFlush}}
}

func joinFlushes(flushes ...*Flush) *Flush {
	joined := &Flush{}
	for _, flush := range flushes {
		joined.chains, joined.states = append(joined.chains, flush.chains...), append(joined.states, flush.states...)
	}
	return joined
}

// CommitFlushes commits flushes of different lanes in one atomic step.
func CommitFlushes(flushes ...*Flush) error { return joinFlushes(flushes...).Commit() }

// Commit makes the flush durable, atomically. It may run on another goroutine while writes go on.
func (f *Flush) Commit() (err error) {
	for _, flush := range f.chains {
		err = errors.Join(err, flush.Commit())
	}
	if err != nil {
		return err
	}
	if err := state.CommitFlushes(f.states...); err != nil {
		return err
	}
	for _, flush := range f.chains {
		flush.Confirm()
	}
	return nil
}
