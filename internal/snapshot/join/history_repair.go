package join

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"os"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerova-freight/ledger/internal/platform/durable"
	"github.com/nerova-freight/ledger/internal/platform/timing"
	"github.com/nerova-freight/ledger/internal/storage/chain"
)

// The mark is stored twice. The file checkedMarkFileName ends with its little-endian XXH64. The file markFileName has
// no checksum. It replaces a damaged first one, and is the only one in the data of releases before 0.5.0.
const (
	markFileName        = "mark"
	checkedMarkFileName = "checked-mark"
	markChecksumBytes   = 8

	// discardedSuffix names the directory of a chain whose mark is lost.
	discardedSuffix = "-discarded"
	repairInterval  = time.Second
)

// errUnusableMark means that the chain must be copied again.
var errUnusableMark = errors.New("the stored mark is unusable")

func (h *History) getPath(name string) string {
	return h.options.FS.PathJoin(h.options.Directory, name)
}

func (h *History) writeMark(mark *chain.Mark) error {
	data := mark.Encode()
	checked := binary.LittleEndian.AppendUint64(data, xxhash.Sum64(data))
	if err := durable.WriteBytes(h.options.FS, h.getPath(checkedMarkFileName), checked); err != nil {
		return err
	}
	return durable.WriteBytes(h.options.FS, h.getPath(markFileName), data)
}

func (h *History) readMark() (*chain.Mark, error) {
	data, err := h.readFile(checkedMarkFileName)
	if end := len(data) - markChecksumBytes; err == nil && end > 0 &&
		xxhash.Sum64(data[:end]) == binary.LittleEndian.Uint64(data[end:]) {
		return chain.DecodeMark(data[:end])
	}
	if data, err = h.readFile(markFileName); err != nil {
		return nil, err
	}
	mark, err := chain.DecodeMark(data)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errUnusableMark, err)
	}
	return mark, nil
}

func (h *History) readFile(name string) ([]byte, error) {
	file, err := h.options.FS.Open(h.getPath(name))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}

// discardChain moves the closed chain aside, where repairs can still use its blocks. If one is there already, this
// chain is its unfinished replacement, and is deleted.
func (h *History) discardChain() error {
	fs, directory := h.options.FS, h.options.Directory
	if _, err := fs.Stat(directory + discardedSuffix); err == nil {
		return fs.RemoveAll(directory)
	}
	if err := durable.Rename(fs, directory, directory+discardedSuffix); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}

// removeDiscardedChain needs all entries in local.
func (h *History) removeDiscardedChain(ctx context.Context, local *chain.Chain) error {
	directory := h.options.Directory + discardedSuffix
	if err := local.RemoveRedundantSegments(ctx, directory, io.Discard); err != nil {
		return err
	}
	return h.options.FS.RemoveAll(directory)
}

// GetCopy returns the node's copy of a segment, from its chain or from a discarded one.
func (h *History) GetCopy(number uint64, isDiscarded bool) chain.OpenCopyFunc {
	directory := h.options.Directory
	if isDiscarded {
		directory += discardedSuffix
	}
	return chain.GetLocalCopy(h.options.FS, directory, number)
}

// GetDamagedCount returns the number of segments that await repair.
func (h *History) GetDamagedCount() (count int) {
	for range h.damaged.Range {
		count++
	}
	return count
}

// runRepairs repairs local, which holds the first entries of the tree with the given size and root, until ctx ends.
func (h *History) runRepairs(ctx context.Context, local *chain.Chain, size uint64, root chain.Hash) {
	for delay := repairInterval; timing.Sleep(ctx, delay); {
		delay = repairInterval
		for number, cause := range h.damaged.Range {
			logger := h.options.Logger.With("chain", "history", "segment", number, "damage", cause)
			err := h.repairSegment(ctx, local, number.(uint64), size, root)
			if ctx.Err() != nil {
				return
			}
			if err == nil {
				logger.Warn("repaired a damaged segment from other copies")
			} else if !errors.Is(err, chain.ErrOutOfRange) { // Otherwise the chain has been replaced.
				logger.Error("a damaged segment could not be repaired yet", "error", err)
				delay = backfillRetryInterval
				continue
			}
			h.damaged.Delete(number)
		}
	}
}

func (h *History) repairSegment(ctx context.Context, local *chain.Chain, number, size uint64, root chain.Hash) error {
	if _, err := local.GetSegment(number); errors.Is(err, chain.ErrDamaged) {
		return local.RebuildCatalog(ctx, nil)
	}
	copies := append([]chain.OpenCopyFunc{h.GetCopy(number, true)}, h.options.ListPeerCopies(ctx, number)...)
	err := local.RepairSegment(ctx, number, copies...)
	if !errors.Is(err, chain.ErrDamaged) {
		return err
	}
	fetched, fetchErr := h.fetchSegmentCopy(ctx, local, number, size, root)
	if fetchErr != nil {
		return errors.Join(err, fetchErr)
	}
	return local.RepairSegment(ctx, number, fetched)
}

// fetchSegmentCopy fetches the entries of a segment of local from the sources, and writes its file again in memory. The
// blocks of a segment depend only on its entries.
func (h *History) fetchSegmentCopy(
	ctx context.Context, local *chain.Chain, number, size uint64, root chain.Hash,
) (_ chain.OpenCopyFunc, err error) {
	previous := chain.Segment{End: local.GetFirstStoredIndex()}
	if number > 0 {
		if previous, err = local.GetSegment(number - 1); err != nil {
			return nil, err
		}
	}
	end := local.GetSize()
	if segment, err := local.GetSegment(number); err == nil {
		end = segment.End
	}
	const directory = "segment"
	memory := vfs.NewMem()
	copied, err := chain.Open(memory, directory, nil, chain.Options{Codec: chain.CodecS2})
	if err != nil {
		return nil, err
	}
	defer copied.Close()
	source := session{sources: h.options.Sources}
	defer source.closeStream()
	for start := previous.End; start < end; start = copied.GetSize() {
		fetched, err := source.fetchRange(ctx, start, min(start+maxRangeEntryCount, end), size, root)
		if err == nil && copied.GetSize() < start {
			err = copied.SkipTo(start, fetched.ComputeStartRoot(), fetched.Proof[:bits.OnesCount64(start)])
		}
		if err != nil {
			return nil, err
		}
		for _, entry := range fetched.Entries {
			copied.Append(entry)
		}
	}
	return chain.GetLocalCopy(memory, directory, 0), copied.BeginFlush().Commit()
}

// OpenCopy copies the history in source to the directory of h, and serves reads from that copy until the caller
// closes it. The copy must hold the whole tree with the given size and root.
func (h *History) OpenCopy(source string, size uint64, root chain.Hash) (io.Closer, error) {
	fs := h.options.FS
	if err := fs.RemoveAll(h.options.Directory); err != nil {
		return nil, err
	}
	if _, err := vfs.Clone(fs, fs, source, h.options.Directory); err != nil {
		return nil, err
	}
	return h.OpenStored(size, root)
}

// OpenStored is OpenCopy for the history that is in the directory of h already.
func (h *History) OpenStored(size uint64, root chain.Hash) (io.Closer, error) {
	if _, err := h.readMark(); err != nil {
		return nil, err
	}
	local, err := h.openChain()
	if err != nil {
		return nil, err
	}
	if local.GetSize() != size || local.GetRoot() != root {
		err = fmt.Errorf("its %d entries do not match the snapshot of %d entries", local.GetSize(), size)
		return nil, errors.Join(err, local.Close())
	}
	h.local.Store(local)
	return local, nil
}
