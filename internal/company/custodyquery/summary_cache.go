package custodyquery

import (
	"sync"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/custody"
)

// cachedSummaryCount summaries take about 20 MiB.
const cachedSummaryCount = 1 << 16

// SummaryCache holds the summaries after recent entries, so that a feed does not read a long custody again for each of
// its movements. It is direct-mapped by the entry's index. The zero value is empty, and safe for concurrent use.
type SummaryCache struct {
	mutex sync.Mutex
	slots map[uint64]cachedSummary
}

type cachedSummary struct {
	// config also identifies the chain, since a replaced storage decodes its configuration again.
	config  *consortium.Config
	index   uint64
	summary *custody.Summary
}

// findSummary returns nil if the cache lacks the summary after the entry at index.
func (c *SummaryCache) findSummary(config *consortium.Config, index uint64) *custody.Summary {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if cached := c.slots[index%cachedSummaryCount]; cached.config == config && cached.index == index {
		return cached.summary
	}
	return nil
}

func (c *SummaryCache) addSummary(config *consortium.Config, index uint64, summary *custody.Summary) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.slots == nil {
		c.slots = map[uint64]cachedSummary{}
	}
	c.slots[index%cachedSummaryCount] = cachedSummary{config, index, summary}
}

// copySummary passes a cached summary on to entry, which does not change it.
func (c *SummaryCache) copySummary(config *consortium.Config, entry *custody.HistoryEntry) {
	if previous := c.findSummary(config, entry.Output.PreviousIndex); previous != nil {
		c.addSummary(config, entry.Index, previous)
	}
}

// getSummary returns the immutable summary after entry, which is in its container's history and may change it.
func (c *SummaryCache) getSummary(source *Source, entry *custody.HistoryEntry) (_ *custody.Summary, err error) {
	config := source.Clock.Config
	if cached := c.findSummary(config, entry.Index); cached != nil {
		return cached, nil
	}
	summary := &custody.Summary{}
	if previous := c.findSummary(config, entry.Output.PreviousIndex); previous != nil {
		*summary = *previous
	}
	canApply := summary.Holder != "" && entry.IsSelfContained()
	if canApply && entry.Access == custody.AccessConfidential {
		err = source.Open(entry)
	}
	if err == nil && (!canApply || !summary.ApplyEntry(entry, source.Clock)) {
		*summary, err = source.readFinalSummary(entry.Operation.Container, entry.Index)
	}
	// Any less access can end without an entry, when a key is installed or the archive returns.
	if err == nil && source.Query.Err() == nil && summary.Access <= custody.AccessConfidential && !summary.DependsOnClock {
		summary.CloneStrings()
		c.addSummary(config, entry.Index, summary)
	}
	return summary, err
}
