package agent

import (
	"slices"
	"time"

	"github.com/nerova-freight/ledger/consensus/global"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/agent/agentlog"
	"github.com/nerova-freight/ledger/internal/agent/wire"
	"github.com/nerova-freight/ledger/ledger"
)

// SetFrozen sets whether the company refuses each further slot and certificate of epoch that no recovery certificate
// covers. The signer of a plan needs that, because a company that took no part may hold certified entries which the
// plan abandons. It does nothing in another epoch. The freeze ends by itself once the plan cannot be applied.
// excludedVoters names the members that cannot sign the plan.
func (c *Core) SetFrozen(epoch uint64, isFrozen bool, excludedVoters ...string) {
	e := c.epoch
	if e == nil || e.config.Epoch != epoch {
		return
	}
	if e.certifier.isFrozen { // An earlier plan can still be applied.
		excludedVoters = slices.DeleteFunc(slices.Clone(e.excludedVoters), func(name string) bool {
			return !slices.Contains(excludedVoters, name)
		})
	}
	isFrozen = isFrozen && !e.isRecoveryImpossible(excludedVoters)
	if !isFrozen {
		excludedVoters = nil
	}
	if e.certifier.isFrozen != isFrozen || !slices.Equal(e.excludedVoters, excludedVoters) {
		e.certifier.setFrozen(isFrozen)
		e.excludedVoters = excludedVoters
		e.log.store([]global.Write{agentlog.NewFreezeWrite(isFrozen), agentlog.NewExcludedVotersWrite(excludedVoters)}, nil)
	}
}

// SetFrozen passes its arguments to Core.SetFrozen.
func (r *Runner) SetFrozen(epoch uint64, isFrozen bool, excludedVoters ...string) {
	r.enqueueCall(func(time.Duration) { r.core.SetFrozen(epoch, isFrozen, excludedVoters...) })
}

// MarkAbandoned records that an offline recovery has replaced the company's entries from index on. The evidence may end
// with a connection, but the company must never pass those entries on.
func (c *Core) MarkAbandoned(index uint64) {
	if e := c.epoch; e != nil && e.abandonedIndex == 0 {
		e.abandonedIndex = index
		e.log.store([]global.Write{agentlog.NewAbandonmentWrite(index)}, nil)
	}
}

// MarkAbandoned passes index to Core.MarkAbandoned. An agent that restarts drops the call.
func (r *Runner) MarkAbandoned(index uint64) {
	r.enqueueCall(func(time.Duration) { r.core.MarkAbandoned(index) })
}

func (e *epoch) advanceRecovery() {
	w := e.weaver
	if e.certifier.isFrozen && e.isRecoveryImpossible(e.excludedVoters) {
		e.SetFrozen(e.config.Epoch, false)
	}
	if index, found := e.findAbandonedIndex(); found {
		e.MarkAbandoned(index)
	}
	if e.certifier.isClosed() {
		clear(w.early) // They may be for slots that the recovery abandons.
	}
	if e.log.acceptedSequence >= e.log.engineSequence && (w.isEnding || w.applied.Slot == w.decidedSlot) {
		e.isFreezeCommitted, e.committedExcludedVoters = e.certifier.isFrozen, e.excludedVoters
	}
}

// recordOrdinaryEnd notes whether sender, if it is in a later epoch, has ended this one without an offline recovery.
// It sends the last certificate of this epoch only after a heartbeat of its own.
func (e *epoch) recordOrdinaryEnd(sender *peer, encodedCertificate []byte) {
	if sender.report.epoch <= e.config.Epoch {
		return
	}
	if certificate, err := ledger.DecodeCertificate(encodedCertificate); err == nil && !certificate.IsRecovery {
		sender.report.ordinaryEpoch = certificate.Epoch + 1
	}
}

// isRecoveryImpossible reports whether 2f + 1 members are among excludedVoters, or are connected and have ended
// the epoch without an offline recovery. The n - f signers of the plan would include a correct one of them, but a
// correct signer is a recovering voter and is frozen.
func (e *epoch) isRecoveryImpossible(excludedVoters []string) bool {
	memberCount := 0
	for _, member := range e.group.members {
		if member != nil &&
			(member.report.ordinaryEpoch == e.config.Epoch+1 || slices.Contains(excludedVoters, member.name)) {
			memberCount++
		}
	}
	return memberCount > 2*e.config.FaultCount && !e.certifier.hasRecovery()
}

// ApplyRecovery ends the epoch with the verified certificate of an offline recovery. config is the only entry of
// the certified slot, or nil if the company has applied that slot. The other companies then fetch it as they do the
// end of any epoch. It does nothing if the company has moved on.
func (c *Core) ApplyRecovery(now time.Duration, certificate ledger.Certificate, config []byte) {
	c.now = now
	e := c.epoch
	if e == nil || e.config.Epoch != certificate.Epoch || config != nil && e.weaver.decidedSlot+1 != certificate.Slot {
		return
	}
	c.SetFrozen(certificate.Epoch, true)
	clear(e.weaver.early)
	if config != nil {
		block := &ledger.Block{RecoveryConfig: config}
		weave := agentlog.Weave{Block: global.Block{Slot: certificate.Slot, Data: block.Encode()}}
		e.weaver.addDecision(decision{Weave: weave, fetched: block})
	}
	e.certifier.addCertificate(certificate)
}

// ApplyRecovery passes its arguments to Core.ApplyRecovery.
func (r *Runner) ApplyRecovery(certificate ledger.Certificate, config []byte) {
	r.enqueueCall(func(now time.Duration) { r.core.ApplyRecovery(now, certificate, config) })
}

// isLinkMessage reports whether message is exchanged even with a company on another branch of the shared chain.
func isLinkMessage(message wire.Message) bool {
	return message.Kind == wire.KindHeartbeat || message.Kind == wire.KindEcho || message.Kind == wire.KindRecoveries
}

// sendRecoveries lets recipient detect a fork: abandoned entries can start an epoch with the number of a recovered one.
// A company that knows no recovery says so to a peer whose messages were invalid, as those of the other branch are.
func (e *epoch) sendRecoveries(recipient *peer) {
	if len(e.config.Recoveries) > 0 || recipient.violationCount > 0 {
		e.group.send(recipient, wire.KindRecoveries, wire.EncodeRecoveries(e.config.Recoveries))
	}
}

func (e *epoch) receiveRecoveries(sender *peer, message wire.Message) error {
	recoveries, err := wire.DecodeRecoveries(message.Body)
	if err != nil {
		return err
	}
	_, hasSenderMissed := findMissedRecovery(e.config.Recoveries, recoveries, message.Epoch)
	missed, hasMissed := findMissedRecovery(recoveries, e.config.Recoveries, e.config.Epoch)
	sender.report.isForked, sender.report.missedRecovery = hasMissed || hasSenderMissed, missed
	return nil
}

// findMissedRecovery returns the first of recoveries that a company in epoch should know, but that known lacks.
func findMissedRecovery(recoveries, known []consortium.Recovery, epoch uint64) (consortium.Recovery, bool) {
	for _, recovery := range recoveries {
		if recovery.Epoch <= epoch && !slices.Contains(known, recovery) {
			return recovery, true
		}
	}
	return consortium.Recovery{}, false
}

// findAbandonedIndex returns the first of the company's entries that a recovery has replaced. It relies on the
// recovery's certificate or, if those entries have ended the epoch, on the reports of f + 1 companies.
func (e *epoch) findAbandonedIndex() (index uint64, found bool) {
	highest, applied := e.certifier.getHighest(), e.weaver.applied
	if e.certifier.hasRecovery() && applied.Slot >= highest.Slot && applied != highest.Checkpoint {
		return highest.Size - 1, true
	}
	reportCounts := map[consortium.Recovery]int{}
	for _, other := range e.group.others {
		if missed := other.report.missedRecovery; missed.Epoch != 0 {
			if reportCounts[missed]++; reportCounts[missed] > e.config.FaultCount {
				return missed.Index, true
			}
		}
	}
	return 0, false
}
