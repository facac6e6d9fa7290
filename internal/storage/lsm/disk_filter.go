package lsm

import (
	"math"
	"slices"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/internal/storage/blob"
	"github.com/nerova-freight/ledger/internal/storage/table"
)

// diskFilter tells in one read which of a keyspace's non-resident runs may contain a key. It has one filter for each
// run, split by hash into shards that fit in memory while they are rebuilt. It is immutable.
type diskFilter struct {
	runIDs []uint64
	shards []filterShard
}

type filterShard struct {
	*table.FilterGroup
	file *file
}

func newFilterShard(source *file, keyCounts []int) filterShard {
	return filterShard{FilterGroup: table.NewFilterGroup(source, source.Number, keyCounts), file: source}
}

// getShardIndex uses the low bits of hash. The high ones select a block.
func getShardIndex(hash table.KeyHash, shardCount int) int {
	return int(uint32(hash) % uint32(shardCount))
}

// keyProbe checks the filters of a keyspace's runs for one key.
type keyProbe struct {
	filter *diskFilter
	key    []byte
	hash   table.KeyHash
	// matches is the answer of filter, once hasMatches is set.
	matches    uint64
	hasMatches bool
}

func (f *diskFilter) newProbe(key []byte) keyProbe {
	return keyProbe{filter: f, key: key, hash: table.HashKey(key)}
}

// findTable returns the table of searched that may contain the key, or nil.
func (p *keyProbe) findTable(searched *run) (*tableFile, error) {
	candidate := searched.findTable(p.key)
	if candidate == nil {
		return nil, nil
	}
	mayContain, err := p.checkFilter(searched, candidate)
	if !mayContain || err != nil {
		return nil, err
	}
	return candidate, nil
}

func (p *keyProbe) checkFilter(searched *run, candidate *tableFile) (mayContain bool, err error) {
	filterIndex := slices.Index(p.filter.runIDs, searched.id)
	if filterIndex < 0 || candidate.IsResident() {
		return candidate.CheckFilter(p.hash)
	}
	if !p.hasMatches {
		p.matches, err = p.filter.shards[getShardIndex(p.hash, len(p.filter.shards))].MatchFilters(p.hash)
		p.hasMatches = err == nil
	}
	return p.matches>>filterIndex&1 == 1, err
}

func appendDiskFilter(buffer []byte, filter diskFilter) []byte {
	buffer = codec.AppendList(buffer, filter.runIDs, codec.AppendUint)
	return codec.AppendList(buffer, filter.shards, func(buffer []byte, shard filterShard) []byte {
		buffer = blob.AppendDescriptor(buffer, shard.file.Descriptor)
		return codec.AppendList(buffer, shard.GetKeyCounts(), codec.AppendCount)
	})
}

func readDiskFilter(reader *codec.Reader) diskFilter {
	readKeyCount := func(reader *codec.Reader) int { return reader.ReadSize(1 << 40) }
	return diskFilter{
		runIDs: codec.ReadList(reader, table.MaxGroupFilterCount, (*codec.Reader).ReadUint),
		shards: codec.ReadList(reader, math.MaxInt, func(reader *codec.Reader) filterShard {
			source := &file{Descriptor: blob.ReadDescriptor(reader)}
			return newFilterShard(source, codec.ReadList(reader, table.MaxGroupFilterCount, readKeyCount))
		}),
	}
}
