package roundrobin

import (
	"cmp"
	"encoding/binary"
	"fmt"

	"github.com/nerova-freight/ledger/consortium"
)

// header holds the fixed-size fields of a state.
type header struct {
	// NextView is the member's highest complaint. View counts the replaced proposers.
	NextView, View, Slot uint64
	// HasVote reports a vote for Digest in View.
	HasVote                      bool
	Digest                       consortium.Hash
	Signature, ProposerSignature consortium.Signature
	// HasLock reports that n - f members voted for LockDigest in LockView.
	HasLock    bool
	LockView   uint64
	LockDigest consortium.Hash
}

type signedVote struct {
	Member    uint8
	Signature consortium.Signature
}

// state is all that a member stores and sends: its header and then its lock's votes, in big-endian byte order.
type state struct {
	header
	lockVotes []signedVote
}

func (s *state) encode() []byte {
	// Neither call can fail, since both types have a fixed size.
	data, _ := binary.Append(nil, binary.BigEndian, s.header)
	data, _ = binary.Append(data, binary.BigEndian, s.lockVotes)
	return data
}

func decodeState(data []byte) (state, error) {
	var s state
	headerBytes, err := binary.Decode(data, binary.BigEndian, &s.header)
	if err != nil {
		return s, err
	}
	voteCount := (len(data) - headerBytes) / binary.Size(signedVote{})
	if voteCount > consortium.MaxMemberCount {
		return s, fmt.Errorf("lock has %d votes, limit %d", voteCount, consortium.MaxMemberCount)
	}
	s.lockVotes = make([]signedVote, voteCount)
	_, err = binary.Decode(data[headerBytes:], binary.BigEndian, s.lockVotes)
	return s, err
}

func (s *state) hasNewerLock(other *state) bool {
	return s.HasLock && (!other.HasLock || s.LockView > other.LockView)
}

// isNewerThan orders the states of one member, whose messages may be reordered.
func (s *state) isNewerThan(other *state) bool {
	order := cmp.Or(cmp.Compare(s.Slot, other.Slot), cmp.Compare(s.View, other.View))
	return order > 0 || order == 0 && (s.HasVote && !other.HasVote || s.hasNewerLock(other))
}
