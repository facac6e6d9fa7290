package commitment

import (
	"slices"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
)

// ListAbsentMembers returns the members of config that have submitted no claim for any of the last MaxOpenPointCount
// points of KindTable. They are offline or far behind. It returns none until the chain has that many points.
func ListAbsentMembers(state contract.Reader, config *consortium.Config) ([]consortium.Member, error) {
	row, found := state.Get([]byte{schedulePrefix})
	if !found {
		return nil, nil
	}
	reader := codec.NewReader(row)
	sizes := readSeries(reader).sizes
	if len(sizes) < MaxOpenPointCount {
		return nil, reader.Err()
	}
	absent := slices.Clone(config.Members)
	for _, size := range sizes {
		row, _ := state.Get(encodeTallyKey(KindTable, size))
		votes, err := decodeVotes(row)
		if err != nil {
			return nil, err
		}
		absent = slices.DeleteFunc(absent, func(member consortium.Member) bool { return hasVoted(votes, member.ID) })
	}
	return absent, nil
}
