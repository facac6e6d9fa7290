package companylog

import (
	"math"
	"slices"
)

// retryHistory lists the retries that the state machine has skipped in the entries after startIndex, up to endIndex.
// With it, a Replay repeats those entries exactly on a state that has lost the ids by which it recognizes a retry.
// Each frame holds the part that the earlier ones lack, and stays in the log for as long as those entries.
type retryHistory struct {
	startIndex, endIndex uint64
	// retries is in the order of the log.
	retries []recordedRetry
}

// recordedRetry is one of the Entry.RetryIndexes of the entry at logIndex.
type recordedRetry struct{ logIndex, retryIndex uint64 }

func (h *retryHistory) visitFields(c *fieldCoder) {
	c.visitUints(&h.startIndex, &h.endIndex)
	visitLength(c, &h.retries, math.MaxInt)
	for i := range h.retries {
		c.visitUints(&h.retries[i].logIndex, &h.retries[i].retryIndex)
	}
}

// addEntry ignores an entry that is applied again after a restart, and starts anew after a skipped one.
func (h *retryHistory) addEntry(entry Entry) {
	if entry.Index <= h.endIndex {
		return
	}
	if entry.Index > h.endIndex+1 {
		h.dropThrough(entry.Index - 1)
	}
	h.endIndex = entry.Index
	for _, retryIndex := range entry.RetryIndexes {
		h.retries = append(h.retries, recordedRetry{entry.Index, uint64(retryIndex)})
	}
}

func (h *retryHistory) dropThrough(index uint64) {
	h.startIndex = max(h.startIndex, index)
	h.retries = slices.DeleteFunc(h.retries, func(retry recordedRetry) bool { return retry.logIndex <= index })
}

// retriesByIndex has a key for each entry that a retryHistory covers, with its Entry.RetryIndexes.
type retriesByIndex map[uint64][]int

// addHardState adds the history in one frame. It ignores an undecodable one, whose entries then stay unknown.
func (r retriesByIndex) addHardState(data []byte) {
	saved, err := decodeSavedState(data)
	if err != nil {
		return
	}
	for index := saved.retries.startIndex; index < saved.retries.endIndex; index++ {
		r[index+1] = nil
	}
	for _, retry := range saved.retries.retries {
		r[retry.logIndex] = append(r[retry.logIndex], int(retry.retryIndex))
	}
}

// recordRetries adds the entries of apply to the hard state. In an idle log, a seal stores them.
func (c *Core) recordRetries(apply *Apply) {
	if apply.log != c.log {
		return
	}
	c.saved.retries.dropThrough(c.log.GetFirstIndex() - 1)
	for _, entry := range apply.entries {
		c.saved.retries.addEntry(entry)
	}
	if c.syncs.sealDeadline.IsZero() {
		c.scheduleSeal()
	}
}
