package keyindex

import (
	"context"
	"errors"
	"slices"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/internal/storage/chain"
)

// gap is the entries [start, end), which were damaged when the index reached them. No row has indexes on both sides of
// it, so its own rows can be added after a repair.
type gap struct{ start, end uint64 }

func encodeSizeRow(size uint64, gaps []gap) []byte {
	row := codec.AppendUint(nil, size)
	for _, listed := range gaps {
		row = codec.AppendUint(codec.AppendUint(row, listed.start), listed.end)
	}
	return row
}

func decodeSizeRow(row []byte) (size uint64, gaps []gap) {
	reader := codec.NewReader(row)
	for size = reader.ReadUint(); reader.Len() > 0 && reader.Err() == nil; {
		gaps = append(gaps, gap{reader.ReadUint(), reader.ReadUint()})
	}
	return size, gaps
}

// addGap continues the index after the damaged entries at which it has stopped, or returns cause.
func (x *Index) addGap(ctx context.Context, cause error) error {
	start := x.GetSize()
	end, err := x.chain.FindDamageEnd(ctx, start)
	if err != nil || end > x.chain.GetDurableSize() {
		return cause
	}
	if err := x.commitRows(end, append(slices.Clip(x.gaps), gap{start, end}), x.recent); err != nil {
		return err
	}
	x.recent = nil
	x.size.Store(end)
	return nil
}

// findUnfilledGap returns the last gap that overlaps [start, end) and is still damaged, or zero. It indexes the
// later ones.
func (x *Index) findUnfilledGap(ctx context.Context, start, end uint64) (gap, error) {
	for index, candidate := range slices.Backward(x.gaps) {
		if candidate.start >= end || candidate.end <= start || end <= start {
			continue
		}
		if err := x.fillGap(ctx, index); errors.Is(err, chain.ErrDamaged) {
			return x.gaps[index], nil
		} else if err != nil {
			return gap{}, err
		}
	}
	return gap{}, nil
}

// fillGap stores its progress even if it fails, so that a large gap does not have to fit into one request.
func (x *Index) fillGap(ctx context.Context, index int) error {
	gaps := slices.Clone(x.gaps)
	var writes []write
	next, err := x.readWrites(ctx, gaps[index].start, gaps[index].end, &writes)
	if next == gaps[index].start {
		return err
	}
	if gaps[index].start = next; next == gaps[index].end {
		gaps = slices.Delete(gaps, index, index+1)
	}
	if commitErr := x.commitRows(x.storedSize, gaps, writes[:countWritesBefore(writes, next)]); commitErr != nil {
		return commitErr
	}
	return err
}
