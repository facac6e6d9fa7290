package pipeline

import (
	"bytes"
	"cmp"
	"slices"
	"sync"

	"github.com/nerova-freight/ledger/internal/company/companylog"
	"github.com/nerova-freight/ledger/internal/company/replica"
)

const (
	// A smaller entry is decoded in less time than it takes to wake another thread.
	minPreparedBytes = 16 << 10
	// maxPreparedBytes and maxPreparationCount bound the memory of the decoded entries.
	maxPreparedBytes    = 2 << 20
	maxPreparationCount = 4
	// maxQueuedBytes bounds the appended entries that wait for their preparation.
	maxQueuedBytes = 32 << 20
)

// entryPreparer runs replica.Replica.PrepareEntry while an entry is replicated or its predecessors are applied.
// It is safe for concurrent use.
type entryPreparer struct {
	prepareEntry func(data []byte) *replica.PreparedEntry
	startTask    func(task func())

	mutex sync.Mutex
	// preparations is sorted by index. Only the first maxPreparationCount are started, so that a node that has
	// fallen behind prepares the entries that it applies next.
	preparations []preparation
	queuedBytes  int
	// takenIndex is the last argument of takeEntry.
	takenIndex uint64
}

type preparation struct {
	entry companylog.Entry
	// getResult does the work, or waits for the goroutine that has begun it. It is nil before the start.
	getResult func() *replica.PreparedEntry
}

// addEntries does not block, and skips the entries that exceed a limit.
func (p *entryPreparer) addEntries(entries []companylog.Entry) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, entry := range entries {
		if len(entry.Data) < minPreparedBytes || len(entry.Data) > maxPreparedBytes || entry.Index <= p.takenIndex {
			continue
		}
		if position, isQueued := p.findPreparation(entry.Index); !isQueued {
			p.preparations = slices.Insert(p.preparations, position, preparation{entry: entry})
			p.queuedBytes += len(entry.Data)
		}
	}
	for p.queuedBytes > maxQueuedBytes {
		p.removePreparations(len(p.preparations)-1, len(p.preparations))
	}
	p.startPreparations()
}

func (p *entryPreparer) startPreparations() {
	for index := range min(len(p.preparations), maxPreparationCount) {
		if next := &p.preparations[index]; next.getResult == nil {
			data := next.entry.Data
			getResult := sync.OnceValue(func() *replica.PreparedEntry { return p.prepareEntry(data) })
			next.getResult = getResult
			p.startTask(func() { getResult() })
		}
	}
}

func (p *entryPreparer) removePreparations(start, end int) {
	for _, removed := range p.preparations[start:end] {
		p.queuedBytes -= len(removed.entry.Data)
	}
	p.preparations = slices.Delete(p.preparations, start, end)
}

func (p *entryPreparer) findPreparation(index uint64) (position int, isFound bool) {
	return slices.BinarySearchFunc(p.preparations, index, func(queued preparation, index uint64) int {
		return cmp.Compare(queued.entry.Index, index)
	})
}

// takeEntry returns nil if entry was not prepared. It drops the preparations of lower indexes.
func (p *entryPreparer) takeEntry(entry companylog.Entry) *replica.PreparedEntry {
	var found preparation
	p.mutex.Lock()
	count, isFound := p.findPreparation(entry.Index)
	if isFound {
		found = p.preparations[count]
		count++
	}
	p.takenIndex = entry.Index
	p.removePreparations(0, count)
	p.startPreparations()
	p.mutex.Unlock()
	// A new leader can overwrite an uncommitted entry.
	if found.getResult == nil || !bytes.Equal(found.entry.Data, entry.Data) {
		return nil
	}
	return found.getResult()
}
