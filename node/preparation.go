package node

import (
	"bytes"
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
)

// entryPreparer runs replica.Replica.PrepareEntry while an entry is replicated or its predecessors are applied.
// It is safe for concurrent use.
type entryPreparer struct {
	mutex        sync.Mutex
	preparations []preparation
	// takenIndex is the last argument of takeEntry.
	takenIndex uint64
}

type preparation struct {
	entry companylog.Entry
	// getResult does the work, or waits for the goroutine that has begun it.
	getResult func() *replica.PreparedEntry
}

// startPreparations does not block, and skips the entries that exceed a limit.
func (p *entryPreparer) startPreparations(target *replica.Replica, entries []companylog.Entry) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, entry := range entries[:min(len(entries), maxPreparationCount)] {
		if len(entry.Data) >= minPreparedBytes && len(entry.Data) <= maxPreparedBytes && entry.Index > p.takenIndex &&
			len(p.preparations) < maxPreparationCount && p.findPreparation(entry) < 0 {
			getResult := sync.OnceValue(func() *replica.PreparedEntry { return target.PrepareEntry(entry.Data) })
			p.preparations = append(p.preparations, preparation{entry, getResult})
			go getResult()
		}
	}
}

// findPreparation compares the data too, because a new leader can overwrite an uncommitted entry.
func (p *entryPreparer) findPreparation(entry companylog.Entry) int {
	return slices.IndexFunc(p.preparations, func(started preparation) bool {
		return started.entry.Index == entry.Index && bytes.Equal(started.entry.Data, entry.Data)
	})
}

// takeEntry returns nil if entry was not prepared. It drops the preparations of lower indexes.
func (p *entryPreparer) takeEntry(entry companylog.Entry) *replica.PreparedEntry {
	var found preparation
	p.mutex.Lock()
	if index := p.findPreparation(entry); index >= 0 {
		found = p.preparations[index]
	}
	p.takenIndex = entry.Index
	p.preparations = slices.DeleteFunc(p.preparations, func(started preparation) bool {
		return started.entry.Index <= entry.Index
	})
	p.mutex.Unlock()
	if found.getResult == nil {
		return nil
	}
	return found.getResult()
}
