package stage

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const ms = time.Millisecond

// testNode is a Tracker with its own clock, which records what it observes.
type testNode struct {
	*Tracker
	now        time.Time
	traces     []Trace
	steps      []Span
	voteDelays map[string][]time.Duration
}

func newTestNode(clockOffset time.Duration) *testNode {
	node := &testNode{now: time.Unix(1e9, 0).Add(clockOffset), voteDelays: map[string][]time.Duration{}}
	node.Tracker = NewTracker(recorder{node}, func() time.Time { return node.now })
	return node
}

type recorder struct{ node *testNode }

func (r recorder) ObserveTrace(trace Trace) { r.node.traces = append(r.node.traces, trace) }

func (r recorder) ObserveStep(step Stage, duration time.Duration) {
	r.node.steps = append(r.node.steps, Span{step, duration})
}

func (r recorder) ObserveVoteDelay(peer string, delay time.Duration) {
	r.node.voteDelays[peer] = append(r.node.voteDelays[peer], delay)
}

// advanceTime returns the node, so that one line holds a delay and the event after it.
func (n *testNode) advanceTime(duration time.Duration) *testNode {
	n.now = n.now.Add(duration)
	return n
}

// startCall prepares a call for 1 ms, and dispatches it 2 ms later.
func (n *testNode) startCall(isShared bool, messageID uint64) *Call {
	receiveTime := n.now
	call := n.advanceTime(ms).StartCall(isShared, receiveTime)
	call.MessageID, call.DispatchTime = messageID, n.advanceTime(2*ms).now
	return call
}

// applyMessage paces a message for 3 ms, commits it in 4 and applies it in 5.
func (n *testNode) applyMessage(messageID, batchNumber uint64) {
	n.HandleMessage("follower", messageID, batchNumber != 0)
	entry := Entry{MessageIDs: []uint64{messageID + 100, messageID}, ProposeTime: n.advanceTime(3 * ms).now}
	entry.CommitTime = n.advanceTime(4 * ms).now
	n.advanceTime(5*ms).HandleEntry(entry, batchNumber)
}

func TestPrivateTraceAddsUpWithoutCommonClock(t *testing.T) {
	for _, test := range []struct {
		name                      string
		answerDelay               time.Duration
		isReportFirst             bool
		forwarding, commit, apply time.Duration
	}{
		{"answer precedes report", 18 * ms, false, 6 * ms, 4 * ms, 5 * ms},
		{"report precedes answer", 18 * ms, true, 6 * ms, 4 * ms, 5 * ms},
		{"follower applies before leader", 8 * ms, false, 0, 4 * ms, ms},
	} {
		t.Run(test.name, func(t *testing.T) {
			follower, leader := newTestNode(0), newTestNode(-time.Hour)
			startTime := follower.now
			call := follower.startCall(false, 7)
			leader.applyMessage(7, 0)
			events := []func(){
				func() { follower.advanceTime(test.answerDelay).FinishCall(call) },
				func() { follower.HandleReports(leader.TakeReports()["follower"]) },
			}
			if test.isReportFirst {
				events[0], events[1] = events[1], events[0]
			}
			for _, event := range events {
				require.Empty(t, follower.traces)
				event()
				follower.Tick()
			}
			follower.Tick()
			require.Equal(t, []Trace{{StartTime: startTime, Spans: []Span{
				{Preparation, ms}, {Dispatch, 2 * ms}, {Forwarding, test.forwarding}, {EntryPacing, 3 * ms},
				{Commit, test.commit}, {Apply, test.apply},
			}}}, follower.traces)
		})
	}
}

func TestSharedTraceFollowsTheSlotOfItsBatch(t *testing.T) {
	first, second := Vote{Slot: 9}, Vote{Slot: 9, IsSecondRound: true}
	for _, test := range []struct {
		name     string
		vote     func(leader *testNode)
		expected []Span
	}{
		{"two rounds", func(leader *testNode) {
			leader.advanceTime(10 * ms).HandleVoteCast(first)
			leader.advanceTime(11 * ms).HandleVoteSent(first)
			leader.advanceTime(12 * ms).HandleVoteCast(second)
			leader.advanceTime(13 * ms).HandleVoteSent(second)
			leader.advanceTime(14 * ms).HandleDecision(9)
		}, []Span{
			{Proposal, 10 * ms}, {VoteCommit, 11 * ms}, {VoteExchange, 12 * ms}, {SecondVoteCommit, 13 * ms},
			{SecondVoteExchange, 14 * ms}, {WeaveCommit, 20 * ms},
		}},
		{"decision before the own vote has left", func(leader *testNode) {
			leader.advanceTime(10 * ms).HandleVoteCast(first)
			leader.advanceTime(2 * ms).HandleDecision(9)
			leader.advanceTime(3 * ms).HandleVoteSent(first)
		}, []Span{{Proposal, 10 * ms}, {VoteCommit, 2 * ms}, {VoteExchange, 0}, {WeaveCommit, 23 * ms}}},
		{"view change", func(leader *testNode) {
			leader.advanceTime(10 * ms).HandleVoteCast(first)
			leader.HandleVoteCast(second)
			leader.advanceTime(100 * ms).HandleVoteCast(first)
			leader.advanceTime(11 * ms).HandleVoteSent(first)
			leader.advanceTime(12 * ms).HandleDecision(9)
		}, []Span{{Proposal, 110 * ms}, {VoteCommit, 11 * ms}, {VoteExchange, 12 * ms}, {WeaveCommit, 20 * ms}}},
		{"own proposal", func(leader *testNode) {
			leader.advanceTime(10 * ms).HandleVoteCast(Vote{Slot: 9, IsProposal: true})
			leader.advanceTime(11 * ms).HandleVoteSent(Vote{Slot: 9, IsProposal: true})
			leader.advanceTime(12 * ms).HandleDecision(9)
		}, []Span{{OwnProposal, 21 * ms}, {ProposalExchange, 12 * ms}, {WeaveCommit, 20 * ms}}},
		{"engine that describes no vote", func(leader *testNode) {
			leader.advanceTime(10 * ms).HandleDecision(9)
		}, []Span{{Ordering, 10 * ms}, {WeaveCommit, 20 * ms}}},
		{"participant", func(*testNode) {}, []Span{{Ordering, 20 * ms}}},
	} {
		t.Run(test.name, func(t *testing.T) {
			follower, leader := newTestNode(0), newTestNode(time.Hour)
			call, arrivalTime := follower.startCall(true, 7), leader.now
			leader.applyMessage(7, 5)
			leader.HandleExecution(8, 4, 70)
			test.vote(leader)
			leader.advanceTime(20 * ms).HandleProgress(Progress{WovenSlot: 9, CertifiedSize: 70, MarkedSize: 70})
			leader.advanceTime(21*ms).HandleExecution(9, 5, 80)
			leader.advanceTime(22 * ms).HandleProgress(Progress{CertifiedSize: 80})
			require.Empty(t, leader.TakeReports())
			leader.advanceTime(23 * ms).HandleProgress(Progress{WovenSlot: 9, CertifiedSize: 70, MarkedSize: 80})
			follower.advanceTime(leader.now.Sub(arrivalTime) + 6*ms).FinishCall(call)
			follower.HandleReports(leader.TakeReports()["follower"])
			follower.Tick()
			require.Len(t, follower.traces, 1)
			spans := follower.traces[0].Spans
			require.Equal(t, Span{Forwarding, 6 * ms}, spans[Forwarding])
			require.Equal(t, append(test.expected, Span{Execution, 21 * ms}, Span{Certificate, 22 * ms}, Span{Marker, 23 * ms}),
				spans[Proposal:])
		})
	}
}

func TestVoteDelayCountsEachVoteOnce(t *testing.T) {
	leader := newTestNode(0)
	leader.HandleVoteCast(Vote{Slot: 5})
	leader.advanceTime(3*ms).HandlePeerVote("fast", Vote{Slot: 5})
	leader.HandlePeerVote("fast", Vote{Slot: 6})
	leader.HandlePeerVote("liar", Vote{Slot: 5 + 2*slotCount})
	leader.advanceTime(4*ms).HandlePeerVote("slow", Vote{Slot: 5, IsSecondRound: true})
	leader.advanceTime(ms).HandlePeerVote("slow", Vote{Slot: 5})
	leader.HandlePeerVote("slow", Vote{Slot: 5})

	proposal := Vote{Slot: 6, IsProposal: true}
	leader.HandleVoteCast(proposal)
	leader.advanceTime(2 * ms).HandleVoteSent(proposal)
	leader.advanceTime(9*ms).HandlePeerVote("slow", Vote{Slot: 6})
	require.Equal(t, map[string][]time.Duration{"fast": {3 * ms, 0}, "slow": {8 * ms, 9 * ms}}, leader.voteDelays)
	require.Equal(t, []Span{{ProposalCommit, 2 * ms}}, leader.steps)
}

func TestSamplingBoundsTheTracesAtAnyRate(t *testing.T) {
	node := newTestNode(0)
	countTraces := func(callCount int) (traceCount int) {
		for range callCount {
			if node.StartCall(false, node.now) != nil {
				traceCount++
			}
		}
		node.Tick()
		return traceCount
	}
	require.Equal(t, 20, countTraces(20))
	require.Equal(t, maxTracesPerTick, countTraces(100_000))
	require.InDelta(t, tracesPerTick, countTraces(100_000), 1)
	countTraces(20)
	require.Equal(t, 20, countTraces(20))
	require.Nil(t, node.StartCall(false, time.Time{}), "the node's own write")
}

func TestIncompleteTracesExpire(t *testing.T) {
	node := newTestNode(0)
	node.FinishCall(node.startCall(false, 1))
	node.HandleMessage("follower", 2, false)
	node.applyMessage(3, 0)
	node.HandleReports(node.TakeReports()["follower"])
	node.applyMessage(4, 1)
	node.HandleExecution(1, 1, 10)
	node.applyMessage(5, 2)
	countHeld := func() int {
		node.Tick()
		return len(node.answered) + len(node.reports) + len(node.leader.queued) + len(node.leader.batched) +
			len(node.leader.executed)
	}
	require.Equal(t, 5, countHeld())
	node.advanceTime(expiryTime + ms)
	require.Zero(t, countHeld())
	require.Empty(t, node.traces)
}

func TestMalformedReportsAreIgnored(t *testing.T) {
	node := newTestNode(0)
	node.applyMessage(3, 0)
	encoded := node.TakeReports()["follower"]
	for length := range len(encoded) {
		node.HandleReports(encoded[:length])
	}
	node.HandleReports(appendReport([]byte{1}, report{3, []Span{{Count, ms}}}))
	node.HandleReports(appendReport([]byte{1}, report{3, []Span{{Commit, -ms}}}))
	require.Empty(t, node.reports)
}
