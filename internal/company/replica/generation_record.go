package replica

import (
	"crypto/ed25519"
	"errors"
	"math"
	"slices"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/ledger"
)

const anchorSearchPageSize = 4096

// EncodeGenerationRecord returns a record that does in the company log what a restore does to a backup: it retires
// keys as RetireKeys does, and opens generation. It has no effect once that generation is open.
// Unless firstIndex is 0, the positions of the existing private entries from firstIndex on move to generation.
func EncodeGenerationRecord(generation uint64, keys []ed25519.PublicKey, firstIndex uint64) []byte {
	appendKey := func(buffer []byte, key ed25519.PublicKey) []byte { return codec.AppendBytes(buffer, key) }
	data := codec.AppendList(codec.AppendUint(nil, generation), keys, appendKey)
	return codec.AppendBytes([]byte{recordGeneration}, codec.AppendUint(data, firstIndex))
}

func (r *Replica) applyGenerationRecord(data []byte) error {
	reader := codec.NewReader(data)
	generation := reader.ReadUint()
	keys := codec.ReadList(reader, math.MaxInt, func(reader *codec.Reader) ed25519.PublicKey { return reader.ReadBytes() })
	var firstIndex uint64
	if reader.Len() > 0 {
		firstIndex = reader.ReadUint()
	}
	if err := reader.Finish(); err != nil || generation <= r.getGeneration() {
		return err
	}
	for _, batch := range r.unknownBatches {
		keys = append(keys, batch.SigningKey)
	}
	r.retireKeysLocked(keys)
	for r.getGeneration() < generation {
		r.openGeneration()
		if firstIndex != 0 {
			last := len(r.generationStarts) - 1
			r.generationStarts[last] = max(firstIndex, r.generationStarts[last-1])
		}
	}
	return nil
}

// FindCommonPrefixSize returns a lower bound of the number of private entries that a rolled-back company's chain has in
// common with the lost one. The prefix ends with the last anchor that the shared chain took before the first unknown
// batch of an unretired key, in that batch's sequence, or else with the first entry of the current generation.
func (q *Query) FindCommonPrefixSize() (uint64, error) {
	published := q.getPublication()
	unknownIndex := slices.IndexFunc(published.UnknownBatches, func(batch UnknownBatch) bool {
		return !q.IsKeyRetired(batch.SigningKey)
	})
	if unknownIndex < 0 {
		return 0, errors.New("the shared chain holds no unknown batch of an unretired key")
	}
	unknownNumber := published.UnknownBatches[unknownIndex].Number
	baseNumber := ledger.GetSequence(unknownNumber).GetBaseNumber()
	size := published.GenerationStarts[len(published.GenerationStarts)-1] + 1
	visit := func(index uint64, data []byte) error {
		entry, err := ledger.DecodeEntry(data)
		if entry.Kind == ledger.KindAnchor && entry.BatchNumber > baseNumber && entry.BatchNumber < unknownNumber {
			size = index + 1
		}
		return err
	}
	private, end, err := q.GetChain(contract.Private, published.PrivateSize)
	for err == nil && end > size {
		start := end - min(end-size, anchorSearchPageSize)
		err = private.Read(q.ctx, start, end, visit)
		end = start
	}
	return size, err
}
