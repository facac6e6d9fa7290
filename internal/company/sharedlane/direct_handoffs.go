package sharedlane

import (
	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/company/lane"
	"github.com/nerova-freight/ledger/internal/contract/execution"
	"github.com/nerova-freight/ledger/internal/storage/rowtable"
	"github.com/nerova-freight/ledger/ledger"
)

// directHandoffs executes groups of consecutive custody.DirectHandoff transactions on the container table. It decodes
// each once, and locks the table once for a group.
type directHandoffs struct {
	writer *lane.Writer
	writes *writeTracker
	// executor is nil if every transaction of the epoch needs execution.Executor.
	executor *custody.DirectExecutor

	group [rowtable.MaxGroupKeyCount]decodedHandoff
	// pending is the part of group that is not executed yet, and keys holds its table keys.
	pending    []decodedHandoff
	keys       []byte
	keysBuffer [rowtable.MaxGroupKeyCount * custody.TableKeyBytes]byte
	outputs    []byte
}

type decodedHandoff struct {
	custody.DirectHandoff
	payload, output []byte
	// byteCount is its size in the transaction list.
	byteCount int
}

func (d *directHandoffs) startEpoch(config *consortium.Config, contracts execution.Registry) {
	d.executor = nil
	_, isBuiltIn := contracts[custody.Name].(custody.Contract)
	if isBuiltIn && config.HasRuleVersion(consortium.RuleVersion2) {
		d.executor = custody.NewDirectExecutor(config, contracts.NewReader(d.writer.State, custody.Name))
		agreementPrefix := append(contracts.GetKeyPrefix(custody.Name), custody.AgreementPrefix...)
		d.writes.watchPrefix(agreementPrefix, d.executor.InvalidateAgreements)
	}
}

// decodeNext consumes the next transaction of body, and reports whether it is a direct handoff.
func (d *directHandoffs) decodeNext(body *codec.Reader, decoded *decodedHandoff) bool {
	unreadBytes := body.Len()
	name, payload := ledger.ReadTransaction(body)
	decoded.byteCount, decoded.payload = unreadBytes-body.Len(), payload
	return d.executor != nil && string(name) == custody.Name && decoded.Decode(payload)
}

// decodeGroup consumes a group of direct handoffs from body, and reports whether body started with one.
func (d *directHandoffs) decodeGroup(body *codec.Reader) bool {
	count := 0
	d.keys = d.keysBuffer[:0]
	for ahead := *body; count < len(d.group) && ahead.Len() > 0 && d.decodeNext(&ahead, &d.group[count]); count++ {
		body.ReadFixed(d.group[count].byteCount)
		d.keys = append(d.keys, d.group[count].TableKey[:]...)
	}
	d.pending = d.group[:count]
	return count > 0
}

// peekOtherTransactions returns the transactions of body before its next direct handoff, up to maxCount.
func (d *directHandoffs) peekOtherTransactions(body codec.Reader, maxCount int) (list []byte, count int) {
	var next decodedHandoff
	unread, byteCount := body.GetUnread(), 0
	for ; count < maxCount && body.Len() > 0 && !d.decodeNext(&body, &next); count++ {
		byteCount += next.byteCount
	}
	return unread[:byteCount], count
}

func (d *directHandoffs) removePending(count int) {
	d.pending, d.keys = d.pending[count:], d.keys[count*custody.TableKeyBytes:]
}

// executeLeadingHandoffs executes the pending handoffs before the first that needs execution.Executor, and returns
// their size in the transaction list. entry holds the fields that their entries have in common.
func (d *directHandoffs) executeLeadingHandoffs(entry *ledger.Entry) (byteCount int) {
	d.executor.StartBatch(entry.Origin, entry.Time)
	d.writer.Executor.RecordExternalTransaction()
	firstIndex := d.writer.GetNextIndex()
	d.outputs = d.outputs[:0]
	count := d.writer.State.GetResidentTable().UpdateRows(d.keys, func(offset int, row []byte) bool {
		next := &d.pending[offset]
		outputs := d.executor.ExecuteHandoff(d.outputs, &next.DirectHandoff, firstIndex+uint64(offset), row)
		if outputs != nil {
			next.output, d.outputs = outputs[len(d.outputs):], outputs
		}
		return outputs != nil
	})
	for index := range d.pending[:count] {
		d.writes.recordTableWrite(d.pending[index].TableKey[:])
	}
	entry.Transaction.Contract = custody.Name
	entry.Outcome, entry.WriteDigest = ledger.Outcome{}, nil
	for index := range d.pending[:count] {
		entry.Transaction.Payload, entry.Outcome.Output = d.pending[index].payload, d.pending[index].output
		d.writer.AppendTransaction(entry)
		byteCount += d.pending[index].byteCount
	}
	d.removePending(count)
	return byteCount
}
