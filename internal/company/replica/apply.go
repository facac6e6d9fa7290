package replica

import (
	"cmp"
	"fmt"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/agent/agentlog"
	"github.com/nerova-freight/ledger/internal/codec"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/internal/storage/state"
	"github.com/nerova-freight/ledger/ledger"
)

// Output holds the effects of one log entry. Its slices are valid until the
// next Apply; their elements may be kept.
type Output struct {
	Requests []RequestEvent
	Agent    []agentlog.Event
	// Progress is the replica's progress after the entry.
	Progress Progress
}

// Apply applies the log entry at index. It ignores an index that is applied
// already, and data is empty for an entry of the log's own. Apply keeps data.
//
// After an error the replica refuses all use until Reload.
func (r *Replica) Apply(index uint64, data []byte) (Output, error) {
	r.stateMutex.Lock()
	defer r.stateMutex.Unlock()
	clear(r.output.Requests)
	clear(r.output.Agent)
	r.output = Output{Requests: r.output.Requests[:0], Agent: r.output.Agent[:0]}
	if r.err == nil && index > r.appliedIndex {
		if err := r.applyEntry(index, data); err != nil {
			r.err = fmt.Errorf("apply log entry %d: %w", index, err)
		}
	}
	if r.err != nil {
		return Output{}, r.err
	}
	r.output.Progress = r.getProgress()
	return r.output, nil
}

func (r *Replica) applyEntry(index uint64, data []byte) error {
	r.appliedIndex = index
	r.unflushed.logBytes += len(data)
	if len(data) == 0 {
		return nil
	}
	if err := r.logEntry.decode(data); err != nil {
		return err
	}
	stamp, reader := r.logEntry.stamp, codec.NewReader(r.logEntry.records)
	privateBodies := reader
	if len(r.logEntry.frames) > 0 {
		privateBodies = codec.NewReader(r.logEntry.transactions)
		r.storage.Private.SetSources(r.logEntry.frames)
		defer r.storage.Private.SetSources(nil)
		r.startPrefetch(contract.Private, r.logEntry.transactions)
	}
	r.unflushed.milliseconds += stamp.elapsed
	r.expireRequests(stamp)
	for reader.Len() > 0 {
		switch kind := reader.ReadUint8(); kind {
		case recordPrivate:
			if request := readRequest(reader, privateBodies, contract.Private); reader.Err() == nil {
				r.applyPrivateRequest(request, stamp)
			}
		case recordShared:
			if request := readRequest(reader, reader, contract.Shared); reader.Err() == nil && r.admitRequest(request, stamp) {
				r.queueSharedRequest(request)
			}
		case recordAgent:
			if err := r.applyAgentRecord(index, reader.ReadBytes()); err != nil {
				return err
			}
		default:
			reader.Fail("record has unknown kind %d", kind)
		}
	}
	r.finishFormingBatch()
	if err := cmp.Or(reader.Finish(), privateBodies.Finish()); err != nil {
		return err
	}
	return r.storage.Err()
}

func (r *Replica) applyPrivateRequest(request Request, stamp stampMilliseconds) {
	if r.admitRequest(request, stamp) {
		entry := &ledger.Entry{Kind: ledger.KindPrivate, Origin: r.options.Company, Time: stamp.time, SharedSize: r.wovenSize}
		if len(r.logEntry.frames) == 0 && request.Count > 1 {
			r.startPrefetch(contract.Private, request.Body)
		}
		r.executeRequest(request, entry, codec.NewReader(request.Body))
		return
	}
	// The transactions of a retry are in the chain already. Those of a refused request must stay out of its files.
	known, isKnown := r.findRequest(request.Key)
	isRetry := isKnown && known.Phase == PhaseApplied && known.Scope == contract.Private && known.Digest == request.Digest
	r.storage.Private.SkipSourceBytes(len(request.Body), isRetry)
}

// executeRequest executes the request's transactions from body, and remembers
// where their entries are.
func (r *Replica) executeRequest(request Request, entry *ledger.Entry, body *codec.Reader) {
	isAwaited := r.options.IsAwaited(request.Key)
	event := RequestEvent{Key: request.Key, RequestState: RequestState{
		Phase: PhaseApplied, Scope: request.Scope, Digest: request.Digest, Count: request.Count,
		FirstIndex: r.getChain(request.Scope).GetSize(),
	}}
	event.Outcomes = r.executeTransactions(request.Scope, entry, body, request.Count, isAwaited)
	r.storeRequest(event, isAwaited)
}

// startPrefetch makes executeTransactions prefetch the state rows of a transaction list of scope,
// state.PrefetchDistance transactions ahead of their execution.
func (r *Replica) startPrefetch(scope contract.Scope, list []byte) {
	r.keyCursors[scope] = r.executor.NewKeyCursor(scope, list)
	for range state.PrefetchDistance {
		r.storage.State.Prefetch(r.keyCursors[scope].PredictNextKey())
	}
}

// executeTransactions executes the next count transactions of body, and
// appends an entry for each. entry holds the fields that they have in common.
func (r *Replica) executeTransactions(scope contract.Scope, entry *ledger.Entry, body *codec.Reader, count int, returnsOutcomes bool) []ledger.Outcome {
	var outcomes []ledger.Outcome
	var outputs []byte
	if returnsOutcomes {
		outcomes = make([]ledger.Outcome, 0, count)
	}
	target := r.getChain(scope)
	firstIndex := target.GetSize()
	for offset := range uint64(count) {
		r.storage.State.Prefetch(r.keyCursors[scope].PredictNextKey())
		contractName, payload := ledger.ReadTransaction(body)
		r.executor.Execute(scope, firstIndex+offset, contractName, payload, entry)
		r.appendEntry(target, entry)
		if returnsOutcomes {
			outcome, start := entry.Outcome, len(outputs)
			outputs = append(outputs, outcome.Output...)
			outcome.Output = outputs[start:len(outputs):len(outputs)]
			outcomes = append(outcomes, outcome)
		}
	}
	return outcomes
}

func (r *Replica) getChain(scope contract.Scope) *chain.Chain {
	if scope == contract.Private {
		return r.storage.Private
	}
	return r.storage.Shared
}

func (r *Replica) appendEntry(target *chain.Chain, entry *ledger.Entry) {
	r.scratch = ledger.AppendEntry(r.scratch[:0], entry)
	target.Append(r.scratch)
	r.unflushed.entryCount++
}

func (r *Replica) appendPrivateEntry(entry *ledger.Entry) {
	entry.SharedSize = r.wovenSize
	r.appendEntry(r.storage.Private, entry)
}

func (r *Replica) emit(event agentlog.Event) { r.output.Agent = append(r.output.Agent, event) }
