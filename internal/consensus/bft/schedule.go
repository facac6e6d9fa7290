package bft

import (
	"bytes"
	"crypto/sha256"
	"slices"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consortium"
)

// maxSequentialFaultCount is the highest f at which members propose in the order of the configuration.
const maxSequentialFaultCount = 2

// Schedule holds the views that members may enter. The proposer of a view is always view mod n, so a schedule sets the
// order of the proposers by omitting views: turn t has the view t * n + order[t mod n].
//
// The order is a pseudorandom permutation that starts with member 0. It depends only on the consortium's ID, the epoch
// and n, so no later choice of a name, key or member index gives a group consecutive turns in each epoch. The zero
// Schedule omits no view. See journal/proposer-order.md.
type Schedule struct{ order []uint64 }

// NewSchedule returns the schedule of the epoch of keyring.
func NewSchedule(keyring *consortium.Keyring) Schedule {
	config := keyring.Config
	if config.FaultCount <= maxSequentialFaultCount {
		return Schedule{}
	}
	seed := codec.AppendUint(append([]byte("nerova proposer order"), keyring.ID[:]...), config.Epoch)
	order, sortKeys := make([]uint64, len(config.Members)), make([]consortium.Hash, len(config.Members))
	for member := range order {
		order[member], sortKeys[member] = uint64(member), sha256.Sum256(codec.AppendCount(seed, member))
	}
	slices.SortFunc(order[1:], func(a, b uint64) int { return bytes.Compare(sortKeys[a][:], sortKeys[b][:]) })
	return Schedule{order}
}

func (s Schedule) getTurnView(turn uint64) uint64 {
	memberCount := uint64(len(s.order))
	if memberCount == 0 {
		return turn
	}
	return turn*memberCount + s.order[turn%memberCount]
}

// findTurn returns the last turn whose view is at most view.
func (s Schedule) findTurn(view uint64) uint64 {
	memberCount := uint64(len(s.order))
	if memberCount == 0 {
		return view
	}
	turn := view / memberCount
	if view%memberCount < s.order[turn%memberCount] {
		turn--
	}
	return turn
}

// roundDownView returns the highest scheduled view that is at most view.
func (s Schedule) roundDownView(view uint64) uint64 { return s.getTurnView(s.findTurn(view)) }

// GetNextView returns the lowest scheduled view above view.
func (s Schedule) GetNextView(view uint64) uint64 { return s.getTurnView(s.findTurn(view) + 1) }

// GetPreviousView returns the highest scheduled view below view, which must not be 0.
func (s Schedule) GetPreviousView(view uint64) uint64 { return s.roundDownView(view - 1) }
