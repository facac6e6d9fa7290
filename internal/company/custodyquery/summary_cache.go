package custodyquery

import (
	"sync"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/ledger"
)

// cachedSummaryCount summaries take about 25 MiB.
const cachedSummaryCount = 1 << 16

// SummaryCache holds the summaries after recent entries, and the outlines of long histories, so that a feed does not
// read a long custody again for each of its entries. The zero value is empty, and safe for concurrent use.
type SummaryCache struct {
	mutex sync.Mutex
	// slots is direct-mapped by the entry's index.
	slots         map[uint64]cachedSummary
	histories     outlineCache
	registrations registrationCache
	rowHistories  rowHistoryCache
}

// summaryInputs is what a summary depends on, apart from its history.
type summaryInputs struct {
	// config also identifies the chain, since a replaced storage decodes its configuration again.
	config    *consortium.Config
	keyDigest ledger.Hash
}

type cachedSummary struct {
	summaryInputs
	index   uint64
	summary *custody.Summary
	// lastIndex ended the container's history when the summary's access was determined.
	lastIndex uint64
}

// hasCurrentAccess reports whether no disclosure through lastIndex, and no returned archive, can have changed it.
func (c *cachedSummary) hasCurrentAccess(lastIndex uint64) bool {
	access := c.summary.Access
	return access.IsReadable() || (access != custody.AccessUnavailable && c.lastIndex == lastIndex)
}

// findSummary returns the summary after the entry at index.
func (c *SummaryCache) findSummary(inputs summaryInputs, index uint64) (_ cachedSummary, found bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	cached := c.slots[index%cachedSummaryCount]
	return cached, cached.summaryInputs == inputs && cached.index == index
}

func (c *SummaryCache) addSummary(added cachedSummary) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.slots == nil {
		c.slots = map[uint64]cachedSummary{}
	}
	c.slots[added.index%cachedSummaryCount] = added
}

// copySummary passes a cached summary on to entry, which does not change it.
func (c *SummaryCache) copySummary(source *Source, entry *custody.HistoryEntry) {
	if previous, found := c.findSummary(source.getSummaryInputs(), entry.Output.PreviousIndex); found {
		previous.index = entry.Index
		c.addSummary(previous)
	}
}

func (s *Source) getSummaryInputs() summaryInputs {
	return summaryInputs{s.Clock.Config, s.GetKeyDigest()}
}

// getSummary returns the immutable summary after entry, which may change it. Its history ends at lastIndex.
func (c *SummaryCache) getSummary(
	source *Source, entry *custody.HistoryEntry, lastIndex uint64,
) (_ *custody.Summary, err error) {
	inputs := source.getSummaryInputs()
	if cached, found := c.findSummary(inputs, entry.Index); found && cached.hasCurrentAccess(lastIndex) {
		return cached.summary, nil
	}
	summary, isApplied := &custody.Summary{}, false
	if previous, found := c.findSummary(inputs, entry.Output.PreviousIndex); found && entry.IsSelfContained() {
		if *summary = *previous.summary; entry.Access == custody.AccessConfidential {
			err = source.Open(entry)
		}
		if summary.Holder == "" { // That custody is too long, and a movement only lengthens it.
			isApplied = entry.Output.Action == custody.ActionMoved
		} else {
			isApplied = summary.ApplyEntry(entry, source.Clock) &&
				(summary.MoveIndex == entry.Index || previous.hasCurrentAccess(lastIndex))
		}
	}
	if err == nil && !isApplied {
		*summary, err = source.readFinalSummary(entry.Operation.Container, entry.Index)
	}
	if err == nil && source.Query.Err() == nil && !summary.DependsOnClock {
		summary.CloneStrings()
		c.addSummary(cachedSummary{inputs, entry.Index, summary, lastIndex})
	}
	return summary, err
}
