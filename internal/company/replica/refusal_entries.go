package replica

import (
	"maps"
	"math"
	"slices"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/ledger"
)

// A backup can hold a deferred request and lack its later refusal, so a restore would run the request. From
// ruleVersion6 on, that refusal therefore enters the outbox under the request's id, as one transaction that every
// company rejects. It is final once that entry is marked. A restored company learns of it from the request list.

// lostRefusalReason replaces Refusal.Reason, which a request list omits.
const lostRefusalReason = "the company refused this request before its restore from a backup, which lost the cause"

var (
	// refusalEntry is the transaction list of each refusal.
	refusalEntry     = ledger.AppendTransaction(nil, ledger.Transaction{Contract: custody.Name})
	refusalEntryCost = contract.NewCostModel(custody.Contract{}).ComputeCost(refusalEntry).Ordinary
)

// hasDroppedCopy reports whether the log has dropped a deferred request with the key and the digest of refusal, which a
// backup can still hold.
func (r *Replica) hasDroppedCopy(refusal *Refusal) bool {
	return slices.ContainsFunc(r.refusals.byKey[refusal.Key],
		func(listed *Refusal) bool { return listed.Digest == refusal.Digest })
}

// canQueueRefusalEntry reports whether a batch can make a refusal known after a restore.
func (r *Replica) canQueueRefusalEntry() bool {
	return r.usesRequestLists() && r.keyring.Config.IsActiveMember(r.options.Company)
}

// queueRefusalEntry adds the entry of refusal to the forming batch, in the name of credential.
func (r *Replica) queueRefusalEntry(refusal *Refusal, credential string) {
	r.outbox.addRefusal(refusal)
	r.queueSharedRequest(&Request{
		Scope: contract.Shared, Key: refusal.Key, Digest: refusal.Digest, Count: 1, Credential: credential,
		Body: refusalEntry,
	})
}

// exceedsRelayCost reports whether request must start a new batch, which a relay would otherwise refuse. The leader
// limits the cost of each log entry's requests, but cannot know which of its refusals get an entry.
func (r *Replica) exceedsRelayCost(request *Request) bool {
	forming, config := r.outbox.forming.requests, r.marked.Config
	if len(forming) == 0 || len(r.outbox.refusals) == 0 || !NeedsRelay(config, r.options.Company) {
		return false
	}
	isRefusal := r.outbox.refusals[string(request.Key)] != nil
	return isRefusal != (r.outbox.refusals[string(forming[0].key)] != nil) ||
		isRefusal && int64(len(forming)+1)*refusalEntryCost > config.GetParticipantCostLimit()
}

func (o *outbox) addRefusal(refusal *Refusal) {
	if o.refusals == nil {
		o.refusals = map[string]*Refusal{}
	}
	o.refusals[string(refusal.Key)] = refusal
}

// recoverRefusal makes the outbox agree with event, which comes from the request list of a lost generation.
func (r *Replica) recoverRefusal(event *RequestEvent, isRefusal bool) {
	if r.rules.Version < ruleVersion6 || !isRefusal {
		delete(r.outbox.refusals, string(event.Key))
		return
	}
	r.outbox.takeLinkedWrites(event.Key)
	if own := r.outbox.refusals[string(event.Key)]; own == nil || own.Digest != event.Digest {
		r.outbox.addRefusal(newLostRefusal(event.Key, event.Digest))
	}
}

func newLostRefusal(key RequestKey, digest RequestDigest) *Refusal {
	return &Refusal{Key: key, Digest: digest, Reason: lostRefusalReason, IsFinal: true}
}

// settleRefusal makes the refusal final whose entry event describes, if there is one.
func (r *Replica) settleRefusal(event *RequestEvent) {
	if refusal := r.outbox.refusals[string(event.Key)]; refusal != nil {
		delete(r.outbox.refusals, string(event.Key))
		r.requests.rows.useHeldRows(event.Key, func() { r.storeRefusalRow(refusal) })
		event.Phase, event.Refusal = PhaseRefused, refusal
	}
}

func (o *outbox) appendRefusals(buffer []byte) []byte {
	return codec.AppendList(buffer, slices.Sorted(maps.Keys(o.refusals)), func(buffer []byte, key string) []byte {
		return appendRefusal(buffer, o.refusals[key])
	})
}

func (o *outbox) readRefusals(reader *codec.Reader) {
	for _, refusal := range codec.ReadList(reader, math.MaxInt, readRefusal) {
		o.addRefusal(refusal)
	}
}
