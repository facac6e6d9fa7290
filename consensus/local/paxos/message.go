package paxos

import (
	"fmt"
	"math"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consensus/local"
)

// The header of every message kind, version 1:
//
//	version byte, index, ballot, commit index, end index, rewind count (varints), is gap (boolean)
const headerVersion = 1

// maxIndex keeps index arithmetic from overflowing.
const maxIndex = math.MaxInt64

// header holds the fields of the four Paxos messages. An unused field is zero.
//
//	               prepare (1a)      promise (1b)       accept (2a)        accepted (2b)
//	kind           VoteRequest       Vote               Append             AppendReply
//	index          report after it   before Entries     before Entries     acceptedIndex
//	ballot                           stored at index    stored at index    stored at index
//	commitIndex                      the acceptor's     the leader's
//	endIndex                         the last index     the opening no-op
//	rewindCount                                         the leader's       from the accept
//	isGap          needs a snapshot                                        the accept was refused
type header struct {
	index       uint64
	ballot      uint64
	commitIndex uint64
	endIndex    uint64
	rewindCount uint64
	isGap       bool
}

func (h header) encode() []byte {
	encoded := append(make([]byte, 0, 24), headerVersion)
	for _, field := range [...]uint64{h.index, h.ballot, h.commitIndex, h.endIndex, h.rewindCount} {
		encoded = codec.AppendUint(encoded, field)
	}
	return codec.AppendBool(encoded, h.isGap)
}

func decodeHeader(message local.Message) (header, error) {
	reader := codec.NewReader(message.Header)
	reader.ReadVersion("paxos message", headerVersion)
	decoded := header{
		index: reader.ReadUint(), ballot: reader.ReadUint(), commitIndex: reader.ReadUint(),
		endIndex: reader.ReadUint(), rewindCount: reader.ReadUint(), isGap: reader.ReadBool(),
	}
	if message.Kind < local.MessageVoteRequest || message.Kind > local.MessageAppendReply || message.Term == 0 ||
		decoded.index > maxIndex {
		reader.Fail("message has kind %d, ballot %d and index %d", message.Kind, message.Term, decoded.index)
	}
	for i, entry := range message.Entries {
		if expected := decoded.index + 1 + uint64(i); entry.Index != expected || entry.Term > message.Term {
			reader.Fail("entry has index %d and ballot %d, expected index %d and a ballot up to %d",
				entry.Index, entry.Term, expected, message.Term)
		}
	}
	if err := reader.Finish(); err != nil {
		return header{}, fmt.Errorf("decode paxos message: %w", err)
	}
	return decoded, nil
}
