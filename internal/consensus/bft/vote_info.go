package bft

import (
	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consensus/global"
)

// DescribeVote implements global.Factory.DescribeVote. It decodes no message of a view change, which can be large.
func DescribeVote(message []byte) (info global.VoteInfo, isVote bool) {
	reader := codec.NewReader(message)
	reader.ReadVersion("engine message", messageVersion)
	switch reader.ReadUint8() {
	case typeProposal:
		_, slot := reader.ReadUint(), reader.ReadUint()
		return global.VoteInfo{Slot: slot, IsProposal: true}, reader.Err() == nil
	case typeVote:
		vote := readVote(reader)
		return global.VoteInfo{Slot: vote.Slot, IsSecondRound: vote.Kind == KindCommit},
			reader.Err() == nil && vote.Kind != KindEndorsement
	}
	return global.VoteInfo{}, false
}
