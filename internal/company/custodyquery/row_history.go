package custodyquery

import (
	"slices"
	"strings"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/contract/governance"
	"github.com/nerova-freight/ledger/ledger"
)

// No epoch's configuration has the prefixes of participants, so only the entries that changed a row show which ones it
// has lost. From rule version 6 on, each names the previous one. Before, only its proposal does, which needs a search.

// maxRowHistoryReadCount limits the entries that are read for one rowHistory.
const maxRowHistoryReadCount = custody.MaxScannedEntryCount

// lostPrefix is a prefix that the entry at index took from a participant. "" stands for any.
type lostPrefix struct {
	index  uint64
	prefix string
}

// rowHistory has the prefixes that one participant has lost in the entries after nextIndex.
type rowHistory struct {
	lostPrefixes []lostPrefix
	nextIndex    uint64
	// proposalID is that of the last change that was read, until its proposal is found. While it is zero, the entry at
	// nextIndex has changed the row.
	proposalID governance.ProposalID
	readCount  int
}

// rowHistoryCache holds a rowHistory for each participant whose feed has needed one.
type rowHistoryCache struct {
	// config identifies the chain and the rows.
	config    *consortium.Config
	histories map[string]rowHistory
}

// addEntry extends the history of company by entry, which is the one at nextIndex.
func (h *rowHistory) addEntry(company string, entry *ledger.Entry) error {
	index := h.nextIndex
	h.nextIndex, h.readCount = index-1, h.readCount+1
	if entry.Transaction.Contract != governance.Name || !entry.Outcome.IsCommitted() {
		return nil
	}
	output, err := governance.DecodeOutput(entry.Outcome.Output)
	if err != nil {
		return err
	}
	for prefix, owner := range output.PreviousPrefixOwners {
		if prefix == "" || owner == company {
			h.lostPrefixes = append(slices.Clip(h.lostPrefixes), lostPrefix{index, prefix})
		}
	}
	if version, isLinked := output.PreviousRowVersions[company]; isLinked {
		h.nextIndex = version
		return nil
	}
	if h.proposalID == (governance.ProposalID{}) {
		h.proposalID = output.ID
	}
	if output.ID != h.proposalID {
		return nil
	}
	operation, err := governance.DecodeOperation(entry.Transaction.Payload)
	if err == nil && operation.Kind == governance.KindPropose {
		h.nextIndex, h.proposalID = operation.Change.RowVersions[company], governance.ProposalID{}
	}
	return err
}

// hasLostPrefixAsParticipant reports whether an entry after startIndex has taken the prefix of number from the
// participant row of company. isKnown is false if it has found none, and the search exceeds its limit.
func (s *Source) hasLostPrefixAsParticipant(
	company, number string, startIndex uint64, cache *SummaryCache,
) (hasLost, isKnown bool, err error) {
	row := s.Clock.Config.Participants.Find(company)
	if row == nil || row.Version <= startIndex {
		return false, true, nil
	}
	history := cache.loadRowHistory(s.Clock.Config, row)
	defer func() { cache.storeRowHistory(s.Clock.Config, row, history) }()
	isLoss := func(lost lostPrefix) bool { return lost.index > startIndex && strings.HasPrefix(number, lost.prefix) }
	for !slices.ContainsFunc(history.lostPrefixes, isLoss) {
		if history.nextIndex <= startIndex || history.readCount >= maxRowHistoryReadCount {
			return false, history.nextIndex <= startIndex, nil
		}
		entry, err := s.ReadEntry(history.nextIndex)
		if err == nil {
			err = history.addEntry(row.Name, &entry)
		}
		if err != nil {
			return false, false, err
		}
	}
	return true, true, nil
}

func (c *SummaryCache) loadRowHistory(config *consortium.Config, row *consortium.Participant) rowHistory {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if history, isCached := c.rowHistories.histories[row.Name]; isCached && c.rowHistories.config == config {
		return history
	}
	return rowHistory{nextIndex: row.Version}
}

func (c *SummaryCache) storeRowHistory(config *consortium.Config, row *consortium.Participant, history rowHistory) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.rowHistories.config != config {
		c.rowHistories = rowHistoryCache{config, map[string]rowHistory{}}
	}
	c.rowHistories.histories[row.Name] = history
}
