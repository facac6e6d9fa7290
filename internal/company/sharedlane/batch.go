package sharedlane

import (
	"slices"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/ledger"
)

// windowTransactionCount transactions load their rows together. Loading takes all processors, so it must be brief.
const windowTransactionCount = 128

// window is the part of a batch that is executing.
type window struct {
	// startReadCount is readCounter.readCount at the window's start, and endIndex the index after its last entry.
	startReadCount int
	endIndex       uint64
	isLoaded       bool
}

func (l *Lane) executeBatch(batch *ledger.Batch, result *Result, lastAwaitedBatch uint64) {
	entry := &l.entry
	*entry = ledger.Entry{Kind: ledger.KindShared, Origin: batch.Origin, Time: result.Time}
	isOwn := batch.Origin == l.options.Company
	l.writer.BeginList(batch.TransactionCount, isOwn && batch.Number <= lastAwaitedBatch)
	firstIndex := l.writer.GetNextIndex()
	l.window = window{}
	for body := codec.NewReader(batch.Body); body.Len() > 0; {
		if unread := body.GetUnread(); l.handoffs.decodeGroup(body) {
			l.executeHandoffs(entry, codec.NewReader(unread))
		} else {
			l.executeOtherTransactions(entry, body)
		}
	}
	if isOwn {
		result.OwnBatches = append(result.OwnBatches, OwnBatch{
			Number: batch.Number, ContentDigest: ComputeContentDigest(batch), FirstIndex: firstIndex,
			RejectedOffsets: slices.Clone(l.writer.RejectedOffsets), Outcomes: l.writer.Outcomes,
		})
	}
}

// executeHandoffs executes the decoded group, with which body starts.
func (l *Lane) executeHandoffs(entry *ledger.Entry, body *codec.Reader) {
	for len(l.handoffs.pending) > 0 {
		body.ReadFixed(l.handoffs.executeLeadingHandoffs(entry))
		if len(l.handoffs.pending) > 0 {
			l.handoffs.removePending(1)
			l.executeTransaction(entry, body)
		}
	}
}

// executeOtherTransactions executes up to a window of the transactions of body before the next direct handoff.
func (l *Lane) executeOtherTransactions(entry *ledger.Entry, body *codec.Reader) {
	list, count := l.handoffs.peekOtherTransactions(*body, windowTransactionCount)
	l.writer.StartPrediction(list)
	for range count {
		l.executeTransaction(entry, body)
	}
}

// executeTransaction executes the next transaction of body, which holds the rest of its batch.
func (l *Lane) executeTransaction(entry *ledger.Entry, body *codec.Reader) {
	index, current := l.writer.GetNextIndex(), &l.window
	if index >= current.endIndex {
		*current = window{startReadCount: l.reads.readCount, endIndex: index + windowTransactionCount}
	}
	if !current.isLoaded && l.reads.readCount-current.startReadCount >= maxSerialReadCount {
		current.isLoaded = true
		l.loadRows(entry, peekTransactions(*body, int(current.endIndex-index)))
	}
	l.writer.ExecuteTransaction(entry, body)
	l.yielder.countTransaction()
}

// peekTransactions returns the next transactions of body, up to maxCount.
func peekTransactions(body codec.Reader, maxCount int) (list []byte) {
	unread := body.GetUnread()
	for count := 0; count < maxCount && body.Len() > 0; count++ {
		ledger.ReadTransaction(&body)
	}
	return unread[:len(unread)-body.Len()]
}
