package replica

import (
	"cmp"
	"fmt"
	"time"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/agent/agentlog"
	"github.com/nerova-freight/ledger/ledger"
)

// Output holds the effects of one log entry or SharedTask. Its slices are valid until the next call that
// returns an Output; their elements may be kept.
type Output struct {
	Requests []RequestEvent
	Agent    []agentlog.Event
	// LaneRecords are proposed in this order if the node leads. They may be lost.
	LaneRecords [][]byte
	// RanCustomContract reports that a custom private contract ran, whose code may differ between nodes.
	RanCustomContract bool
	// AgentBytes is the size of the entry's agent records, which hold the consortium's blocks.
	AgentBytes int
	// Elapsed is that of the entry's Stamp.
	Elapsed time.Duration
	// Progress is the replica's progress after the call.
	Progress Progress
}

// Apply applies the log entry at index. It ignores an index that is applied
// already, and data is empty for an entry of the log's own. Apply keeps data.
//
// After an error the replica refuses all use until Reload.
func (r *Replica) Apply(index uint64, data []byte) (Output, error) {
	return r.applyStep(index, data, nil)
}

// applyStep is given the result of PrepareEntry for data, or nil.
func (r *Replica) applyStep(index uint64, data []byte, prepared *PreparedEntry) (Output, error) {
	return r.runStep(func() error {
		if index <= r.appliedIndex {
			return nil
		}
		if err := r.applyEntry(index, data, prepared); err != nil {
			return fmt.Errorf("apply log entry %d: %w", index, err)
		}
		return nil
	})
}

// runStep runs step under stateMutex, and returns the effects.
func (r *Replica) runStep(step func() error) (Output, error) {
	if r.err != nil {
		return Output{}, r.err
	}
	clear(r.output.Requests)
	clear(r.output.Agent)
	r.output = Output{Requests: r.output.Requests[:0], Agent: r.output.Agent[:0]}
	r.stateMutex.Lock()
	defer r.stateMutex.Unlock()
	// A failed read can cause any other error, so it takes precedence.
	stepErr := step()
	if err := cmp.Or(r.storage.Err(), r.writer.Err(), stepErr); err != nil {
		r.fail(err)
		return Output{}, err
	}
	r.emitPendingBarrier()
	r.emitLaneRecords()
	r.output.Progress = r.publishProgress()
	return r.output, nil
}

func (r *Replica) applyEntry(index uint64, data []byte, prepared *PreparedEntry) error {
	if len(data) == 0 {
		r.appliedIndex = index
		return nil
	}
	entry := &r.logEntry
	if err := r.loadEntry(data, prepared); err != nil {
		return err
	}
	r.appliedIndex = index
	r.unflushed.byteCount += len(data)
	r.unflushed.milliseconds += entry.stamp.elapsed
	r.output.Elapsed += time.Duration(entry.stamp.elapsed) * time.Millisecond
	if err := r.raiseRuleVersion(int(entry.version)); err != nil {
		return err
	}
	if entry.version >= ruleVersion5 {
		r.followStamp(entry.stamp)
	}
	if len(entry.frames) > 0 {
		r.writer.Chain.SetSources(entry.frames)
		defer r.writer.Chain.SetSources(nil)
		r.writer.StartPrediction(entry.transactions)
	}
	r.requests.advanceTime(entry.stamp)
	for position := range entry.parsed {
		if err := r.applyRecord(&entry.parsed[position]); err != nil {
			return err
		}
		r.requests.rows.attached = nil
	}
	r.finishLinkedRequests()
	r.attachBatches()
	r.finishFormingBatch()
	if err := r.advanceJournal(entry.stamp); err != nil {
		return err
	}
	r.output.RanCustomContract = len(r.writer.Executor.TakeCustomContracts()) > 0
	r.advanceDigest()
	return nil
}

// loadEntry decodes data into r.logEntry, and loads the rows that its requests will read. It releases
// stateMutex meanwhile, so queries wait for no disk read.
func (r *Replica) loadEntry(data []byte, prepared *PreparedEntry) error {
	if prepared != nil {
		r.logEntry, prepared.logEntry = prepared.logEntry, r.logEntry
		if prepared.store == r.writer.State {
			r.writer.State.InstallRows(prepared.rows)
			return nil
		}
	}
	r.stateMutex.Unlock()
	var err error
	if prepared != nil {
		err = prepared.err
	} else {
		err = r.logEntry.decodeAndParse(data)
	}
	for position := 0; err == nil && position < len(r.logEntry.parsed); position++ {
		request := &r.logEntry.parsed[position].request
		if request.Key != "" {
			r.requests.declareKeys(request.Key, r.writer.RequestRow)
		}
		if request.Scope == contract.Private {
			r.writer.RequestDeclaredRows(request.Body)
		}
	}
	rows := r.writer.LoadRequestedRows()
	r.stateMutex.Lock()
	r.writer.State.InstallRows(rows)
	return err
}

func (r *Replica) applyRecord(next *record) error {
	switch next.kind {
	case recordPrivate, recordResolved:
		r.applyPrivateRequest(next)
	case recordShared:
		if r.attachColdRows(&next.request, nil) && r.admitRequest(&next.request) {
			r.queueSharedRequest(&next.request)
		}
	case recordLinked:
		if r.attachColdRows(&next.request, next.linked.body) && r.admitRequest(&next.request) {
			r.queueSharedRequest(&next.request)
			r.outbox.addLinkedWrites(next.request.Key, next.linked)
			r.requests.rows.holdAttachedRows(next.request.Key)
		}
	case recordAgent:
		r.output.AgentBytes += len(next.data)
		return r.applyAgentRecord(next.data)
	case recordMarker:
		return r.applyMarkerRecord(next.data)
	case recordActivation:
		return r.applyActivationRecord(next.data)
	case recordDeferred:
		return r.applyDeferredRecord(next.data)
	case recordSkip:
		return r.applySkipRecord(next.data)
	case recordSeal:
		return r.applySealRecord(next.data)
	case recordColdHead:
		return r.applyColdHeadRecord(next.data)
	case recordRevision:
		return r.applyRevisionRecord(next.data)
	case recordRefusal:
		return r.applyRefusalRecord(next.data)
	case recordDiscard:
		return r.applyDiscardRecord(next.data)
	case recordApproval:
		return r.applyApprovalRecord(next.data)
	}
	return nil
}

// admitRequest reports whether request is to be executed: its id is neither
// known nor expired. Otherwise it reports the id's state to a waiting client.
func (r *Replica) admitRequest(request *Request) bool {
	state, isAdmitted := r.admitID(request)
	if state.Phase != 0 && r.options.IsAwaited(request.Key) {
		r.output.Requests = append(r.output.Requests, RequestEvent{Key: request.Key, RequestState: state})
	}
	return isAdmitted
}

// storeRequest remembers the state of a request id, and reports it if isAwaited.
func (r *Replica) storeRequest(event RequestEvent, isAwaited bool) {
	r.requests.store(event.Key, event.RequestState)
	if isAwaited {
		r.output.Requests = append(r.output.Requests, event)
	}
}

func (r *Replica) applyPrivateRequest(next *record) {
	request := &next.request
	// Shared rows of another slot may have changed. The id stays unknown, so the node sends the request again.
	isOutdated := next.kind == recordResolved && next.readSlot != r.marked.Checkpoint.Slot
	isAdmitted := r.attachColdRows(request, nil) && r.admitRequest(request)
	if isAdmitted && next.readSlot == oversizedReadSlot && r.options.IsAwaited(request.Key) {
		state := RequestState{Phase: PhaseOversized, Scope: request.Scope, Digest: request.Digest}
		r.output.Requests = append(r.output.Requests, RequestEvent{Key: request.Key, RequestState: state})
	}
	if !isAdmitted || isOutdated {
		// The transactions of a retry are in the chain already. Those of a refused request must stay out of its files.
		known, _ := r.requests.find(request.Key)
		isRetry := known.Phase == PhaseApplied && known.Scope == contract.Private && known.Digest == request.Digest
		r.writer.Chain.SkipSourceBytes(len(request.Body), isRetry)
		return
	}
	if len(r.logEntry.frames) == 0 && request.Count > 1 {
		r.writer.StartPrediction(request.Body)
	}
	if r.rules.Version == ruleVersion1 {
		r.shared.lane.Lock()
		defer r.shared.lane.Unlock()
		r.writer.Executor.SetSharedStore(r.shared.lane)
	} else {
		r.writer.Executor.SetSharedReads(next.sharedReads)
	}
	r.executePrivateRequest(request)
}

// newPrivateEntry returns the fields that the entries of one request have in common.
func (r *Replica) newPrivateEntry(credential string) *ledger.Entry {
	entry := &ledger.Entry{
		Kind: ledger.KindPrivate, Origin: r.options.Company, Time: r.logEntry.stamp.time, SharedSize: r.wovenSize,
	}
	if r.rules.Version >= ruleVersion2 {
		entry.RuleVersion, entry.Credential = r.rules.Version, credential
		entry.Generation = r.lineages.GetLast().Generation
	}
	return entry
}

func (r *Replica) executePrivateRequest(request *Request) {
	entry := r.newPrivateEntry(request.Credential)
	event := RequestEvent{Key: request.Key, RequestState: RequestState{
		Phase: PhaseApplied, Scope: contract.Private, Digest: request.Digest, Count: request.Count,
		FirstIndex: r.writer.Chain.GetSize(),
	}}
	isAwaited := r.options.IsAwaited(request.Key)
	r.writer.Executor.StartRequest(request.Body)
	event.Outcomes = r.writer.ExecuteTransactions(entry, codec.NewReader(request.Body), request.Count, isAwaited)
	r.writer.Executor.StartRequest(nil)
	r.restoredWrites.supersedeWrites(request.Body, r.writer.RejectedOffsets)
	r.storeRequest(event, isAwaited)
}

func (r *Replica) appendPrivateEntry(entry *ledger.Entry) {
	entry.SharedSize = r.wovenSize
	r.writer.AppendEntry(entry)
}

func (r *Replica) emit(event agentlog.Event) { r.output.Agent = append(r.output.Agent, event) }
