package agent

import (
	"github.com/nerova-freight/ledger/consensus/global"
	"github.com/nerova-freight/ledger/internal/platform/stage"
)

// voteTimer tells Options.Stages of the engine's votes. The zero value does nothing.
type voteTimer struct {
	stages       *stage.Tracker
	describeVote func(message []byte) (vote global.VoteInfo, isVote bool)
}

func (t voteTimer) findVote(message []byte) (vote stage.Vote, isVote bool) {
	if t.stages == nil || t.describeVote == nil {
		return stage.Vote{}, false
	}
	described, isVote := t.describeVote(message)
	return stage.Vote(described), isVote
}

// observeOutput takes each output of the engine. Only the first transmission of a vote is a broadcast.
// One with a prerequisite counts as cast since the output that stored its block.
func (t voteTimer) observeOutput(output *global.Output) {
	if t.describeVote != nil {
		for _, id := range output.Blocks {
			t.stages.HandleVoteCast(stage.Vote{Slot: id.Slot})
		}
	}
	for _, message := range output.Messages {
		if vote, isVote := t.findVote(message.Data); isVote && message.To == global.Broadcast && message.Prerequisite == nil {
			t.stages.HandleVoteCast(vote)
		}
	}
	for _, id := range output.Decisions {
		t.stages.HandleDecision(id.Slot)
	}
}

func (t voteTimer) observeSent(message global.Message) {
	if vote, isVote := t.findVote(message.Data); isVote && message.To == global.Broadcast {
		t.stages.HandleVoteSent(vote)
	}
}

func (t voteTimer) observeReceived(sender *peer, message []byte) {
	if vote, isVote := t.findVote(message); isVote {
		t.stages.HandlePeerVote(sender.name, vote)
	}
}
