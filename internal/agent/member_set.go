package agent

import (
	"math/bits"

	"github.com/nerova-freight/ledger/consortium"
)

// memberSet is a set of member indexes.
type memberSet [(consortium.MaxMemberCount + 63) / 64]uint64

func (s *memberSet) add(member int) { s[member/64] |= 1 << (member % 64) }

func (s *memberSet) remove(member int) { s[member/64] &^= 1 << (member % 64) }

func (s *memberSet) contains(member int) bool { return s[member/64]&(1<<(member%64)) != 0 }

func (s *memberSet) countMembers() int {
	count := 0
	for _, word := range s {
		count += bits.OnesCount64(word)
	}
	return count
}
