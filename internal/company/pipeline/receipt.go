package pipeline

import (
	"maps"
	"slices"
	"sync"

	"github.com/nerova-freight/ledger/internal/company/service"
)

// answerInquiry sends the receipt for those of the messages ids that this node no longer holds. It derives that from
// the queues, so a stage that drops a request has nothing to report. It visits the stages in the order in which a
// message passes them, and thus misses none that moves meanwhile.
func (p *Pipeline) answerInquiry(from string, ids []uint64) {
	isReleased := make(map[uint64]bool, len(ids))
	for _, id := range ids {
		isReleased[p.largeRequests.getCarrier(id)] = true
	}
	markHeld := func(id uint64) { delete(isReleased, id) }
	p.unresolved.visitMessages(markHeld)
	p.intake.VisitHeldMessages(markHeld)
	released := slices.DeleteFunc(ids, func(id uint64) bool { return !isReleased[p.largeRequests.getCarrier(id)] })
	if index, isKnown := p.options.Log.GetProposedIndex(); isKnown && len(released) > 0 {
		p.sendReceipt(from, service.Receipt{MessageIDs: released, LogIndex: index})
	}
}

// unresolvedMessages holds the messages whose requests may wait in the replica for shared rows. It lets an inquiry be
// answered without Pipeline.mutex, which a contract can hold for good.
type unresolvedMessages struct {
	mutex  sync.Mutex
	isHeld map[uint64]bool
}

func (u *unresolvedMessages) visitMessages(visit func(id uint64)) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	for id := range u.isHeld {
		visit(id)
	}
}

func (p *Pipeline) addUnresolvedRequests(message service.Message) (isAdded bool) {
	p.unresolved.mutex.Lock()
	defer p.unresolved.mutex.Unlock()
	if !p.replica.AddUnresolvedRecords(message.ID, message.Records) {
		return false
	}
	p.unresolved.isHeld[message.ID] = true
	p.options.WakeSharedLane()
	return true
}

// passResolvedMessagesLocked moves the messages that have left the replica to the intake.
func (p *Pipeline) passResolvedMessagesLocked() {
	p.unresolved.mutex.Lock()
	defer p.unresolved.mutex.Unlock()
	resolved := p.unresolved.isHeld
	p.unresolved.isHeld = map[uint64]bool{}
	p.replica.VisitUnresolvedMessages(func(id uint64) {
		p.unresolved.isHeld[id] = true
		delete(resolved, id)
	})
	p.intake.MarkLaneMessages(slices.Collect(maps.Keys(resolved)))
}
