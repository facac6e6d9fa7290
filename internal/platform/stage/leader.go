package stage

import (
	"maps"
	"slices"
	"time"

	"github.com/nerova-freight/ledger/codec"
)

// leaderState follows the traced messages through the company's leader.
type leaderState struct {
	// queued holds the messages that are not applied yet, by ID.
	queued map[uint64]*message
	// batched holds those whose batch is not executed, and executed those that lack a certificate or a marker.
	batched, executed []*message
	// reportsByNode holds the finished ones, by the node that sent them.
	reportsByNode map[string][]report
	slots         slotTable
}

// message is a traced message of a node of the company.
type message struct {
	id          uint64
	node        string
	isShared    bool
	arrivalTime time.Time
	points      []point

	batchNumber uint64
	// sharedSize is the size of the shared chain after the batch's slot.
	sharedSize              uint64
	certifyTime, markedTime time.Time
}

// point is the end of a stage. Its time is zero if the next stage ended first.
type point struct {
	stage Stage
	time  time.Time
}

// buildSpans ends each stage no later than the next one: a quorum can decide before this company's vote has left.
func (m *message) buildSpans() []Span {
	spans := make([]Span, len(m.points))
	endTime := m.points[len(m.points)-1].time
	for index := len(m.points) - 1; index >= 0; index-- {
		startTime := m.arrivalTime
		if index > 0 {
			startTime = m.points[index-1].time
		}
		if startTime.IsZero() || startTime.After(endTime) {
			startTime = endTime
		}
		spans[index], endTime = Span{m.points[index].stage, endTime.Sub(startTime)}, startTime
	}
	return spans
}

func (l *leaderState) finishMessage(finished *message) {
	if l.reportsByNode == nil {
		l.reportsByNode = map[string][]report{}
	}
	l.reportsByNode[finished.node] = append(l.reportsByNode[finished.node], report{finished.id, finished.buildSpans()})
}

func (l *leaderState) removeExpired(oldestTime time.Time) {
	isExpired := func(held *message) bool { return held.arrivalTime.Before(oldestTime) }
	maps.DeleteFunc(l.queued, func(_ uint64, held *message) bool { return isExpired(held) })
	l.batched, l.executed = slices.DeleteFunc(l.batched, isExpired), slices.DeleteFunc(l.executed, isExpired)
}

// updateLeader calls update under the mutex, unless t is nil.
func (t *Tracker) updateLeader(update func(leader *leaderState, now time.Time)) {
	if t != nil {
		now := t.getTime()
		t.mutex.Lock()
		defer t.mutex.Unlock()
		update(&t.leader, now)
	}
}

// HandleLeaderChange forgets the unfinished messages and the slots of the previous term.
func (t *Tracker) HandleLeaderChange() {
	t.updateLeader(func(leader *leaderState, _ time.Time) { *leader = leaderState{reportsByNode: leader.reportsByNode} })
}

// HandleMessage reports that the leader queues a message of node that holds a traced call.
func (t *Tracker) HandleMessage(node string, messageID uint64, isShared bool) {
	t.updateLeader(func(leader *leaderState, now time.Time) {
		if leader.queued == nil {
			leader.queued = map[uint64]*message{}
		}
		leader.queued[messageID] = &message{id: messageID, node: node, isShared: isShared, arrivalTime: now}
	})
}

// Entry is a log entry that this node has proposed.
type Entry struct {
	// MessageIDs names the messages whose last request it holds, traced or not.
	MessageIDs              []uint64
	ProposeTime, CommitTime time.Time
}

// HandleEntry reports that entry is applied. batchNumber is that of the batch that it has created, or 0.
func (t *Tracker) HandleEntry(entry Entry, batchNumber uint64) {
	if len(entry.MessageIDs) == 0 {
		return
	}
	t.updateLeader(func(leader *leaderState, now time.Time) {
		for _, id := range entry.MessageIDs {
			applied := leader.queued[id]
			if applied == nil {
				continue
			}
			delete(leader.queued, id)
			applied.points = []point{{EntryPacing, entry.ProposeTime}, {Commit, entry.CommitTime}, {Apply, now}}
			if !applied.isShared {
				leader.finishMessage(applied)
			} else if applied.batchNumber = batchNumber; batchNumber != 0 {
				leader.batched = append(leader.batched, applied)
			}
		}
	})
}

// HandleExecution reports that the shared lane has executed slot, which holds the company's batches up to batchNumber
// and ends at sharedSize.
func (t *Tracker) HandleExecution(slot, batchNumber, sharedSize uint64) {
	t.updateLeader(func(leader *leaderState, now time.Time) {
		for ; len(leader.batched) > 0 && leader.batched[0].batchNumber <= batchNumber; leader.batched = leader.batched[1:] {
			executed := leader.batched[0]
			executed.points = append(leader.slots.appendPoints(executed.points, slot), point{Execution, now})
			executed.sharedSize, leader.executed = sharedSize, append(leader.executed, executed)
		}
	})
}

// Progress holds lower bounds of the leader's progress. A field that the caller does not know is 0.
type Progress struct {
	WovenSlot uint64
	// The shared chain has a certificate up to CertifiedSize, and markers up to MarkedSize.
	CertifiedSize, MarkedSize uint64
}

// HandleProgress ends the stages that progress covers.
func (t *Tracker) HandleProgress(progress Progress) {
	t.updateLeader(func(leader *leaderState, now time.Time) {
		leader.slots.markWoven(now, progress.WovenSlot)
		leader.executed = slices.DeleteFunc(leader.executed, func(held *message) bool {
			if held.certifyTime.IsZero() && held.sharedSize <= progress.CertifiedSize {
				held.certifyTime = now
			}
			if held.markedTime.IsZero() && held.sharedSize <= progress.MarkedSize {
				held.markedTime = now
			}
			if held.certifyTime.IsZero() || held.markedTime.IsZero() {
				return false
			}
			held.points = append(held.points, point{Certificate, held.certifyTime}, point{Marker, now})
			leader.finishMessage(held)
			return true
		})
	})
}

// TakeReports returns, by node, the argument of its HandleReports. The driver calls it before each Tick.
func (t *Tracker) TakeReports() map[string][]byte {
	var reportsByNode map[string][]report
	t.updateLeader(func(leader *leaderState, _ time.Time) {
		reportsByNode, leader.reportsByNode = leader.reportsByNode, nil
	})
	encoded := make(map[string][]byte, len(reportsByNode))
	for node, reports := range reportsByNode {
		encoded[node] = codec.AppendList(nil, reports, appendReport)
	}
	return encoded
}
