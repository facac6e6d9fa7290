package agent

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/agent/agentlog"
	"github.com/nerova-freight/ledger/internal/agent/wire"
	"github.com/nerova-freight/ledger/ledger"
)

const (
	// attachmentQuotaTime is what each attachment takes from its relay's cost quota, for every node's signature check.
	attachmentQuotaTime = time.Millisecond
	// Attachments take one part in relayQuotaDivisor of their relay's quotas, and at most relayQuotaBurst at once.
	relayQuotaDivisor = 2
	relayQuotaBurst   = 200 * time.Millisecond
	// maxRelayDebt is just above the debt at which a voter refuses its own requests, so one at its quota serves both.
	maxRelayDebt = voterCostQuotaBurst + relayQuotaBurst
	// maxUnappliedAttachmentBytes limits what the relay's own batches can wait behind. One batch of any size may follow
	// minUnappliedAttachmentBytes, because a busy relay would otherwise never have room for a large one.
	maxUnappliedAttachmentBytes = ledger.MaxParticipantBatchBytes
	minUnappliedAttachmentBytes = maxUnappliedAttachmentBytes / 4
	// participantWindowCount limits the unapplied batches that a participant sends and that a relay keeps for it.
	// ledger.MaxParticipantBatchBytes limits their total size.
	participantWindowCount = 32
	// attachmentInterval is the least time between two records with attachments, unless the later one has a vote. Its log
	// entry then forms a batch anyway.
	attachmentInterval = 10 * time.Millisecond
	// usageHalfLife is how fast a relay forgets what a participant has cost it.
	usageHalfLife = 10 * time.Second
	// skippedUsageFactor multiplies the usage of an attachment that execution skipped, such as one sent to every relay.
	skippedUsageFactor = 4
)

// computeAttachmentCost returns what attachment takes from the cost quota of the voter at index relay. Only voters may
// call control contracts, so such calls must not use up the relay's control quota.
func computeAttachmentCost(
	config *consortium.Config, model contract.CostModel, relay int, attachment *ledger.Batch,
) batchCost {
	cost := computeTotalCost(model, attachment)
	costTime := getAccrualTime(cost, config.GetAttachmentCostQuota(&config.Members[relay]))
	if config.HasRuleVersion(consortium.RuleVersion5) {
		costTime = min(costTime, consortium.MaxAttachmentTime)
	}
	return batchCost{
		ordinaryTime: attachmentQuotaTime + costTime,
		weight:       1 + cost/consortium.StandardCost,
	}
}

func computeTotalCost(model contract.CostModel, batch *ledger.Batch) int64 {
	cost := model.ComputeCost(batch.Body)
	return cost.Ordinary + cost.Control
}

// hasDeadline reports whether a transaction of batch or of its attachments has a deadline.
func hasDeadline(batch ledger.Batch) bool {
	return custody.HasDeadline(batch.Body) || slices.ContainsFunc(batch.Attachments, hasDeadline)
}

type queuedAttachment struct {
	ledger.Batch
	quotaTime time.Duration
}

// attachmentOrigin is what a relay holds for one participant.
type attachmentOrigin struct {
	name string
	// queue is in the order of the numbers, and can have gaps. queuedBytes is its size.
	queue       []queuedAttachment
	queuedBytes int
	// attachedNumber is the last batch that this relay has attached, unless execution has skipped that one.
	attachedNumber uint64
	// debt keeps the relay from attaching what the participant's own quotas would skip.
	debt consortium.QuotaDebt
	// usage is the quota time of the relay that the participant has taken, in seconds, decayed up to usageAt.
	usage   float64
	usageAt time.Duration
}

func (o *attachmentOrigin) addUsage(now, quotaTime time.Duration) {
	if now != o.usageAt {
		o.usage, o.usageAt = o.usage*math.Exp2(-float64(now-o.usageAt)/float64(usageHalfLife)), now
	}
	o.usage += quotaTime.Seconds()
}

func (o *attachmentOrigin) discardUpTo(number uint64) {
	for len(o.queue) > 0 && o.queue[0].Number <= number {
		o.queuedBytes -= o.queue[0].GetAttachedBytes()
		o.queue = slices.Delete(o.queue, 0, 1)
	}
}

// attachmentQueue selects the participants' batches that a voter relays. They enter its own batches through the company
// log, so that its next leader signs the same bytes.
type attachmentQueue struct {
	*clock
	id consortium.ID
	// config has the participant rows of the last applied slot.
	config    *consortium.Config
	costModel contract.CostModel
	self      int

	// appliedNumbers has the name of a participant as the key of its only sequence.
	appliedNumbers ledger.LastBatchNumbers
	origins        map[string]*attachmentOrigin
	// waiting holds each origin that has a queued batch.
	waiting []*attachmentOrigin
	// carriers holds the company's unapplied batches with attachments. unappliedBytes is the size of their attachments,
	// and of those in records that are not applied yet.
	carriers       []ledger.Batch
	unappliedBytes int
	// heldBatches is the result of Core.ListHeldBatches.
	heldBatches map[string]wire.HeldBatch

	budget     rateBudget
	attachedAt time.Duration
}

func newAttachmentQueue(e *epoch, snapshot agentlog.Snapshot) *attachmentQueue {
	q := &attachmentQueue{
		clock: &e.clock, config: e.config.WithParticipants(snapshot.Participants), costModel: e.options.CostModel,
		self: e.group.self, appliedNumbers: ledger.LastBatchNumbers{}, origins: map[string]*attachmentOrigin{},
		heldBatches: map[string]wire.HeldBatch{}, id: e.options.ID,
	}
	maps.Copy(q.appliedNumbers, snapshot.LastBatchNumbers)
	for _, batch := range snapshot.Outbox {
		q.addCarrier(batch)
		for index := range batch.Attachments {
			q.unappliedBytes += batch.Attachments[index].GetAttachedBytes()
			q.recordHeldBatch(&batch.Attachments[index])
		}
	}
	return q
}

// AddAttachment takes a participant's batch that a node of this company has verified. It may drop it.
func (c *Core) AddAttachment(now time.Duration, attachment wire.Attachment) {
	c.now = now
	if c.epoch != nil && c.epoch.signer != nil {
		c.epoch.attachments.addAttachment(attachment)
	}
}

// AddAttachment passes attachment to Core.AddAttachment. It does not block: each relay.Server limits their rate.
func (r *Runner) AddAttachment(attachment wire.Attachment) {
	r.enqueueCall(func(now time.Duration) { r.core.AddAttachment(now, attachment) })
}

// computeQuotaTime returns the most that attachment adds to the quota time of its carrier.
func (q *attachmentQueue) computeQuotaTime(attachment *ledger.Batch) time.Duration {
	return max(computeAttachmentCost(q.config, q.costModel, q.self, attachment).ordinaryTime,
		getAccrualTime(int64(attachment.GetAttachedBytes()), getByteQuota(q.config, q.self)))
}

func (q *attachmentQueue) getOrigin(name string) *attachmentOrigin {
	if q.origins[name] == nil {
		q.origins[name] = &attachmentOrigin{name: name}
	}
	return q.origins[name]
}

func (q *attachmentQueue) getNextNumber(origin *attachmentOrigin) uint64 {
	return max(origin.attachedNumber, q.appliedNumbers[origin.name]) + 1
}

func (q *attachmentQueue) addAttachment(attachment wire.Attachment) {
	batch := attachment.Batch
	if row := q.config.GetParticipant(batch.Origin); row == nil || row.Version != attachment.RowVersion {
		return
	}
	// A demoted voter's batch may be from before its demotion, and all its later ones would wait for it.
	if computeTotalCost(q.costModel, &batch) > q.config.GetAttachmentCostLimit(&q.config.Members[q.self]) &&
		!q.config.HasFormerMember(batch.Origin) {
		return
	}
	origin := q.getOrigin(batch.Origin)
	position, isQueued := slices.BinarySearchFunc(origin.queue, batch.Number,
		func(queued queuedAttachment, number uint64) int { return cmp.Compare(queued.Number, number) })
	isFull := len(origin.queue) == participantWindowCount ||
		len(origin.queue) > 0 && origin.queuedBytes+batch.GetAttachedBytes() > ledger.MaxParticipantBatchBytes
	if isQueued || batch.Number < q.getNextNumber(origin) || isFull && position > 0 {
		return
	}
	if len(origin.queue) == 0 {
		q.waiting = append(q.waiting, origin)
	} else if isFull {
		origin.discardUpTo(math.MaxUint64) // The later batches are of no use without this one.
	}
	origin.queue = slices.Insert(origin.queue, position, queuedAttachment{batch, q.computeQuotaTime(&batch)})
	origin.queuedBytes += batch.GetAttachedBytes()
	q.recordHeldBatch(&batch)
}

func (q *attachmentQueue) addCarrier(batch ledger.Batch) {
	if len(batch.Attachments) > 0 {
		q.carriers = append(q.carriers, batch)
	}
}

func (q *attachmentQueue) markApplied(event agentlog.SlotApplied) {
	for _, row := range event.Participants.ListChangedRows(q.config.Participants) {
		if origin := q.origins[row.Name]; origin != nil {
			origin.discardUpTo(math.MaxUint64)
		}
	}
	if event.Participants != q.config.Participants {
		q.config = q.config.WithParticipants(event.Participants)
	}
	for index := range event.Batches {
		q.appliedNumbers.AddBatch(&event.Batches[index])
	}
	for index := range event.Batches {
		header := &event.Batches[index]
		if origin := q.origins[header.Origin]; origin != nil {
			origin.discardUpTo(header.Number)
		} else if len(q.carriers) > 0 && header.Origin == q.carriers[0].Origin && header.Number == q.carriers[0].Number {
			q.settleCarrier(event.Batches[index+1:])
		}
	}
	q.removeIdleOrigins()
}

// settleCarrier removes the first carrier. following holds the headers after its own in the slot that has taken it.
func (q *attachmentQueue) settleCarrier(following []ledger.BatchHeader) {
	for _, attachment := range q.carriers[0].Attachments {
		q.unappliedBytes -= attachment.GetAttachedBytes()
		if len(following) > 0 && following[0] == attachment.BatchHeader {
			following = following[1:]
			continue
		}
		if len(following) > 0 && following[0] == ledger.NewDiscardedBatch(attachment.Origin, attachment.Number).BatchHeader {
			following = following[1:] // It costs its origin as much as a skipped one.
		}
		origin := q.origins[attachment.Origin]
		if origin == nil { // An earlier agent has attached it.
			continue
		}
		origin.addUsage(q.now, (skippedUsageFactor-1)*q.computeQuotaTime(&attachment))
		if attachment.Number > q.appliedNumbers[origin.name] {
			origin.attachedNumber = 0
		}
	}
	q.carriers = slices.Delete(q.carriers, 0, 1)
}

func (q *attachmentQueue) removeIdleOrigins() {
	q.waiting = slices.DeleteFunc(q.waiting, func(origin *attachmentOrigin) bool { return len(origin.queue) == 0 })
}

// selectOrigin returns the origin whose usage would be lowest after its next batch, or nil if none has one that is due.
func (q *attachmentQueue) selectOrigin() (selected *attachmentOrigin) {
	var lowestUsage float64
	for _, origin := range q.waiting {
		next := &origin.queue[0]
		origin.addUsage(q.now, 0)
		usage := origin.usage + next.quotaTime.Seconds()
		if selected != nil && usage >= lowestUsage || next.Number != q.getNextNumber(origin) {
			continue
		}
		costQuota := q.config.GetCostQuota(&q.config.GetParticipant(origin.name).Member)
		if origin.debt.Repay(q.now.Milliseconds(), costQuota); origin.debt.AllowsBatch(costQuota) {
			selected, lowestUsage = origin, usage
		}
	}
	return selected
}

// takeAttachments returns the batches that the relay's limits allow now.
func (q *attachmentQueue) takeAttachments() (taken []ledger.Batch) {
	for len(taken) < ledger.MaxAttachmentCount && q.budget.isAvailable(q.now, relayQuotaBurst) {
		origin := q.selectOrigin()
		if origin == nil {
			break
		}
		next := origin.queue[0]
		byteCount := next.GetAttachedBytes()
		if q.unappliedBytes > minUnappliedAttachmentBytes && q.unappliedBytes+byteCount > maxUnappliedAttachmentBytes {
			break
		}
		origin.discardUpTo(next.Number)
		q.removeIdleOrigins()
		q.budget.charge(q.now, relayQuotaDivisor*next.quotaTime)
		origin.addUsage(q.now, next.quotaTime)
		origin.debt.Charge(1, computeTotalCost(q.costModel, &next.Batch))
		origin.attachedNumber = next.Number
		q.unappliedBytes += byteCount
		taken = append(taken, next.Batch)
	}
	return taken
}

// relayAttachments adds the attachments that are due to the next record.
func (e *epoch) relayAttachments() {
	q, interval := e.attachments, max(e.batchInterval, attachmentInterval)
	dueAt := q.attachedAt + interval
	if e.log.isNextAwaited() {
		dueAt = q.attachedAt + max(e.batchInterval, attachmentInterval/2)
	}
	if len(q.waiting) == 0 || len(e.log.next.Attachments) > 0 || e.rollbackCheck != nil || !e.pollDeadline(dueAt) {
		return
	}
	if q.attachedAt = e.now; e.hasQuotaForAttachments() {
		e.log.next.Attachments = q.takeAttachments()
	}
	if len(q.waiting) > 0 {
		e.scheduleStep(e.now + interval)
	}
}

// getOwnQuotaDebt returns Status.QuotaDebt of a voter. Its own requests are held by the same figure as the attachments,
// so they cannot keep it above maxRelayDebt.
func (e *epoch) getOwnQuotaDebt() time.Duration {
	cursor := &e.sequence.getCursors()[e.group.self]
	paidAt := cursor.ordinaryAt
	for _, batch := range e.batches.sender.getOwnData().signed {
		switch {
		case batch.Number <= cursor.number:
		case !e.inheritedNumbers.Contains(batch.Number) || batch.hasReached(heldByQuorum):
			// It accrues from its creation, so an outage adds no debt.
			paidAt = max(paidAt, batch.arrivedAt) + batch.cost.ordinaryTime
		case !e.config.HasRuleVersion(consortium.RuleVersion6):
			// Its age is unknown, and governance would wait behind a further batch. But the earlier leader admitted it only
			// once the batches before it were nearly paid.
			paidAt = max(paidAt, batch.arrivedAt+batch.cost.ordinaryTime)
		}
	}
	return max(0, paidAt-e.now)
}

// hasQuotaForAttachments reports whether a carrier would wait no longer than the company's own next request may. Before
// rule version 6, its governance would wait behind either.
func (e *epoch) hasQuotaForAttachments() bool {
	debt := e.getOwnQuotaDebt()
	if e.options.GetProposedCost != nil {
		// Each byte has a cost of at least 1.
		rate := min(e.config.GetCostQuota(&e.config.Members[e.group.self]), getByteQuota(e.config, e.group.self))
		debt += getAccrualTime(e.options.GetProposedCost(), rate)
	}
	return len(e.batches.sender.getOwnData().unsigned) == 0 && debt <= maxRelayDebt
}
