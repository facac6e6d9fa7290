package custody

import (
	"sync"
	"time"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/ledger"
)

const (
	// slowReadTime separates a read from the archive from a local one.
	slowReadTime = 2 * time.Millisecond
	// readAheadCount is about the number of older entries that one slow read requests.
	readAheadCount = 128
	// maxReadAheadBytes of payloads end the reading ahead. They are dropped once the walk has left them.
	maxReadAheadBytes = 2 << 20
)

// ReadAhead reads the history of one container. After a slow read it follows the skip links, and fetches the parts
// between them in parallel: 100 archived entries then take about 20 sequential reads.
type ReadAhead struct {
	readEntry contract.EntryFunc
	container *Container
	readers   sync.WaitGroup

	mutex    sync.Mutex
	reads    map[uint64]*entryRead
	isClosed bool
	// byteCount is the size of the payloads that were read since reads was last cleared.
	byteCount int
}

type entryRead struct {
	// done is closed once entry and err are set.
	done  chan struct{}
	entry ledger.Entry
	err   error
}

// NewReadAhead returns a ReadAhead for container. readEntry must be safe for concurrent use.
func NewReadAhead(readEntry contract.EntryFunc, container *Container) *ReadAhead {
	return &ReadAhead{readEntry: readEntry, container: container, reads: map[uint64]*entryRead{}}
}

// ReadEntry implements contract.EntryFunc, but the entry must not be modified.
func (r *ReadAhead) ReadEntry(index uint64) (ledger.Entry, error) {
	r.mutex.Lock()
	read := r.reads[index]
	if read == nil && r.byteCount >= maxReadAheadBytes {
		clear(r.reads)
		r.byteCount = 0
	}
	r.mutex.Unlock()
	if read != nil {
		<-read.done
		return read.entry, read.err
	}
	startTime := time.Now()
	entry, err := r.readEntry(index)
	if err == nil && time.Since(startTime) >= slowReadTime {
		r.startRead(index, readAheadCount, func(uint64) (ledger.Entry, error) { return entry, nil })
		if index > r.container.SkipIndex {
			r.startRead(r.container.SkipIndex, readAheadCount, r.readEntry)
		}
	}
	return entry, err
}

// startRead reads the entry at index in the background, unless that is 0 or has begun, and then about count older ones.
func (r *ReadAhead) startRead(index uint64, count int, readEntry contract.EntryFunc) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if index == 0 || count < 0 || r.isClosed || r.reads[index] != nil || r.byteCount >= maxReadAheadBytes {
		return
	}
	read := &entryRead{done: make(chan struct{})}
	r.reads[index] = read
	r.readers.Go(func() {
		defer close(read.done)
		read.entry, read.err = readEntry(index)
		r.mutex.Lock()
		r.byteCount += len(read.entry.Transaction.Payload)
		r.mutex.Unlock()
		decoded, err := DecodeHistoryEntry(index, &read.entry)
		if err == nil && decoded.Operation.Container == r.container.Number {
			r.startRead(decoded.Output.SkipIndex, count-SkipDistance, r.readEntry)
			r.startRead(decoded.Output.PreviousIndex, count-1, r.readEntry)
			r.startRead(decoded.Operation.Envelope.GetGrantIndex(index), 0, r.readEntry)
		}
	})
}

// Close waits for the reads that have begun.
func (r *ReadAhead) Close() {
	r.mutex.Lock()
	r.isClosed = true
	r.mutex.Unlock()
	r.readers.Wait()
}
