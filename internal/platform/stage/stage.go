// Package stage measures where the time of a write goes.
//
// A node traces a sample of the writes that its clients send. It times the stages before the dispatch itself, and the
// leader reports the later ones as durations, so no two clocks are compared. What remains of the write's latency is
// Forwarding. The spans of a Trace therefore add up to that latency exactly.
//
// A Tracker has no goroutine or timer, and holds only times, message IDs, batch numbers and slots: never a request's
// id or contents. An Observer exports what it measures.
package stage

import "time"

// Stage is one part of a write's latency. Its value crosses the wire between the nodes of a company.
type Stage uint8

// The stages of a Trace, in their order. A private write ends with Apply.
const (
	// Preparation ends when the request is validated, and a custody operation has its readers and encryption.
	Preparation Stage = iota
	// Dispatch ends when the copy that takes effect leaves for the leader, so it includes lost attempts.
	Dispatch
	// Forwarding is the way to the leader, and the time by which the answering node lags behind it.
	Forwarding
	// EntryPacing ends when the leader proposes the log entry.
	EntryPacing
	// Commit ends when the leader starts to apply that entry.
	Commit
	// Apply ends when it has applied the entry, which for a shared write creates the batch.
	Apply
	// Proposal ends when the company votes for a block with the batch. It contains BlockPacing, ProposalCommit, and a
	// message to and from the proposer.
	Proposal
	// VoteCommit ends when that vote is committed in the company log, and leaves.
	VoteCommit
	// VoteExchange ends when a quorum's votes have arrived.
	VoteExchange
	// OwnProposal and ProposalExchange replace those three for the proposer's own writes. The first ends when the
	// proposal leaves, and the second when a quorum's votes have arrived.
	OwnProposal
	ProposalExchange
	// SecondVoteCommit and SecondVoteExchange are the same for the second round, if the engine has one.
	SecondVoteCommit
	SecondVoteExchange
	// Ordering replaces the stages from Proposal on that the company did not take part in, as for a participant.
	Ordering
	// WeaveCommit ends when the decided block is committed in the company log.
	WeaveCommit
	// Execution ends when the shared lane has executed the block.
	Execution
	// Certificate ends when a quorum's signatures of the result have arrived.
	Certificate
	// Marker ends when the slot's marker is committed, if that is later.
	Marker

	// The steps are measured on their own, and lie within the stages.

	// BlockPacing is the time from a batch's arrival at the proposer to its block.
	BlockPacing
	// ProposalCommit is the commit of that block in the proposer's company log.
	ProposalCommit
	// LogSync is the time for which a node makes one frame of its company log durable.
	LogSync
	// DiskWrite is one synced write of the company log. LogSync has one or more.
	DiskWrite

	// Count is the number of stages and steps.
	Count
	// FirstStep is the first value that is no part of a Trace.
	FirstStep = BlockPacing
)

var names = [Count]string{
	Preparation: "preparation", Dispatch: "dispatch", Forwarding: "forwarding", EntryPacing: "entry_pacing",
	Commit: "commit", Apply: "apply", Proposal: "proposal", VoteCommit: "vote_commit", VoteExchange: "vote_exchange",
	OwnProposal: "own_proposal", ProposalExchange: "proposal_exchange",
	SecondVoteCommit: "second_vote_commit", SecondVoteExchange: "second_vote_exchange", Ordering: "ordering",
	WeaveCommit: "weave_commit", Execution: "execution", Certificate: "certificate", Marker: "marker",
	BlockPacing: "block_pacing", ProposalCommit: "proposal_commit", LogSync: "log_sync", DiskWrite: "disk_write",
}

// String returns the label of the stage in the metrics.
func (s Stage) String() string { return names[s] }

// Span is the time that one write spent in a stage.
type Span struct {
	Stage    Stage
	Duration time.Duration
}

// Trace is one acknowledged write. Each span starts where the previous one ends, and the first at StartTime.
type Trace struct {
	IsShared  bool
	StartTime time.Time
	Spans     []Span
}

// Observer receives the measurements of a Tracker. Its methods are called concurrently, and must neither block nor
// call the Tracker.
type Observer interface {
	ObserveTrace(trace Trace)
	// ObserveStep takes a Stage from FirstStep on.
	ObserveStep(step Stage, duration time.Duration)
	// ObserveVoteDelay takes the time from when this company had a proposal, or had sent it, until the first-round vote
	// of the voter called peer arrived.
	ObserveVoteDelay(peer string, delay time.Duration)
}
