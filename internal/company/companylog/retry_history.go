package companylog

import "slices"

// maxRecordedRetries bounds the hard state, which every frame repeats.
const maxRecordedRetries = 128

// retryHistory lists the retries that the state machine has skipped in the entries after startIndex, up to endIndex.
// With it, a Replay repeats those entries exactly on a state that has lost the ids by which it recognizes a retry.
type retryHistory struct {
	startIndex, endIndex uint64
	// retries is in the order of the log.
	retries []recordedRetry
}

// recordedRetry is one of the Entry.RetryIndexes of the entry at logIndex.
type recordedRetry struct{ logIndex, retryIndex uint64 }

func (h *retryHistory) visitFields(c *fieldCoder) {
	c.visitUints(&h.startIndex, &h.endIndex)
	visitLength(c, &h.retries, maxRecordedRetries)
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
	if excess := len(h.retries) - maxRecordedRetries; excess > 0 {
		h.dropThrough(h.retries[excess-1].logIndex)
	}
}

func (h *retryHistory) dropThrough(index uint64) {
	h.startIndex = max(h.startIndex, index)
	h.retries = slices.DeleteFunc(h.retries, func(retry recordedRetry) bool { return retry.logIndex <= index })
}

func (h *retryHistory) findRetries(index uint64) (retryIndexes []int, isKnown bool) {
	for _, retry := range h.retries {
		if retry.logIndex == index {
			retryIndexes = append(retryIndexes, int(retry.retryIndex))
		}
	}
	return retryIndexes, h.startIndex < index && index <= h.endIndex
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
