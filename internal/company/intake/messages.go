package intake

// messageMark locates a message of service.Dispatch in a queue.
type messageMark struct {
	messageID uint64
	// endCount is the queue's takenCount once the message has left it.
	endCount int
}

// markMessage notes that the message is held until the records that are now queued have been proposed.
func (q *queue) markMessage(id uint64) {
	q.marks = append(q.marks, messageMark{id, q.takenCount + len(q.records)})
}

func (c *Core) listQueues() [4]*queue { return [...]*queue{&c.private, &c.shared, &c.control, &c.lane} }

// forgetProposedMessages precedes the taking of a proposal.
func (c *Core) forgetProposedMessages() {
	for _, q := range c.listQueues() {
		for len(q.marks) > 0 && q.marks[0].endCount <= q.takenCount {
			q.marks = q.marks[1:]
		}
	}
}

// listProposedMessages returns the messages whose last record has left its queue since forgetProposedMessages.
func (c *Core) listProposedMessages() (ids []uint64) {
	for _, q := range c.listQueues() {
		for _, mark := range q.marks {
			if mark.endCount > q.takenCount {
				break
			}
			ids = append(ids, mark.messageID)
		}
	}
	return ids
}

// MarkLaneMessages reports messages whose requests were passed to AddLaneRecords, unless the replica has dropped them.
func (i *Intake) MarkLaneMessages(ids []uint64) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if len(i.core.lane.records) > 0 || i.isProposing {
		for _, id := range ids {
			i.core.lane.markMessage(id)
		}
	}
}

// VisitHeldMessages calls visit for each message with a request that has neither reached the log nor been dropped.
func (i *Intake) VisitHeldMessages(visit func(id uint64)) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	for _, q := range i.core.listQueues() {
		for _, mark := range q.marks {
			if mark.endCount > q.takenCount || i.isProposing {
				visit(mark.messageID)
			}
		}
	}
}
